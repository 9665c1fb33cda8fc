package io.nomadtree.mirror;

import java.io.IOException;

/** The tables need a new snapshot, although the feed continues. */
final class StaleTablesException extends IOException {
  private static final long serialVersionUID = 1;

  StaleTablesException(String message) {
    super(message);
  }
}
