package io.nomadtree.server.runtime;

/** The tasks that reserve heap. One kind can wait for another, so each has its own queues. */
public enum TaskKind {
  EVALUATIONS("large uploads", 60),
  READS("reads", 8),
  SHARD_READS("reads of shards", 8),
  ARCHIVE_UPLOADS("uploads to the archive", 8),
  DERIVED_TAILS("derived tails", 8),
  COMPACTIONS("compactions", 8);

  /** A plural, for messages. */
  final String description;

  /** Of {@link MemoryShare#USUAL_TASKS}. */
  final int guaranteedPercent;

  TaskKind(String description, int guaranteedPercent) {
    this.description = description;
    this.guaranteedPercent = guaranteedPercent;
  }
}
