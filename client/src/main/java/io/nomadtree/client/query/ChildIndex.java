package io.nomadtree.client.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** The children of one node, sorted by a field. Internal to the SDK; immutable. */
public final class ChildIndex {
  /**
   * One child. Neither string has a line feed.
   *
   * @param position the sort key, U+0000 and the node ID, which is also a page's cursor
   * @param text the folded search fields
   */
  public record Entry(String position, String text) {
    /** {@code fields} are those of {@link ChildQuery#listIndexFields}. */
    public static Entry of(
        NodeId id, String name, Function<String, Value> getValue, List<String> fields) {
      Function<String, Value> read =
          field -> field.equals(ChildQuery.NODE_NAME) ? Values.ofText(name) : getValue.apply(field);
      List<String> texts = new ArrayList<>();
      fields.stream().skip(1).forEach(field -> texts.add(SortKeys.toSearchText(read.apply(field))));
      return new Entry(
          SortKeys.toSortKey(read.apply(fields.get(0))) + '\0' + id, String.join(" ", texts));
    }

    private String getIdText() {
      return position.substring(position.lastIndexOf('\0') + 1);
    }
  }

  public static final ChildIndex EMPTY = new ChildIndex(new ArrayList<>());

  private static final Comparator<Entry> ORDER = Comparator.comparing(Entry::position);

  private final List<Entry> entries;

  private ChildIndex(List<Entry> entries) {
    this.entries = entries;
  }

  public static ChildIndex build(List<Node> children, List<String> fields) {
    return EMPTY.replace(Collections.emptyList(), children, fields);
  }

  /** Reads the result of {@link #serialize}. */
  public static ChildIndex parse(byte[] bytes) {
    String lines = new String(bytes, UTF_8);
    List<Entry> entries = new ArrayList<>();
    for (int start = 0; start < lines.length(); ) {
      int middle = lines.indexOf('\n', start);
      int end = lines.indexOf('\n', middle + 1);
      entries.add(new Entry(lines.substring(start, middle), lines.substring(middle + 1, end)));
      start = end + 1;
    }
    return new ChildIndex(entries);
  }

  public byte[] serialize() {
    StringBuilder lines = new StringBuilder();
    for (Entry entry : entries) {
      lines.append(entry.position).append('\n').append(entry.text).append('\n');
    }
    return lines.toString().getBytes(UTF_8);
  }

  public int getEntryCount() {
    return entries.size();
  }

  /** Returns the index without the entries of {@code removedIds}, and then with {@code added}. */
  public ChildIndex replace(List<NodeId> removedIds, List<Node> added, List<String> fields) {
    Set<String> removed = new HashSet<>();
    removedIds.forEach(id -> removed.add(id.toString()));
    List<Entry> result = new ArrayList<>(entries);
    result.removeIf(entry -> removed.contains(entry.getIdText()));
    for (Node node : added) {
      result.add(
          Entry.of(NodeId.of(node.getId()), node.getName(), name -> getValue(node, name), fields));
    }
    // The merge sort takes linear time for the part that is still in order.
    result.sort(ORDER);
    return new ChildIndex(result);
  }

  /**
   * Returns one page of {@code query}.
   *
   * @param local the entries of the children that local transactions changed. It sorts them
   * @param isChanged whether local transactions changed a node, so that its entry here is obsolete
   */
  public ChildPage selectPage(
      ChildQuery query,
      List<Entry> local,
      Predicate<NodeId> isChanged,
      Function<NodeId, TreeNode> loadNode) {
    local.sort(ORDER);
    List<Entry> matches = collectMatches(query, entries, isChanged);
    matches.addAll(collectMatches(query, local, id -> false));
    matches.sort(query.isDescending ? Collections.reverseOrder(ORDER) : ORDER);
    List<TreeNode> nodes = new ArrayList<>();
    for (Entry entry : matches.subList(0, Math.min(query.limit, matches.size()))) {
      nodes.add(loadNode.apply(NodeId.parse(entry.getIdText())));
    }
    return new ChildPage(
        nodes, matches.size() > query.limit ? matches.get(query.limit - 1).position : null);
  }

  /** Returns the matches of one page, and one more if there is one. */
  private static List<Entry> collectMatches(
      ChildQuery query, List<Entry> sorted, Predicate<NodeId> isHidden) {
    int start = 0;
    int end = sorted.size();
    String bound = query.minKey != null ? query.minKey : query.maxKey;
    if (bound != null) {
      // U+0001 follows the separator of each position with that key.
      String nextType = String.valueOf((char) (bound.charAt(0) + 1));
      start = countBelow(sorted, query.minKey != null ? query.minKey : bound.substring(0, 1));
      end = countBelow(sorted, query.maxKey != null ? query.maxKey + '\1' : nextType);
    }
    if (query.cursor != null && query.isDescending) {
      end = Math.min(end, countBelow(sorted, query.cursor));
    } else if (query.cursor != null) {
      start = Math.max(start, countBelow(sorted, query.cursor + '\0'));
    }
    String[] words = SortKeys.foldText(query.searchText).split(" ", -1);
    List<Entry> matches = new ArrayList<>();
    for (int i = start; i < end && matches.size() <= query.limit; i++) {
      Entry entry = sorted.get(query.isDescending ? start + end - 1 - i : i);
      if (containsAll(entry.text, words) && !isHidden.test(NodeId.parse(entry.getIdText()))) {
        matches.add(entry);
      }
    }
    return matches;
  }

  private static int countBelow(List<Entry> sorted, String position) {
    int index = Collections.binarySearch(sorted, new Entry(position, ""), ORDER);
    return index >= 0 ? index : -index - 1;
  }

  private static boolean containsAll(String text, String[] words) {
    for (String word : words) {
      if (!text.contains(word)) {
        return false;
      }
    }
    return true;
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
