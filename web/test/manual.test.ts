/** Runs the commands of the tutorial and the guides, and compares the outputs that they show. */
import { execFile } from "node:child_process";
import { existsSync } from "node:fs";
import { readFile, rm, symlink } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { createTemporaryDirectory, LAUNCHER, runCommand } from "../test-support/cluster.js";

const SEPARATOR = "--- end of block ---";
/** An `sh` block, which can be indented, and the `text` block that directly follows it. */
const BLOCK = /```sh\n([^`]*)```\n(?:\n```text\n([^`]*)```)?/g;

/** In a `line` of the manual, an ellipsis stands for any text. */
function toPattern(line: string): string {
  return line.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&").replaceAll("…", ".*");
}

test.for([
  {
    clusterName: "my-cluster",
    pages: [
      "start/tutorial",
      "guides/find-an-order",
      "guides/reassign-a-territory",
      "guides/rename-a-field",
    ],
  },
  { clusterName: "photo-cluster", pages: ["guides/attach-a-file"] },
  { clusterName: "tls-cluster", pages: ["guides/rotate-keys"] },
])("the commands of $pages work", { timeout: 900_000 }, async ({ clusterName, pages }) => {
  const directory = await createTemporaryDirectory();
  await symlink(LAUNCHER, join(directory, "nomadtree"));
  onTestFinished(async () => {
    if (existsSync(join(directory, clusterName))) {
      await runCommand("cluster", "stop", "--data-dir", join(directory, clusterName));
    }
    await rm(directory, { recursive: true });
  });
  const texts = pages.map((page) => readFile(new URL(`../../docs/${page}.md`, import.meta.url)));
  const blocks = [...(await Promise.all(texts)).join("").matchAll(BLOCK)];
  const script = blocks
    .map(([, commands]) => `${commands}\necho '${SEPARATOR}'\n`)
    .join("")
    .replace("cluster start", "cluster start --base-port 0");

  const { stdout } = await promisify(execFile)("bash", ["-e", "-c", script], { cwd: directory });

  const outputs = stdout.split(SEPARATOR);
  expect(blocks.length).toBeGreaterThan(pages.length);
  blocks.forEach(([, commands, expected = ""], index) => {
    const lines = expected.split("\n").filter(Boolean).map(toPattern);
    expect(outputs[index], commands).toMatch(new RegExp(lines.join("[^]*")));
    // The command `device` reports a failed request in its reply, and exits with 0.
    expect(outputs[index], commands).not.toContain('{"error"');
  });
});
