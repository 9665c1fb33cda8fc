import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";

/** The store counts the blocks of its reserve, and writing real ones would take most of the time. */
export function createSmallReserve(directory: string): void {
  mkdirSync(join(directory, "reserve"), { recursive: true });
  for (let index = 0; index < 54; index++) {
    writeFileSync(join(directory, "reserve", index.toString(16).padStart(2, "0")), "");
  }
}
