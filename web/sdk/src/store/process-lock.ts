import { randomUUID } from "node:crypto";
import { closeSync, fstatSync, openSync, readdirSync, renameSync, rmSync, statSync } from "node:fs";
import { join } from "node:path";

const PREFIX = "owner-";

/**
 * Gives a directory one owner within this process, whatever the thread or the path's spelling.
 * LevelDB's lock excludes only other processes, and a second open in its own process releases it.
 *
 * The lock is an open, empty file with its descriptor in its name. It is stale once that descriptor
 * is closed, as after the end of a worker or a process.
 */
export class ProcessLock {
  readonly #descriptor: number;
  readonly #file: string;
  #isReleased = false;

  private constructor(private readonly directory: string) {
    const file = join(directory, PREFIX + randomUUID());
    this.#descriptor = openSync(file, "wx");
    this.#file = `${file}.${this.#descriptor}`;
    renameSync(file, this.#file);
  }

  /** Returns undefined if `directory` has an owner in this process. */
  static tryAcquire(directory: string): ProcessLock | undefined {
    const lock = new ProcessLock(directory);
    let isOwner = false;
    try {
      isOwner = !lock.#listOtherFiles().some(isOpen);
      return isOwner ? lock : undefined;
    } finally {
      if (!isOwner) {
        lock.release();
      }
    }
  }

  /** The caller has excluded other processes. */
  deleteStaleFiles(): void {
    this.#listOtherFiles().forEach((file) => rmSync(file, { force: true }));
  }

  release(): void {
    if (!this.#isReleased) {
      this.#isReleased = true;
      closeSync(this.#descriptor);
      rmSync(this.#file, { force: true });
    }
  }

  #listOtherFiles(): string[] {
    return readdirSync(this.directory)
      .filter((name) => name.startsWith(PREFIX))
      .map((name) => join(this.directory, name))
      .filter((file) => file !== this.#file);
  }
}

function isOpen(file: string): boolean {
  try {
    const opened = fstatSync(Number(file.split(".").at(-1)), { bigint: true });
    const named = statSync(file, { bigint: true });
    return opened.dev === named.dev && opened.ino === named.ino;
  } catch {
    return false;
  }
}
