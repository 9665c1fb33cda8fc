package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The causes of a failed guard on a field that lie behind an {@code otherwise} list of its author,
 * which can have had another outcome at commit than in the author's view. A refusal then names the
 * operation with the list. If that is in the same transaction, it names a write to the field that
 * decided the outcome, or the merge that forwarded the operation to that field.
 *
 * @param earlierEvaluations those of the transaction's operations before the failed one
 * @param mispredictedAdds those of them that had another outcome than on the known value
 */
record OtherwiseCauses(
    HistoryIndex history,
    Evaluation evaluation,
    List<Evaluation> earlierEvaluations,
    List<Evaluation> mispredictedAdds) {
  /** An add or expect, of which {@code item} is the guarded field after forwarding. */
  private record Guarded(StateItem item, List<SetField> otherwise) {
    static Guarded of(Evaluation earlier) {
      return of(earlier.getTransaction(), earlier.getIndex(), earlier.getRedirects());
    }

    static Guarded of(Transaction transaction, int index, List<Redirect> redirects) {
      Operation operation = transaction.getOperations(index);
      if (!operation.hasAdd()) {
        Expect expect = operation.getExpect();
        return new Guarded(
            StateItem.ofField(expect.getNode(), expect.getField()), expect.getOtherwiseList());
      }
      Add add = operation.getAdd();
      ByteString nodeId =
          redirects.stream()
              .filter(redirect -> redirect.getOperationIndex() == index)
              .map(Redirect::getTo)
              .findFirst()
              .orElse(add.getNode());
      return new Guarded(StateItem.ofField(nodeId, add.getField()), add.getOtherwiseList());
    }

    boolean sets(StateItem field) {
      return otherwise.stream()
          .anyMatch(set -> StateItem.ofField(set.getNode(), set.getField()).equals(field));
    }
  }

  /** Returns the writes of {@code conflict} that explain the failure in this way. */
  List<Write> findCauses(CommittedOperation conflict) {
    StateItem field = findFieldThatFailsWhenKnown();
    if (field == null) {
      return List.of();
    }
    List<StateItem> deciding = listDecidingFields();
    Stream<Write> unseenWrites =
        Stream.of(
                deciding.stream()
                    .flatMap(item -> streamWrites(item, conflict.getCommitTimestamp())),
                mispredictedAdds.stream()
                    .filter(earlier -> Guarded.of(earlier).sets(field))
                    .flatMap(earlier -> earlier.getMerges().stream()),
                earlierEvaluations.stream()
                    .filter(earlier -> Guarded.of(earlier).sets(field))
                    .flatMap(this::streamMergesOfEarlierWrites))
            .flatMap(Function.identity())
            .filter(write -> !evaluation.getKnown().hasSeen(write));
    return Stream.concat(unseenWrites, findOwnOperation(conflict, field, deciding).stream())
        .filter(write -> Verdicts.namesWrite(conflict, write))
        .toList();
  }

  /**
   * Returns the fields that decided an otherwise list of this transaction: one that sets the failed
   * field or another deciding one, or one of a mispredicted add to the failed field.
   */
  List<StateItem> listDecidingFields() {
    StateItem field = findFieldThatFailsWhenKnown();
    if (field == null) {
      return List.of();
    }
    List<StateItem> deciding = new ArrayList<>();
    for (Evaluation earlier : earlierEvaluations.reversed()) {
      Guarded guarded = Guarded.of(earlier);
      if (guarded.sets(field)
          || deciding.stream().anyMatch(guarded::sets)
          || (guarded.item.equals(field) && mispredictedAdds.contains(earlier))) {
        deciding.add(guarded.item);
      }
    }
    return deciding;
  }

  /** A guard that holds on the known value was broken by an unseen write to its own field. */
  private @Nullable StateItem findFieldThatFailsWhenKnown() {
    for (Failure failure : evaluation.getFailures()) {
      Failure.ValueGuard guard = failure.valueGuard();
      if (guard != null
          && !guard.predicate().test(evaluation.getKnown().getValue(guard.node(), guard.field()))) {
        return StateItem.ofField(guard.node().getId(), guard.field());
      }
    }
    return null;
  }

  /** Returns the merges that forwarded own writes to the field of {@code guarded}, before it. */
  private Stream<Write> streamMergesOfEarlierWrites(Evaluation guarded) {
    StateItem item = Guarded.of(guarded).item;
    KnownView known = evaluation.getKnown();
    return Stream.ofNullable(evaluation.getTree().findNode(item.nodeId()))
        .flatMap(
            node -> node.getField(item.field()).getVersions(known.base(), Long.MAX_VALUE).stream())
        .filter(version -> !ModelValues.areEqual(version.before(), version.after()))
        .map(FieldHistory.Version::write)
        .filter(write -> known.hasSeen(write) && guarded.createWrite(item.nodeId()).isAfter(write))
        .flatMap(write -> write.merges().stream());
  }

  private Stream<Write> streamWrites(StateItem item, long timestamp) {
    return Stream.ofNullable(evaluation.getTree().findNode(item.nodeId()))
        .flatMap(node -> node.getField(item.field()).getVersionsAt(timestamp).stream())
        .filter(version -> !ModelValues.areEqual(version.before(), version.after()))
        .map(FieldHistory.Version::write);
  }

  private Optional<Write> findOwnOperation(
      CommittedOperation conflict, StateItem field, List<StateItem> deciding) {
    TransactionEntry entry = history.findTransaction(conflict.getTransaction());
    KnownView known = evaluation.getKnown();
    if (entry == null
        || !entry.isCommitted()
        || entry.getTimestamp() <= known.base()
        || !known.transaction().isOrFollows(entry)) {
      return Optional.empty();
    }
    Transaction transaction = entry.decodeContent();
    int index = conflict.getOperationIndex();
    if (index < 0 || index >= transaction.getOperationsCount()) {
      return Optional.empty();
    }
    Guarded guarded = Guarded.of(transaction, index, entry.getVerdict().getRedirectsList());
    boolean isAdd = transaction.getOperations(index).hasAdd();
    boolean addsToField = isAdd && (guarded.item.equals(field) || deciding.contains(guarded.item));
    return guarded.sets(field)
            || deciding.stream().anyMatch(guarded::sets)
            || (addsToField && !guarded.otherwise.isEmpty())
        ? Optional.of(
            new Write(
                entry,
                index,
                isAdd ? OperationKind.ADD : OperationKind.EXPECT,
                guarded.item.nodeId(),
                List.of()))
        : Optional.empty();
  }
}
