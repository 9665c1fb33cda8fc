import { parseKey, toTimestamp } from "@nomadtree/sdk/model/ids";
import type { Version } from "../replies.js";
import { Badge, FieldTable, NodeLink, Timestamp, TransactionLink } from "./controls.js";

/** Who deleted a node, and its last fields. */
export function DeletedNode({ id, deletion }: { id: string; deletion: Version }) {
  const { author, timestamp, transaction, fields } = deletion;
  const lastFields = Object.entries(fields).map(([name, { before }]) => [name, before] as const);
  return (
    <>
      <p class="empty">
        <Badge tone="bad">deleted</Badge> by <b>{author}</b>, <Timestamp value={timestamp} />, in{" "}
        <TransactionLink id={transaction}>a transaction</TransactionLink>.{" "}
        <NodeLink id={id} timestamp={toTimestamp(parseKey(timestamp) - 1n)}>
          Open its last version
        </NodeLink>
      </p>
      <FieldTable fields={Object.fromEntries(lastFields)} />
    </>
  );
}
