package io.nomadtree.client.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a {@link MatchTree}, by node ID. Most are blocks that no change ever reaches, so
 * those of one parent stay serialized until {@link #unpackBlocks}. That also lets a stored tree
 * load without them.
 */
final class MatchEntries<B> {
  /** A block, or a node whose children are entries. A block without matches has no entry. */
  static final class Entry<B> {
    final NodeId id;
    final int level;
    final int incarnation;
    final Value[] row;
    @Nullable Entry<B> parent;

    /** Null for a block. */
    @Nullable Set<Entry<B>> children;

    @Nullable B block;

    /** The children that are blocks, while they are not in {@code children}. */
    private @Nullable ByteString packedBlocks;

    Entry(NodeId id, int level, int incarnation, Value[] row) {
      this.id = id;
      this.level = level;
      this.incarnation = incarnation;
      this.row = row;
    }
  }

  private final Accumulator<B> accumulator;
  private final Map<NodeId, Entry<B>> entries = new HashMap<>();

  MatchEntries(Accumulator<B> accumulator) {
    this.accumulator = accumulator;
  }

  /** It does not find a packed block. */
  @Nullable Entry<B> find(NodeId id) {
    return entries.get(id);
  }

  void attach(Entry<B> entry, @Nullable Entry<B> parent) {
    entries.put(entry.id, entry);
    entry.parent = parent;
    if (parent != null) {
      getChildren(parent).add(entry);
    }
  }

  /** The entry stays findable. */
  void detach(Entry<B> entry) {
    if (entry.parent != null) {
      getChildren(entry.parent).remove(entry);
    }
  }

  /** Takes a detached entry, and removes the matches below it from the accumulator. */
  void removeSubtree(Entry<B> entry) {
    // A scan can have made a new entry for the same node.
    entries.remove(entry.id, entry);
    if (entry.block != null) {
      accumulator.removeBlock(entry.block);
    }
    if (entry.children != null) {
      entry.children.forEach(this::removeSubtree);
      decodeBlocks(entry).forEach(this::removeSubtree);
    }
  }

  void packBlocks(Entry<B> parent) {
    if (accumulator.findCodec() != null) {
      parent.packedBlocks = encodeBlocks(parent);
      Set<Entry<B>> remaining = new HashSet<>();
      for (Entry<B> child : getChildren(parent)) {
        if (child.children == null) {
          entries.remove(child.id);
        } else {
          remaining.add(child);
        }
      }
      parent.children = remaining;
    }
  }

  void unpackBlocks(Entry<B> parent) {
    decodeBlocks(parent).forEach(block -> attach(block, parent));
    parent.packedBlocks = null;
  }

  /** Returns a {@link StoredTree}, or null if no entry has children, or there is no codec. */
  @Nullable ByteString serialize(Collection<NodeId> changedIds) {
    Entry<B> root = find(NodeId.ROOT);
    if (accumulator.findCodec() == null || root == null || root.children == null) {
      return null;
    }
    StoredTree.Builder tree = StoredTree.newBuilder().setResult(getCodec().encodeResult());
    changedIds.forEach(id -> tree.addChangedIds(id.toBytes()));
    Deque<Entry<B>> stack = new ArrayDeque<>(List.of(root));
    while (!stack.isEmpty()) {
      Entry<B> entry = stack.pop();
      ByteString pack = entry.packedBlocks != null ? entry.packedBlocks : encodeBlocks(entry);
      tree.addEntries(encodeEntry(entry).setPackedBlocks(pack));
      getChildren(entry).stream().filter(child -> child.children != null).forEach(stack::push);
    }
    return tree.build().toByteString();
  }

  /** Takes a result of {@link #serialize}, and returns its {@code changedIds}. */
  List<NodeId> restore(ByteString content) {
    StoredTree tree = parseTree(content);
    getCodec().restoreResult(tree.getResult());
    Map<Integer, Entry<B>> lastByLevel = new HashMap<>();
    for (StoredEntry stored : tree.getEntriesList()) {
      Entry<B> entry = decodeEntry(stored);
      entry.children = new HashSet<>();
      entry.packedBlocks = stored.getPackedBlocks();
      attach(entry, lastByLevel.get(entry.level - 1));
      lastByLevel.put(entry.level, entry);
    }
    List<NodeId> changedIds = new ArrayList<>();
    tree.getChangedIdsList().forEach(id -> changedIds.add(NodeId.of(id)));
    return changedIds;
  }

  private ByteString encodeBlocks(Entry<B> parent) {
    StoredTree.Builder pack = StoredTree.newBuilder();
    for (Entry<B> child : getChildren(parent)) {
      if (child.children == null) {
        pack.addEntries(encodeEntry(child));
      }
    }
    return pack.build().toByteString();
  }

  private List<Entry<B>> decodeBlocks(Entry<B> parent) {
    List<Entry<B>> blocks = new ArrayList<>();
    if (parent.packedBlocks != null) {
      parseTree(parent.packedBlocks)
          .getEntriesList()
          .forEach(each -> blocks.add(decodeEntry(each)));
    }
    return blocks;
  }

  private StoredEntry.Builder encodeEntry(Entry<B> entry) {
    StoredEntry.Builder stored =
        StoredEntry.newBuilder()
            .setId(entry.id.toBytes())
            .setLevel(entry.level)
            .setIncarnation(entry.incarnation)
            .addAllRow(List.of(entry.row));
    return entry.block == null ? stored : stored.setBlock(getCodec().encodeBlock(entry.block));
  }

  private Entry<B> decodeEntry(StoredEntry stored) {
    Value[] row = stored.getRowList().toArray(new Value[0]);
    Entry<B> entry =
        new Entry<>(NodeId.of(stored.getId()), stored.getLevel(), stored.getIncarnation(), row);
    entry.block = stored.hasBlock() ? getCodec().decodeBlock(stored.getBlock()) : null;
    return entry;
  }

  private Accumulator.Codec<B> getCodec() {
    return Objects.requireNonNull(accumulator.findCodec());
  }

  private Set<Entry<B>> getChildren(Entry<B> parent) {
    return Objects.requireNonNull(parent.children);
  }

  private static StoredTree parseTree(ByteString content) {
    try {
      return StoredTree.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the content of a query's snapshot is no StoredTree", e);
    }
  }
}
