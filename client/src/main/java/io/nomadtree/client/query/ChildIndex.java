package io.nomadtree.client.query;

import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The children of one node, sorted by a field. It packs them into two strings, which load and are
 * searched many times faster than an object for each child. Internal to the SDK; immutable.
 */
public final class ChildIndex {
  /**
   * One child.
   *
   * @param position the sort key, U+0000 and the node ID, which is also a page's cursor
   * @param text the folded search fields, each followed by a space
   */
  public record Entry(String position, String text) {
    /** {@code fields} are those of {@link ChildQuery#listIndexFields}. */
    public static Entry of(
        NodeId id, String name, Function<String, Value> getValue, List<String> fields) {
      List<Value> values = new ArrayList<>(fields.size());
      for (String field : fields) {
        values.add(
            field.equals(ChildQuery.NODE_NAME) ? Values.ofText(name) : getValue.apply(field));
      }
      return of(id, values);
    }

    /** {@code values} are those of the sort field, and then of the search fields. */
    static Entry of(NodeId id, List<Value> values) {
      return new Entry(
          SortKeys.toSortKey(values.get(0)) + '\0' + id,
          SortKeys.joinSearchTexts(values.subList(1, values.size())));
    }
  }

  public static final ChildIndex EMPTY = of(new ArrayList<>());

  private final PackedStrings positions;
  private final PackedStrings texts;

  private ChildIndex(PackedStrings positions, PackedStrings texts) {
    this.positions = positions;
    this.texts = texts;
  }

  /** Sorts {@code entries}, in linear time for a part that is in order. */
  public static ChildIndex of(List<Entry> entries) {
    entries.sort(Comparator.comparing(Entry::position));
    return new ChildIndex(
        PackedStrings.pack(entries, Entry::position), PackedStrings.pack(entries, Entry::text));
  }

  public static ChildIndex build(List<Node> children, List<String> fields) {
    return of(createEntries(children, fields));
  }

  /** Reads the result of {@link #serialize}. */
  public static ChildIndex parse(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return new ChildIndex(PackedStrings.read(input), PackedStrings.read(input));
  }

  public byte[] serialize() {
    return positions.serialize().concat(texts.serialize()).toByteArray();
  }

  public int getEntryCount() {
    return positions.getCount();
  }

  /** Returns the index without the entries of {@code removedIds}, and then with {@code added}. */
  public ChildIndex replace(List<NodeId> removedIds, List<Node> added, List<String> fields) {
    Set<NodeId> removed = new HashSet<>(removedIds);
    List<Entry> entries = createEntries(added, fields);
    // Most downloads change only other fields, such as a price.
    return entries.size() == removed.size() && entries.stream().allMatch(this::hasEntry)
        ? this
        : replaceEntries(removed, entries);
  }

  /** As {@link #replace}. It appends the remaining entries to {@code entries}. */
  ChildIndex replaceEntries(Set<NodeId> removedIds, List<Entry> entries) {
    Set<String> removed = new HashSet<>();
    removedIds.forEach(id -> removed.add(id.toString()));
    for (int i = 0; i < getEntryCount(); i++) {
      String position = positions.get(i);
      if (!removed.contains(getIdText(position))) {
        entries.add(new Entry(position, texts.get(i)));
      }
    }
    return of(entries);
  }

  /**
   * Returns one page of {@code query}.
   *
   * @param local the children that local transactions changed
   * @param isChanged whether local transactions changed a node, so that its entry here is obsolete
   */
  public ChildPage selectPage(
      ChildQuery query,
      ChildIndex local,
      Predicate<NodeId> isChanged,
      Function<NodeId, TreeNode> loadNode) {
    List<String> matches = findMatches(query, isChanged);
    matches.addAll(local.findMatches(query, id -> false));
    matches.sort(query.isDescending ? Comparator.reverseOrder() : Comparator.naturalOrder());
    List<TreeNode> nodes = new ArrayList<>();
    for (String position : matches.subList(0, Math.min(query.limit, matches.size()))) {
      nodes.add(loadNode.apply(NodeId.parse(getIdText(position))));
    }
    return new ChildPage(nodes, matches.size() > query.limit ? matches.get(query.limit - 1) : null);
  }

  /** Returns the positions of one page, and one more if there is one. */
  private List<String> findMatches(ChildQuery query, Predicate<NodeId> isHidden) {
    int start = positions.countBelow(query.getLowerBound());
    int end = positions.countBelow(query.getUpperBound());
    List<String> words = query.listWords();
    List<String> matches = new ArrayList<>();
    int index = query.isDescending ? end - 1 : start;
    while (index >= start && index < end && matches.size() <= query.limit) {
      // The words take turns to skip the entries that lack them, until all agree on one.
      int next = index;
      for (int i = 0; i < words.size() && next >= 0; i++) {
        next = texts.findNext(words.get(i), next, query.isDescending);
      }
      if (next == index) {
        if (!isHidden.test(NodeId.parse(getIdText(positions.get(index))))) {
          matches.add(positions.get(index));
        }
        next += query.isDescending ? -1 : 1;
      }
      index = next;
    }
    return matches;
  }

  boolean hasEntry(Entry entry) {
    int index = positions.countBelow(entry.position);
    return index < getEntryCount()
        && entry.position.equals(positions.get(index))
        && entry.text.equals(texts.get(index));
  }

  private static String getIdText(String position) {
    return position.substring(position.indexOf('\0') + 1);
  }

  private static List<Entry> createEntries(List<Node> nodes, List<String> fields) {
    List<Entry> entries = new ArrayList<>();
    for (Node node : nodes) {
      entries.add(
          Entry.of(NodeId.of(node.getId()), node.getName(), name -> getValue(node, name), fields));
    }
    return entries;
  }

  private static Value getValue(Node node, String name) {
    for (Field field : node.getFieldsList()) {
      if (field.getName().equals(name)) {
        return field.getValue();
      }
    }
    return Values.ABSENT;
  }
}
