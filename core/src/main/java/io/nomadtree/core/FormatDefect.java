package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;

/**
 * Why a transaction is invalid whatever the tree holds.
 *
 * @param code {@code MALFORMED} or {@code LIMIT_EXCEEDED}
 */
public record FormatDefect(ErrorCode code, String message) {
  static FormatDefect ofMalformed(String message) {
    return new FormatDefect(ErrorCode.MALFORMED, message);
  }

  static FormatDefect ofExceededLimit(String description, int actual, int limit) {
    return new FormatDefect(
        ErrorCode.LIMIT_EXCEEDED, description + " is " + actual + "; the limit is " + limit);
  }

  NomadtreeException toException() {
    return new NomadtreeException(code, message);
  }
}
