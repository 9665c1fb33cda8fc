/** An attachment has no media type, so its first bytes decide. */
export interface FileType {
  readonly extension: string;
  readonly isImage: boolean;
}

const HEADER_BYTES = 16;
const IMAGE_SIGNATURES = {
  jpg: /^ffd8ff/,
  png: /^89504e470d0a1a0a/,
  gif: /^474946383[79]61/,
  webp: /^52494646.{8}57454250/,
  avif: /^.{8}66747970617669/,
  heic: /^.{8}66747970(686569|686576|6d696631|6d736631)/,
  tif: /^(49492a00|4d4d002a)/,
  bmp: /^424d.{8}00000000/,
};
const PDF_SIGNATURE = "255044462d";

/** Returns undefined unless `content` is a PDF or an image. */
export function findFileType(content: Uint8Array): FileType | undefined {
  const header = Array.from(content.subarray(0, HEADER_BYTES), (byte) =>
    byte.toString(16).padStart(2, "0"),
  ).join("");
  if (header.startsWith(PDF_SIGNATURE)) {
    return { extension: "pdf", isImage: false };
  }
  const image = Object.entries(IMAGE_SIGNATURES).find(([, signature]) => signature.test(header));
  return image && { extension: image[0], isImage: true };
}
