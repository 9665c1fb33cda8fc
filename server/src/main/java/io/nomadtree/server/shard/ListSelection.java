package io.nomadtree.server.shard;

import io.nomadtree.server.proto.EncodedListSelection;
import io.nomadtree.server.proto.SinceQuery;
import io.nomadtree.server.tree.NodeHistory;

/**
 * The parts of the lists that grow with the data which a guard needs. An answer can have more.
 *
 * @param referenceCount about so many of the newest references are read
 * @param marksSince all presence marks and name lookups above it are read too
 * @param includesLiveChildren whether a listing has the children whose edge is unchanged
 */
public record ListSelection(int referenceCount, long marksSince, boolean includesLiveChildren) {
  public static final ListSelection NONE = new ListSelection(0, NodeHistory.LATEST, false);
  public static final ListSelection ALL = new ListSelection(Integer.MAX_VALUE, 0, true);
  public static final ListSelection LIVE_CHILDREN = new ListSelection(0, NodeHistory.LATEST, true);
  public static final ListSelection NEWEST_REFERENCES =
      new ListSelection(1024, NodeHistory.LATEST, false);

  private static final int GROWTH_FACTOR = 64;

  /** It covers {@link #NEWEST_REFERENCES}, so that one round serves all guards of a delete. */
  public static ListSelection ofMarks(long since) {
    return new ListSelection(NEWEST_REFERENCES.referenceCount, since, false);
  }

  public ListSelection withMoreReferences() {
    int count = Math.clamp((long) GROWTH_FACTOR * referenceCount, 1, Integer.MAX_VALUE);
    return new ListSelection(count, marksSince, includesLiveChildren);
  }

  public boolean covers(ListSelection other) {
    return equals(widen(other));
  }

  /** Returns the smallest selection that covers both. */
  public ListSelection widen(ListSelection other) {
    return new ListSelection(
        Math.max(referenceCount, other.referenceCount),
        Math.min(marksSince, other.marksSince),
        includesLiveChildren || other.includesLiveChildren);
  }

  public EncodedListSelection encode() {
    return EncodedListSelection.newBuilder()
        .setReferenceCount(referenceCount)
        .setMarksSince(marksSince)
        .setIncludesLiveChildren(includesLiveChildren)
        .build();
  }

  public static ListSelection decode(SinceQuery query) {
    EncodedListSelection encoded = query.getSelection();
    return query.hasSelection()
        ? new ListSelection(
            encoded.getReferenceCount(), encoded.getMarksSince(), encoded.getIncludesLiveChildren())
        : ALL;
  }
}
