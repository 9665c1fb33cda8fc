/** The entry point `@nomadtree/sdk/react-native`: a storage on the modules of Expo. */
import { checkFormat } from "./model/errors.js";
import { ExpoDirectory } from "./store/expo/expo-directory.js";
import type { ExpoModules } from "./store/expo/expo-modules.js";
import { SqliteStorage } from "./store/sqlite/sqlite-storage.js";

export type { ExpoModules };

/** The files of a `DirectoryStorage`, in the app's documents. One instance can have them open. */
export class ExpoStorage extends SqliteStorage {
  /** Opens or creates the storage called `name`. */
  static async open(name: string, modules: ExpoModules): Promise<ExpoStorage> {
    checkFormat(/^[\w-]+$/.test(name), `store name "${name}" is not letters, digits, - and _`);
    const documents = new ExpoDirectory(modules, modules.fileSystem.Paths.document.uri);
    const directory = documents.getSubdirectory("nomadtree").getSubdirectory(name);
    return new ExpoStorage(directory).start(name, () => directory.write(new Map()));
  }
}
