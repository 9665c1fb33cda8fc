package io.nomadtree.server.validation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds the stored predecessors of a {@link Chain} that can have named a fact, from their summaries
 * alone. It covers the loaded ones whose summary meets a condition.
 */
final class PredecessorIndex {
  private final Chain chain;
  private final Predicate<PredecessorSummary> condition;
  private final Map<Long, Integer> agesByNonce = new HashMap<>();

  /**
   * Sorted arrays, one for each time that the chain has grown. An entry has a fact's hash in its
   * upper half, and the age of a predecessor in its lower half. The newest one has the age 0.
   */
  private final List<long[]> runs = new ArrayList<>(0);

  private int indexedCount;

  PredecessorIndex(Chain chain, Predicate<PredecessorSummary> condition) {
    this.chain = chain;
    this.condition = condition;
  }

  /** Returns them newest first, without the {@code skippedCount} newest ones of the chain. */
  List<ChainLink> listCandidates(Fact fact, int skippedCount) {
    update();
    TreeSet<Integer> ages = new TreeSet<>();
    int hash = fact.computeHash();
    for (long[] run : runs) {
      int found = Arrays.binarySearch(run, createEntry(hash, skippedCount));
      for (int i = found < 0 ? -found - 1 : found; i < run.length && run[i] >> 32 == hash; i++) {
        ages.add((int) run[i]);
      }
    }
    int creatorAge = agesByNonce.getOrDefault(fact.node().group(), -1);
    if (creatorAge >= skippedCount) {
      ages.add(creatorAge);
    }
    return ages.stream().map(age -> chain.getLink(-1 - age)).toList();
  }

  private void update() {
    int storedCount = -chain.getFirstPosition();
    if (indexedCount == storedCount) {
      return;
    }
    int entryCount = 0;
    for (int age = indexedCount; age < storedCount; age++) {
      PredecessorSummary summary = chain.getLink(-1 - age).getSummary();
      entryCount += condition.test(summary) ? summary.factHashes.length : 0;
    }
    long[] run = new long[entryCount];
    for (; indexedCount < storedCount; indexedCount++) {
      PredecessorSummary summary = chain.getLink(-1 - indexedCount).getSummary();
      if (condition.test(summary)) {
        agesByNonce.put(summary.envelope.getId().getNonce(), indexedCount);
        for (int hash : summary.factHashes) {
          run[--entryCount] = createEntry(hash, indexedCount);
        }
      }
    }
    if (run.length > 0) {
      Arrays.sort(run);
      runs.add(run);
    }
  }

  private static long createEntry(int hash, int age) {
    return (long) hash << 32 | age;
  }
}
