import { formatTarget } from "../api.js";
import { useReply } from "../hooks.js";
import { useNodePage } from "../node-pages.js";
import type { HistoryPage, NodePage, TreeNode } from "../replies.js";
import { ErrorBanner, FieldTable, FieldValue, NodeLink, Timestamp } from "./controls.js";
import { DeletedNode } from "./deleted-node.js";

const MAX_CHILD_COUNT = 10;

/** A node in the latest snapshot: its path, fields and first children, or its deletion. */
export function CurrentState({ id }: { id: string }) {
  const { data, error } = useNodePage({ node: id, depth: 1, limit: 1 + MAX_CHILD_COUNT });
  return (
    <section class="current" aria-label="Current state">
      <ErrorBanner text={error} />
      {data && <NodeSummary id={id} page={data} />}
    </section>
  );
}

function NodeSummary({ id, page }: { id: string; page: NodePage }) {
  const { data, error, isNotFound } = useReply<HistoryPage>(
    formatTarget("/v1/history", { node: id, to: page.timestamp, limit: 1 }),
  );
  if (isNotFound) {
    return <p class="empty">Its new node is not in the tree.</p>;
  }
  if (!data) {
    return <ErrorBanner text={error} />;
  }
  const [node, ...children] = page.nodes;
  const [version] = data.versions;
  return (
    <>
      <h3>
        {node ? "Now at" : "Was at"}{" "}
        <NodeLink id={id}>
          <code>{data.path}</code>
        </NodeLink>
        {node && version && (
          <span class="muted">
            , last changed by {version.author}, <Timestamp value={version.timestamp} />
          </span>
        )}
      </h3>
      {node && <FieldTable fields={node.fields} />}
      {!node && version && <DeletedNode id={id} deletion={version} />}
      {!node && !version && <p class="empty">It was deleted before the retention period.</p>}
      <table class="fields">
        <tbody>
          {children.map((child) => (
            <ChildRow key={child.id} child={child} />
          ))}
        </tbody>
      </table>
      {page.nextPageToken !== null && (
        <p class="empty">
          <NodeLink id={id}>All children</NodeLink>
        </p>
      )}
    </>
  );
}

function ChildRow({ child }: { child: TreeNode }) {
  return (
    <tr>
      <th>
        <NodeLink id={child.id}>{child.name ?? "(unnamed)"}</NodeLink>
      </th>
      <td>
        {Object.entries(child.fields).map(([name, value]) => (
          <span key={name} class="argument">
            {name} <FieldValue value={value} />{" "}
          </span>
        ))}
      </td>
    </tr>
  );
}
