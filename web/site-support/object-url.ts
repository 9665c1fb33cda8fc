import { useEffect, useMemo } from "preact/hooks";

/** Returns a URL of `content`, whose type no browser runs as a page. */
export function useObjectUrl(content: Uint8Array<ArrayBuffer> | undefined): string | undefined {
  const url = useMemo(
    () => content && URL.createObjectURL(new Blob([content], { type: "application/octet-stream" })),
    [content],
  );
  useEffect(() => () => url && URL.revokeObjectURL(url), [url]);
  return url;
}
