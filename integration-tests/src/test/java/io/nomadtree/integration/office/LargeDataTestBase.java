package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with small heaps for each class, and a device and a top-level node for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
abstract class LargeDataTestBase {
  static final Duration SYNC_TIMEOUT = Duration.ofMinutes(3);
  static final int PHOTO_BYTES = 1_000_000;

  private final List<Device> devices = new ArrayList<>();
  Path directory;
  LocalCluster cluster;
  ApiCaller admin;

  /** It carries {@link #top} alone. */
  Device device;

  String topPath;
  NodeId top;

  abstract LocalClusterOptions getOptions();

  static LocalClusterOptions createOptions(int heapMegabytes) {
    return LocalClusterOptions.createDefault()
        .withJvmOptions(
            List.of(
                "-Xms" + heapMegabytes + "m",
                "-Xmx" + heapMegabytes + "m",
                "-XX:TieredStopAtLevel=4",
                "-XX:ActiveProcessorCount=4"));
  }

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    cluster = LocalCluster.start(directory.resolve("cluster"), getOptions());
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTopNode() throws IOException {
    topPath = "/" + UUID.randomUUID();
    admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), topPath);
    admin.commit(OfficeTestBase.formatInsert("/", topPath.substring(1), "{}"));
    top = NodeId.parse(admin.getId("~"));
    device = openDevice(0);
  }

  @AfterEach
  void checkNodesRun() throws IOException {
    closeDevices();
    for (int nodeId : cluster.getNodeIds()) {
      assertThat(cluster.isRunning(nodeId)).as("node %d runs", nodeId).isTrue();
    }
  }

  void closeDevices() {
    devices.forEach(Device::close);
    devices.clear();
  }

  /** Returns a device that has synced {@code depth} levels below {@link #top}. */
  Device openDevice(int depth) {
    Principal rep = new Principal("rep", false, List.of(), List.of(topPath), List.of());
    String token = cluster.getTokenIssuer().issueToken(rep, Duration.ofHours(1));
    Device opened = Device.open(new MemoryStore(), ClientOptions.of(cluster.getUrls(), token));
    devices.add(opened);
    opened.subscribe(List.of(Subscription.newBuilder().setPath(topPath).setDepth(depth).build()));
    syncDevice(opened);
    return opened;
  }

  static void syncDevice(Device synced) {
    SyncResult result = synced.sync(SYNC_TIMEOUT);
    assertThat(result.isComplete()).as("%s", result).isTrue();
  }

  static Verdict runTransaction(Device author, Consumer<TransactionBuilder> body) {
    TransactionId id = author.transact(body).id();
    syncDevice(author);
    return author.findVerdict(id);
  }

  /** Returns the commit timestamp. */
  static String commitTransaction(Device author, Consumer<TransactionBuilder> body) {
    Verdict verdict = runTransaction(author, body);
    assertThat(verdict.getStatus()).as("%s", verdict).isEqualTo(VerdictStatus.COMMITTED);
    return Timestamps.format(verdict.getTimestamp());
  }

  /** The texts differ only at their end, and are ordered as their indexes. */
  static String createPhoto(int index) {
    return "x".repeat(PHOTO_BYTES - 6) + "%06d".formatted(index);
  }

  void runCommand(Object... arguments) {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--cluster", directory.resolve("cluster")));
    CommandResult result = CommandResult.runCommand(all.toArray());
    assertThat(result.exitCode()).as("%s", result).isZero();
  }
}
