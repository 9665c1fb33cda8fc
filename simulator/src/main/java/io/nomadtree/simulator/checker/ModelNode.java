package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node with all its versions, and the digests of its current subtree. Equality is identity. Only
 * {@link ModelTree} changes a node. Not thread-safe.
 */
final class ModelNode {
  private static final long[] NO_DIGESTS = {};

  private final ByteString id;
  private PositionVersion version;

  /** The encoded Insert, until a field is first used: most nodes of a storm never are. */
  private byte @Nullable [] encodedInsert;

  private @Nullable Map<String, FactHistory> fields;

  /** Every node that was ever a live child, each once. */
  private List<ModelNode> allChildren = List.of();

  private Map<String, ModelNode> liveChildrenByName = Map.of();

  /** The names that children have or have had, and that are not in NFC. */
  private Set<String> uncomposedNames = Set.of();

  private long headerDigest;
  private long fieldDigest;

  /** Element i is the digest of the live nodes that are i + 1 levels below this one. */
  private long[] levelDigests = NO_DIGESTS;

  /** Creates a node with the fields of {@code insert}, and links it to its parent. */
  ModelNode(ByteString id, PositionVersion creation, Insert insert) {
    this.id = id;
    this.version = creation;
    this.encodedInsert = insert.getFieldsCount() == 0 ? null : insert.toByteArray();
    for (Field field : insert.getFieldsList()) {
      fieldDigest += ReplicaDigest.hashField(id, field.getName(), field.getValue());
    }
    link();
  }

  ByteString getId() {
    return id;
  }

  Position getPosition() {
    return version.position();
  }

  PositionVersion getLatestVersion() {
    return version;
  }

  /** Returns the position versions, newest first. */
  Stream<PositionVersion> streamVersions() {
    return Stream.iterate(version, Objects::nonNull, PositionVersion::previous);
  }

  /** Returns the operation that opened the latest validity interval, which must exist. */
  Write getCreation() {
    return streamVersions()
        .filter(PositionVersion::opensInterval)
        .findFirst()
        .orElseThrow()
        .write();
  }

  /** Returns the position at {@code timestamp}, or null if the node had none yet. */
  @Nullable Position findPositionAt(long timestamp) {
    PositionVersion candidate = version;
    while (candidate != null && candidate.write().getTimestamp() > timestamp) {
      candidate = candidate.previous();
    }
    return candidate == null ? null : candidate.position();
  }

  boolean isLive() {
    return getPosition().isLive();
  }

  boolean isEnsured() {
    return Identifiers.isEnsured(id);
  }

  /** Returns the current or last parent, which is null for the root. */
  @Nullable ModelNode getParent() {
    return getPosition().parent();
  }

  String getName() {
    return getPosition().name();
  }

  /** Returns the node and its current or last ancestors, upwards. */
  List<ModelNode> listLineage() {
    List<ModelNode> lineage = new ArrayList<>();
    for (ModelNode node = this; node != null; node = node.getParent()) {
      lineage.add(node);
    }
    return lineage;
  }

  /** Returns the node and the nodes that its ID derives from. */
  List<ModelNode> listEnsuredPath() {
    List<ModelNode> path = new ArrayList<>(List.of(this));
    while (path.getLast().isEnsured()) {
      path.add(Objects.requireNonNull(path.getLast().getParent()));
    }
    return path;
  }

  /** Returns the current or last names from the root down to the node. */
  List<String> getPath() {
    return listLineage().reversed().stream().skip(1).map(ModelNode::getName).toList();
  }

  List<ModelNode> listChildren() {
    return allChildren.stream().filter(child -> child.getPosition().isLiveChildOf(this)).toList();
  }

  /** Returns the node and its live descendants, each before its children. */
  List<ModelNode> listSubtree() {
    List<ModelNode> subtree = new ArrayList<>(List.of(this));
    for (int i = 0; i < subtree.size(); i++) {
      subtree.addAll(subtree.get(i).listChildren());
    }
    return subtree;
  }

  /** Returns the fields that have a value. */
  Map<String, Value> getValues() {
    Map<String, Value> values = new TreeMap<>();
    getFields().forEach((name, history) -> values.put(name, history.getValue()));
    values.values().removeIf(ModelValues::isAbsent);
    return values;
  }

  List<ModelNode> getAllChildren() {
    return allChildren;
  }

  /** Returns the live children whose names differ from {@code name} but have its NFC form. */
  List<ModelNode> listChildrenInOtherForm(String name) {
    String composed = Normalizer.normalize(name, Normalizer.Form.NFC);
    return Stream.concat(Stream.of(composed), uncomposedNames.stream())
        .filter(other -> !other.equals(name))
        .filter(other -> Normalizer.normalize(other, Normalizer.Form.NFC).equals(composed))
        .sorted()
        .map(liveChildrenByName::get)
        .filter(Objects::nonNull)
        .toList();
  }

  @Nullable ModelNode findLiveChild(String name) {
    return liveChildrenByName.get(name);
  }

  /** Returns the history of every field that was ever used, by name. */
  Map<String, FactHistory> getFields() {
    if (fields == null) {
      fields = decodeFields();
      encodedInsert = null;
    }
    return fields;
  }

  FactHistory getField(String name) {
    return getFields().computeIfAbsent(name, _ -> new FactHistory(ModelValues.ABSENT));
  }

  long getHeaderDigest() {
    return headerDigest;
  }

  long getFieldDigest() {
    return fieldDigest;
  }

  /** Returns the digest of the live descendants that are at most {@code depth} levels below. */
  long getDescendantDigest(int depth) {
    long digest = 0;
    for (int level = 0; level < Math.min(depth, levelDigests.length); level++) {
      digest += levelDigests[level];
    }
    return digest;
  }

  /** Returns the node as a device or a reader gets it. */
  Node toMessage(boolean includesFields) {
    Position position = getPosition();
    Node.Builder node =
        Node.newBuilder()
            .setId(id)
            .setParent(getParentId())
            .setName(position.name())
            .setValidFrom(position.validFrom());
    if (includesFields) {
      getValues().forEach((name, value) -> node.addFieldsBuilder().setName(name).setValue(value));
    }
    return node.build();
  }

  /** Replaces the latest position version, with a new one or with its predecessor. */
  void setVersion(PositionVersion newVersion) {
    unlink();
    version = newVersion;
    link();
  }

  /** Removes the node from its parent's names and its ancestors' digests. */
  void unlink() {
    Position position = getPosition();
    if (position.parent() != null && position.isLive()) {
      if (!position.name().isEmpty()) {
        // Within a mergeWithChildren, a child can have taken the name of its duplicate already.
        position.parent().liveChildrenByName.remove(position.name(), this);
      }
      addSubtreeToAncestors(-1);
    }
  }

  /** Appends a node that was never a child before. */
  void addChild(ModelNode child) {
    if (allChildren.isEmpty()) {
      allChildren = new ArrayList<>(4);
    }
    allChildren.add(child);
  }

  void removeLastChild() {
    allChildren.removeLast();
  }

  void updateFieldDigest(String field, Value oldValue, Value newValue) {
    long delta =
        ReplicaDigest.hashField(id, field, newValue) - ReplicaDigest.hashField(id, field, oldValue);
    fieldDigest += delta;
    if (getPosition().isLive()) {
      addToAncestors(0, delta);
    }
  }

  /** Returns the current or last path, and the ID. */
  @Override
  public String toString() {
    return getPath().stream()
        .map(name -> name.isEmpty() ? "(unnamed)" : name)
        .collect(Collectors.joining("/", "/", " [" + Identifiers.formatNodeId(id) + "]"));
  }

  private ByteString getParentId() {
    ModelNode parent = getPosition().parent();
    return parent == null ? ByteString.EMPTY : parent.id;
  }

  private void link() {
    Position position = getPosition();
    ModelNode parent = position.parent();
    headerDigest =
        ReplicaDigest.hashHeader(id, getParentId(), position.name(), position.validFrom());
    if (parent == null || !position.isLive()) {
      return;
    }
    if (!position.name().isEmpty()) {
      if (parent.liveChildrenByName.isEmpty()) {
        parent.liveChildrenByName = new HashMap<>(4);
      }
      parent.liveChildrenByName.put(position.name(), this);
      if (!Normalizer.isNormalized(position.name(), Normalizer.Form.NFC)) {
        parent.uncomposedNames = new HashSet<>(parent.uncomposedNames);
        parent.uncomposedNames.add(position.name());
      }
    }
    addSubtreeToAncestors(1);
  }

  private void addSubtreeToAncestors(int sign) {
    addToAncestors(0, sign * (headerDigest + fieldDigest));
    for (int level = 0; level < levelDigests.length; level++) {
      if (levelDigests[level] != 0) {
        addToAncestors(level + 1, sign * levelDigests[level]);
      }
    }
  }

  /** Adds {@code delta}, which belongs to nodes {@code depth} levels below this one. */
  private void addToAncestors(int depth, long delta) {
    int level = depth;
    for (ModelNode ancestor = getPosition().parent();
        ancestor != null;
        ancestor = ancestor.getPosition().parent()) {
      if (level >= ancestor.levelDigests.length) {
        ancestor.levelDigests = Arrays.copyOf(ancestor.levelDigests, level + 1);
      }
      ancestor.levelDigests[level++] += delta;
    }
  }

  private Map<String, FactHistory> decodeFields() {
    Map<String, FactHistory> histories = new TreeMap<>();
    if (encodedInsert == null) {
      return histories;
    }
    Write creation = streamVersions().toList().getLast().write();
    try {
      for (Field field : Insert.parseFrom(encodedInsert).getFieldsList()) {
        FactHistory history = new FactHistory(ModelValues.ABSENT);
        history.addVersion(creation, field.getValue());
        histories.put(field.getName(), history);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("cannot decode the insert of " + this, e);
    }
    return histories;
  }
}
