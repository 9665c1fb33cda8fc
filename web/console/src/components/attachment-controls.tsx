import type { Attachment } from "@nomadtree/sdk/attachments/attachment";
import { useState } from "preact/hooks";
import { findFileType } from "../../../site-support/file-type.js";
import { useObjectUrl } from "../../../site-support/object-url.js";
import { formatTarget } from "../api.js";
import { attachFile, downloadAttachment } from "../attachments.js";
import { useAction, type Notice } from "../hooks.js";
import { loadNodePage } from "../node-pages.js";

const SIZE_FORMAT = new Intl.NumberFormat("en", {
  notation: "compact",
  style: "unit",
  unit: "byte",
  unitDisplay: "narrow",
});

/** Downloads on request. It then offers the file, and shows it if it is an image. */
export function AttachmentValue({ attachment }: { attachment: Attachment }) {
  const [content, setContent] = useState<Uint8Array<ArrayBuffer>>();
  const [isImage, setIsImage] = useState(true);
  const url = useObjectUrl(content);
  const { runAction, isRunning, notice } = useAction(() => undefined);
  const load = async () => {
    setContent(await downloadAttachment(attachment));
    return undefined;
  };
  return (
    <span class="attachment" title={attachment.value}>
      Attachment of {SIZE_FORMAT.format(attachment.size)}{" "}
      {content === undefined ? (
        <button disabled={isRunning} onClick={() => runAction(load)}>
          Open
        </button>
      ) : (
        <a href={url} download={formatFileName(attachment.field, content)}>
          Save file
        </a>
      )}
      {url !== undefined && isImage && (
        <img src={url} alt={attachment.field} onError={() => setIsImage(false)} />
      )}
      <Failure notice={notice} />
    </span>
  );
}

function formatFileName(field: string, content: Uint8Array): string {
  const type = findFileType(content);
  const suffix = type ? `.${type.extension}` : "";
  return field.toLowerCase().endsWith(suffix) ? field : field + suffix;
}

export function AttachForm(props: { node: string; onCommit: (timestamp: string) => void }) {
  const { runAction, isRunning, notice } = useAction(() => undefined);
  const submit = async (form: HTMLFormElement) => {
    const values = new FormData(form);
    const field = (values.get("field") as string).trim();
    const { node } = props;
    // The page can show an earlier snapshot.
    const latest = await loadNodePage(formatTarget("/v1/nodes", { node, depth: 0 }));
    const fields = new Map(Object.entries(latest.nodes[0]?.fields ?? {}));
    const value = fields.get(field) ?? null;
    if (
      value === null ||
      confirm(`Replace the current value of the field ${field} with this file?`)
    ) {
      const target = { node, field, value, base: latest.timestamp };
      props.onCommit(await attachFile(target, values.get("file") as File));
    }
    return undefined;
  };
  return (
    <details class="attach">
      <summary>Attach a file</summary>
      <form
        class="search"
        onSubmit={(event) => {
          event.preventDefault();
          const form = event.currentTarget;
          runAction(() => submit(form));
        }}
      >
        <input name="field" aria-label="Name of the attachment" placeholder="Field" required />
        <input name="file" aria-label="File to attach" type="file" required />
        <button disabled={isRunning}>{isRunning ? "Uploading…" : "Attach"}</button>
      </form>
      <Failure notice={notice} />
    </details>
  );
}

function Failure({ notice }: { notice: Notice | undefined }) {
  return notice ? (
    <span class="banner bad" role="alert">
      {notice.text}
    </span>
  ) : null;
}
