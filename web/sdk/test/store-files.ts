import { randomInt } from "node:crypto";
import { mkdir, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { onTestFinished } from "vitest";
import { createTemporaryDirectory } from "../../test-support/cluster.js";

export async function createDirectory(): Promise<string> {
  const directory = await createTemporaryDirectory();
  onTestFinished(() => rm(directory, { recursive: true }));
  return directory;
}

/** Returns a directory with the files that `release` wrote. */
export async function createReleaseStore(release: string): Promise<string> {
  const directory = await createDirectory();
  const files = await readFile(new URL(`store-release-${release}.json`, import.meta.url), "utf8");
  for (const [name, content] of Object.entries(JSON.parse(files) as Record<string, string>)) {
    await mkdir(dirname(join(directory, name)), { recursive: true });
    await writeFile(join(directory, name), content, "base64");
  }
  return directory;
}

/** Returns a text that no compressor shortens in a small chunk, so that its bytes can be found. */
export function createSecret(): string {
  return String.fromCharCode(...Array.from({ length: 24 }, () => randomInt(0x21, 0x7f)));
}

/**
 * A running browser moves values between files, and deletes directories. A search that meets that
 * starts again, because it can have missed a value.
 */
export async function listFilesWithText(
  directory: string,
  text: string | Buffer,
): Promise<string[]> {
  try {
    const entries = await readdir(directory, { recursive: true, withFileTypes: true });
    const files = entries
      .filter((entry) => entry.isFile())
      .map(({ parentPath, name }) => join(parentPath, name));
    const contents = await Promise.all(files.map((file) => readFile(file)));
    return files.filter((_, index) => contents[index]?.includes(text));
  } catch (error) {
    const { code, path } = error as NodeJS.ErrnoException;
    if (code !== "ENOENT" || path === directory) {
      throw error;
    }
    return listFilesWithText(directory, text);
  }
}
