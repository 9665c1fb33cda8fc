package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.validation.TreeFacts.Slot;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The holders of the spellings of one name under one parent, as an immutable linked list. An entry
 * hides the later ones with its spelling.
 */
record NameHolders(String spelling, Slot holder, @Nullable NameHolders next) {
  static final NameHolders NONE = new NameHolders("", Slot.UNUSED, null);

  /** Returns the key that all spellings of {@code name} share. */
  static Cell createKey(NodeId parent, String name) {
    return new Cell(parent, NodeNames.toNfc(name));
  }

  NameHolders withHolder(String name, Slot slot) {
    return new NameHolders(name, slot, name.equals(spelling) ? next : this);
  }

  @Nullable Slot findHolder(String name) {
    NameHolders entry = this;
    while (entry != null && !entry.spelling.equals(name)) {
      entry = entry.next;
    }
    return entry == null ? null : entry.holder;
  }

  void collectSpellings(Collection<String> spellings) {
    for (NameHolders entry = this; entry.next != null; entry = entry.next) {
      spellings.add(entry.spelling);
    }
  }
}
