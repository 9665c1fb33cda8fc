package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rules for retrying and dismissing failed transactions, shared by devices and the server. */
public final class Resolutions {
  /** The label of a transaction that only dismisses another. */
  public static final String DISMISSAL_LABEL = "dismissal";

  private Resolutions() {}

  /** Returns the ID that all attempts of the work of {@code attempt} share. */
  public static TransactionId getFirstAttempt(Transaction attempt) {
    return attempt.hasFirstAttempt() ? attempt.getFirstAttempt() : attempt.getId();
  }

  /** Returns the newest attempt of an entry of the server's inbox. */
  public static TransactionRecord getLatestAttempt(TransactionRecord entry) {
    return entry.hasLatestAttempt() ? entry.getLatestAttempt() : entry;
  }

  /** Returns whether a restore lost the state that the failed transaction was made on. */
  public static boolean isBaseLost(Verdict verdict) {
    return verdict.getError().getCode() == ErrorCode.BASE_LOST;
  }

  /**
   * Returns the latest attempt of each piece of work in {@code records} that no attempt has
   * committed and nobody has resolved, in the order of the earliest attempts' verdicts.
   */
  public static List<TransactionRecord> listLatestAttempts(Collection<TransactionRecord> records) {
    List<TransactionRecord> sorted = listAttempts(records);
    sorted.sort(Comparator.comparingLong(record -> record.getVerdict().getTimestamp()));
    Map<TransactionId, TransactionRecord> latestAttempts = new LinkedHashMap<>();
    Set<TransactionId> resolvedIds = new HashSet<>();
    for (TransactionRecord record : sorted) {
      TransactionId firstAttempt = getFirstAttempt(record.getTransaction());
      latestAttempts.put(firstAttempt, record);
      if (record.hasResolution() || record.getVerdict().getStatus() == VerdictStatus.COMMITTED) {
        resolvedIds.add(firstAttempt);
      }
    }
    latestAttempts.keySet().removeAll(resolvedIds);
    return new ArrayList<>(latestAttempts.values());
  }

  /**
   * Returns the latest attempt of the unresolved work that {@code id} is an attempt of, or throws
   * {@code NOT_FOUND}.
   */
  public static TransactionRecord getRefusal(
      TransactionId id, Collection<TransactionRecord> refusals) {
    TransactionId firstAttempt = mapFirstAttempts(refusals).getOrDefault(id, id);
    for (TransactionRecord record : listLatestAttempts(refusals)) {
      if (getFirstAttempt(record.getTransaction()).equals(firstAttempt)) {
        return record;
      }
    }
    throw new NomadtreeException(
        ErrorCode.NOT_FOUND,
        "transaction " + TransactionIds.format(id) + " is not an unresolved refusal");
  }

  /** Returns {@link #getRefusal} and then its unresolved dependents, in queue order. */
  public static List<Transaction> listOriginals(
      TransactionId id, Collection<TransactionRecord> refusals) {
    Map<TransactionId, TransactionId> firstAttempts = mapFirstAttempts(refusals);
    Transaction refusal = getRefusal(id, refusals).getTransaction();
    List<Transaction> originals = new ArrayList<>(List.of(refusal));
    Set<TransactionId> includedIds = new HashSet<>(Set.of(getFirstAttempt(refusal)));
    List<TransactionRecord> candidates = listLatestAttempts(refusals);
    candidates.sort(Comparator.comparingLong(record -> record.getVerdict().getTimestamp()));
    for (TransactionRecord record : candidates) {
      TransactionId dependency = record.getVerdict().getDependsOn();
      if (includedIds.contains(firstAttempts.getOrDefault(dependency, dependency))
          && includedIds.add(getFirstAttempt(record.getTransaction()))) {
        originals.add(record.getTransaction());
      }
    }
    return originals;
  }

  /** Returns the only operation of the dismissal of all attempts of {@code attempt}'s work. */
  public static Operation createDismissal(Transaction attempt) {
    return createResolve(getFirstAttempt(attempt), true);
  }

  public static Operation createResolve(TransactionId id, boolean isDismissed) {
    return Operation.newBuilder()
        .setResolve(Resolve.newBuilder().setTransaction(id).setDismissed(isDismissed))
        .build();
  }

  /** Returns {@code records}, and the attempts that entries of the server's inbox contain. */
  private static List<TransactionRecord> listAttempts(Collection<TransactionRecord> records) {
    List<TransactionRecord> attempts = new ArrayList<>(records);
    for (TransactionRecord record : records) {
      if (record.hasLatestAttempt()) {
        attempts.add(record.getLatestAttempt());
      }
    }
    return attempts;
  }

  private static Map<TransactionId, TransactionId> mapFirstAttempts(
      Collection<TransactionRecord> records) {
    Map<TransactionId, TransactionId> firstAttempts = new HashMap<>();
    for (TransactionRecord record : listAttempts(records)) {
      firstAttempts.put(record.getTransaction().getId(), getFirstAttempt(record.getTransaction()));
    }
    return firstAttempts;
  }
}
