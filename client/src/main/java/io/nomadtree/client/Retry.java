package io.nomadtree.client;

import io.nomadtree.client.state.TransactionBatch;
import io.nomadtree.client.view.TransactionDraft;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.retry.Amendments;
import io.nomadtree.core.retry.Replayer;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A plan to replay a refused or invalid transaction, with the transactions that fell with it.
 * {@link Device#previewRetry} tries it, and {@link Device#retry} queues it.
 *
 * <p>A replayed operation overwrites or discards only what its author observed. Anything else needs
 * {@link #consent}, except for the {@code found_value} that the refusal reports. Inserted nodes
 * keep their IDs. Each attempt resolves the first one, so at most one commits, whoever retries it.
 * Operation indexes refer to the first of {@link #getOriginals}. Not thread-safe.
 */
public final class Retry {
  /** A change to the amendments, given the means to run a callback of the application. */
  private interface Amendment {
    void addTo(Amendments amendments, Function<Amendments.Appender, TransactionBuilder> builders);
  }

  private final TransactionId requestedId;
  private final TransactionRecord refusal;
  private final List<Transaction> originals;
  private final Map<TransactionId, List<Redirect>> dependencyRedirects;
  private final Map<NodeId, NodeId> redirects = new HashMap<>();
  private final List<Amendment> changes = new ArrayList<>();

  private Retry(TransactionId requestedId, Collection<TransactionRecord> refusals) {
    this.requestedId = requestedId;
    refusal = Resolutions.getRefusal(requestedId, refusals);
    originals = Resolutions.listOriginals(requestedId, refusals);
    dependencyRedirects = Resolutions.mapDependencyRedirects(refusals);
  }

  /**
   * Plans the retry of the latest attempt of {@code id}, and of its dependents.
   *
   * @param refusals from {@link Device#getRefusals}, or from {@link ServerClient#findTransactions}
   */
  public static Retry of(TransactionId id, Collection<TransactionRecord> refusals) {
    return new Retry(id, refusals);
  }

  /** Returns the transaction and then its dependents, in queue order. */
  public List<Transaction> getOriginals() {
    return List.copyOf(originals);
  }

  /** Uses {@code to} wherever the transaction or a dependent names {@code from}. */
  public Retry redirect(NodeId from, NodeId to) {
    redirects.put(from, to);
    return this;
  }

  /**
   * Replaces an operation with ordinary ones. If it is an insert, the first node that they insert
   * takes its ID. {@code operations} runs in each preview and in the retry. It throws {@code
   * MALFORMED} unless {@link #of} got the ID of the latest attempt.
   */
  public Retry replaceOperation(int index, Consumer<TransactionBuilder> operations) {
    if (!requestedId.equals(refusal.getTransaction().getId())) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "transaction "
              + TransactionIds.format(requestedId)
              + " has the later attempt "
              + TransactionIds.format(refusal.getTransaction().getId())
              + ", with other operation indexes; amend that attempt");
    }
    Amendments.checkIndex(refusal.getTransaction(), index);
    changes.add(
        (amendments, builders) ->
            amendments.replaceOperation(
                index, appender -> operations.accept(builders.apply(appender))));
    return this;
  }

  public Retry skipOperation(int index) {
    return replaceOperation(index, transaction -> {});
  }

  /** Adds ordinary operations at the end of the first transaction. */
  public Retry append(Consumer<TransactionBuilder> operations) {
    changes.add(
        (amendments, builders) ->
            amendments.appendOperations(appender -> operations.accept(builders.apply(appender))));
    return this;
  }

  /**
   * Lets an operation overwrite or discard what {@code conflict} lists. If the view displays
   * something else by the time of the retry, the operation is a conflict again.
   */
  public Retry consent(RetryConflict conflict) {
    String consentToken = conflict.consentToken();
    if (consentToken == null) {
      throw new IllegalArgumentException(
          "operation "
              + conflict.operationIndex()
              + " fails with any consent, because "
              + conflict.message());
    }
    return consent(consentToken);
  }

  /** As {@link #consent(RetryConflict)}, with its {@link RetryConflict#consentToken}. */
  public Retry consent(String consentToken) {
    changes.add((amendments, builders) -> amendments.addConsent(consentToken));
    return this;
  }

  TransactionRecord getRefusal() {
    return refusal;
  }

  /** Returns the conflicts of the first transaction, and adds nothing to {@code batch}. */
  List<RetryConflict> listConflicts(TransactionBatch batch, Random random) {
    List<RetryConflict> conflicts = new ArrayList<>();
    batch.addTransaction(
        draft -> {
          conflicts.addAll(replayFirst(new Replayer(redirects, random), batch, draft, random));
          return false;
        });
    return conflicts;
  }

  /** Adds the first transaction or throws, and then each dependent that has no conflict. */
  void addTransactions(TransactionBatch batch, Random random) {
    Replayer replayer = new Replayer(redirects, random);
    batch.addTransaction(
        draft -> {
          List<RetryConflict> conflicts = replayFirst(replayer, batch, draft, random);
          if (!conflicts.isEmpty()) {
            throw new RetryConflictException(conflicts);
          }
          return true;
        });
    for (Transaction dependent : originals.subList(1, originals.size())) {
      try {
        batch.addTransaction(
            draft -> {
              draft.copyMetadata(dependent);
              List<Redirect> inherited =
                  dependencyRedirects.getOrDefault(
                      Resolutions.getFirstAttempt(dependent), List.of());
              return replayer.replayDependent(dependent, inherited, draft).isEmpty();
            });
      } catch (NomadtreeException e) {
        // An amendment can make a dependent malformed. It then stays a refusal.
        if (!Resolutions.isUnreplayable(e)) {
          throw e;
        }
      }
    }
  }

  private List<RetryConflict> replayFirst(
      Replayer replayer, TransactionBatch batch, TransactionDraft draft, Random random) {
    Amendments amendments = new Amendments(refusal.getTransaction());
    for (Amendment change : changes) {
      change.addTo(amendments, appender -> new TransactionBuilder(batch, draft, random, appender));
    }
    draft.copyMetadata(refusal.getTransaction());
    return replayer.replayAmended(refusal, amendments, draft);
  }
}
