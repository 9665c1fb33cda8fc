package io.nomadtree.integration.device;

import static io.nomadtree.integration.device.ClusterTestBase.formatInsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a device uploads and downloads in its first sync after a restore. */
class RestoreContinuationTest extends RestoreTestBase {
  private static final int CATALOG_BYTES = 100_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void downloadsOnlyChangesFromACursorAtOrBelowTheCut(boolean isFromArchive) throws Exception {
    hasArchive = isFromArchive;
    startCluster(createLayout(1, 3), ClusterOrigin.EMPTY);
    JsonDevice office = openDevice("office");
    byte[] catalog = new byte[CATALOG_BYTES];
    new Random(1).nextBytes(catalog);
    office.commit(
        formatInsert("/", "catalog", "{'text':'%s'}".formatted(HexFormat.of().formatHex(catalog))),
        formatInsert("/", "acme", "{'total':0}"),
        formatInsert("/", "closed", "{}"));
    CountingConnection earlyTraffic = new CountingConnection();
    CountingConnection lateTraffic = new CountingConnection();
    try (JsonDevice early = openCountedDevice("early", earlyTraffic);
        JsonDevice late = openCountedDevice("late", lateTraffic)) {
      early.commit(formatAdd(1));
      late.commit(formatAdd(10));
      JsonNode lastKept =
          office.commit("{'op':'delete','node':'/closed'}", formatInsert("/acme", "kept", "{}"));
      Path source = isFromArchive ? clusterDirectory.resolve("archive") : createBackup("backup");
      early.transact(formatAdd(100));
      early.execute("{'command':'sync','uploadOnly':true}");
      office.commit(formatInsert("/acme", "lost", "{}"));
      late.sync();

      if (isFromArchive) {
        restoreArchive(source, lastKept.get("commitTimestamp").asText());
      } else {
        restoreCluster(source, createLayout(1, 2));
      }
      earlyTraffic.reset();
      lateTraffic.reset();
      early.syncCommit();
      late.sync();

      for (JsonDevice device : List.of(early, late)) {
        assertThat(device.getChildNames("/")).containsExactly("acme", "catalog");
        assertThat(device.getChildNames("/acme")).containsExactly("kept");
        assertThat(device.getField("/acme", "total")).isEqualTo("111");
      }
      assertThat(earlyTraffic.transactionCount).isEqualTo(1);
      assertThat(earlyTraffic.chunkBytes).isLessThan(CATALOG_BYTES / 10);
      assertThat(lateTraffic.transactionCount).isZero();
      assertThat(lateTraffic.chunkBytes).isGreaterThan(CATALOG_BYTES);
    }
  }

  private void restoreArchive(Path archive, String cut) throws Exception {
    // Its reply waits for the archive.
    String request = "{'idempotencyKey':'k','operations':[{'op':'insert','parent':'/'}]}";
    new JsonClient(cluster.getEndpoint())
        .post("/v1/transact", JsonDevice.parse(request.replace('\'', '"')));
    replaceCluster(createLayout(1, 2));
    CommandResult.runCommand("restore", archive, "--at", cut, "--cluster", clusterDirectory)
        .assertSuccess();
  }

  private JsonDevice openCountedDevice(String subject, Connection connection) {
    ClientOptions options =
        createOptions(Principal.createAdministrator(subject)).withConnection(connection);
    JsonDevice device = new JsonDevice(Device.open(directory.resolve(subject), options), "");
    device.device().subscribe("/");
    device.sync();
    return device;
  }

  private static String formatAdd(int delta) {
    return "{'op':'add','node':'/acme','field':'total','delta':%d}".formatted(delta);
  }

  private static final class CountingConnection implements Connection {
    private final Connection delegate = ClientOptions.of(List.of(), "").connection();
    int transactionCount;
    long chunkBytes;

    void reset() {
      transactionCount = 0;
      chunkBytes = 0;
    }

    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
        throws IOException {
      delegate.sync(
          call,
          request,
          frame -> {
            transactionCount += frame.getVerdicts().getVerdictsCount();
            chunkBytes += frame.getChunk().size();
            frameConsumer.accept(frame);
          });
    }

    @Override
    public <T extends Message> T send(
        Call call, String path, Message request, Parser<T> replyParser) throws IOException {
      return delegate.send(call, path, request, replyParser);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
