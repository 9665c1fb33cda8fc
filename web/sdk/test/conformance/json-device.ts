import { spawn } from "node:child_process";
import { once } from "node:events";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { parse, stringify } from "lossless-json";
import { createTemporaryDirectory, LAUNCHER, type Cluster } from "../../../test-support/cluster.js";

/** Numbers are `LosslessNumber`s. */
export type JsonObject = Record<string, unknown>;

/** A device that speaks the line protocol of docs/reference/device.md. */
export interface JsonDevice {
  send(request: JsonObject): Promise<JsonObject>;
  close(): Promise<void>;
}

/** Starts `nomadtree device`, which runs the Java SDK. */
export async function openJavaDevice(cluster: Cluster): Promise<JsonDevice> {
  const directory = await createTemporaryDirectory();
  const tokenFile = join(directory, "token");
  await writeFile(tokenFile, cluster.token);
  const options = [
    "--cluster",
    cluster.directory,
    "--token-file",
    tokenFile,
    "--store",
    join(directory, "store"),
  ];
  const child = spawn(LAUNCHER, ["device", ...options], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const replies = createInterface(child.stdout)[Symbol.asyncIterator]();
  return {
    async send(request) {
      child.stdin.write(`${stringify(request) ?? ""}\n`);
      return parse((await replies.next()).value as string) as JsonObject;
    },
    async close() {
      child.stdin.end();
      await once(child, "exit");
      await rm(directory, { recursive: true });
    },
  };
}
