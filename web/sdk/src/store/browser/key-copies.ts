/**
 * A copy of each key in the origin's private file system, which shares no directory with IndexedDB.
 * That is not synced, and some browsers lack it, so it is never the only copy that is written.
 */

/** Returns undefined if the copy is missing or unreadable. */
export async function findKeyCopy(
  storageName: string,
  id: string,
): Promise<Uint8Array | undefined> {
  try {
    const handle = await (await getDirectory(storageName)).getFileHandle(id);
    return new Uint8Array(await (await handle.getFile()).arrayBuffer());
  } catch {
    return undefined;
  }
}

export async function tryWriteKeyCopy(storageName: string, id: string, key: Uint8Array) {
  try {
    const directory = await getDirectory(storageName, true);
    const output = await (await directory.getFileHandle(id, { create: true })).createWritable();
    await output.write(key.slice());
    await output.close();
  } catch {
    // The next load of the key tries again.
  }
}

/** Deletes the copies of all other keys, also one that a kill has left half written. */
export async function retainKeyCopies(storageName: string, ids: readonly string[]): Promise<void> {
  const directory = await getDirectory(storageName).catch((error: unknown) => {
    // The others mean that this browser or this window has no such file system.
    if (!["NotFoundError", "SecurityError", "TypeError"].includes((error as Error).name)) {
      throw error;
    }
  });
  const names = [];
  for await (const name of directory?.keys() ?? []) {
    names.push(name);
  }
  for (const name of names.filter((each) => !ids.includes(each))) {
    await directory?.removeEntry(name);
  }
}

async function getDirectory(storageName: string, create = false) {
  const root = await navigator.storage.getDirectory();
  return root.getDirectoryHandle(`nomadtree-keys-${encodeURIComponent(storageName)}`, { create });
}
