import { checkFormat } from "./errors.js";

/** A string in plain notation, or an integer. A fractional `number` is inexact, and is rejected. */
export type DecimalInput = Decimal | string | bigint | number;

const PLAIN_NOTATION = /^-?[0-9]+(\.[0-9]+)?$/;

/**
 * An immutable, exact decimal number: `unscaled` × 10^−`scale`. Like the server's numbers it keeps
 * its trailing zeros, so 10.50 + 1 is 11.50, and equals 11.5.
 */
export class Decimal {
  static readonly ZERO = new Decimal(0n, 0);

  private constructor(
    readonly unscaled: bigint,
    readonly scale: number,
  ) {}

  /** Throws `MALFORMED` unless `input` is exact. */
  static from(input: DecimalInput): Decimal {
    if (input instanceof Decimal) {
      return input;
    }
    if (typeof input === "string") {
      checkFormat(PLAIN_NOTATION.test(input), `"${input}" is not a decimal in plain notation`);
      const pointIndex = input.indexOf(".");
      const scale = pointIndex < 0 ? 0 : input.length - pointIndex - 1;
      return new Decimal(BigInt(input.replace(".", "")), scale);
    }
    checkFormat(
      typeof input === "bigint" || Number.isSafeInteger(input),
      `number ${String(input)} is not a safe integer; pass a bigint, or a string to Decimal.from`,
    );
    return new Decimal(BigInt(input), 0);
  }

  add(input: DecimalInput): Decimal {
    const other = Decimal.from(input);
    const scale = Math.max(this.scale, other.scale);
    return new Decimal(this.#getUnscaled(scale) + other.#getUnscaled(scale), scale);
  }

  subtract(input: DecimalInput): Decimal {
    return this.add(Decimal.from(input).negate());
  }

  multiply(input: DecimalInput): Decimal {
    const other = Decimal.from(input);
    return new Decimal(this.unscaled * other.unscaled, this.scale + other.scale);
  }

  negate(): Decimal {
    return new Decimal(-this.unscaled, this.scale);
  }

  /** Returns the number with `scale` fraction digits. A tie rounds away from zero. */
  round(scale: number): Decimal {
    checkFormat(Number.isInteger(scale) && scale >= 0, `scale ${scale} is not an integer from 0`);
    if (scale >= this.scale) {
      return new Decimal(this.#getUnscaled(scale), scale);
    }
    const divisor = 10n ** BigInt(this.scale - scale);
    const half = (this.unscaled < 0n ? -divisor : divisor) / 2n;
    return new Decimal((this.unscaled + half) / divisor, scale);
  }

  /** Returns the equal number with the fewest fraction digits. */
  stripTrailingZeros(): Decimal {
    let { unscaled, scale } = this;
    for (; scale > 0 && unscaled % 10n === 0n; scale--) {
      unscaled /= 10n;
    }
    return new Decimal(unscaled, scale);
  }

  /** Returns −1, 0 or 1. */
  compare(input: DecimalInput): number {
    return Math.sign(Number(this.subtract(input).unscaled));
  }

  equals(input: DecimalInput): boolean {
    return this.compare(input) === 0;
  }

  /** Returns the plain notation, which `Intl.NumberFormat` formats without loss. */
  toString(): `${number}` {
    const sign = this.unscaled < 0n ? "-" : "";
    const digits = String(sign ? -this.unscaled : this.unscaled).padStart(this.scale + 1, "0");
    const pointIndex = digits.length - this.scale;
    const fraction = this.scale > 0 ? `.${digits.slice(pointIndex)}` : "";
    return `${sign}${digits.slice(0, pointIndex)}${fraction}` as `${number}`;
  }

  toJSON(): string {
    return this.toString();
  }

  #getUnscaled(scale: number): bigint {
    return scale === this.scale ? this.unscaled : this.unscaled * 10n ** BigInt(scale - this.scale);
  }
}
