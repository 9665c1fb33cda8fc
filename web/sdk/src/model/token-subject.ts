/** A token function that needs the network must not delay a save for longer. */
const TOKEN_TIMEOUT_MILLIS = 1000;

/** The subject of a token, which is empty if there was no token. */
export interface SubjectSelection {
  readonly subject: string;
  /** From `drawTokenNumber`. A token never replaces the subject of a later one. */
  readonly tokenNumber: number;
  /** An automatic sync does not make its subject the one that used the device last. */
  readonly isAutomatic?: boolean;
}

let lastTokenNumber = 0;

/** Call it just before asking for a token. */
export function drawTokenNumber(): number {
  return ++lastTokenNumber;
}

/** Returns the subject of the current token, or the empty string if there is none in time. */
export async function findSubject(options: {
  token: string | (() => string | Promise<string>);
}): Promise<SubjectSelection> {
  const { token } = options;
  const tokenNumber = drawTokenNumber();
  const subject = await new Promise<string>((resolve) => {
    const timer = setTimeout(() => resolve(""), TOKEN_TIMEOUT_MILLIS);
    const readSubject = async () =>
      parseSubject(typeof token === "function" ? await token() : token);
    void readSubject()
      .then(resolve, () => resolve(""))
      .finally(() => clearTimeout(timer));
  });
  return { subject, tokenNumber };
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
