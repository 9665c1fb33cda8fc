package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.proto.Anchor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that the names in the paths of a download's subscriptions resolve to. The cursor keeps
 * them. With the first level, the next download does not need the root's shard. With the second,
 * such as a rep's accounts, it asks their shards in its first round, and checks in the same round
 * that the names still resolve to them. Deeper ancestors serve an {@link AncestorBypass}. For one
 * thread at a time.
 */
final class Anchors {
  private final Scope scope;
  private final Map<String, Anchor> topLevelByName = new TreeMap<>();
  private final Map<ByteString, Map<String, ByteString>> childrenByParent = new HashMap<>();

  /** The anchors whose children got tasks in advance, until a shard confirms them. */
  private final Map<String, Anchor> assumedByName = new HashMap<>();

  Anchors(Scope scope) {
    this.scope = scope;
  }

  /** Returns an instance that has seen the reports of the download that ended with a cursor. */
  static Anchors ofCursor(Scope scope, List<Anchor> known) {
    Anchors anchors = new Anchors(scope);
    Map<ByteString, Scope> scopesByNode = new HashMap<>(Map.of(ByteString.EMPTY, scope));
    for (Anchor anchor : known) {
      Scope parentScope = Objects.requireNonNull(scopesByNode.get(anchor.getParent()));
      Scope anchorScope = Objects.requireNonNull(parentScope.getChild(anchor.getName()));
      scopesByNode.put(anchor.getNode(), anchorScope);
      anchors.addAll(List.of(anchor));
      anchors.addChildren(anchor, anchorScope);
    }
    return anchors;
  }

  private void addChildren(Anchor anchor, Scope anchorScope) {
    if (!anchor.getChildIds().isEmpty()) {
      Map<String, ByteString> children = new HashMap<>();
      splitIds(anchor, anchorScope).forEach((name, id) -> children.put(name, id.toBytes()));
      childrenByParent.put(anchor.getNode(), children);
    }
  }

  /** Returns the child for each name in the scope of an ancestor, or null if they are unknown. */
  @Nullable Map<String, NodeId> findChildren(NodeId node, Scope nodeScope) {
    Map<String, ByteString> ids =
        node.isRoot() ? new HashMap<>() : childrenByParent.get(node.toBytes());
    if (ids == null) {
      return null;
    }
    if (node.isRoot()) {
      topLevelByName.forEach((name, anchor) -> ids.put(name, anchor.getNode()));
    }
    Map<String, NodeId> children = new LinkedHashMap<>();
    for (String name : nodeScope.namedChildren().keySet()) {
      children.put(name, NodeId.of(ids.getOrDefault(name, NodeId.ROOT.toBytes())));
    }
    return children;
  }

  /**
   * Returns the first tasks of a download for a device that carries {@code previous}.
   *
   * @param known the anchors in its cursor
   * @param maxAssumedCount for how many of them the children may be assumed; 0 unless {@code
   *     previous} is the present scope
   */
  List<ScanTask> createDeltaTasks(Scope previous, List<Anchor> known, int maxAssumedCount) {
    if (previous.carriesFields() || scope.carriesFields()) {
      return List.of(ScanTask.createDelta(NodeId.ROOT, previous, scope));
    }
    Set<String> names = new TreeSet<>(previous.namedChildren().keySet());
    names.addAll(scope.namedChildren().keySet());
    List<ScanTask> checks = new ArrayList<>();
    List<ScanTask> tasks = new ArrayList<>();
    for (Anchor anchor : known) {
      Scope childScope = scope.getChild(anchor.getName());
      if (!anchor.getParent().isEmpty() || childScope == null || !names.remove(anchor.getName())) {
        continue;
      }
      NodeId node = NodeId.of(anchor.getNode());
      if (checks.size() < maxAssumedCount && !anchor.getChildIds().isEmpty()) {
        assumedByName.put(anchor.getName(), anchor);
        checks.add(
            new ScanTask(
                ScanTask.Kind.ANCHOR_AND_CHILDREN, node, null, childScope, anchor.getNameBytes()));
        addChildTasks(anchor, childScope, tasks);
      } else {
        tasks.add(
            new ScanTask(
                ScanTask.Kind.ANCHOR,
                node,
                previous.getChild(anchor.getName()),
                childScope,
                anchor.getNameBytes()));
      }
    }
    for (String name : names) {
      tasks.add(ScanTask.createRootWalk(name, previous.getChild(name), scope.getChild(name)));
    }
    // The checks come first, so that they are part of the first round.
    tasks.addAll(0, checks);
    return tasks;
  }

  private static void addChildTasks(Anchor anchor, Scope anchorScope, List<ScanTask> tasks) {
    splitIds(anchor, anchorScope)
        .forEach(
            (name, child) -> {
              Scope childScope = Objects.requireNonNull(anchorScope.getChild(name));
              tasks.add(ScanTask.createDelta(child, childScope, childScope));
            });
  }

  /** Returns the children that exist, in the order of their names. */
  private static Map<String, NodeId> splitIds(Anchor anchor, Scope anchorScope) {
    Map<String, NodeId> children = new LinkedHashMap<>();
    ByteBuffer ids = anchor.getChildIds().asReadOnlyByteBuffer();
    for (String name : anchorScope.namedChildren().keySet()) {
      NodeId child = NodeId.read(ids);
      if (!child.isRoot()) {
        children.put(name, child);
      }
    }
    return children;
  }

  /** Adds what a scan or a resume token reports. */
  void addAll(List<Anchor> reported) {
    for (Anchor anchor : reported) {
      if (anchor.getParent().isEmpty()) {
        Anchor confirmed = assumedByName.remove(anchor.getName());
        topLevelByName.put(anchor.getName(), confirmed != null ? confirmed : anchor);
      } else {
        childrenByParent
            .computeIfAbsent(anchor.getParent(), _ -> new HashMap<>())
            .put(anchor.getName(), anchor.getNode());
      }
    }
  }

  /** If that is true after the first round, its results are unusable. */
  boolean hasUnconfirmedAssumption() {
    return !assumedByName.isEmpty();
  }

  /**
   * Returns the anchors for a cursor or resume token.
   *
   * @param hasSeenAllScans whether this instance has got the reports of the whole download
   */
  List<Anchor> encode(boolean hasSeenAllScans) {
    List<Anchor> encoded = new ArrayList<>();
    for (Anchor anchor : topLevelByName.values()) {
      Scope anchorScope = scope.getChild(anchor.getName());
      if (hasSeenAllScans && anchorScope != null) {
        addWithDescendants(anchor, anchorScope, encoded);
      } else {
        encoded.add(anchor);
      }
    }
    return encoded;
  }

  /** Adds {@code anchor}, and then the ancestors below it whose children are known. */
  private void addWithDescendants(Anchor anchor, Scope anchorScope, List<Anchor> encoded) {
    Map<String, ByteString> children = childrenByParent.get(anchor.getNode());
    Anchor complete =
        children == null
            ? anchor
            : anchor.toBuilder().setChildIds(joinIds(anchorScope, children)).build();
    encoded.add(complete);
    if (complete.getChildIds().isEmpty()) {
      return;
    }
    splitIds(complete, anchorScope)
        .forEach(
            (name, child) -> {
              Scope childScope = Objects.requireNonNull(anchorScope.getChild(name));
              if (!childScope.carriesFields() && childrenByParent.containsKey(child.toBytes())) {
                Anchor.Builder below =
                    Anchor.newBuilder()
                        .setParent(anchor.getNode())
                        .setName(name)
                        .setNode(child.toBytes());
                addWithDescendants(below.build(), childScope, encoded);
              }
            });
  }

  private static ByteString joinIds(Scope anchorScope, Map<String, ByteString> idsByName) {
    ByteBuffer ids = ByteBuffer.allocate(NodeId.BYTE_COUNT * anchorScope.namedChildren().size());
    for (String name : anchorScope.namedChildren().keySet()) {
      idsByName.getOrDefault(name, NodeId.ROOT.toBytes()).copyTo(ids);
    }
    return UnsafeByteOperations.unsafeWrap(ids.array());
  }
}
