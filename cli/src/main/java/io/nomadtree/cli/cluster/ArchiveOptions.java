package io.nomadtree.cli.cluster;

import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose a cluster's archive. A command includes them as a group. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ArchiveOptions {
  @Option(
      names = "--archive",
      required = true,
      paramLabel = "LOCATION",
      description =
          "Where the nodes archive every commit: a directory that all of them share,"
              + " s3://BUCKET/PREFIX, or none.")
  private String location;

  @Option(names = "--s3-endpoint", paramLabel = "URL", description = "The S3 server.")
  private @Nullable URI s3Endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      description = "The region of the bucket (default: us-east-1).")
  private @Nullable String s3Region;

  @Option(
      names = "--s3-credentials",
      paramLabel = "FILE",
      description = "A JSON file with accessKeyId and secretAccessKey.")
  private @Nullable Path s3CredentialsFile;

  /** Returns null for {@code none}, and a directory as an absolute path. */
  @Nullable ObjectStoreLocation getStoreLocation() {
    ObjectStoreLocation store =
        new ObjectStoreLocation(location, s3Endpoint, s3Region, s3CredentialsFile);
    if (location.equals(ArchiveSettings.NO_LOCATION)) {
      return null;
    }
    return store.isS3()
        ? store
        : ObjectStoreLocation.ofDirectory(Path.of(location).toAbsolutePath().normalize());
  }
}
