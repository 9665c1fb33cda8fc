import crc32 from "crc-32";
import type { NodeId } from "../../model/ids.js";
import { decodeNode } from "../../wire/changes-codec.js";
import type { EncodedNode } from "../../wire/encoded-node.js";
import { ResultCode, SqliteError, type SqlDatabase } from "./sql-database.js";

type NodeRow = [node: Uint8Array | null, checksum: number | null];

/** A row that only the index has gives nulls, instead of being left out. */
const SELECT_CHILDREN = `SELECT nodes.node, nodes.checksum
  FROM nodes AS entries INDEXED BY nodes_by_parent LEFT JOIN nodes ON nodes.id = entries.id
  WHERE entries.parent = unhex(?)`;

/**
 * The table `nodes`, as in the Java store. SQLite has no checksums, so each read checks that of the
 * row, and that the node is the one that its keys name.
 */
export class NodeTable {
  constructor(private readonly database: SqlDatabase) {}

  createTable(): void {
    this.database.execute(`CREATE TABLE nodes (id BLOB PRIMARY KEY, parent BLOB NOT NULL,
        name BLOB NOT NULL, node BLOB NOT NULL, checksum INTEGER NOT NULL) WITHOUT ROWID;
      CREATE INDEX nodes_by_parent ON nodes (parent, name)`);
  }

  findNode(id: NodeId): EncodedNode | undefined {
    const [row] = this.database.query<NodeRow>(
      "SELECT node, checksum FROM nodes WHERE id = unhex(?)",
      id,
    );
    return row && decodeRow(row, (node) => node.id === id);
  }

  findChild(parent: NodeId, name: string): EncodedNode | undefined {
    const sql = `${SELECT_CHILDREN} AND entries.name = CAST(? AS BLOB)`;
    const rows = name === "" ? [] : this.database.query<NodeRow>(sql, parent, name);
    return rows
      .map((row) => decodeRow(row, (node) => node.parent === parent))
      .find((node) => node.name === name);
  }

  getChildren(parent: NodeId): EncodedNode[] {
    const rows = this.database.query<NodeRow>(SELECT_CHILDREN, parent);
    return rows.map((row) => decodeRow(row, (node) => node.parent === parent));
  }

  countChildren(parent: NodeId): number {
    const sql = "SELECT count(*) FROM nodes WHERE parent = unhex(?)";
    return this.database.query<[number]>(sql, parent)[0]?.[0] ?? 0;
  }

  /**
   * Returns up to `maxCount` nodes in the order of their IDs, and checks their index entries too.
   *
   * @param lastId the nodes follow it. Empty for the first node
   */
  listNodes(lastId: string, maxCount: number): EncodedNode[] {
    const rows = this.database.query<[...NodeRow, string, number]>(
      `SELECT node, checksum, lower(hex(id)), EXISTS (SELECT 1 FROM nodes AS entries
          INDEXED BY nodes_by_parent WHERE (parent, name, id) = (nodes.parent, nodes.name, nodes.id))
        FROM nodes WHERE id > unhex(?) ORDER BY id LIMIT ?`,
      lastId,
      maxCount,
    );
    return rows.map(([bytes, checksum, id, isIndexed]) =>
      decodeRow([bytes, checksum], (node) => node.id === id && isIndexed === 1),
    );
  }

  putNode(node: EncodedNode): void {
    const bytes = node.serialize();
    this.database.run(
      "INSERT OR REPLACE INTO nodes VALUES (unhex(?), unhex(?), CAST(? AS BLOB), ?, ?)",
      node.id,
      node.parent ?? "",
      node.name,
      bytes,
      crc32.buf(bytes),
    );
  }

  /** Deletes the children of `parent`, and returns their IDs. */
  deleteChildren(parent: NodeId): NodeId[] {
    const sql = "DELETE FROM nodes WHERE parent = unhex(?) RETURNING lower(hex(id))";
    return this.database.query<[NodeId]>(sql, parent).map(([id]) => id);
  }

  deleteNode(id: NodeId): void {
    this.database.run("DELETE FROM nodes WHERE id = unhex(?)", id);
  }
}

function decodeRow([bytes, checksum]: NodeRow, isExpected: (node: EncodedNode) => boolean) {
  const node = bytes instanceof Uint8Array && crc32.buf(bytes) === checksum && decodeNode(bytes);
  if (!node || !isExpected(node)) {
    throw new SqliteError("a row of the table nodes is damaged", ResultCode.CORRUPT);
  }
  return node;
}
