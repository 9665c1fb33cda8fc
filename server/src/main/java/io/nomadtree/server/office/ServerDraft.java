package io.nomadtree.server.office;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionFormat;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.OperationSink;
import io.nomadtree.server.proto.ChildQuery;
import io.nomadtree.server.proto.InspectionRequest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that the server builds for a caller without a local view. A path is resolved in the
 * base snapshot with the transaction's earlier operations applied. Guards are left to the commit.
 * Not thread-safe.
 */
final class ServerDraft implements OperationSink {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int SLOTS_PER_BATCH = 2000;

  /** The position of a named child. */
  private record Slot(NodeId parent, String name) {}

  private final ClusterAccess cluster;
  private final Grants grants;
  private final Transaction.Builder transaction;

  /** The holders of slots at the base, as far as they have been read. Empty for none. */
  private final Map<Slot, ByteString> baseChildren = new HashMap<>();

  private final Map<Slot, NodeId> newChildren = new HashMap<>();

  /** The latest slot of each node that a path or an operation has named. */
  private final Map<NodeId, Slot> slotsByNode = new HashMap<>();

  /** The nodes at the end of resolved paths, which the caller may read, unlike their ancestors. */
  private final Set<NodeId> resolvedNodes = new HashSet<>();

  private final Set<NodeId> endedNodes = new HashSet<>();

  /** The nodes whose validity interval this transaction opened, which have no base children. */
  private final Set<NodeId> createdNodes = new HashSet<>();

  ServerDraft(ClusterAccess cluster, TransactionId id, long base) {
    this.cluster = cluster;
    grants = Grants.of(cluster.principal());
    transaction = Transaction.newBuilder().setId(id).setBase(base);
    transaction.setEpoch(base == 0 ? 0 : cluster.getEpoch());
  }

  Transaction.Builder getTransaction() {
    return transaction;
  }

  /** Reads the base's nodes along {@code paths} in batches, one level of the tree at a time. */
  void prefetchPaths(Collection<List<String>> paths) {
    Map<NodeId, List<List<String>>> pathsByNode = Map.of(NodeId.ROOT, List.copyOf(paths));
    for (int level = 0; !pathsByNode.isEmpty(); level++) {
      Map<Slot, List<List<String>>> pathsBySlot = new HashMap<>();
      for (Map.Entry<NodeId, List<List<String>>> entry : pathsByNode.entrySet()) {
        for (List<String> names : entry.getValue()) {
          if (level < names.size()) {
            Slot slot = new Slot(entry.getKey(), names.get(level));
            pathsBySlot.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(names);
          }
        }
      }
      pathsBySlot.keySet().stream()
          .gather(Gatherers.windowFixed(SLOTS_PER_BATCH))
          .forEach(this::readChildren);
      Map<NodeId, List<List<String>>> pathsByChild = new HashMap<>();
      pathsBySlot.forEach(
          (slot, lists) -> findBaseChild(slot).ifPresent(child -> pathsByChild.put(child, lists)));
      pathsByNode = pathsByChild;
    }
  }

  @Override
  public NodeId resolvePath(String path) {
    List<String> names = grants.parseReadablePath(path);
    if (!names.isEmpty() && !grants.getDescendant(names).allows(Grants.Right.READ)) {
      throw ClusterAccess.createNoGrant(path);
    }
    NodeId node = NodeId.ROOT;
    for (String name : names) {
      node =
          findChild(new Slot(node, selectChildName(node, name)))
              .orElseThrow(() -> ClusterAccess.createNoPath(path));
    }
    resolvedNodes.add(node);
    return node;
  }

  @Override
  public String selectChildName(NodeId parent, String name) {
    return NodeNames.selectSpelling(
        name, spelling -> findChild(new Slot(parent, spelling)).isPresent());
  }

  @Override
  public @Nullable NodeId appendOperation(Operation operation) {
    int index = transaction.getOperationsCount();
    transaction.addOperations(Operations.pinReferences(operation, transaction.getBase()));
    TransactionFormat.checkOperation(transaction.getId(), transaction.getOperationsList(), index);
    NodeId createdNode = Operations.findCreatedNode(transaction.getId(), index, operation);
    if (createdNode != null) {
      addCreatedNode(createdNode, operation);
    } else if (operation.hasMove()) {
      NodeId parent = NodeId.of(operation.getMove().getParent());
      changeSlot(operation.getMove().getNode(), slot -> new Slot(parent, slot.name));
    } else if (operation.hasRename()) {
      Rename rename = operation.getRename();
      changeSlot(rename.getNode(), slot -> new Slot(slot.parent, rename.getName()));
    } else if (operation.hasDelete()) {
      endedNodes.add(NodeId.of(operation.getDelete().getNode()));
    } else if (operation.hasMerge()) {
      endedNodes.add(NodeId.of(operation.getMerge().getNode()));
    }
    return createdNode;
  }

  @Override
  public void appendMergeWithChildren(NodeId node, NodeId into) {
    throw Arguments.createMalformed(
        "\"moveChildren\" needs a device's local view; move the children with move operations");
  }

  @Override
  public long nextRandomLong() {
    return RANDOM.nextLong();
  }

  private void addCreatedNode(NodeId node, Operation operation) {
    Slot slot =
        operation.hasInsert()
            ? new Slot(
                NodeId.of(operation.getInsert().getParent()), operation.getInsert().getName())
            : new Slot(
                NodeId.of(operation.getEnsure().getParent()), operation.getEnsure().getName());
    if (endedNodes.remove(node)) {
      newChildren.keySet().removeIf(child -> child.parent.equals(node));
      createdNodes.add(node);
    } else if (operation.hasInsert() || createdNodes.contains(slot.parent)) {
      createdNodes.add(node);
    }
    newChildren.put(slot, node);
    slotsByNode.put(node, slot);
  }

  /** Leaves an unreadable node where it is, so that moving it reveals no names below it. */
  private void changeSlot(ByteString nodeBytes, UnaryOperator<Slot> change) {
    NodeId node = NodeId.of(nodeBytes);
    Slot previous = slotsByNode.get(node);
    if (!resolvedNodes.contains(node) && !createdNodes.contains(node)) {
      long base = transaction.getBase();
      NodePath path = cluster.loadPositions(List.of(node), base).findPath(node, base);
      if (path != null && !grants.getDescendant(path.getNames()).allows(Grants.Right.READ)) {
        return;
      }
      if (previous == null && path != null && path.parent() != null) {
        previous = new Slot(path.parent().node(), path.name());
      }
    }
    if (previous != null) {
      Slot slot = change.apply(previous);
      newChildren.put(slot, node);
      slotsByNode.put(node, slot);
    }
  }

  private Optional<NodeId> findChild(Slot slot) {
    return Optional.ofNullable(newChildren.get(slot))
        .filter(child -> holdsSlot(child, slot))
        .or(
            () ->
                createdNodes.contains(slot.parent)
                    ? Optional.empty()
                    : findBaseChild(slot).filter(child -> holdsSlot(child, slot)));
  }

  private boolean holdsSlot(NodeId node, Slot slot) {
    return !endedNodes.contains(node) && slotsByNode.computeIfAbsent(node, _ -> slot).equals(slot);
  }

  private Optional<NodeId> findBaseChild(Slot slot) {
    if (!baseChildren.containsKey(slot)) {
      readChildren(List.of(slot));
    }
    return Optional.ofNullable(baseChildren.get(slot))
        .filter(child -> !child.isEmpty())
        .map(NodeId::of);
  }

  private void readChildren(List<Slot> slots) {
    baseChildren.putAll(
        cluster.callOwners(
            slots,
            Slot::parent,
            shardSlots -> {
              ChildQuery.Builder query =
                  ChildQuery.newBuilder().setTimestamp(transaction.getBase());
              shardSlots.forEach(
                  slot -> query.addParents(slot.parent.toBytes()).addNames(slot.name));
              return InspectionRequest.newBuilder().setChildren(query);
            },
            response -> response.getChildren().getChildrenList()));
  }
}
