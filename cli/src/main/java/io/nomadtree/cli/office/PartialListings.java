package io.nomadtree.cli.office;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.util.Collection;
import java.util.stream.Collectors;

/** A listing prints what the available shards have, and then fails if it lacks some. */
public final class PartialListings {
  private PartialListings() {}

  public static void checkComplete(Collection<Integer> missingShardIds) {
    if (!missingShardIds.isEmpty()) {
      throw new NomadtreeException(
          ErrorCode.UNAVAILABLE,
          "the listing is incomplete, because these shards are unavailable: "
              + missingShardIds.stream().map(String::valueOf).collect(Collectors.joining(", ")));
    }
  }
}
