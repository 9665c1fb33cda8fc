package io.nomadtree.cli;

import io.nomadtree.server.objectstore.ObjectStoreLocation;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that an archive at {@code s3://BUCKET/PREFIX} needs. */
public class S3Options {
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

  /** Throws if {@code location} is a directory and an option is set, or is on S3 and lacks one. */
  public final ObjectStoreLocation createLocation(String location) {
    return new ObjectStoreLocation(location, s3Endpoint, s3Region, s3CredentialsFile);
  }
}
