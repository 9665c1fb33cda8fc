import { fromBinary } from "@bufbuild/protobuf";
import {
  FieldSchema,
  NodeSchema,
  NodeUpdateSchema,
  ValueSchema,
} from "../generated/nomadtree/v1/tree_pb.js";
import { Decimal } from "../model/decimal.js";
import type { Value } from "../model/values.js";
import { NODE_NAME } from "../query/child-query.js";
import { Scanner, toTag } from "./scanner.js";
import { decodeValue } from "./value-codec.js";

const NODE_FIELD_TAG = toTag(NodeSchema.field.fields);
const UPDATE_FIELD_TAG = toTag(NodeUpdateSchema.field.fields);
const NAME_TAG = toTag(FieldSchema.field.name);
const VALUE_TAG = toTag(FieldSchema.field.value);
const DECIMAL_TAG = toTag(ValueSchema.field.decimal);
const TEXT_TAG = toTag(ValueSchema.field.text);

/** Decodes a few fields of serialized nodes, many times faster than all their fields. */
export class FieldSelector {
  readonly #encodedNames: Uint8Array[];
  /** Siblings share their chunks, and then one scanner. */
  #scanner = new Scanner(new Uint8Array());

  /** @param names can repeat a field, and can include `NODE_NAME` */
  constructor(private readonly names: readonly string[]) {
    this.#encodedNames = names.map((name) => new TextEncoder().encode(name));
  }

  /** Returns the values of the `Node` message from `start` up to `end`, by the index of the name. */
  readNode(nodeName: string, chunk: Uint8Array, start: number, end: number): Value[] {
    const values = this.names.map((name): Value => (name === NODE_NAME ? nodeName : null));
    if (this.#scanner.chunk !== chunk) {
      this.#scanner = new Scanner(chunk);
    }
    this.#scanner.pos = start;
    this.#readFields(this.#scanner, end, NODE_FIELD_TAG, values);
    return values;
  }

  /** Replaces the `values` that a `NodeUpdate` message writes. */
  readUpdate(update: Uint8Array, values: Value[]): void {
    this.#readFields(new Scanner(update), update.length, UPDATE_FIELD_TAG, values);
  }

  #readFields(scanner: Scanner, end: number, fieldTag: number, values: Value[]): void {
    while (scanner.pos < end) {
      const tag = scanner.uint32();
      if (tag === fieldTag) {
        this.#readField(scanner, scanner.uint32() + scanner.pos, values);
      } else {
        scanner.skipField(tag);
      }
    }
  }

  #readField(scanner: Scanner, end: number, values: Value[]): void {
    let [nameStart, nameEnd, valueStart, valueEnd] = [end, end, end, end];
    while (scanner.pos < end) {
      const tag = scanner.uint32();
      if (tag === NAME_TAG) {
        nameStart = scanner.skipBytes();
        nameEnd = scanner.pos;
      } else if (tag === VALUE_TAG) {
        valueStart = scanner.skipBytes();
        valueEnd = scanner.pos;
      } else {
        scanner.skipField(tag);
      }
    }
    let value: Value | undefined;
    for (let index = 0; index < values.length; index++) {
      if (hasBytes(scanner.chunk, nameStart, nameEnd, this.#encodedNames[index])) {
        values[index] = value ??= readValue(scanner, valueStart, valueEnd);
      }
    }
    scanner.pos = end;
  }
}

function hasBytes(chunk: Uint8Array, start: number, end: number, expected?: Uint8Array): boolean {
  let isEqual = expected?.length === end - start;
  for (let index = start; isEqual && index < end; index++) {
    isEqual = chunk[index] === expected?.[index - start];
  }
  return isEqual;
}

function readValue(scanner: Scanner, start: number, end: number): Value {
  scanner.pos = start;
  const tag = start < end ? scanner.uint32() : undefined;
  if (tag === DECIMAL_TAG) {
    return Decimal.from(scanner.readText());
  }
  return tag === TEXT_TAG
    ? scanner.readText()
    : decodeValue(fromBinary(ValueSchema, scanner.chunk.subarray(start, end)));
}
