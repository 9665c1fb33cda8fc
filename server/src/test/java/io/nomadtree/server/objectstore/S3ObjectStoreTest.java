package io.nomadtree.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.rpc.Futures;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Tag("slow")
class S3ObjectStoreTest extends ObjectStoreContract {
  @TempDir static Path directory;
  private static S3Server server;

  @BeforeAll
  static void startServer() throws IOException, InterruptedException {
    server = new S3Server(directory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Override
  ObjectStore openEmptyStore() {
    return server.openStore("clusters/" + UUID.randomUUID());
  }

  @Test
  void namesMissingBucketAsCause() throws IOException {
    ObjectStoreLocation valid = server.getLocation("");
    assertReadFails(
        new ObjectStoreLocation("s3://other", valid.s3Endpoint(), null, valid.s3CredentialsFile()),
        "bucket does not exist");
  }

  @Test
  void namesWrongSecretAsCause() throws IOException {
    assertReadFails(
        createLocation("{\"accessKeyId\": \"test-key\", \"secretAccessKey\": \"wrong\"}"),
        "signature");
  }

  @Test
  void keepsSecretOutOfParseError() throws IOException {
    ObjectStoreLocation location = createLocation("{\"secretAccessKey\": unquoted}");
    assertThatThrownBy(() -> location.openStore(ClusterKey.generate(), Runnable::run))
        .hasMessageContaining("must be a JSON object")
        .hasMessageNotContaining("unquoted")
        .hasNoCause();
  }

  @Test
  void hasNoDefaultEndpointOrCredentials() {
    URI endpoint = server.getLocation("").s3Endpoint();
    assertThatThrownBy(() -> new ObjectStoreLocation("s3://a", null, null, directory))
        .hasMessageContaining("needs an S3 endpoint");
    assertThatThrownBy(() -> new ObjectStoreLocation("s3://a", endpoint, null, null))
        .hasMessageContaining("an S3 credentials file");
  }

  private static ObjectStoreLocation createLocation(String credentials) throws IOException {
    ObjectStoreLocation valid = server.getLocation("");
    Path file = Files.writeString(directory.resolve("other.json"), credentials);
    return new ObjectStoreLocation(valid.location(), valid.s3Endpoint(), null, file);
  }

  private static void assertReadFails(ObjectStoreLocation location, String message)
      throws IOException {
    try (ObjectStore other = location.openStore(ClusterKey.generate(), Runnable::run)) {
      assertThatThrownBy(other.getObject("a")::join).hasMessageContaining(message);
    }
  }

  @Test
  void listsObjectsBehindMoreDeleteMarkersThanOneReplyHolds() {
    try (S3ObjectStore versioned = server.openVersionedStore("versioned")) {
      List<String> names = IntStream.range(1000, 2300).mapToObj(i -> "a/b/" + i).toList();
      Futures.collect(names.stream().map(name -> versioned.putObject(name, FIRST)).toList()).join();
      Futures.collect(names.subList(0, 1200).stream().map(versioned::deleteObject).toList()).join();

      assertThat(versioned.listDirectory("a/b/").join()).isEqualTo(names.subList(1200, 1300));
      assertThat(versioned.listDirectory("a/").join()).containsExactly("a/b/");
      assertThat(versioned.listDirectory("").join()).containsExactly("a/");
      assertThat(versioned.keepsVersions().join()).isTrue();
    }
  }
}
