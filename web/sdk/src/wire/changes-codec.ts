/**
 * Reads and writes `Changes` messages without decoding the nodes' fields. The generated decoder
 * took most of the time of a large first sync or restart; see journal/typescript-store.md.
 */
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { ChangesSchema, NodeSchema, NodeUpdateSchema } from "../generated/nomadtree/v1/tree_pb.js";
import type { NodeId } from "../model/ids.js";
import { EncodedNode, type EncodedUpdate } from "./encoded-node.js";
import { Scanner, toTag } from "./scanner.js";

export interface Changes {
  readonly removed: NodeId[];
  readonly nodes: EncodedNode[];
  readonly updates: EncodedUpdate[];
}

const REMOVED_TAG = toTag(ChangesSchema.field.removed);
const NODE_TAG = toTag(ChangesSchema.field.nodes);
const UPDATE_TAG = toTag(ChangesSchema.field.updates);
const NODE_TAGS = {
  id: toTag(NodeSchema.field.id),
  parent: toTag(NodeSchema.field.parent),
  name: toTag(NodeSchema.field.name),
};
const UPDATE_TAGS = {
  id: toTag(NodeUpdateSchema.field.id),
  parent: -1,
  name: toTag(NodeUpdateSchema.field.name),
};

export function decodeChanges(chunk: Uint8Array): Changes {
  const changes: Changes = { removed: [], nodes: [], updates: [] };
  const scanner = new ChangesScanner(chunk);
  while (scanner.pos < chunk.length) {
    const tag = scanner.uint32();
    if (tag === REMOVED_TAG) {
      changes.removed.push(scanner.readNodeId());
    } else if (tag === NODE_TAG) {
      const { id, parent, name = "", start } = scanner.readHeader(NODE_TAGS);
      changes.nodes.push(new EncodedNode(id, parent, name, chunk, start, scanner.pos));
    } else if (tag === UPDATE_TAG) {
      const { id, name, start } = scanner.readHeader(UPDATE_TAGS);
      changes.updates.push({ id, name, bytes: chunk.subarray(start, scanner.pos) });
    } else {
      scanner.skipField(tag);
    }
  }
  return changes;
}

/** @param bytes a serialized `Node` */
export function decodeNode(bytes: Uint8Array): EncodedNode {
  const { id, parent, name = "" } = new ChangesScanner(bytes).readHeader(NODE_TAGS, bytes.length);
  return new EncodedNode(id, parent, name, bytes);
}

export function encodeNodes(nodes: readonly EncodedNode[]): Uint8Array {
  const writer = new BinaryWriter();
  nodes.forEach((node) => writer.uint32(NODE_TAG).bytes(node.serialize()));
  return writer.finish();
}

class ChangesScanner extends Scanner {
  #lastParent: NodeId | undefined;

  /** Reads the ID, parent and name of an embedded message, and skips its other fields. */
  readHeader(tags: typeof NODE_TAGS, byteCount = this.uint32()) {
    const start = this.pos;
    let id, parent, name;
    while (this.pos < start + byteCount) {
      const tag = this.uint32();
      if (tag === tags.id) {
        id = this.readNodeId();
      } else if (tag === tags.parent) {
        // Siblings arrive together, and then share one string.
        const nextParent = this.readNodeId();
        parent = this.#lastParent = nextParent === this.#lastParent ? this.#lastParent : nextParent;
      } else if (tag === tags.name) {
        name = this.readText();
      } else {
        this.skipField(tag);
      }
    }
    if (id === undefined || this.pos !== start + byteCount) {
      throw new RangeError(`the node at offset ${start} has no ID, or a wrong length`);
    }
    return { id, parent, name, start };
  }
}
