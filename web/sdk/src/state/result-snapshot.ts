const OBJECT_END = Symbol();
const BACK_REFERENCE = Symbol();

/**
 * The content of a query's result as a flat list, which later changes to the result do not affect.
 * The result may have cycles.
 */
export class ResultSnapshot {
  readonly #items: unknown[] = [];

  constructor(result: unknown) {
    this.#addValue(result, new Map());
  }

  equals(other: ResultSnapshot): boolean {
    return (
      this.#items.length === other.#items.length &&
      this.#items.every((item, index) => Object.is(item, other.#items[index]))
    );
  }

  /**
   * Returns whether `value` leads to a cycle.
   *
   * @param indexes of the objects that are being added, and of those that lead to a cycle
   */
  #addValue(value: unknown, indexes: Map<object, number>): boolean {
    if (typeof value !== "object" || value === null) {
      this.#items.push(value);
      return false;
    }
    if (indexes.has(value)) {
      this.#items.push(BACK_REFERENCE, indexes.get(value));
      return true;
    }
    indexes.set(value, this.#items.push(Object.getPrototypeOf(value)));
    let hasCycle = false;
    for (const part of listParts(value)) {
      hasCycle = this.#addValue(part, indexes) || hasCycle;
    }
    this.#items.push(OBJECT_END);
    if (!hasCycle) {
      indexes.delete(value);
    }
    return hasCycle;
  }
}

function listParts(value: object): Iterable<unknown> {
  if (Array.isArray(value)) {
    return value as unknown[];
  }
  if (value instanceof Date || value instanceof RegExp) {
    return [value instanceof Date ? value.getTime() : String(value)];
  }
  if (value instanceof ArrayBuffer) {
    return new Uint8Array(value);
  }
  const entries: [unknown, unknown][] =
    value instanceof Map || value instanceof Set ? [...value.entries()] : Object.entries(value);
  // A download can change the order of a node's fields.
  const isSortable = entries.every(([key]) => typeof key !== "object");
  return (
    isSortable
      ? entries.sort(([left], [right]) => (String(left) < String(right) ? -1 : 1))
      : entries
  ).flat();
}
