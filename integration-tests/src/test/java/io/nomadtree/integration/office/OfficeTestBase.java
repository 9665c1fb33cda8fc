package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A small tree across shards, on the cluster that the tests of the device command share. */
@ExtendWith(ClusterTestBase.ClusterStarter.class)
@Timeout(120)
abstract class OfficeTestBase {
  static final Duration SYNC_TIMEOUT = Duration.ofSeconds(60);

  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  final String testName = "office" + TEST_COUNT.incrementAndGet();
  final String topPath = "/" + testName;
  final LocalCluster cluster = ClusterTestBase.getSharedCluster();
  private final List<Device> devices = new ArrayList<>();
  ApiCaller admin;

  /** May write {@code ~/west} alone. */
  ApiCaller west;

  /** The commit timestamp of the tree. */
  String start;

  @BeforeEach
  void createTree() throws IOException {
    admin = new ApiCaller(cluster.getUrls().getFirst(), cluster.getAdministratorToken(), topPath);
    west =
        new ApiCaller(
            cluster.getUrls().getLast(), issueToken("west", Duration.ofHours(1)), topPath);
    start =
        admin.commit(
            formatInsert("/", testName, "{}"),
            formatInsert("~", "west", "{}"),
            formatInsert("~", "east", "{}"),
            formatInsert("~/west", "acme", "{'phone':'1','stock':10}"),
            formatInsert("~/east", "bolt", "{'secret':'hidden'}"));
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(Device::close);
  }

  /** The token's subject is the test's name and {@code territory}. */
  String issueToken(String territory, Duration lifetime) {
    List<String> paths = List.of(topPath + "/" + territory);
    return cluster
        .getTokenIssuer()
        .issueToken(
            new Principal(testName + territory, false, List.of(), paths, List.of()), lifetime);
  }

  /** Returns a device that has synced what the token of {@code caller} may read. */
  Device openDevice(ApiCaller caller) {
    Device device =
        Device.open(new MemoryStore(), ClientOptions.of(cluster.getUrls(), caller.token()));
    devices.add(device);
    device.subscribe(topPath);
    assertThat(device.sync(SYNC_TIMEOUT).isComplete()).isTrue();
    return device;
  }

  /** Runs a command on the shared cluster, and returns the JSON lines that it prints. */
  static List<JsonNode> runCommand(Object... arguments) {
    Object[] all =
        Stream.concat(
                Stream.of(arguments), Stream.of("--cluster", ClusterTestBase.getSharedDirectory()))
            .toArray();
    return CommandResult.runCommand(all).assertSuccess().lines().map(ApiCaller::parse).toList();
  }

  static String formatInsert(String parent, String name, String fields) {
    return "{'op':'insert','parent':'%s','name':'%s','fields':%s,'placement':'spread'}"
        .formatted(parent, name, fields);
  }

  static String formatSet(String node, String field, Object value) {
    return "{'op':'set','node':'%s','field':'%s','value':%s}".formatted(node, field, value);
  }

  static String formatMove(String node, String parent) {
    return "{'op':'move','node':'%s','parent':'%s'}".formatted(node, parent);
  }

  static void assertFails(ThrowingCallable request, String... expectedParts) {
    assertThatThrownBy(request)
        .isInstanceOf(NomadtreeException.class)
        .hasMessageContainingAll(expectedParts);
  }

  /** The test's timeout bounds the wait. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
