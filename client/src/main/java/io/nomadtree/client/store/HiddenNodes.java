package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Node;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a search finds in only one B-tree of the table {@code nodes}. Damage to a page's
 * count of cells hides entries and leaves their neighbors intact, so only the other B-tree shows
 * it.
 */
final class HiddenNodes {
  private static final String TABLE = "sqlite_autoindex_nodes_1";
  private static final String INDEX = "nodes_by_parent";

  /** They have only their keys. Null if the damage has failed their listing. */
  private final @Nullable List<Node> nodes;

  private HiddenNodes(@Nullable List<Node> nodes) {
    this.nodes = nodes;
  }

  /** Reads each page of both B-trees, and their rows only if the counts differ. */
  static HiddenNodes find(SqliteDatabase database) {
    // SQLite counts the smallest B-tree, unless the statement excludes the indexes.
    Boolean hasEqualCounts =
        database.queryFirstIntact(
            "SELECT (SELECT count(*) FROM nodes NOT INDEXED) = (SELECT count(*) FROM nodes)",
            row -> row.getBoolean(1));
    // A page that fails the count also fails the reads that need it.
    if (hasEqualCounts == null || hasEqualCounts) {
      return new HiddenNodes(List.of());
    }
    return new HiddenNodes(
        database.queryIntact(
            formatDifference(TABLE, INDEX) + " UNION ALL " + formatDifference(INDEX, TABLE),
            row ->
                Node.newBuilder()
                    .setId(ByteString.copyFrom(row.getBytes(1)))
                    .setParent(ByteString.copyFrom(row.getBytes(2)))
                    .setName(row.getString(3))
                    .build()));
  }

  void checkNoneMatches(Predicate<Node> isRequested) {
    if (nodes == null || nodes.stream().anyMatch(isRequested)) {
      throw new StoreException(
          StoreException.Kind.DAMAGED, "a page of the table nodes has a wrong cell count", null);
    }
  }

  /** The keys of a damaged entry can be null, which SQLite does not expect in these columns. */
  private static String formatDifference(String scannedIndex, String searchedIndex) {
    return String.format(
        "SELECT coalesce(+id, x''), coalesce(+parent, x''), coalesce(+name, '')"
            + " FROM nodes AS entries INDEXED BY %s WHERE NOT EXISTS (SELECT 1 FROM nodes"
            + " INDEXED BY %s WHERE (parent, name, id) = (entries.parent, entries.name, entries.id))",
        scannedIndex, searchedIndex);
  }
}
