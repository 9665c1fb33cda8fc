package io.nomadtree.simulator.store;

import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.simulator.checker.ReplicaDigest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One version of the nodes with one placement key: a layer of changes over the previous version,
 * which it shares with every other holder. Immutable once returned, and compared by identity.
 *
 * <p>The edge indexes of old layers can be stale, so a lookup verifies each candidate against the
 * node's current version.
 */
final class Partition {
  static final Partition EMPTY = new Partition(null);

  private static final int MAX_LAYER_COUNT = 32;
  private static final byte[] TOMBSTONE = new byte[0];

  private final @Nullable Partition previous;
  private final int layerCount;
  private Map<NodeId, byte[]> serializedNodes = new HashMap<>();
  private final Map<NodeId, List<NodeId>> childIds = new HashMap<>();
  private final Map<NamedEdge, NodeId> namedChildIds = new HashMap<>();

  /**
   * Field updates that each lookup applies to the previous version. Devices that hold different
   * versions still share these slices, so a repricing costs none of them a copy of the prices.
   */
  private List<Slice> updateSlices = List.of();

  private Set<NodeId> externalParents;
  private long digest;
  private int nodeCount;

  private record NamedEdge(NodeId parent, String name) {}

  private Partition(@Nullable Partition previous) {
    this.previous = previous;
    layerCount = previous == null ? 0 : previous.layerCount + 1;
    externalParents = previous == null ? Set.of() : previous.externalParents;
    digest = previous == null ? 0 : previous.digest;
    nodeCount = previous == null ? 0 : previous.nodeCount;
  }

  /** Returns the {@link ReplicaDigest} of the nodes. */
  long getDigest() {
    return digest;
  }

  boolean isEmpty() {
    return nodeCount == 0;
  }

  /** Returns a superset of the parents of its nodes that are in other partitions. */
  Set<NodeId> getExternalParents() {
    return externalParents;
  }

  @Nullable Node findNode(NodeId id) {
    for (Partition layer = this; layer != null; layer = layer.previous) {
      byte[] bytes = layer.serializedNodes.get(id);
      if (bytes != null) {
        return bytes.length == 0 ? null : parseNode(bytes);
      }
      List<NodeUpdate> updates = layer.listUpdates(id);
      if (!updates.isEmpty()) {
        return updateNode(Objects.requireNonNull(layer.previous).findNode(id), updates);
      }
    }
    return null;
  }

  private List<NodeUpdate> listUpdates(NodeId id) {
    return updateSlices.isEmpty()
        ? List.of()
        : updateSlices.stream().flatMap(slice -> slice.listUpdates(id).stream()).toList();
  }

  @Nullable Node findChild(NodeId parent, String name) {
    NamedEdge edge = new NamedEdge(parent, name);
    for (Partition layer = this; layer != null; layer = layer.previous) {
      NodeId id = layer.namedChildIds.get(edge);
      Node node = id == null ? null : findNode(id);
      if (node != null && node.getName().equals(name) && hasParent(node, parent)) {
        return node;
      }
    }
    return null;
  }

  List<Node> getChildren(NodeId parent) {
    Set<NodeId> candidates = new HashSet<>();
    for (Partition layer = this; layer != null; layer = layer.previous) {
      candidates.addAll(layer.childIds.getOrDefault(parent, List.of()));
    }
    List<Node> children = new ArrayList<>();
    for (NodeId id : candidates) {
      Node node = findNode(id);
      if (node != null && hasParent(node, parent)) {
        children.add(node);
      }
    }
    return children;
  }

  int getNodeCount() {
    return nodeCount;
  }

  List<Node> listNodes() {
    Set<NodeId> ids = new HashSet<>();
    for (Partition layer = this; layer != null; layer = layer.previous) {
      ids.addAll(layer.serializedNodes.keySet());
    }
    return ids.stream().map(this::findNode).filter(Objects::nonNull).toList();
  }

  /** Returns how many nodes this layer stores itself. */
  int countOwnNodes() {
    return serializedNodes.size();
  }

  /** Returns the version without the nodes {@code ids}. */
  Partition removeNodes(Collection<NodeId> ids) {
    Partition next = createNextLayer();
    for (NodeId id : ids) {
      next.subtractNode(next.findNode(id));
      next.serializedNodes.put(id, TOMBSTONE);
    }
    return next;
  }

  /** Returns the version after the slices of one download. */
  Partition applySlices(List<Slice> slices) {
    Partition next = createNextLayer();
    for (Slice slice : slices) {
      for (Node node : slice.nodes) {
        next.putNode(next.findNode(NodeId.of(node.getId())), node);
      }
      for (NodeUpdate update : slice.updates) {
        Node oldNode = next.findNode(NodeId.of(update.getId()));
        next.putNode(oldNode, updateNode(oldNode, List.of(update)));
      }
    }
    if (slices.stream().anyMatch(Slice::isShared)
        && slices.stream().allMatch(Slice::changesOnlyFields)
        && next.nodeCount == nodeCount) {
      next.serializedNodes = Map.of();
      next.updateSlices = slices;
    }
    return next;
  }

  private Partition createNextLayer() {
    if (layerCount < MAX_LAYER_COUNT) {
      return new Partition(this);
    }
    Partition flattened = new Partition(EMPTY);
    listNodes().forEach(node -> flattened.putNode(null, node));
    return new Partition(flattened);
  }

  private static Node updateNode(@Nullable Node oldNode, List<NodeUpdate> updates) {
    NodeId id = NodeId.of(updates.getFirst().getId());
    if (oldNode == null && !id.isRoot()) {
      // Not CURSOR_INVALID: the SDK would recover with a full download and hide the server's fault.
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "download updates node " + id + ", which the replica lacks");
    }
    Node.Builder node =
        oldNode == null ? Node.newBuilder().setId(id.toBytes()) : oldNode.toBuilder();
    Map<String, Field> fields = new LinkedHashMap<>();
    node.getFieldsList().forEach(field -> fields.put(field.getName(), field));
    for (NodeUpdate update : updates) {
      if (update.hasName()) {
        node.setName(update.getName());
      }
      update.getFieldsList().forEach(field -> fields.put(field.getName(), field));
      fields.values().removeIf(field -> Values.isAbsent(field.getValue()));
    }
    return node.clearFields().addAllFields(fields.values()).build();
  }

  private void putNode(@Nullable Node oldNode, Node node) {
    NodeId id = NodeId.of(node.getId());
    subtractNode(oldNode);
    digest += ReplicaDigest.hashNode(node);
    nodeCount++;
    serializedNodes.put(id, node.toByteArray());
    boolean keepsEdge =
        oldNode != null
            && oldNode.getParent().equals(node.getParent())
            && oldNode.getName().equals(node.getName());
    if (!keepsEdge && !id.isRoot()) {
      addEdge(NodeId.of(node.getParent()), node.getName(), id);
    }
  }

  private void subtractNode(@Nullable Node node) {
    if (node != null) {
      digest -= ReplicaDigest.hashNode(node);
      nodeCount--;
    }
  }

  private void addEdge(NodeId parent, String name, NodeId child) {
    childIds.computeIfAbsent(parent, _ -> new ArrayList<>(1)).add(child);
    if (!name.isEmpty()) {
      namedChildIds.put(new NamedEdge(parent, name), child);
    }
    if (parent.placementKey() != child.placementKey() && !externalParents.contains(parent)) {
      Set<NodeId> parents = new HashSet<>(externalParents);
      parents.add(parent);
      externalParents = Set.copyOf(parents);
    }
  }

  private static boolean hasParent(Node node, NodeId parent) {
    return NodeId.of(node.getParent()).equals(parent);
  }

  private static Node parseNode(byte[] bytes) {
    try {
      return Node.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
