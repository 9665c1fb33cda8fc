package io.nomadtree.server.node;

import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.auth.TokenIssuer;
import io.nomadtree.server.network.CertificateAuthority;
import io.nomadtree.server.network.ListenException;
import io.nomadtree.server.network.TlsFiles;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.runtime.SystemEnvironment;
import io.nomadtree.server.storage.SharedMemoryMarker;
import io.nomadtree.server.warmup.SampleConnection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Three small nodes inside this process, on ephemeral loopback ports. They have their own identity
 * and keys, so they cannot exchange a message with any other cluster.
 */
final class ScratchCluster implements AutoCloseable {
  private static final int NODE_COUNT = 3;
  private static final int MAX_START_COUNT = 5;
  private static final String HOST = "127.0.0.1";
  private static final NodeTuning TUNING = new NodeTuning(null, null, 64, 64, null);

  private final Path directory;
  private final ClusterKey key = ClusterKey.generate();
  private final @Nullable Path caFile;
  private ClusterLayout layout;
  private final Map<Integer, NodeConfiguration> configurationsByNodeId = new TreeMap<>();
  private final Map<Integer, Node> nodesById = new TreeMap<>();

  /** Only {@link #startNodes} writes to {@code directory}. */
  ScratchCluster(Path directory, boolean usesTls) throws IOException {
    this.directory = directory;
    caFile = usesTls ? directory.resolve("ca.pem") : null;
    layout = createLayout();
  }

  ClusterLayout getLayout() {
    return layout;
  }

  /** {@code failureHandler} gets the failures that would halt the process of a real node. */
  void startNodes(Consumer<Throwable> failureHandler) throws IOException {
    for (int startCount = 1; ; startCount++) {
      try {
        startLayout(failureHandler);
        return;
      } catch (ListenException e) {
        // Any socket on this machine can take an ephemeral port before its node listens on it.
        if (startCount == MAX_START_COUNT) {
          throw e;
        }
        close();
        DurableFiles.deleteRecursively(directory);
        layout = createLayout();
      }
    }
  }

  private void startLayout(Consumer<Throwable> failureHandler) throws IOException {
    DurableFiles.createPrivateDirectory(directory);
    Path keyFile = directory.resolve("cluster.key");
    key.write(keyFile);
    ArchiveConfiguration archive = createArchive();
    CertificateAuthority authority = caFile == null ? null : new CertificateAuthority();
    for (int nodeId : layout.listNodeIds()) {
      TlsFiles tls = null;
      if (authority != null && caFile != null) {
        tls =
            new TlsFiles(
                directory.resolve(nodeId + ".pem"), directory.resolve(nodeId + ".key"), caFile);
        authority.writeNodeFiles(nodeId, HOST, tls);
      }
      Path dataDirectory = directory.resolve("node-" + nodeId);
      NodeConfiguration configuration =
          new NodeConfiguration(
              nodeId,
              layout,
              null,
              null,
              null,
              dataDirectory,
              null,
              keyFile,
              tls,
              null,
              null,
              null,
              TUNING,
              archive,
              false);
      configurationsByNodeId.put(nodeId, configuration);
      startNode(nodeId, failureHandler);
    }
  }

  void startNode(int nodeId, Consumer<Throwable> failureHandler) throws IOException {
    nodesById.put(
        nodeId,
        Node.start(
            Objects.requireNonNull(configurationsByNodeId.get(nodeId)),
            new SystemEnvironment(failureHandler),
            SharedMemoryMarker::createPrivate,
            /* foundsCluster= */ true));
  }

  void stopNode(int nodeId) {
    Objects.requireNonNull(nodesById.remove(nodeId)).close();
  }

  private ArchiveConfiguration createArchive() throws IOException {
    ClusterKey.generate().write(directory.resolve(ArchiveConfiguration.KEY_FILE));
    Path archiveDirectory = Files.createDirectory(directory.resolve("archive"));
    return ArchiveConfiguration.NONE
        .withStoreLocation(ObjectStoreLocation.ofDirectory(archiveDirectory))
        .resolvePaths(directory);
  }

  boolean isServing() {
    return nodesById.values().stream()
            .flatMap(node -> node.getStatus().getReplicasList().stream())
            .filter(ReplicaStatus::getServing)
            .count()
        >= layout.shardCount();
  }

  SampleConnection openConnection() {
    return new SampleConnection(
        layout.nodes().stream().map(member -> member.formatUrl(caFile != null)).toList(), caFile);
  }

  TokenIssuer createTokenIssuer() {
    return new TokenIssuer(key);
  }

  /** Stops the nodes, and leaves their files. */
  @Override
  public void close() {
    nodesById.values().forEach(Node::close);
    nodesById.clear();
  }

  private static ClusterLayout createLayout() throws IOException {
    return new ClusterLayout(UUID.randomUUID().toString(), NODE_COUNT, NODE_COUNT, createMembers());
  }

  private static List<ClusterLayout.Member> createMembers() throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    try {
      List<ClusterLayout.Member> members = new ArrayList<>();
      for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
        members.add(
            new ClusterLayout.Member(
                nodeId, HOST, reservePort(sockets), reservePort(sockets), null));
      }
      return members;
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
  }

  private static int reservePort(List<ServerSocket> sockets) throws IOException {
    sockets.add(new ServerSocket(0, 1, InetAddress.ofLiteral(HOST)));
    return sockets.getLast().getLocalPort();
  }
}
