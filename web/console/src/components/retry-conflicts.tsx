import type { Operation, RetryConflict } from "../replies.js";
import { FieldValue, NodeLink } from "./controls.js";
import { OperationText } from "./operation-text.js";

/** What a retry would overwrite or discard, with a consent for each operation. */
export function RetryConflicts(props: {
  conflicts: RetryConflict[];
  operations: Operation[];
  consent: number[];
  onConsent: (indexes: number[]) => void;
}) {
  const { conflicts, consent, onConsent } = props;
  const operations = new Map(props.operations.map((each) => [each.operationIndex, each]));
  return (
    <section class="conflicts" aria-label="Conflicts of the retry">
      {conflicts.map((conflict) => {
        const index = conflict.operationIndex;
        const operation = operations.get(index);
        const others = consent.filter((each) => each !== index);
        return (
          <div key={`${index} ${conflict.guardFailure}`} class="listed failed">
            {conflict.allowsConsent ? (
              <label>
                <input
                  type="checkbox"
                  checked={consent.includes(index)}
                  onChange={(event) =>
                    onConsent(event.currentTarget.checked ? [...others, index] : others)
                  }
                />
                Allow {index}
              </label>
            ) : (
              <span>Operation {index}</span>
            )}
            <div>
              {operation && <OperationText operation={operation} />}
              <p>Not applied, because {conflict.message}.</p>
              <CurrentData conflict={conflict} />
            </div>
          </div>
        );
      })}
    </section>
  );
}

function CurrentData({ conflict }: { conflict: RetryConflict }) {
  const { children, discards = [], discardCount = 0 } = conflict;
  const current = [conflict.value, conflict.parentPath, conflict.name].find(
    (each) => each !== undefined,
  );
  return (
    <>
      {current !== undefined && (
        <p>
          {conflict.guardFailure === "SUCCESSOR_CONFLICT" ? "It is now" : "It overwrites"}{" "}
          <FieldValue value={current} />
        </p>
      )}
      {children && <p>The node now has {children.length.toLocaleString("en")} children.</p>}
      {discards.map(({ id, path, losesPosition, fields }) => (
        <p key={id}>
          It discards {!losesPosition && "the fields of "}
          <NodeLink id={id}>
            <code>{path ?? id}</code>
          </NodeLink>{" "}
          {Object.entries(fields).map(([name, value]) => (
            <span key={name} class="argument">
              {name} = <FieldValue value={value} />
            </span>
          ))}
        </p>
      ))}
      {discardCount > discards.length && (
        <p>
          It discards at least {(discardCount - discards.length).toLocaleString("en")} more nodes.
        </p>
      )}
    </>
  );
}
