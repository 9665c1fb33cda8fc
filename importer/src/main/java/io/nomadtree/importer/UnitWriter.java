package io.nomadtree.importer;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Values;
import io.nomadtree.importer.DraftStore.Draft;
import io.nomadtree.importer.DraftStore.Link;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Adds one unit of the {@link UnitSorter} to one batch. Only the fields of a single node can take
 * several. Used once.
 */
final class UnitWriter {
  private final DraftStore drafts;
  private final Batcher batcher;
  private final SequencedMap<Long, Draft> unit;
  private final Map<Long, ScheduledNode> nodesByIndex = new HashMap<>();

  /** The targets that precede the unit, by the {@code rowId} of their link. */
  private final Map<Long, ScheduledNode> outsideTargets = new HashMap<>();

  /** The stack of a depth-first search: the unvisited links of each draft that waits. */
  private final SequencedMap<Long, Iterator<Link>> linksByWaitingIndex = new LinkedHashMap<>();

  UnitWriter(DraftStore drafts, Batcher batcher, SequencedMap<Long, Draft> unit) {
    this.drafts = drafts;
    this.batcher = batcher;
    this.unit = unit;
  }

  /**
   * Returns what the operation that writes {@code link} depends on, or null if the target is not
   * scheduled.
   */
  static @Nullable ScheduledNode findTarget(DraftStore drafts, Link link) {
    ScheduledNode target =
        link.targetIndex() == 0
            ? ScheduledNode.ofExisting(NodeId.of(link.field().getValue().getReference().getNode()))
            : drafts.findScheduled(link.targetIndex());
    return target != null && link.isPinned() ? target.asPinnedTarget() : target;
  }

  void writeUnit() {
    Batcher.Batch batch = batcher.selectBatch(resolveDependencies());
    unit.values().forEach(draft -> createNode(draft, batch));
    unit.values().forEach(draft -> drafts.markScheduled(draft.index(), addSets(draft, batch)));
  }

  private List<ScheduledNode> resolveDependencies() {
    Draft root = unit.firstEntry().getValue();
    ScheduledNode parent =
        root.parentIndex() == 0
            ? ScheduledNode.ofExisting(NodeId.of(root.content().getParent()))
            : Objects.requireNonNull(drafts.findScheduled(root.parentIndex()));
    nodesByIndex.put(root.parentIndex(), parent);
    List<ScheduledNode> dependencies = new ArrayList<>(List.of(parent));
    for (Draft draft : unit.values()) {
      dependencies.addAll(Batcher.listPinnedTargets(draft.content().getFieldsList()));
      for (Link link : draft.links()) {
        ScheduledNode target = findTarget(drafts, link);
        if (target != null) {
          dependencies.add(target);
          outsideTargets.put(link.rowId(), target);
        }
      }
    }
    return dependencies;
  }

  /**
   * Creates the parent and the targets of {@code draft}, and then {@code draft} unless its parent
   * waits for it.
   */
  private void createNode(Draft draft, Batcher.Batch batch) {
    pushWithAncestors(draft.index());
    while (!linksByWaitingIndex.isEmpty()) {
      Map.Entry<Long, Iterator<Link>> top = linksByWaitingIndex.lastEntry();
      Draft waiting = Objects.requireNonNull(unit.get(top.getKey()));
      ScheduledNode parent = nodesByIndex.get(waiting.parentIndex());
      if (parent != null && top.getValue().hasNext()) {
        pushWithAncestors(top.getValue().next().targetIndex());
        continue;
      }
      linksByWaitingIndex.pollLastEntry();
      if (parent != null) {
        Placement placement = waiting.placement();
        nodesByIndex.put(
            waiting.index(),
            placement == null
                ? batch.addEnsure(parent, waiting.content().getName())
                : batch.addInsert(parent, createInsert(waiting), placement));
      }
    }
  }

  /** Stops at a draft that is outside the unit, is created, or already waits. */
  private void pushWithAncestors(long index) {
    for (Draft draft = unit.get(index);
        draft != null
            && !nodesByIndex.containsKey(draft.index())
            && !linksByWaitingIndex.containsKey(draft.index());
        draft = unit.get(draft.parentIndex())) {
      linksByWaitingIndex.put(draft.index(), draft.links().iterator());
    }
  }

  /** Moves the references whose targets exist from {@code draft} to the insert. */
  private Insert.Builder createInsert(Draft draft) {
    Insert.Builder insert = draft.content().toBuilder();
    return draft.hasFieldsInInsert()
        ? insert.addAllFields(takeResolvedLinks(draft))
        : insert.clearFields();
  }

  private List<Field> takeResolvedLinks(Draft draft) {
    List<Field> fields = new ArrayList<>();
    for (Iterator<Link> links = draft.links().iterator(); links.hasNext(); ) {
      Link link = links.next();
      ScheduledNode target =
          outsideTargets.getOrDefault(link.rowId(), nodesByIndex.get(link.targetIndex()));
      if (target != null) {
        fields.add(link.resolveField(target));
        links.remove();
      }
    }
    return fields;
  }

  /** Writes the fields that the insert lacks, and returns the node as of its last write. */
  private ScheduledNode addSets(Draft draft, Batcher.Batch unitBatch) {
    List<Field> fields = takeResolvedLinks(draft);
    if (!draft.hasFieldsInInsert()) {
      fields.addAll(draft.content().getFieldsList());
    }
    ScheduledNode node = Objects.requireNonNull(nodesByIndex.get(draft.index()));
    for (Field field : fields) {
      Batcher.Batch batch = unit.size() > 1 ? unitBatch : batcher.selectBatch(List.of(node));
      node = batch.addSet(node.id(), field, Values.ABSENT);
    }
    return node;
  }
}
