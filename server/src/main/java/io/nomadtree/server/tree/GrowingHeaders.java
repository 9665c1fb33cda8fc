package io.nomadtree.server.tree;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * An immutable list that shares its array with the list that it extends, so that appending to a
 * long history takes constant amortized time. A second extension of one list copies it.
 */
final class GrowingHeaders extends AbstractList<Header> implements RandomAccess {
  private final AtomicReferenceArray<Header> slots;
  private final int size;

  private GrowingHeaders(AtomicReferenceArray<Header> slots, int size) {
    this.slots = slots;
    this.size = size;
  }

  static List<Header> append(List<Header> headers, Header added) {
    int size = headers.size();
    if (headers instanceof GrowingHeaders growing
        && size < growing.slots.length()
        && growing.slots.compareAndSet(size, null, added)) {
      return new GrowingHeaders(growing.slots, size + 1);
    }
    Header[] copy = headers.toArray(new Header[2 * size + 1]);
    copy[size] = added;
    return new GrowingHeaders(new AtomicReferenceArray<>(copy), size + 1);
  }

  @Override
  public Header get(int index) {
    return slots.get(Objects.checkIndex(index, size));
  }

  @Override
  public int size() {
    return size;
  }
}
