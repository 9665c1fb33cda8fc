package io.nomadtree.server.objectstore;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Where an object store is, as a configuration or a command line gives it.
 *
 * @param location a directory, or {@code s3://BUCKET/PREFIX}
 * @param s3Endpoint the URL of the S3 server. It has no default
 * @param s3Region the region that requests are signed for, by default {@code us-east-1}
 * @param s3CredentialsFile a JSON file with {@code accessKeyId} and {@code secretAccessKey}
 */
public record ObjectStoreLocation(
    String location,
    @Nullable URI s3Endpoint,
    @Nullable String s3Region,
    @Nullable Path s3CredentialsFile) {
  private static final String S3_SCHEME = "s3://";
  private static final String DEFAULT_REGION = "us-east-1";

  /** Throws {@code IllegalArgumentException} if the values do not fit together. */
  public ObjectStoreLocation {
    if (location.startsWith(S3_SCHEME)) {
      if (s3Endpoint == null || s3CredentialsFile == null) {
        throw new IllegalArgumentException(
            "location " + location + " needs an S3 endpoint and an S3 credentials file");
      }
      if (s3Endpoint.getHost() == null || !s3Endpoint.toString().matches("https?://.*")) {
        throw new IllegalArgumentException(
            "S3 endpoint " + s3Endpoint + " is not a URL with http:// or https://");
      }
      if (!location.matches("s3://[^/]+(/[^/]+)*/?")) {
        throw new IllegalArgumentException("location " + location + " is not s3://BUCKET/PREFIX");
      }
    } else if (location.isBlank() || location.contains("://")) {
      throw new IllegalArgumentException(
          "location '" + location + "' is neither a directory nor s3://BUCKET/PREFIX");
    } else if (s3Endpoint != null || s3Region != null || s3CredentialsFile != null) {
      throw new IllegalArgumentException(
          "location " + location + " is a directory, and takes no S3 settings");
    }
  }

  public static ObjectStoreLocation ofDirectory(Path directory) {
    return new ObjectStoreLocation(directory.toString(), null, null, null);
  }

  @JsonIgnore
  public boolean isS3() {
    return location.startsWith(S3_SCHEME);
  }

  /** Sends no request. {@code executor} encrypts and decrypts with {@code key}. */
  public ObjectStore openStore(ClusterKey key, Executor executor) throws IOException {
    return openStore(key, executor, new MountGuard(/* recordFile= */ null));
  }

  /** As {@link #openStore(ClusterKey, Executor)}. {@code mountGuard} applies to a directory. */
  public ObjectStore openStore(ClusterKey key, Executor executor, MountGuard mountGuard)
      throws IOException {
    return new EncryptedObjectStore(openUnencrypted(mountGuard), key, executor);
  }

  /** Opens the objects as they are stored. It sends no request. */
  public ObjectStore openUnencrypted(MountGuard mountGuard) throws IOException {
    return s3Endpoint != null && s3CredentialsFile != null
        ? new S3ObjectStore(
            location.substring(S3_SCHEME.length()),
            s3Endpoint,
            Objects.requireNonNullElse(s3Region, DEFAULT_REGION),
            S3Credentials.read(s3CredentialsFile))
        : new DirectoryObjectStore(Path.of(location), mountGuard, DurableFiles::syncDirectory);
  }
}
