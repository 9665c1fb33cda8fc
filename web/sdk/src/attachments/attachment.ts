import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { checkFormat, checkLimit } from "../model/errors.js";
import { parseNodeId, type NodeId } from "../model/ids.js";
import type { Transaction } from "../model/transaction.js";
import type { Value } from "../model/values.js";

export const MAX_ATTACHMENT_BYTES = 100 << 20;

const TEXT = /^attachment:([0-9a-f]{64}):([1-9][0-9]{0,8}):([0-9a-f]{40}):(.{1,255})$/s;

/** Binary content that is stored outside the tree. Its field holds the ordinary text `value`. */
export interface Attachment {
  readonly value: string;
  /** Of the content, in lower-case hexadecimal. */
  readonly sha256: string;
  /** In bytes. */
  readonly size: number;
  /** The grants and erasures of this node's `field` apply to the content, wherever `value` is copied. */
  readonly node: NodeId;
  readonly field: string;
}

/** Returns undefined if `value` is no attachment. */
export function findAttachment(value: Value | undefined): Attachment | undefined {
  const [text, hash, size, node, field] = TEXT.exec(typeof value === "string" ? value : "") ?? [];
  return text && hash && node && field && Number(size) <= MAX_ATTACHMENT_BYTES
    ? { value: text, sha256: hash, size: Number(size), node: parseNodeId(node), field }
    : undefined;
}

/** Takes an attachment or its `value`, and throws `MALFORMED` for anything else. */
export function parseAttachment(input: Attachment | string): Attachment {
  const value = typeof input === "string" ? input : (input as Attachment | null)?.value;
  const attachment = findAttachment(value);
  checkFormat(
    attachment !== undefined,
    `${JSON.stringify(value ?? input)} is not an attachment; expected attachment:SHA256:SIZE:NODE:FIELD`,
  );
  return attachment;
}

export function createAttachment(node: NodeId, field: string, content: Uint8Array): Attachment {
  checkFormat(
    ArrayBuffer.isView(content) && content.BYTES_PER_ELEMENT === 1,
    "the content of an attachment must be a Uint8Array",
  );
  checkFormat(content.length > 0, "the attachment is empty");
  checkLimit("the attachment's size in bytes", content.length, MAX_ATTACHMENT_BYTES);
  const hash = bytesToHex(sha256(content));
  const size = content.length;
  return { value: `attachment:${hash}:${size}:${node}:${field}`, sha256: hash, size, node, field };
}

/** Returns the attachments that the `set` operations of `transaction` write. */
export function listAttachments({ operations }: Transaction): Attachment[] {
  return operations.flatMap(
    (operation) => findAttachment(operation.op === "set" ? operation.value : null) ?? [],
  );
}
