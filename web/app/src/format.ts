import type { Decimal } from "@nomadtree/sdk";

const MONEY = new Intl.NumberFormat(undefined, { style: "currency", currency: "USD" });
const TIME = new Intl.DateTimeFormat(undefined, {
  month: "short",
  day: "numeric",
  hour: "numeric",
  minute: "2-digit",
});

/** `Intl` formats a string exactly, where a `number` would round. */
export function formatMoney(amount: Decimal | undefined): string {
  return amount ? MONEY.format(amount.toString()) : "unknown";
}

/** Returns the empty string for what is not a time. */
export function formatTime(time: Date | string | number): string {
  const date = new Date(time);
  return Number.isNaN(date.getTime()) ? "" : TIME.format(date);
}
