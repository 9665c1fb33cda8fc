/** Links that drop each connection after a few kilobytes. */
import { toBinary } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { SyncRequestSchema } from "../src/generated/nomadtree/v1/api_pb.js";
import { cutReply, failRequest, FaultyLink, replyWithFrames } from "./faulty-link.js";
import {
  commitTransaction,
  createTree,
  insertRandomNodes,
  listNodes,
  readField,
  syncDevice,
} from "./fixtures.js";

test("a download without changes has no resume token, however small its pages are", async () => {
  const { office, openRep, acme } = await createTree();
  await commitTransaction(office, (tx) => {
    for (let index = 0; index < 500; index++) {
      tx.insert(acme, "", {}, "near");
    }
  });
  const link = new FaultyLink();
  const rep = await openRep(link);
  await rep.transact((tx) => tx.expectEquals(acme, "phone", "1"));
  link.fault = (send, request) =>
    cutReply(2000)(() => send({ ...request, pageBytes: 1024 }), request);

  expect(await rep.sync({ timeoutMillis: 60_000 })).toMatchObject({ isComplete: true });

  expect(link.requests.filter(({ resumeToken }) => resumeToken.length > 0).length).toBe(0);
});

test("uploads and downloads although the link cannot carry the resume token", async () => {
  const { openRep, acme } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep(link);
  link.nextFaults.push(async (send, request) => {
    await rep.transact((tx) => tx.add(acme, "total", 1));
    const kind = { case: "resumeToken", value: new Uint8Array(50_000) } as const;
    return replyWithFrames({ kind })(send, request);
  });
  link.fault = (send, request) =>
    request.resumeToken.length > 8000 ? failRequest(send, request) : send();

  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test("syncs 2,000 subscriptions over a link that carries 20 kB in each direction", async () => {
  const { office, openRep, acme, path } = await createTree();
  const names = Array.from({ length: 2000 }, (_, index) => `account-${index}`);
  await commitTransaction(office, (tx) => names.forEach((name) => tx.insert(acme, name, {})));
  const link = new FaultyLink();
  const rep = await openRep(link);
  link.fault = (send, request) =>
    toBinary(SyncRequestSchema, request).length > 20_000
      ? failRequest(send, request)
      : cutReply(20_000)(send, request);
  await rep.subscribe(names.map((name) => `${path}/acme/${name}`));
  await syncDevice(rep);
  await commitTransaction(office, (tx) =>
    tx.set(tx.resolve(`${path}/acme/account-1999`), "phone", "2"),
  );
  link.requests.length = 0;
  await syncDevice(rep);

  expect(readField(rep, `${path}/acme/account-1999`, "phone")).toBe("2");
  expect(link.requests).toHaveLength(1);
  expect(link.requests.every((sent) => toBinary(SyncRequestSchema, sent).length < 500)).toBe(true);
});

test("downloads a value that is larger than what one connection carries", async () => {
  const { office, openRep, acme } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep(link);
  await commitTransaction(office, (tx) => insertRandomNodes(tx, acme, 1, 200_000));
  link.fault = cutReply(50_000);

  await syncDevice(rep);

  expect(listNodes(rep, acme)).toEqual(listNodes(office, acme));
});

test("assembles a chunk that a repeated download sends on a later page", async () => {
  const { office, openRep, acme } = await createTree();
  await commitTransaction(office, (tx) => insertRandomNodes(tx, acme, 3, 200_000));
  const link = new FaultyLink();
  const rep = await openRep(link);
  await rep.resetCache();
  link.fault = async (send, request) => {
    const prefixCount = Object.keys(request.receivedParts?.byteCounts ?? {}).length;
    if (prefixCount === 0 || request.resumeToken.length === 0) {
      return cutReply(50_000)(send, request);
    }
    link.fault = (sendNext) => sendNext();
    await rep.resetCache();
    link.requests.length = 0;
    return failRequest(send, request);
  };

  await syncDevice(rep);

  expect(link.requests.length).toBe(1);
  expect(listNodes(rep, acme)).toEqual(listNodes(office, acme));
});

async function queueBehindLargeTransaction(randomByteCount: number) {
  const tree = await createTree();
  const link = new FaultyLink();
  const rep = await tree.openRep(link);
  await rep.transact((tx) => {
    for (let count = 0; count < randomByteCount; count += 200_000) {
      insertRandomNodes(tx, tree.acme, 1, 200_000);
    }
  });
  const { id } = await rep.transact((tx) => tx.add(tree.acme, "total", 1));
  link.fault = (send, request) =>
    toBinary(SyncRequestSchema, request).length > 50_000 ? failRequest(send, request) : send();
  return { ...tree, link, rep, id };
}

test("uploads an order behind a transaction that no connection carries", async () => {
  const { office, acme, rep } = await queueBehindLargeTransaction(200_000);

  expect(await syncDevice(rep)).toEqual(["committed", "committed"]);

  await syncDevice(office);
  expect(listNodes(office, acme)).toEqual(listNodes(rep, acme));
});

test("sends a whole transaction again if a node ignores its digest", async () => {
  const { link, rep } = await queueBehindLargeTransaction(200_000);
  link.fault = (send, request) => {
    if (request.transactionDigest.length === 0) {
      return failRequest(send, request);
    }
    link.fault = (sendNext, next) => sendNext({ ...next, transactionDigest: new Uint8Array() });
    return link.fault(send, request);
  };

  expect(await syncDevice(rep)).toEqual(["committed", "committed"]);
});

// A value in pieces has at most 1 MiB, and each transaction needs its predecessor's verdict.
test.fails("uploads an order behind over 1 MiB that no connection carries", async () => {
  const { rep, id } = await queueBehindLargeTransaction(1_000_000);

  await rep.sync({ timeoutMillis: 5000 });

  expect(await rep.findVerdict(id)).toMatchObject({ status: "committed" });
});
