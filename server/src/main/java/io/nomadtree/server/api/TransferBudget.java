package io.nomadtree.server.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one kind of request whose body or reply moves at its client's speed. A transfer is
 * slow once it has lasted {@code minSlowMillis}. Slow transfers keep a third of the capacity, and
 * other requests disconnect them to get the rest. The oldest one always finishes. Thread-safe.
 */
final class TransferBudget {
  private record Transfer(long startMillis, long slowBytes, @Nullable Runnable disconnector) {}

  private final long capacityBytes;
  private final long minSlowMillis;
  private final LongSupplier monotonicMillis;

  /** The charges that have a transfer, oldest first. */
  private final SequencedSet<Charge> transferringCharges = new LinkedHashSet<>();

  private long totalBytes;

  TransferBudget(long capacityBytes, long minSlowMillis, LongSupplier monotonicMillis) {
    this.capacityBytes = capacityBytes;
    this.minSlowMillis = minSlowMillis;
    this.monotonicMillis = monotonicMillis;
  }

  /** Lowers the charges of the slow transfers, and returns those that can be evicted. */
  private List<Charge> shrinkSlowCharges() {
    long maxStartMillis = monotonicMillis.getAsLong() - minSlowMillis;
    List<Charge> evictable = new ArrayList<>();
    for (Charge charge : transferringCharges) {
      Transfer transfer = charge.transfer;
      if (transfer != null && transfer.startMillis <= maxStartMillis) {
        charge.setSize(Math.min(charge.byteCount, transfer.slowBytes));
        if (transfer.disconnector != null) {
          evictable.add(charge);
        }
      }
    }
    return evictable;
  }

  /**
   * Returns the charges whose eviction leaves {@code freeBytes} free, or null. Those of the subject
   * that would keep the most come first, and among them the newest.
   */
  private @Nullable List<Charge> selectVictims(long freeBytes) {
    List<Charge> candidates = shrinkSlowCharges();
    Map<String, Long> bytesBySubject = new HashMap<>();
    candidates.forEach(charge -> bytesBySubject.merge(charge.subject, charge.byteCount, Long::sum));
    long slowBytes = candidates.stream().mapToLong(charge -> charge.byteCount).sum();
    List<Charge> victims = new ArrayList<>();
    for (long missingBytes = totalBytes + freeBytes - capacityBytes; missingBytes > 0; ) {
      if (slowBytes <= capacityBytes / 3 || candidates.size() == 1) {
        return null;
      }
      Charge victim =
          candidates.subList(1, candidates.size()).reversed().stream()
              .max(
                  Comparator.comparingLong(
                      charge -> bytesBySubject.getOrDefault(charge.subject, 0L) - charge.byteCount))
              .orElseThrow();
      candidates.remove(victim);
      victims.add(victim);
      bytesBySubject.merge(victim.subject, -victim.byteCount, Long::sum);
      slowBytes -= victim.byteCount;
      missingBytes -= victim.byteCount;
    }
    return victims;
  }

  /** The part of one request. */
  final class Charge {
    private final String subject;
    private @Nullable Transfer transfer;
    private long byteCount;
    private boolean isClosed;

    Charge(String subject) {
      this.subject = subject;
    }

    /** Adds {@code addedBytes} and returns true if {@code minFreeBytes} are free, or can be. */
    boolean tryGrow(long addedBytes, long minFreeBytes) {
      List<Runnable> disconnectors = new ArrayList<>();
      synchronized (TransferBudget.this) {
        if (totalBytes + minFreeBytes > capacityBytes) {
          List<Charge> victims = selectVictims(minFreeBytes);
          if (victims == null) {
            return false;
          }
          for (Charge victim : victims) {
            if (victim.transfer != null && victim.transfer.disconnector != null) {
              disconnectors.add(victim.transfer.disconnector);
            }
            victim.close();
          }
        }
        setSize(byteCount + addedBytes);
      }
      disconnectors.forEach(Runnable::run);
      return true;
    }

    /** Sets the size, whatever is free. */
    void setSize(long newByteCount) {
      synchronized (TransferBudget.this) {
        if (!isClosed) {
          totalBytes += newByteCount - byteCount;
          byteCount = newByteCount;
        }
      }
    }

    /**
     * Starts the time of the transfer.
     *
     * @param slowBytes the most that it counts once it is slow
     * @param disconnector null if it is never evicted
     */
    void beginTransfer(long slowBytes, @Nullable Runnable disconnector) {
      synchronized (TransferBudget.this) {
        transfer = new Transfer(monotonicMillis.getAsLong(), slowBytes, disconnector);
        transferringCharges.add(this);
      }
    }

    void endTransfer() {
      synchronized (TransferBudget.this) {
        transfer = null;
        transferringCharges.remove(this);
      }
    }

    /** Frees the charge permanently. */
    void close() {
      synchronized (TransferBudget.this) {
        endTransfer();
        setSize(0);
        isClosed = true;
      }
    }
  }
}
