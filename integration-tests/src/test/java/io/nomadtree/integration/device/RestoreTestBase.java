package io.nomadtree.integration.device;

import io.nomadtree.client.Device;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that a test backs up, destroys and replaces, with devices that follow it. */
abstract class RestoreTestBase {
  private final List<JsonDevice> devices = new ArrayList<>();
  private final ClientOptions defaults = ClientOptions.of(List.of("http://127.0.0.1"), "");
  private int clusterCount;

  @TempDir Path directory;
  volatile LocalCluster cluster;
  Path clusterDirectory;

  /** Applies to the clusters that start later. Backups count only without an archive. */
  boolean hasArchive = true;

  @AfterEach
  void closeAll() throws IOException {
    devices.forEach(JsonDevice::close);
    cluster.close();
  }

  static LocalClusterOptions createLayout(int nodeCount, int shardCount) {
    return LocalClusterOptions.createDefault()
        .withNodeCount(nodeCount)
        .withShardCount(shardCount)
        .withJvmOptions(List.of("-XX:TieredStopAtLevel=1"));
  }

  void startCluster(LocalClusterOptions layout, ClusterOrigin origin) throws IOException {
    clusterDirectory = directory.resolve("cluster-" + ++clusterCount);
    cluster =
        LocalCluster.start(
            clusterDirectory, layout, hasArchive ? origin : origin.withArchive(null));
  }

  Path createBackup(String name) {
    Path backup = directory.resolve(name);
    CommandResult.runCommand("backup", backup, "--cluster", clusterDirectory).assertSuccess();
    return backup;
  }

  /** Kills the cluster, and starts one with the same keys that awaits a restore. */
  void replaceCluster(LocalClusterOptions layout) throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      cluster.killNode(nodeId);
    }
    cluster.close();
    startCluster(layout, new ClusterOrigin(true, clusterDirectory));
  }

  CommandResult runRestore(Path backup) {
    return CommandResult.runCommand("restore", backup, "--cluster", clusterDirectory);
  }

  void restoreCluster(Path backup, LocalClusterOptions layout) throws IOException {
    replaceCluster(layout);
    runRestore(backup).assertSuccess();
  }

  /** Keeps the current cluster's token, and follows the URLs of its replacements. */
  ClientOptions createOptions(Principal principal) {
    String token = cluster.getTokenIssuer().issueToken(principal, Duration.ofHours(1));
    return new ClientOptions(
        () -> cluster.getUrls(),
        () -> token,
        defaults.connection(),
        defaults.clock(),
        defaults.random());
  }

  ServerClient createServerClient() {
    return new ServerClient(createOptions(Principal.createAdministrator("admin")));
  }

  /** Returns a synced device that carries and may write the whole tree. */
  JsonDevice openDevice(String subject) {
    return openDevice(subject, "/");
  }

  /** Returns a synced device that carries and may write the subtree at {@code path}. */
  JsonDevice openDevice(String subject, String path) {
    Principal principal = new Principal(subject, false, List.of(), List.of(path), List.of());
    JsonDevice device =
        new JsonDevice(Device.open(directory.resolve(subject), createOptions(principal)), "");
    devices.add(device);
    device.execute("{'command':'subscribe','paths':['/']}");
    device.sync();
    return device;
  }
}
