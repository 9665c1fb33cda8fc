package io.nomadtree.server.commit;

import org.jspecify.annotations.Nullable;

/**
 * What an attempt takes over from the earlier ones at the same chunk.
 *
 * @param earlierFacts those of the last attempt, whose locks this one takes in shard order
 * @param clashCount how many have timed out on a lock in their first round, or met a split
 */
record AttemptPlan(Mode mode, @Nullable ReadSet earlierFacts, int clashCount) {
  static final AttemptPlan FIRST = new AttemptPlan(Mode.BUDGETED, null, 0);
  static final AttemptPlan REHEARSAL = new AttemptPlan(Mode.REHEARSAL, null, 0);

  enum Mode {
    /** It ends when it exceeds the {@link LockBudget}. */
    BUDGETED,

    /**
     * It only learns the locks and facts of a transaction that needs many rounds. It holds shared
     * locks on partitions, which keep headers stable, and delay neither orders nor reads.
     */
    REHEARSAL,

    /** It asks in its first round for all that the rehearsal has needed, and has no budget. */
    REHEARSED
  }

  static AttemptPlan afterRehearsal(ReadSet facts) {
    return new AttemptPlan(Mode.REHEARSED, facts, 0);
  }

  AttemptPlan withoutEarlierFacts() {
    return new AttemptPlan(mode == Mode.REHEARSED ? Mode.BUDGETED : mode, null, clashCount);
  }

  AttemptPlan withEarlierFacts(@Nullable ReadSet facts) {
    return new AttemptPlan(mode, facts, clashCount);
  }

  AttemptPlan afterClash(ReadSet facts) {
    return new AttemptPlan(mode, facts, clashCount + 1);
  }
}
