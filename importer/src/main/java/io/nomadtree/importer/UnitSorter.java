package io.nomadtree.importer;

import io.nomadtree.importer.DraftStore.Draft;
import io.nomadtree.importer.DraftStore.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Divides the drafts into units for one transaction each, and orders them depth-first so that a
 * unit follows its parent and the targets of its references. A unit is a small subtree or a single
 * node. Rules need both: a seal admits only the transaction that inserts its node, and a required
 * reference must be in the insert. Used once.
 */
final class UnitSorter {
  /** Bounds the heap. Of a longer chain of references, only every 64th root index is kept. */
  private static final int MAX_WAITING_UNIT_COUNT = 64;

  private final DraftStore drafts;
  private final Consumer<SequencedMap<Long, Draft>> unitHandler;

  /** Each waits for the next, through the first of its edges. */
  private final List<WaitingUnit> stack = new ArrayList<>();

  /**
   * The first root of each stack that overflowed. Each waits for the next, and the last for {@code
   * stack}.
   */
  private final Deque<Long> suspendedIndexes = new ArrayDeque<>();

  /** All roots of the stacks that overflowed. Without a cycle, no overflow needs one of them. */
  private final BitSet overflowedIndexes = new BitSet();

  private record WaitingUnit(long rootIndex, boolean hasDescendants, Queue<Link> edges) {
    boolean waitsAtRootForEarlierRow() {
      return waitsAtRoot() && edges.element().targetIndex() < rootIndex;
    }

    boolean waitsAtRoot() {
      return edges.element().sourceIndex() == rootIndex;
    }
  }

  UnitSorter(DraftStore drafts, Consumer<SequencedMap<Long, Draft>> unitHandler) {
    this.drafts = drafts;
    this.unitHandler = unitHandler;
  }

  /** Passes each unit to the handler, which must mark its drafts as scheduled. */
  void sortUnits() {
    drafts.sumWeights();
    for (Long index = drafts.findNextUnscheduled(0);
        index != null;
        index = drafts.findNextUnscheduled(index)) {
      visitUnit(index, drafts.isSmallSubtree(index));
      while (!stack.isEmpty() || !suspendedIndexes.isEmpty()) {
        if (stack.isEmpty()) {
          resumeUnit(suspendedIndexes.removeLast());
        } else {
          advanceUnit(stack.getLast());
        }
      }
    }
  }

  private void resumeUnit(long rootIndex) {
    if (drafts.findScheduled(rootIndex) == null) {
      visitUnit(rootIndex, drafts.isSmallSubtree(rootIndex));
    }
  }

  private void suspendStack() {
    suspendedIndexes.addLast(stack.getFirst().rootIndex());
    stack.forEach(unit -> overflowedIndexes.set(Math.toIntExact(unit.rootIndex())));
    stack.clear();
  }

  private void visitUnit(long rootIndex, boolean hasDescendants) {
    SequencedMap<Long, Draft> unit = drafts.loadDrafts(rootIndex, hasDescendants);
    Queue<Link> edges = new ArrayDeque<>();
    for (Draft draft : unit.values()) {
      for (Link link : draft.links()) {
        long target = link.targetIndex();
        if (unit.containsKey(target)
            ? link.isPinned()
            : target != 0 && drafts.findScheduled(target) == null) {
          edges.add(link);
        }
      }
    }
    if (edges.isEmpty()) {
      unitHandler.accept(unit);
    } else {
      stack.add(new WaitingUnit(rootIndex, hasDescendants, edges));
    }
  }

  private void advanceUnit(WaitingUnit unit) {
    if (unit.edges().isEmpty()) {
      stack.removeLast();
      unitHandler.accept(drafts.loadDrafts(unit.rootIndex(), unit.hasDescendants()));
      return;
    }
    Long neededIndex = drafts.findUnscheduledRoot(unit.edges().element().targetIndex());
    if (neededIndex == null) {
      unit.edges().remove();
      return;
    }
    int cycleStart = stack.stream().map(WaitingUnit::rootIndex).toList().indexOf(neededIndex);
    if (cycleStart < 0
        && stack.size() == MAX_WAITING_UNIT_COUNT
        && (!overflowedIndexes.get(Math.toIntExact(neededIndex))
            || stack.stream().allMatch(WaitingUnit::waitsAtRootForEarlierRow))) {
      suspendStack();
    }
    if (cycleStart < 0 && stack.size() < MAX_WAITING_UNIT_COUNT) {
      visitUnit(neededIndex, drafts.isSmallSubtree(neededIndex));
    } else {
      breakCycle(Math.max(cycleStart, 0));
    }
  }

  /**
   * Leaves the reference from a unit's root to a later row for a {@code set}, or else separates a
   * root from the descendant that waits. One applies, because references to earlier rows alone form
   * no cycle. Both are stored, or revisiting the units that leave the stack would take exponential
   * time.
   */
  private void breakCycle(int cycleStart) {
    for (int position = stack.size() - 1; position >= cycleStart; position--) {
      WaitingUnit unit = stack.get(position);
      if (unit.waitsAtRoot() && !unit.waitsAtRootForEarlierRow()) {
        stack.subList(position + 1, stack.size()).clear();
        drafts.markLate(unit.edges().remove());
        return;
      }
    }
    while (stack.getLast().waitsAtRoot()) {
      stack.removeLast();
    }
    long rootIndex = stack.removeLast().rootIndex();
    drafts.separateChildren(rootIndex);
    visitUnit(rootIndex, /* hasDescendants= */ false);
  }
}
