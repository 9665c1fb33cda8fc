package io.nomadtree.server.office;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.json.Arguments;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A position in the change feed. It names no shard, so it survives leader changes and splits, and
 * it grants nothing, so it needs no signature.
 *
 * @param timestamp the events after it follow; 0 stands for the oldest retained event
 */
record FeedCursor(int epoch, long timestamp) {
  private static final Pattern FORMAT = Pattern.compile("([0-9a-f]{8})-([0-7][0-9a-f]{15})");
  private static final String EARLIEST = "earliest";

  /** Parses a cursor, and checks that this cluster can have issued it. */
  static FeedCursor parse(String text, ClusterAccess cluster) {
    Matcher parts = FORMAT.matcher(text);
    if (!parts.matches()) {
      throw Arguments.createMalformed("\"cursor\" is \"" + text + "\", which no reply contained");
    }
    FeedCursor cursor =
        new FeedCursor(HexFormat.fromHexDigits(parts.group(1)), Timestamps.parse(parts.group(2)));
    cluster.checkPast(cursor.checkEpoch(cluster).timestamp);
    return cursor;
  }

  /** Parses the key {@code from}: "earliest", which is the default, "latest" or a timestamp. */
  static FeedCursor parseStart(Arguments request, ClusterAccess cluster) {
    boolean isEarliest = request.getText("from", EARLIEST).equals(EARLIEST);
    return new FeedCursor(
        cluster.getEpoch(), isEarliest ? 0 : cluster.getTimestamp(request, "from"));
  }

  /** A cursor from before a restore stays valid if the backup has every event up to it. */
  private FeedCursor checkEpoch(ClusterAccess cluster) {
    long sharedThrough = cluster.getEpochs().getSharedThrough(epoch);
    if (timestamp > sharedThrough) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID,
          "cursor %s is from before a restore or a forced rejoin; start again with \"from\": \"%s\", and replace each record whose \"firstAttempt\" you have"
              .formatted(format(), Timestamps.format(sharedThrough)));
    }
    return this;
  }

  /** Returns the last position of the current history that is not past this one. */
  FeedCursor limitToBackup(ClusterAccess cluster) {
    return new FeedCursor(epoch, Math.min(timestamp, cluster.getEpochs().getSharedThrough(epoch)));
  }

  String format() {
    return HexFormat.of().toHexDigits(epoch) + "-" + Timestamps.format(timestamp);
  }
}
