import crc32 from "crc-32";
import type { NodeId } from "../../model/ids.js";
import { NodeScanner } from "../../wire/changes-codec.js";
import type { EncodedNode } from "../../wire/encoded-node.js";
import { ResultCode, SqliteError, type SqlDatabase, type SqlValue } from "./sql-database.js";

/** A frame has the length and the checksum of a serialized node, and then that node. */
const FRAME_HEADER_BYTES = 8;
/** A row that only the index has gives nulls, instead of being left out. */
const INDEXED_NODES = `nodes AS entries INDEXED BY nodes_by_id LEFT JOIN nodes
  ON (nodes.parent, nodes.name, nodes.id) = (entries.parent, entries.name, entries.id)`;
export const PRIMARY_KEY_INDEX = "sqlite_autoindex_nodes_1";
/** A binding takes longer to allocate a value than the SDK to decode a node. */
const SELECT_FRAMES = "SELECT CAST(group_concat(nodes.frame, '') AS BLOB), count(*) FROM";

/**
 * The table `nodes`. Siblings are adjacent, so that listing them reads a few pages, and not some for
 * each child. SQLite has no checksums, so each read checks that of the row, and that the node is the
 * one that its keys name.
 */
export class NodeTable {
  /** The B-trees in the order of the IDs, and in that of the parents and names. */
  protected readonly indexNames = { byId: "nodes_by_id", byPosition: PRIMARY_KEY_INDEX };

  constructor(protected readonly database: SqlDatabase) {}

  createTable(): void {
    this.database.execute(`CREATE TABLE nodes (id BLOB NOT NULL, parent BLOB NOT NULL,
        name BLOB NOT NULL, frame BLOB NOT NULL, PRIMARY KEY (parent, name, id)) WITHOUT ROWID;
      CREATE UNIQUE INDEX nodes_by_id ON nodes (id)`);
  }

  findNode(id: NodeId): EncodedNode | undefined {
    const sql = `${SELECT_FRAMES} ${INDEXED_NODES} WHERE entries.id = unhex(?)`;
    return this.#queryNodes((node) => node.id === id, sql, id)[0];
  }

  findChild(parent: NodeId, name: string): EncodedNode | undefined {
    const sql = `${SELECT_FRAMES} nodes WHERE parent = unhex(?) AND name = CAST(? AS BLOB)`;
    const nodes =
      name === "" ? [] : this.#queryNodes((node) => node.parent === parent, sql, parent, name);
    return nodes.find((node) => node.name === name);
  }

  getChildren(parent: NodeId): EncodedNode[] {
    const sql = `${SELECT_FRAMES} nodes WHERE parent = unhex(?)`;
    return this.#queryNodes((node) => node.parent === parent, sql, parent);
  }

  countChildren(parent: NodeId): number {
    const sql = "SELECT count(*) FROM nodes WHERE parent = unhex(?)";
    return this.database.query<[number]>(sql, parent)[0]?.[0] ?? 0;
  }

  /**
   * Throws if damage can have hidden `id` from `findNode`. A damaged key misleads a search, which
   * then ends next to it. If that key has become the ID of a sibling, only the order shows it.
   */
  checkAbsentNode(id: NodeId): void {
    const { byId, byPosition } = this.indexNames;
    const [before, after] = ["< unhex(?1) ORDER BY id DESC", ">= unhex(?1) ORDER BY id"].map(
      (range) =>
        this.#checkEntries(byPosition, `${selectKeys(byId)} WHERE id ${range} LIMIT 2`, id),
    ) as [string[], string[]];
    const ids = [...before.reverse(), id, ...after];
    if (!ids.every((each, index) => (ids[index - 1] ?? "") < each)) {
      throw createDamageError();
    }
  }

  /** As `checkAbsentNode`, for `findChild`. */
  checkAbsentChild(parent: NodeId, name: string): void {
    this.#checkNeighbors("parent, name", "unhex(?1), CAST(?3 AS BLOB)", parent, 0, name);
  }

  /** Throws if a damaged key can have begun or ended a scan of `count` children wrongly. */
  checkChildCount(parent: NodeId, count: number): void {
    this.#checkNeighbors("parent", "unhex(?1)", parent, count);
  }

  /**
   * Throws unless both B-trees have as many entries. Damage that lowers a page's count of cells hides
   * entries, and leaves their neighbors intact. It reads each page, but no row.
   */
  checkEntryCounts(): void {
    let rows;
    try {
      // SQLite counts the smallest B-tree, unless the statement excludes the indexes.
      rows = this.database.query(`SELECT 1
        WHERE (SELECT count(*) FROM nodes NOT INDEXED) <> (SELECT count(*) FROM nodes)`);
    } catch (error) {
      // That page fails the reads that need it, and the others still work.
      if (error instanceof SqliteError && error.isDamage) {
        return;
      }
      throw error;
    }
    if (rows.length > 0) {
      throw createDamageError();
    }
  }

  /**
   * Returns up to `maxCount` nodes in the order of their IDs, and checks their index entries too.
   *
   * @param lastId the nodes follow it. Empty for the first node
   */
  listNodes(lastId: string, maxCount: number): EncodedNode[] {
    const rows = this.database.query<[Uint8Array | null, string]>(
      `SELECT CAST(nodes.frame AS BLOB), lower(hex(entries.id)) FROM ${INDEXED_NODES}
        WHERE entries.id > unhex(?) ORDER BY entries.id LIMIT ?`,
      lastId,
      maxCount,
    );
    return rows.flatMap(([frame, id]) => decodeFrames(frame, 1, (node) => node.id === id));
  }

  putNode(node: EncodedNode): void {
    const bytes = node.serialize();
    const frame = new Uint8Array(FRAME_HEADER_BYTES + bytes.length);
    writeInt32(frame, 0, bytes.length);
    writeInt32(frame, 4, crc32.buf(bytes));
    frame.set(bytes, FRAME_HEADER_BYTES);
    this.database.run(
      "INSERT OR REPLACE INTO nodes VALUES (unhex(?), unhex(?), CAST(? AS BLOB), ?)",
      node.id,
      node.parent ?? "",
      node.name,
      frame,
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

  /** Checks the entry before `value`, and the one that follows the `?2` entries from there on. */
  #checkNeighbors(key: string, value: string, ...parameters: SqlValue[]): void {
    const { byId, byPosition } = this.indexNames;
    const select = `SELECT * FROM (${selectKeys(byPosition)} WHERE (${key})`;
    const entries = `${select} < (${value}) ORDER BY ${key.replace(",", " DESC,")} DESC LIMIT 1)
      UNION ALL ${select} >= (${value}) ORDER BY ${key} LIMIT 1 OFFSET ?2)`;
    this.#checkEntries(byId, entries, ...parameters);
  }

  /** Returns the IDs of `entries`, and throws unless `otherIndex` has the same keys for each. */
  #checkEntries(otherIndex: string, entries: string, ...parameters: SqlValue[]): string[] {
    const rows = this.database.query<[string, number]>(
      `SELECT lower(hex(id)), EXISTS (${selectKeys(otherIndex)}
          WHERE (parent, name, id) = (entries.parent, entries.name, entries.id))
        FROM (${entries}) AS entries`,
      ...parameters,
    );
    if (rows.some(([, isMatched]) => isMatched === 0)) {
      throw createDamageError();
    }
    return rows.map(([id]) => id);
  }

  #queryNodes(isExpected: (node: EncodedNode) => boolean, sql: string, ...parameters: string[]) {
    const [[frames, count] = [null, 0]] = this.database.query<[Uint8Array | null, number]>(
      sql,
      ...parameters,
    );
    return count === 0 ? [] : decodeFrames(frames, count, isExpected);
  }
}

function decodeFrames(
  frames: Uint8Array | null,
  count: number,
  isExpected: (node: EncodedNode) => boolean,
): EncodedNode[] {
  const scanner = new NodeScanner(frames ?? new Uint8Array());
  const nodes = [];
  while (scanner.pos + FRAME_HEADER_BYTES < scanner.len) {
    const [byteCount, checksum] = [scanner.fixed32(), scanner.sfixed32()];
    if (
      crc32.buf(scanner.chunk.subarray(scanner.pos, scanner.pos + byteCount)) !== checksum ||
      byteCount === 0 ||
      scanner.pos + byteCount > scanner.len
    ) {
      break;
    }
    nodes.push(scanner.readNode(byteCount));
  }
  if (nodes.length !== count || !nodes.every(isExpected)) {
    throw createDamageError();
  }
  return nodes;
}

export function createDamageError(): SqliteError {
  return new SqliteError("a row of the table nodes is damaged", ResultCode.CORRUPT);
}

function selectKeys(indexName: string): string {
  return `SELECT parent, name, id FROM nodes INDEXED BY ${indexName}`;
}

/** In little-endian order. A `DataView` would move a small array off the heap. */
function writeInt32(bytes: Uint8Array, offset: number, value: number): void {
  for (let index = 0; index < 4; index++) {
    bytes[offset + index] = value >> (8 * index);
  }
}
