/** Transfers attachments to and from the node that served the page. */
import { AttachmentTransfer } from "@nomadtree/sdk/attachments/attachment-transfer";
import {
  createAttachment,
  MAX_ATTACHMENT_BYTES,
  type Attachment,
} from "@nomadtree/sdk/attachments/attachment";
import { UploadAttachmentResponse_Status as Status } from "@nomadtree/sdk/generated/nomadtree/v1/attachment_pb";
import { checkLimit } from "@nomadtree/sdk/model/errors";
import { drawKey, parseNodeId, type TransactionId } from "@nomadtree/sdk/model/ids";
import { createEndpoint, Failover } from "@nomadtree/sdk/sync/failover";
import { findToken, requestJson } from "./api.js";
import type { Value } from "./replies.js";

const UPLOAD_TIMEOUT_MILLIS = 30 * 60_000;

/** A field, with the `value` that it has at the timestamp `base`. */
interface AttachTarget {
  readonly node: string;
  readonly field: string;
  readonly value: Value;
  readonly base: string;
}

interface AttachReply {
  transaction: TransactionId;
  status: string;
  commitTimestamp?: string;
  error?: { message: string };
}

const endpoint = createEndpoint({ urls: () => [location.origin], token: () => findToken() ?? "" });
const transfer = new AttachmentTransfer(endpoint);

export function downloadAttachment(attachment: Attachment) {
  return transfer.download(attachment, {});
}

/**
 * Returns the commit timestamp, once the content is stored.
 *
 * The server accepts content only for a stored transaction that writes its value. So that a failed
 * upload leaves a former attachment or other text, the first transaction writes that back, and a
 * second one follows the upload.
 */
export async function attachFile(target: AttachTarget, file: File): Promise<string> {
  const { node, field, value, base } = target;
  checkLimit("the attachment's size in bytes", file.size, MAX_ATTACHMENT_BYTES);
  const content = new Uint8Array(await file.arrayBuffer());
  const attachment = createAttachment(parseNodeId(node), field, content);
  const attach = { op: "attach", node, field, sha256: attachment.sha256, size: attachment.size };
  const isStaged = typeof value === "string";
  const { transaction, timestamp } = isStaged
    ? await commitOperations("attachment upload", base, [attach, { op: "set", node, field, value }])
    : await commitOperations("attachment", base, [attach]);
  await uploadContent(attachment, transaction, content);
  return isStaged
    ? (await commitOperations("attachment", timestamp, [attach])).timestamp
    : timestamp;
}

async function commitOperations(label: string, base: string, operations: object[]) {
  const reply = await requestJson<AttachReply>("/v1/transact", {
    idempotencyKey: `attachment-${drawKey()}`,
    metadata: { label },
    base,
    operations,
  });
  if (reply.commitTimestamp === undefined) {
    throw new Error(
      `The transaction is ${reply.status}, and is in the inbox. ${reply.error?.message ?? ""}`,
    );
  }
  return { transaction: reply.transaction, timestamp: reply.commitTimestamp };
}

async function uploadContent(
  attachment: Attachment,
  transaction: TransactionId,
  content: Uint8Array,
): Promise<void> {
  const failover = new Failover(endpoint);
  const response = await transfer.upload(
    attachment,
    transaction,
    (offset, byteCount) => Promise.resolve(content.subarray(offset, offset + byteCount)),
    failover,
    AbortSignal.timeout(UPLOAD_TIMEOUT_MILLIS),
  );
  if (response?.status !== Status.STORED) {
    throw new Error(`The content was not stored. Attach it again. ${failover.lastFailure ?? ""}`);
  }
}
