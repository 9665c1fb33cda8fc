/** Checks of a query's options. JavaScript callers are not type-checked. */
import { checkFormat } from "../model/errors.js";

/** A misspelled option would otherwise give a plausible, wrong result. */
export function checkOptions(description: string, options: unknown, keys: readonly string[]): void {
  checkFormat(typeof options === "object" && options !== null, `${description} is not an object`);
  for (const key of Object.keys(options)) {
    checkFormat(
      keys.includes(key),
      `${description} has the unknown key "${key}"; expected ${keys.join(", ")}`,
    );
  }
}

export function checkString(description: string, value: unknown): string {
  checkFormat(typeof value === "string", `${description} is not a string`);
  return value;
}

export function toList<T>(description: string, list: readonly T[] | undefined): readonly T[] {
  checkFormat(list === undefined || list instanceof Array, `${description} is not a list`);
  return list ?? [];
}
