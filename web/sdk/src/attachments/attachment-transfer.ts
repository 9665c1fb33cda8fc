import { create, toBinary } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { LocalAttachment } from "../generated/nomadtree/client/store_pb.js";
import {
  DownloadAttachmentRequestSchema,
  DownloadAttachmentResponseSchema,
  UploadAttachmentRequestSchema,
  UploadAttachmentResponse_Status as Status,
  UploadAttachmentResponseSchema,
  type UploadAttachmentResponse,
} from "../generated/nomadtree/v1/attachment_pb.js";
import { checkFormat, NomadtreeError } from "../model/errors.js";
import type { TransactionId } from "../model/ids.js";
import { LinkError, sendRequest, type Call } from "../sync/connection.js";
import { Failover, type Endpoint, type RequestOptions } from "../sync/failover.js";
import { decodeTransactionId } from "../wire/value-codec.js";
import type { Attachment } from "./attachment.js";
import { PartSizer } from "./part-sizer.js";

const MAX_UPLOAD_PART_BYTES = 1 << 20;
const MAX_DOWNLOAD_PART_BYTES = 4 << 20;
/** Exceeds the time that a `PartSizer` allows for a part. */
const PART_TIMEOUT_MILLIS = 5000;

/** It can wait for more urgent work. Undefined ends the upload. */
export type PartReader = (offset: number, byteCount: number) => Promise<Uint8Array | undefined>;

/** Sends and receives the content of attachments in parts. */
export class AttachmentTransfer {
  readonly #uploadSizer = new PartSizer(MAX_UPLOAD_PART_BYTES);
  readonly #downloadSizer = new PartSizer(MAX_DOWNLOAD_PART_BYTES);

  constructor(private readonly endpoint: Endpoint) {}

  /** Uploads what the server lacks. Returns undefined if `signal` or `readPart` ends it first. */
  async upload(
    { value, size }: Attachment,
    transaction: TransactionId,
    readPart: PartReader,
    failover: Failover,
    signal: AbortSignal,
  ): Promise<UploadAttachmentResponse | undefined> {
    const sizer = this.#uploadSizer;
    let knownOffset: number | undefined;
    const sendPart = async (call: Call) => {
      const offset = knownOffset ?? 0;
      let byteCount = Math.min(sizer.partBytes, size - offset);
      // Without content, the request asks where to continue.
      byteCount = knownOffset !== undefined || byteCount === size ? byteCount : 0;
      const content = await readPart(offset, byteCount);
      if (!content) {
        return "ended";
      }
      const startMillis = performance.now();
      try {
        const response = await sendContent(call, value, transaction, offset, content);
        sizer.recordSuccess(byteCount, performance.now() - startMillis);
        failover.recordProgress();
        knownOffset = response.offset;
        return response.status === Status.INCOMPLETE ? undefined : response;
      } catch (error) {
        const isTooLarge = error instanceof NomadtreeError && error.code === "LIMIT_EXCEEDED";
        if (isTooLarge && sizer.tryLowerLimit(byteCount)) {
          return undefined;
        }
        // After an answer, a part that takes long and fails is no sign of an overloaded node.
        throw recordFailure(
          sizer,
          error instanceof LinkError && knownOffset !== undefined
            ? new LinkError(error.message, { isTimeout: error.isTimeout })
            : error,
        );
      }
    };
    const result = await failover.run(sendPart, { timeoutMillis: Infinity, signal });
    return result === "ended" ? undefined : result;
  }

  /** Returns the content once it has its hash. The timeout applies to each part. */
  async download(attachment: Attachment, options: RequestOptions) {
    const content = new Uint8Array(attachment.size);
    const digest = sha256.create();
    const mismatch = `the downloaded content of ${attachment.value} has another size or SHA-256`;
    for (let offset = 0; offset < content.length;) {
      const part = await this.#downloadPart(attachment.value, offset, options);
      checkFormat(part.length > 0 && offset + part.length <= content.length, mismatch);
      content.set(part, offset);
      digest.update(part);
      offset += part.length;
    }
    checkFormat(bytesToHex(digest.digest()) === attachment.sha256, mismatch);
    return content;
  }

  async #downloadPart(attachment: string, offset: number, options: RequestOptions) {
    const sizer = this.#downloadSizer;
    const failover = new Failover(this.endpoint);
    const part = await failover.run(async (call) => {
      const request = { attachment, offset, maxByteCount: sizer.partBytes };
      const startMillis = performance.now();
      const { content } = await sendRequest(
        call,
        "/v1/attachments/download",
        toBinary(DownloadAttachmentRequestSchema, create(DownloadAttachmentRequestSchema, request)),
        DownloadAttachmentResponseSchema,
      ).catch((error: unknown) => {
        throw recordFailure(sizer, error);
      });
      sizer.recordSuccess(content.length, performance.now() - startMillis);
      return content;
    }, options);
    if (!part) {
      throw new NomadtreeError(
        "UNAVAILABLE",
        `no node sent the attachment from offset ${offset} in time; last failure: ${failover.lastFailure ?? "none"}`,
      );
    }
    return part;
  }
}

/** Asks for the status of an upload, and sends no content. */
export function queryStatus(call: Call, { attachment, transaction }: LocalAttachment) {
  return sendContent(call, attachment, decodeTransactionId(transaction), 0, new Uint8Array());
}

function sendContent(
  call: Call,
  attachment: string,
  transaction: TransactionId,
  offset: number,
  content: Uint8Array,
): Promise<UploadAttachmentResponse> {
  const request = create(UploadAttachmentRequestSchema, {
    attachment,
    transaction,
    offset,
    content,
  });
  return sendRequest(
    { ...call, uploadMillis: PART_TIMEOUT_MILLIS },
    "/v1/attachments/upload",
    toBinary(UploadAttachmentRequestSchema, request),
    UploadAttachmentResponseSchema,
  );
}

function recordFailure(sizer: PartSizer, error: unknown): unknown {
  if (error instanceof LinkError) {
    sizer.recordFailure();
  }
  return error;
}
