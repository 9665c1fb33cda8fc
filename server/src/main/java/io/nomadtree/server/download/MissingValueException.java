package io.nomadtree.server.download;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.MissingValue;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.ValuePiece;

/** Ends a sync whose device must upload the next piece of a value that a digest names. */
public final class MissingValueException extends NomadtreeException {
  private static final long serialVersionUID = 1L;

  private final MissingValue value;

  /** {@code next} has the digest, and the offset of the next piece. */
  MissingValueException(ValuePiece next) {
    super(ErrorCode.NOT_FOUND, "the cluster has " + next.getOffset() + " bytes of a named value");
    value =
        MissingValue.newBuilder()
            .setDigest(next.getDigest())
            .setReceivedBytes(next.getOffset())
            .build();
  }

  public SyncFrame toFrame() {
    return SyncFrame.newBuilder().setMissingValue(value).build();
  }
}
