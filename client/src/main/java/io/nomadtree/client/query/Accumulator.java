package io.nomadtree.client.query;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query's result, which a {@link MatchTree} changes by one block of matches at a time. */
interface Accumulator<B> {
  /** A node, and its row of the {@link Selection}. */
  record Match(NodeId id, List<Value> row) {}

  /** Converts to and from the stored form. */
  interface Codec<B> {
    StoredBlock encodeBlock(B block);

    /** The accumulator already contains the block. */
    B decodeBlock(StoredBlock stored);

    StoredBlock encodeResult();

    /** The accumulator is empty. */
    void restoreResult(StoredBlock stored);
  }

  /** A node can be added to its new block before its former block is removed. */
  B addMatches(List<Match> matches);

  /** Takes a result of {@link #addMatches} from an earlier update. */
  void removeBlock(B block);

  /** Ends an update. */
  void finishUpdate();

  /** With a codec, the entries are packed, and can be stored. */
  default @Nullable Codec<B> findCodec() {
    return null;
  }
}
