package io.nomadtree.server.replication;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.SystemEnvironment;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.storage.FileStorageEngine;
import io.nomadtree.server.storage.SharedMemoryMarker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One group on real threads, RocksDB and sync markers, with a transport inside the process. */
final class RocksCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final ReplicationOptions options;
  private final List<Integer> nodeIds;
  private final HistoryChecker checker = new HistoryChecker();
  private final Map<Integer, Node> nodesById = new ConcurrentHashMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final AtomicLong snapshotMessageCount = new AtomicLong();

  private final class Node implements Transport {
    final int nodeId;
    final Map<Channel, Receiver> receivers = new ConcurrentHashMap<>();
    final SystemEnvironment environment = new SystemEnvironment(failures::add);
    final FileStorageEngine engine;
    final CheckedReplica replica;

    Node(int nodeId) {
      this.nodeId = nodeId;
      engine = new FileStorageEngine(getDataDirectory(nodeId), 64 << 20, ShardKeys::isIdKey);
      SharedMemoryMarker marker = SharedMemoryMarker.open(getIdentity(nodeId));
      var replication =
          new RaftReplication(
              nodeId, environment, this, engine, marker, options, NodeMemory.createUnlimited());
      replica =
          new CheckedReplica(
              nodeId,
              1,
              Replication.createPlacement(nodeIds),
              environment.createScheduler("group"),
              replication,
              checker);
    }

    @Override
    public void send(int targetNodeId, Channel channel, ByteString message) {
      if (channel == Channel.SNAPSHOT) {
        snapshotMessageCount.incrementAndGet();
      }
      Node target = nodesById.get(targetNodeId);
      if (target != null) {
        target.receivers.get(channel).onMessage(nodeId, message);
      }
    }

    @Override
    public void setReceiver(Channel channel, Receiver receiver) {
      receivers.put(channel, receiver);
    }
  }

  RocksCluster(Path directory, int nodeCount, ReplicationOptions options) {
    this.directory = directory;
    this.options = options;
    nodeIds = IntStream.rangeClosed(1, nodeCount).boxed().toList();
    nodeIds.forEach(this::startNode);
  }

  Path getDataDirectory(int nodeId) {
    return directory.resolve("node" + nodeId);
  }

  CheckedReplica getReplica(int nodeId) {
    return nodesById.get(nodeId).replica;
  }

  long getSnapshotMessageCount() {
    return snapshotMessageCount.get();
  }

  void startNode(int nodeId) {
    nodesById.put(nodeId, new Node(nodeId));
  }

  /** Discards the node's queued tasks, without a leadership transfer. */
  void stopNode(int nodeId) {
    Node node = nodesById.remove(nodeId);
    node.environment.close();
    node.engine.close();
    nodesById
        .values()
        .forEach(peer -> peer.receivers.get(Transport.Channel.RAFT).onDisconnect(nodeId));
  }

  /** Repeats an append that a change of leader interrupts. */
  void commitEntries(int entryCount, int paddingBytes) {
    int acknowledgedCount = 0;
    while (acknowledgedCount < entryCount) {
      waitUntil("a leader", () -> findLeader().isPresent());
      var result = findLeader().map(leader -> leader.append(paddingBytes));
      if (result.isPresent()) {
        waitUntil("an append", result.get()::isDone);
        acknowledgedCount += result.get().join() ? 1 : 0;
      }
    }
  }

  /** Waits until every running replica may vote and has applied all committed entries. */
  void awaitConvergence() {
    waitUntil(
        "all replicas to converge",
        () ->
            nodesById.values().stream()
                .allMatch(
                    node ->
                        node.replica.getStatus().waitingFor().isEmpty()
                            && node.replica.getEntryCount() == checker.getCommittedCount()));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      checkFailures();
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError("Timed out waiting for " + description);
      }
      LockSupport.parkNanos(200_000);
    }
  }

  @Override
  public void close() {
    List.copyOf(nodesById.keySet()).forEach(this::stopNode);
    nodeIds.forEach(nodeId -> SharedMemoryMarker.delete(getIdentity(nodeId)));
    checkFailures();
  }

  private Optional<CheckedReplica> findLeader() {
    return nodesById.values().stream()
        .map(node -> node.replica)
        .filter(replica -> replica.getLeaderTerm() != 0)
        .findAny();
  }

  private void checkFailures() {
    if (!failures.isEmpty()) {
      throw new AssertionError("A task failed", failures.getFirst());
    }
  }

  private String getIdentity(int nodeId) {
    return getDataDirectory(nodeId).toString();
  }
}
