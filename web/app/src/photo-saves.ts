/**
 * The photos whose save has not succeeded. A save can take seconds on a full storage, so its outcome
 * must outlast the page that has started it, and the app itself.
 */
import { formatError } from "../../site-support/errors.js";
import { addPhoto, type Account } from "./sales.js";
import type { Session } from "./session.js";
import { listStoredNames, readStoredState, writeStoredState } from "./stored-state.js";

const NAME_PREFIX = "photo/";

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

/** It holds a lock with the name of its `PhotoSave`, which the browser releases with the tab. */
export async function savePhoto({ device, repName }: Session, account: Account, file: File) {
  const name = NAME_PREFIX + crypto.randomUUID();
  const save = { accountTitle: account.title };
  writeStoredState(repName, name, save);
  await navigator.locks.request(name, async () => {
    try {
      const content = new Uint8Array(await file.arrayBuffer());
      await device.transact((tx) => addPhoto(tx, account.id, content, repName));
      writeStoredState(repName, name, undefined);
    } catch (error) {
      writeStoredState(repName, name, {
        ...save,
        failure: `was not saved: ${formatError(error)}.`,
      });
    }
  });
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
