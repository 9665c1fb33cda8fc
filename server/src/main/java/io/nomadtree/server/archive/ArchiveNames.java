package io.nomadtree.server.archive;

import io.nomadtree.server.objectstore.ObjectStore;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of the archive's objects. Within a directory, their order is that of their numbers. The
 * groups keep each directory small enough to list.
 *
 * <pre>
 * epoch-EPOCH/header                          ArchiveHeader
 * epoch-EPOCH/access/DIGEST                   ArchivedAccess
 * epoch-EPOCH/manifests/GROUP/NUMBER          ArchiveManifest
 * epoch-EPOCH/segments/SHARD/GROUP/POSITION   ArchiveSegment, by its first position
 * </pre>
 */
public final class ArchiveNames {
  private static final Pattern EPOCH_DIRECTORY = Pattern.compile("epoch-([0-9]{1,10})/");
  private static final Pattern NUMBERED = Pattern.compile(".*/([0-9]{1,10}/|[0-9]{15})");
  private static final long MANIFESTS_PER_GROUP = 10_000;
  private static final long POSITIONS_PER_GROUP = 100_000;

  private ArchiveNames() {}

  public static String getEpochDirectory(int epoch) {
    return "epoch-" + Integer.toUnsignedString(epoch) + "/";
  }

  /** Returns the epoch if {@code name} is a result of {@link #getEpochDirectory}. */
  public static OptionalInt parseEpochDirectory(String name) {
    Matcher matcher = EPOCH_DIRECTORY.matcher(name);
    return matcher.matches()
        ? OptionalInt.of((int) Long.parseLong(matcher.group(1)))
        : OptionalInt.empty();
  }

  public static String getHeaderName(int epoch) {
    return getEpochDirectory(epoch) + "header";
  }

  public static String getAccessDirectory(int epoch) {
    return getEpochDirectory(epoch) + "access/";
  }

  public static String getAccessName(int epoch, long digest) {
    return getAccessDirectory(epoch) + HexFormat.of().toHexDigits(digest);
  }

  /** Returns the directory of the epoch's groups of manifests. */
  public static String getManifestDirectory(int epoch) {
    return getEpochDirectory(epoch) + "manifests/";
  }

  public static String getManifestName(int epoch, long number) {
    return getManifestDirectory(epoch) + formatNumber(number, MANIFESTS_PER_GROUP);
  }

  /** Returns the directory of the epoch's shards. */
  public static String getSegmentDirectory(int epoch) {
    return getEpochDirectory(epoch) + "segments/";
  }

  /** Returns the directory of one shard's groups of segments. */
  public static String getSegmentDirectory(int epoch, int shardId) {
    return getSegmentDirectory(epoch) + shardId + "/";
  }

  public static String getSegmentName(int epoch, int shardId, long firstPosition) {
    return getSegmentDirectory(epoch, shardId) + formatNumber(firstPosition, POSITIONS_PER_GROUP);
  }

  /**
   * Yields the shards, groups, manifests or segments in {@code directory}, without the files of
   * other programs.
   */
  public static CompletableFuture<List<String>> listNumbered(ObjectStore store, String directory) {
    return store
        .listDirectory(directory)
        .thenApply(names -> names.stream().filter(NUMBERED.asMatchPredicate()).toList());
  }

  /** Returns the number of a manifest, the position of a segment, or the ID of a shard. */
  public static long parseNumber(String name) {
    int end = name.endsWith("/") ? name.length() - 1 : name.length();
    return Long.parseLong(name, name.lastIndexOf('/', end - 1) + 1, end, 10);
  }

  private static String formatNumber(long number, long groupSize) {
    return String.format(Locale.ROOT, "%010d/%015d", number / groupSize, number);
  }
}
