package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Value;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A guard is false, so its transaction fails. {@link CauseFinder} turns this into a verdict. */
public final class FailedGuard extends RuntimeException {
  private static final long serialVersionUID = 1L;

  final GuardFailure guard;

  /** The facts that the guard failed on. */
  final transient List<Fact> facts;

  /** Whether a write from one value to another counts against the guard, if it changed a field. */
  final transient BiPredicate<Value, Value> isAdverse;

  /** The own operation that broke the guard, if the guard itself identifies it. */
  final transient @Nullable OwnOperation ownOperation;

  /** What a failed edit would have overwritten. */
  transient @Nullable Value foundValue;

  private FailedGuard(
      GuardFailure guard,
      String problem,
      List<Fact> facts,
      BiPredicate<Value, Value> isAdverse,
      @Nullable OwnOperation ownOperation) {
    super(problem, null, false, false);
    this.guard = guard;
    this.facts = facts;
    this.isAdverse = isAdverse;
    this.ownOperation = ownOperation;
  }

  FailedGuard(GuardFailure guard, String problem, List<Fact> facts) {
    this(guard, problem, facts, (_, _) -> true, null);
  }

  FailedGuard(GuardFailure guard, String problem, Fact field, BiPredicate<Value, Value> isAdverse) {
    this(guard, problem, List.of(field), isAdverse, null);
  }

  FailedGuard(GuardFailure guard, String problem, OwnOperation ownOperation) {
    this(guard, problem, List.of(), (_, _) -> true, ownOperation);
  }

  static FailedGuard ofEdit(
      GuardFailure guard, String problem, Fact fact, @Nullable Value foundValue) {
    FailedGuard failed = new FailedGuard(guard, problem, List.of(fact));
    failed.foundValue = foundValue;
    return failed;
  }

  static FailedGuard ofMissingNode(NodeId node) {
    return new FailedGuard(
        GuardFailure.NODE_MISSING,
        "node " + node + " does not exist",
        List.of(Fact.ofExistence(node)));
  }

  static FailedGuard ofEndedNode(NodeId node) {
    return new FailedGuard(
        GuardFailure.NODE_ENDED, "node " + node + " has ended", List.of(Fact.ofExistence(node)));
  }
}
