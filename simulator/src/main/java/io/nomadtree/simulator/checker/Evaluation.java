package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.simulator.checker.StateItem.Aspect;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The guard of one operation, evaluated on one state: its failures, its redirects, and its effect.
 * The guards fill it in. Evaluation changes no version; {@link #applyEffect} does.
 */
final class Evaluation {
  private final ModelTree tree;
  private final TreeView state;
  private final KnownView known;
  private final Transaction transaction;
  private final int index;
  private final List<Failure> failures = new ArrayList<>();
  private final List<Redirect> redirects = new ArrayList<>();
  private final List<Write> merges = new ArrayList<>();
  private final List<ModelNode> involvedNodes = new ArrayList<>();
  private Runnable effect = () -> {};
  private boolean usesFallback;
  private @Nullable ModelNode nameHolder;

  private Evaluation(
      ModelTree tree, TreeView state, KnownView known, Transaction transaction, int index) {
    this.tree = tree;
    this.state = state;
    this.known = known;
    this.transaction = transaction;
    this.index = index;
  }

  /**
   * Evaluates operation {@code index} on the current state.
   *
   * @throws IllegalArgumentException if the operation is malformed
   */
  static Evaluation evaluate(ModelTree tree, KnownView known, Transaction transaction, int index) {
    return new Evaluation(tree, TreeView.CURRENT, known, transaction, index).runGuard();
  }

  /** Evaluates the same operation on the state that its author knows. */
  Evaluation evaluateAtBase() {
    return new Evaluation(tree, known, known, transaction, index).runGuard();
  }

  ModelTree getTree() {
    return tree;
  }

  TreeView getState() {
    return state;
  }

  KnownView getKnown() {
    return known;
  }

  /** Returns whether the state is the known one, which no unseen operation has changed. */
  boolean isAtBase() {
    return state.equals(known);
  }

  Transaction getTransaction() {
    return transaction;
  }

  int getIndex() {
    return index;
  }

  Operation getOperation() {
    return transaction.getOperations(index);
  }

  List<Failure> getFailures() {
    return failures;
  }

  List<Redirect> getRedirects() {
    return redirects;
  }

  /** Returns the merges that forwarded the operation. */
  List<Write> getMerges() {
    return merges;
  }

  /**
   * Returns the nodes at which other work can have made a guard fail: those of a cycle, the parent
   * of a taken name, or the node of a field and its referent. The guards add to it.
   */
  List<ModelNode> getInvolvedNodes() {
    return involvedNodes;
  }

  /** Returns the node that has the name which the operation needs, or null. */
  @Nullable ModelNode getNameHolder() {
    return nameHolder;
  }

  void setNameHolder(ModelNode holder) {
    nameHolder = holder;
  }

  boolean usesFallback() {
    return usesFallback;
  }

  /** Returns whether this is an add whose otherwise has another outcome on the known value. */
  boolean isMispredictedAdd() {
    return getOperation().getAdd().getOtherwiseCount() > 0
        && evaluateAtBase().usesFallback != usesFallback;
  }

  /** Applies the effect. There is none if it would break the tree, or if a node is missing. */
  void applyEffect() {
    effect.run();
  }

  void addFailure(Failure failure) {
    failures.add(failure);
  }

  void addRedirect(ByteString from, ByteString to) {
    redirects.add(Redirect.newBuilder().setOperationIndex(index).setFrom(from).setTo(to).build());
  }

  void setEffect(Runnable newEffect) {
    effect = newEffect;
  }

  void setFallback(Runnable fallback) {
    effect = fallback;
    usesFallback = true;
  }

  /** Returns the record of this operation as the writer of {@code nodeId}. */
  Write createWrite(ByteString nodeId) {
    return createWrite(nodeId, OperationKind.forNumber(getOperation().getKindCase().getNumber()));
  }

  /** The entries of an {@code otherwise} list are sets, whatever the operation's own kind is. */
  Write createWrite(ByteString nodeId, OperationKind kind) {
    return new Write(known.transaction(), index, kind, nodeId, List.copyOf(merges));
  }

  /** Returns the node if it is live, and otherwise null. */
  @Nullable ModelNode findLive(ByteString id) {
    ModelNode node = tree.findNode(id);
    return node != null && state.isLive(node) ? node : null;
  }

  /** Returns whether {@code id} is one that the author derived for an ensure that was forwarded. */
  boolean isAlias(ByteString id) {
    return new Forwarding(tree, state, known, id).isAlias();
  }

  /** Returns the node if it is live. Otherwise adds a failure and returns null. */
  @Nullable ModelNode requireLive(ByteString id) {
    ModelNode node = findLive(id);
    if (node == null) {
      addFailure(createNotLiveFailure(id));
    }
    return node;
  }

  /** As {@link #requireLive}, but follows merges and adds the redirect. */
  @Nullable ModelNode requireLiveOrForward(ByteString id) {
    ModelNode node = findLive(id);
    if (node != null) {
      return node;
    }
    Forwarding forwarding = new Forwarding(tree, state, known, id);
    ModelNode target = chooseTarget(id, forwarding);
    if (target == null) {
      addFailure(createNotLiveFailure(id, forwarding));
    } else {
      merges.addAll(forwarding.getMerges());
      addRedirect(id, target.getId());
    }
    return target;
  }

  /** Checks the target of a reference, and returns the value to store. */
  Value requireTarget(Value value) {
    if (!value.hasReference()) {
      return value;
    }
    ByteString id = value.getReference().getNode();
    if (value.getReference().getPinned()) {
      ModelNode node = tree.findNode(id);
      if (node == null || !state.isLive(node)) {
        addPinnedTargetFailure(id, node);
      }
      return value;
    }
    ModelNode target =
        value.getReference().getIsCopy() && hasSeenEnd(id)
            ? tree.findNode(id)
            : requireLiveOrForward(id);
    return target == null
        ? value
        : Value.newBuilder()
            .setReference(value.getReference().toBuilder().clearIsCopy().setNode(target.getId()))
            .build();
  }

  private boolean hasSeenEnd(ByteString id) {
    ModelNode node = tree.findNode(id);
    Position position = node == null ? null : state.getPosition(node);
    Position.Ending ending = position == null ? null : position.ending();
    return ending != null
        && known.hasSeen(ending.write())
        && !new Forwarding(tree, state, known, id).isAlias();
  }

  Failure createNotLiveFailure(ByteString id) {
    return createNotLiveFailure(id, new Forwarding(tree, state, known, id));
  }

  @Override
  public String toString() {
    return "operation " + index + " (" + getOperation().getKindCase() + ")";
  }

  /** A pinned target that the author cannot have seen may fail the operation, but need not. */
  private void addPinnedTargetFailure(ByteString id, @Nullable ModelNode node) {
    if (node == null || !known.isLive(node)) {
      addFailure(
          Failure.create(
                  GuardFailure.NODE_MISSING,
                  "the pinned target " + Identifiers.formatNodeId(id) + " does not exist",
                  Stream.empty(),
                  Stream.of(StateItem.of(id, Aspect.EXISTENCE)))
              .withRequired(false));
    }
  }

  private Failure createNotLiveFailure(ByteString id, Forwarding forwarding) {
    ModelNode node = tree.findNode(id);
    Stream<StateItem> existence =
        forwarding.streamRequestedIds().map(requested -> StateItem.of(requested, Aspect.EXISTENCE));
    if (node == null || state.getPosition(node) == null) {
      return Failure.create(
          forwarding.isAlias() ? GuardFailure.NODE_ENDED : GuardFailure.NODE_MISSING,
          "node " + Identifiers.formatNodeId(id) + " does not exist",
          forwarding.streamCauses(),
          existence);
    }
    return Failure.create(
        GuardFailure.NODE_ENDED,
        node + " has ended",
        Stream.concat(
            node.streamWrites(version -> version.kind() == PositionVersion.Kind.END),
            forwarding.streamCauses()),
        Stream.concat(existence, StateItem.streamOf(state.getLineage(node), Aspect.PARENT)));
  }

  /** Returns the target that the verdict implies if it is a possible one, or else the usual one. */
  private @Nullable ModelNode chooseTarget(ByteString id, Forwarding forwarding) {
    ModelNode target = forwarding.findTarget();
    Verdict verdict = known.transaction().getVerdict();
    for (Redirect redirect : verdict.getRedirectsList()) {
      if (redirect.getOperationIndex() == index && redirect.getFrom().equals(id)) {
        ModelNode claimed = tree.findNode(redirect.getTo());
        return Objects.equals(claimed, target) || forwarding.listPossibleTargets().contains(claimed)
            ? claimed
            : target;
      }
    }
    // A failed verdict has no redirects, but it may show that the server found a target.
    boolean failedLater =
        !known.transaction().isCommitted()
            && (index < verdict.getOperationIndex()
                || (verdict.getGuardFailure() != GuardFailure.NODE_ENDED
                    && verdict.getGuardFailure() != GuardFailure.NODE_MISSING));
    return (target == null || forwarding.isAlias()) && failedLater
        ? forwarding.listPossibleTargets().stream().findFirst().orElse(target)
        : target;
  }

  private Evaluation runGuard() {
    Operation operation = getOperation();
    FieldGuards fields = new FieldGuards(this);
    StructureGuards structure = new StructureGuards(this);
    switch (operation.getKindCase()) {
      case INSERT -> structure.evaluateInsert(operation.getInsert());
      case ENSURE -> structure.evaluateEnsure(operation.getEnsure());
      case SET -> fields.evaluateSet(operation.getSet());
      case REPOINT -> fields.evaluateSet(operation.getRepoint());
      case MOVE -> structure.evaluateMove(operation.getMove());
      case RENAME -> structure.evaluateRename(operation.getRename());
      case ADD -> fields.evaluateAdd(operation.getAdd());
      case MAX -> fields.evaluateExtremum(operation.getMax(), FieldEffect.Kind.MAX);
      case MIN -> fields.evaluateExtremum(operation.getMin(), FieldEffect.Kind.MIN);
      case DELETE -> structure.evaluateDelete(operation.getDelete());
      case EXPECT -> fields.evaluateExpect(operation.getExpect());
      case EXPECT_CHILDREN -> structure.evaluateExpectChildren(operation.getExpectChildren());
      case MERGE -> structure.evaluateMerge(operation.getMerge());
      case RESOLVE -> evaluateResolve(operation.getResolve());
      case KIND_NOT_SET -> throw new IllegalArgumentException("operation has no kind");
    }
    return this;
  }

  private void evaluateResolve(Resolve resolve) {
    Write first = tree.findResolve(resolve.getTransaction());
    if (first == null) {
      setEffect(() -> tree.addResolve(resolve.getTransaction(), createWrite(ByteString.EMPTY)));
    } else if (!isAtBase() || first.transaction().equals(known.transaction())) {
      addFailure(
          Failure.create(
              GuardFailure.ALREADY_RESOLVED,
              first.transaction() + " has resolved it",
              Stream.of(first),
              Stream.empty()));
    }
  }
}
