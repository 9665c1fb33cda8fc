package io.nomadtree.server.redaction;

import java.util.List;

/** The erasures that a shard knows. Thread-safe. */
public interface RedactionLookup {
  /** Returns those that have a node in the partition of {@code placementKey}. */
  List<Redaction> listRedactions(long placementKey);
}
