package io.nomadtree.importer;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import java.text.Normalizer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans the operations that bring existing nodes in line with the input. Not thread-safe. */
final class Updater {
  /**
   * What an update does besides inserting. {@code keptCount} nodes are missing from the input, and
   * stay.
   */
  record Counts(long changedFieldCount, long deletedCount, long keptCount) {
    static final Counts NONE = new Counts(0, 0, 0);
  }

  /**
   * What happens to the nodes that the input lacks.
   *
   * @param listsDeletions whether to report each deleted node
   */
  record Options(boolean deletesMissing, DeletionLimit limit, boolean listsDeletions) {}

  private final SnapshotIndex snapshot;
  private final Batcher batcher;
  private final Report report;
  private final Options options;
  private final Set<String> removedFields = new HashSet<>();
  private final Map<String, String> locationsByTitleCell = new LinkedHashMap<>();
  private final Map<String, Long> deletedCountsByFile = new LinkedHashMap<>();

  /** By field, the values of which the row at {@link #shorteningLocation} has only the start. */
  private final Map<String, String> shortenedValues = new LinkedHashMap<>();

  private String shorteningLocation = "";
  private String currentFile = "";
  private long changedFieldCount;
  private long keptCount;

  Updater(SnapshotIndex snapshot, Batcher batcher, Report report, Options options) {
    this.snapshot = snapshot;
    this.batcher = batcher;
    this.report = report;
    this.options = options;
  }

  Counts getCounts() {
    long deletedCount = deletedCountsByFile.values().stream().mapToLong(Long::longValue).sum();
    return new Counts(changedFieldCount, deletedCount, keptCount);
  }

  /** Sets the file that has the following rows. */
  void setFile(String file) {
    currentFile = file;
  }

  /** See {@link SnapshotIndex#matchChild}. */
  @Nullable PlannedNode matchChild(PlannedNode parent, String name, boolean isRow) {
    NodeId child =
        parent.isExisting()
            ? snapshot.matchChild(parent.existingId(), name, isRow ? currentFile : null)
            : null;
    return child == null ? null : PlannedNode.ofExistingChild(parent, child);
  }

  /** Returns whether {@code field} differs in the matched {@code node}, and records a removal. */
  boolean detectChange(NodeId node, Field field) {
    Value current = snapshot.getValue(node, field.getName());
    if (Values.areEqual(current, field.getValue())) {
      return false;
    }
    if (field.getValue().equals(Values.ABSENT)) {
      removedFields.add(field.getName());
    }
    String currentText = formatScalar(current);
    if (!currentText.isEmpty() && currentText.startsWith(formatScalar(field.getValue()))) {
      if (!shorteningLocation.equals(report.getLocation())) {
        shorteningLocation = report.getLocation();
        shortenedValues.clear();
      }
      shortenedValues.put(field.getName(), currentText);
    }
    return true;
  }

  /** Returns by field the values that the latest row, at {@code location}, has shortened. */
  Map<String, String> getShortenedValues(String location) {
    return location.equals(shorteningLocation) ? shortenedValues : Map.of();
  }

  private static String formatScalar(Value value) {
    return value.hasDecimal() ? value.getDecimal() : value.getText();
  }

  /** Writes {@code field} to the first of {@code dependencies}, a matched node, if it differs. */
  void updateField(List<ScheduledNode> dependencies, Field field) {
    NodeId node = dependencies.getFirst().id();
    Value current = snapshot.getValue(node, field.getName());
    if (Values.areEqual(current, field.getValue())) {
      return;
    }
    changedFieldCount++;
    batcher.selectBatch(dependencies).addSet(node, field, current);
  }

  /** Returns the names of the fields that the update removes, since the previous call. */
  Set<String> takeRemovedFields() {
    Set<String> fields = Set.copyOf(removedFields);
    removedFields.clear();
    return fields;
  }

  /** Records that the input has {@code node} as a parent or as the target of a reference. */
  void keepNode(NodeId node) {
    snapshot.markSelected(node);
  }

  /** Records a cell of a row that was skipped as a title. */
  void addTitleCell(String cell, String location) {
    locationsByTitleCell.put(Normalizer.normalize(cell, Normalizer.Form.NFC), location);
  }

  /** Adds the listed nodes if the update deletes any node. */
  void expectListedNodes(TreeVerifier verifier) {
    if (!deletedCountsByFile.isEmpty()) {
      snapshot.forEachMatched(
          node ->
              verifier.expectNode(node.toBuilder().clearFields().build(), "which the input lists"));
    }
  }

  /** Deletes or counts the nodes that the input lacks. Call it after the last row. */
  void finish() {
    snapshot.forEachUnmatched(
        (node, file) -> {
          if (options.deletesMissing() && isDeletable(node)) {
            checkNotInTitle(node.getName());
            deletedCountsByFile.merge(file, 1L, Long::sum);
            if (options.listsDeletions()) {
              report.reportNote(
                  "node " + NodeId.of(node.getId()),
                  BadRowException.quote(node.getName()) + " would be deleted");
            }
            report.setLocation("the deletion of " + BadRowException.quote(node.getName()));
            batcher
                .selectBatch(List.of(ScheduledNode.ofExisting(NodeId.of(node.getId()))))
                .addOperation(
                    Operation.newBuilder()
                        .setDelete(
                            Delete.newBuilder()
                                .setNode(node.getId())
                                .setRejectsMergeSurvivors(true))
                        .build());
          } else {
            keptCount++;
          }
        });
  }

  /**
   * Throws if a file lacks more of its nodes than the limit allows. Each file has its own limit, so
   * that a large one does not hide the truncation of a small one.
   */
  void checkDeletionLimit() {
    deletedCountsByFile.forEach(
        (file, deletedCount) -> {
          long nodeCount = snapshot.countNodes(file);
          if (!options.limit().allowsDeletion(deletedCount, nodeCount)) {
            throw new IllegalStateException(
                "this run changed nothing: %s would delete %d of %d nodes, and --max-deletes is %s; check that the file is complete and that its keys are unchanged, list the nodes with --dry-run, and pass --max-deletes %d to delete them"
                    .formatted(file, deletedCount, nodeCount, options.limit(), deletedCount));
          }
        });
  }

  private void checkNotInTitle(String name) {
    locationsByTitleCell.forEach(
        (cell, location) -> {
          if (name.contains(cell)) {
            report.reportError(
                location,
                "this row above the header can be that of %s, which --delete-missing would delete; move it below the header, or remove it"
                    .formatted(BadRowException.quote(name)));
          }
        });
  }

  /** Its children can be data that no file holds, such as the orders of a customer. */
  private boolean isDeletable(Node node) {
    NodeId id = NodeId.of(node.getId());
    boolean hasChildren = snapshot.hasChildren(id);
    if (hasChildren) {
      report.reportNote(
          "node " + id,
          BadRowException.quote(node.getName())
              + " is missing from the input, but stays because it has children");
    }
    return !hasChildren;
  }
}
