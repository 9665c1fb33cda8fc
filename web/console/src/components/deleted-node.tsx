import { parseKey, toTimestamp } from "@nomadtree/sdk/model/ids";
import { useTransaction } from "../listing.js";
import type { Version } from "../replies.js";
import { Badge, FieldTable, NodeLink, Timestamp, TransactionLink } from "./controls.js";

/** Who deleted or merged a node, and its last fields. */
export function DeletedNode({ id, deletion }: { id: string; deletion: Version }) {
  const { author, timestamp, transaction, fields } = deletion;
  const lastFields = Object.entries(fields).map(([name, { before }]) => [name, before] as const);
  const { event } = useTransaction(transaction);
  const merge = event?.effects.find(({ op, node }) => op === "merge" && node === id);
  return (
    <>
      <p class="empty">
        {merge?.into === undefined ? (
          <Badge tone="bad">{event ? "deleted" : "ended"}</Badge>
        ) : (
          <>
            <Badge tone="neutral">merged</Badge> into{" "}
            <NodeLink id={merge.into}>{merge.intoPath ?? merge.into}</NodeLink>
          </>
        )}{" "}
        by <b>{author}</b>, <Timestamp value={timestamp} />, in{" "}
        <TransactionLink id={transaction}>a transaction</TransactionLink>.{" "}
        <NodeLink id={id} timestamp={toTimestamp(parseKey(timestamp) - 1n)}>
          Open its last version
        </NodeLink>
      </p>
      <FieldTable fields={Object.fromEntries(lastFields)} />
    </>
  );
}
