package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.nomadtree.core.Limits;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that request large pages and do not read them. */
class StalledReaderTest extends LargeDataTestBase {
  private static final int READER_COUNT = 100;

  @Override
  LocalClusterOptions getOptions() {
    return createOptions(640).withNodeCount(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/sync", "/v1/read"})
  void stalledReadersKeepNoSmallSyncOut(String route) throws Exception {
    Random random = new Random(1);
    Map<String, String> photos = new TreeMap<>();
    for (int index = 0; index < 12; index++) {
      byte[] photo = new byte[PHOTO_BYTES * 3 / 4];
      random.nextBytes(photo);
      photos.put("photo" + index, Base64.getEncoder().encodeToString(photo));
    }
    commitTransaction(device, transaction -> transaction.insert(top, "album", photos));
    List<HttpURLConnection> connections = new ArrayList<>();
    int servedCount = 0;
    try {
      for (int index = 1; index <= READER_COUNT; index++) {
        connections.add(sendRequest(route, index));
        servedCount += hasLargeReply(connections.getLast()) ? 1 : 0;
      }

      assertThat(servedCount).isPositive();
      assertThat(servedCount < READER_COUNT || isTruncated(connections.getFirst()))
          .as("a reader was refused or evicted")
          .isTrue();
      commitTransaction(openDevice(0), transaction -> transaction.set(top, "phone", "1"));
    } finally {
      connections.forEach(HttpURLConnection::disconnect);
    }
    assertThat(
            openDevice(1).<Integer>read(tree -> tree.findNode(topPath + "/album").fields().size()))
        .isEqualTo(photos.size());
  }

  /** Each {@code index} has another scope, so that no pages are shared. */
  private HttpURLConnection sendRequest(String route, int index) throws IOException {
    Message body =
        route.equals("/v1/read")
            ? ReadRequest.newBuilder().setPath(topPath).build()
            : SyncRequest.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setHomeKey(index)
                .addSubscriptions(Subscription.newBuilder().setPath(topPath).setDepth(index))
                .build();
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(admin.url() + route).toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + admin.token());
    connection.setRequestProperty("Content-Type", "application/x-protobuf");
    connection.setRequestProperty("Connection", "close");
    connection.setDoOutput(true);
    body.writeTo(connection.getOutputStream());
    return connection;
  }

  private static boolean isTruncated(HttpURLConnection connection) {
    try {
      connection.getInputStream().transferTo(OutputStream.nullOutputStream());
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private static boolean hasLargeReply(HttpURLConnection connection) throws IOException {
    int byteCount = 16 << 10;
    return connection.getResponseCode() == 200
        && connection.getInputStream().readNBytes(byteCount).length == byteCount;
  }
}
