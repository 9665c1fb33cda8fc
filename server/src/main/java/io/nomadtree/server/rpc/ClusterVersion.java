package io.nomadtree.server.rpc;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/**
 * What this node knows of a rolling upgrade. Nodes learn of a change at different times, so a
 * leader decides by it what to send or log, and no replica decides by it how to apply an entry.
 *
 * @param active the version whose messages and stored formats may be written; it never falls
 * @param supported the highest version that every node supports; it falls with a rollback
 */
public record ClusterVersion(int active, int supported) {
  /** The version that release 0.5.0 adds. */
  public static final int RELEASE_0_5 = 1;

  /** Of a node that has no cluster map yet. */
  public static final ClusterVersion UNKNOWN = new ClusterVersion(0, -1);

  /** Throws {@code UNAVAILABLE} for {@link #UNKNOWN}. */
  public void requireKnown() {
    if (equals(UNKNOWN)) {
      throw Futures.createUnavailable(
          "this node has no cluster map yet, and so no cluster version");
    }
  }

  public boolean isActive(int version) {
    return active >= version;
  }

  /** Throws {@code UNSUPPORTED_VERSION} if {@code version} is known to be inactive. */
  public void requireActive(int version, String operation) {
    requireKnown();
    if (!isActive(version)) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          ("%s needs cluster version %d, but version %d is active;"
                  + " upgrade all nodes, and run 'nomadtree cluster upgrade finalize'")
              .formatted(operation, version, active));
    }
  }
}
