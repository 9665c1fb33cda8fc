/**
 * The program that `system-call-sweep.test.ts` runs with `fault-injector.c` loaded. Its arguments are
 * the platform and the phase, and it prints the results of `sweepPhase` for each error.
 */
import { openSync, readFileSync, writeSync } from "node:fs";
import { rm, writeFile } from "node:fs/promises";
import { constants } from "node:os";
import { join } from "node:path";
import { DirectoryStorage } from "../src/node.js";
import { ExpoStorage } from "../src/react-native.js";
import { createExpoModules } from "./expo-modules.js";
import { createSmallReserve } from "./small-reserve.js";
import { sweepPhase, type Phase, type SweepTarget } from "./sweep-workload.js";

const FAILED_CALL_OFFSET = 8;
const [platform, phase] = process.argv.slice(2) as ["directory" | "expo", Phase];
const { FAULT_CONTROL_FILE: controlPath = "", FAULT_DIRECTORY: parent = "" } = process.env;
const controlFile = openSync(controlPath, "r+");

function createTarget(errorNumber: number): SweepTarget {
  const getDirectory = (round: number) => join(parent, "nomadtree", String(round));
  let storeCount = 0;
  return {
    openStorage: (round) => {
      if (round > storeCount) {
        storeCount = round;
        createSmallReserve(getDirectory(round));
      }
      return platform === "expo"
        ? ExpoStorage.open(String(round), createExpoModules(parent))
        : DirectoryStorage.open(getDirectory(round));
    },
    damageStore: async (round) => {
      const file = join(getDirectory(round), "device.sqlite");
      await writeFile(file, readFileSync(file).fill(0, 0, 4096));
    },
    deleteStore: (round) => rm(getDirectory(round), { recursive: true }),
    armFault: (callNumber) => {
      writeSync(controlFile, Int32Array.of(callNumber, errorNumber), 0, FAILED_CALL_OFFSET, 0);
    },
    takeFailedCall: () => {
      const text = readFileSync(controlPath).subarray(FAILED_CALL_OFFSET);
      writeSync(controlFile, new Uint8Array(text.length), 0, text.length, FAILED_CALL_OFFSET);
      return text.toString().replaceAll("\0", "");
    },
  };
}

const results = [];
for (const code of ["ENOENT", "EIO", "ENOSPC"] as const) {
  results.push({ code, ...(await sweepPhase(createTarget(constants.errno[code]), phase)) });
}
console.log(JSON.stringify(results));
