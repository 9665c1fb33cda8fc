/** The keys and the index of the records that hold a store's attachments. */
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { parseAttachment } from "../attachments/attachment.js";
import type { LocalAttachment } from "../generated/nomadtree/client/store_pb.js";
import { AttachmentIndexSchema } from "../generated/nomadtree/web/store_pb.js";
import { formatKey } from "../model/ids.js";
import { addChecksum, decodeIntact, hasChecksum } from "./checksums.js";

export const ATTACHMENT_INDEX_KEY = "attachment/index";
export const CONTENT_CHUNK_BYTES = 256 << 10;
/** The most chunks in a write that must fit into the space that the reserve keeps for uploads. */
export const MAX_REWRITTEN_CHUNK_COUNT = 2;
const CONTENT_KEY_PATTERN = /^((?:.*\/)?)attachment\/[0-9a-f]{16}\//;

/** Returns whether the record of any subject with that `key` is a chunk of content. */
export function isContentKey(key: string): boolean {
  return CONTENT_KEY_PATTERN.test(key);
}

/** A key can outlast its record in the files, so it does not show the content's hash. */
export function listContentKeys({ sequence, attachment }: LocalAttachment): string[] {
  const hash = bytesToHex(sha256(utf8ToBytes(attachment)).subarray(0, 8));
  return Array.from(
    { length: Math.ceil(parseAttachment(attachment).size / CONTENT_CHUNK_BYTES) },
    (_, index) => `attachment/${formatKey(sequence)}/${hash}/${index}`,
  );
}

export function encodeAttachmentIndex(attachments: LocalAttachment[]): Uint8Array {
  const index = create(AttachmentIndexSchema, { attachments });
  return addChecksum(toBinary(AttachmentIndexSchema, index));
}

/** Returns undefined if `record` is missing or damaged. */
export function decodeAttachmentIndex(record: Uint8Array | undefined) {
  return record && hasChecksum(record)
    ? decodeIntact(record, (bytes) => fromBinary(AttachmentIndexSchema, bytes).attachments)
    : undefined;
}

/** Returns the content keys in `keys`, except those that their store's index does not list. */
export function selectUsedContentKeys(
  keys: Iterable<string>,
  readRecord: (key: string) => Uint8Array | undefined,
): string[] {
  const listedKeysByPrefix = new Map<string, Set<string> | undefined>();
  return [...keys].filter((key) => {
    const prefix = CONTENT_KEY_PATTERN.exec(key)?.[1];
    if (prefix === undefined) {
      return false;
    }
    if (!listedKeysByPrefix.has(prefix)) {
      const index = decodeAttachmentIndex(readRecord(prefix + ATTACHMENT_INDEX_KEY));
      listedKeysByPrefix.set(prefix, index && new Set(index.flatMap(listContentKeys)));
    }
    return listedKeysByPrefix.get(prefix)?.has(key.slice(prefix.length)) ?? true;
  });
}
