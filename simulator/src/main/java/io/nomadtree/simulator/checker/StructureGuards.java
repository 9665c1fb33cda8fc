package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ExpectChildren;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.PositionVersion.Kind;
import io.nomadtree.simulator.checker.StateItem.Aspect;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The guards and effects of insert, ensure, move, rename, delete, merge and expectChildren. */
record StructureGuards(Evaluation evaluation) {
  void evaluateInsert(Insert insert) {
    ModelNode parent = evaluation.requireLiveOrForward(insert.getParent());
    Insert stored = checkReferences(insert);
    if (parent == null || !requireFreeName(parent, insert.getName(), null)) {
      return;
    }
    ByteString id =
        Identifiers.getInsertedId(
            evaluation.getTransaction().getId(), evaluation.getIndex(), insert);
    if (evaluation.getTree().findNode(id) != null) {
      throw new IllegalArgumentException(
          "node " + Identifiers.formatNodeId(id) + " exists already");
    }
    evaluation.setEffect(
        () -> evaluation.getTree().insertNode(evaluation.createWrite(id), parent, stored));
  }

  void evaluateEnsure(Ensure ensure) {
    ModelNode parent = evaluation.requireLiveOrForward(ensure.getParent());
    if (parent == null) {
      return;
    }
    ModelTree tree = evaluation.getTree();
    ByteString id = Identifiers.getEnsuredId(parent.getId(), ensure.getName());
    ByteString authorsId = Identifiers.getEnsuredId(ensure.getParent(), ensure.getName());
    if (!requireFreeName(parent, ensure.getName(), evaluation.findLive(id))) {
      return;
    }
    boolean isForwarded = !id.equals(authorsId);
    if (isForwarded) {
      evaluation.addRedirect(authorsId, id);
    }
    evaluation.setEffect(
        () -> {
          Write write = evaluation.createWrite(id);
          ModelNode child = tree.ensureNode(write, parent, ensure.getName());
          if (isForwarded || !tree.getAliases(authorsId).isEmpty()) {
            tree.addAlias(authorsId, new ModelTree.Alias(write, ensure.getParent(), child));
          }
          if (isForwarded && !tree.getAliases(id).isEmpty()) {
            tree.addAlias(id, new ModelTree.Alias(write, parent.getId(), child));
          }
        });
  }

  void evaluateMove(Move move) {
    checkOrdinary(move.getNode());
    ModelNode node = evaluation.requireLive(move.getNode());
    ModelNode parent = evaluation.requireLiveOrForward(move.getParent());
    if (node == null || parent == null) {
      return;
    }
    requireKnownOrNew(node, Aspect.PARENT, Position::parent, parent);
    boolean isNameFree = requireFreeName(parent, evaluation.getState().getName(node), node);
    if (requireOutsideSubtree(parent, node) && isNameFree) {
      evaluation.setEffect(
          () -> evaluation.getTree().moveNode(evaluation.createWrite(node.getId()), node, parent));
    }
  }

  void evaluateRename(Rename rename) {
    checkOrdinary(rename.getNode());
    ModelNode node = evaluation.requireLive(rename.getNode());
    if (node == null) {
      return;
    }
    String name = rename.getName();
    requireKnownOrNew(node, Aspect.NAME, Position::name, name);
    ModelNode parent = Objects.requireNonNull(evaluation.getState().getParent(node));
    if (requireFreeName(parent, name, node)) {
      evaluation.setEffect(
          () -> evaluation.getTree().renameNode(evaluation.createWrite(node.getId()), node, name));
    }
  }

  void evaluateDelete(Delete delete) {
    evaluateEnding(delete.getNode(), null);
  }

  void evaluateMerge(Merge merge) {
    ModelNode node = evaluation.findLive(merge.getNode());
    // Ending an ended node has no effect, so the target then does not matter.
    ModelNode into =
        node == null
            ? evaluation.findLive(merge.getInto())
            : evaluation.requireLive(merge.getInto());
    boolean isApplicable = node == null || (into != null && requireOutsideSubtree(into, node));
    evaluateEnding(merge.getNode(), into);
    if (!isApplicable) {
      evaluation.setEffect(() -> {});
    }
  }

  void evaluateExpectChildren(ExpectChildren expect) {
    ModelNode node = evaluation.requireLive(expect.getNode());
    if (node == null) {
      return;
    }
    List<ModelNode> changed =
        node.getAllChildren().stream()
            .filter(
                child ->
                    evaluation.getState().isChild(child, node)
                        != evaluation.getKnown().isChild(child, node))
            .toList();
    if (!changed.isEmpty()) {
      evaluation.addFailure(
          Failure.create(
              GuardFailure.CHILDREN_CHANGED,
              "the children of " + node + " differ from the seen ones in " + changed.getFirst(),
              changed.stream()
                  .flatMap(child -> child.streamWrites(version -> version.changesChildrenOf(node))),
              Stream.concat(
                  StateItem.streamOf(changed, Aspect.EXISTENCE, Aspect.PARENT),
                  StateItem.streamOf(
                      evaluation.getState().getEnsuredLineage(node), Aspect.INTERVAL))));
    }
  }

  private void evaluateEnding(ByteString id, @Nullable ModelNode into) {
    if (id.equals(Identifiers.ROOT_ID)) {
      throw new IllegalArgumentException("the root cannot end");
    }
    ModelNode node = evaluation.getTree().findNode(id);
    Position position = node == null ? null : evaluation.getState().getPosition(node);
    if (node == null || position == null) {
      evaluation.addFailure(evaluation.createNotLiveFailure(id).withRequired(false));
      return;
    }
    Position.Ending ending = position.ending();
    if (ending == null && !evaluation.isAtBase()) {
      new UnseenChanges(evaluation.getTree(), evaluation.getKnown(), node)
          .findFailure()
          .ifPresent(evaluation::addFailure);
    } else if (ending != null && (ending.into() != null || evaluation.isAlias(id))) {
      // Ending an ended node has no effect, but a merge that ended it, or that forwarded the ensure
      // which was to reopen it, may also refuse it.
      evaluation.addFailure(evaluation.createNotLiveFailure(id).withRequired(false));
    }
    evaluation.setEffect(
        () ->
            evaluation
                .getTree()
                .endSubtree(
                    new Position.Ending(evaluation.createWrite(node.getId()), node, into),
                    evaluation.getKnown()));
  }

  /** Checks the targets of the references in an insert, and returns it with forwarded ones. */
  private Insert checkReferences(Insert insert) {
    Insert result = insert;
    for (int i = 0; i < insert.getFieldsCount(); i++) {
      Field field = insert.getFields(i);
      Value value = evaluation.requireTarget(field.getValue());
      if (!value.equals(field.getValue())) {
        result = result.toBuilder().setFields(i, field.toBuilder().setValue(value)).build();
      }
    }
    return result;
  }

  /** Requires that no child of {@code parent} other than {@code node} is called {@code name}. */
  private boolean requireFreeName(ModelNode parent, String name, @Nullable ModelNode node) {
    ModelNode holder = evaluation.getState().findChild(parent, name);
    if (holder == null || holder.equals(node)) {
      return true;
    }
    evaluation.getInvolvedNodes().add(parent);
    evaluation.setNameHolder(holder);
    List<ModelNode> rivals = node == null ? List.of(holder) : List.of(holder, node);
    Predicate<PositionVersion> isCause =
        version ->
            switch (version.kind()) {
              case CREATE ->
                  parent.equals(version.actual().parent()) || name.equals(version.actual().name());
              case MOVE -> parent.equals(version.actual().parent());
              case RENAME -> name.equals(version.actual().name());
              case END -> false;
            };
    List<ModelNode> movable =
        rivals.stream().filter(rival -> !Identifiers.isEnsured(rival.getId())).toList();
    List<ModelNode> deletable = new ArrayList<>(evaluation.getState().getEnsuredLineage(parent));
    deletable.add(holder);
    evaluation.addFailure(
        Failure.create(
            GuardFailure.NAME_TAKEN,
            holder + " has the name",
            rivals.stream().flatMap(rival -> rival.streamWrites(isCause)),
            Stream.concat(
                StateItem.streamOf(movable, Aspect.PARENT, Aspect.NAME),
                StateItem.streamOf(deletable, Aspect.EXISTENCE))));
    return false;
  }

  private boolean requireOutsideSubtree(ModelNode destination, ModelNode node) {
    List<ModelNode> lineage = evaluation.getState().getLineage(destination);
    int depth = lineage.indexOf(node);
    if (depth < 0) {
      return true;
    }
    evaluation.getInvolvedNodes().addAll(lineage.subList(0, depth + 1));
    List<ModelNode> path = lineage.subList(0, depth);
    Predicate<PositionVersion> isCause =
        version ->
            (version.kind() == Kind.MOVE || version.kind() == Kind.CREATE)
                && lineage.subList(0, depth + 1).contains(version.actual().parent());
    evaluation.addFailure(
        Failure.create(
            GuardFailure.CYCLE,
            destination + " is in the subtree of " + node,
            path.stream().flatMap(step -> step.streamWrites(isCause)),
            StateItem.streamOf(
                path.stream().filter(step -> !Identifiers.isEnsured(step.getId())).toList(),
                Aspect.PARENT)));
    return false;
  }

  /** Requires that the node's parent or name is the known one or {@code newValue}. */
  private void requireKnownOrNew(
      ModelNode node, Aspect aspect, Function<Position, @Nullable Object> getter, Object newValue) {
    Position known = evaluation.getKnown().getPosition(node);
    Object knownValue = known == null ? null : getter.apply(known);
    Predicate<Position> isAccepted =
        position ->
            newValue.equals(getter.apply(position))
                || Objects.equals(knownValue, getter.apply(position));
    if (evaluation.isAtBase() || isAccepted.test(node.getPosition())) {
      return;
    }
    Kind kind = aspect == Aspect.PARENT ? Kind.MOVE : Kind.RENAME;
    StateItem item = StateItem.of(node.getId(), aspect);
    Failure failure =
        Failure.create(
            GuardFailure.POSITION_CHANGED,
            "the " + item + " is " + getter.apply(node.getPosition()) + ", not " + knownValue,
            node.streamWrites(
                version ->
                    (version.kind() == kind || version.kind() == Kind.CREATE)
                        && !isAccepted.test(version.actual())),
            Stream.of(item));
    evaluation.addFailure(failure.withRequired(known != null));
  }

  private static void checkOrdinary(ByteString id) {
    if (id.equals(Identifiers.ROOT_ID) || Identifiers.isEnsured(id)) {
      throw new IllegalArgumentException(
          "node " + Identifiers.formatNodeId(id) + " cannot be moved or renamed");
    }
  }
}
