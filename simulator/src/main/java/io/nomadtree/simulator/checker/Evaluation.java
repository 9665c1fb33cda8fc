package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ExpectChildren;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.Fact.Aspect;
import io.nomadtree.simulator.checker.Grants.Permission;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The guard of one operation on the current tree. It changes nothing.
 *
 * <p>After a guard on a value has failed, the evaluation goes on, so that the replay can apply an
 * operation that wrongly committed and need not report all later differences.
 */
final class Evaluation {
  /**
   * A grant that the operation needs.
   *
   * @param childName the child of {@code node} on which it is needed, or null for the node itself.
   * @param alternative for the target of forwarding, the same grant on {@link
   *     Forwarding#findUnseenMerge}. With a pin, that suffices
   */
  record Requirement(
      ModelNode node,
      @Nullable String childName,
      Grants.Permission permission,
      @Nullable Requirement alternative) {
    Requirement(ModelNode node, @Nullable String childName, Grants.Permission permission) {
      this(node, childName, permission, null);
    }
  }

  /** Ends the evaluation of an operation whose effect would break the tree. */
  private static final class InapplicableException extends Exception {
    private static final long serialVersionUID = 1;

    InapplicableException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final ModelTree tree;
  private final Chain chain;
  private final Operation operation;

  private final List<Requirement> requirements = new ArrayList<>(2);
  private final List<Redirect> redirects = new ArrayList<>(0);
  private final List<Write> merges = new ArrayList<>(0);
  private final Map<ByteString, Set<ModelNode>> passedNodesByNamedId = new LinkedHashMap<>(0);
  private final List<ModelNode> counterparts = new ArrayList<>(0);
  private final List<ModelNode> searchedNodes = new ArrayList<>(0);
  private final List<Forwarding.Lookup> lookups = new ArrayList<>(0);
  private @Nullable FailedGuard failure;
  private @Nullable Outcome outcome;
  private @Nullable ByteString nodeId;
  private boolean runsFallback;
  private boolean isParentForwarded;
  private boolean readsHistory;
  private boolean isUnobserved;
  private boolean repeatsConcurrentEdit;

  /** The named node that has ended or is missing, if that is the failure. */
  private @Nullable ByteString unavailableId;

  private Evaluation(ModelTree tree, Chain chain, Operation operation) {
    this.tree = tree;
    this.chain = chain;
    this.operation = operation;
  }

  /** Evaluates the next operation of {@code chain}, which is well-formed. */
  static Evaluation evaluate(ModelTree tree, Chain chain) {
    return evaluate(tree, chain, chain.getOperation());
  }

  /** Evaluates {@code operation} instead of the next operation of {@code chain}. */
  static Evaluation evaluate(ModelTree tree, Chain chain, Operation operation) {
    Evaluation evaluation = new Evaluation(tree, chain, operation);
    try {
      evaluation.outcome = evaluation.createOutcome(evaluation.evaluateGuard());
    } catch (InapplicableException _) {
      // The failure is recorded, and there is no outcome.
    }
    return evaluation;
  }

  /** Returns the first guard that failed, or null. */
  @Nullable FailedGuard getFailure() {
    return failure;
  }

  /** Returns null if the operation cannot be applied. */
  @Nullable Outcome getOutcome() {
    return outcome;
  }

  /** Returns the grants that are checked before the first guard that failed. */
  List<Requirement> getRequirements() {
    return requirements;
  }

  /** Returns the ended nodes that the forwarding of a named node passed. */
  Set<ModelNode> getPassedNodes(ByteString namedId) {
    return passedNodesByNamedId.getOrDefault(namedId, Set.of());
  }

  /** Returns the nodes on which the failed guard depends, apart from the parent of a taken name. */
  List<ByteString> listGuardedNodes() {
    List<ByteString> namedIds = ModelOperations.listNamedNodes(operation);
    return switch (Objects.requireNonNull(failure).kind()) {
      case NODE_ENDED, NODE_MISSING -> List.of(Objects.requireNonNull(unavailableId));
      case VALUE_CHANGED, POSITION_CHANGED -> namedIds.subList(0, 1);
      default -> operation.hasMove() || operation.hasMerge() ? namedIds : namedIds.subList(0, 1);
    };
  }

  /** Returns whether it passes by history alone, and replaces what it has not observed. */
  boolean isUnobserved() {
    return isUnobserved;
  }

  /**
   * Returns whether it passes by the second sentence of clause 1 of the rule for recovered work.
   */
  boolean repeatsConcurrentEdit() {
    return repeatsConcurrentEdit;
  }

  /** Returns the passed nodes that stand for a named node, and not for one of its ancestors. */
  List<ModelNode> getCounterparts() {
    return counterparts;
  }

  /** Returns the live nodes below which forwarding has looked up a name. */
  List<ModelNode> getSearchedNodes() {
    return searchedNodes;
  }

  /** Returns the names that forwarding has resolved, also if the operation cannot be applied. */
  List<Forwarding.Lookup> getLookups() {
    return lookups;
  }

  /** Returns the redirects so far, also if the operation cannot be applied. */
  List<Redirect> getRedirects() {
    return redirects;
  }

  /** Returns whether the verdict depends on versions or operations that pruning can remove. */
  boolean readsHistory() {
    return readsHistory || failure != null;
  }

  private Outcome createOutcome(Operation used) {
    ByteString id =
        nodeId != null
            ? nodeId
            : ModelOperations.getNodeId(chain.getTransaction().getId(), chain.getIndex(), used);
    return new Outcome(used, id, runsFallback, isParentForwarded, redirects, merges, lookups);
  }

  /** Returns the operation with the IDs and values that are used. */
  private Operation evaluateGuard() throws InapplicableException {
    ByteString source = operation.hasResolve() ? null : chain.findMissedRedirectSource();
    if (source != null) {
      throw abort(
          FailedGuard.of(
              GuardFailure.NODE_REDIRECTED,
              List.of(Fact.ofExistence(chain.getRedirectedInsert(source).getId()))));
    }
    return switch (operation.getKindCase()) {
      case INSERT -> evaluateInsert(operation.getInsert());
      case ENSURE -> evaluateEnsure(operation.getEnsure());
      case SET, REPOINT -> evaluateSet(FieldOperation.getSetField(operation));
      case ADD, MAX, MIN, EXPECT -> evaluateValueGuard(FieldOperation.of(operation));
      case MOVE -> evaluateMove(operation.getMove());
      case RENAME -> evaluateRename(operation.getRename());
      case EXPECT_CHILDREN -> evaluateExpectChildren(operation.getExpectChildren());
      case DELETE -> evaluateDelete(operation.getDelete());
      case MERGE -> evaluateMerge(operation.getMerge());
      case RESOLVE, KIND_NOT_SET -> operation;
    };
  }

  private Permission getPermission() {
    return switch (operation.getKindCase()) {
      case ADD -> Permission.ADD;
      case EXPECT, EXPECT_CHILDREN -> Permission.READ;
      default -> Permission.WRITE;
    };
  }

  /** The insert of a fallback's node can have been skipped. */
  private void checkFallbackNodes() throws InapplicableException {
    for (SetField set : FieldOperation.listOtherwise(operation)) {
      ModelNode node = requireExisting(set.getNode());
      if (runsFallback) {
        requireLive(node);
      }
    }
  }

  private Operation evaluateInsert(Insert insert) throws InapplicableException {
    ModelNode parent = resolveParent(insert.getParent(), insert.getName());
    Insert used = isParentForwarded ? insert.toBuilder().setParent(parent.getId()).build() : insert;
    for (int i = 0; i < insert.getFieldsCount(); i++) {
      Field field = insert.getFields(i);
      Value value = resolveValue(field.getValue());
      if (!value.equals(field.getValue())) {
        used = used.toBuilder().setFields(i, field.toBuilder().setValue(value)).build();
      }
    }
    requireFreeName(parent, insert.getName(), null);
    nodeId = Identifiers.getInsertedId(chain.getTransaction().getId(), chain.getIndex(), insert);
    if (tree.findNode(nodeId) != null) {
      throw abort(FailedGuard.ofError(ErrorCode.MALFORMED));
    }
    return used.equals(insert) ? operation : operation.toBuilder().setInsert(used).build();
  }

  private Operation evaluateEnsure(Ensure ensure) throws InapplicableException {
    ModelNode parent = resolveParent(ensure.getParent(), ensure.getName());
    ByteString requestedId = Identifiers.getEnsuredId(ensure.getParent(), ensure.getName());
    if (!isParentForwarded) {
      nodeId = requestedId;
      requireFreeName(parent, ensure.getName(), requestedId);
      return operation;
    }
    ModelNode holder = parent.findLiveChild(ensure.getName());
    nodeId =
        holder == null
            ? Identifiers.getEnsuredId(parent.getId(), ensure.getName())
            : holder.getId();
    requireFreeName(parent, ensure.getName(), nodeId);
    if (listClaimedTargets(ensure.getParent()).contains(parent.getId())) {
      requireClaimedTarget(
          tree.getNode(ensure.getParent()), requestedId, nodeId, parent, ensure.getName());
    }
    addRedirect(requestedId, nodeId);
    return operation.toBuilder().setEnsure(ensure.toBuilder().setParent(parent.getId())).build();
  }

  private Operation evaluateSet(SetField set) throws InapplicableException {
    ModelNode node = requireLive(findGranted(set.getNode(), null, Permission.WRITE));
    if (operation.getIsErased()) {
      return operation;
    }
    Fact fact = Fact.ofField(node.getId(), set.getField());
    Value newValue = resolveValue(set.getValue());
    Value value = node.getField(set.getField()).getValue();
    boolean isObserved =
        set.hasObserved()
            ? ModelValues.areEqual(value, set.getObserved())
            : set.hasObservedHash() && set.getObservedHash().equals(ModelHashes.hashValue(value));
    checkOverwrite(
        GuardFailure.VALUE_CHANGED, fact, isObserved, ModelValues.areEqual(value, newValue));
    return replaceValue(set, newValue);
  }

  private Operation replaceValue(SetField set, Value newValue) {
    SetField used = set.toBuilder().setValue(newValue).build();
    Operation.Builder builder = operation.toBuilder();
    return (operation.hasSet() ? builder.setSet(used) : builder.setRepoint(used)).build();
  }

  private Operation evaluateValueGuard(FieldOperation field) throws InapplicableException {
    List<SetField> otherwise = FieldOperation.listOtherwise(operation);
    ModelNode named = findGranted(field.nodeId(), null, getPermission());
    ModelNode node =
        operation.hasAdd() || !otherwise.isEmpty()
            ? resolveNode(named, null, getPermission())
            : requireLive(named);
    Fact fact = Fact.ofField(node.getId(), field.field());
    GuardFailure kind =
        operation.getIsErased() && chain.hasClaimedOutcomes()
            ? null
            : field.checkValue(node.getField(field.field()).getValue());
    if (kind == null && field.lacksPinnedTimestamp()) {
      readsHistory = true;
      kind =
          chain.isRepinned(fact, ModelValues.getPinnedTimestamp(operation.getExpect().getEquals()))
              ? GuardFailure.PREDICATE_FALSE
              : null;
    }
    runsFallback =
        !otherwise.isEmpty()
            && (chain.isFallbackClaimed() || (kind != null && kind != GuardFailure.WRONG_TYPE));
    checkFallbackNodes();
    if (!runsFallback && kind != null) {
      addFailure(FailedGuard.of(kind, List.of(fact)));
    }
    if (node.equals(named)) {
      return operation;
    }
    Operation.Builder used = operation.toBuilder();
    if (operation.hasAdd()) {
      used.getAddBuilder().setNode(node.getId());
    } else {
      used.getExpectBuilder().setNode(node.getId());
    }
    return used.build();
  }

  private Operation evaluateMove(Move move) throws InapplicableException {
    ModelNode node = requireLive(findGranted(move.getNode(), null, Permission.WRITE));
    ModelNode parent = resolveParent(move.getParent(), node.getName());
    ModelNode oldParent = Objects.requireNonNull(node.getParent());
    checkOverwrite(
        GuardFailure.POSITION_CHANGED,
        Fact.of(node.getId(), Aspect.PARENT),
        oldParent.getId().equals(move.getObservedParent()),
        oldParent.equals(parent));
    requireOutside(parent, node);
    requireFreeName(parent, node.getName(), node.getId());
    return operation.toBuilder().setMove(move.toBuilder().setParent(parent.getId())).build();
  }

  private Operation evaluateRename(Rename rename) throws InapplicableException {
    ModelNode node = requireLive(findGranted(rename.getNode(), null, Permission.WRITE));
    ModelNode parent = Objects.requireNonNull(node.getParent());
    if (failure == null) {
      requirements.add(new Requirement(parent, rename.getName(), Permission.WRITE));
    }
    checkOverwrite(
        GuardFailure.POSITION_CHANGED,
        Fact.of(node.getId(), Aspect.NAME),
        rename.hasObservedName() && node.getName().equals(rename.getObservedName()),
        node.getName().equals(rename.getName()));
    requireFreeName(parent, rename.getName(), node.getId());
    return operation;
  }

  private Operation evaluateExpectChildren(ExpectChildren expect) throws InapplicableException {
    ModelNode node = requireLive(findGranted(expect.getNode(), null, Permission.READ));
    if (expect.getObservedHash().equals(ModelHashes.hashChildren(node))) {
      return operation;
    }
    Fact edges = Fact.of(node.getId(), Aspect.CHILDREN);
    Set<Fact> facts = new LinkedHashSet<>(List.of(edges, Fact.ofExistence(node.getId())));
    for (ModelNode child : node.listChildren()) {
      facts.add(Fact.ofExistence(child.getId()));
      facts.add(Fact.of(child.getId(), Aspect.PARENT));
    }
    readsHistory = true;
    if (!expect.getObservedHash().isEmpty()
        || !chain.isUnchanged(edges, chain.getEffectiveBase())
        || facts.stream()
            .filter(fact -> !fact.nodeId().equals(node.getId()))
            .anyMatch(fact -> chain.isMispredicted(fact, chain.getEffectiveBase()))
        || chain.findFailedWriter(facts, _ -> true) != null
        || chain.findOwnExpansion() != null) {
      addFailure(FailedGuard.of(GuardFailure.CHILDREN_CHANGED, facts));
    }
    return operation;
  }

  private Operation evaluateDelete(Delete delete) throws InapplicableException {
    ModelNode node = findGranted(delete.getNode(), null, Permission.WRITE);
    if (node.isLive() || !chain.allowsRepetition()) {
      checkDiscarded(new DiscardGuard(tree, chain, requireLive(node), null));
    }
    return operation;
  }

  private Operation evaluateMerge(Merge merge) throws InapplicableException {
    ModelNode node = findGranted(merge.getNode(), null, Permission.WRITE);
    if (chain.allowsRepetition() && isEndedBy(node, merge)) {
      chain.getExpansionFacts().add(Fact.ofExistence(node.getId()));
      return operation;
    }
    requireLive(node);
    ModelNode into = requireLive(findGranted(merge.getInto(), null, Permission.WRITE));
    requireOutside(into, node);
    if (merge.getObservedHash().isEmpty()) {
      addFailure(FailedGuard.ofError(ErrorCode.UNSUPPORTED_VERSION));
    }
    Expansion expansion = merge.getWithChildren() ? Expansion.create(tree, node, into) : null;
    checkDiscarded(new DiscardGuard(tree, chain, node, expansion));
    if (expansion != null && failure == null) {
      requireFreeNames(expansion, node);
      chain.getExpansionFacts().addAll(expansion.listReadFacts(tree));
    }
    return operation;
  }

  /** Returns whether the node's own tombstone is the one that {@code merge} would write. */
  private static boolean isEndedBy(ModelNode node, Merge merge) {
    Position.Ending ending = node.getPosition().ending();
    return ending != null
        && node.getLatestVersion().kind() == PositionVersion.Kind.END
        && ending.top().equals(node)
        && ending.into() != null
        && ending.into().getId().equals(merge.getInto())
        && ending.write().isExpansion() == merge.getWithChildren();
  }

  private void checkDiscarded(DiscardGuard guard) {
    FailedGuard failed = guard.findFailure();
    readsHistory |= guard.readsHistory();
    isUnobserved = !guard.hasObservedHash();
    if (failed != null) {
      addFailure(failed);
    }
  }

  private void checkOverwrite(
      GuardFailure kind, Fact fact, boolean isObserved, boolean isNewValue) {
    repeatsConcurrentEdit = isNewValue && isConcurrentEdit(tree.getHistory(fact).findLastWrite());
    if (isObserved || repeatsConcurrentEdit || (isNewValue && chain.allowsRepetition())) {
      return;
    }
    readsHistory = true;
    isUnobserved = !isNewValue && !ModelValues.isAbsent(tree.getHistory(fact).getValue());
    if (!chain.isUnchanged(fact, chain.getEffectiveBase())) {
      addFailure(FailedGuard.of(kind, List.of(fact)));
    }
  }

  private boolean isConcurrentEdit(@Nullable Write write) {
    Recovery own = chain.getRecovery();
    Recovery other = write == null ? null : write.transaction().getRecovery();
    if (own == null || write == null || other == null) {
      return false;
    }
    TransactionEntry waiting = own.waitingAttempt();
    long base = (waiting == null ? chain.getTransaction() : waiting.decodeContent()).getBase();
    return switch (write.kind()) {
      case SET, REPOINT, MOVE, RENAME ->
          other.stamp().getHomeKey() != own.stamp().getHomeKey()
              && other.stamp().getOrigin() > base;
      default -> false;
    };
  }

  /** Checks the target of a reference, and returns the value to store. */
  private Value resolveValue(Value value) throws InapplicableException {
    if (!value.hasReference()) {
      return value;
    }
    Reference reference = value.getReference();
    if (reference.getPinned()) {
      Set<Fact> existence = Set.of(Fact.ofExistence(reference.getNode()));
      if (tree.findNode(reference.getNode()) == null
          && ((!reference.getIsCopy() && chain.isRetryThatRequires(reference.getNode()))
              || chain.findFailedWriter(existence, own -> own.hasInsert() || own.hasEnsure())
                  != null)) {
        noteUnavailable(reference.getNode());
        addFailure(FailedGuard.of(GuardFailure.NODE_MISSING, existence));
      }
      return value.toBuilder().setReference(reference.toBuilder().clearIsCopy()).build();
    }
    ModelNode named = findGranted(reference.getNode(), null, Permission.READ);
    ModelNode target = resolveNode(named, null, Permission.READ);
    return value.toBuilder()
        .setReference(reference.toBuilder().clearIsCopy().setNode(target.getId()))
        .build();
  }

  private ModelNode resolveParent(ByteString id, String childName) throws InapplicableException {
    ModelNode named = findGranted(id, childName, Permission.WRITE);
    isParentForwarded = !named.isLive();
    return resolveNode(named, childName, Permission.WRITE);
  }

  /** Returns {@code node} if it is live, and otherwise the node that merges forward it to. */
  private ModelNode resolveNode(ModelNode node, @Nullable String childName, Permission permission)
      throws InapplicableException {
    Position.Ending ending = node.getPosition().ending();
    if (ending == null) {

      return node;
    }
    Forwarding forwarding = Forwarding.follow(node);
    passedNodesByNamedId.put(node.getId(), forwarding.passedNodes());
    counterparts.addAll(forwarding.counterparts());
    searchedNodes.addAll(forwarding.searchedNodes());
    lookups.addAll(forwarding.lookups());
    ModelNode reopenable = chain.isRecovered() ? forwarding.findMergedEnsuredNode() : null;
    if (reopenable != null) {
      noteUnavailable(node.getId());
      throw abort(createEndedFailure(reopenable));
    }
    ModelNode target = forwarding.target();
    if (target == null) {
      noteUnavailable(node.getId());
      throw abort(createEndedFailure(forwarding.blocker()));
    }
    if (failure == null) {
      ModelNode unseen = forwarding.findUnseenMerge(chain.getBase());
      Requirement alternative =
          unseen == null ? null : new Requirement(unseen, childName, permission);
      requirements.add(new Requirement(target, childName, permission, alternative));
    }
    if (!forwarding.lookups().isEmpty()) {
      requireClaimedTarget(
          node, node.getId(), target.getId(), target.getParent(), target.getName());
    }
    merges.add(ending.write());
    addRedirect(node.getId(), target.getId());
    return target;
  }

  /** By clause 4, {@code named} counts as ended if {@code from} has led elsewhere at first. */
  private void requireClaimedTarget(
      ModelNode named, ByteString from, ByteString to, @Nullable ModelNode parent, String name)
      throws InapplicableException {
    List<ByteString> claimedIds = listClaimedTargets(from);
    if (parent != null
        && !claimedIds.contains(to)
        && claimedIds.stream().anyMatch(id -> isRival(id, parent, name))) {
      noteUnavailable(named.getId());
      throw abort(createEndedFailure(named));
    }
  }

  private boolean isRival(ByteString id, ModelNode parent, String name) {
    ModelNode node = tree.findNode(id);
    return node != null
        ? node.isLive() && parent.equals(node.getParent())
        : parent.findLiveChild(name) != null
            && (!Identifiers.isEnsured(id)
                || id.equals(Identifiers.getEnsuredId(parent.getId(), name)));
  }

  private List<ByteString> listClaimedTargets(ByteString from) {
    return Stream.ofNullable(chain.getRecovery())
        .flatMap(recovery -> recovery.claim().getRedirectsList().stream())
        .filter(redirect -> redirect.getFrom().equals(from))
        .map(Redirect::getTo)
        .toList();
  }

  private void addRedirect(ByteString from, ByteString to) {
    redirects.add(
        Redirect.newBuilder().setOperationIndex(chain.getIndex()).setFrom(from).setTo(to).build());
  }

  /** Returns the node or tombstone of {@code id}, and notes the grant that it needs. */
  private ModelNode findGranted(ByteString id, @Nullable String childName, Permission permission)
      throws InapplicableException {
    ModelNode node = requireExisting(id);
    if (failure == null) {
      requirements.add(new Requirement(node, childName, permission));
    }
    return node;
  }

  private ModelNode requireExisting(ByteString id) throws InapplicableException {
    ModelNode node = tree.findNode(id);
    if (node == null) {
      noteUnavailable(id);
      throw abort(FailedGuard.of(GuardFailure.NODE_MISSING, List.of(Fact.ofExistence(id))));
    }
    return node;
  }

  private ModelNode requireLive(ModelNode node) throws InapplicableException {
    if (!node.isLive()) {
      noteUnavailable(node.getId());
      throw abort(createEndedFailure(node));
    }
    return node;
  }

  private void noteUnavailable(ByteString namedId) {
    if (failure == null) {
      unavailableId = namedId;
    }
  }

  private static FailedGuard createEndedFailure(ModelNode node) {
    return FailedGuard.of(GuardFailure.NODE_ENDED, List.of(Fact.ofExistence(node.getId())));
  }

  /** Requires that no child of {@code parent} but {@code claimantId} is called {@code name}. */
  private void requireFreeName(ModelNode parent, String name, @Nullable ByteString claimantId)
      throws InapplicableException {
    ModelNode holder = parent.findLiveChild(name);
    if (holder != null && holder.getId().equals(claimantId)) {
      return;
    }
    if (holder == null) {
      holder = findHolderInOtherForm(parent, name, claimantId);
    }
    if (holder != null) {
      boolean isLookedUp =
          List.of(
                  name,
                  Normalizer.normalize(name, Normalizer.Form.NFC),
                  Normalizer.normalize(name, Normalizer.Form.NFD))
              .contains(holder.getName());
      throw abort(createNameFailure(holder, claimantId, !isLookedUp));
    }
  }

  private static @Nullable ModelNode findHolderInOtherForm(
      ModelNode parent, String name, @Nullable ByteString allowedId) {
    return parent.listChildrenInOtherForm(name).stream()
        .filter(child -> !child.getId().equals(allowedId))
        .findFirst()
        .orElse(null);
  }

  /** Requires that no child which the expansion moves or copies meets another form of its name. */
  private void requireFreeNames(Expansion expansion, ModelNode duplicate)
      throws InapplicableException {
    Map<ByteString, FailedGuard> failuresByChildId =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (Expansion.Pair pair : expansion.pairs()) {
      if (pair.isCopy()) {
        continue;
      }
      ModelNode survivor = tree.getNode(pair.destinationId());
      for (ModelNode child : pair.source().listChildren()) {
        ModelNode namesake = survivor.findLiveChild(child.getName());
        ModelNode holder = findHolderInOtherForm(survivor, child.getName(), duplicate.getId());
        if (holder != null && (namesake == null || namesake.equals(duplicate))) {
          failuresByChildId.put(child.getId(), createNameFailure(holder, child.getId(), true));
        }
      }
    }
    if (!failuresByChildId.isEmpty()) {
      throw abort(failuresByChildId.values().iterator().next());
    }
  }

  private FailedGuard createNameFailure(
      ModelNode holder, @Nullable ByteString claimantId, boolean isLeftToCommit) {
    List<Fact> facts = new ArrayList<>(Fact.listPosition(holder.getId()));
    ByteString claimant =
        claimantId == null
            ? Outcome.createPlain(chain.getTransaction(), chain.getIndex()).nodeId()
            : claimantId;
    facts.add(Fact.of(claimant, Aspect.PARENT));
    facts.add(Fact.of(claimant, Aspect.NAME));
    return new FailedGuard(GuardFailure.NAME_TAKEN, facts, null, null, isLeftToCommit);
  }

  private void requireOutside(ModelNode destination, ModelNode node) throws InapplicableException {
    List<ModelNode> lineage = destination.listLineage();
    int depth = lineage.indexOf(node);
    if (depth >= 0) {
      List<Fact> parents =
          lineage.subList(0, depth).stream()
              .map(step -> Fact.of(step.getId(), Aspect.PARENT))
              .toList();
      throw abort(FailedGuard.of(GuardFailure.CYCLE, parents));
    }
  }

  private void addFailure(FailedGuard failed) {
    if (failure == null) {
      failure = failed;
    }
  }

  private InapplicableException abort(FailedGuard failed) {
    addFailure(failed);
    return new InapplicableException();
  }
}
