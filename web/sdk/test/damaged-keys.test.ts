import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { create, toBinary } from "@bufbuild/protobuf";
import { hexToBytes } from "@noble/hashes/utils.js";
import { expect, onTestFinished, test } from "vitest";
import { NodeSchema } from "../src/generated/nomadtree/v1/tree_pb.js";
import { ROOT_ID, type NodeId } from "../src/model/ids.js";
import { NodeSqlite } from "../src/store/node/node-sqlite.js";
import { openNodeTable } from "../src/store/sqlite/earlier-node-table.js";
import { NodeTable } from "../src/store/sqlite/node-table.js";
import type { ReplicaFile } from "../src/store/sqlite/replica-files.js";
import { SqliteReplica } from "../src/store/sqlite/sqlite-replica.js";
import { EncodedNode } from "../src/wire/encoded-node.js";

const ID_PREFIX = "c5".repeat(19);
const PARENT_COUNT = 3;
const NODE_COUNT = 24;
/** Each B-tree then has several leaves below an interior page. */
const PAGE_BYTES = 1024;
/** That of the low byte, in the header of a page. */
const CELL_COUNT_OFFSET = 4;
const EARLIER_SCHEMA = `CREATE TABLE nodes (id BLOB PRIMARY KEY, parent BLOB NOT NULL,
    name BLOB NOT NULL, node BLOB NOT NULL, checksum INTEGER NOT NULL) WITHOUT ROWID;
  CREATE INDEX nodes_by_parent ON nodes (parent, name)`;

const createId = (index: number) => (ID_PREFIX + index.toString(16).padStart(2, "0")) as NodeId;

/** The children of the second parent have no names. */
const NODES = Array.from({ length: NODE_COUNT }, (_, index) => {
  const parentIndex = Math.floor((index * PARENT_COUNT) / NODE_COUNT);
  const [id, parent] = [createId(index), index < PARENT_COUNT ? ROOT_ID : createId(parentIndex)];
  const name = parentIndex === 1 ? "" : `${String.fromCharCode(97 + index)}-order`;
  const message = create(NodeSchema, { id: hexToBytes(id), parent: hexToBytes(parent), name });
  return new EncodedNode(id, parent, name, toBinary(NodeSchema, message));
});

/** Requires each read to be right or to fail, and returns the number of failures. */
function checkReads(path: string): number {
  const replica = new SqliteReplica({ database: new NodeSqlite(path) } as unknown as ReplicaFile);
  const listIds = (nodes: Iterable<EncodedNode>) => Array.from(nodes, ({ id }) => id).sort();
  const reads = NODES.flatMap(({ id, parent = ROOT_ID, name }): [() => unknown, unknown][] => [
    [() => replica.findNode(id)?.id, id],
    [() => listIds(replica.getChildren(id)), listIds(NODES.filter((node) => node.parent === id))],
    [() => replica.findChild(id, "m"), undefined],
    [() => replica.findChild(parent, name)?.id, name === "" ? undefined : id],
  ]);
  reads.push([() => replica.findNode(createId(NODE_COUNT)), undefined]);
  let failureCount = 0;
  const results = reads.map(([read, expected]) => {
    try {
      return read();
    } catch {
      failureCount++;
      return expected;
    }
  });
  replica.close();
  expect(results).toEqual(reads.map(([, expected]) => expected));
  return failureCount;
}

function createReplica(format: number, pageBytes = 4096): string {
  const directory = mkdtempSync(join(tmpdir(), "damaged-keys-"));
  onTestFinished(() => rmSync(directory, { recursive: true }));
  const path = join(directory, "nodes.sqlite");
  const database = new NodeSqlite(path);
  database.execute(`PRAGMA page_size = ${pageBytes}`);
  if (format === 4) {
    database.execute(EARLIER_SCHEMA);
  } else {
    new NodeTable(database).createTable();
  }
  NODES.forEach((node) => openNodeTable(database).putNode(node));
  database.close();
  return path;
}

// It changes the last byte of each stored ID, and the byte after it, which can begin a name.
test.each([5, 4])(
  "a read of format %i is right or fails after one bit of a key has changed",
  (format) => {
    const path = createReplica(format);
    const intact = readFileSync(path);
    expect(checkReads(path)).toBe(0);

    const prefix = Buffer.from(ID_PREFIX, "hex");
    let failureCount = 0;
    for (
      let start = intact.indexOf(prefix);
      start >= 0;
      start = intact.indexOf(prefix, start + 1)
    ) {
      for (const bit of [0, 1, 7, 8, 14]) {
        const damaged = Buffer.from(intact);
        const offset = Math.min(start + prefix.length + (bit >> 3), intact.length - 1);
        damaged.writeUInt8(intact.readUInt8(offset) ^ (1 << (bit % 8)), offset);
        writeFileSync(path, damaged);
        failureCount += checkReads(path);
      }
    }
    expect(failureCount).toBeGreaterThan(0);
  },
);

test.each([5, 4])(
  "a read of format %i is right or fails after the cell count of a page has changed",
  (format) => {
    const path = createReplica(format, PAGE_BYTES);
    const intact = readFileSync(path);
    expect(intact.length / PAGE_BYTES).toBeGreaterThanOrEqual(7);

    for (
      let offset = PAGE_BYTES + CELL_COUNT_OFFSET;
      offset < intact.length;
      offset += PAGE_BYTES
    ) {
      for (let bit = 0; bit < 5; bit++) {
        const damaged = Buffer.from(intact);
        damaged.writeUInt8(intact.readUInt8(offset) ^ (1 << bit), offset);
        writeFileSync(path, damaged);
        expect(checkReads(path)).toBeGreaterThan(0);
      }
    }
  },
);
