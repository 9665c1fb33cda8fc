package io.nomadtree.server.tree;

import com.google.protobuf.MessageLite;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredHeader;
import io.nomadtree.server.storage.Messages;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;

/** Gives the entries of one segment the form that its rewritten records yield. For one use. */
final class SegmentRedactor {
  private final HistoryFilter filter;
  private final NavigableMap<byte[], byte[]> entries;
  private final NavigableMap<byte[], byte[]> formerEdges;
  private boolean hasChanged;

  /** It changes both maps. */
  SegmentRedactor(
      HistoryFilter filter,
      NavigableMap<byte[], byte[]> entries,
      NavigableMap<byte[], byte[]> formerEdges) {
    this.filter = filter;
    this.entries = entries;
    this.formerEdges = formerEdges;
  }

  NavigableMap<byte[], byte[]> getEntries() {
    return entries;
  }

  NavigableMap<byte[], byte[]> getFormerEdges() {
    return formerEdges;
  }

  /** Adds each removal of an edge under the child's new name, and returns whether one was new. */
  boolean copyEdgeRemovals() {
    for (NavigableMap<byte[], byte[]> part : List.of(entries, formerEdges)) {
      for (byte[] key : listRenamedEdges(part)) {
        byte[] value = Objects.requireNonNull(part.get(key));
        if (!isPresent(value)) {
          putEdge(part, redactEdgeKey(key), value);
        }
      }
    }
    return hasChanged;
  }

  /** Returns whether an entry has changed. */
  boolean redactEntries() {
    for (NavigableMap<byte[], byte[]> part : List.of(entries, formerEdges)) {
      for (byte[] key : listRenamedEdges(part)) {
        putEdge(part, redactEdgeKey(key), Objects.requireNonNull(part.remove(key)));
        hasChanged = true;
      }
    }
    entries.replaceAll(this::redactValue);
    return hasChanged;
  }

  private List<byte[]> listRenamedEdges(NavigableMap<byte[], byte[]> part) {
    return part.keySet().stream()
        .filter(key -> !TreeKeys.isBlockKey(key) && TreeKeys.isEdgeKey(key) && isAffected(key))
        .filter(key -> !Arrays.equals(key, redactEdgeKey(key)))
        .toList();
  }

  private byte[] redactEdgeKey(byte[] key) {
    Cell slot = TreeKeys.getCell(key);
    NodeId child = TreeKeys.getChild(key);
    return TreeKeys.createEdgeKey(
        new Cell(slot.node(), filter.redactName(child, slot.name())),
        child,
        TreeKeys.getTimestamp(key),
        TreeKeys.getOperationIndex(key));
  }

  /** The two edges of a rename get the same key, and only the present one stays. */
  private void putEdge(NavigableMap<byte[], byte[]> part, byte[] key, byte[] value) {
    if (isPresent(value) || !(entries.containsKey(key) || formerEdges.containsKey(key))) {
      entries.remove(key);
      formerEdges.remove(key);
      part.put(key, value);
      hasChanged = true;
    }
  }

  private static boolean isPresent(byte[] edgeValue) {
    return edgeValue[0] == 1;
  }

  private boolean isAffected(byte[] versionKey) {
    return TreeKeys.getTimestamp(versionKey) <= filter.getThrough();
  }

  /** The entry of a block only points to its record. */
  private byte[] redactValue(byte[] key, byte[] value) {
    if (TreeKeys.isBlockKey(key) || !isAffected(key)) {
      return value;
    }
    if (TreeKeys.isHeaderKey(key)) {
      StoredHeader header = Messages.parse(StoredHeader.parser(), value);
      String name = filter.redactName(TreeKeys.getNode(key), header.getName());
      return replaceValue(value, header, header.toBuilder().setName(name).build());
    }
    Cell cell = TreeKeys.isFieldKey(key) ? TreeKeys.getCell(key) : null;
    if (cell == null || !filter.erasesField(cell.node(), cell.name())) {
      return value;
    }
    StoredFieldVersion version = Messages.parse(StoredFieldVersion.parser(), value);
    return replaceValue(
        value,
        version,
        StoredFieldVersion.newBuilder()
            .setWriter(version.getWriter().toBuilder().setKind(OperationKind.SET))
            .setValue(Values.ABSENT)
            .setPartIndex(version.getPartIndex())
            .build());
  }

  private byte[] replaceValue(byte[] value, MessageLite parsed, MessageLite redacted) {
    if (redacted.equals(parsed)) {
      return value;
    }
    hasChanged = true;
    return redacted.toByteArray();
  }
}
