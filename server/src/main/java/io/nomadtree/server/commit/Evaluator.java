package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.core.rules.RuleViolationException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.RenamedField;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.FailedGuard;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.Guards;
import io.nomadtree.server.validation.MissingFact;
import io.nomadtree.server.validation.PredecessorLoader;
import io.nomadtree.server.validation.RecoveredWork;
import io.nomadtree.server.validation.TreeEffects;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One evaluation of a chunk, in queue order, as a pure function of the facts. If a fact or lock is
 * missing it still runs to the end, to learn as many needs as it can for the next round, and its
 * verdicts are discarded.
 */
final class Evaluator {
  /** With its payload, the effects of one transaction must fit in one log entry. */
  private static final int MAX_EFFECT_BYTES = 30 << 20;

  /** For one verdict. That of the retry then lists the next ones. */
  private static final int MAX_RENAMED_FIELDS = 1000;

  /** A verdict with the effects that go with it. */
  record Outcome(
      QueuedTransaction queued,
      Verdict verdict,
      List<EffectWriter.Part> effects,
      Map<Resolution, Long> verdictTimestampsByResolution,
      ResolutionTracker.@Nullable WaitingRetry waitingRetry,
      String author,
      boolean usedRecordedGrants,
      boolean isConflictHidden) {
    Outcome withConflictingIndexes(List<Integer> indexes) {
      return new Outcome(
          queued,
          verdict.toBuilder().addAllConflictingIndexes(indexes).build(),
          effects,
          verdictTimestampsByResolution,
          waitingRetry,
          author,
          usedRecordedGrants,
          isConflictHidden);
    }
  }

  private final ReadSet facts;
  private final ReadRequests needs;
  private final Set<Long> takenNonces = new HashSet<>();
  private final WorkingTree tree;
  private final TreeOverlay overlay;
  private final PredecessorLoader predecessors;
  private final CurrentAncestors ancestors;

  /** The operations that a preview has left out of the current transaction. */
  private final List<Integer> skippedIndexes = new ArrayList<>(0);

  // Each transaction of a preview has these for itself.
  private UploadContext upload;
  private Chain chain;
  private Authorizer authorizer;
  private TreeEffects treeEffects;
  private Guards guards;
  private ResolutionTracker resolutions;
  private ClaimResolver claims;
  private VerdictBuilder verdicts;

  Evaluator(
      UploadContext upload,
      List<QueuedTransaction> chunk,
      ReadSet facts,
      PredecessorLoader predecessors,
      long[] timestamps) {
    this.predecessors = predecessors;
    this.facts = facts;
    needs = new ReadRequests(facts, 0);
    NonceSet nonces = new NonceSet(chunk.size());
    for (QueuedTransaction queued : chunk) {
      nonces.add(queued.getEnvelope().getId().getNonce());
    }

    // A device chooses its nonces, so one can be that of another store's stored nodes. Those nodes
    // must not count as new, which would skip their authorization, locks and facts.
    for (int i = 0; i < facts.nodes.size(); i++) {
      NodeId node = facts.nodes.get(i).node;
      NodeHistory history = facts.nodes.get(i).stored;
      if (!node.isEnsured()
          && history != null
          && !history.isEmpty()
          && nonces.contains(node.group())) {
        takenNonces.add(node.group());
      }
    }
    tree = new WorkingTree(facts, needs, nonce -> nonces.contains(nonce) && !isTaken(nonce));

    overlay = new TreeOverlay(tree, facts, needs);
    ancestors = new CurrentAncestors(upload, tree, facts, needs, timestamps);
    beginChain(upload);
  }

  private void beginChain(UploadContext upload) {
    this.upload = upload;
    chain = new Chain(predecessors, upload.epochs());
    authorizer = new Authorizer(upload, tree, overlay, chain, facts, needs, ancestors);
    resolutions = new ResolutionTracker(upload, tree, chain);
    LaterErasures erasures = new LaterErasures(upload.redactions(), resolutions);
    treeEffects = selectEffects(erasures);
    TreeEffects guarded =
        upload.epochs().isRestored()
            ? new ErasedSubtreeGuard(treeEffects, erasures, chain)
            : treeEffects;
    guards = new Guards(tree, guarded, chain, authorizer, upload.state().getCommutingRuns());
    claims = new ClaimResolver(upload, chain, resolutions);
    verdicts = new VerdictBuilder(upload, overlay, chain, guards, authorizer, resolutions);
  }

  /**
   * Takes the rules only now, when the attempt has its locks and timestamps. So whatever follows
   * the installation of new rules also follows each commit that the old ones judged.
   */
  private TreeEffects selectEffects(LaterErasures erasures) {
    CompiledRules rules = upload.getRules();
    if (rules.isEmpty()) {
      return overlay;
    }

    return new RuleEnforcer(
        rules,
        new RuleFacts(tree, chain, authorizer, needs, upload.sources(), upload.epochs(), erasures),
        tree,
        overlay,
        chain);
  }

  private boolean isTaken(long nonce) {
    return !takenNonces.isEmpty() && takenNonces.contains(nonce);
  }

  /** Returns the locks that the evaluation used and the facts that it lacked. */
  ReadRequests getNeeds() {
    return needs;
  }

  long getStepCount() {
    return tree.getStepCount();
  }

  Outcome evaluate(QueuedTransaction queued, long timestamp) {
    TransactionId id = queued.getEnvelope().getId();
    Trial trial = upload.request().getTrial();
    if (trial.hasPreview()) {
      beginChain(upload.withGrants(trial.getPreview().getGrantsOrThrow(id.getNonce())));
      skippedIndexes.clear();
    }
    String author = findAuthor(queued.getEnvelope());
    chain.begin(queued.transaction(), timestamp, upload.request().getSubject(), author);
    ClaimResolver.Result claimed = resolveClaim(queued);
    RecoveredWork recovered = claimed.work();
    chain.setRecoveredWork(recovered);
    Writer writer =
        new Writer(
            id.getHomeKey(),
            id.getNonce(),
            timestamp,
            0,
            OperationKind.OPERATION_KIND_UNSPECIFIED,
            author,
            recovered == null ? null : recovered.stamp());
    guards.beginTransaction();
    overlay.begin(writer);
    resolutions.beginTransaction();

    Failure failure = queued.rejection() != null ? queued.rejection() : claimed.amendment();
    failure = failure != null ? failure : evaluateOperations(queued, writer);
    if (failure != null) {
      return verdicts.failTransaction(queued, failure);
    }
    List<EffectWriter.Part> effects = overlay.commit();
    long effectByteCount = 0;
    for (EffectWriter.Part part : effects) {
      effectByteCount += part.serialized().size();
    }
    if (effectByteCount > MAX_EFFECT_BYTES) {
      return verdicts.failTransaction(
          queued,
          Failure.createInvalid(
              ErrorCode.LIMIT_EXCEEDED,
              "the transaction writes more than " + MAX_EFFECT_BYTES + " bytes"));
    }
    Outcome outcome = verdicts.commitTransaction(queued, effects, author);
    return skippedIndexes.isEmpty() ? outcome : outcome.withConflictingIndexes(skippedIndexes);
  }

  private ClaimResolver.Result resolveClaim(QueuedTransaction queued) {
    try {
      return claims.resolveClaim(queued);
    } catch (MissingFact _) {
      // It causes another round.
      return ClaimResolver.Result.NOT_RECOVERED;
    }
  }

  /** A retry keeps the author of its first attempt. Its resolve fails unless that is permitted. */
  private String findAuthor(Transaction transaction) {
    TransactionFact first =
        transaction.hasFirstAttempt()
            ? facts.transactions.get(transaction.getFirstAttempt())
            : null;
    return first != null && first.hasVerdict() ? first.getAuthor() : upload.request().getSubject();
  }

  private @Nullable Failure evaluateOperations(QueuedTransaction queued, Writer transactionWriter) {
    Transaction transaction = queued.getEnvelope();
    if (isTaken(transactionWriter.nonce())) {
      return Failure.createInvalid(
          ErrorCode.MALFORMED,
          "the nonce of transaction "
              + TransactionIds.format(transaction.getId())
              + " is part of the ID of an existing node");
    }
    authorizer.begin(queued);
    boolean isIncomplete = false;
    try {
      guards.requireUnchanged(upload.request().getTrial().getUnchangedFactsList());
    } catch (MissingFact _) {
      isIncomplete = true;
    } catch (Failure failure) {
      return failure;
    }
    Failure firstFailure = null;
    List<Integer> conflictingIndexes = new ArrayList<>(0);
    for (int index = 0; index < queued.operations().size(); index++) {
      DecodedOperation operation = queued.operations().get(index);
      Writer writer = transactionWriter.withOperation(index, operation.kind());
      try {
        evaluateOperation(operation, writer, isIncomplete);

      } catch (MissingFact _) {
        isIncomplete = true;
      } catch (Failure failure) {
        if (isIncomplete) {
          continue;
        }
        if (Trials.isSkipped(upload.request().getTrial(), operation.kind(), failure.getVerdict())) {
          skippedIndexes.add(index);
          continue;
        }
        if (firstFailure == null) {
          firstFailure = addRenamedFields(failure, queued, writer).atOperation(index);
        }
        if (failure.getVerdict().getGuardFailure() != GuardFailure.SUCCESSOR_CONFLICT) {
          break;
        }
        // The operation has had no effect, so the later ones are judged as if it were skipped.
        conflictingIndexes.add(index);
      }
    }
    return firstFailure == null ? null : firstFailure.withConflictingIndexes(conflictingIndexes);
  }

  /**
   * If the operation of {@code failed} breaks a rule and uses a renamed field, adds those of the
   * later operations too. A device cannot find them on nodes that are merged or not carried.
   */
  private Failure addRenamedFields(Failure failure, QueuedTransaction queued, Writer failed) {
    if (!(treeEffects instanceof RuleEnforcer enforcer)
        || failure.getVerdict().getError().getCode() != ErrorCode.RULE_VIOLATED
        || failure.getVerdict().hasDependsOn()) {
      return failure;
    }
    Set<RenamedField> fields = new LinkedHashSet<>();
    int index = failed.operationIndex();
    do {
      DecodedOperation operation = queued.operations().get(index);
      Writer writer = failed.withOperation(index, operation.kind());
      try {
        enforcer.collectRenamedFields(
            fields, () -> evaluateOperation(operation, writer, /* isIncomplete= */ true));
      } catch (MissingFact | Failure _) {
        // The verdict is decided, and a missing fact causes another round. The tree is inconsistent
        // after a merge that has failed halfway.
      }
    } while (!fields.isEmpty()
        && fields.size() < MAX_RENAMED_FIELDS
        && ++index < queued.operations().size());
    return failure.withRenamedFields(fields);
  }

  /** After a missing fact a guard can fail for no other reason, so it is not worth a search. */
  private void evaluateOperation(DecodedOperation operation, Writer writer, boolean isIncomplete) {
    if (operation instanceof DecodedOperation.Other other && other.operation().hasResolve()) {
      resolutions.evaluateResolve(other.operation().getResolve(), writer);
      return;
    }
    tree.beginOperation();
    authorizer.beginOperation();
    try {
      guards.evaluateOperation(operation, writer);
    } catch (FailedGuard failed) {
      if (!isIncomplete) {
        throw guards.findCause(failed);
      }
    } catch (RuleViolationException e) {
      throw Failure.createInvalid(e.getCode(), String.valueOf(e.getMessage()));
    }
  }
}
