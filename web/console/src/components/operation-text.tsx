import type { Operation, Value } from "../replies.js";
import { FieldValue, NodeLink } from "./controls.js";

/** An operation's kind and node, and below them its arguments. */
export function OperationText(props: { operation: Operation; isCommitted?: boolean }) {
  const { operation } = props;
  const { op, node, parent, path, previousPath, malformed } = operation;
  const linkedId = node ?? (props.isCommitted ? operation.id : undefined) ?? parent;
  const subject = previousPath ?? path ?? linkedId ?? operation.transaction;
  return (
    <div class="operation">
      <p>
        <b>{operation.withChildren === true ? "mergeWithChildren" : op}</b>{" "}
        {linkedId === undefined ? (
          <code>{subject}</code>
        ) : (
          <NodeLink id={linkedId}>
            <code>{subject}</code>
          </NodeLink>
        )}
        {malformed}
      </p>
      <p>
        {listArguments(operation).map(([label, value]) => (
          <span key={label} class="argument">
            {label} <FieldValue value={value} />
          </span>
        ))}
      </p>
    </div>
  );
}

function listArguments(operation: Operation): [string, Value][] {
  const { field = "", fields = {}, target, previousPath } = operation;
  const candidates: [string, Value | undefined][] = [
    [`${field} =`, target === undefined ? operation.value : { ref: target, pinned: false }],
    [`${field} +=`, operation.delta],
    [`${field} equals`, operation.equals],
    [`${field} ≥`, operation.min],
    [`${field} ≤`, operation.max],
    ["to", previousPath === undefined ? undefined : operation.path],
    ["into", operation.intoPath],
    ...Object.entries(fields).map(([name, value]): [string, Value] => [`${name} =`, value]),
  ];
  return candidates.filter((candidate): candidate is [string, Value] => candidate[1] !== undefined);
}
