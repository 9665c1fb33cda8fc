package io.nomadtree.client.view;

import io.nomadtree.client.query.ChildIndex;
import io.nomadtree.client.query.SnapshotStore;
import io.nomadtree.client.store.Replica;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.protocol.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Loads the nodes of one watermark with their scopes, through a small LRU cache. */
final class ReplicaNodes {
  private static final int MAX_CACHED_NODE_COUNT = 1024;

  private final Replica replica;
  private final Scope rootScope;
  private final Map<NodeId, ViewNode> cache = new LinkedHashMap<>(16, 0.75f, true);

  ReplicaNodes(Replica replica, Scope rootScope) {
    this.replica = replica;
    this.rootScope = rootScope;
  }

  @Nullable ViewNode findNode(NodeId id) {
    ViewNode cached = cache.get(id);
    if (cached != null) {
      return cached;
    }
    Node node = replica.findNode(id);
    if (node == null && id.isRoot()) {
      node = Node.newBuilder().setId(id.toBytes()).build();
    }
    return node == null ? null : cacheNode(convertNode(node));
  }

  @Nullable ViewNode findChild(NodeId parent, String name) {
    Node node = replica.findChild(parent, name);
    return node == null ? null : cacheNode(convertNode(node));
  }

  List<ViewNode> getChildren(NodeId parent) {
    List<ViewNode> children = new ArrayList<>();
    replica.getChildren(parent).forEach(node -> children.add(convertNode(node)));
    return children;
  }

  ChildIndex getIndex(NodeId parent, List<String> fields) {
    return replica.getIndex(parent, fields);
  }

  SnapshotStore getSnapshotStore() {
    return replica;
  }

  private ViewNode cacheNode(ViewNode node) {
    cache.put(node.id, node);
    if (cache.size() > MAX_CACHED_NODE_COUNT) {
      cache.remove(cache.keySet().iterator().next());
    }
    return node;
  }

  private ViewNode convertNode(Node node) {
    NodeId id = NodeId.of(node.getId());
    ViewNode.Position position =
        id.isRoot()
            ? null
            : new ViewNode.Position(
                NodeId.of(node.getParent()), ViewNode.BASE_INCARNATION, node.getName());
    Scope scope = position == null ? rootScope : getScope(position);
    ViewNode result = new ViewNode(id, ViewNode.BASE_INCARNATION, node.getValidFrom(), scope);
    result.position = position;
    node.getFieldsList().forEach(field -> result.fields.put(field.getName(), field.getValue()));
    return result;
  }

  /**
   * Caches {@code id} and its ancestors from the top down, so that the call stack stays shallow.
   */
  private void loadAncestors(NodeId id) {
    Deque<Node> missing = new ArrayDeque<>(0);
    Set<NodeId> visited = new HashSet<>();
    for (NodeId current = id;
        !current.isRoot() && !cache.containsKey(current) && visited.add(current); ) {
      Node node = replica.findNode(current);
      if (node == null) {
        break;
      }
      missing.push(node);
      current = NodeId.of(node.getParent());
    }
    missing.forEach(node -> cacheNode(convertNode(node)));
  }

  private Scope getScope(ViewNode.Position position) {
    loadAncestors(position.parent());
    ViewNode parent = findNode(position.parent());
    Scope scope = parent == null ? null : parent.initialScope.getChild(position.name());
    return scope != null ? scope : Scope.STUB;
  }
}
