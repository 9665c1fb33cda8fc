package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lists children, for a {@link TreeReader}. */
public final class EdgeReader {
  /** The position before the first child. */
  public static final byte[] START = new byte[0];

  private static final int FIRST_BATCH_SIZE = 16;
  private static final int MAX_BATCH_SIZE = 256;

  private static final Comparator<Edge> HOLDER_ORDER =
      Comparator.comparing(Edge::isPresent)
          .thenComparingLong(Edge::timestamp)
          .thenComparingInt(Edge::operationIndex);

  private final PartitionReader reader;

  EdgeReader(PartitionReader reader) {
    this.reader = reader;
  }

  /**
   * Returns, in sibling order, the children that the node has at {@code from} or at {@code to}. It
   * reads them in batches, so the reader can be used between steps.
   *
   * @param position only children after it
   */
  public Iterator<Edge> iterate(NodeId parent, long from, long to, byte[] position) {
    return iterate(parent, null, from, to, position, /* includeAbsent= */ false);
  }

  /** Returns every edge that the node has or has had, compared between {@code from} and now. */
  public Iterator<Edge> iterateWithFormer(NodeId parent, long from) {
    return iterate(parent, null, from, NodeHistory.LATEST, START, /* includeAbsent= */ true);
  }

  private Iterator<Edge> iterate(
      NodeId parent,
      @Nullable String name,
      long from,
      long to,
      byte[] position,
      boolean includeAbsent) {
    return new Iterator<>() {
      private int batchSize = FIRST_BATCH_SIZE;
      private List<Edge> batch = list(parent, name, from, to, position, batchSize, includeAbsent);
      private int index;

      @Override
      public boolean hasNext() {
        if (index == batchSize) {
          batchSize = Math.min(4 * batchSize, MAX_BATCH_SIZE);
          batch =
              list(parent, name, from, to, batch.getLast().getPosition(), batchSize, includeAbsent);
          index = 0;
        }
        return index < batch.size();
      }

      @Override
      public Edge next() {
        return batch.get(index++);
      }
    };
  }

  /** Returns the children that have {@code name} at {@code from} or at {@code to}. */
  public List<Edge> find(NodeId parent, String name, long from, long to) {
    // The edges of an ensured parent can end without a write, so they are not cached.
    Edge holder = parent.isEnsured() || name.isEmpty() ? null : findCachedHolder(parent, name);
    return holder != null && holder.timestamp() <= from
        ? List.of(holder)
        : list(parent, name, from, to, START, Integer.MAX_VALUE, false);
  }

  private @Nullable Edge findCachedHolder(NodeId parent, String name) {
    Cell slot = new Cell(parent, name);
    Edge holder = reader.findHolder(slot);
    if (holder == null) {
      holder = findLastHolder(parent, name);
      if (holder == null || !holder.isPresent()) {
        return null;
      }
      reader.addHolder(slot, holder);
    }
    return holder;
  }

  /** Returns the child that has {@code name} now, or else the one that had it last, or null. */
  public @Nullable Edge findLastHolder(NodeId parent, String name) {
    return findLastHolder(parent, name, NodeHistory.LATEST);
  }

  /** Like {@link #findLastHolder(NodeId, String)}, as of {@code timestamp}. */
  public @Nullable Edge findLastHolder(NodeId parent, String name, long timestamp) {
    Edge last = null;
    for (Iterator<Edge> edges =
            iterate(parent, name, timestamp, timestamp, START, /* includeAbsent= */ true);
        edges.hasNext(); ) {
      Edge edge = edges.next();
      if (edge.timestamp() != 0 && (last == null || HOLDER_ORDER.compare(edge, last) > 0)) {
        last = edge;
      }
    }
    return last;
  }

  /** Returns the names with the NFC form of {@code name} that children have or have had. */
  public Collection<String> listSpellings(NodeId parent, String name) {
    String normalized = NodeNames.toNfc(name);
    Set<String> spellings = new TreeSet<>();
    Block block = reader.getBlockForHeaders(parent);
    for (NodeId child : block.getInsertedChildren(parent)) {
      spellings.add(block.getHistory(child).headers().getFirst().name());
    }
    byte[] prefix = TreeKeys.createEdgePrefix(parent).build();
    RangeCursor cursor =
        reader.openIndex(parent.placementKey(), Fingerprints.ofName(new Cell(parent, name)));
    // Each seek skips all names that share a prefix which no spelling has.
    for (cursor.seek(prefix); cursor.isWithin(prefix); ) {
      String stored = TreeKeys.getCell(cursor.getKey()).name();
      int length = 0;
      while (length < stored.length()
          && NodeNames.isPrefixOfSpelling(stored.substring(0, length), name)) {
        length = stored.offsetByCodePoints(length, 1);
      }
      spellings.add(stored);
      String skipped = stored.substring(0, length);
      byte successor = NodeNames.isPrefixOfSpelling(skipped, name) ? 1 : (byte) 0xFF;
      cursor.seek(
          new KeyBuilder(prefix)
              .addBytes(skipped.getBytes(StandardCharsets.UTF_8))
              .addBytes(new byte[] {successor})
              .build());
    }
    spellings.removeIf(spelling -> !NodeNames.toNfc(spelling).equals(normalized));
    return spellings;
  }

  private List<Edge> list(
      NodeId parent,
      @Nullable String name,
      long from,
      long to,
      byte[] position,
      int limit,
      boolean includeAbsent) {
    Block block = reader.getBlockForHeaders(parent);
    Header before = block.getHistory(parent).getAt(from);
    Header after = block.getHistory(parent).getAt(to);
    byte[] parentPrefix = TreeKeys.createEdgePrefix(parent).build();
    byte[] prefix =
        name == null ? parentPrefix : new KeyBuilder(parentPrefix).addText(name).build();
    NavigableMap<byte[], Edge> edges = new TreeMap<>(Arrays::compareUnsigned);
    if (name == null) {
      reader.beginTraversal(parent.placementKey());
    }
    RangeCursor cursor =
        name == null
            ? reader.openStructure(
                parent.placementKey(),
                Fingerprints.ofEdges(parent),
                includeAbsent ? 0 : Math.min(from, to))
            : reader.openIndex(parent.placementKey(), Fingerprints.ofName(new Cell(parent, name)));
    cursor.seek(
        position.length == 0
            ? prefix
            : TreeKeys.getEndOfVersions(new KeyBuilder(parentPrefix).addBytes(position).build()));
    while (cursor.isWithin(prefix) && edges.size() < limit) {
      byte[] edgePrefix = TreeKeys.removeVersion(cursor.getKey());
      boolean isPresent = isPresentAt(cursor, edgePrefix, to, after);
      long timestamp = cursor.isWithin(edgePrefix) ? TreeKeys.getTimestamp(cursor.getKey()) : 0;
      int operationIndex = timestamp == 0 ? 0 : TreeKeys.getOperationIndex(cursor.getKey());
      boolean wasPresent =
          (timestamp <= from && Objects.equals(before, after))
              ? isPresent
              : isPresentAt(cursor, edgePrefix, from, before);
      cursor.advanceTo(TreeKeys.getEndOfVersions(edgePrefix));
      if (isPresent || wasPresent || includeAbsent) {
        int childOffset = edgePrefix.length - NodeId.BYTE_COUNT;
        String childName =
            new String(
                edgePrefix,
                parentPrefix.length,
                childOffset - 1 - parentPrefix.length,
                StandardCharsets.UTF_8);
        NodeId child = NodeId.read(ByteBuffer.wrap(edgePrefix).position(childOffset));
        edges.put(
            Arrays.copyOfRange(edgePrefix, parentPrefix.length, edgePrefix.length),
            new Edge(childName, child, wasPresent, isPresent, timestamp, operationIndex));
      }
    }
    for (NodeId child : block.getInsertedChildren(parent)) {
      Edge edge = getInsertedEdge(child, block.getHistory(child), from, to);
      if ((edge.isPresent() || edge.wasPresent()) && (name == null || name.equals(edge.name()))) {
        byte[] childPosition = edge.getPosition();
        if (Arrays.compareUnsigned(childPosition, position) > 0) {
          edges.put(childPosition, edge);
        }
      }
    }
    while (edges.size() > limit) {
      edges.pollLastEntry();
    }
    return new ArrayList<>(edges.values());
  }

  private static boolean isPresentAt(
      RangeCursor cursor, byte[] edgePrefix, long timestamp, @Nullable Header parent) {
    cursor.advanceTo(TreeKeys.getVersionBound(edgePrefix, timestamp));
    return parent != null
        && cursor.isWithin(edgePrefix)
        && TreeKeys.isAtOrAfter(cursor.getKey(), parent.creator())
        && cursor.getValue()[0] == 1;
  }

  /** Derives the edge that the insert of {@code child} made from the child's headers. */
  private static Edge getInsertedEdge(NodeId child, NodeHistory history, long from, long to) {
    Header creation = history.headers().getFirst();
    Predicate<@Nullable Header> hasEdge =
        header ->
            header != null
                && !header.isTombstone()
                && header.parent().equals(creation.parent())
                && header.name().equals(creation.name());
    Header after = history.getAt(to);
    long timestamp = after == null ? 0 : after.writer().timestamp();
    return new Edge(
        creation.name(),
        child,
        hasEdge.test(history.getAt(from)),
        hasEdge.test(after),
        timestamp,
        after == null ? 0 : after.writer().operationIndex());
  }

  /** Returns up to {@code limit} links of a partition, for the children after {@code position}. */
  public LinkTable readLinks(long placementKey, long from, long to, byte[] position, int limit) {
    byte[] prefix = TreeKeys.createLinkPrefix().addLong(placementKey).build();
    return LinkTable.read(reader.getStoreCursor(), prefix, position, from, to, limit);
  }

  /** Returns the link from a partition to one child. */
  public LinkTable readLink(long placementKey, NodeId child, long from, long to) {
    byte[] prefix =
        TreeKeys.createLinkPrefix().addLong(placementKey).addBytes(child.toByteArray()).build();
    return LinkTable.read(reader.getStoreCursor(), prefix, START, from, to, 1);
  }
}
