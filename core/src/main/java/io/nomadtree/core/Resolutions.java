package io.nomadtree.core;

import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.EarlierAttempt;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Resolution;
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
import java.util.PriorityQueue;
import java.util.Queue;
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

  /**
   * As {@link #getFirstAttempt}, also through retries of SDKs before 0.2.0. Those name no first
   * attempt, and begin with a {@code resolve} of each earlier one, newest first.
   */
  public static TransactionId getOldestAttempt(Transaction attempt) {
    List<TransactionId> ids = listResolveTargets(attempt, attempt.getOperationsList());
    return ids.isEmpty() ? getFirstAttempt(attempt) : ids.get(ids.size() - 1);
  }

  /** Also recognizes a retry of an SDK before 0.2.0, unless its operations are pruned. */
  public static boolean isRetry(Transaction attempt) {
    return !getOldestAttempt(attempt).equals(attempt.getId());
  }

  /** Returns the attempts that the leading resolves of a transaction name, newest first. */
  public static List<TransactionId> listEarlierAttempts(
      Transaction envelope, List<DecodedOperation> operations) {
    if (operations.isEmpty() || operations.get(0).kind() != OperationKind.RESOLVE) {
      return List.of();
    }
    List<Operation> resolves = new ArrayList<>(0);
    for (DecodedOperation operation : operations) {
      if (!(operation instanceof DecodedOperation.Other other) || !other.operation().hasResolve()) {
        break;
      }
      resolves.add(other.operation());
    }
    return listResolveTargets(envelope, resolves);
  }

  private static List<TransactionId> listResolveTargets(
      Transaction envelope, List<Operation> operations) {
    List<TransactionId> ids = new ArrayList<>(0);
    for (Operation operation : operations) {
      if (!operation.hasResolve() || operation.getResolve().getDismissed()) {
        break;
      }
      ids.add(operation.getResolve().getTransaction());
    }
    // Behind a named first attempt, a resolve that is not replayed is an amendment.
    while (ids.size() > 1
        && envelope.hasFirstAttempt()
        && !operations.get(ids.size() - 1).getIsReplayed()) {
      ids.remove(ids.size() - 1);
    }
    return ids;
  }

  /** Returns the newest attempt of an entry of the server's inbox. */
  public static TransactionRecord getLatestAttempt(TransactionRecord entry) {
    return entry.hasLatestAttempt() ? entry.getLatestAttempt() : entry;
  }

  /** Returns whether {@code verdict} tells its reader that the author may not do this work. */
  public static boolean reportsProhibition(Verdict verdict) {
    return !verdict.hasDependsOn()
        && switch (verdict.getError().getCode()) {
          case NOT_AUTHORIZED, DEVICE_REVOKED -> true;
          case RULE_VIOLATED -> verdict.getRenamedFieldsCount() == 0;
          case BASE_LOST -> verdict.getGuardFailure() == GuardFailure.GUARD_FAILURE_UNSPECIFIED;
          default -> false;
        };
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

  /**
   * Returns {@link #getRefusal} and then its unresolved dependents, in queue order. Work is a
   * dependent if any of its attempts has failed with any attempt of the other work.
   */
  public static List<Transaction> listOriginals(
      TransactionId id, Collection<TransactionRecord> refusals) {
    Map<TransactionId, TransactionId> firstAttempts = mapFirstAttempts(refusals);
    Map<TransactionId, Long> timestamps = new HashMap<>();
    Map<TransactionId, List<TransactionId>> dependents = new HashMap<>();
    for (TransactionRecord record : listAttempts(refusals)) {
      TransactionId work = getFirstAttempt(record.getTransaction());
      for (EarlierAttempt attempt : summarizeAttempts(record)) {
        timestamps.merge(work, attempt.getTimestamp(), Math::min);
        TransactionId dependency = attempt.getDependsOn();
        dependents
            .computeIfAbsent(
                firstAttempts.getOrDefault(dependency, dependency), key -> new ArrayList<>())
            .add(work);
      }
    }

    Map<TransactionId, Transaction> unlisted = new HashMap<>();
    for (TransactionRecord record : listLatestAttempts(refusals)) {
      unlisted.put(getFirstAttempt(record.getTransaction()), record.getTransaction());
    }
    List<Transaction> originals = new ArrayList<>();
    Queue<TransactionId> reached =
        new PriorityQueue<>(Comparator.comparingLong(work -> timestamps.getOrDefault(work, 0L)));
    reached.add(getFirstAttempt(getRefusal(id, refusals).getTransaction()));
    while (!reached.isEmpty()) {
      TransactionId work = reached.remove();
      Transaction original = unlisted.remove(work);
      if (original != null) {
        originals.add(original);
        reached.addAll(dependents.getOrDefault(work, List.of()));
      }
    }
    return originals;
  }

  /** Returns the {@code dependency_redirects} in {@code records}, by first attempt. */
  public static Map<TransactionId, List<Redirect>> mapDependencyRedirects(
      Collection<TransactionRecord> records) {
    Map<TransactionId, List<Redirect>> redirectsByWork = new HashMap<>();
    for (TransactionRecord record : listAttempts(records)) {
      if (record.getDependencyRedirectsCount() > 0) {
        redirectsByWork.put(
            getFirstAttempt(record.getTransaction()), record.getDependencyRedirectsList());
      }
    }
    return redirectsByWork;
  }

  /** Returns the {@code earlier_attempts} of the attempt that follows {@code record}. */
  public static List<EarlierAttempt> summarizeAttempts(TransactionRecord record) {
    List<EarlierAttempt> attempts = new ArrayList<>(record.getEarlierAttemptsList());
    attempts.add(summarizeAttempt(record.getVerdict()));
    return attempts;
  }

  public static EarlierAttempt summarizeAttempt(Verdict verdict) {
    EarlierAttempt.Builder attempt =
        EarlierAttempt.newBuilder()
            .setTransaction(verdict.getTransaction())
            .setTimestamp(verdict.getTimestamp())
            .addAllOtherDependencies(verdict.getOtherDependenciesList())
            .addAllDependencyRedirects(verdict.getDependencyRedirectsList());
    return (verdict.hasDependsOn() ? attempt.setDependsOn(verdict.getDependsOn()) : attempt)
        .build();
  }

  /** Returns whether {@code error}, thrown by a replay, concerns only the replayed transaction. */
  public static boolean isUnreplayable(NomadtreeException error) {
    return error.getCode() == ErrorCode.MALFORMED
        || error.getCode() == ErrorCode.LIMIT_EXCEEDED
        || error.getCode() == ErrorCode.UNSUPPORTED_VERSION;
  }

  /**
   * A dismissal holds no work, so a failed one needs no resolution of its own. Its automatic retry
   * is a dismissal too.
   */
  public static boolean isDismissal(Transaction transaction) {
    int count = transaction.getOperationsCount();
    return (count == 1 || (count == 2 && transaction.hasFirstAttempt()))
        && transaction.getOperations(count - 1).getResolve().getDismissed();
  }

  /** Returns what another subject than the work's author may learn of {@code resolution}. */
  public static Resolution hideResolver(Resolution resolution) {
    return resolution.toBuilder()
        .setResolvedBy(resolution.getResolvedBy().toBuilder().clearAuthor())
        .clearRedirects()
        .build();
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
      TransactionId firstAttempt = getFirstAttempt(record.getTransaction());
      firstAttempts.put(record.getTransaction().getId(), firstAttempt);
      for (EarlierAttempt attempt : record.getEarlierAttemptsList()) {
        firstAttempts.put(attempt.getTransaction(), firstAttempt);
      }
    }
    return firstAttempts;
  }
}
