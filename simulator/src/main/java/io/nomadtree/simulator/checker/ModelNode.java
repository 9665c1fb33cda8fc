package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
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

  private @Nullable Map<String, FieldHistory> fields;

  /** Every node that was ever a child, each once. */
  private List<ModelNode> allChildren = List.of();

  private Map<String, ModelNode> liveChildrenByName = Map.of();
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
    return version.actual();
  }

  PositionVersion getLatestVersion() {
    return version;
  }

  /** Returns the position versions, newest first. */
  Stream<PositionVersion> streamVersions() {
    return Stream.iterate(version, Objects::nonNull, PositionVersion::previous);
  }

  /** Returns the operations of the matching position versions, except those that had no effect. */
  Stream<Write> streamWrites(Predicate<PositionVersion> filter) {
    return streamVersions()
        .filter(candidate -> !candidate.isNoOp() && filter.test(candidate))
        .map(PositionVersion::write);
  }

  /** Returns the operation that opened the latest validity interval. */
  Write getCreation() {
    return streamVersions()
        .filter(
            candidate ->
                candidate.kind() == PositionVersion.Kind.CREATE
                    && (candidate.previous() == null || !candidate.previous().actual().isLive()))
        .findFirst()
        .orElseThrow()
        .write();
  }

  List<ModelNode> getAllChildren() {
    return allChildren;
  }

  @Nullable ModelNode findLiveChild(String name) {
    return liveChildrenByName.get(name);
  }

  /** Returns the history of every field that was ever used, by name. */
  Map<String, FieldHistory> getFields() {
    if (fields == null) {
      fields = decodeFields();
      encodedInsert = null;
    }
    return fields;
  }

  FieldHistory getField(String name) {
    return getFields().computeIfAbsent(name, _ -> new FieldHistory());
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
      getFields()
          .forEach(
              (name, history) -> {
                if (!ModelValues.isAbsent(history.getValue())) {
                  node.addFields(Field.newBuilder().setName(name).setValue(history.getValue()));
                }
              });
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
        position.parent().liveChildrenByName.remove(position.name());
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
    return TreeView.CURRENT.getPath(this).stream()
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

  private Map<String, FieldHistory> decodeFields() {
    Map<String, FieldHistory> histories = new TreeMap<>();
    if (encodedInsert == null) {
      return histories;
    }
    Write creation = streamVersions().toList().getLast().write();
    try {
      for (Field field : Insert.parseFrom(encodedInsert).getFieldsList()) {
        FieldHistory history = new FieldHistory();
        history.addVersion(creation, FieldEffect.createSet(field.getValue()), field.getValue());
        histories.put(field.getName(), history);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("cannot decode the insert of " + this, e);
    }
    return histories;
  }
}
