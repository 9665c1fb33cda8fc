package io.nomadtree.importer;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds nodes by path in one snapshot. It lists a parent's children once, unless they are many and
 * spread over the shards: such a listing takes a call for each child. Thread-safe.
 */
final class PathResolver {
  /** About a sixteenth of the heap. */
  private static final long MAX_CACHE_ENTRY_COUNT =
      Math.max(50_000, Runtime.getRuntime().maxMemory() / 8192);

  private static final int FIRST_PAGE_NODE_COUNT = 64;
  private static final int MAX_PREFETCHED_NODE_COUNT = 512;

  private final ServerClient server;
  private final long timestamp;

  /** Is empty for a parent whose children are not listed. */
  private final LoadingCache<NodeId, Optional<Map<String, NodeId>>> childrenByParent =
      Caffeine.newBuilder().maximumSize(MAX_CACHE_ENTRY_COUNT).build(this::listChildren);

  private final LoadingCache<List<String>, Optional<NodeId>> unlistedNodesByPath =
      Caffeine.newBuilder().maximumSize(MAX_CACHE_ENTRY_COUNT).build(this::readNode);

  PathResolver(ServerClient server, long timestamp) {
    this.server = server;
    this.timestamp = timestamp;
  }

  long getTimestamp() {
    return timestamp;
  }

  /** Returns the node at {@code names} from the root, or null if there is none. */
  @Nullable NodeId findNode(List<String> names) {
    NodeId node = NodeId.ROOT;
    try {
      for (int i = 0; i < names.size() && node != null; i++) {
        if (names.size() - i > 1 && childrenByParent.getIfPresent(node) == null) {
          // One more level tells findDescendant which children the node at names has.
          prefetchSubtree(node, names.size() - i + 1);
        }
        node = findChild(childrenByParent.get(node), names.subList(0, i + 1));
      }
    } catch (NomadtreeException e) {
      throw createFailure(names, e);
    }
    return node;
  }

  /**
   * Returns the node at {@code names} below the existing path {@code start}, or null. It uses the
   * listings that are cached, and requests no other.
   */
  @Nullable NodeId findDescendant(List<String> start, List<String> names) {
    List<String> path = new ArrayList<>(start);
    path.addAll(names);
    NodeId node = NodeId.ROOT;
    try {
      for (int i = 0; i < path.size() && node != null; i++) {
        node =
            findChild(
                Objects.requireNonNullElse(childrenByParent.getIfPresent(node), Optional.empty()),
                path.subList(0, i + 1));
      }
    } catch (NomadtreeException e) {
      throw createFailure(path, e);
    }
    return node;
  }

  /** {@code siblings} is the listing of the parent of {@code path}, if there is one. */
  private @Nullable NodeId findChild(Optional<Map<String, NodeId>> siblings, List<String> path) {
    return siblings.isPresent()
        ? siblings.get().get(NodeNames.selectSpelling(path.getLast(), siblings.get()::containsKey))
        : unlistedNodesByPath.get(List.copyOf(path)).orElse(null);
  }

  /** A {@code NomadtreeException} would count as a bad row. */
  private static IllegalStateException createFailure(List<String> names, NomadtreeException cause) {
    return new IllegalStateException(
        "cannot read " + TreePaths.format(names) + ": " + cause.getMessage(), cause);
  }

  /** Caches the listings of {@code depth} levels with one request, if they are small. */
  private void prefetchSubtree(NodeId top, int depth) {
    ReadResponse page =
        server.readPage(createRead(top, depth).setMaxNodeCount(MAX_PREFETCHED_NODE_COUNT).build());
    if (!page.getNextPageToken().isEmpty()) {
      return;
    }
    Map<NodeId, List<Node>> nodesByParent =
        page.getNodesList().stream()
            .skip(1)
            .collect(Collectors.groupingBy(node -> NodeId.of(node.getParent())));
    // The deepest level has no children in the page, so its nodes get no listing.
    List<NodeId> parents = page.getNodesCount() == 0 ? List.of() : List.of(top);
    for (int level = 0; level < depth; level++) {
      List<NodeId> nextParents = new ArrayList<>();
      for (NodeId parent : parents) {
        List<Node> children = nodesByParent.getOrDefault(parent, List.of());
        childrenByParent.put(parent, indexByName(children));
        children.forEach(child -> nextParents.add(NodeId.of(child.getId())));
      }
      parents = nextParents;
    }
  }

  private ReadRequest.Builder createRead(NodeId top, int depth) {
    return ReadRequest.newBuilder().setNode(top.toBytes()).setTimestamp(timestamp).setDepth(depth);
  }

  private Optional<Map<String, NodeId>> listChildren(NodeId parent) {
    ReadRequest.Builder request = createRead(parent, 1);
    ReadResponse page =
        server.readPage(request.clone().setMaxNodeCount(FIRST_PAGE_NODE_COUNT).build());
    List<Node> nodes = page.getNodesList();
    if (!page.getNextPageToken().isEmpty()) {
      // A slow cluster can end the page before the first child.
      if (nodes.size() <= 1
          || nodes.stream().anyMatch(node -> isSpread(parent, NodeId.of(node.getId())))) {
        return Optional.empty();
      }
      nodes = server.readSubtree(request.build());
    }
    return indexByName(nodes.stream().skip(1).toList());
  }

  private static Optional<Map<String, NodeId>> indexByName(List<Node> children) {
    return Optional.of(
        children.stream()
            .filter(child -> !child.getName().isEmpty())
            .collect(Collectors.toMap(Node::getName, child -> NodeId.of(child.getId()))));
  }

  private Optional<NodeId> readNode(List<String> names) {
    ReadRequest request =
        ReadRequest.newBuilder()
            .setPath(TreePaths.format(names))
            .setTimestamp(timestamp)
            .setDepth(0)
            .build();
    return server.readPage(request).getNodesList().stream()
        .findFirst()
        .map(node -> NodeId.of(node.getId()));
  }

  private static boolean isSpread(NodeId parent, NodeId child) {
    return Placement.REGIONAL.createKey(parent.placementKey(), child.placementKey())
        != child.placementKey();
  }
}
