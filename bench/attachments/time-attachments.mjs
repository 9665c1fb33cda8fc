// The TypeScript SDK's part of bench/time-attachments. The arguments are a URL, a token and files.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { Device } from "@nomadtree/sdk";
import { DirectoryStorage } from "@nomadtree/sdk/node";

const [url, token, ...files] = process.argv.slice(2);
const options = { timeoutMillis: 300_000 };

async function timeStep(step, file, run) {
  const startMillis = performance.now();
  const result = await run();
  console.log("typescript", step, file, Math.round(performance.now() - startMillis));
  return result;
}

const device = await Device.open(await DirectoryStorage.open("node-store"), { urls: [url], token });
await device.subscribe(["/visit"]);
await device.sync(options);
for (const file of files) {
  const content = await readFile(file);
  const { result: attachment } = await timeStep("save", file, () =>
    device.transact((tx) => tx.attach(tx.resolve("/visit"), "typescript", content)),
  );
  await timeStep("upload", file, async () => {
    assert((await device.sync(options)).isComplete);
    assert.equal((await device.uploadAttachments(options)).storedCount, 1);
  });
  const copy = await timeStep("download", file, () => device.server.downloadAttachment(attachment));
  assert(content.equals(copy));
}
await device.close();
