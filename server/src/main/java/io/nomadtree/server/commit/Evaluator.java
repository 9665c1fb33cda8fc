package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Receipts;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.core.rules.RuleViolationException;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.RenamedField;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.FailedGuard;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.Guards;
import io.nomadtree.server.validation.MissingFact;
import io.nomadtree.server.validation.Resend;
import io.nomadtree.server.validation.ResendOrder;
import io.nomadtree.server.validation.TreeEffects;
import java.util.HashMap;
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
      ResolutionTracker.@Nullable FailedResend failedResend,
      String author,
      boolean usedRecordedGrants,
      boolean isConflictHidden) {}

  private final UploadContext upload;
  private final Facts facts;
  private final Needs needs;
  private final Set<Long> takenNonces = new HashSet<>();
  private final WorkingTree tree;
  private final Chain chain;
  private final Authorizer authorizer;
  private final TreeEffects treeEffects;
  private final Guards guards;
  private final Resend resend;
  private final Map<TransactionId, TransactionFact> chunkVerdicts = new HashMap<>();
  private final ResolutionTracker resolutions = new ResolutionTracker();

  Evaluator(UploadContext upload, List<QueuedTransaction> chunk, Facts facts) {
    this.upload = upload;
    this.facts = facts;
    needs = new Needs(facts, 0);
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

    chain = new Chain(upload::loadTransaction, upload.epochs());
    authorizer = new Authorizer(upload, tree, chain, facts, needs);
    resend = new Resend(chain, upload.epochs(), upload.state().getCommutingRuns());
    ResendOrder order = new ResendOrder(tree, chain, resend);
    treeEffects = selectEffects(order);
    guards = new Guards(tree, treeEffects, chain, authorizer, order);
  }

  /**
   * Takes the rules only now, when the attempt has its locks and timestamps. So whatever follows
   * the installation of new rules also follows each commit that the old ones judged.
   */
  private TreeEffects selectEffects(ResendOrder order) {
    CompiledRules rules = upload.getRules();
    if (rules.isEmpty()) {
      return tree;
    }

    return new RuleEnforcer(
        rules, new RuleFacts(tree, chain, authorizer, needs, upload.sources(), order), tree, chain);
  }

  private boolean isTaken(long nonce) {
    return !takenNonces.isEmpty() && takenNonces.contains(nonce);
  }

  /** Returns the locks that the evaluation used and the facts that it lacked. */
  Needs getNeeds() {
    return needs;
  }

  Outcome evaluate(QueuedTransaction queued, long timestamp) {
    Transaction transaction = queued.getEnvelope();
    TransactionId id = transaction.getId();
    resend.beginTransaction(
        queued.receipt(), queued.pendingBase(), queued.pendingReceipt() != null);
    Writer writer =
        new Writer(
            id.getHomeKey(),
            id.getNonce(),
            timestamp,
            0,
            OperationKind.OPERATION_KIND_UNSPECIFIED,
            findAuthor(transaction),
            resend.findOriginalCommit(queued.transaction()));
    Chain.Link link =
        chain.begin(
            queued.transaction(), timestamp, upload.request().getSubject(), writer.author());
    guards.beginTransaction();
    tree.begin(writer);
    resolutions.beginTransaction();

    Failure failure =
        queued.rejection() != null ? queued.rejection() : evaluateOperations(queued, writer);
    List<EffectWriter.Part> effects = failure == null ? tree.commit() : List.of();
    long effectByteCount = 0;
    for (EffectWriter.Part part : effects) {
      effectByteCount += part.serialized().size();
    }
    if (effectByteCount > MAX_EFFECT_BYTES) {
      failure =
          Failure.createInvalid(
              ErrorCode.LIMIT_EXCEEDED,
              "the transaction writes more than " + MAX_EFFECT_BYTES + " bytes");
    }

    Verdict.Builder verdict =
        failure == null ? createCommittedVerdict(link) : failure.getVerdict().toBuilder();
    verdict.setTransaction(id).setTimestamp(timestamp).setEpoch(upload.epochs().getCurrent());
    addReceipt(queued, verdict.clearReceipt());
    if (failure == null) {
      if (upload.epochs().isRestored()) {
        // Only a resolve from another epoch tells a committed target from a missing one.
        recordVerdict(verdict, writer.author());
      }
      return new Outcome(
          queued,
          verdict.build(),
          effects,
          resolutions.commit(),
          null,
          writer.author(),
          authorizer.hasUsedRecordedGrants(),
          false);
    }
    if (chain.getEffectiveBase() < transaction.getBase()) {
      verdict.setEffectiveBase(chain.getEffectiveBase());
    }
    tree.rollBack();
    guards.addDependencies(verdict);
    // This verdict changes what a concurrent resolve of the transaction has read.
    needs.addLock(LockKey.ofResolution(id), Lock.EXCLUSIVE);
    recordVerdict(verdict, upload.request().getSubject());
    chain.fail(verdict.build());
    boolean isConflictHidden = isHidden(verdict.getConflict());
    if (isConflictHidden || authorizer.hasUsedRecordedGrants()) {
      verdict.clearFoundValue();
    }
    return new Outcome(
        queued,
        verdict.build(),
        List.of(),
        Map.of(),
        resolutions.recordFailure(transaction, verdict),
        upload.request().getSubject(),
        false,
        isConflictHidden);
  }

  private void addReceipt(QueuedTransaction queued, Verdict.Builder verdict) {
    ReceiptSigner signer = upload.receipts();
    boolean isCommitted = verdict.getStatus() == VerdictStatus.COMMITTED;
    Receipt presented =
        queued.receipt() == null || isCommitted
            ? queued.receipt()
            : upload.addOrigin(queued.receipt());
    if (presented != null && resend.isSigned()) {
      verdict.setReceipt(
          isCommitted
              ? signer.signCommit(presented, queued.transaction())
              : signer.signFailure(presented, queued.transaction()));
    } else if (presented != null) {
      verdict.setReceipt(presented);
    } else if (isCommitted && signer.canSign()) {
      Receipt created = resend.createReceipt(verdict, upload.listMissingOrigins());
      verdict.setReceipt(signer.signCommit(created, queued.transaction()));
    } else if (!isCommitted && queued.pendingReceipt() != null) {
      verdict.setReceipt(
          queued.pendingReceipt().getPinnedBase() != 0
              ? queued.pendingReceipt()
              : Receipt.newBuilder().setPendingBase(queued.pendingBase()).build());
    } else if (!isCommitted && awaitsOtherResends(queued, verdict)) {
      verdict.setReceipt(createPendingReceipt(queued));
    }
  }

  /** The device's pin advances before the retries, so the receipt records what it covers now. */
  private Receipt createPendingReceipt(QueuedTransaction queued) {
    Receipt pending = Receipt.newBuilder().setPendingBase(queued.pendingBase()).build();
    return queued.rejection() == null
            && upload.receipts().canSign()
            && authorizer.getPinnedBase() != 0
        ? upload
            .receipts()
            .signPinnedBase(pending, authorizer.getPinnedBase(), queued.transaction())
        : pending;
  }

  /** Returns whether work that has never committed is retried automatically. */
  private boolean awaitsOtherResends(QueuedTransaction queued, Verdict.Builder verdict) {
    ErrorCode code = verdict.getError().getCode();
    if ((verdict.hasDependsOn() || code == ErrorCode.HISTORY_PRUNED)
        && chain.hasWaitingPredecessor(verdict.getDependsOn())) {
      return true;
    }
    return switch (code) {
      case BASE_LOST -> true;
      case RULE_VIOLATED, NOT_FOUND -> chain.hasLostView();
      case FAILED_BEFORE_RESTORE ->
          upload.request().containsReceipts(queued.getEnvelope().getId().getNonce());
      default -> false;
    };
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
    authorizer.begin(queued, resend.isSigned());
    boolean isIncomplete = false;
    for (int index = 0; index < queued.operations().size(); index++) {

      DecodedOperation operation = queued.operations().get(index);
      Writer writer = transactionWriter.withOperation(index, operation.kind());
      try {
        evaluateOperation(operation, writer, isIncomplete);
        EarlierSdkRetries.checkOperation(queued, operation, tree);
      } catch (MissingFact _) {
        isIncomplete = true;
      } catch (Failure failure) {
        if (!isIncomplete) {
          return addRenamedFields(failure, queued, writer).atOperation(index);
        }
      }
    }
    return null;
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
      } catch (MissingFact | Failure | IllegalStateException _) {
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
      resolve(other.operation().getResolve(), writer);
      return;
    }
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

  private void recordVerdict(Verdict.Builder verdict, String author) {
    chunkVerdicts.put(
        verdict.getTransaction(),
        TransactionFact.newBuilder().setVerdict(verdict).setAuthor(author).build());
  }

  private void resolve(Resolve resolve, Writer writer) {
    TransactionId id = resolve.getTransaction();
    TransactionFact original = chunkVerdicts.getOrDefault(id, tree.getTransaction(id));
    boolean isVisible =
        upload.isAdministrator()
            || upload.claims().getIsDelegate()
            || original.getAuthor().equals(upload.request().getSubject());
    if (isVisible
        && original.getVerdict().getStatus() == VerdictStatus.COMMITTED
        && isFromOtherEpoch()) {
      // It had failed only in the epoch of the resolve.
      throw Failure.createRefusal(
          GuardFailure.ALREADY_RESOLVED,
          CommittedOperation.newBuilder()
              .setTransaction(id)
              .setCommitTimestamp(original.getVerdict().getTimestamp())
              .build());
    }
    if (!isVisible
        || !original.hasVerdict()
        || original.getVerdict().getStatus() == VerdictStatus.COMMITTED) {
      throw Failure.createInvalid(
          ErrorCode.NOT_FOUND,
          "transaction "
              + TransactionIds.format(id)
              + " is not a refused or invalid one that this token may resolve");
    }
    resolutions.checkUnresolved(id, original, resend.isSigned() && !resolve.getDismissed());
    boolean hasFailedResend =
        resolutions.hasFailedResend(id, original, upload.epochs().getCurrent());
    boolean hadCommitted = Receipts.isSigned(original.getVerdict().getReceipt());
    if (resolve.getDismissed() && hasFailedResend && !hadCommitted && isFromOtherEpoch()) {
      throw Failure.createInvalid(
          ErrorCode.BASE_LOST,
          "a retry of transaction "
              + TransactionIds.format(id)
              + " had committed before a restore, and the dismissal predates that restore");
    }
    Transaction retry = chain.getCurrent().envelope;
    Resolution resolution =
        Resolution.newBuilder()
            .setTransaction(id)
            // The other operations of a retry have the first attempt's author.
            .setResolvedBy(
                writer.toCommittedOperation(ByteString.EMPTY).toBuilder()
                    .setAuthor(upload.request().getSubject()))
            .setDismissed(resolve.getDismissed())
            .setIsProvisional(resolve.getDismissed() && !hasFailedResend && !hadCommitted)
            .addAllRedirects(
                id.equals(retry.getFirstAttempt()) ? retry.getRedirectsList() : List.of())
            .build();
    resolutions.addResolution(resolution, original);
  }

  private boolean isFromOtherEpoch() {
    return upload.epochs().getSharedThrough(chain.getCurrent().envelope.getEpoch())
        != Epochs.UNLIMITED;
  }

  private boolean isHidden(CommittedOperation conflict) {
    try {
      return !conflict.getNode().isEmpty() && !authorizer.mayReveal(conflict);
    } catch (MissingFact | Failure _) {
      return true;
    }
  }

  private Verdict.Builder createCommittedVerdict(Chain.Link link) {
    Verdict.Builder verdict = Verdict.newBuilder().setStatus(VerdictStatus.COMMITTED);
    link.addOutcomes(verdict);
    resend.addOutcomes(verdict);
    return verdict;
  }
}
