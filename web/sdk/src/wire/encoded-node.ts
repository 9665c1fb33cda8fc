import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { NodeSchema, NodeUpdateSchema, type Node } from "../generated/nomadtree/v1/tree_pb.js";
import { ROOT_ID, toTimestamp, type NodeId, type Timestamp } from "../model/ids.js";
import type { Value } from "../model/values.js";
import type { FieldSelector } from "./field-selector.js";
import { decodeFields, encodeNodeId } from "./value-codec.js";

/** A serialized `NodeUpdate`, with what the replica's indexes need of it. */
export interface EncodedUpdate {
  readonly id: NodeId;
  readonly name: string | undefined;
  readonly bytes: Uint8Array;
}

const NO_UPDATES: readonly Uint8Array[] = [];
const MAX_DEFERRED_UPDATE_COUNT = 8;

/**
 * An immutable node of the replica. Its fields stay serialized in the chunk that brought them, with
 * its later updates beside them, until somebody reads the node.
 */
export class EncodedNode {
  /** The node's `Node` message is in `chunk` from `start` up to `end`. */
  constructor(
    readonly id: NodeId,
    readonly parent: NodeId | undefined,
    readonly name: string,
    private readonly chunk: Uint8Array,
    private readonly start = 0,
    private readonly end = chunk.length,
    private readonly updates = NO_UPDATES,
  ) {}

  decodeContent(): { validFrom: Timestamp; fields: Map<string, Value> } {
    const { validFrom, fields } = this.#decodeMessage();
    return { validFrom: toTimestamp(validFrom), fields: decodeFields(fields) };
  }

  selectValues(selector: FieldSelector): Value[] {
    const values = selector.readNode(this.name, this.chunk, this.start, this.end);
    this.updates.forEach((update) => selector.readUpdate(update, values));
    return values;
  }

  /** Returns the serialized `Node`, with the updates applied. */
  serialize(): Uint8Array {
    return this.updates.length === 0
      ? this.chunk.subarray(this.start, this.end)
      : toBinary(NodeSchema, this.#decodeMessage());
  }

  applyUpdate({ name = this.name, bytes }: EncodedUpdate): EncodedNode {
    const { id, parent, chunk, start, end, updates } = this;
    const updated = new EncodedNode(id, parent, name, chunk, start, end, [...updates, bytes]);
    return updates.length < MAX_DEFERRED_UPDATE_COUNT
      ? updated
      : new EncodedNode(id, parent, name, updated.serialize());
  }

  #decodeMessage(): Node {
    const message = fromBinary(NodeSchema, this.chunk.subarray(this.start, this.end));
    if (this.updates.length === 0) {
      return message;
    }
    const writes = this.updates.flatMap((bytes) => fromBinary(NodeUpdateSchema, bytes).fields);
    const latest = new Map([...message.fields, ...writes].map((field) => [field.name, field]));
    const fields = [...latest.values()].filter((field) => field.value?.kind.case !== undefined);
    return { ...message, name: this.name, fields };
  }
}

/** The root of a replica that has not downloaded one. */
export const EMPTY_ROOT = new EncodedNode(
  ROOT_ID,
  undefined,
  "",
  toBinary(NodeSchema, create(NodeSchema, { id: encodeNodeId(ROOT_ID) })),
);
