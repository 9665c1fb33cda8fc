/** Checks conformance/hashes.json, which `HashVectorsTest` checks for the Java SDK and the server. */
import { readFileSync } from "node:fs";
import { create, toBinary } from "@bufbuild/protobuf";
import { parse } from "lossless-json";
import { expect, test } from "vitest";
import { NodeSchema } from "../../src/generated/nomadtree/v1/tree_pb.js";
import { Decimal, ZERO_TIMESTAMP, type NodeId, type Value } from "../../src/index.js";
import { parseTransactionId, ROOT_ID } from "../../src/model/ids.js";
import { Scope } from "../../src/model/scope.js";
import { MemoryReplica } from "../../src/store/memory-replica.js";
import { TransactionBuilder } from "../../src/transaction-builder.js";
import { LocalView } from "../../src/view/local-view.js";
import { TransactionDraft } from "../../src/view/transaction-draft.js";
import { EncodedNode } from "../../src/wire/encoded-node.js";
import { encodeValue } from "../../src/wire/value-codec.js";

interface Vectors {
  nodes: {
    id: NodeId;
    parent: NodeId;
    name: string;
    fields: Record<string, Value>;
    repeatedTexts?: Record<string, { text: string; count: Decimal }>;
  }[];
  operations: Record<
    string,
    {
      op: "set" | "expectChildren" | "delete" | "mergeWithChildren";
      node: NodeId;
      field: string;
      into: NodeId;
      hash: string;
    }
  >;
}

const json = readFileSync(new URL("../../../../conformance/hashes.json", import.meta.url), "utf8");
const vectors = parse(json, null, (digits) => Decimal.from(digits)) as Vectors;

function createView(scope = Scope.ALL): LocalView {
  const nodes = vectors.nodes.map(({ id, parent, name, fields, repeatedTexts = {} }) => {
    const entries = Object.entries(fields).map(([k, v]) => ({ name: k, value: encodeValue(v) }));
    for (const [field, { text, count }] of Object.entries(repeatedTexts)) {
      entries.push({ name: field, value: encodeValue(text.repeat(Number(count.toString()))) });
    }
    const bytes = toBinary(NodeSchema, create(NodeSchema, { fields: entries }));
    return new EncodedNode(id, parent, name, bytes);
  });
  const replica = new MemoryReplica();
  replica.applyPatch(replica.createPatch([{ nodes, removed: [], updates: [] }], true));
  return new LocalView(replica, scope, ZERO_TIMESTAMP);
}

test.each(Object.entries(vectors.operations))("hashes %s", (_title, vector) => {
  const { op, node, field, into, hash } = vector;
  const draft = new TransactionDraft(createView(), parseTransactionId("1".repeat(32)));
  const tx = new TransactionBuilder(draft);

  if (op === "set") {
    tx.set(node, field, null);
  } else {
    tx[op](node, into);
  }

  expect(draft.finish().operations).toMatchObject([{ observedHash: hash }]);
});

test.each([
  [Scope.ALL, true],
  [Scope.from([{ path: "/", depth: 1 }]), undefined],
])("a delete says whether the view carried its subtree", (scope, carriesSubtree) => {
  const draft = new TransactionDraft(createView(scope), parseTransactionId("1".repeat(32)));
  const top = vectors.nodes.find(({ parent }) => parent === ROOT_ID)?.id ?? ROOT_ID;

  new TransactionBuilder(draft).delete(top);

  expect(draft.finish().operations).toMatchObject([{ op: "delete", carriesSubtree }]);
});
