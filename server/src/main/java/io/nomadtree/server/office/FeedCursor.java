package io.nomadtree.server.office;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.HexWriter;
import io.nomadtree.server.shard.Epochs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A position in the change feed. It names no shard, so it survives leader changes and splits, and
 * it grants nothing, so it needs no signature.
 *
 * @param timestamp the events after it follow; 0 stands for the oldest retained event
 * @param isReaderEmpty the reader of a feed with a path holds no node at this position, so it
 *     cannot miss an erasure; see {@link ErasedPaths}
 */
record FeedCursor(int epoch, long timestamp, boolean isReaderEmpty) {
  private static final String EMPTY_READER_SUFFIX = ".0";
  private static final int MAX_ORIGIN_COUNT = 8;
  private static final String POSITION_FORMAT = "[0-9a-f]{8}-[0-7][0-9a-f]{15}";
  private static final Pattern FORMAT =
      Pattern.compile(POSITION_FORMAT + "(\\." + POSITION_FORMAT + "){0," + MAX_ORIGIN_COUNT + "}");
  private static final String EARLIEST = "earliest";

  FeedCursor(int epoch, long timestamp) {
    this(epoch, timestamp, false);
  }

  /**
   * Parses a cursor, and checks that this cluster can have issued it. A cursor from before a
   * restore stays valid if the backup has every event up to it.
   */
  static FeedCursor parse(String text, ClusterAccess cluster) {
    boolean isReaderEmpty = text.endsWith(EMPTY_READER_SUFFIX);
    String positionText =
        isReaderEmpty ? text.substring(0, text.length() - EMPTY_READER_SUFFIX.length()) : text;
    if (!FORMAT.matcher(positionText).matches()) {
      throw Arguments.createMalformed("\"cursor\" is \"" + text + "\", which no reply contained");
    }
    List<FeedCursor> positions =
        Arrays.stream(positionText.split("\\.", -1)).map(FeedCursor::parsePosition).toList();
    FeedCursor cursor = positions.getFirst();
    FeedCursor known = cursor;
    for (FeedCursor origin : positions.subList(1, positions.size())) {
      if (cluster.getEpochs().getSharedThrough(known.epoch) == 0) {
        known = new FeedCursor(origin.epoch, Math.min(known.timestamp, origin.timestamp));
      }
    }
    FeedCursor shared = known.limitToBackup(cluster);
    if (shared.timestamp < cursor.timestamp) {
      throw createRestartError(cluster.getEpochs(), "cursor " + text, shared.timestamp);
    }
    cluster.checkPast(shared.timestamp);
    return new FeedCursor(shared.epoch, shared.timestamp, isReaderEmpty);
  }

  private static FeedCursor parsePosition(String text) {
    int separatorIndex = text.indexOf('-');
    return new FeedCursor(
        HexFormat.fromHexDigits(text, 0, separatorIndex),
        Timestamps.parse(text.substring(separatorIndex + 1)));
  }

  /** Parses the key {@code from}: "earliest", which is the default, "latest" or a timestamp. */
  static FeedCursor parseStart(Arguments request, ClusterAccess cluster) {
    boolean isEarliest = request.getText("from", EARLIEST).equals(EARLIEST);
    return createStart(cluster.getEpochs(), isEarliest ? 0 : cluster.getTimestamp(request, "from"));
  }

  /**
   * A {@code timestamp} at which an epoch has left its parent is the one that {@code
   * CURSOR_INVALID} named in that epoch. Throws that error again if a later epoch has begun below
   * it.
   */
  static FeedCursor createStart(Epochs epochs, long timestamp) {
    List<EpochOrigin> origins = epochs.getState().getOriginsList();
    long sharedThrough = timestamp;
    for (EpochOrigin origin : origins) {
      if (origin.getTimestamp() == timestamp) {
        sharedThrough = Math.min(sharedThrough, epochs.getSharedThrough(origin.getEpoch()));
      }
    }
    if (sharedThrough < timestamp) {
      throw createRestartError(epochs, "position " + Timestamps.format(timestamp), sharedThrough);
    }
    return new FeedCursor(epochs.getCurrent(), timestamp);
  }

  private static NomadtreeException createRestartError(
      Epochs epochs, String position, long lostAfter) {
    String message =
        "%s is from before a restore; start again with \"from\": \"%s\", preferably as \"cursor\": \"%s\", and replace each record whose \"firstAttempt\" you have"
            .formatted(
                position,
                Timestamps.format(lostAfter),
                new FeedCursor(epochs.getCurrent(), lostAfter).format(epochs));
    return new NomadtreeException(ErrorCode.CURSOR_INVALID, message);
  }

  /** Returns the last position of the current history that is not past this one. */
  FeedCursor limitToBackup(ClusterAccess cluster) {
    return new FeedCursor(
        epoch, Math.min(timestamp, cluster.getEpochs().getSharedThrough(epoch)), isReaderEmpty);
  }

  /**
   * Appends the positions at which the epoch and its nearest ancestors have left their parents. The
   * cluster of a later restore knows only the epochs in its backup. The last position stands for
   * all older ones.
   */
  String format(Epochs epochs) {
    List<FeedCursor> positions = new ArrayList<>(List.of(this));
    for (EpochOrigin origin : epochs.getState().getOriginsList().reversed()) {
      if (origin.getEpoch() == positions.getLast().epoch) {
        long sharedThrough = origin.getTimestamp();
        if (positions.size() > MAX_ORIGIN_COUNT) {
          sharedThrough = Math.min(sharedThrough, positions.removeLast().timestamp);
        }
        positions.add(new FeedCursor(origin.getParentEpoch(), sharedThrough));
      }
    }
    return positions.stream()
        .map(FeedCursor::formatPosition)
        .collect(Collectors.joining(".", "", isReaderEmpty ? EMPTY_READER_SUFFIX : ""));
  }

  /** Returns the text of a cursor of the current epoch, in ASCII, for {@link #setTimestamp}. */
  static byte[] createTemplate(Epochs epochs) {
    return new FeedCursor(epochs.getCurrent(), 0)
        .format(epochs)
        .getBytes(StandardCharsets.US_ASCII);
  }

  static void setTimestamp(byte[] template, long timestamp) {
    HexWriter.putLong(timestamp, template, 2 * Integer.BYTES + "-".length());
  }

  private String formatPosition() {
    return HexFormat.of().toHexDigits(epoch) + "-" + Timestamps.format(timestamp);
  }
}
