import { NomadtreeError, type Attachment } from "@nomadtree/sdk";
import { useContext, useEffect, useState } from "preact/hooks";
import { formatError } from "../../../site-support/errors.js";
import { useObjectUrl } from "../../../site-support/object-url.js";
import { SyncStateContext, useOutbox, useSession } from "../hooks.js";
import { discardPhotoSave, findSpaceRetry, listPhotoSaves, savePhoto } from "../photo-saves.js";
import type { Account } from "../sales.js";
import { useStorageChanges } from "../stored-state.js";
import { ErrorMessage } from "./controls.js";

const DOWNLOAD_TIMEOUT_MILLIS = 10_000;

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
  return listPhotoSaves(repName).map(({ name, accountTitle, failure }) => {
    const retrySave = findSpaceRetry(name);
    return (
      failure !== undefined && (
        <p key={name} class="error" role="alert">
          A photo for {accountTitle} {failure}{" "}
          {retrySave && (
            <>
              You can remove this tablet's copies of the photos that the office has.{" "}
              <button onClick={() => void retrySave()}>Remove sent photos and save</button>{" "}
            </>
          )}
          <button onClick={() => discardPhotoSave(repName, name)}>OK</button>
        </p>
      )
    );
  });
}

/** Shows a photo of the outbox or an unsent one at once, and any other on request. */
export function Photo({ attachment, isInOutbox }: { attachment: Attachment; isInOutbox?: true }) {
  const { device } = useSession();
  const isOffline = useContext(SyncStateContext) === "offline";
  const [content, setContent] = useState<Uint8Array<ArrayBuffer>>();
  const [error, setError] = useState<string>();
  const [isLoading, setIsLoading] = useState(false);
  const url = useObjectUrl(content);
  const isUnsent = useOutbox().photos.some((each) => each.attachment.value === attachment.value);
  const load = () => {
    setError(undefined);
    setIsLoading(true);
    // The timeout does not apply to the tablet's own copy.
    void device
      .readAttachment(attachment, { timeoutMillis: isOffline ? 0 : DOWNLOAD_TIMEOUT_MILLIS })
      .then(setContent, (failure: unknown) => setError(explainFailure(failure, isOffline)))
      .then(() => setIsLoading(false));
  };
  useEffect(() => (isInOutbox || isUnsent ? load() : undefined), []);
  return (
    <div class="photo">
      {url === undefined ? (
        <button disabled={isLoading} onClick={load}>
          {isLoading ? "Loading photo…" : "Show photo"}
        </button>
      ) : (
        <img
          src={url}
          alt="Photo of the visit"
          onError={() => setError("This tablet cannot display the file.")}
        />
      )}
      {isUnsent && <small>The photo has not reached the office yet.</small>}
      <ErrorMessage text={error} />
    </div>
  );
}

function explainFailure(failure: unknown, isOffline: boolean): string {
  const code = failure instanceof NomadtreeError ? failure.code : undefined;
  if (code === "NOT_FOUND") {
    return "The photo has not arrived from its tablet yet.";
  }
  if (code !== "UNAVAILABLE") {
    return formatError(failure);
  }
  return isOffline
    ? "Showing this photo needs a network."
    : "The office's server did not send the photo in time. Try again later.";
}
