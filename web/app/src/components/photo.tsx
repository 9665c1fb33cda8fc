import { NomadtreeError, type Attachment } from "@nomadtree/sdk";
import { useEffect, useState } from "preact/hooks";
import { formatError } from "../../../site-support/errors.js";
import { useObjectUrl } from "../../../site-support/object-url.js";
import { useOutbox, useSave, useSession } from "../hooks.js";
import { addPhoto, type Account } from "../sales.js";
import { ErrorMessage } from "./controls.js";

/** Opens the camera of a tablet. The photo is saved at once, as a visit note of its own. */
export function PhotoButton({ account }: { account: Account }) {
  const { device, repName } = useSession();
  const { save, error } = useSave();
  const savePhoto = async (input: HTMLInputElement) => {
    const content = await input.files?.[0]?.arrayBuffer();
    input.value = "";
    if (content) {
      await device.transact((tx) => addPhoto(tx, account.id, new Uint8Array(content), repName));
    }
  };
  return (
    <>
      <label class="button photo-button">
        Take photo
        <input
          type="file"
          accept="image/*"
          capture="environment"
          onChange={({ currentTarget }) => save(() => savePhoto(currentTarget))}
        />
      </label>
      <ErrorMessage text={error} />
    </>
  );
}

/** Shows a photo that only this tablet has, and downloads any other on request. */
export function Photo({ attachment }: { attachment: Attachment }) {
  const { device } = useSession();
  const [content, setContent] = useState<Uint8Array<ArrayBuffer>>();
  const [error, setError] = useState<string>();
  const url = useObjectUrl(content);
  const isUnsent = useOutbox().photos.some((each) => each.attachment.value === attachment.value);
  const load = () => {
    setError(undefined);
    device
      .readAttachment(attachment, { timeoutMillis: 10_000 })
      .then(setContent, (failure: unknown) => setError(explainFailure(failure)));
  };
  useEffect(() => (isUnsent ? load() : undefined), []);
  return (
    <div class="photo">
      {url === undefined ? (
        <button onClick={load}>Show photo</button>
      ) : (
        <img src={url} alt="Photo of the visit" />
      )}
      {isUnsent && <small>The photo has not reached the office yet.</small>}
      <ErrorMessage text={error} />
    </div>
  );
}

function explainFailure(failure: unknown): string {
  const code = failure instanceof NomadtreeError ? failure.code : undefined;
  if (code === "NOT_FOUND") {
    return "The photo has not arrived from its tablet yet.";
  }
  return code === "UNAVAILABLE" ? "Showing this photo needs a network." : formatError(failure);
}
