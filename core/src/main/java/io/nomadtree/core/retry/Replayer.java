package io.nomadtree.core.retry;

import io.nomadtree.core.Claims;
import io.nomadtree.core.ErasedOperations;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Hex;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Operations;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.core.rules.ViewRules;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes the retries of a failed transaction and of its dependents, and tries each operation on the
 * draft's view. A draft for which it returns conflicts must be discarded. Not thread-safe.
 */
public final class Replayer {
  /** A new transaction without operations. */
  public interface Draft extends Amendments.Appender {
    /** Returns the base with the draft's operations applied. */
    Observations.View getView();

    long getBase();

    void setFirstAttempt(TransactionId id);

    void setRedirects(List<Redirect> redirects);

    /**
     * Adds an operation and applies it to the view. One with {@code is_replayed} is added as it is,
     * whatever its guard. Any other is observed, pinned and checked as in a first attempt.
     */
    @Override
    @Nullable NodeId append(Operation operation);

    /**
     * Adds an operation that is observed and checked anew. It keeps its pinned timestamps, and is
     * exempt from {@link FallbackRestriction}, like the replay that it replaces.
     */
    void appendConsented(Operation operation);

    /**
     * Returns why {@code operation} fails whatever its author observed, such as a taken name. The
     * result is null if it holds, or if only the commit can tell.
     */
    @Nullable Failure findFailure(Operation operation);

    /**
     * Returns whether the replayed delete or merge ends the target of a live reference that the
     * draft has not written. A device finds only the sources that it carries.
     */
    boolean endsReferencedNode(Operation operation);

    /** Returns whether a merge forwards {@code operation}. A device has no tombstones to tell. */
    default boolean isForwarded(Operation operation) {
      return false;
    }

    ViewRules getRules();
  }

  public record Failure(GuardFailure failure, String message) {}

  /** The ordinals of a first attempt's inserts are below this. */
  private static final int MIN_ADDED_ORDINAL = 1 << 20;

  private final RetryRedirects redirects;

  /** The nodes that a skipped operation or an omitted dependent was to create. */
  private final Set<NodeId> omittedNodes = new HashSet<>();

  private final Random random;
  private final Predicate<Operation> lacksAttachment;

  /** Whether the work waits after a restore. It can then only skip or apply its operations. */
  private boolean isWaiting;

  /**
   * Starts the retries of one transaction and its dependents.
   *
   * @param redirects the nodes to use in place of those that the originals name
   */
  public Replayer(Map<NodeId, NodeId> redirects, Random random) {
    this(redirects, random, /* lacksAttachment= */ operation -> false);
  }

  /**
   * As {@link #Replayer(Map, Random)}. An operation for which {@code lacksAttachment} holds needs a
   * consent, because it writes an attachment whose content cannot be uploaded.
   */
  public Replayer(
      Map<NodeId, NodeId> redirects, Random random, Predicate<Operation> lacksAttachment) {
    this.redirects = new RetryRedirects(redirects);
    this.random = random;
    this.lacksAttachment = lacksAttachment;
  }

  /**
   * Makes a person's retry, which is consent to overwrite the refusal's {@code found_value}. It
   * must be the first replay.
   */
  public List<RetryConflict> replayAmended(
      TransactionRecord refusal, Amendments amendments, Draft draft) {
    isWaiting = Claims.isWaiting(refusal.getVerdict());
    if (!isWaiting) {
      redirects.inheritRedirects(refusal);
    } else if (redirects.hasRequestedRedirects()) {
      throw createAmendmentRefused(refusal.getTransaction());
    }
    return new Attempt(refusal.getTransaction(), refusal.getVerdict(), amendments, draft).run();
  }

  /** Makes the retry of a dependent of the first replay. It consents to nothing. */
  public List<RetryConflict> replayDependent(
      Transaction original, List<Redirect> dependencyRedirects, Draft draft) {
    boolean isQueued = false;
    try {
      redirects.checkDependencyRedirects(original, dependencyRedirects);
      Attempt attempt =
          new Attempt(original, Verdict.getDefaultInstance(), new Amendments(original), draft);
      List<RetryConflict> conflicts = attempt.run();
      isQueued = conflicts.isEmpty();
      return conflicts;
    } finally {
      for (int index = 0; !isQueued && index < original.getOperationsCount(); index++) {
        NodeId node =
            Operations.findCreatedNode(original.getId(), index, original.getOperations(index));
        if (node != null) {
          omittedNodes.add(node);
        }
      }
    }
  }

  /**
   * A view takes such a node for one that it does not carry, and a commit accepts a pin of it.
   * Anyone can have created an ensured one.
   */
  private List<RetryConflict> listUsesOfOmittedNodes(
      Transaction original, Amendments amendments, UnaryOperator<NodeId> mapping) {
    List<RetryConflict> conflicts = new ArrayList<>();
    for (int index = 0; index < original.getOperationsCount(); index++) {
      if (amendments.replacements.containsKey(index)) {
        continue;
      }
      Operation operation = Operations.mapNodes(original.getOperations(index), mapping);
      for (NodeId node : Operations.listNodes(operation)) {
        if (omittedNodes.contains(node) && !node.isEnsured()) {
          String message = "the retry leaves out the work that creates node " + node;
          conflicts.add(
              new RetryConflict(
                  index,
                  operation,
                  GuardFailure.NODE_MISSING,
                  message,
                  RetryConflict.Current.NONE,
                  null));
          break;
        }
      }
    }
    return conflicts;
  }

  private final class Attempt {
    private final Transaction original;
    private final Verdict verdict;
    private final Amendments amendments;
    private final Draft draft;
    private final TransactionId firstAttempt;
    private final ReplayTrial trial;
    private final EndedNodeTrial endedNodeTrial;
    private final UnaryOperator<NodeId> mapping;
    private final FieldRenamer renamer;
    private final Set<Integer> successorConflictIndexes;
    private final List<RetryConflict> conflicts = new ArrayList<>();

    /** The node that the current operation of the original created, until the retry creates it. */
    private @Nullable NodeId formerId;

    /** The node that stands for {@link #formerId}, unless the retry creates that node. */
    private @Nullable NodeId substitute;

    Attempt(Transaction original, Verdict verdict, Amendments amendments, Draft draft) {
      this.original = original;
      this.verdict = verdict;
      this.amendments = amendments;
      this.draft = draft;
      firstAttempt = Resolutions.getFirstAttempt(original);
      trial = new ReplayTrial(draft.getView());
      endedNodeTrial = new EndedNodeTrial(original, verdict, draft);
      mapping = redirects.beginReplay(original);
      renamer = new FieldRenamer(original, verdict, draft.getRules(), mapping);
      successorConflictIndexes = new HashSet<>(verdict.getConflictingIndexesList());
    }

    List<RetryConflict> run() {
      Placeholders.checkReplayable(original);
      draft.setFirstAttempt(firstAttempt);
      if (!original.hasFirstAttempt()) {
        draft.append(Resolutions.createResolve(firstAttempt, false));
      }
      for (int index = 0; index < original.getOperationsCount(); index++) {
        Operation operation = original.getOperations(index);
        formerId = Operations.findCreatedNode(original.getId(), index, operation);
        Consumer<Amendments.Appender> replacement = amendments.replacements.get(index);
        if (replacement != null) {
          replacement.accept(this::appendAmendment);
        } else if (ErasedOperations.isErased(original, operation)) {
          conflicts.add(
              new RetryConflict(
                  index,
                  mapNodes(operation),
                  GuardFailure.VALUE_ERASED,
                  describeFailure(GuardFailure.VALUE_ERASED),
                  RetryConflict.Current.NONE,
                  null));
        } else {
          // Resolutions.getOldestAttempt takes a replayed resolve for that of an earlier attempt.
          boolean isAddedResolve =
              original.hasFirstAttempt()
                  && index > 0
                  && operation.hasResolve()
                  && !operation.getIsReplayed();
          Operation mapped = mapNodes(isWaiting ? operation : renamer.renameFields(index));
          checkAttachments(index, mapped);
          replayOperation(index, mapped.toBuilder().setIsReplayed(!isAddedResolve).build());
        }
        if (formerId != null && substitute != null) {
          redirects.recordCreation(formerId, substitute);
        } else if (formerId != null) {
          omittedNodes.add(formerId);
        }
        substitute = null;
      }
      formerId = null;
      amendments.additions.forEach(addition -> addition.accept(this::appendAmendment));
      draft.setRedirects(redirects.listRedirects());
      return conflicts.isEmpty() && !omittedNodes.isEmpty()
          ? listUsesOfOmittedNodes(original, amendments, mapping)
          : conflicts;
    }

    private void checkAttachments(int index, Operation operation) {
      String token = index + "-attachment";
      if (lacksAttachment.test(operation) && !amendments.consentTokens.contains(token)) {
        conflicts.add(
            new RetryConflict(
                index,
                operation,
                GuardFailure.ATTACHMENT_MISSING,
                describeFailure(GuardFailure.ATTACHMENT_MISSING),
                RetryConflict.Current.NONE,
                token));
      }
    }

    /** A failing operation is applied too, so that later ones are tried as after a consent. */
    private void replayOperation(int index, Operation operation) {
      Failure failure = draft.findFailure(operation);
      if (failure == null && !draft.isForwarded(operation)) {
        failure = endedNodeTrial.findFailure(operation);
      }
      ReplayTrial.Comparison comparison = trial.compareOperation(operation);
      if (failure != null) {
        conflicts.add(
            new RetryConflict(
                index,
                operation,
                failure.failure(),
                failure.message(),
                RetryConflict.Current.NONE,
                null));
      } else if (successorConflictIndexes.contains(index)) {
        String token = acceptsConsent(operation) ? createConsentToken(index, operation) : null;
        if (amendments.consentTokens.contains(token)) {
          appendConsented(operation);
          return;
        }
        conflicts.add(
            new RetryConflict(
                index,
                operation,
                GuardFailure.SUCCESSOR_CONFLICT,
                describeFailure(GuardFailure.SUCCESSOR_CONFLICT),
                comparison != null ? comparison.current() : readCurrentValue(operation),
                token));
      } else if (comparison != null) {
        String token = createConsentToken(index, operation);
        if (amendments.consentTokens.contains(token) || overwritesFoundValue(index, comparison)) {
          appendConsented(operation);
          return;
        }
        // A replay that the server has failed depends on more than the view displays.
        if (!comparison.passes()
            || (Operations.isEnding(operation) && draft.endsReferencedNode(operation))
            || (isNamed(index, comparison) && original.getOperations(index).getIsReplayed())) {
          conflicts.add(
              new RetryConflict(
                  index,
                  operation,
                  comparison.failure(),
                  describeFailure(comparison.failure()),
                  comparison.current(),
                  token));
        }
      }
      appendOperation(Observations.renewPrediction(operation, draft.getView()));
    }

    private void appendConsented(Operation operation) {
      trial.recordOperation(operation, null, draft.isForwarded(operation));
      draft.appendConsented(operation.toBuilder().clearIsReplayed().build());
    }

    private RetryConflict.Current readCurrentValue(Operation operation) {
      FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
      Value value =
          field == null ? null : draft.getView().findValue(NodeId.of(field.node()), field.field());
      return new RetryConflict.Current(value, null, null, null, null);
    }

    /** Returns whether the verdict says that the operation failed by what its author observed. */
    private boolean isNamed(int index, ReplayTrial.Comparison comparison) {
      return verdict.getOperationIndex() == index
          && verdict.getGuardFailure() == comparison.failure()
          && !verdict.hasDependsOn()
          && !isWaiting;
    }

    /** Returns whether an edit overwrites what its refusal reported. A redirected one does not. */
    private boolean overwritesFoundValue(int index, ReplayTrial.Comparison comparison) {
      Operation operation = original.getOperations(index);
      Value current = comparison.current().findOverwrittenValue();
      return isNamed(index, comparison)
          && verdict.hasFoundValue()
          && current != null
          && Values.areIdentical(current, verdict.getFoundValue())
          && mapNodes(operation).equals(operation);
    }

    private String createConsentToken(int index, Operation operation) {
      Operation.Builder displayed = Observations.observe(operation, draft.getView()).toBuilder();
      // These lists change with the watermark although the view displays the same.
      if (displayed.hasDelete()) {
        displayed.getDeleteBuilder().clearObservedNodes().clearCoverage();
      } else if (displayed.hasMerge()) {
        displayed.getMergeBuilder().clearObservedNodes();
      }
      byte[] hash = Hashes.createSha256().digest(displayed.build().toByteArray());
      return index + "-" + Hex.formatLong(ByteBuffer.wrap(hash).getLong());
    }

    /** The person has chosen its nodes, so no redirect applies. */
    private @Nullable NodeId appendAmendment(Operation operation) {
      if (isWaiting) {
        throw createAmendmentRefused(original);
      }
      return appendOperation(operation.toBuilder().clearIsReplayed().build());
    }

    /**
     * The first insert that replaces an insert takes its ID, unless other work has taken one of the
     * IDs. Otherwise the last ensured node, or else the first inserted one, stands for the
     * operation's node.
     */
    private @Nullable NodeId appendOperation(Operation requested) {
      Operation operation = requested;
      if (requested.hasInsert()) {
        Insert insert = requested.getInsert();
        NodeId id =
            formerId != null && !formerId.isEnsured() && !hasTakenId()
                ? formerId
                : createAddedId(insert);
        operation = requested.toBuilder().setInsert(insert.toBuilder().setId(id.toBytes())).build();
      }
      boolean isForwarded = draft.isForwarded(operation);
      NodeId createdNode = draft.append(operation);
      trial.recordOperation(operation, createdNode, isForwarded);
      if (formerId != null && createdNode != null) {
        if (createdNode.equals(formerId)) {
          redirects.recordCreation(formerId, createdNode);
          formerId = null;
        } else if (substitute == null || createdNode.isEnsured()) {
          substitute = createdNode;
        }
      }
      return createdNode;
    }

    /** Returns whether the verdict says that other work has a node ID of the original. */
    private boolean hasTakenId() {
      return verdict.getError().getCode() == ErrorCode.MALFORMED
          && verdict.getGuardFailure() == GuardFailure.NAME_TAKEN
          && !verdict.hasDependsOn()
          && !isWaiting;
    }

    private NodeId createAddedId(Insert insert) {
      int ordinal = MIN_ADDED_ORDINAL + random.nextInt(Integer.MAX_VALUE - MIN_ADDED_ORDINAL);
      return NodeId.ofInserted(firstAttempt, ordinal, insert.toBuilder().clearId().build());
    }

    private Operation mapNodes(Operation operation) {
      return Operations.mapNodes(operation, mapping);
    }
  }

  /** Any other operation conflicts only with the end of its node, which no consent passes. */
  private static boolean acceptsConsent(Operation operation) {
    return operation.hasExpect()
        ? operation.getExpect().getOtherwiseCount() > 0
        : !operation.hasInsert() && !operation.hasExpectChildren();
  }

  private static NomadtreeException createAmendmentRefused(Transaction original) {
    return new NomadtreeException(
        ErrorCode.AMENDMENT_REFUSED,
        "transaction "
            + TransactionIds.format(original.getId())
            + " waits after a restore, so its retry can only skip or apply its operations; to"
            + " redirect or change it, dismiss it and enter the work again");
  }

  private static String describeFailure(GuardFailure failure) {
    return switch (failure) {
      case SUCCESSOR_CONFLICT ->
          "work that had followed it before the restore has already written the same data";
      case VALUE_ERASED -> "an erasure has removed its value, so skip or replace it";
      case ATTACHMENT_MISSING ->
          "the server lacks the content of its attachment, which its author cannot upload while revoked";
      case VALUE_CHANGED -> "it would overwrite a value that its author did not observe";
      case POSITION_CHANGED ->
          "it would overwrite a parent or name that its author did not observe";
      case CHILDREN_CHANGED -> "it would validate children that its author did not observe";
      default -> "it would discard data, or end a referenced node, that its author did not observe";
    };
  }
}
