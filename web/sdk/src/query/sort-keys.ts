/** The order and the text matching of queries. conformance/queries.json holds both SDKs to it. */
import { Decimal } from "../model/decimal.js";
import type { Value } from "../model/values.js";

/** Increment it when `foldText` or `foldSearchText` changes, so that nothing stored is used. */
export const FOLDING_VERSION = 2;

/** The lower-case Latin and Greek letters that have variants which NFKD does not separate. */
const BASE_LETTERS: Record<string, string | undefined> = {
  ß: "ss",
  æ: "ae",
  œ: "oe",
  þ: "th",
  ø: "o",
  ð: "d",
  đ: "d",
  ħ: "h",
  ł: "l",
  ı: "i",
  ς: "σ",
};
const QUOTATION_MARKS = /['"`´ʻʼ‘’‚“”„«»‹›＇＂]/g;
/**
 * Accents, Hebrew points, and the Arabic vowel marks, hamza and tatweel. The marks of other scripts,
 * such as Thai vowels, distinguish words.
 */
const OPTIONAL_MARK = /[\u0300-\u036f]|\u0640|(?=[\u0590-\u06ff])\p{Mn}/u;
const EXPONENT_BIAS = 500_000_000;

/**
 * Returns `text` in lower case and without accents, as a query sorts it. A control
 * character becomes a space.
 */
export function foldText(text: string): string {
  if (/^[ -~]*$/.test(text)) {
    return text.toLowerCase();
  }
  return text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[^ -~]/g, (character) => {
      if (OPTIONAL_MARK.test(character)) {
        return "";
      }
      return character < " " ? " " : (BASE_LETTERS[character] ?? character);
    });
}

/** As `foldText`, and without apostrophes and quotation marks, as a query searches `text`. */
export function foldSearchText(text: string): string {
  return foldText(text.replace(QUOTATION_MARKS, ""));
}

/** Returns a string that sorts as `value` does. Its first character stands for the type. */
export function toSortKey(value: Value): string {
  if (value === null) {
    return "0";
  } else if (typeof value === "string") {
    return `3${foldText(value)}`;
  } else if (typeof value === "boolean") {
    return value ? "11" : "10";
  }
  return value instanceof Decimal ? `2${encodeNumber(value)}` : `4${value.ref}`;
}

/** Returns the folded words of a search. */
export function listSearchWords(search: string): string[] {
  return foldSearchText(search).split(" ").filter(Boolean);
}

/** Returns the text that a search reads. A space follows each value, so no word spans two. */
export function joinSearchTexts(values: readonly Value[]): string {
  return values.map((value) => `${toSearchText(value)} `).join("");
}

/** Returns the folded text of a string or a decimal, and otherwise the empty string. */
function toSearchText(value: Value): string {
  if (typeof value === "string") {
    return foldSearchText(value);
  }
  return value instanceof Decimal ? value.toString() : "";
}

/** Encodes the sign, the exponent and the significant digits. A negative number inverts them. */
function encodeNumber({ unscaled, scale }: Decimal): string {
  if (unscaled === 0n) {
    return "1";
  }
  const digits = String(unscaled < 0n ? -unscaled : unscaled);
  const magnitude = `${EXPONENT_BIAS + digits.length - scale}${digits.replace(/0+$/, "")}`;
  return unscaled > 0n
    ? `2${magnitude}`
    : `0${magnitude.replace(/\d/g, (digit) => String(9 - Number(digit)))}~`;
}
