package io.nomadtree.server.office;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Coverage;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.download.SnapshotRead;
import io.nomadtree.server.proto.ChildQuery;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.rpc.ClusterVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live nodes of one snapshot, read on demand and cached. It checks no grants. Slots can be read
 * below the retention horizon; anything else throws {@code HISTORY_PRUNED} there. Not thread-safe.
 */
final class SnapshotTree {
  private static final int BATCH_SIZE = 2000;
  private static final int MAX_SUBTREE_NODE_COUNT = 100_000;
  private static final int MAX_SUBTREE_BYTES = 16 << 20;

  /** Of the positions that {@link #listChildren} reads. They take about four times that in heap. */
  private static final int MAX_LISTED_BYTES = 32 << 20;

  /** Of the positions that {@link #prefetchSubtree} reads. Past it, it reads only leaves whole. */
  private static final int MAX_PREFETCHED_BYTES = 16 << 20;

  /** Besides its name. */
  private static final int POSITION_BYTES = 50;

  /** The position of a child. The name of an unnamed one is empty. */
  record Slot(NodeId parent, String name) {}

  /** {@code cursor} is empty in the last page. */
  private record ReferencePage(List<NodeId> sources, ByteString cursor) {}

  private final ClusterAccess cluster;
  private final long timestamp;
  private final int minSubtreeNodeCount;
  private final Map<Slot, Optional<NodeId>> holders = new HashMap<>();
  private final Map<Slot, Optional<NodeId>> lastHolders = new HashMap<>();
  private final Map<NodeId, Slot> slots = new HashMap<>();

  /** Whether each node whose fields have been read is live. */
  private final Map<NodeId, Boolean> nodes = new HashMap<>();

  private final FieldCache fields;

  private final Map<NodeId, List<NodeId>> children = new HashMap<>();

  /** The nodes whose whole subtree has been read. */
  private final Set<NodeId> prefetchedNodes = new HashSet<>();

  /** They override {@link #children} until {@link #discardTruncatedListings}. */
  private final Map<NodeId, List<NodeId>> truncatedListings = new HashMap<>();

  /** The nodes that are read together with the next missing one. */
  private final SequencedSet<NodeId> expectedNodes = new LinkedHashSet<>();

  /** The names of the children listed last, which a merge then looks up under another parent. */
  private Set<String> listedNames = Set.of();

  private long byteCount;
  private long listedBytes;
  private long prefetchedBytes;

  SnapshotTree(ClusterAccess cluster, long timestamp) {
    this(cluster, timestamp, MAX_SUBTREE_NODE_COUNT);
  }

  /**
   * {@link #prefetchSubtree} stops once it has read {@code minSubtreeNodeCount} nodes, and the
   * snapshot holds {@link #MAX_SUBTREE_NODE_COUNT} in all.
   */
  SnapshotTree(ClusterAccess cluster, long timestamp, int minSubtreeNodeCount) {
    this.minSubtreeNodeCount = minSubtreeNodeCount;
    this.cluster = cluster;
    this.timestamp = timestamp;
    fields = new FieldCache(cluster, timestamp);
  }

  long getTimestamp() {
    return timestamp;
  }

  /** Announces nodes that may be needed, so that one request reads many. It reads nothing. */
  void expectNodes(Collection<NodeId> expected) {
    expectedNodes.addAll(expected);
  }

  /**
   * Reads the slots along {@code paths} in batches, one level at a time, and expects their ends.
   */
  void prefetchPaths(Collection<List<String>> paths) {
    Map<NodeId, List<List<String>>> pathsByNode = Map.of(NodeId.ROOT, List.copyOf(paths));
    for (int level = 0; !pathsByNode.isEmpty(); level++) {
      Map<Slot, List<List<String>>> pathsBySlot = new HashMap<>();
      for (Map.Entry<NodeId, List<List<String>>> entry : pathsByNode.entrySet()) {
        for (List<String> names : entry.getValue()) {
          if (level < names.size()) {
            Slot slot = new Slot(entry.getKey(), names.get(level));
            pathsBySlot.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(names);
          } else {
            expectedNodes.add(entry.getKey());
          }
        }
      }
      readHolders(pathsBySlot.keySet());
      Map<NodeId, List<List<String>>> pathsByChild = new HashMap<>();
      pathsBySlot.forEach(
          (slot, lists) -> findHolder(slot).ifPresent(child -> pathsByChild.put(child, lists)));
      pathsByNode = pathsByChild;
    }
  }

  /** Returns the child in a named {@code slot}, whose parent is live. */
  Optional<NodeId> findHolder(Slot slot) {
    if (!holders.containsKey(slot)) {
      Set<String> names = listedNames.contains(slot.name) ? listedNames : Set.of(slot.name);
      readHolders(names.stream().map(name -> new Slot(slot.parent, name)).toList());
    }
    return holders.getOrDefault(slot, Optional.empty());
  }

  /** Returns the child that has had {@code slot} last, or null. */
  @Nullable NodeId findLastHolder(Slot slot) {
    return lastHolders
        .computeIfAbsent(
            slot,
            _ ->
                Optional.ofNullable(
                        queryChildren(List.of(slot), /* includesFormer= */ true).get(slot))
                    .filter(child -> !child.isEmpty())
                    .map(NodeId::of))
        .orElse(null);
  }

  /**
   * Returns the nodes that have had a live reference to one of {@code targets}, some of them more
   * than once. The stream reads them in pages, and expects the nodes of each.
   */
  Stream<NodeId> streamReferenceSources(Collection<NodeId> targets) {
    return targets.stream()
        .gather(Gatherers.windowFixed(BATCH_SIZE))
        .flatMap(
            batch ->
                Stream.iterate(
                    queryReferences(batch, ByteString.EMPTY),
                    Objects::nonNull,
                    page -> page.cursor.isEmpty() ? null : queryReferences(batch, page.cursor)))
        .flatMap(page -> page.sources.stream());
  }

  private ReferencePage queryReferences(List<NodeId> targets, ByteString cursor) {
    Collection<NodeChange> answers =
        cluster
            .getCalls()
            .callOwners(
                targets,
                target -> target,
                shardTargets -> {
                  ComparisonQuery.Builder query =
                      ComparisonQuery.newBuilder()
                          .setTo(timestamp)
                          .setOnlyReferenceSources(true)
                          .setAfterReferenceSource(cursor);
                  shardTargets.forEach(target -> query.addNodes(target.toBytes()));
                  return InspectionRequest.newBuilder().setComparison(query);
                },
                response -> response.getNodeChanges().getChangesList())
            .values();
    List<NodeId> sources =
        answers.stream()
            .flatMap(answer -> answer.getReferenceSourcesList().stream())
            .map(NodeId::of)
            .toList();
    expectNodes(sources);
    return new ReferencePage(
        sources,
        answers.stream()
            .filter(NodeChange::getHasMoreReferenceSources)
            .map(answer -> answer.getReferenceSourcesList().getLast())
            .min(ByteString.unsignedLexicographicalComparator())
            .orElse(ByteString.EMPTY));
  }

  /** Returns null if {@code node} is the root, or is not live. */
  @Nullable Slot findSlot(NodeId node) {
    if (!slots.containsKey(node) && !node.isRoot()) {
      loadNode(node);
    }
    return slots.get(node);
  }

  /** As {@link FieldCache#getFields}. The result is empty if {@code node} is not live. */
  Map<String, Value> getFields(NodeId node) {
    return loadNode(node) ? fields.getFields(node) : new HashMap<>();
  }

  Value getValue(NodeId node, String field) {
    return loadNode(node) ? fields.getValue(node, field) : Values.ABSENT;
  }

  /** Throws {@code LIMIT_EXCEEDED} once the listings of this snapshot are too large in all. */
  List<NodeId> listChildren(NodeId node) {
    if (!children.containsKey(node) && !truncatedListings.containsKey(node)) {
      readSubtree(node, /* isRecursive= */ false);
    }
    List<NodeId> listed =
        truncatedListings.getOrDefault(node, children.getOrDefault(node, List.of()));
    listedNames =
        listed.isEmpty()
            ? Set.of()
            : listed.stream()
                .flatMap(child -> Optional.ofNullable(slots.get(child)).stream())
                .map(Slot::name)
                .filter(name -> !name.isEmpty())
                .collect(Collectors.toSet());
    return listed;
  }

  /**
   * Reads the subtree of {@code node}, unless it is known. Of a subtree past the limits it keeps a
   * part, as a device with a partial replica does.
   */
  void prefetchSubtree(NodeId node) {
    if (!prefetchedNodes.contains(node) && !truncatedListings.containsKey(node)) {
      readSubtree(node, /* isRecursive= */ true);
    }
  }

  /** Returns how much of the subtree of {@code node} has been read for its delete. */
  Coverage getCoverage(NodeId node) {
    if (!cluster.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)) {
      return Coverage.COVERAGE_UNSPECIFIED;
    }
    return truncatedListings.containsKey(node)
        ? Coverage.TRUNCATED_SUBTREE
        : Coverage.WHOLE_SUBTREE;
  }

  /** Only the operation that discards a subtree may see a part of a node's children. */
  void discardTruncatedListings() {
    truncatedListings.clear();
  }

  /** Returns whether {@code node} is live. */
  private boolean loadNode(NodeId node) {
    if (!nodes.containsKey(node)) {
      // A shard's answer can cover only a prefix of the batch.
      expectedNodes.addFirst(node);
      List<NodeId> batch = new ArrayList<>();
      while (!expectedNodes.isEmpty() && batch.size() < BATCH_SIZE) {
        NodeId expected = expectedNodes.removeFirst();
        if (!nodes.containsKey(expected)) {
          batch.add(expected);
        }
      }
      readNodes(batch).forEach(this::addNodeOrAbsence);
      batch.stream().filter(unread -> !nodes.containsKey(unread)).forEach(expectedNodes::add);
      cluster.reserveReplyMemory(byteCount, 0);
    }
    return nodes.getOrDefault(node, false);
  }

  private Map<NodeId, NodeChange> readNodes(List<NodeId> batch) {
    return cluster
        .getCalls()
        .compareNodes(
            batch,
            shardNodes -> {
              ComparisonQuery.Builder query = ComparisonQuery.newBuilder().setTo(timestamp);
              shardNodes.forEach(node -> query.addNodes(node.toBytes()));
              return query;
            });
  }

  private void addNodeOrAbsence(NodeId id, NodeChange change) {
    if (change.hasAfter()) {
      addNode(id, change.getAfter(), change.getLastField().isEmpty());
    } else {
      nodes.put(id, false);
    }
  }

  private void addNode(NodeId id, Node node, boolean hasAllFields) {
    nodes.put(id, true);
    fields.addNode(id, node, hasAllFields);
    addSlot(id, node);
  }

  private void addSlot(NodeId id, Node node) {
    byteCount += node.getSerializedSize();
    if (!id.isRoot()) {
      NodeId parent = NodeId.of(node.getParent());
      slots.put(id, new Slot(parent, node.getName()));
      if (!slots.containsKey(parent)) {
        expectedNodes.add(parent);
      }
    }
  }

  private void readSubtree(NodeId top, boolean isRecursive) {
    Principal reader = Principal.createAdministrator(cluster.principal().subject());
    ReadRequest.Builder read =
        ReadRequest.newBuilder()
            .setNode(top.toBytes())
            .setTimestamp(timestamp)
            .setDepth(isRecursive ? -1 : 1);
    if (isRecursive && prefetchedBytes >= MAX_PREFETCHED_BYTES) {
      read.setMaxNodeCount(2);
    }
    Map<NodeId, List<NodeId>> listings = new HashMap<>(Map.of(top, new ArrayList<>()));
    long maxByteCount = byteCount + MAX_SUBTREE_BYTES;
    boolean isCut;
    NodeId previousId = null;
    do {
      ReadResponse page =
          ClusterAccess.await(
              SnapshotRead.run(
                  cluster.reads(), reader, read.build(), /* omitsFields= */ !isRecursive));
      for (Node node : page.getNodesList()) {
        NodeId id = NodeId.of(node.getId());
        if (id.equals(previousId)) {
          byteCount += node.getSerializedSize();
          continue;
        }
        previousId = id;
        countPosition(top, node, isRecursive);
        if (isRecursive) {
          addNode(id, node, !node.getHasMoreFields());
        } else {
          addSlot(id, node);
          expectedNodes.add(id);
        }
        if (!id.equals(top)) {
          listings.computeIfAbsent(NodeId.of(node.getParent()), _ -> new ArrayList<>()).add(id);
          if (isRecursive) {
            listings.putIfAbsent(id, new ArrayList<>(0));
          }
        }
      }
      cluster.reserveReplyMemory(byteCount, 0);
      read.setPageToken(page.getNextPageToken());
      boolean isAtNodeLimit =
          listings.size() >= minSubtreeNodeCount && nodes.size() >= MAX_SUBTREE_NODE_COUNT;
      isCut =
          isRecursive
              && (isAtNodeLimit
                  || byteCount >= maxByteCount
                  || prefetchedBytes >= MAX_PREFETCHED_BYTES);
    } while (!read.getPageToken().isEmpty() && !isCut);
    if (!read.getPageToken().isEmpty()) {
      // In pre-order, only the last node and its ancestors can lack children.
      NodeId node = Objects.requireNonNullElse(previousId, top);
      for (List<NodeId> listing; (listing = listings.remove(node)) != null; ) {
        truncatedListings.put(node, listing);
        Slot slot = slots.get(node);
        node = slot == null ? top : slot.parent();
      }
    }
    children.putAll(listings);
    if (isRecursive) {
      prefetchedNodes.addAll(listings.keySet());
    }
  }

  private void countPosition(NodeId top, Node node, boolean isPrefetched) {
    int positionBytes = POSITION_BYTES + node.getNameBytes().size();
    if (isPrefetched) {
      prefetchedBytes += positionBytes;
      return;
    }
    listedBytes += positionBytes;
    if (listedBytes > MAX_LISTED_BYTES) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the request lists over %d bytes of children, at node %s"
              .formatted(MAX_LISTED_BYTES, top));
    }
  }

  private void readHolders(Collection<Slot> requested) {
    requested.stream()
        .filter(slot -> !holders.containsKey(slot))
        .gather(Gatherers.windowFixed(BATCH_SIZE))
        .forEach(
            batch -> queryChildren(batch, /* includesFormer= */ false).forEach(this::addHolder));
  }

  private Map<Slot, ByteString> queryChildren(List<Slot> batch, boolean includesFormer) {
    return cluster
        .getCalls()
        .callOwners(
            batch,
            Slot::parent,
            shardSlots -> {
              ChildQuery.Builder query =
                  ChildQuery.newBuilder()
                      .setTimestamp(timestamp)
                      .setIncludesFormerChildren(includesFormer);
              shardSlots.forEach(
                  slot -> query.addParents(slot.parent.toBytes()).addNames(slot.name));
              return InspectionRequest.newBuilder().setChildren(query);
            },
            response -> response.getChildren().getChildrenList());
  }

  private void addHolder(Slot slot, ByteString child) {
    Optional<NodeId> holder = child.isEmpty() ? Optional.empty() : Optional.of(NodeId.of(child));
    holders.put(slot, holder);
    holder.ifPresent(node -> slots.put(node, slot));
  }
}
