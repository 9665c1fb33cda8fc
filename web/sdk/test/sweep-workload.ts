/** A sweep of a store's calls, for Node.js and for a page. It needs no cluster. */
import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { sizeDelimitedEncode } from "@bufbuild/protobuf/wire";
import { bytesToHex, concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { dequal } from "dequal";
import * as api from "../src/generated/nomadtree/v1/api_pb.js";
import {
  UploadAttachmentRequestSchema,
  UploadAttachmentResponse_Status as Status,
  UploadAttachmentResponseSchema,
} from "../src/generated/nomadtree/v1/attachment_pb.js";
import { VerdictStatus } from "../src/generated/nomadtree/v1/transaction_pb.js";
import { Device, ROOT_ID, type Storage } from "../src/index.js";
import { ignoreStoreFailure } from "../src/store/device-store.js";
import { decodeTransactionId } from "../src/wire/value-codec.js";

export const PHASES = ["open", "repair", "save", "upload", "reset"] as const;
export type Phase = (typeof PHASES)[number];

const OPTIONS = { timeoutMillis: 200_000 };

/** The stores of one platform, and its faults. Each round has a store of its own. */
export interface SweepTarget {
  openStorage(round: number): Promise<Storage>;
  /** Causes damage that loses no order, and that the next open repairs. */
  damageStore(round: number): Promise<void>;
  deleteStore(round: number): Promise<void>;
  /** Makes the call with `callNumber` from now on fail. The first has 1, and none has 0. */
  armFault(callNumber: number): void;
  /** Returns the call that has failed since the last call of this method, or an empty text. */
  takeFailedCall(): string;
}

/** The orders with attachments of one store, and a server that records what arrives. */
class Workload {
  readonly #savedContents = new Map<string, string>();
  readonly #uploadedOrders = new Set<string>();
  readonly #uploadedContents = new Map<string, string>();
  #timestamp = BigInt(Date.now()) << 22n;

  constructor(private readonly openStorage: () => Promise<Storage>) {}

  async openDevice(): Promise<Device> {
    const fetch = (url: unknown, init?: RequestInit) => {
      const body = this.#respond(new URL(url as string).pathname, init?.body as Uint8Array);
      const headers = { "Content-Type": "application/x-protobuf" };
      return Promise.resolve(new Response(body.slice(), { headers }));
    };
    const options = { urls: ["http://localhost"], token: "token", fetch };
    return Device.open(await this.openStorage(), options);
  }

  async saveOrder(device: Device): Promise<void> {
    const content = randomBytes(100);
    const { id } = await device.transact((tx) =>
      tx.attach(tx.insert(ROOT_ID, ""), "photo", content),
    );
    this.#savedContents.set(id, bytesToHex(content));
  }

  async uploadAll(device: Device): Promise<void> {
    await device.sync(OPTIONS);
    await device.uploadAttachments(OPTIONS);
  }

  /** Requires that each saved order arrives with its attachment, and no order whose save failed. */
  async checkArrival(): Promise<void> {
    const device = await this.openDevice();
    await this.uploadAll(device).finally(() => device.close());
    if (
      !dequal(this.#uploadedOrders, new Set(this.#savedContents.keys())) ||
      !dequal(this.#uploadedContents, this.#savedContents)
    ) {
      throw new Error(
        `${this.#uploadedOrders.size} orders and ${this.#uploadedContents.size} attachments ` +
          `have arrived, and ${this.#savedContents.size} were saved`,
      );
    }
  }

  #respond(path: string, body: Uint8Array): Uint8Array {
    if (path === "/v1/register") {
      const response = create(api.RegisterResponseSchema, { homeKey: 77n });
      return toBinary(api.RegisterResponseSchema, response);
    }
    if (path === "/v1/sync") {
      return this.#respondToSync(fromBinary(api.SyncRequestSchema, body));
    }
    const { transaction, content } = fromBinary(UploadAttachmentRequestSchema, body);
    if (content.length > 0) {
      this.#uploadedContents.set(transaction, bytesToHex(content));
    }
    const status = this.#uploadedContents.has(transaction) ? Status.STORED : Status.INCOMPLETE;
    const response = create(UploadAttachmentResponseSchema, { status, timestamp: this.#timestamp });
    return toBinary(UploadAttachmentResponseSchema, response);
  }

  #respondToSync({ transactions, skipDownload }: api.SyncRequest): Uint8Array {
    const verdicts = transactions.map(({ id, operations }) => {
      if (operations.length > 0) {
        this.#uploadedOrders.add(decodeTransactionId(id));
      }
      const timestamp = ++this.#timestamp;
      return { transaction: id, status: VerdictStatus.COMMITTED, timestamp, epoch: 1 };
    });
    const download = { watermark: ++this.#timestamp, cursor: Uint8Array.of(1) };
    const frames: MessageInitShape<typeof api.SyncFrameSchema>[] = [
      { kind: { case: "verdicts", value: { verdicts } } },
      { kind: { case: "end", value: { epoch: 1, ...(!skipDownload && download) } } },
    ];
    return concatBytes(
      ...frames.map((frame) =>
        sizeDelimitedEncode(api.SyncFrameSchema, create(api.SyncFrameSchema, frame)),
      ),
    );
  }
}

/** Fails each call of `phase` in turn, once. Returns the number of calls, and what went wrong. */
export async function sweepPhase(target: SweepTarget, phase: Phase) {
  const failures: string[] = [];
  for (let round = 1; ; round++) {
    const workload = new Workload(() => target.openStorage(round));
    const failure = await runRound(target, workload, phase, round).then(() => "", String);
    const failedCall = target.takeFailedCall();
    await target.deleteStore(round);
    if (failure) {
      failures.push(`call ${round} (${failedCall}): ${failure}`);
    }
    if (!failedCall) {
      return { callCount: round - 1, failures };
    }
  }
}

/** The store begins with a replica, an uploaded order and a pending one. */
async function runRound(target: SweepTarget, workload: Workload, phase: Phase, round: number) {
  let device: Device | undefined = await workload.openDevice();
  await workload.saveOrder(device);
  await workload.uploadAll(device);
  await workload.saveOrder(device);
  if (phase === "open" || phase === "repair") {
    await device.close();
    device = undefined;
  }
  if (phase === "repair") {
    await target.damageStore(round);
  }

  const runPhase = async () => {
    if (!device) {
      device = await workload.openDevice();
    } else if (phase === "reset") {
      await device.resetCache();
    } else {
      await (phase === "save" ? workload.saveOrder(device) : workload.uploadAll(device));
    }
  };
  try {
    target.armFault(round);
    const isComplete = await tryRun(runPhase).finally(() => target.armFault(0));
    // What the fault has left in memory must not harm later work either. It can fail one call, and
    // that is a later one if SQLite has answered a failed open with a read-only connection.
    const continued = device;
    if (continued && !(isComplete && (await tryRun(() => workload.saveOrder(continued))))) {
      await workload.saveOrder(continued);
    }
  } finally {
    await device?.close();
  }
  await workload.checkArrival();
}

/** Returns false if `action` reports a failure of the store. */
async function tryRun(action: () => Promise<void>): Promise<boolean> {
  try {
    await action();
    return true;
  } catch (error) {
    ignoreStoreFailure(error);
    return false;
  }
}
