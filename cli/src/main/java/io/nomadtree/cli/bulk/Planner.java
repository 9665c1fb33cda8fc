package io.nomadtree.cli.bulk;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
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
  static final int VERSION = 3;

  private final ImportTarget importTarget;
  private final PlannedNode root;
  private final PlanStore store;
  private final Batcher batcher;
  private final Report report;

  /** Null unless the input updates existing nodes. */
  private final @Nullable Updater updater;

  private long nodeCount;

  Planner(ImportTarget importTarget, PlanStore store, Batcher batcher, Report report) {
    this.importTarget = importTarget;
    root = PlannedNode.ofExisting(importTarget.getId(), 1);
    this.store = store;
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
    return nodeCount;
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
    PlannedNode node = batcher.selectBatch(List.of(parent)).addEnsure(parent, name);
    recordChild(parent, name, node);
    setContent(node, content);
    return node;
  }

  PlannedNode insertNode(
      PlannedNode parent, String name, Placement placement, NodeContent content) {
    checkPosition(parent, name);
    PlannedNode match = matchChild(parent, name, /* isRow= */ true);
    if (match != null) {
      setContent(match, content);
      content
          .nullFields()
          .forEach(field -> addSet(List.of(match), NodeContent.createField(field, Values.ABSENT)));
      return match;
    }
    Insert.Builder insert = Insert.newBuilder().setName(name);
    if (isTooLargeForInsert(content)) {
      PlannedNode node = batcher.selectBatch(List.of(parent)).addInsert(parent, insert, placement);
      recordChild(parent, name, node);
      setContent(node, content);
      return node;
    }
    insert.addAllFields(content.fields());
    List<PlannedNode> dependencies = new ArrayList<>(List.of(parent));
    List<NodeContent.KeyReference> unresolved = new ArrayList<>();
    for (NodeContent.KeyReference reference : content.references()) {
      PlannedNode target = store.findNode(reference.target());
      if (target == null) {
        unresolved.add(reference);
      } else {
        dependencies.add(target);
        insert.addFields(reference.resolve(target.id()));
      }
    }
    PlannedNode node = batcher.selectBatch(dependencies).addInsert(parent, insert, placement);
    recordChild(parent, name, node);
    setContent(node, new NodeContent(List.of(), unresolved));
    return node;
  }

  /** Writes {@code content} with {@code set} operations. References wait for {@link #finish}. */
  void setContent(PlannedNode node, NodeContent content) {
    content.fields().forEach(field -> addSet(List.of(node), field));
    for (NodeContent.KeyReference reference : content.references()) {
      store.addDeferredReference(
          new PlanStore.DeferredReference(node, reference, report.getLocation()));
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
          report.setLocation(deferred.location());
          NodeContent.KeyReference reference = deferred.reference();
          PlannedNode target = store.findNode(reference.target());
          if (target != null) {
            addSet(List.of(deferred.source(), target), reference.resolve(target.id()));
            return;
          }
          Value value = externalResolver.apply(reference);
          if (value != null) {
            addSet(List.of(deferred.source()), NodeContent.createField(reference.field(), value));
          } else {
            report.reportError(
                deferred.location(),
                "field %s refers to %s, which does not exist"
                    .formatted(BadRowException.quote(reference.field()), reference.target()));
          }
        });
    if (updater != null) {
      updater.finish();
    }
    batcher.closeBatches();
  }

  /** The first of {@code dependencies} is the node that gets {@code field}. */
  private void addSet(List<PlannedNode> dependencies, Field field) {
    if (updater != null && dependencies.getFirst().isExisting()) {
      updater.updateField(dependencies, field);
      return;
    }
    batcher.selectBatch(dependencies).addSet(dependencies.getFirst().id(), field, Values.ABSENT);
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

  private static boolean isTooLargeForInsert(NodeContent content) {
    return content.fields().size() + content.references().size() > Limits.MAX_FIELDS_PER_INSERT
        || content.fields().stream().mapToLong(Field::getSerializedSize).sum()
            > Batcher.MAX_BATCH_BYTES;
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

  private void recordChild(PlannedNode parent, String name, PlannedNode child) {
    nodeCount++;
    if (!name.isEmpty()) {
      store.addNode(getChildKey(parent, name), child);
    }
  }

  /** The parent's ID serves as the type. It is unpredictable, so no type of a mapping equals it. */
  private static NodeKey getChildKey(PlannedNode parent, String name) {
    return new NodeKey(parent.id().toString(), name);
  }
}
