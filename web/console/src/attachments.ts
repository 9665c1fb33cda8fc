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

const UPLOAD_TIMEOUT_MILLIS = 30 * 60_000;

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

/** Returns the commit timestamp, once the content is stored. */
export async function attachFile(node: string, field: string, file: File): Promise<string> {
  checkLimit("the attachment's size in bytes", file.size, MAX_ATTACHMENT_BYTES);
  const content = new Uint8Array(await file.arrayBuffer());
  const attachment = createAttachment(parseNodeId(node), field, content);
  const { sha256, size } = attachment;
  const reply = await requestJson<AttachReply>("/v1/transact", {
    idempotencyKey: `attachment-${drawKey()}`,
    metadata: { label: "attachment" },
    operations: [{ op: "attach", node, field, sha256, size }],
  });
  if (reply.commitTimestamp === undefined) {
    throw new Error(`The transaction is ${reply.status}. ${reply.error?.message ?? ""}`);
  }
  const failover = new Failover(endpoint);
  const response = await transfer.upload(
    attachment,
    reply.transaction,
    (offset, byteCount) => Promise.resolve(content.subarray(offset, offset + byteCount)),
    failover,
    AbortSignal.timeout(UPLOAD_TIMEOUT_MILLIS),
  );
  if (response?.status !== Status.STORED) {
    throw new Error(`The content was not stored. Attach it again. ${failover.lastFailure ?? ""}`);
  }
  return reply.commitTimestamp;
}
