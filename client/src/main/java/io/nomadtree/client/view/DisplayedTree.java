package io.nomadtree.client.view;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Observations;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The local view in the form that the rules shared with the server read. */
final class DisplayedTree implements Observations.View {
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

  /** Returns whether the server cannot have an ensured node that the view lacks. */
  boolean isKnownNew(NodeId parent, String name, NodeId id) {
    ViewNode parentNode = overlay.findNode(parent);
    return overlay.isEnded(id) || (parentNode != null && parentNode.scope.getChild(name) != null);
  }

  ViewNode getNode(NodeId node) {
    return Objects.requireNonNull(overlay.findNode(node));
  }
}
