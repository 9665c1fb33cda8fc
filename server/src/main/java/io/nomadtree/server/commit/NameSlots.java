package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.validation.TreeFacts.Slot;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the holders of names in the overlay and the read set, and takes the locks on them. */
final class NameSlots {
  private final WorkingTree tree;
  private final ReadSet facts;
  private final ReadRequests needs;

  /** By {@link NameHolders#createKey}. */
  private final Map<Cell, NameHolders> overlay = new HashMap<>();

  NameSlots(WorkingTree tree, ReadSet facts, ReadRequests needs) {
    this.tree = tree;
    this.facts = facts;
    this.needs = needs;
  }

  /** Sets the overlay's holder of {@code slot}, and returns the action that undoes that. */
  Runnable replaceHolder(Cell slot, Slot holder) {
    Cell key = NameHolders.createKey(slot.node(), slot.name());
    NameHolders previous = overlay.getOrDefault(key, NameHolders.NONE);
    overlay.put(key, previous.withHolder(slot.name(), holder));
    return () -> overlay.put(key, previous);
  }

  /** As {@link WorkingTree#getSlot}. */
  Slot getSlot(NodeId parent, String name, boolean isTaking) {
    Slot holder = findLockedEdge(parent, name, isTaking);
    // An edge from an earlier validity interval of an ensured parent has ended with it.
    boolean isStale =
        holder != null
            && holder.child() != null
            && parent.isEnsured()
            && tree.getHeader(parent).creator().isAfter(tree.getHeader(holder.child()).writer());
    return holder == null || isStale ? Slot.UNUSED : holder;
  }

  /**
   * Returns whether the parent's shard alone proves that {@code child} has the named {@code
   * position}. The lock on the slot conflicts with each move, rename and end of that child.
   */
  boolean confirmPositionByEdge(NodeId child, Header position) {
    // A stored edge of a parent that the overlay has reopened is from an earlier validity interval.
    return !tree.isInOverlay(tree.getHeader(position.parent()).creator())
        && new Slot(child, true)
            .equals(findLockedEdge(position.parent(), position.name(), /* isTaking= */ false));
  }

  /** As {@link WorkingTree#listSpellings}. */
  Collection<String> listSpellings(NodeId parent, String name) {
    Cell key = NameHolders.createKey(parent, name);
    Set<String> spellings = new TreeSet<>();
    overlay.getOrDefault(key, NameHolders.NONE).collectSpellings(spellings);
    if (!tree.isNew(parent)) {
      getStoredHolders(key).collectSpellings(spellings);
    }
    return spellings;
  }

  private @Nullable Slot findLockedEdge(NodeId parent, String name, boolean isTaking) {
    Cell key = NameHolders.createKey(parent, name);
    Slot holder = overlay.getOrDefault(key, NameHolders.NONE).findHolder(name);
    if (!tree.isNew(parent)) {
      // The attempt that creates the parent locks none of its slots, and can be visible on the
      // child's shard first. A slot counts only once its parent exists.
      tree.getHeader(parent);
      needs.addLock(LockKey.ofSlot(key), isTaking ? Lock.EXCLUSIVE : Lock.READ);
      holder = holder != null ? holder : getStoredHolders(key).findHolder(name);
    }
    return holder;
  }

  private NameHolders getStoredHolders(Cell key) {
    return WorkingTree.require(facts.slots, key, () -> needs.addQuery(new Query.Slot(key)));
  }
}
