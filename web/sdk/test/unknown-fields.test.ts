/** Work of a later release is listed, and never retried as something else. */
import { create, toBinary } from "@bufbuild/protobuf";
import { WireType } from "@bufbuild/protobuf/wire";
import { randomBytes } from "node:crypto";
import { expect, inject, test } from "vitest";
import { SyncRequestSchema } from "../src/generated/nomadtree/v1/api_pb.js";
import { DeleteSchema } from "../src/generated/nomadtree/v1/transaction_pb.js";
import { PROTOCOL_VERSION } from "../src/model/limits.js";
import { encodeNodeId } from "../src/wire/value-codec.js";
import { createTree, syncDevice } from "./fixtures.js";

test("refuses to retry an operation with an unknown field, and can dismiss it", async () => {
  const { office, acme, path } = await createTree();
  const { urls, token } = inject("cluster");
  const value = create(DeleteSchema, { node: encodeNodeId(acme) });
  value.$unknown = [{ no: 14, wireType: WireType.Varint, data: Uint8Array.of(1) }];
  const homeKey = randomBytes(8).readBigUInt64BE();
  const request = create(SyncRequestSchema, {
    protocolVersion: PROTOCOL_VERSION,
    homeKey,
    skipDownload: true,
    transactions: [
      {
        id: { homeKey, nonce: homeKey },
        metadata: { businessKey: path },
        operations: [{ kind: { case: "delete", value } }],
      },
    ],
  });
  const response = await fetch(`${urls[0]}/v1/sync`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/x-protobuf" },
    body: toBinary(SyncRequestSchema, request),
  });
  await response.arrayBuffer();

  const refusals = await office.server.findRefusals({ businessKey: path });

  expect(refusals).toMatchObject([{ verdict: { error: { code: "UNSUPPORTED_VERSION" } } }]);
  for (const { transaction } of refusals) {
    await expect(office.retry(transaction.id, {}, refusals)).rejects.toMatchObject({
      code: "UNSUPPORTED_VERSION",
    });
    await office.dismiss(transaction.id, refusals);
  }
  expect(await syncDevice(office)).toEqual(["committed"]);
});
