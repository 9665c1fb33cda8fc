/** Says in plain words why work was refused, and offers the matching way to send it again. */
import {
  type Add,
  type Amendments,
  type FieldWrite,
  type NodeId,
  type Operation,
  type Refusal,
  type RetryConflict,
  type TransactionBuilder,
} from "@nomadtree/sdk";
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { readText } from "../fields.js";
import { formatTime } from "../format.js";
import { useInputDelay, useSave, useSession } from "../hooks.js";
import { DETAIL_LABELS, type Account } from "../sales.js";
import { describeWork, saveEdit, toText, type Work } from "../work.js";
import { AccountSelect, ErrorMessage, Form } from "./controls.js";

const WAITING_REASON =
  "The office's data was restored from a backup, and this does not fit it yet. The office's server tries it again by itself, and the office can see it. Do not enter it again unless you discard it.";

const DISCARD_QUESTION =
  "Discard this for good? It will never be applied. The office keeps what it has received of it.";

interface CardProps {
  failure: Refusal;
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
  const permanentReason = explainPermanentFailure(card.failure);
  if (permanentReason !== undefined) {
    return <RepairForm {...card} reason={permanentReason} />;
  }
  // Recovered work accepts consent, but no redirect or replacement.
  if (verdict.waiting) {
    return <RepairForm {...card} reason={WAITING_REASON} amendments={{}} />;
  }
  if (verdict.guardFailure === "VALUE_CHANGED" && work.edit && account) {
    return <EditRepair {...props} account={account} edit={work.edit} entered={work.content} />;
  }
  // An order that has reached its stock changes has been forwarded to a merge's survivor.
  const hasFailedOnStock = isStockChange(transaction.operations[verdict.operationIndex]);
  if (verdict.guardFailure === "NODE_ENDED" && work.account && !account && !hasFailedOnStock) {
    return <AccountRepair {...props} formerAccount={work.account} accounts={accounts} />;
  }
  return <RepairForm {...card} reason={explainFailure(card.failure, cause)} amendments={{}} />;
}

/** Returns undefined if a retry can succeed. */
function explainPermanentFailure({ transaction, verdict }: Refusal): string | undefined {
  const code = verdict.status === "invalid" ? verdict.error.code : undefined;
  if (code === "LIMIT_EXCEEDED") {
    return "This is too large to send, and was not applied. Enter it again in smaller parts.";
  }
  if (code === "PARTLY_LOST") {
    return "This had arrived, but the office has lost a part of it. Ask the office before you enter it again.";
  }
  if (transaction.operations.length > 0) {
    return undefined;
  }
  return transaction.metadata.label === "damaged"
    ? "The tablet's storage was damaged, and something that you saved may be lost. Check your recent orders, notes and changes before you enter one again."
    : "This was not applied, and this tablet cannot read its content.";
}

function explainFailure(failure: Refusal, cause: string): string {
  const { verdict } = failure;
  if (isDeletedStockRefusal(failure)) {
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

function isDeletedStockRefusal({ transaction, verdict }: Refusal): boolean {
  const failed = transaction.operations[verdict.operationIndex];
  return verdict.guardFailure === "NODE_ENDED" && isStockChange(failed);
}

/**
 * Only a verdict distinguishes a deleted stock node from a merged one, whose `add` the server
 * forwards. So a retry replaces only the stock change that the verdict names.
 */
function listBackorderReplacements(failure: Refusal) {
  const index = failure.verdict.operationIndex;
  const failed = failure.transaction.operations[index];
  return !failure.verdict.waiting && isDeletedStockRefusal(failure) && isStockChange(failed)
    ? [[index, markBackorder(failed.otherwise)] as const]
    : [];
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
  const displayedValue = account[field];
  const hasJustChanged = useInputDelay(displayedValue);
  const { verdict } = props.failure;
  const foundValue = verdict.status === "refused" ? verdict.foundValue : undefined;
  const replacement =
    foundValue === undefined || toText(foundValue) === displayedValue
      ? ""
      : ` That value, “${toText(foundValue)}”, has been replaced since.`;
  const setField = (tx: TransactionBuilder) => {
    if ((readText(tx.snapshot.getNode(account.id), field) ?? "") !== displayedValue) {
      throw new Error(`the ${field} has just been changed again`);
    }
    tx.set(account.id, field, value.trim());
  };
  return (
    <RepairForm
      {...props}
      isDisabled={props.isDisabled || hasJustChanged}
      reason={`The ${field} was changed ${cause}, before your change arrived.${replacement}\nIt is now “${displayedValue}”.`}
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
  const { verdict } = props.failure;
  const isMerged = verdict.status === "refused" && verdict.conflict.op === "merge";
  return (
    <RepairForm
      {...props}
      reason={`The account was ${isMerged ? "merged into another" : "closed"} ${props.cause}, before this arrived. You can send it to another account.`}
      amendments={{ redirects: new Map(target ? [[props.formerAccount, target as NodeId]] : []) }}
    >
      <AccountSelect accounts={props.accounts} value={target} onChange={setTarget} />
    </RepairForm>
  );
}

/** Returns the conflicts that consent resolves. The retry itself reports any other failure. */
function listOverwrites(previewRetry: () => RetryConflict[]): RetryConflict[] {
  try {
    return previewRetry().filter(
      ({ operation, current }) => "field" in operation && current.value !== undefined,
    );
  } catch {
    return [];
  }
}

function describeOverwrite({ operation, current: { value } }: RetryConflict): string {
  const field = "field" in operation ? operation.field : "value";
  return `Sending it again replaces the ${field} “${toText(value)}”.`;
}

/** Without `amendments`, the work can only be discarded. */
function RepairForm(
  props: CardProps & {
    reason: string;
    amendments?: Amendments;
    children?: ComponentChildren;
  },
) {
  const { failure, amendments } = props;
  const { id } = failure.transaction;
  const { device } = useSession();
  const { save, error } = useSave();
  const replacements = new Map([
    ...listBackorderReplacements(failure),
    ...(amendments?.replacements ?? []),
  ]);
  const changes = { ...amendments, replacements };
  // The tokens consent to what this render displays, and to nothing that arrives later.
  const overwrites = amendments ? listOverwrites(() => device.previewRetry(id, changes)) : [];
  const consent = overwrites.flatMap(({ consentToken }) => consentToken ?? []);
  const hasJustChanged = useInputDelay(consent.join());
  const isDisabled = props.isDisabled || hasJustChanged;
  const discard = () => {
    const hasContent =
      failure.verdict.guardFailure !== "ALREADY_RESOLVED" &&
      failure.transaction.operations.length > 0;
    if (!hasContent || confirm(DISCARD_QUESTION)) {
      save(() => device.dismiss(id));
    }
  };
  const saveRetry = () => {
    const { account, edit } = describeWork(failure.transaction);
    const retryWork = () => device.retry(id, { ...changes, consent });
    return account && edit
      ? saveEdit(device, { account, field: edit.field, retried: failure.transaction }, retryWork)
      : retryWork();
  };
  return (
    <Form class="repair" onSubmit={() => save(saveRetry)}>
      <p class="reason">{[props.reason, ...overwrites.map(describeOverwrite)].join("\n")}</p>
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
