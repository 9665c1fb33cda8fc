package io.nomadtree.server.runtime;

/** The parts of a node's heap. The remainder is for garbage and for the errors of estimates. */
public enum MemoryShare {
  /** The write buffers and key filters of the stores. A writer waits for a flush. */
  WRITE_BUFFERS(200),

  /** The partitions whose heads are not stored. Further ones are found on disk. */
  DIRTY_PARTITIONS(100),

  /** The histories of the fields that rules copy. They are evicted together. */
  RULE_SOURCES(50),

  /** The minimum of all caches together. They also use what the other shares leave free. */
  CACHES(60),

  /** The bodies and replies of HTTP requests. Further requests are rejected. */
  REQUESTS(200),

  /** The messages that wait for peers. Further messages to the slowest ones are dropped. */
  PEER_QUEUES(50),

  /** The tables and latest log entries of replicas. Older entries are read from disk. */
  REPLICAS(50),

  /** What each {@link TaskKind} has for its usual tasks, whatever the other tasks hold. */
  USUAL_TASKS(52),

  /** What all kinds of task compete for. Further tasks wait. */
  SHARED_TASKS(138);

  private final int perMille;

  MemoryShare(int perMille) {
    this.perMille = perMille;
  }

  long computeBytes(long heapBytes) {
    return heapBytes * perMille / 1000;
  }
}
