package io.nomadtree.server.api;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.server.runtime.Failures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The mapping from failures to error details, HTTP statuses and headers. */
final class HttpErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpErrors.class);
  private static final int DEFAULT_RETRY_AFTER_SECONDS = 1;

  /** Parsers quote their input, which can have megabytes. */
  private static final int MAX_MESSAGE_LENGTH = 1_000;

  private HttpErrors() {}

  /** Logs an unexpected exception, and keeps its text from the client. */
  static ErrorDetail toDetail(Throwable failure) {
    if (Failures.unwrap(failure) instanceof NomadtreeException error) {
      ErrorDetail detail = error.toDetail();
      String message = detail.getMessage();
      return message.length() <= MAX_MESSAGE_LENGTH
          ? detail
          : detail.toBuilder().setMessage(message.substring(0, MAX_MESSAGE_LENGTH) + "...").build();
    }
    Failures.escalateLinkageError(failure);
    LOGGER.error("A request failed", failure);
    return new NomadtreeException(ErrorCode.INTERNAL, "internal error; see the node's log")
        .toDetail();
  }

  static void setStatus(HttpCall call, ErrorCode code, Throwable failure) {
    call.setStatus(getStatusCode(code));
    if (code == ErrorCode.OVERLOADED) {
      int seconds =
          Failures.unwrap(failure) instanceof QueueFullException full
              ? full.getRetryAfterSeconds()
              : DEFAULT_RETRY_AFTER_SECONDS;
      call.setResponseHeader("Retry-After", Integer.toString(seconds));
    } else if (code == ErrorCode.UNAUTHENTICATED) {
      call.setResponseHeader("WWW-Authenticate", "Bearer");
    }
  }

  private static int getStatusCode(ErrorCode code) {
    return switch (code) {
      case MALFORMED, UNSUPPORTED_VERSION, FUTURE_TIMESTAMP -> 400;
      case UNAUTHENTICATED -> 401;
      case NOT_AUTHORIZED, DEVICE_REVOKED -> 403;
      case NOT_FOUND -> 404;
      case ID_REUSED,
          SEQUENCE_EXPIRED,
          PREDECESSOR_UNKNOWN,
          GUARD_FALSE_AT_BASE,
          EPOCH_CHANGED,
          FAILED_BEFORE_RESTORE,
          PARTLY_LOST,
          BASE_LOST,
          AMENDMENT_REFUSED,
          RULE_VIOLATED ->
          409;
      case HISTORY_PRUNED, CURSOR_INVALID -> 410;
      case LIMIT_EXCEEDED -> 413;
      case OVERLOADED -> 429;
      case INTERNAL, ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> 500;
      case UNAVAILABLE -> 503;
    };
  }
}
