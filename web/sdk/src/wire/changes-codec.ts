/**
 * Reads and writes `Changes` messages without decoding the nodes' fields. The generated decoder
 * took most of the time of a large first sync or restart; see journal/typescript-store.md.
 */
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { ChangesSchema, NodeSchema, NodeUpdateSchema } from "../generated/nomadtree/v1/tree_pb.js";
import type { NodeId } from "../model/ids.js";
import { EncodedNode, type EncodedUpdate } from "./encoded-node.js";
import { Scanner, toTag } from "./scanner.js";
import { decodeNodeId } from "./value-codec.js";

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
  const scanner = new NodeScanner(chunk);
  while (scanner.pos < chunk.length) {
    const tag = scanner.uint32();
    if (tag === REMOVED_TAG) {
      changes.removed.push(scanner.readNodeId());
    } else if (tag === NODE_TAG) {
      changes.nodes.push(scanner.readNode());
    } else if (tag === UPDATE_TAG) {
      const { id, name, start } = scanner.readHeader(UPDATE_TAGS);
      changes.updates.push({ id, name, bytes: chunk.subarray(start, scanner.pos) });
    } else {
      scanner.skipField(tag);
    }
  }
  return changes;
}

export function encodeNodes(nodes: readonly EncodedNode[]): Uint8Array {
  const writer = new BinaryWriter();
  nodes.forEach((node) => writer.uint32(NODE_TAG).bytes(node.serialize()));
  return writer.finish();
}

export class NodeScanner extends Scanner {
  #lastParent: { id: NodeId; start: number; end: number } | undefined;

  /** Reads a serialized `Node`. */
  readNode(byteCount?: number): EncodedNode {
    const { id, parent, name = "", start } = this.readHeader(NODE_TAGS, byteCount);
    return new EncodedNode(id, parent, name, this.chunk, start, this.pos);
  }

  /** Reads the ID, parent and name of an embedded message, and skips its other fields. */
  readHeader(tags: typeof NODE_TAGS, byteCount = this.uint32()) {
    const start = this.pos;
    let id, parent, name;
    while (this.pos < start + byteCount) {
      const tag = this.uint32();
      if (tag === tags.id) {
        id = this.readNodeId();
      } else if (tag === tags.parent) {
        parent = this.#readParent();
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

  /** Siblings arrive together, and then share one string. */
  #readParent(): NodeId {
    const [start, last] = [this.skipBytes(), this.#lastParent];
    let isSame = last && last.end - last.start === this.pos - start;
    for (let offset = 0; last && isSame && start + offset < this.pos; offset++) {
      isSame = this.chunk[start + offset] === this.chunk[last.start + offset];
    }
    this.#lastParent =
      last && isSame
        ? last
        : { id: decodeNodeId(this.chunk, start, this.pos), start, end: this.pos };
    return this.#lastParent.id;
  }
}
