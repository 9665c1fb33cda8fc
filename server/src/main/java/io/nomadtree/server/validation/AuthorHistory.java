package io.nomadtree.server.validation;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.shard.TextDigests;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides from its versions whether a fact can hold anything that the author has not seen. */
record AuthorHistory(TreeFacts tree, FactHistory history, Chain chain) {
  /** It bounds the work of a refusal, which need not read a busy counter's history otherwise. */
  private static final int MAX_COMPARED_VERSION_COUNT = 200;

  /** Returns whether every write that makes up {@code fact} is at or below a base, or seen. */
  boolean isUnchanged(Fact fact, long base) {
    if (isMispredicted(fact, base)) {
      return false;
    }
    return chain.isReplayed() ? isWrittenByTransaction(fact) : isWrittenByChain(fact, base);
  }

  /** Returns whether an own operation above {@code base} on {@code fact} was mispredicted. */
  boolean isMispredicted(Fact fact, long base) {
    // A replayed operation relies on no predecessor, whose operations can have been pruned.
    long since = chain.isReplayed() ? chain.getCurrent().timestamp - 1 : base;
    return chain.getView().hasMispredicted(fact, since);
  }

  /** Returns whether, above {@code base}, only the chain has written what {@code fact} holds. */
  boolean isWrittenByChain(Fact fact, long base) {
    FactHistory.Version decisive =
        history.findVersion(
            fact, base, version -> isSeen(version) ? !version.isRelative() : version.isChange());
    return decisive == null || isSeen(decisive) || isEnsuredAfter(fact, decisive.writer());
  }

  /** Returns whether {@code fact} has the value that the view gave it, whoever has written it. */
  boolean hasDisplayedValue(Fact fact) {
    long base = chain.getEffectiveBase();
    if (chain.isReplayed() || tree.getHeader(fact.node()).creator().timestamp() > base) {
      return false;
    }
    List<OwnOperation> operations = chain.getView().listOperationsInView(fact);
    if (operations.isEmpty()) {
      // A node that was elsewhere during an own delete or merge can have ended in the view alone.
      return !history.differsFrom(fact, base)
          && !history.differsFrom(fact, chain.getBase())
          && !(fact.kind() == Fact.Kind.PARENT && chain.getView().hasEnding());
    }
    if (fact.kind() != Fact.Kind.FIELD
        || base != chain.getBase()
        || operations.stream().anyMatch(OwnOperation::hasFailed)
        || isMispredicted(fact, base)) {
      return false;
    }
    Value displayed = applyOwnWrites(fact);
    return displayed != null
        && TextDigests.areEqual(displayed, tree.getValueOrDigest(fact.toCell()));
  }

  /**
   * Returns the value of {@code field} at the base, with the chain's later writes applied. It is
   * null if there are too many versions, or a relative write is not one of numbers within bounds.
   */
  private @Nullable Value applyOwnWrites(Fact field) {
    List<FactHistory.Version> versions = new ArrayList<>();
    if (history.findVersion(
            field,
            chain.getBase(),
            version -> versions.add(version) && versions.size() > MAX_COMPARED_VERSION_COUNT)
        != null) {
      return null;
    }
    Value value = history.getFieldAt(field.toCell(), chain.getBase());
    for (FactHistory.Version version : versions.reversed()) {
      OwnOperation own = chain.findOperation(version.writer());
      if (own == null) {
        continue;
      }
      if (!version.isRelative()) {
        value = version.after();
      } else if (own.getOperation() instanceof DecodedOperation.FieldAccess access
          && access.operand().hasDecimal()
          && !TextDigests.isDigest(value)
          && access.checkGuard(value) == null) {
        value = FieldRules.apply(access.kind(), value, access.operand());
      } else {
        return null;
      }
    }
    return value;
  }

  /**
   * Returns whether the view can have displayed another pinned timestamp than {@code field} has.
   * The history decides that for an operation that has recorded none, and was made at {@code
   * originalBase}.
   */
  boolean canBeRepinned(Fact field, long originalBase) {
    if (chain.isReplayed()) {
      long written =
          Objects.requireNonNull(tree.findVersion(field.toCell(), 0)).writer().timestamp();
      return written > originalBase && written != chain.getCurrent().timestamp;
    }
    List<OwnOperation> operations = chain.getView().listOperationsInView(field);
    return (!operations.isEmpty() && operations.getLast().hasFailed())
        || !(isUnchanged(field, chain.getEffectiveBase())
            || hasDisplayedValue(field)
            || isDisplayedCopy(field));
  }

  /**
   * Returns whether an own merge has copied {@code field} along a path of ensured nodes, and
   * nothing else has written it or its source above the effective base.
   */
  private boolean isDisplayedCopy(Fact field) {
    Writer merge = Objects.requireNonNull(tree.findVersion(field.toCell(), 0)).writer();
    OwnOperation own = merge.kind() == OperationKind.MERGE ? chain.findOperation(merge) : null;
    if (own == null) {
      return false;
    }
    List<NodeId> mergedNodes = own.getOperation().listNamedNodes();
    List<NodeId> path = history.listEnsuredPath(field.node());
    int depth = path.indexOf(mergedNodes.getLast());
    if (depth < 0) {
      return false;
    }
    NodeId source = mergedNodes.getFirst();
    for (NodeId node : path.subList(0, depth).reversed()) {
      source = NodeId.ofEnsured(source, tree.getHeader(node).name());
    }
    NodeHistory sourceHistory = tree.getHistory(source);
    return !sourceHistory.isEmpty()
        && field.node().equals(sourceHistory.getLatest().mergedInto())
        && Stream.of(field, Fact.ofField(source, field.field()))
            .allMatch(fact -> isWrittenOnlyBy(fact, merge));
  }

  private boolean isWrittenOnlyBy(Fact fact, Writer writer) {
    return chain.getView().listOperationsInView(fact).isEmpty()
        && history.findVersion(
                fact,
                chain.getEffectiveBase(),
                version -> version.writer().isAfter(writer) || writer.isAfter(version.writer()))
            == null;
  }

  private boolean isSeen(FactHistory.Version version) {
    return isPredictable(version.writer()) && chain.findLink(version.writer()) != null;
  }

  /** The server expands a merge with children, so its author has not seen what it wrote. */
  private boolean isPredictable(Writer writer) {
    OwnOperation own = writer.kind() == OperationKind.MERGE ? chain.findOperation(writer) : null;
    return own == null || !own.isMergeWithChildren();
  }

  /** A replayed operation has seen nothing but the earlier operations of its transaction. */
  private boolean isWrittenByTransaction(Fact fact) {
    long timestamp = chain.getCurrent().timestamp;
    FactHistory.Version decisive =
        history.findVersion(
            fact, timestamp - 1, version -> !version.isRelative() || !isSeen(version));
    if (decisive != null) {
      return isSeen(decisive) || isEnsuredAfter(fact, decisive.writer());
    }
    return fact.node().isEnsured()
        ? findOwnEnsure(fact, timestamp - 1) != null
        : tree.getHeader(fact.node()).creator().timestamp() == timestamp;
  }

  /** An own ensure counts as writing its node's position, although it stores nothing new. */
  private boolean isEnsuredAfter(Fact fact, Writer writer) {
    OwnOperation ensure = findOwnEnsure(fact, writer.timestamp() - 1);
    return ensure != null && ensure.getWriter().isAfter(writer);
  }

  /** Returns the chain's last ensure above {@code base} of the node whose position is a fact. */
  @Nullable OwnOperation findOwnEnsure(Fact fact, long base) {
    boolean isPosition =
        switch (fact.kind()) {
          case EXISTENCE, PARENT, NAME -> true;
          case FIELD, EDGE, CHILDREN -> false;
        };
    return isPosition && fact.node().isEnsured()
        ? chain
            .getView()
            .findLastCommitted(
                fact,
                base,
                own ->
                    own.getKind() == OperationKind.ENSURE && own.getSubject().equals(fact.node()))
        : null;
  }

  /**
   * Throws unless the current operation may overwrite {@code fact}.
   *
   * @param current reads its {@code Verdict.found_value}, only if the guard fails
   * @param isObserved whether the fact equals what the operation observed
   * @param isNewValue whether it equals what the operation writes
   */
  void requireOverwritable(
      Fact fact,
      Supplier<@Nullable Value> current,
      boolean isObserved,
      boolean isNewValue,
      GuardFailure guard) {
    if (isObserved) {
      return;
    }
    RecoveredWork recovered = chain.getRecoveredWork();
    if (!(recovered != null && recovered.isExactOrder())
        && !(isNewValue && chain.acceptsRepetition())
        && !isUnchanged(fact, chain.getEffectiveBase())) {
      throw FailedGuard.ofEdit(
          guard, formatFact(fact) + " is not what the operation observed", fact, current.get());
    }
    boolean isAbsent =
        fact.kind() == Fact.Kind.FIELD && Values.isAbsent(tree.getValueOrDigest(fact.toCell()));
    if (!isNewValue && !isAbsent) {
      chain.addUnobserved();
    }
  }

  private static String formatFact(Fact fact) {
    String aspect =
        fact.field().isEmpty()
            ? "the " + fact.kind().name().toLowerCase(Locale.ROOT)
            : "field \"" + fact.field() + "\"";
    return aspect + " of node " + fact.node();
  }

  /** Throws unless only the chain has written what {@code facts} hold. */
  void requireOwnWrites(List<Fact> facts) {
    MissingFact.forEach(
        facts,
        fact -> {
          // An earlier interval of a reopened ID holds nothing, and no pin covers its history.
          long creation = tree.getHeader(fact.node()).creator().timestamp();
          if (!isWrittenByChain(fact, creation - 1)) {
            String problem = "a withdrawn grant does not cover others' data in node " + fact.node();
            throw Failure.createInvalid(ErrorCode.NOT_AUTHORIZED, problem);
          }
        });
  }
}
