package io.nomadtree.client.view;

import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.retry.ReferenceTrial;
import io.nomadtree.protocol.Coverage;
import io.nomadtree.protocol.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The local view in the form that the rules shared with the server read. */
final class DisplayedTree implements ReferenceTrial.View {
  /** In a larger view, the commit finds the other references. */
  private static final int MAX_SCANNED_NODE_COUNT = 100_000;

  private @Nullable Map<NodeId, Set<NodeId>> sourcesByTarget;
  private final Overlay overlay;

  DisplayedTree(Overlay overlay) {
    this.overlay = overlay;
  }

  @Override
  public boolean isLive(NodeId node) {
    return overlay.findLiveNode(node) != null;
  }

  @Override
  public NodeId getParent(NodeId node) {
    return Objects.requireNonNull(overlay.findParent(node));
  }

  @Override
  public String getName(NodeId node) {
    return getNode(node).getName();
  }

  @Override
  public Map<String, Value> getFields(NodeId node) {
    Map<String, Value> fields = new HashMap<>(getNode(node).fields);
    fields.values().removeIf(Values::isAbsent);
    return fields;
  }

  @Override
  public List<NodeId> listChildren(NodeId node) {
    List<NodeId> children = new ArrayList<>();
    overlay.getChildren(getNode(node)).forEach(child -> children.add(child.id));
    return children;
  }

  @Override
  public @Nullable NodeId findChild(NodeId parent, String name) {
    ViewNode child = overlay.findChild(parent, name);
    return child == null ? null : child.id;
  }

  @Override
  public @Nullable Value findValue(NodeId node, String field) {
    ViewNode liveNode = overlay.findLiveNode(node);
    return liveNode == null ? null : liveNode.findValue(field);
  }

  @Override
  public boolean isPositionedByAuthor(NodeId node) {
    return overlay.isPositioned(node);
  }

  @Override
  public Coverage getCoverage(NodeId node) {
    return getNode(node).scope.carriesWholeSubtree()
        ? Coverage.WHOLE_SUBTREE
        : Coverage.COVERAGE_UNSPECIFIED;
  }

  /** Returns whether the server cannot have an ensured node that the view lacks. */
  boolean isKnownNew(NodeId parent, String name, NodeId id) {
    ViewNode parentNode = overlay.findNode(parent);
    return overlay.isEnded(id) || (parentNode != null && parentNode.scope.getChild(name) != null);
  }

  @Override
  public Set<NodeId> listReferenceSources(Set<NodeId> targets) {
    if (sourcesByTarget == null) {
      sourcesByTarget = scanReferences();
    }
    Set<NodeId> sources = new HashSet<>();
    for (NodeId target : targets) {
      sources.addAll(sourcesByTarget.getOrDefault(target, Set.of()));
    }
    return sources;
  }

  void invalidateReferences() {
    sourcesByTarget = null;
  }

  private Map<NodeId, Set<NodeId>> scanReferences() {
    Map<NodeId, Set<NodeId>> sources = new HashMap<>();
    Deque<NodeId> pendingIds = new ArrayDeque<>(List.of(NodeId.ROOT));
    for (int count = 0; count < MAX_SCANNED_NODE_COUNT && !pendingIds.isEmpty(); count++) {
      NodeId node = pendingIds.remove();
      try {
        for (Value value : getNode(node).fields.values()) {
          if (Values.isLiveReference(value)) {
            sources
                .computeIfAbsent(NodeId.of(value.getReference().getNode()), key -> new HashSet<>())
                .add(node);
          }
        }
        pendingIds.addAll(listChildren(node));
      } catch (StoreException e) {
        if (e.getKind() != StoreException.Kind.REPLICA_DAMAGED) {
          throw e;
        }
      }
    }
    return sources;
  }

  ViewNode getNode(NodeId node) {
    return Objects.requireNonNull(overlay.findNode(node));
  }
}
