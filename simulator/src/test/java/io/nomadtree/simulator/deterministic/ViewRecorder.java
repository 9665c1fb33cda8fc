package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.simulator.checker.DeviceRecorder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Records the view on which each transaction of a store was made. The SDK saves a retry and its
 * dependents at once, so the view is read from a second device that lacks the later entries.
 */
final class ViewRecorder {
  private final DeviceRecorder recorder;
  private final DeviceStore store;
  private final ClientOptions options;
  private long lastSequence;

  ViewRecorder(DeviceRecorder recorder, DeviceStore store, ClientOptions options) {
    this.recorder = recorder;
    this.store = store;
    this.options = options;
    store.readEntries(0, Integer.MAX_VALUE).forEach(entry -> lastSequence = entry.sequence());
  }

  /** Returns the entries that were saved since the last call. Call it directly after each save. */
  List<OutboxEntry> recordNewEntries() {
    List<OutboxEntry> entries = store.readEntries(lastSequence + 1, Integer.MAX_VALUE);
    for (OutboxEntry entry : entries) {
      StorePrefix prefix = new StorePrefix(store, lastSequence);
      List<NodeId> named = listNamedNodes(prefix);
      try (Device device = Device.open(prefix, options)) {
        List<Node> nodes = device.read(view -> listNodes(view, named));
        recorder.recordView(
            entry.transaction().getId(),
            nodes,
            device.read(
                view ->
                    nodes.stream()
                        .map(Node::getId)
                        .filter(id -> !view.getNode(NodeId.of(id)).carriesFields())
                        .toList()),
            store.readState().getScopeList());
      }
      lastSequence = entry.sequence();
    }
    return entries;
  }

  /**
   * Returns the nodes that the root reaches. Those under a parent that is not carried are found
   * from {@code otherIds}.
   */
  static List<Node> listNodes(TreeReader view, List<NodeId> otherIds) {
    List<Node> nodes = new ArrayList<>();
    Set<NodeId> visited = new HashSet<>();
    Deque<NodeId> remainingIds = new ArrayDeque<>(otherIds);
    Deque<TreeNode> remaining = new ArrayDeque<>(List.of(view.getNode(NodeId.ROOT)));
    while (!remaining.isEmpty() || !remainingIds.isEmpty()) {
      TreeNode node =
          remaining.isEmpty() ? view.findNode(remainingIds.removeFirst()) : remaining.removeFirst();
      if (node != null && visited.add(node.id())) {
        nodes.add(toNode(node));
        remaining.addAll(view.getChildren(node.id()));
      }
    }
    return nodes;
  }

  private static List<NodeId> listNamedNodes(DeviceStore store) {
    List<NodeId> ids = new ArrayList<>();
    long firstSequence = store.readState().getCoveredSequence() + 1;
    for (OutboxEntry entry : store.readEntries(firstSequence, Integer.MAX_VALUE)) {
      Verdict verdict = entry.verdict() == null ? Verdict.getDefaultInstance() : entry.verdict();
      for (AppliedOperation applied :
          AppliedOperation.listOperations(entry.transaction(), verdict)) {
        ids.addAll(Operations.listNodes(applied.operation()));
        if (applied.createdNode() != null) {
          ids.add(applied.createdNode());
        }
        if (applied.operation().getMerge().getWithChildren()) {
          ids.addAll(listMergedChildren(store, applied));
        }
      }
    }
    return ids;
  }

  /** Returns the replica's children of a duplicate, and the IDs of their copies. */
  private static List<NodeId> listMergedChildren(DeviceStore store, AppliedOperation merge) {
    List<NodeId> ids = new ArrayList<>();
    NodeId into = NodeId.of(merge.operation().getMerge().getInto());
    for (Node child : store.getChildren(NodeId.of(merge.operation().getMerge().getNode()))) {
      ids.add(NodeId.of(child.getId()));
      ids.add(NodeId.ofEnsured(into, child.getName()));
    }
    return ids;
  }

  private static Node toNode(TreeNode shown) {
    Node.Builder node =
        Node.newBuilder()
            .setId(shown.id().toBytes())
            .setParent(shown.parent() == null ? ByteString.EMPTY : shown.parent().toBytes())
            .setName(shown.name())
            .setValidFrom(shown.validFrom());
    shown.fields().forEach((name, value) -> node.addFieldsBuilder().setName(name).setValue(value));
    return node.build();
  }

  /** A read-only store without the outbox entries after {@code lastSequence}. */
  private record StorePrefix(DeviceStore store, long lastSequence) implements DeviceStore {
    @Override
    public Node findNode(NodeId id) {
      return store.findNode(id);
    }

    @Override
    public Node findChild(NodeId parent, String name) {
      return store.findChild(parent, name);
    }

    @Override
    public List<Node> getChildren(NodeId parent) {
      return store.getChildren(parent);
    }

    @Override
    public DeviceState readState() {
      return store.readState();
    }

    @Override
    public List<OutboxEntry> readEntries(long firstSequence, int maxCount) {
      return store.readEntries(firstSequence, maxCount).stream()
          .filter(entry -> entry.sequence() <= lastSequence)
          .toList();
    }

    @Override
    public OutboxEntry findEntry(long nonce) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void writeEntries(DeviceState state, List<OutboxEntry> entries) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deleteEntries(List<Long> sequences) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void stageChunks(DeviceState state, List<ByteString> chunks) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void discardStagedChunks(DeviceState state) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void applyDownload(DeviceState state, List<ByteString> chunks, boolean clearsReplica) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
