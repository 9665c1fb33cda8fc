package io.nomadtree.server.objectstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetBucketVersioningResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Objects below a prefix of an S3 bucket. The client contacts only the given endpoint: each setting
 * that the SDK would otherwise take from the environment, a profile or the instance metadata
 * service is explicit.
 */
final class S3ObjectStore extends BlockingObjectStore {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

  /** A blocked write to a socket has no timeout of its own. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  /** A restore sends millions of requests, and fails with the first that runs out of attempts. */
  private static final int MAX_ATTEMPTS = 12;

  private static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(20), Duration.ofSeconds(1));

  private static final Duration VERSIONING_CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final Set<Integer> UNSUPPORTED_STATUS_CODES =
      Set.of(
          HttpURLConnection.HTTP_FORBIDDEN,
          HttpURLConnection.HTTP_NOT_FOUND,
          HttpURLConnection.HTTP_BAD_METHOD,
          HttpURLConnection.HTTP_NOT_IMPLEMENTED);

  private final S3Client client;
  private final String bucket;
  private final String prefix;
  private volatile boolean hasVersioning;
  private volatile long nextVersioningCheckNanos = System.nanoTime();

  /** {@code path} is the bucket's name, optionally with a slash and a prefix. */
  S3ObjectStore(String path, URI endpoint, String region, S3Credentials credentials) {
    super("s3://" + path + " at " + endpoint);
    String directory = path.endsWith("/") ? path : path + "/";
    bucket = directory.substring(0, directory.indexOf('/'));
    prefix = directory.substring(bucket.length() + 1);
    client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.of(region))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(
                        credentials.accessKeyId(), credentials.secretAccessKey())))
            .defaultsMode(DefaultsMode.STANDARD)
            .overrideConfiguration(
                configuration ->
                    configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallTimeout(REQUEST_TIMEOUT)
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPTS)
                                .backoffStrategy(BACKOFF)
                                .throttlingBackoffStrategy(BACKOFF)
                                .circuitBreakerEnabled(false)
                                .build()))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(CONNECTION_TIMEOUT)
                    .socketTimeout(READ_TIMEOUT)
                    .proxyConfiguration(
                        proxy ->
                            proxy
                                .useSystemPropertyValues(false)
                                .useEnvironmentVariablesValues(false)))
            // Not every compatible server has these extensions. The encryption detects damage.
            .serviceConfiguration(
                service ->
                    service
                        .pathStyleAccessEnabled(true)
                        .chunkedEncodingEnabled(false)
                        .expectContinueEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .build();
  }

  /** For a test, which has to create the bucket. */
  S3Client getClient() {
    return client;
  }

  @Override
  boolean write(String name, ByteString content, boolean onlyIfAbsent) throws IOException {
    PutObjectRequest.Builder request = PutObjectRequest.builder().bucket(bucket).key(prefix + name);
    if (onlyIfAbsent) {
      request.ifNoneMatch("*");
    }
    RequestBody body =
        RequestBody.fromContentProvider(
            content::newInput, content.size(), "application/octet-stream");
    return sendRequest(
        () -> {
          try {
            client.putObject(request.build(), body);
            return true;
          } catch (S3Exception e) {
            if (onlyIfAbsent && e.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
              return false;
            }
            throw e;
          }
        });
  }

  @Override
  Optional<ByteString> read(String name) throws IOException {
    return sendRequest(
        () -> {
          try {
            return Optional.of(
                UnsafeByteOperations.unsafeWrap(
                    client
                        .getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name))
                        .asByteArrayUnsafe()));
          } catch (NoSuchKeyException e) {
            return Optional.empty();
          }
        });
  }

  @Override
  boolean exists(String name) throws IOException {
    return sendRequest(
        () -> {
          try {
            client.headObject(request -> request.bucket(bucket).key(prefix + name));
            return true;
          } catch (NoSuchKeyException e) {
            return false;
          }
        });
  }

  @Override
  List<String> list(String directory) throws IOException {
    return sendRequest(
        () -> listKeys(prefix + directory).map(key -> key.substring(prefix.length())).toList());
  }

  /**
   * Returns a lazy stream. Any page can be short or empty. SeaweedFS counts the delete markers of a
   * versioned bucket against a page, and then calls it the last. Its listing of versions is whole.
   */
  private Stream<String> listKeys(String keyPrefix) {
    Stream<String> keys =
        client
            .listObjectsV2Paginator(
                request -> request.bucket(bucket).prefix(keyPrefix).delimiter("/"))
            .stream()
            .flatMap(
                page ->
                    Stream.concat(
                        page.contents().stream().map(S3Object::key),
                        page.commonPrefixes().stream()
                            .map(CommonPrefix::prefix)
                            .filter(this::hasObjects)));
    return Stream.concat(
            keys,
            Stream.of(keyPrefix).filter(_ -> hasVersioning()).flatMap(this::listLatestVersions))
        // Consoles mark a directory with an object of its own name.
        .filter(key -> !key.equals(keyPrefix))
        .distinct();
  }

  private Stream<String> listLatestVersions(String keyPrefix) {
    return sendIfSupported(
            () ->
                client
                    .listObjectVersionsPaginator(
                        request -> request.bucket(bucket).prefix(keyPrefix).delimiter("/"))
                    .versions()
                    .stream()
                    .filter(version -> Boolean.TRUE.equals(version.isLatest()))
                    .map(ObjectVersion::key)
                    .toList())
        .stream()
        .flatMap(List::stream);
  }

  @Override
  public CompletableFuture<Boolean> keepsVersions() {
    return submitRequest("read the versioning", this::hasVersioning);
  }

  /** A bucket that has had versioning keeps its versions. */
  private boolean hasVersioning() {
    if (!hasVersioning && System.nanoTime() - nextVersioningCheckNanos >= 0) {
      hasVersioning =
          sendIfSupported(() -> client.getBucketVersioning(request -> request.bucket(bucket)))
              .map(GetBucketVersioningResponse::statusAsString)
              .filter(status -> !status.isEmpty())
              .isPresent();
      nextVersioningCheckNanos = System.nanoTime() + VERSIONING_CHECK_INTERVAL.toNanos();
    }
    return hasVersioning;
  }

  /** Returns an empty result if the server lacks the request, or the credentials the permission. */
  private static <T> Optional<T> sendIfSupported(Supplier<T> request) {
    try {
      return Optional.of(request.get());
    } catch (S3Exception e) {
      if (UNSUPPORTED_STATUS_CODES.contains(e.statusCode())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /**
   * A server with real directories also lists the empty ones. A page of one key answers quickly,
   * but an empty one proves nothing.
   */
  private boolean hasObjects(String keyPrefix) {
    return !client
            .listObjectsV2(request -> request.bucket(bucket).prefix(keyPrefix).maxKeys(1))
            .contents()
            .isEmpty()
        || listKeys(keyPrefix).findFirst().isPresent();
  }

  @Override
  void delete(String name) throws IOException {
    sendRequest(() -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  @Override
  public void close() {
    super.close();
    client.close();
  }

  private static <T> T sendRequest(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
