import { useState } from "preact/hooks";
import { formatTarget } from "../api.js";
import { useReply } from "../hooks.js";
import type { LaterWrites } from "../replies.js";
import { FieldValue, NodeLink, ReplyState, Timestamp, TransactionLink } from "./controls.js";

/** The commits that have changed the fields of failed work since its base, loaded on demand. */
export function LaterWriteList({ transaction }: { transaction: string }) {
  const [isOpen, setIsOpen] = useState(false);
  return (
    <details onToggle={(event) => setIsOpen(event.currentTarget.open)}>
      <summary>Later changes of its fields</summary>
      {isOpen && <LoadedWrites transaction={transaction} />}
    </details>
  );
}

function LoadedWrites({ transaction }: { transaction: string }) {
  const { data, error } = useReply<LaterWrites>(
    formatTarget("/v1/inbox/later-writes", { transaction }),
  );
  return (
    <section aria-label="Later changes">
      <ReplyState data={data} error={error} />
      {data?.writes.map((write) => (
        <p key={write.timestamp + write.node}>
          <TransactionLink id={write.transaction}>
            <Timestamp value={write.timestamp} />
          </TransactionLink>{" "}
          <b>{write.author}</b>{" "}
          <NodeLink id={write.node}>
            <code>{write.path ?? write.node}</code>
          </NodeLink>{" "}
          {Object.entries(write.fields).map(([name, { before, after }]) => (
            <span key={name} class="argument">
              {name}: <FieldValue value={before} /> → <FieldValue value={after} />
            </span>
          ))}
        </p>
      ))}
      {data?.isComplete === false && (
        <p class="muted">There can be earlier changes. The history of each node has them.</p>
      )}
      {data?.isComplete === true && data.writes.length === 0 && (
        <p class="muted">Nobody has changed its fields since.</p>
      )}
    </section>
  );
}
