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
      {operation.otherwise?.map((set, index) => (
        <OperationText
          key={index}
          operation={{ ...set, op: "otherwise set", operationIndex: operation.operationIndex }}
        />
      ))}
    </div>
  );
}

function listArguments(operation: Operation): [string, Value][] {
  const { field = "", fields = {}, target, pinned = false, pinnedTimestamp } = operation;
  const { path, previousPath, intoPath } = operation;
  const candidates: [string, Value | undefined][] = [
    [
      `${field} =`,
      target === undefined ? operation.value : { ref: target, pinned, pinnedTimestamp },
    ],
    [`${field} +=`, operation.delta],
    [`${field} is erased:`, operation.erased],
    [`${field} equals`, operation.equals],
    [`${field} ≥`, operation.min],
    [`${field} ≤`, operation.max],
    ["to", previousPath === undefined ? undefined : (path ?? undefined)],
    // A path contains the parent and the name, but a node that never existed has none.
    ["under", path ? undefined : createReference(operation.parent)],
    ["named", path ? undefined : operation.name],
    ["into", intoPath ?? createReference(operation.into)],
    ["dismissed", operation.dismissed],
    ...Object.entries(fields).map(([name, value]): [string, Value] => [`${name} =`, value]),
  ];
  return candidates.filter((candidate): candidate is [string, Value] => candidate[1] !== undefined);
}

function createReference(id: string | undefined): Value | undefined {
  return id === undefined ? undefined : { ref: id, pinned: false };
}
