package io.nomadtree.cli.backup;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.runtime.JsonFiles;
import io.nomadtree.server.shard.Epochs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The description of a complete backup. It is written after the data, and its checksum last, so a
 * directory without both is an incomplete backup.
 *
 * @param timestamp the snapshot
 * @param time its date in ISO 8601. It is null up to version 2, which had no time corrections
 * @param horizon history at or below it can be missing
 * @param origins the restores that led to {@code epoch}, oldest first
 * @param tail of a salvage: the later verdicts, one chunk on each page
 * @param attachments null up to version 5, and for a salvage
 */
@JsonIgnoreProperties("receiptSecret") // Only version 4 has it.
record Manifest(
    int formatVersion,
    String timestamp,
    @Nullable String time,
    String horizon,
    int epoch,
    List<Origin> origins,
    List<PageFile> files,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PageFile tail,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AttachmentList attachments) {
  static final int FORMAT_VERSION = BackupFormat.STORED_VERSION;

  private static final String FILE_NAME = "manifest.json";
  private static final String CHECKSUM_FILE_NAME = "manifest.sha256";

  /** An {@link EpochOrigin}. */
  record Origin(
      int epoch,
      int parentEpoch,
      String timestamp,
      @Nullable String firstTimestamp,
      boolean forcedRejoin,
      boolean latestCut) {
    static Origin of(EpochOrigin origin) {
      return new Origin(
          origin.getEpoch(),
          origin.getParentEpoch(),
          Timestamps.format(origin.getTimestamp()),
          Timestamps.format(origin.getFirstTimestamp()),
          origin.getIsForcedRejoin(),
          origin.getIsLatestCut());
    }

    EpochOrigin toMessage() {
      return EpochOrigin.newBuilder()
          .setIsForcedRejoin(forcedRejoin)
          .setIsLatestCut(latestCut)
          .setEpoch(epoch)
          .setParentEpoch(parentEpoch)
          .setTimestamp(Timestamps.parse(timestamp))
          .setFirstTimestamp(firstTimestamp == null ? 0 : Timestamps.parse(firstTimestamp))
          .build();
    }
  }

  /** What the manifests of all format versions have in common. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Version(int formatVersion) {}

  /** Returns a manifest without files. {@code time} is the date of {@code timestamp}. */
  static Manifest create(long timestamp, Instant time, long horizon, Epochs epochs) {
    return new Manifest(
        FORMAT_VERSION,
        Timestamps.format(timestamp),
        time.toString(),
        Timestamps.format(horizon),
        epochs.getCurrent(),
        epochs.getState().getOriginsList().stream().map(Origin::of).toList(),
        List.of(),
        null,
        null);
  }

  Manifest withFiles(List<PageFile> newFiles, @Nullable PageFile newTail) {
    return new Manifest(
        formatVersion, timestamp, time, horizon, epoch, origins, newFiles, newTail, attachments);
  }

  /** For a cluster that can still go back to release 0.4.0. */
  Manifest withFormatOfRelease040() {
    return new Manifest(
        BackupFormat.VERSION, timestamp, time, horizon, epoch, origins, files, tail, null);
  }

  /** For a salvage on this backup, which copies no attachments and can have a later tail. */
  Manifest toSalvageHeader() {
    return new Manifest(
        FORMAT_VERSION, timestamp, time, horizon, epoch, origins, List.of(), null, null);
  }

  /** Returns the cluster version that the nodes of a restore must support. */
  int findClusterVersion() {
    return formatVersion > BackupFormat.VERSION ? ClusterVersion.RELEASE_0_5 : 0;
  }

  Manifest withAttachments(AttachmentList list) {
    return new Manifest(formatVersion, timestamp, time, horizon, epoch, origins, files, tail, list);
  }

  /**
   * Returns a phrase for each part of the attachments that the backup in {@code directory} lacks.
   */
  List<String> findLosses(Path directory) throws IOException {
    return attachments == null ? List.of() : attachments.findLosses(directory);
  }

  /** Returns the manifest in {@code directory}, unless it is missing, corrupt or too new. */
  static Manifest read(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException("backup " + directory + " is not a directory");
    }
    checkPresent(directory, FILE_NAME);
    Path file = directory.resolve(FILE_NAME);
    int version = JsonFiles.read(file, Version.class).formatVersion;
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IOException(
          "backup %s has format version %d; this release reads versions 1 to %d"
              .formatted(directory, version, FORMAT_VERSION));
    }
    checkPresent(directory, CHECKSUM_FILE_NAME);
    if (!Files.readString(directory.resolve(CHECKSUM_FILE_NAME), StandardCharsets.ISO_8859_1)
        .equals(formatChecksum(file))) {
      throw createCorruptionError(directory, FILE_NAME);
    }
    return JsonFiles.read(file, Manifest.class);
  }

  static void checkPresent(Path directory, String fileName) throws IOException {
    if (!Files.isRegularFile(directory.resolve(fileName))) {
      throw new IOException("backup " + directory + " is incomplete: it has no " + fileName);
    }
  }

  static IOException createCorruptionError(Path directory, String fileName) {
    return new IOException(
        "backup " + directory + " is corrupt: " + fileName + " does not match its checksum");
  }

  /** Completes the backup, durably. */
  void write(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    DurableFiles.writeSecretFile(file, JsonFiles.format(this) + "\n");
    DurableFiles.writePublicFile(directory.resolve(CHECKSUM_FILE_NAME), formatChecksum(file));
  }

  /** The restored backup does not count as the last one, because it can be a copy. */
  EpochState proposeState(int newEpoch) {
    return EpochState.newBuilder()
        .addAllOrigins(origins.stream().map(Origin::toMessage).toList())
        .addOrigins(
            EpochOrigin.newBuilder()
                .setEpoch(newEpoch)
                .setParentEpoch(epoch)
                .setTimestamp(Timestamps.parse(timestamp)))
        .build();
  }

  String formatSummary() {
    return "timestamp %s (%s), %d files, %d bytes"
        .formatted(
            timestamp,
            time != null
                ? time
                : Instant.ofEpochMilli(Timestamps.toUnixMillis(Timestamps.parse(timestamp))),
            files.size(),
            files.stream().mapToLong(PageFile::byteCount).sum());
  }

  /** Returns a line as sha256sum prints it. */
  private static String formatChecksum(Path file) throws IOException {
    return HexFormat.of().formatHex(Hashes.createSha256().digest(Files.readAllBytes(file)))
        + "  "
        + FILE_NAME
        + "\n";
  }
}
