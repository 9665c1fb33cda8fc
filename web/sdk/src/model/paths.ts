import { utf8ToBytes } from "@noble/hashes/utils.js";
import { checkFormat, checkLimit } from "./errors.js";
import { MAX_DEPTH, MAX_NAME_BYTES } from "./limits.js";

const MAX_BYTES_PER_CODE_UNIT = 3;

/** Returns the names from the root down. One trailing slash is ignored. */
export function parsePath(path: string): string[] {
  checkFormat(
    path.startsWith("/") && !path.includes("//"),
    `path "${path}" must start with / and have no empty name`,
  );
  const names = path.split("/").filter((name) => name !== "");
  checkLimit("count of names in the path", names.length, MAX_DEPTH);
  return names.map(parseName);
}

/** Returns `name`, or its NFC form if only that can be stored. Throws if neither can. */
export function parseName(name: string): string {
  checkText("node name", name, Infinity);
  const spelling = isNameTooLong(name) ? name.normalize("NFC") : name;
  checkNodeName(spelling);
  return spelling;
}

export function isNameTooLong(name: string): boolean {
  return (
    name.length * MAX_BYTES_PER_CODE_UNIT > MAX_NAME_BYTES &&
    utf8ToBytes(name).length > MAX_NAME_BYTES
  );
}

export function formatPath(names: readonly string[]): string {
  return `/${names.join("/")}`;
}

/** The empty name stands for an unnamed node. */
export function checkNodeName(name: string): void {
  checkName("node name", name);
  checkFormat(!name.includes("/"), `node name "${name}" contains a slash`);
}

export function checkFieldName(name: string): void {
  checkFormat(name !== "", "field name is empty");
  checkName("field name", name);
}

/** Rejects an unpaired surrogate, which UTF-8 encoding would replace. */
export function checkText(description: string, text: string, maxBytes: number): void {
  checkFormat(typeof text === "string", `${description} is not a string`);
  if (text.length * MAX_BYTES_PER_CODE_UNIT > maxBytes) {
    checkLimit(`${description} size in bytes`, utf8ToBytes(text).length, maxBytes);
  }
  checkFormat(text.isWellFormed(), `${description} has an unpaired surrogate`);
}

function checkName(description: string, name: string): void {
  checkText(description, name, MAX_NAME_BYTES);
  checkFormat(!name.includes("\0"), `${description} contains U+0000`);
}
