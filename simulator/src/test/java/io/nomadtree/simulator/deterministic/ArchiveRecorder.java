package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.archive.MoveMarkers;
import io.nomadtree.server.proto.ArchiveIdentity;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.SimulatedProcess;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * The locations of one cluster's archive. It empties, rolls back and moves the archive, and records
 * snapshots with what the cluster had confirmed as archived.
 */
final class ArchiveRecorder {
  /**
   * The objects of one location at one moment.
   *
   * @param archivedTimestamp the highest that a node has confirmed as archived in any location,
   *     without the confirmations that an emptying or a rollback has voided
   * @param isRestorable whether it is the only location in use, and has been confirmed since the
   *     last change
   * @param hasChanged whether the archive was ever emptied, rolled back or moved in this epoch
   */
  record Snapshot(
      int location,
      NavigableMap<String, ByteString> objects,
      long archivedTimestamp,
      boolean isRestorable,
      boolean hasChanged) {}

  private final Simulation simulation;
  private final Random random;
  private final Duration baseInterval;
  private final Duration retention;
  private final List<MemoryObjectStore> stores = new ArrayList<>();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final Map<Integer, Integer> locationsByNodeId = new HashMap<>();
  private long archivedTimestamp;

  /** A confirmation up to this can rest on a manifest that the store has lost. */
  private long voidedTimestamp;

  /** A confirmation up to this can rest on a manifest from before the last change. */
  private long changeTimestamp;

  private boolean hasChanged;
  private int snapshotCountAtChange;

  ArchiveRecorder(Simulation simulation, Random random, Map<String, ByteString> objects) {
    this.simulation = simulation;
    this.random = random;
    stores.add(new MemoryObjectStore(simulation));
    getStore().getObjects().putAll(objects);
    baseInterval = Duration.ofMillis(500L << random.nextInt(8));
    retention = random.nextBoolean() ? Duration.ofSeconds(1) : Duration.ofDays(30);
  }

  /** Returns the store that a starting node gets. */
  MemoryObjectStore getStore() {
    return stores.getLast();
  }

  List<Snapshot> getSnapshots() {
    return snapshots;
  }

  /** Returns the restorable snapshots after the last change. */
  List<Snapshot> listSnapshotsSinceChange() {
    return snapshots.subList(snapshotCountAtChange, snapshots.size()).stream()
        .filter(Snapshot::isRestorable)
        .toList();
  }

  boolean hasChanged() {
    return hasChanged;
  }

  /** Returns whether a standby can fall behind the retention. */
  boolean hasShortRetention() {
    return retention.toDays() == 0;
  }

  boolean isRestorable() {
    return !hasChanged
        || (archivedTimestamp > changeTimestamp && listOutdatedNodes().isEmpty() && !hasMarker());
  }

  private boolean hasMarker() {
    return getStore().getObjects().keySet().stream()
        .anyMatch(name -> name.startsWith(MoveMarkers.DIRECTORY));
  }

  /** A node that starts with another location marks its former one, as ArchiveLocations does. */
  ArchiveSettings createSettings(SimulatedProcess process) {
    int location = stores.size() - 1;
    Integer former = locationsByNodeId.put(process.getNodeId(), location);
    if (former != null && former != location) {
      recordChange();
      writeMarker(stores.get(former).getObjects(), process.getNodeId());
    }
    return new ArchiveSettings(
        "memory-" + location,
        getStore().connect(process),
        ArchiveSettings.DEFAULT_MAX_QUEUE_BYTES,
        ArchiveSettings.GatePolicy.DEFAULT,
        baseInterval,
        retention);
  }

  private static void writeMarker(Map<String, ByteString> objects, int nodeId) {
    for (String name : List.copyOf(objects.keySet())) {
      if (name.endsWith("/header")) {
        var header = ArchiveFormat.decodeHeader(name, objects.get(name));
        ArchiveIdentity identity =
            ArchiveIdentity.newBuilder()
                .setEpoch(header.getEpoch())
                .setClusterId(header.getClusterId())
                .build();
        objects.put(MoveMarkers.getName(identity, nodeId), ByteString.EMPTY);
      }
    }
  }

  /** Asks a node how far the feed may deliver, which is what its replies call archived. */
  void requestConfirmation(SimulatedCluster cluster) {
    NodeCore node =
        cluster.findNode(cluster.getUrls().get(random.nextInt(cluster.getUrls().size())));
    if (node != null) {
      if (hasMarker()) {
        // A real node does this at its start, and then once a minute.
        var _ = node.getCurrentArchive().updateMarker();
      }
      var _ =
          node.getArchiveGate()
              .limitFeed(0, Long.MAX_VALUE, /* isUrgent= */ false)
              .thenAccept(timestamp -> archivedTimestamp = Math.max(archivedTimestamp, timestamp));
    }
  }

  /** Records each location, and returns the snapshot of the newest. */
  Snapshot recordSnapshots() {
    for (int location = 0; location < stores.size(); location++) {
      snapshots.add(
          new Snapshot(
              location,
              new TreeMap<>(stores.get(location).getObjects()),
              archivedTimestamp > voidedTimestamp ? archivedTimestamp : 0,
              location == stores.size() - 1 && isRestorable(),
              hasChanged));
    }
    return snapshots.getLast();
  }

  void emptyStore() {
    replaceObjects(Map.of());
  }

  /** The snapshot can be of any location, so a move can also begin with a copy. */
  void rollBackStore() {
    TreeMap<String, ByteString> copy =
        new TreeMap<>(snapshots.get(random.nextInt(snapshots.size())).objects());
    copy.keySet().removeIf(name -> name.startsWith(MoveMarkers.DIRECTORY));
    replaceObjects(copy);
  }

  /** The nodes keep their location until they restart. */
  void beginMove() {
    recordChange();
    stores.add(new MemoryObjectStore(simulation));
  }

  /**
   * Restarts a running node with a former location, unless {@code restartedNodes} has it, and adds
   * it there. Returns false if there is none. A broken node keeps its location until its repair.
   */
  boolean restartOutdatedNode(Set<SimulatedNode> restartedNodes) {
    List<SimulatedNode> nodes =
        listOutdatedNodes().stream()
            .filter(node -> node.isRunning() && !restartedNodes.contains(node))
            .toList();
    if (!nodes.isEmpty()) {
      SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
      restartedNodes.add(node);
      node.kill();
      node.start();
    }
    return !nodes.isEmpty();
  }

  void setDown() {
    stores.forEach(store -> store.setDown(true));
  }

  private List<SimulatedNode> listOutdatedNodes() {
    return simulation.getNodes().stream()
        .filter(
            node ->
                locationsByNodeId.getOrDefault(node.getNodeId(), Integer.MAX_VALUE)
                    < stores.size() - 1)
        .toList();
  }

  private void replaceObjects(Map<String, ByteString> objects) {
    recordChange();
    voidedTimestamp = changeTimestamp;
    ArchiveTestBase.replaceObjects(getStore(), objects);
  }

  private void recordChange() {
    hasChanged = true;
    snapshotCountAtChange = snapshots.size();
    for (MemoryObjectStore store : stores) {
      store
          .getObjects()
          .forEach(
              (name, content) -> {
                if (name.contains("/manifests/")) {
                  changeTimestamp =
                      Math.max(
                          changeTimestamp,
                          ArchiveFormat.decodeManifest(name, content).getTimestamp());
                }
              });
    }
  }
}
