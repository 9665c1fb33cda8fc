package io.nomadtree.importer;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The new nodes of an input and their references, in the temporary file of the {@link PlanStore}.
 * Indexes start at 1, and a parent has a lower one than its children. Not thread-safe.
 */
final class DraftStore {
  private static final String SUBTREE_QUERY =
      "WITH RECURSIVE chosen(i) AS (VALUES (?) UNION ALL SELECT drafts.rowid FROM chosen CROSS JOIN drafts ON parent = i) ";
  private static final String SINGLE_NODE_QUERY = "WITH chosen(i) AS (VALUES (?)) ";

  private final PlanStore store;
  private long draftCount;

  /**
   * A node without an ID.
   *
   * @param parentIndex 0 if the parent is that of {@code content}
   * @param placement null for an ensured node
   */
  record Draft(
      long index,
      long parentIndex,
      Insert content,
      @Nullable Placement placement,
      boolean hasFieldsInInsert,
      String location,
      List<Link> links) {}

  /**
   * A reference field, or any field that is late: written by a {@code set} after all drafts.
   *
   * @param sourceIndex 0 if the source is the existing node {@code sourceId}
   * @param targetIndex 0 if the value of {@code field} already names the target
   */
  record Link(
      long rowId,
      long sourceIndex,
      NodeId sourceId,
      Field field,
      long targetIndex,
      String location) {
    boolean isPinned() {
      return field.getValue().getReference().getPinned();
    }

    Field resolveField(ScheduledNode target) {
      return targetIndex == 0
          ? field
          : NodeContent.createReference(field.getName(), target.id(), isPinned());
    }
  }

  DraftStore(PlanStore store) {
    this.store = store;
    store.update(
        "CREATE TEMP TABLE drafts (parent INTEGER, weight, has_children, placement, has_fields_in_insert, location, content)");
    store.update("CREATE INDEX drafts_by_parent ON drafts (parent)");
    store.update(
        "CREATE TEMP TABLE links (source INTEGER, source_id, field, target, location, is_late)");
    store.update("CREATE INDEX links_by_source ON links (source)");
    store.update("CREATE TEMP TABLE scheduled (draft INTEGER PRIMARY KEY, id, batch, wave)");
  }

  long getDraftCount() {
    return draftCount;
  }

  /** Returns the index of the draft. Its references must follow through {@link #addLink}. */
  long addDraft(
      PlannedNode parent,
      String name,
      @Nullable Placement placement,
      NodeContent content,
      String location) {
    Insert insert =
        Insert.newBuilder()
            .setParent(parent.existingId().toBytes())
            .setName(name)
            .addAllFields(content.fields())
            .build();
    long fieldCount = (long) content.fields().size() + content.references().size();
    long insertBytes = insert.getSerializedSize() + LongSums.computeExtraBytes(content.fields());
    boolean hasFieldsInInsert =
        placement != null
            && fieldCount <= Limits.MAX_FIELDS_PER_INSERT
            && insertBytes <= Batcher.MAX_UNIT_WEIGHT;
    // A field that is not in the insert takes an expect and a set.
    long operationCount = 1 + (hasFieldsInInsert ? 0 : 2 * fieldCount);
    long referenceBytes =
        content.references().stream()
            .mapToLong(reference -> reference.resolve(NodeId.ROOT).getSerializedSize())
            .sum();
    store.update(
        "INSERT INTO drafts VALUES (?, ?, FALSE, ?, ?, ?, ?)",
        parent.index(),
        operationCount * Batcher.OPERATION_WEIGHT + insertBytes + referenceBytes,
        placement == null ? "" : placement.name(),
        hasFieldsInInsert,
        location,
        insert.toByteArray());
    return ++draftCount;
  }

  void addLink(PlannedNode source, Field field, long targetIndex, String location, boolean isLate) {
    store.update(
        "INSERT INTO links VALUES (?, ?, ?, ?, ?, ?)",
        source.index(),
        source.existingId().toByteArray(),
        field.toByteArray(),
        targetIndex,
        location,
        isLate);
  }

  /** Adds the weight of each draft to that of its ancestors. Call it once, after the last draft. */
  void sumWeights() {
    String sql =
        "UPDATE drafts SET has_children = TRUE, weight = weight + (SELECT sum(weight) FROM drafts WHERE parent = ?1) WHERE rowid = ?1";
    store.forEachRow(
        "SELECT DISTINCT parent FROM drafts WHERE parent > 0 ORDER BY parent DESC",
        row -> row.getLong(1),
        parent -> store.update(sql, parent));
  }

  /** Returns whether the draft is an inserted parent whose subtree fits into one transaction. */
  boolean isSmallSubtree(long index) {
    String sql =
        "SELECT 1 FROM drafts WHERE rowid = ? AND has_children AND placement != '' AND weight <= ?";
    return store.findRow(sql, _ -> true, index, Batcher.MAX_UNIT_WEIGHT) != null;
  }

  /** Makes {@link #isSmallSubtree} false. */
  void separateChildren(long index) {
    store.update("UPDATE drafts SET has_children = FALSE WHERE rowid = ?", index);
  }

  /** Returns the draft at {@code index}, and on request its descendants, by index. */
  SequencedMap<Long, Draft> loadDrafts(long index, boolean withDescendants) {
    String indexes = withDescendants ? SUBTREE_QUERY : SINGLE_NODE_QUERY;
    SequencedMap<Long, Draft> drafts = new TreeMap<>();
    store.forEachRow(
        indexes + "SELECT i, drafts.* FROM chosen CROSS JOIN drafts ON drafts.rowid = i",
        DraftStore::readDraft,
        draft -> drafts.put(draft.index(), draft),
        index);
    store.forEachRow(
        indexes
            + "SELECT links.rowid, links.* FROM chosen CROSS JOIN links ON source = i WHERE NOT is_late ORDER BY 1",
        DraftStore::readLink,
        link -> Objects.requireNonNull(drafts.get(link.sourceIndex())).links().add(link),
        index);
    return drafts;
  }

  void markScheduled(long index, ScheduledNode node) {
    store.update(
        "INSERT INTO scheduled VALUES (?, ?, ?, ?)",
        index,
        node.id().toByteArray(),
        node.batchIndex(),
        node.wave());
  }

  @Nullable ScheduledNode findScheduled(long index) {
    return store.findRow(
        "SELECT id, batch, wave FROM scheduled WHERE draft = ?",
        row -> new ScheduledNode(NodeId.read(row.getBytes(1), 0), row.getLong(2), row.getInt(3)),
        index);
  }

  /** Returns the first unscheduled draft after {@code index}, or null. */
  @Nullable Long findNextUnscheduled(long index) {
    return store.findRow(
        "SELECT rowid FROM drafts WHERE rowid > ? AND rowid NOT IN (SELECT draft FROM scheduled) ORDER BY rowid LIMIT 1",
        row -> row.getLong(1),
        index);
  }

  /**
   * Returns the highest unscheduled one of the draft and its ancestors, or null if it is scheduled.
   */
  @Nullable Long findUnscheduledRoot(long index) {
    Long root = null;
    for (long ancestor = index;
        ancestor != 0 && findScheduled(ancestor) == null;
        ancestor = getParentIndex(ancestor)) {
      root = ancestor;
    }
    return root;
  }

  /** Leaves {@code link} to {@link #forEachLateLink}. */
  void markLate(Link link) {
    store.update("UPDATE links SET is_late = TRUE WHERE rowid = ?", link.rowId());
  }

  /** Passes on the fields that are not written with a draft. */
  void forEachLateLink(Consumer<Link> action) {
    store.forEachRow(
        "SELECT rowid, * FROM links WHERE is_late ORDER BY rowid", DraftStore::readLink, action);
  }

  private long getParentIndex(long index) {
    return Objects.requireNonNull(
        store.findRow("SELECT parent FROM drafts WHERE rowid = ?", row -> row.getLong(1), index));
  }

  private static Draft readDraft(ResultSet row) throws SQLException, IOException {
    String placement = row.getString(5);
    return new Draft(
        row.getLong(1),
        row.getLong(2),
        Insert.parseFrom(row.getBytes(8)),
        placement.isEmpty() ? null : Placement.valueOf(placement),
        row.getBoolean(6),
        row.getString(7),
        new ArrayList<>());
  }

  private static Link readLink(ResultSet row) throws SQLException, IOException {
    return new Link(
        row.getLong(1),
        row.getLong(2),
        NodeId.read(row.getBytes(3), 0),
        Field.parseFrom(row.getBytes(4)),
        row.getLong(5),
        row.getString(6));
  }
}
