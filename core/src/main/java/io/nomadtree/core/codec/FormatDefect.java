package io.nomadtree.core.codec;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/**
 * Why a transaction is invalid whatever the tree holds.
 *
 * @param code {@code MALFORMED}, {@code LIMIT_EXCEEDED} or {@code UNSUPPORTED_VERSION}
 */
public record FormatDefect(ErrorCode code, String message) {
  public static FormatDefect ofMalformed(String message) {
    return new FormatDefect(ErrorCode.MALFORMED, message);
  }

  static FormatDefect ofExceededLimit(String description, int actual, int limit) {
    return new FormatDefect(
        ErrorCode.LIMIT_EXCEEDED, description + " is " + actual + "; the limit is " + limit);
  }

  /** Such a field can change the meaning of the others, so it is never skipped. */
  static FormatDefect ofUnknownField(String messageName) {
    return new FormatDefect(
        ErrorCode.UNSUPPORTED_VERSION,
        "the " + messageName + " has a protobuf field that this release does not know");
  }

  public NomadtreeException toException() {
    return new NomadtreeException(code, message);
  }
}
