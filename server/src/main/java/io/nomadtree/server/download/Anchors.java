package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A scope, with the nodes that the names in its paths resolved to at a watermark. A cursor holds
 * them, so that the next download neither parses subscriptions nor looks up names. Immutable.
 *
 * @param entries in pre-order, from the root down to the first nodes that carry fields
 */
record Anchors(List<Entry> entries, ByteString serialized) {
  /**
   * One name in a path.
   *
   * @param parentIndex -1 for the root
   * @param node null if no child had the name
   * @param scope null for an existing ancestor, whose scope consists of the entries below it
   */
  record Entry(int parentIndex, ByteString name, @Nullable NodeId node, @Nullable Scope scope) {}

  /** A name below a parent. */
  record Position(NodeId parent, ByteString name) {}

  // An entry is a sequence of these fields. The node comes last, and is empty if there is none.
  private static final int PARENT_NUMBER_FIELD = 1;
  private static final int NAME_FIELD = 2;
  private static final int SCOPE_FIELD = 3;
  private static final int NODE_FIELD = 4;

  static Anchors parse(ByteString serialized) {
    List<Entry> entries = new ArrayList<>(serialized.size() / NodeId.BYTE_COUNT);
    int parentIndex = -1;
    ByteString name = ByteString.EMPTY;
    Scope scope = null;
    for (WireReader input = WireReader.of(serialized); input.nextField(); ) {
      switch (input.getNumber()) {
        case PARENT_NUMBER_FIELD -> parentIndex = (int) input.getScalar() - 1;
        case NAME_FIELD -> name = input.getBytes();
        case SCOPE_FIELD -> scope = ScopeCodec.INLINE.read(input);
        default -> {
          NodeId node = input.getLength() == 0 ? null : input.getNodeId();
          entries.add(new Entry(parentIndex, name, node, scope));
          scope = null;
        }
      }
    }
    return new Anchors(entries, serialized);
  }

  /** Returns the serialized anchors of {@code scope}. A name without a node counts as unused. */
  static ByteString serialize(Scope scope, Map<Position, NodeId> nodesByPosition) {
    WireWriter output = new WireWriter(256);
    writeEntries(output, NodeId.ROOT, scope, 1, nodesByPosition);
    return output.buildByteString();
  }

  /** Writes entry {@code number}, from 1, and those below it. Returns the last one's number. */
  private static int writeEntries(
      WireWriter output,
      @Nullable NodeId node,
      Scope scope,
      int number,
      Map<Position, NodeId> nodesByPosition) {
    if (node == null || scope.carriesFields()) {
      ScopeCodec.INLINE.write(output, SCOPE_FIELD, scope);
      output.addField(NODE_FIELD, node == null ? ByteString.EMPTY : node.toBytes());
      return number;
    }
    output.addField(NODE_FIELD, node);
    int lastNumber = number;
    for (Map.Entry<String, Scope> child : scope.namedChildren().entrySet()) {
      ByteString name = ByteString.copyFromUtf8(child.getKey());
      output.addVarint(PARENT_NUMBER_FIELD, number).addField(NAME_FIELD, name);
      NodeId childNode = nodesByPosition.get(new Position(node, name));
      lastNumber =
          writeEntries(output, childNode, child.getValue(), lastNumber + 1, nodesByPosition);
    }
    return lastNumber;
  }

  /** Returns the position of the entry at {@code index}, which is not the root. */
  Position getPosition(int index) {
    Entry entry = entries.get(index);
    return new Position(Objects.requireNonNull(entries.get(entry.parentIndex).node), entry.name);
  }

  /** Returns the nodes of all entries except those at {@code excludedIndexes}. */
  Map<Position, NodeId> mapNodesByPosition(BitSet excludedIndexes) {
    Map<Position, NodeId> nodesByPosition = new HashMap<>();
    for (int i = 1; i < entries.size(); i++) {
      NodeId node = entries.get(i).node;
      if (node != null && !excludedIndexes.get(i)) {
        nodesByPosition.put(getPosition(i), node);
      }
    }
    return nodesByPosition;
  }

  /** Returns the scope of the entry at {@code index}. That of index 0 is the whole scope. */
  Scope buildScope(int index) {
    Scope scope = entries.get(index).scope;
    if (scope != null) {
      return scope;
    }
    SortedMap<String, Scope> children = new TreeMap<>();
    for (int i = index + 1; i < entries.size() && entries.get(i).parentIndex >= index; i++) {
      if (entries.get(i).parentIndex == index) {
        children.put(entries.get(i).name.toStringUtf8(), buildScope(i));
      }
    }
    return new Scope(false, 0, children);
  }
}
