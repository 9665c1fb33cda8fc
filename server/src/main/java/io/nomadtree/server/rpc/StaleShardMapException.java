package io.nomadtree.server.rpc;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/** The shard's range is not the one that a request was routed with. The request had no effect. */
public final class StaleShardMapException extends NomadtreeException {
  private static final long serialVersionUID = 1L;

  public StaleShardMapException(int shardId) {
    super(ErrorCode.UNAVAILABLE, "the key range of shard " + shardId + " has changed");
  }
}
