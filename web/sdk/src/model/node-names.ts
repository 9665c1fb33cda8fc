/**
 * Unicode normalization of the names and paths that callers supply. A new name is in NFC. The
 * protocol and the storage compare bytes, so a stored name in another form is selected by exactly
 * that spelling.
 */
import { formatPath, isNameTooLong, parseName, parsePath } from "./paths.js";
import type { Subscription } from "./scope.js";

/** The result can be too long for a new name, which the check of its operation reports. */
export function normalizeName(name: string): string {
  return parseName(name).normalize("NFC");
}

/** Returns `name` if `isStored` accepts it, and otherwise its NFC form. */
export function selectSpelling(name: string, isStored: (name: string) => boolean): string {
  const normalized = normalizeName(name);
  return normalized === name || isStored(name) ? name : normalized;
}

/** Returns the NFC and NFD forms that differ from `name`. No sibling of a new name may have them. */
export function listOtherForms(name: string): string[] {
  return [name.normalize("NFC"), name.normalize("NFD")].filter((form) => form !== name);
}

/** Returns valid `subscriptions` with the other spellings of their paths added. */
export function addSpellings(subscriptions: readonly Subscription[]): Subscription[] {
  const expanded = subscriptions.flatMap(({ path, depth, excludedPaths = [] }) =>
    listSpellings(path).map((spelling) => {
      const prefix = spelling === "/" ? spelling : `${spelling}/`;
      const exclusions = excludedPaths.flatMap(listSpellings);
      return {
        path: spelling,
        depth,
        excludedPaths: [...new Set(exclusions)].filter((excluded) => excluded.startsWith(prefix)),
      };
    }),
  );
  return [...new Map(expanded.map((entry) => [JSON.stringify(entry), entry])).values()];
}

/**
 * Returns the stored paths that `path` can select: itself first, and then each that has only new
 * names below some ancestor. A path in NFC has no other spelling.
 */
function listSpellings(path: string): string[] {
  const names = parsePath(path);
  const spellings = [formatPath(names)];
  for (const [level, name] of [...names.entries()].reverse()) {
    const normalized = normalizeName(name);
    if (normalized !== name && !isNameTooLong(normalized)) {
      names[level] = normalized;
      spellings.push(formatPath(names));
    }
  }
  return spellings;
}
