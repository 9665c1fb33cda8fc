package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.CHILDREN_CHANGED;
import static io.nomadtree.protocol.GuardFailure.CYCLE;
import static io.nomadtree.protocol.GuardFailure.NAME_TAKEN;
import static io.nomadtree.protocol.GuardFailure.NODE_ENDED;
import static io.nomadtree.protocol.GuardFailure.POSITION_CHANGED;
import static io.nomadtree.protocol.GuardFailure.PREDICATE_FALSE;
import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.protocol.GuardFailure.WRONG_TYPE;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Operations.createLiveReference;
import static io.nomadtree.simulator.checker.Operations.createPinnedReference;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.expectAtMost;
import static io.nomadtree.simulator.checker.Operations.expectChildren;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.min;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.repoint;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.ROOT;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each row of the validation table: the checker accepts the right verdict, and reports each wrong
 * one. The office commits {@code unseen}, and a rep then uploads {@code own} from an older base.
 */
class ValidationTableTest {
  /**
   * The last operation of {@code own} fails because of operation {@code causeIndex} of {@code
   * unseen}.
   */
  record Conflict(
      String name,
      List<Operation> unseen,
      int causeIndex,
      List<Operation> own,
      GuardFailure failure) {
    Conflict(String name, Operation unseen, Operation own, GuardFailure failure) {
      this(name, List.of(unseen), 0, List.of(own), failure);
    }

    @Override
    public String toString() {
      return name;
    }
  }

  record Commutation(String name, List<Operation> unseen, List<Operation> own) {
    Commutation(String name, Operation unseen, Operation own) {
      this(name, List.of(unseen), List.of(own));
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private static final Value TO_TERMS = createLiveReference(TERMS);

  static final List<Conflict> CONFLICTS =
      List.of(
          new Conflict("insert, ended parent", delete(WEST), insert(ACME, "a"), NODE_ENDED),
          new Conflict("insert, name", insert(ACME, "a"), insert(ACME, "a"), NAME_TAKEN),
          new Conflict("insert, ensured name", ensure(ACME, "a"), insert(ACME, "a"), NAME_TAKEN),
          new Conflict(
              "insert, ended target",
              delete(TERMS),
              insert(ACME, "", createField("terms", TO_TERMS)),
              NODE_ENDED),
          new Conflict("ensure, ended parent", delete(ACME), ensure(ACME, "orders"), NODE_ENDED),
          new Conflict("ensure, name", rename(ACME_NOTE, "a"), ensure(ACME, "a"), NAME_TAKEN),
          new Conflict("set, ended", delete(ACME), set(ACME, "phone", "2"), NODE_ENDED),
          new Conflict(
              "set, changed", set(ACME, "phone", "3"), set(ACME, "phone", "2"), VALUE_CHANGED),
          new Conflict(
              "set after own add",
              List.of(add(ACME, "stock", 30)),
              0,
              List.of(add(ACME, "stock", 12), set(ACME, "stock", 0)),
              VALUE_CHANGED),
          new Conflict(
              "repoint, changed",
              set(ACME, "terms", "cash"),
              repoint(ACME, "terms", TO_TERMS),
              VALUE_CHANGED),
          new Conflict(
              "repoint, ended target", delete(TERMS), repoint(ACME, "terms", TO_TERMS), NODE_ENDED),
          new Conflict("move, ended node", delete(ACME), move(ACME, EAST), NODE_ENDED),
          new Conflict("move, ended parent", delete(EAST), move(ACME, EAST), NODE_ENDED),
          new Conflict("move, moved", move(ACME, TERMS), move(ACME, EAST), POSITION_CHANGED),
          new Conflict("move, name", insert(EAST, "acme"), move(ACME, EAST), NAME_TAKEN),
          new Conflict(
              "move, renamed to a taken name", rename(ACME, "bolt"), move(ACME, EAST), NAME_TAKEN),
          new Conflict(
              "move, cycle of three",
              List.of(move(EAST, TERMS), move(TERMS, ACME)),
              1,
              List.of(move(WEST, BOLT)),
              CYCLE),
          new Conflict("rename, ended", delete(ACME), rename(ACME, "a"), NODE_ENDED),
          new Conflict("rename, renamed", rename(ACME, "b"), rename(ACME, "a"), POSITION_CHANGED),
          new Conflict("rename, name", move(BOLT, WEST), rename(ACME, "bolt"), NAME_TAKEN),
          new Conflict("add, ended", delete(ACME), add(ACME, "stock", 1), NODE_ENDED),
          new Conflict("add, type", set(ACME, "stock", "none"), add(ACME, "stock", 1), WRONG_TYPE),
          new Conflict(
              "add, lower bound",
              List.of(add(ACME, "stock", -8), add(ACME, "stock", 1)),
              0,
              List.of(addWithin(ACME, "stock", -5, "0", "")),
              BOUND_BROKEN),
          new Conflict(
              "add, upper bound",
              List.of(add(ACME, "new", -1), max(ACME, "new", 9)),
              1,
              List.of(addWithin(ACME, "new", 5, "", "10")),
              BOUND_BROKEN),
          new Conflict(
              "add, bound after own min",
              List.of(add(ACME, "new", 0)),
              0,
              List.of(min(ACME, "new", 1), addWithin(ACME, "new", -1, "0", "")),
              BOUND_BROKEN),
          new Conflict("max, ended", delete(ACME), max(ACME, "stock", 11), NODE_ENDED),
          new Conflict("min, type", set(ACME, "phone", 5), min(ACME, "phone", "0"), WRONG_TYPE),
          new Conflict("delete, node", insert(ACME_ORDERS, ""), delete(ACME), UNSEEN_CHANGE),
          new Conflict("delete, value", add(ACME, "stock", 1), delete(WEST), UNSEEN_CHANGE),
          new Conflict("delete, name", rename(ACME_NOTE, "a"), delete(ACME), UNSEEN_CHANGE),
          new Conflict("delete, position", move(ACME, EAST), delete(ACME), UNSEEN_CHANGE),
          new Conflict("delete, moved in", move(BOLT, ACME), delete(WEST), UNSEEN_CHANGE),
          new Conflict(
              "delete, referenced", repoint(ACME, "terms", TO_TERMS), delete(TERMS), UNSEEN_CHANGE),
          new Conflict("expect, ended", delete(ACME), expectEquals(ACME, "hold", null), NODE_ENDED),
          new Conflict(
              "expect, equals",
              set(ACME, "hold", "yes"),
              expectEquals(ACME, "hold", null),
              PREDICATE_FALSE),
          new Conflict(
              "expect, bound",
              List.of(add(ACME, "stock", 5), add(ACME, "stock", -1)),
              0,
              List.of(expectAtMost(ACME, "stock", 10)),
              PREDICATE_FALSE),
          new Conflict(
              "expect, absent",
              set(ACME, "stock", null),
              expectAtMost(ACME, "stock", 10),
              PREDICATE_FALSE),
          new Conflict("expectChildren, ended", delete(WEST), expectChildren(ACME), NODE_ENDED),
          new Conflict(
              "expectChildren, inserted", insert(ACME, ""), expectChildren(ACME), CHILDREN_CHANGED),
          new Conflict(
              "expectChildren, moved out",
              move(ACME_NOTE, BOLT),
              expectChildren(ACME),
              CHILDREN_CHANGED),
          new Conflict("merge, value", set(ACME, "phone", "2"), merge(ACME, BOLT), UNSEEN_CHANGE),
          new Conflict("merge, ended into", delete(BOLT), merge(ACME, BOLT), NODE_ENDED),
          new Conflict("merge, into moved inside", move(BOLT, ACME), merge(ACME, BOLT), CYCLE),
          new Conflict("merge, deleted", delete(ACME), merge(ACME, BOLT), NODE_ENDED),
          new Conflict(
              "mergeWithChildren, merged",
              merge(ACME, BOLT),
              mergeWithChildren(ACME, BOLT),
              NODE_ENDED),
          new Conflict(
              "mergeWithChildren, value",
              add(ACME, "stock", -1),
              mergeWithChildren(ACME, BOLT),
              UNSEEN_CHANGE),
          new Conflict(
              "mergeWithChildren, namesake",
              List.of(insert(ACME, "4711"), insert(BOLT, "4711")),
              1,
              List.of(mergeWithChildren(ACME, BOLT)),
              UNSEEN_CHANGE),
          new Conflict(
              "set is not forwarded", merge(ACME, BOLT), set(ACME, "phone", "2"), NODE_ENDED),
          new Conflict(
              "forwarding, no such path", merge(ACME, BOLT), insert(ACME_ORDERS, ""), NODE_ENDED),
          new Conflict(
              "forwarding, unnamed node", merge(ACME, BOLT), add(ACME_NOTE, "a", 1), NODE_ENDED),
          new Conflict(
              "forwarding, name", merge(TERMS, BOLT), insert(TERMS, "contact"), NAME_TAKEN),
          new Conflict(
              "forwarding, bound",
              merge(ACME, BOLT),
              addWithin(ACME, "stock", -5, "0", ""),
              BOUND_BROKEN));

  static final List<Commutation> COMMUTATIONS =
      List.of(
          new Commutation("insert, insert", insert(ACME, ""), insert(ACME, "")),
          new Commutation("insert, parent moved", move(ACME, EAST), insert(ACME, "a")),
          new Commutation("ensure, ensure", ensure(BOLT, "orders"), ensure(BOLT, "orders")),
          new Commutation("ensure, child deleted", delete(ACME_ORDERS), ensure(ACME, "orders")),
          new Commutation("set, other field", set(ACME, "fax", "2"), set(ACME, "phone", "2")),
          new Commutation(
              "set, same value",
              set(ACME, "stock", new BigDecimal("2.50")),
              set(ACME, "stock", 2.5)),
          new Commutation(
              "set, changed back",
              List.of(set(ACME, "phone", "3"), set(ACME, "phone", "1")),
              List.of(set(ACME, "phone", "2"))),
          new Commutation("set, read", expectEquals(ACME, "phone", "1"), set(ACME, "phone", "2")),
          new Commutation(
              "repoint, target moved", move(TERMS, EAST), repoint(ACME, "terms", TO_TERMS)),
          new Commutation(
              "repoint, pinned target ended",
              delete(TERMS),
              repoint(ACME, "terms", createPinnedReference(TERMS))),
          new Commutation("move, rename", rename(ACME, "a"), move(ACME, EAST)),
          new Commutation("move, same move", move(ACME, EAST), move(ACME, EAST)),
          new Commutation("rename, move", move(ACME, EAST), rename(ACME, "a")),
          new Commutation(
              "add, add", add(ACME, "stock", -5), addWithin(ACME, "stock", -5, "0", "")),
          new Commutation("add, set", set(ACME, "stock", 100), add(ACME, "stock", -5)),
          new Commutation("max, max", max(ACME, "stock", 30), max(ACME, "stock", 20)),
          new Commutation("min, set", set(ACME, "phone", "5"), min(ACME, "phone", "0")),
          new Commutation("delete, same node", delete(ACME), delete(ACME)),
          new Commutation("delete, ancestor", delete(WEST), delete(ACME)),
          new Commutation("delete, descendant", delete(ACME_CONTACT), delete(ACME)),
          new Commutation("delete, ancestor moved", move(WEST, EAST), delete(ACME)),
          new Commutation("delete, descendant moved out", move(ACME_NOTE, EAST), delete(ACME)),
          new Commutation("delete, field removed", set(ACME, "phone", null), delete(ACME)),
          new Commutation(
              "delete, pinned reference",
              repoint(BOLT, "a", createPinnedReference(ACME)),
              delete(ACME)),
          new Commutation(
              "delete, own writes",
              List.of(add(BOLT, "a", 1)),
              List.of(insert(ACME, ""), add(ACME, "stock", 1), delete(ACME))),
          new Commutation(
              "expect, still true", add(ACME, "stock", -1), expectAtMost(ACME, "stock", 10)),
          new Commutation(
              "expectChildren, child edited", rename(ACME_NOTE, "a"), expectChildren(ACME)),
          new Commutation(
              "expectChildren, same ensure",
              List.of(ensure(ACME, "a")),
              List.of(ensure(ACME, "a"), expectChildren(ACME))),
          new Commutation(
              "expectChildren, same delete",
              List.of(delete(ACME_NOTE)),
              List.of(delete(ACME_NOTE), expectChildren(ACME))),
          new Commutation(
              "delete, write undone",
              List.of(set(ACME, "phone", "3"), set(ACME, "phone", "1")),
              List.of(delete(WEST))),
          new Commutation("delete, merged", merge(ACME, BOLT), delete(ACME)),
          new Commutation("merge, same merge", merge(ACME, BOLT), merge(ACME, BOLT)),
          new Commutation(
              "mergeWithChildren, unseen order",
              List.of(insert(ACME_ORDERS, ""), add(ACME_ORDERS, "count", 1)),
              List.of(mergeWithChildren(ACME, BOLT))),
          new Commutation("merge, into edited", set(BOLT, "phone", "2"), merge(ACME, BOLT)));

  private static final Set<String> DELETES_OF_LESS_THAN_OBSERVED =
      Set.of("delete, descendant", "delete, descendant moved out", "delete, field removed");

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @ParameterizedTest
  @FieldSource("CONFLICTS")
  void acceptsRefusalThatNamesCause(Conflict conflict) {
    Scenario.Upload unseen = commitUnseen(conflict.unseen());
    sendOwn(conflict.own()).refuse(conflict.failure(), unseen.getOperation(conflict.causeIndex()));
    scenario.assertPasses();
  }

  @ParameterizedTest
  @FieldSource("CONFLICTS")
  void reportsCommitWhoseGuardFails(Conflict conflict) {
    commitUnseen(conflict.unseen());
    sendOwn(conflict.own()).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, conflict.failure().name());
  }

  @ParameterizedTest
  @FieldSource("CONFLICTS")
  void reportsRefusalThatNamesUnrelatedOperation(Conflict conflict) {
    Scenario.Upload unrelated = office.commit(set(ROOT, "unrelated", 1));
    commitUnseen(conflict.unseen());
    sendOwn(conflict.own()).refuse(conflict.failure(), unrelated.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @ParameterizedTest
  @FieldSource("CONFLICTS")
  void reportsInvalidVerdictForConflict(Conflict conflict) {
    commitUnseen(conflict.unseen());
    sendOwn(conflict.own()).reject(ErrorCode.GUARD_FALSE_AT_BASE, conflict.failure());
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @ParameterizedTest
  @FieldSource("COMMUTATIONS")
  void acceptsCommitOfCommutingOperation(Commutation commutation) {
    commitUnseen(commutation.unseen());
    Scenario.Upload own = rep.send(commutation.own().toArray(Operation[]::new));
    if (DELETES_OF_LESS_THAN_OBSERVED.contains(commutation.name())) {
      own.addUnobservedIndex(0);
    }
    own.commit();
    scenario.assertPasses();
  }

  @ParameterizedTest
  @FieldSource("COMMUTATIONS")
  void reportsRefusalOfCommutingOperation(Commutation commutation) {
    Scenario.Upload unseen = commitUnseen(commutation.unseen());
    sendOwn(commutation.own()).refuse(VALUE_CHANGED, unseen.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  static Stream<Conflict> streamLosses() {
    Set<GuardFailure> losses =
        Set.of(VALUE_CHANGED, POSITION_CHANGED, CHILDREN_CHANGED, UNSEEN_CHANGE);
    return CONFLICTS.stream().filter(conflict -> losses.contains(conflict.failure()));
  }

  @ParameterizedTest
  @MethodSource("streamLosses")
  void reportsLossFromDisplayedViewAlone(Conflict conflict) {
    commitUnseen(conflict.unseen());
    sendOwn(conflict.own()).commit();
    scenario.assertLoses("which its author was not shown");
  }

  private Scenario.Upload commitUnseen(List<Operation> operations) {
    return office.commit(operations.toArray(Operation[]::new));
  }

  private Scenario.Upload sendOwn(List<Operation> operations) {
    return rep.send(operations.toArray(Operation[]::new)).setOperationIndex(operations.size() - 1);
  }
}
