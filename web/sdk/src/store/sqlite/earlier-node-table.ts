import crc32 from "crc-32";
import type { NodeId } from "../../model/ids.js";
import { NodeScanner } from "../../wire/changes-codec.js";
import type { EncodedNode } from "../../wire/encoded-node.js";
import { createDamageError, NodeTable, PRIMARY_KEY_INDEX } from "./node-table.js";
import type { SqlDatabase } from "./sql-database.js";

type NodeRow = [node: Uint8Array | null, checksum: number | null];

/** A row that only the index has gives nulls, instead of being left out. */
const SELECT_CHILDREN = `SELECT nodes.node, nodes.checksum
  FROM nodes AS entries INDEXED BY nodes_by_parent LEFT JOIN nodes ON nodes.id = entries.id
  WHERE entries.parent = unhex(?)`;

/** Returns the table `nodes` of an existing file. */
export function openNodeTable(database: SqlDatabase): NodeTable {
  const rows = database.query("SELECT 1 FROM sqlite_schema WHERE name = 'nodes_by_parent'");
  return rows.length > 0 ? new EarlierNodeTable(database) : new NodeTable(database);
}

/**
 * The table of format 4, in the order of the IDs. Its file stays in use until a whole download or an
 * erasure replaces it, because a copy would need as much free space again.
 */
class EarlierNodeTable extends NodeTable {
  protected override readonly indexNames = {
    byId: PRIMARY_KEY_INDEX,
    byPosition: "nodes_by_parent",
  };

  override findNode(id: NodeId): EncodedNode | undefined {
    const [row] = this.database.query<NodeRow>(
      "SELECT node, checksum FROM nodes WHERE id = unhex(?)",
      id,
    );
    return row && decodeRow(row, (node) => node.id === id);
  }

  override findChild(parent: NodeId, name: string): EncodedNode | undefined {
    const sql = `${SELECT_CHILDREN} AND entries.name = CAST(? AS BLOB)`;
    const rows = name === "" ? [] : this.database.query<NodeRow>(sql, parent, name);
    return rows
      .map((row) => decodeRow(row, (node) => node.parent === parent))
      .find((node) => node.name === name);
  }

  override getChildren(parent: NodeId): EncodedNode[] {
    const rows = this.database.query<NodeRow>(SELECT_CHILDREN, parent);
    const children = rows.map((row) => decodeRow(row, (node) => node.parent === parent));
    // An entry whose ID is damaged can name a sibling.
    if (new Set(children.map(({ id }) => id)).size < children.length) {
      throw createDamageError();
    }
    return children;
  }

  override listNodes(lastId: string, maxCount: number): EncodedNode[] {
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

  override putNode(node: EncodedNode): void {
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
}

function decodeRow([bytes, checksum]: NodeRow, isExpected: (node: EncodedNode) => boolean) {
  const node =
    bytes instanceof Uint8Array &&
    crc32.buf(bytes) === checksum &&
    new NodeScanner(bytes).readNode(bytes.length);
  if (!node || !isExpected(node)) {
    throw createDamageError();
  }
  return node;
}
