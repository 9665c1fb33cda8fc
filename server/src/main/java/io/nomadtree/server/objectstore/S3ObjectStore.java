package io.nomadtree.server.objectstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Objects below a prefix of an S3 bucket. The client contacts only the given endpoint: each setting
 * that the SDK would otherwise take from the environment, a profile or the instance metadata
 * service is explicit.
 */
final class S3ObjectStore extends BlockingObjectStore {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

  /** A blocked write to a socket has no timeout of its own. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  private final S3Client client;
  private final String bucket;
  private final String prefix;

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
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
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
  List<String> list(String directory) throws IOException {
    ListObjectsV2Request request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(prefix + directory)
            .delimiter("/")
            .build();
    return sendRequest(
        () -> {
          List<String> keys = new ArrayList<>();
          for (ListObjectsV2Response page : client.listObjectsV2Paginator(request)) {
            page.contents().forEach(object -> keys.add(object.key()));
            page.commonPrefixes().stream()
                .map(CommonPrefix::prefix)
                .filter(this::hasObjects)
                .forEach(keys::add);
          }
          // Consoles mark a directory with an object of its own name.
          keys.remove(request.prefix());
          return keys.stream().map(key -> key.substring(prefix.length())).toList();
        });
  }

  /** A server with real directories also lists the empty ones. */
  private boolean hasObjects(String keyPrefix) {
    return client
        .listObjectsV2(request -> request.bucket(bucket).prefix(keyPrefix).maxKeys(1))
        .hasContents();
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
