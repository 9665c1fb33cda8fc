package io.nomadtree.cli.cluster;

import io.nomadtree.cli.S3Options;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose a cluster's archive. A command includes them as a group. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ArchiveOptions extends S3Options {
  @Option(
      names = "--archive",
      required = true,
      paramLabel = "LOCATION",
      description =
          "Where the nodes archive every commit: a directory that all of them share,"
              + " s3://BUCKET/PREFIX, or none.")
  private String location;

  /** Returns null for {@code none}, and a directory as an absolute path. */
  @Nullable ObjectStoreLocation getStoreLocation() {
    ObjectStoreLocation store = createLocation(location);
    if (location.equals(ArchiveSettings.NO_LOCATION)) {
      return null;
    }
    return store.isS3()
        ? store
        : ObjectStoreLocation.ofDirectory(Path.of(location).toAbsolutePath().normalize());
  }
}
