package io.nomadtree.importer;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns nodes into operations before anything is uploaded. It evaluates the guards that the server
 * will, so that a violation is one {@link BadRowException} and not a failed transaction.
 */
final class Planner {
  /**
   * Increase it when the same input would give other transactions. It is part of the fingerprint.
   */
  static final int VERSION = 5;

  private final ImportTarget importTarget;
  private final PlannedNode root;
  private final PlanStore store;
  private final DraftStore drafts;
  private final Batcher batcher;
  private final Report report;

  /** Null unless the input updates existing nodes. */
  private final @Nullable Updater updater;

  Planner(ImportTarget importTarget, PlanStore store, Batcher batcher, Report report) {
    this.importTarget = importTarget;
    root = PlannedNode.ofExisting(importTarget.getId(), 1);
    this.store = store;
    drafts = new DraftStore(store);
    this.batcher = batcher;
    this.report = report;
    updater = importTarget.createUpdater(store, batcher, report);
  }

  /** Returns the target of the import. */
  PlannedNode getRoot() {
    return root;
  }

  @Nullable Updater getUpdater() {
    return updater;
  }

  Updater.Counts getUpdateCounts() {
    return updater == null ? Updater.Counts.NONE : updater.getCounts();
  }

  /** Returns the number of nodes that the plan creates. */
  long getNodeCount() {
    return drafts.getDraftCount();
  }

  @Nullable PlannedNode findNode(NodeKey key) {
    return store.findNode(key);
  }

  PlannedNode getParent(NodeKey key) {
    PlannedNode parent = store.findNode(key);
    if (parent == null) {
      throw new BadRowException("the parent, " + key + ", is not defined by an earlier valid row");
    }
    return parent;
  }

  /** Returns the node that was at the path {@code names} before the import. */
  PlannedNode getExistingNode(List<String> names) {
    NodeId node = importTarget.resolveExistingNode(names);
    if (updater != null) {
      updater.keepNode(node);
    }
    return PlannedNode.ofExisting(node, names.size());
  }

  void defineKey(NodeKey key, PlannedNode node) {
    store.addNode(key, node);
    store.unblockDeferredRows(key);
  }

  void deferRow(PlanStore.DeferredRow row) {
    store.addDeferredRow(row);
  }

  /** Passes each deferred row to {@code action}; last those whose parent no row defines. */
  void drainDeferredRows(Consumer<PlanStore.DeferredRow> action) {
    for (var row = store.takeDeferredRow(); row != null; row = store.takeDeferredRow()) {
      action.accept(row);
    }
  }

  /**
   * Returns the node at {@code names} below {@code start}, and ensures those that are missing.
   *
   * @param startPath the path of {@code start}: empty for the target, and null for the node of a
   *     row
   */
  PlannedNode getOrEnsurePath(
      PlannedNode start, @Nullable List<String> startPath, List<String> names) {
    PlannedNode parent = start;
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      PlannedNode child = store.findNode(getChildKey(parent, name));
      if (child == null) {
        child = matchChild(parent, name, /* isRow= */ false);
      }
      if (child == null && startPath != null) {
        NodeId inserted = importTarget.findInsertedNode(startPath, names.subList(0, index + 1));
        if (inserted != null) {
          child = PlannedNode.ofExistingChild(parent, inserted);
          store.addNode(getChildKey(parent, name), child);
        }
      }
      parent = child != null ? child : ensureNode(parent, name, NodeContent.EMPTY);
    }
    return parent;
  }

  PlannedNode ensureNode(PlannedNode parent, String name, NodeContent content) {
    if (name.isEmpty()) {
      throw new BadRowException("an ensured node needs a name");
    }
    checkPosition(parent, name);
    return addDraft(parent, name, null, content);
  }

  PlannedNode insertNode(
      PlannedNode parent, String name, Placement placement, NodeContent content) {
    checkPosition(parent, name);
    PlannedNode match = matchChild(parent, name, /* isRow= */ true);
    if (match != null) {
      setContent(match, content);
      content
          .nullFields()
          .forEach(field -> setField(match, NodeContent.createField(field, Values.ABSENT)));
      return match;
    }
    return addDraft(parent, name, placement, content);
  }

  /** Writes {@code content} with {@code set} operations. */
  void setContent(PlannedNode node, NodeContent content) {
    if (node.isExisting()) {
      content.fields().forEach(field -> setField(node, field));
    } else {
      content
          .fields()
          .forEach(
              field -> drafts.addLink(node, field, 0, report.getLocation(), /* isLate= */ true));
    }
    addReferences(node, content, /* isLate= */ true);
  }

  /** A null {@code placement} makes an ensured node. */
  private PlannedNode addDraft(
      PlannedNode parent, String name, @Nullable Placement placement, NodeContent content) {
    long index = drafts.addDraft(parent, name, placement, content, report.getLocation());
    importTarget.recordDraft(parent, name, content.fields());
    int depth = placement == null || placement == Placement.INHERIT ? parent.depth() + 1 : 1;
    PlannedNode node = new PlannedNode(parent.existingId(), index, depth, 0);
    if (!name.isEmpty()) {
      store.addNode(getChildKey(parent, name), node);
    }
    addReferences(node, content, /* isLate= */ false);
    return node;
  }

  private void addReferences(PlannedNode node, NodeContent content, boolean isLate) {
    for (NodeContent.KeyReference reference : content.references()) {
      store.addDeferredReference(
          new PlanStore.DeferredReference(node, reference, report.getLocation(), isLate));
    }
  }

  /**
   * Completes the plan.
   *
   * @param externalResolver returns the value of a reference whose target is not in the input, or
   *     null if the reference is an error
   */
  void finish(Function<NodeContent.KeyReference, @Nullable Value> externalResolver) {
    store.forEachDeferredReference(
        deferred -> {
          NodeContent.KeyReference reference = deferred.reference();
          PlannedNode target = store.findNode(reference.target());
          Value value =
              target == null
                  ? externalResolver.apply(reference)
                  : reference.resolve(target.existingId()).getValue();
          if (value != null) {
            Field field = NodeContent.createField(reference.field(), value);
            long targetIndex = target == null ? 0 : target.index();
            if (!deferred.source().isExisting()) {
              importTarget.recordLink(deferred.source().index(), field, targetIndex);
            }
            drafts.addLink(
                deferred.source(), field, targetIndex, deferred.location(), deferred.isLate());
          }
          if (value == null || value.equals(SkippedReferences.PLACEHOLDER)) {
            report.reportError(
                deferred.location(),
                "field %s refers to %s, which does not exist"
                    .formatted(BadRowException.quote(reference.field()), reference.target()));
          }
        });
    new UnitSorter(drafts, this::writeUnit).sortUnits();
    drafts.forEachLateLink(this::writeLateLink);
    if (updater != null) {
      updater.finish();
    }
    batcher.closeBatches();
  }

  private void writeUnit(SequencedMap<Long, DraftStore.Draft> unit) {
    report.setLocation(unit.firstEntry().getValue().location());
    report.reportProgress(() -> "planned the rows up to " + report.getLocation());
    new UnitWriter(drafts, batcher, unit).writeUnit();
  }

  private void writeLateLink(DraftStore.Link link) {
    report.setLocation(link.location());
    ScheduledNode source =
        link.sourceIndex() == 0
            ? ScheduledNode.ofExisting(link.sourceId())
            : Objects.requireNonNull(drafts.findScheduled(link.sourceIndex()));
    if (link.field().getValue().hasReference()) {
      ScheduledNode target = Objects.requireNonNull(UnitWriter.findTarget(drafts, link));
      addSet(source, link.resolveField(target), List.of(target));
    } else {
      addSet(source, link.field(), List.of());
    }
  }

  private void setField(PlannedNode existing, Field field) {
    if (updater == null) {
      addSet(
          ScheduledNode.ofExisting(existing.existingId()),
          field,
          Batcher.listPinnedTargets(List.of(field)));
    } else if (updater.detectChange(existing.existingId(), field)) {
      // It follows the inserts, so that their IDs do not depend on which fields differ.
      drafts.addLink(existing, field, 0, report.getLocation(), /* isLate= */ true);
    }
  }

  private void addSet(ScheduledNode node, Field field, List<ScheduledNode> targets) {
    List<ScheduledNode> dependencies = new ArrayList<>(List.of(node));
    dependencies.addAll(targets);
    if (updater != null && node.isExisting()) {
      updater.updateField(dependencies, field);
    } else {
      batcher.selectBatch(dependencies).addSet(node.id(), field, Values.ABSENT);
    }
  }

  /** Returns the existing child that an update keeps, or null. */
  private @Nullable PlannedNode matchChild(PlannedNode parent, String name, boolean isRow) {
    if (updater != null && name.isEmpty()) {
      throw new BadRowException("--update matches nodes by name, and the name is empty");
    }
    PlannedNode match = updater == null ? null : updater.matchChild(parent, name, isRow);
    if (match != null) {
      store.addNode(getChildKey(parent, name), match);
    }
    return match;
  }

  private void checkPosition(PlannedNode parent, String name) {
    if (parent.depth() >= Limits.MAX_DEPTH) {
      throw new BadRowException("the node would be deeper than " + Limits.MAX_DEPTH + " levels");
    }
    if (!name.isEmpty() && store.findNode(getChildKey(parent, name)) != null) {
      throw new BadRowException(
          "the parent already has a child with the name " + BadRowException.quote(name));
    }
  }

  /** The parent's ID serves as the type. It is unpredictable, so no type of a mapping equals it. */
  private static NodeKey getChildKey(PlannedNode parent, String name) {
    return new NodeKey(parent.existingId() + "/" + parent.index(), name);
  }
}
