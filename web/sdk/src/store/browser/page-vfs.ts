import type { Database, Sqlite3Static } from "@sqlite.org/sqlite-wasm";
import { PAGE_BYTES } from "../sqlite/replica-files.js";
import type { PagedFile } from "./paged-file.js";

const VFS_NAME = "nomadtree-pages";
const MAX_PATH_LENGTH = 64;

export interface OpenFile {
  readonly pages: PagedFile;
  /** Why its last read has failed. */
  readError?: unknown;
}

/** The file of the `xOpen` call that runs. Journals and temporary tables have no file. */
let openingFile: OpenFile | undefined;

/** Returns a connection that reads and writes `file`. */
export function openConnection(sqlite: Sqlite3Static, file: OpenFile): Database {
  if (!sqlite.capi.sqlite3_vfs_find(VFS_NAME)) {
    installVfs(sqlite);
  }
  openingFile = file;
  return new sqlite.oo1.DB("replica", "c", VFS_NAME);
}

/** Registers the file system of https://sqlite.org/vfs.html. Each file has one connection. */
function installVfs({ capi, wasm, vfs }: Sqlite3Static): void {
  const files = new Map<number, OpenFile>();
  const getFile = (handle: number) => {
    const file = files.get(handle);
    if (!file) {
      throw new Error(`file handle ${handle} is not open`);
    }
    return file;
  };
  const succeed = () => capi.SQLITE_OK;
  const pokeZero = (result: number) => {
    wasm.poke32(result, 0);
    return capi.SQLITE_OK;
  };
  const ioStruct = new capi.sqlite3_io_methods();
  Object.assign(ioStruct, { $iVersion: 1 });
  const ioMethods = {
    xClose: (handle: number) => (files.delete(handle), capi.SQLITE_OK),
    // SQLite reads whole pages, and parts of the first one.
    xRead: (handle: number, target: number, byteCount: number, offset: bigint) => {
      const file = getFile(handle);
      const start = Number(offset) % PAGE_BYTES;
      try {
        const page = file.pages.readPage(Math.floor(Number(offset) / PAGE_BYTES));
        wasm.heap8u().set(page.subarray(start, start + byteCount), target);
      } catch (error) {
        file.readError = error;
        return capi.SQLITE_IOERR_READ;
      }
      return offset < file.pages.byteCount ? capi.SQLITE_OK : capi.SQLITE_IOERR_SHORT_READ;
    },
    xWrite: (handle: number, source: number, byteCount: number, offset: bigint) => {
      if (byteCount !== PAGE_BYTES) {
        return capi.SQLITE_IOERR_WRITE;
      }
      const page = wasm.heap8u().slice(source, source + byteCount);
      getFile(handle).pages.writePage(Number(offset) / PAGE_BYTES, page);
      return capi.SQLITE_OK;
    },
    xTruncate: (handle: number, byteCount: bigint) => {
      getFile(handle).pages.truncate(Number(byteCount));
      return capi.SQLITE_OK;
    },
    xFileSize: (handle: number, result: number) => {
      wasm.poke64(result, BigInt(getFile(handle).pages.byteCount));
      return capi.SQLITE_OK;
    },
    xSync: succeed,
    xLock: succeed,
    xUnlock: succeed,
    xCheckReservedLock: (_handle: number, result: number) => pokeZero(result),
    xFileControl: () => capi.SQLITE_NOTFOUND,
    xSectorSize: () => PAGE_BYTES,
    xDeviceCharacteristics: () => capi.SQLITE_IOCAP_POWERSAFE_OVERWRITE,
  };
  const vfsStruct = new capi.sqlite3_vfs();
  const fileStruct = capi.sqlite3_file as unknown as { structInfo: { sizeof: number } };
  Object.assign(vfsStruct, {
    $iVersion: 1,
    $szOsFile: fileStruct.structInfo.sizeof,
    $mxPathname: MAX_PATH_LENGTH,
  });
  const vfsMethods = {
    xOpen: (_vfs: number, _name: number, handle: number, flags: number, resultFlags: number) => {
      if (!openingFile || (flags & capi.SQLITE_OPEN_MAIN_DB) === 0) {
        return capi.SQLITE_CANTOPEN;
      }
      files.set(handle, openingFile);
      openingFile = undefined;
      // A file's only member is the pointer to its methods.
      wasm.pokePtr(handle, ioStruct.pointer);
      wasm.poke32(resultFlags, flags);
      return capi.SQLITE_OK;
    },
    xDelete: succeed,
    xAccess: (_vfs: number, _name: number, _flags: number, result: number) => pokeZero(result),
    xFullPathname: (_vfs: number, name: number, byteCount: number, result: number) => {
      wasm.cstrncpy(result, name, byteCount);
      return capi.SQLITE_OK;
    },
  };
  vfs.installVfs({
    io: { struct: ioStruct, methods: ioMethods },
    vfs: { struct: vfsStruct, methods: vfsMethods, name: VFS_NAME },
  } as never);
}
