package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import org.jspecify.annotations.Nullable;

/** An error with a stable code. */
public class NomadtreeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private final int epoch;
  private final long sharedThrough;

  public NomadtreeException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public NomadtreeException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
    epoch = 0;
    sharedThrough = 0;
  }

  public NomadtreeException(ErrorDetail detail) {
    super(detail.getMessage());
    code = detail.getCode();
    epoch = detail.getEpoch();
    sharedThrough = detail.getSharedThrough();
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns whether the same request can succeed later. */
  public boolean isTransient() {
    return code == ErrorCode.UNAVAILABLE
        || code == ErrorCode.OVERLOADED
        || code == ErrorCode.INTERNAL;
  }

  public ErrorDetail toDetail() {
    return ErrorDetail.newBuilder()
        .setCode(code)
        .setMessage(String.valueOf(getMessage()))
        .setEpoch(epoch)
        .setSharedThrough(sharedThrough)
        .build();
  }
}
