/**
 * The photos whose save has not succeeded. A save can take seconds on a full storage, so its outcome
 * must outlast the page that has started it, and the app itself.
 */
import { formatError } from "../../site-support/errors.js";
import { findFileType } from "../../site-support/file-type.js";
import { addPhoto, type Account } from "./sales.js";
import type { Session } from "./session.js";
import { listStoredNames, readStoredState, writeStoredState } from "./stored-state.js";

const NAME_PREFIX = "photo/";

const spaceRetriesByName = new Map<string, () => Promise<void>>();

interface PhotoSave {
  readonly accountTitle: string;
  /** Undefined while the save is running. */
  readonly failure?: string;
}

export function listPhotoSaves(repName: string): (PhotoSave & { readonly name: string })[] {
  return listStoredNames(repName)
    .filter((name) => name.startsWith(NAME_PREFIX))
    .map((name) => ({ ...(readStoredState(repName, name) as PhotoSave), name }));
}

/** Returns a function that frees space and repeats the save `name`, if this tab has its file. */
export function findSpaceRetry(name: string): (() => Promise<void>) | undefined {
  return spaceRetriesByName.get(name);
}

export function discardPhotoSave(repName: string, name: string): void {
  spaceRetriesByName.delete(name);
  writeStoredState(repName, name, undefined);
}

export function savePhoto(session: Session, account: Account, file: File): Promise<void> {
  const { device, repName } = session;
  const name = NAME_PREFIX + crypto.randomUUID();
  const save = { accountTitle: account.title };
  const attemptSave = async (freesSpace: boolean) => {
    spaceRetriesByName.delete(name);
    writeStoredState(repName, name, save);
    // The browser releases this lock with the tab, which shows that the save was interrupted.
    await navigator.locks.request(name, async () => {
      try {
        const content = await readImage(file);
        if (freesSpace) {
          await device.deleteStoredAttachments();
        }
        await device.transact((tx) => addPhoto(tx, account.id, content, repName));
        writeStoredState(repName, name, undefined);
      } catch (error) {
        if (isOverQuota(error)) {
          spaceRetriesByName.set(name, () => attemptSave(true));
        }
        const failure = `was not saved: ${formatError(error)}.`;
        writeStoredState(repName, name, { ...save, failure });
      }
    });
  };
  return attemptSave(false);
}

async function readImage(file: File): Promise<Uint8Array> {
  const content = new Uint8Array(await file.arrayBuffer());
  if (!findFileType(content)?.isImage) {
    throw new Error(`${file.name} is not an image`);
  }
  return content;
}

function isOverQuota(error: unknown): boolean {
  return (
    error instanceof Error && (error.name === "QuotaExceededError" || isOverQuota(error.cause))
  );
}

/** Records a failure for each save whose tab has closed. */
export async function reportInterruptedSaves(repName: string): Promise<void> {
  const failure = "may not be saved, because the app was closed. Check the account's visit notes.";
  for (const { name } of listPhotoSaves(repName)) {
    await navigator.locks.request(name, { ifAvailable: true }, (lock) => {
      const save = readStoredState(repName, name) as PhotoSave | undefined;
      if (lock && save) {
        writeStoredState(repName, name, { failure, ...save });
      }
    });
  }
}
