package io.nomadtree.integration.device;

import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two SQLite devices on a real cluster that all tests share. Each test has its own top-level node,
 * which requests write as a tilde.
 */
@ExtendWith(ClusterTestBase.ClusterStarter.class)
public abstract class ClusterTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();
  static SharedCluster shared;

  final String testName = "test" + TEST_COUNT.incrementAndGet();
  private final List<JsonDevice> devices = new ArrayList<>();
  JsonDevice office;
  JsonDevice rep;
  @TempDir Path directory;

  /** Every node has its own partition, so operations usually cross shards. */
  @BeforeEach
  void createTree() throws IOException {
    office = openDevice("office");
    office.execute("{'command':'subscribe','paths':['~']}");
    office.commit(
        formatInsert("/", testName, "{}"),
        formatInsert("~", "west", "{}"),
        formatInsert("~", "east", "{}"),
        formatInsert("~", "stock", "{'available':10,'price':10.50}"),
        formatInsert("~/west", "acme", "{'phone':'1','total':0,'hold':false}"),
        formatInsert("~/west", "bolt", "{'total':0}"));
    rep = openDevice("rep");
    rep.execute("{'command':'subscribe','paths':['~']}");
    rep.sync();
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(JsonDevice::close);
  }

  JsonDevice openDevice(String storeName) throws IOException {
    ClientOptions options =
        ClientOptions.of(shared.cluster().getUrls(), shared.cluster().getAdministratorToken());
    devices.add(new JsonDevice(Device.open(directory.resolve(storeName), options), "/" + testName));
    return devices.getLast();
  }

  public static LocalCluster getSharedCluster() {
    return shared.cluster();
  }

  public static Path getSharedDirectory() {
    return shared.directory();
  }

  static String formatInsert(String parent, String name, String fields) {
    return "{'op':'insert','parent':'%s','name':'%s','fields':%s,'placement':'spread'}"
        .formatted(parent, name, fields);
  }

  /** JUnit closes it after the last test. */
  record SharedCluster(Path directory, LocalCluster cluster) implements AutoCloseable {
    static SharedCluster start() {
      try {
        Path directory = Files.createTempDirectory("nomadtree-device-test");
        return new SharedCluster(
            directory,
            LocalCluster.start(directory, LocalClusterOptions.createDefault().withShardCount(6)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() throws IOException {
      cluster.close();
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  /** Starts the shared cluster before the first test class that needs it. */
  public static final class ClusterStarter implements BeforeAllCallback {
    @Override
    public void beforeAll(ExtensionContext context) {
      shared =
          context
              .getRoot()
              .getStore(ExtensionContext.Namespace.GLOBAL)
              .computeIfAbsent(
                  SharedCluster.class, _ -> SharedCluster.start(), SharedCluster.class);
    }
  }
}
