import { parseAttachment, type Attachment } from "../attachments/attachment.js";
import { Decimal } from "../model/decimal.js";
import { NomadtreeError } from "../model/errors.js";
import type { NodeId, Timestamp } from "../model/ids.js";
import { describeValue, isReference, type Value } from "../model/values.js";

export function createNotCarried(description: string): NomadtreeError {
  return new NomadtreeError(
    "NOT_FOUND",
    `this device does not carry ${description}; subscribe to it and sync`,
  );
}

/**
 * An immutable copy of one node. The typed getters return null for an absent field, and throw for
 * a field of another type or one that the device does not carry.
 */
export class TreeNode {
  constructor(
    readonly id: NodeId,
    /** Undefined for the root. */
    readonly parent: NodeId | undefined,
    /** Empty for an unnamed node and for the root. */
    readonly name: string,
    /** The commit timestamp that created the node, or undefined if there is none yet. */
    readonly validFrom: Timestamp | undefined,
    /** The fields that are present. */
    readonly fields: ReadonlyMap<string, Value>,
    /** If false, `fields` holds only what local transactions have set. */
    readonly carriesFields: boolean,
    /** If false, the server may have children that the device does not list. */
    readonly carriesAllChildren: boolean,
  ) {}

  getValue(field: string): Value {
    if (!this.carriesFields && !this.fields.has(field)) {
      throw createNotCarried(`field "${field}" of node ${this.id}`);
    }
    return this.fields.get(field) ?? null;
  }

  getText(field: string): string | null {
    return this.#getTyped(field, "text", (value) => typeof value === "string");
  }

  getDecimal(field: string): Decimal | null {
    return this.#getTyped(field, "a decimal", (value) => value instanceof Decimal);
  }

  getBoolean(field: string): boolean | null {
    return this.#getTyped(field, "a boolean", (value) => typeof value === "boolean");
  }

  /** Returns what `Device.readAttachment` takes. */
  getAttachment(field: string): Attachment | null {
    const text = this.getText(field);
    return text === null ? null : parseAttachment(text);
  }

  /** Returns the target of a live or pinned reference. */
  getReference(field: string): NodeId | null {
    return this.#getTyped(field, "a reference", isReference)?.ref ?? null;
  }

  #getTyped<T extends Value>(
    field: string,
    typeName: string,
    hasType: (value: Value) => value is T,
  ): T | null {
    const value = this.getValue(field);
    if (value === null || hasType(value)) {
      return value;
    }
    throw new NomadtreeError(
      "MALFORMED",
      `field "${field}" of node ${this.id} is ${describeValue(value)}; expected ${typeName}`,
    );
  }
}
