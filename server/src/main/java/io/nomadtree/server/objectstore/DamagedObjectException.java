package io.nomadtree.server.objectstore;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/** An object that must exist is missing, or is not what was written. A retry does not help. */
public final class DamagedObjectException extends NomadtreeException {
  private static final long serialVersionUID = 1L;

  /** {@code problem} continues the sentence "object NAME ...". */
  public DamagedObjectException(String name, String problem) {
    super(ErrorCode.MALFORMED, "object " + name + " " + problem);
  }
}
