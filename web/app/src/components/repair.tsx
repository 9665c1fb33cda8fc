/** Says in plain words why work was refused, and offers the matching way to send it again. */
import {
  type Add,
  type Amendments,
  type FieldWrite,
  type NodeId,
  type Operation,
  type TransactionBuilder,
} from "@nomadtree/sdk";
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { formatTime } from "../format.js";
import { useSave, useSession } from "../hooks.js";
import { DETAIL_LABELS, listStockIds, type Account } from "../sales.js";
import { describeWork, discardFailedWork, type FailedWork, type Work } from "../work.js";
import { ErrorMessage, Form } from "./controls.js";

interface CardProps {
  failure: FailedWork;
  isDisabled: boolean;
}

interface RepairProps extends CardProps {
  /** Who caused the refusal and when, such as "by ana on Jan 7, 9:30 AM". */
  cause: string;
}

export function Repair({ accounts, ...card }: CardProps & { accounts: Account[] }) {
  const { device } = useSession();
  const { transaction, verdict } = card.failure;
  const cause =
    verdict.status === "refused"
      ? `by ${verdict.conflict.author ?? "someone else"} on ${formatTime(device.toDate(verdict.conflict.commitTimestamp))}`
      : "by the office";
  const props = { ...card, cause };
  const work = describeWork(transaction);
  const account = accounts.find(({ id }) => id === work.account);

  if (verdict.guardFailure === "ALREADY_RESOLVED") {
    return <RepairForm {...card} reason={`This was already dealt with ${cause}.`} />;
  }
  if (verdict.guardFailure === "VALUE_CHANGED" && work.edit && account) {
    return <EditRepair {...props} account={account} edit={work.edit} entered={work.content} />;
  }
  if (verdict.guardFailure === "NODE_ENDED" && work.account && !account) {
    return <AccountRepair {...props} formerAccount={work.account} accounts={accounts} />;
  }
  return <RepairForm {...card} reason={explainFailure(card.failure, cause)} amendments={{}} />;
}

function explainFailure({ transaction, verdict }: FailedWork, cause: string): string {
  const failed = transaction.operations[verdict.operationIndex];
  if (verdict.guardFailure === "NODE_ENDED" && isStockChange(failed)) {
    return `A product's stock record was removed ${cause}. You can send the order with that product on backorder.`;
  }
  if (verdict.status === "refused") {
    return `This conflicts with a change ${cause}, which your tablet had not received.`;
  }
  const { code, message } = verdict.error;
  return `The office did not accept this: ${code === "NOT_AUTHORIZED" ? "you have no permission for it" : message}.`;
}

function isStockChange(operation: Operation | undefined): operation is Add {
  return operation?.op === "add" && operation.field === "available";
}

/** A verdict names only the first deleted stock node, so the replica supplies the others. */
function listBackorderReplacements({ transaction, verdict }: FailedWork, stockIds?: NodeId[]) {
  const isDeleted = (stock: NodeId, index: number) =>
    (verdict.guardFailure === "NODE_ENDED" && index === verdict.operationIndex) ||
    stockIds?.includes(stock) === false;
  return transaction.operations.flatMap((operation, index) =>
    isStockChange(operation) && isDeleted(operation.node, index)
      ? [[index, markBackorder(operation.otherwise)] as const]
      : [],
  );
}

function markBackorder(fallbacks: readonly FieldWrite[]) {
  return (tx: TransactionBuilder) =>
    fallbacks.forEach(({ node, field, value }) => tx.set(node, field, value));
}

function EditRepair(
  props: RepairProps & { account: Account; edit: NonNullable<Work["edit"]>; entered: string },
) {
  const { cause, account, entered } = props;
  const { field, operationIndex } = props.edit;
  const [value, setValue] = useState(entered);
  const setField = (tx: TransactionBuilder) => tx.set(account.id, field, value.trim());
  return (
    <RepairForm
      {...props}
      reason={`The ${field} was changed ${cause}, before your change arrived.\nIt is now “${account[field]}”.`}
      amendments={{ replacements: new Map([[operationIndex, setField]]) }}
    >
      <label>
        <small>{DETAIL_LABELS[field]} to send</small>
        <input value={value} onInput={(event) => setValue(event.currentTarget.value)} />
      </label>
    </RepairForm>
  );
}

function AccountRepair(props: RepairProps & { formerAccount: NodeId; accounts: Account[] }) {
  const [target, setTarget] = useState("");
  return (
    <RepairForm
      {...props}
      reason={`The account was closed ${props.cause}, before this arrived. You can send it to another account.`}
      amendments={{ redirects: new Map([[props.formerAccount, target as NodeId]]) }}
    >
      <label>
        <small>Account</small>
        <select required value={target} onInput={(event) => setTarget(event.currentTarget.value)}>
          <option value="">Choose an account</option>
          {props.accounts.map(({ id, title }) => (
            <option key={id} value={id}>
              {title}
            </option>
          ))}
        </select>
      </label>
    </RepairForm>
  );
}

/** Without `amendments`, the work can only be discarded. */
function RepairForm(
  props: CardProps & {
    reason: string;
    amendments?: Amendments;
    children?: ComponentChildren;
  },
) {
  const { failure, amendments, isDisabled } = props;
  const { device } = useSession();
  const { save, error } = useSave();
  const retryWork = () => {
    const replacements = new Map([
      ...listBackorderReplacements(failure, device.read(listStockIds)),
      ...(amendments?.replacements ?? []),
    ]);
    return device.retry(failure.transaction.id, { ...amendments, replacements });
  };
  const discard = () => {
    if (!amendments || confirm("Discard this for good? It will not reach the office.")) {
      save(() => discardFailedWork(device, failure));
    }
  };
  return (
    <Form class="repair" onSubmit={() => save(retryWork)}>
      <p class="reason">{props.reason}</p>
      {props.children}
      {amendments && (
        <button class="primary" disabled={isDisabled}>
          Send again
        </button>
      )}
      <button type="button" disabled={isDisabled} onClick={discard}>
        Discard
      </button>
      <ErrorMessage text={error} />
    </Form>
  );
}
