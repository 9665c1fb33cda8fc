import { NomadtreeError, type Attachment } from "@nomadtree/sdk";
import { useEffect, useState } from "preact/hooks";
import { formatError } from "../../../site-support/errors.js";
import { useObjectUrl } from "../../../site-support/object-url.js";
import { useOutbox, useSession } from "../hooks.js";
import { listPhotoSaves, savePhoto } from "../photo-saves.js";
import type { Account } from "../sales.js";
import { useStorageChanges, writeStoredState } from "../stored-state.js";
import { ErrorMessage } from "./controls.js";

/** Opens the camera of a tablet. The photo is saved at once, as a visit note of its own. */
export function PhotoButton({ account }: { account: Account }) {
  const session = useSession();
  const [error, setError] = useState<string>();
  const saveSelection = (input: HTMLInputElement) => {
    const file = input.files?.[0];
    input.value = "";
    setError(undefined);
    if (file) {
      savePhoto(session, account, file).catch((failure: unknown) =>
        setError(`Nothing was saved: ${formatError(failure)}`),
      );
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
          onChange={({ currentTarget }) => saveSelection(currentTarget)}
        />
      </label>
      <ErrorMessage text={error} />
    </>
  );
}

/** Shows each photo that was not saved, until the rep acknowledges it. */
export function PhotoFailures() {
  const { repName } = useSession();
  useStorageChanges();
  return listPhotoSaves(repName).map(
    ({ name, accountTitle, failure }) =>
      failure !== undefined && (
        <p key={name} class="error" role="alert">
          A photo for {accountTitle} {failure}{" "}
          <button onClick={() => writeStoredState(repName, name, undefined)}>OK</button>
        </p>
      ),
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
