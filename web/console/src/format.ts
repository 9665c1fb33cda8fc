import type { TimeCorrections } from "@nomadtree/sdk/generated/nomadtree/v1/time_pb";
import { type Timestamp, toDate, toTimestamp } from "@nomadtree/sdk/model/ids";

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, {
  dateStyle: "medium",
  timeStyle: "medium",
});
const AGE_FORMAT = new Intl.RelativeTimeFormat("en");
const AGE_UNITS = [
  ["day", 86_400_000],
  ["hour", 3_600_000],
  ["minute", 60_000],
] as const;
const COUNT_FORMAT = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 3,
  notation: "compact",
});

let timeCorrections: TimeCorrections | undefined;

/** Applies to all later dates, unless a higher version is known. */
export function updateTimeCorrections(reported: TimeCorrections | undefined): void {
  if (reported && reported.version > (timeCorrections?.version ?? 0n)) {
    timeCorrections = reported;
  }
}

/** Returns the date of a timestamp, which as a string is hexadecimal. */
export function toUnixMillis(timestamp: string | bigint): number {
  const digits = typeof timestamp === "string" ? (timestamp as Timestamp) : toTimestamp(timestamp);
  return toDate(digits, timeCorrections).getTime();
}

/** Returns the date of a timestamp or of an ISO 8601 instant, and NaN for other text. */
export function parseTimeMillis(text: string): number {
  if (/^[0-9a-f]{16}$/.test(text)) {
    return toUnixMillis(text);
  }
  return /^\d{4}-.+T.+(Z|[+-]\d\d:\d\d)$/.test(text) ? Date.parse(text) : NaN;
}

/** Returns the value of a `datetime-local` input. */
export function formatLocalTime(unixMillis: number): string {
  const offsetMillis = 60_000 * new Date(unixMillis).getTimezoneOffset();
  return new Date(unixMillis - offsetMillis).toISOString().slice(0, "YYYY-MM-DDThh:mm:ss".length);
}

export function formatTime(unixMillis: number): string {
  return TIME_FORMAT.format(unixMillis);
}

export function formatAge(unixMillis: number): string {
  const ageMillis = Date.now() - unixMillis;
  const unit = AGE_UNITS.find(([, millis]) => ageMillis >= millis);
  return unit ? AGE_FORMAT.format(-Math.floor(ageMillis / unit[1]), unit[0]) : "just now";
}

export function formatCount(count: number): string {
  return COUNT_FORMAT.format(count);
}

export function formatMebibytes(byteCount: bigint): string {
  return `${(Number(byteCount) / 2 ** 20).toLocaleString("en", { maximumFractionDigits: 1 })} MiB`;
}
