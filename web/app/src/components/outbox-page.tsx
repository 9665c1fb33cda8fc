import { findAttachment, type Transaction } from "@nomadtree/sdk";
import type { ComponentChildren } from "preact";
import type { Draft } from "../drafts.js";
import { formatTime } from "../format.js";
import { useInputDelay, useOutbox, useSession } from "../hooks.js";
import { acknowledgeNotice, type Notice } from "../notices.js";
import type { Account } from "../sales.js";
import { describeWork, type Work } from "../work.js";
import { StateBadge, type WorkState } from "./controls.js";
import { describeDraft, DraftRepair } from "./draft-repair.js";
import { Photo } from "./photo.js";
import { Repair } from "./repair.js";

export function OutboxPage({ accounts, drafts }: { accounts: Account[]; drafts: Draft[] }) {
  const { pending, photos, failures, notices } = useOutbox();
  const isDisabled = useInputDelay(
    [
      ...failures.map(({ transaction }) => transaction.id),
      ...drafts.map(({ account, form }) => account + form),
      ...notices.map(({ transactionId }) => transactionId),
    ].join(),
  );
  return (
    <>
      <div class="page-heading">
        <div>
          <h1>Outbox</h1>
          <small>
            Saved work is sent by itself when there is a network. The office sees it once it is
            committed.
          </small>
        </div>
      </div>
      {pending.length + failures.length + drafts.length + notices.length === 0 && (
        <p class="card empty">
          {photos.length > 0 ? "Only photos are left to send." : "All your work is committed."}
        </p>
      )}
      {failures.map((failure) => (
        <WorkCard
          key={failure.transaction.id}
          work={describeWork(failure.transaction)}
          accounts={accounts}
          state="refused"
        >
          <EntryPhoto transaction={failure.transaction} />
          <EntryTime transaction={failure.transaction} />
          <Repair failure={failure} accounts={accounts} isDisabled={isDisabled} />
        </WorkCard>
      ))}
      {drafts.map((draft) => (
        <WorkCard
          key={draft.account + draft.form}
          work={describeDraft(draft)}
          accounts={accounts}
          state="refused"
        >
          <DraftRepair draft={draft} accounts={accounts} isDisabled={isDisabled} />
        </WorkCard>
      ))}
      {notices.map((notice) => (
        <WorkCard
          key={`notice ${notice.transactionId}`}
          work={notice.work}
          accounts={accounts}
          state={notice.state}
        >
          <Acknowledgement notice={notice} isDisabled={isDisabled} />
        </WorkCard>
      ))}
      {pending.map((transaction) => (
        <WorkCard
          key={transaction.id}
          work={describeWork(transaction)}
          accounts={accounts}
          state="saved"
        >
          <EntryPhoto transaction={transaction} />
          <EntryTime transaction={transaction} />
        </WorkCard>
      ))}
    </>
  );
}

function WorkCard(props: {
  work: Work;
  accounts: Account[];
  state: WorkState;
  children: ComponentChildren;
}) {
  const { work } = props;
  const customer = props.accounts.find(({ id }) => id === work.account)?.title ?? work.customer;
  return (
    <section class="card">
      <div class="row">
        <h2>
          {work.title} {customer && `for ${customer}`}
        </h2>
        <StateBadge state={props.state} />
      </div>
      <p>{work.content}</p>
      {props.children}
    </section>
  );
}

function EntryPhoto({ transaction }: { transaction: Transaction }) {
  const [attachment] = transaction.operations.flatMap(
    (operation) => findAttachment(operation.op === "set" ? operation.value : null) ?? [],
  );
  return attachment ? <Photo attachment={attachment} isInOutbox /> : null;
}

function EntryTime({ transaction }: { transaction: Transaction }) {
  const { deviceTimeMillis } = transaction.metadata;
  return deviceTimeMillis === 0 ? null : <small>Entered {formatTime(deviceTimeMillis)}</small>;
}

function Acknowledgement({ notice, isDisabled }: { notice: Notice; isDisabled: boolean }) {
  const { repName } = useSession();
  return (
    <div class="repair">
      <p class={`reason ${notice.state}`}>{notice.text}</p>
      <button disabled={isDisabled} onClick={() => acknowledgeNotice(repName, notice)}>
        OK
      </button>
    </div>
  );
}
