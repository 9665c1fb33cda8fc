package io.nomadtree.server.objectstore;

import com.google.protobuf.ByteString;
import io.nomadtree.server.node.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.core.exception.SdkException;

/** A SeaweedFS process on loopback, with one bucket. Its program {@code weed} is on the PATH. */
public final class S3Server implements AutoCloseable {
  private static final String BUCKET = "archive";
  private static final S3Credentials CREDENTIALS = new S3Credentials("test-key", "test-secret");
  private static final List<String> SERVICES = List.of("master", "volume", "filer", "s3");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Process process;
  private final URI endpoint;
  private final Path credentialsFile;

  /** Starts a server whose files are in {@code directory}, and returns once it stores objects. */
  public S3Server(Path directory) throws IOException, InterruptedException {
    credentialsFile =
        Files.writeString(
            directory.resolve("credentials.json"),
            "{\"accessKeyId\": \"%s\", \"secretAccessKey\": \"%s\"}"
                .formatted(CREDENTIALS.accessKeyId(), CREDENTIALS.secretAccessKey()));
    Files.writeString(
        directory.resolve("identities.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(CREDENTIALS.accessKeyId(), CREDENTIALS.secretAccessKey()));
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "-logtostderr",
                "server",
                "-dir=.",
                "-ip=" + Ports.LOOPBACK_HOST,
                "-ip.bind=" + Ports.LOOPBACK_HOST,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=64",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=identities.json",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0"));
    int basePort = Ports.findFreeBasePort(SERVICES.size());
    for (int i = 0; i < SERVICES.size(); i++) {
      command.add("-%s.port=%d".formatted(SERVICES.get(i), basePort + i));
      command.add(
          "-%s.port.grpc=%d".formatted(SERVICES.get(i), basePort + Ports.MAX_NODES_PER_HOST + i));
    }
    endpoint =
        URI.create("http://" + Ports.LOOPBACK_HOST + ":" + (basePort + SERVICES.indexOf("s3")));
    Path logFile = directory.resolve("weed.log");
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    waitUntilWritable(logFile);
  }

  public ObjectStoreLocation getLocation(String prefix) {
    return new ObjectStoreLocation(
        "s3://" + BUCKET + "/" + prefix, endpoint, null, credentialsFile);
  }

  /** Returns a store without encryption. */
  S3ObjectStore openStore(String prefix) {
    return new S3ObjectStore(BUCKET + "/" + prefix, endpoint, "us-east-1", CREDENTIALS);
  }

  /** Creates a bucket with versioning. */
  S3ObjectStore openVersionedStore(String bucket) {
    S3ObjectStore store = new S3ObjectStore(bucket, endpoint, "us-east-1", CREDENTIALS);
    store.getClient().createBucket(request -> request.bucket(bucket));
    store
        .getClient()
        .putBucketVersioning(
            request ->
                request
                    .bucket(bucket)
                    .versioningConfiguration(versioning -> versioning.status("Enabled")));
    return store;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void waitUntilWritable(Path logFile) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    try (S3ObjectStore store = openStore("")) {
      while (true) {
        try {
          if (store.getClient().listBuckets().buckets().isEmpty()) {
            store.getClient().createBucket(request -> request.bucket(BUCKET));
          }
          store.write("started", ByteString.copyFromUtf8("yes"), false);
          return;
        } catch (SdkException | IOException e) {
          if (!process.isAlive() || Instant.now().isAfter(deadline)) {
            close();
            throw new IOException("weed has not started: " + Files.readString(logFile), e);
          }
          Thread.sleep(100);
        }
      }
    }
  }
}
