package io.nomadtree.server.redaction;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ForwardedNode;
import io.nomadtree.server.proto.RedirectedWork;
import io.nomadtree.server.proto.StoredErasure;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What one erasure removes: fields of some nodes, or all their fields and names. Immutable. */
public final class Redaction {
  private final StoredErasure erasure;
  private final byte[] nodes;
  private final Set<String> fields;
  private final Set<Long> redirectingHomeKeys = new HashSet<>();
  private final Set<ByteString> forwardedNodes;
  private final Set<NodeId> nameKeepingNodes = new HashSet<>();
  private final Map<TransactionId, Map<NodeId, NodeId>> redirectsByWork = new HashMap<>();

  public Redaction(ErasureDocument document) {
    erasure = document.getErasure();
    nodes = document.getNodes().toByteArray();
    fields = Set.copyOf(erasure.getFieldsList());
    forwardedNodes =
        erasure.getForwardedNodesList().stream()
            .map(ForwardedNode::getNode)
            .collect(Collectors.toUnmodifiableSet());
    erasure.getNameKeepingNodesList().forEach(node -> nameKeepingNodes.add(NodeId.of(node)));
    for (RedirectedWork work : erasure.getRedirectedWorkList()) {
      redirectingHomeKeys.add(work.getFirstAttempt().getHomeKey());
      redirectsByWork
          .computeIfAbsent(work.getFirstAttempt(), _ -> new HashMap<>())
          .put(NodeId.of(work.getFrom()), NodeId.of(work.getTo()));
    }
  }

  /** Returns the {@code nodes} of an {@link ErasureDocument}. */
  public static ByteString encodeNodes(Collection<NodeId> nodes) {
    return ByteString.copyFrom(nodes.stream().sorted().map(NodeId::toBytes).toList());
  }

  /** Returns the name that replaces an erased one. */
  static String getErasedName(NodeId node, String name) {
    return name.isEmpty() ? name : node.toString();
  }

  /** Returns whether an erasure has given {@code node} the name {@code name}. */
  public static boolean isErasedName(NodeId node, String name) {
    return name.length() == 2 * NodeId.BYTE_COUNT && name.equals(node.toString());
  }

  public StoredErasure getErasure() {
    return erasure;
  }

  /** Returns the timestamp of the last commit that is redacted whatever its base. */
  public long getThrough() {
    return Math.max(erasure.getTimestamp(), erasure.getThrough());
  }

  public List<NodeId> listNodes() {
    return IntStream.range(0, getNodeCount()).mapToObj(this::getNode).toList();
  }

  /** Returns the known erased nodes that the last retry of the work uses in place of others. */
  public Map<NodeId, NodeId> getRedirects(TransactionId firstAttempt) {
    return redirectsByWork.getOrDefault(firstAttempt, Map.of());
  }

  /** Returns whether an addition on {@code node} reaches a survivor that is not erased. */
  boolean isForwardedOut(ByteString node) {
    return forwardedNodes.contains(node);
  }

  /** Returns whether {@link #getRedirects} has work of the store with {@code homeKey}. */
  public boolean hasRedirectedWork(long homeKey) {
    return redirectingHomeKeys.contains(homeKey);
  }

  public boolean isWhole() {
    return fields.isEmpty();
  }

  public boolean containsNode(NodeId node) {
    int index = findFirstIndex(node);
    return index < getNodeCount() && getNode(index).equals(node);
  }

  public boolean containsPartition(long placementKey) {
    int index = findFirstIndex(new NodeId(placementKey, 0, 0));
    return index < getNodeCount() && getNode(index).placementKey() == placementKey;
  }

  /** Returns whether it has a node that one transaction has inserted into one partition. */
  boolean containsGroup(long placementKey, long group) {
    int index = findFirstIndex(new NodeId(placementKey, group, 0));
    return index < getNodeCount()
        && getNode(index).placementKey() == placementKey
        && getNode(index).group() == group;
  }

  /** Returns the index of the first node that is at least {@code node}. */
  private int findFirstIndex(NodeId node) {
    int low = 0;
    for (int high = getNodeCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getNode(middle).compareTo(node) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean hasField(String field) {
    return isWhole() || fields.contains(field);
  }

  public boolean erasesField(NodeId node, String field) {
    return hasField(field) && containsNode(node);
  }

  public boolean erasesNode(NodeId node) {
    return isWhole() && containsNode(node);
  }

  public boolean erasesName(NodeId node) {
    return !keepsName(node) && erasesNode(node);
  }

  /** The ID of an ensured node derives from its name, and a lost merge can need that of another. */
  boolean keepsName(NodeId node) {
    return node.isEnsured() || nameKeepingNodes.contains(node);
  }

  private int getNodeCount() {
    return nodes.length / NodeId.BYTE_COUNT;
  }

  private NodeId getNode(int index) {
    return NodeId.read(nodes, index * NodeId.BYTE_COUNT);
  }
}
