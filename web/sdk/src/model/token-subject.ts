/** A token function that needs the network must not delay a save for longer. */
const TOKEN_TIMEOUT_MILLIS = 1000;

/** Returns the subject of the current token, or the empty string if there is none in time. */
export function findSubject(options: {
  token: string | (() => string | Promise<string>);
}): Promise<string> {
  const { token } = options;
  return new Promise((resolve) => {
    const timer = setTimeout(() => resolve(""), TOKEN_TIMEOUT_MILLIS);
    const readSubject = async () =>
      parseSubject(typeof token === "function" ? await token() : token);
    void readSubject()
      .then(resolve, () => resolve(""))
      .finally(() => clearTimeout(timer));
  });
}

/**
 * Returns the `sub` claim of a JWT, or the empty string if `token` has none, in which case no node
 * accepts it. Only the server checks the signature.
 */
export function parseSubject(token: string): string {
  try {
    const payload = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
    const { sub } = JSON.parse(new TextDecoder().decode(bytes)) as { sub?: unknown };
    return typeof sub === "string" ? sub : "";
  } catch {
    return "";
  }
}
