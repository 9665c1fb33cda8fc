import { NomadtreeError } from "../model/errors.js";
import { parseNodeId, ROOT_ID, ZERO_TIMESTAMP, type NodeId } from "../model/ids.js";
import { selectSpelling } from "../model/node-names.js";
import { formatPath, parsePath } from "../model/paths.js";
import { compareText } from "../model/values.js";
import type { ChildPage, ChildQuery } from "../query/child-query.js";
import type { NodeQuery, QueryCache } from "../query/query-cache.js";
import type { TotalsGroup, TotalsQuery } from "../query/totals.js";
import type { LocalView } from "./local-view.js";
import type { Overlay } from "./overlay.js";
import { createNotCarried, TreeNode } from "./tree-node.js";
import { getPresentFields, type ViewNode } from "./view-node.js";

/** A node ID, or an absolute path. */
export type NodeAddress = NodeId | `/${string}`;

/**
 * Snapshot reads of the local view: the replica plus the device's queued work. They record no
 * guard. A reader is valid only inside the callback that received it.
 */
export interface TreeReader {
  /** Returns undefined if the node does not exist or is not carried. */
  findNode(address: NodeAddress): TreeNode | undefined;
  /** Throws `NOT_FOUND` if the node does not exist or is not carried. */
  getNode(address: NodeAddress): TreeNode;
  /** Returns the carried children, by name (UTF-8 bytes) and then by ID. */
  getChildren(parent: NodeAddress): TreeNode[];
  /** Returns one page of the carried children. It uses an index, and decodes only that page. */
  queryChildren(parent: NodeAddress, query?: ChildQuery): ChildPage;
  /**
   * Returns one page of the carried nodes that match `pattern`. In a field, each leading "../" goes
   * up to the parent. The first call scans the nodes, and later ones read only what has changed.
   */
  queryNodes(pattern: `/${string}`, query?: NodeQuery): ChildPage;
  /**
   * Counts and sums the nodes, which it selects and reads as `queryNodes` does. Returns the groups
   * in the order of their keys, and exactly one without `groupBy`.
   */
  queryTotals<SumName extends string = never>(
    pattern: `/${string}`,
    query?: TotalsQuery<SumName>,
  ): TotalsGroup<SumName>[];
}

/** What one run of a query has read. */
export class Dependencies {
  /** The nodes whose change, or whose child's, can alter the result. */
  readonly ids = new Set<NodeId>();
  /** Those of the `QueryCache`. Any change can alter the result of such a query. */
  readonly queryKeys = new Set<string>();
}

export class OverlayReader implements TreeReader {
  #isClosed = false;
  private readonly overlay: Overlay;
  private readonly queries: QueryCache;

  constructor(
    view: LocalView,
    private readonly dependencies?: Dependencies,
  ) {
    this.overlay = view.overlay;
    this.queries = view.queries;
  }

  findNode(address: NodeAddress): TreeNode | undefined {
    const { node, missingNames } = this.#locateNode(address);
    return node && missingNames === undefined ? toTreeNode(node) : undefined;
  }

  getNode(address: NodeAddress): TreeNode {
    return toTreeNode(this.getViewNode(address));
  }

  getChildren(parent: NodeAddress): TreeNode[] {
    return this.overlay
      .getChildren(this.getViewNode(parent).id)
      .map(toTreeNode)
      .sort((left, right) => compareText(left.name, right.name) || (left.id < right.id ? -1 : 1));
  }

  queryChildren(parent: NodeAddress, query: ChildQuery = {}): ChildPage {
    return this.#loadPage(this.overlay.queryChildren(this.getViewNode(parent).id, query));
  }

  queryNodes(pattern: `/${string}`, query: NodeQuery = {}): ChildPage {
    this.checkOpen();
    const { overlay, dependencies } = this;
    return this.#loadPage(
      this.queries.queryNodes(overlay, pattern, query, dependencies?.queryKeys),
    );
  }

  queryTotals<SumName extends string>(
    pattern: `/${string}`,
    query: TotalsQuery<SumName> = {},
  ): TotalsGroup<SumName>[] {
    this.checkOpen();
    return this.queries.queryTotals(this.overlay, pattern, query, this.dependencies?.queryKeys);
  }

  getViewNode(address: NodeAddress): ViewNode {
    const { node, missingNames } = this.#locateNode(address);
    if (!node) {
      throw new NomadtreeError(
        "NOT_FOUND",
        `node ${address} does not exist or is not carried by this device`,
      );
    }
    if (missingNames) {
      const description = `path ${formatPath(missingNames)}`;
      throw node.scope.findChild(missingNames.at(-1) ?? "")
        ? new NomadtreeError("NOT_FOUND", `${description} does not exist`)
        : createNotCarried(description);
    }
    return node;
  }

  /** Returns `name` in NFC, unless a child of `parent` has exactly that spelling. */
  selectChildName(parent: NodeId, name: string): string {
    return selectSpelling(
      name,
      (spelling) => this.overlay.findChild(parent, spelling) !== undefined,
    );
  }

  checkOpen(): void {
    if (this.#isClosed) {
      throw new Error("a reader or transaction is used after its callback returned");
    }
  }

  close(): void {
    this.#isClosed = true;
  }

  #loadPage({ ids, next }: { ids: NodeId[]; next: string | undefined }): ChildPage {
    return { nodes: ids.flatMap((id) => this.overlay.findNode(id) ?? []).map(toTreeNode), next };
  }

  /** For a path that ends early, returns its last node and the names up to the missing one. */
  #locateNode(address: NodeAddress): { node: ViewNode | undefined; missingNames?: string[] } {
    this.checkOpen();
    const isPath = address.startsWith("/");
    const names = isPath ? parsePath(address) : [];
    let id = isPath ? ROOT_ID : parseNodeId(address);
    let missingNames: string[] | undefined;
    for (const [level, name] of names.entries()) {
      const child = this.overlay.findChild(id, this.selectChildName(id, name));
      if (!child) {
        missingNames = names.slice(0, level + 1);
        break;
      }
      id = child.id;
    }
    if (this.dependencies) {
      this.overlay.getLineage(id).forEach((ancestor) => this.dependencies?.ids.add(ancestor));
    }
    return { node: this.overlay.findLiveNode(id), missingNames };
  }
}

function toTreeNode(node: ViewNode): TreeNode {
  const { id, position, validFrom, scope } = node;
  return new TreeNode(
    id,
    position?.parent,
    position?.name ?? "",
    validFrom === ZERO_TIMESTAMP ? undefined : validFrom,
    getPresentFields(node),
    scope.carriesFields,
    scope.carriesAllChildren,
  );
}
