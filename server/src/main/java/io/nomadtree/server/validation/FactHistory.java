package io.nomadtree.server.validation;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.shard.TextDigests;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The versions of facts, in one form for all kinds. The tree stores less than this shows: a delete
 * writes nothing on most of the nodes that it ends, and nothing on their fields.
 */
final class FactHistory {
  private static final int MIN_SEARCHED_HEADER_COUNT = 4;
  private static final Value TRUE = Values.ofBoolean(true);

  /**
   * One write of a fact. Existence and edges are true or absent.
   *
   * @param subject the node that a refusal names with {@code writer}
   * @param before throws {@code HISTORY_PRUNED} if that value is no longer known
   * @param isRelative whether it keeps the effect of the version before it
   */
  record Version(
      Writer writer, NodeId subject, Supplier<Value> before, Value after, boolean isRelative) {

    boolean isChange() {
      return !TextDigests.areEqual(before.get(), after);
    }
  }

  private final TreeFacts tree;

  FactHistory(TreeFacts tree) {
    this.tree = tree;
  }

  /** Returns the newest version of {@code fact} above {@code base} that meets a condition. */
  @Nullable Version findVersion(Fact fact, long base, Predicate<Version> condition) {
    if (fact.kind() == Fact.Kind.FIELD) {
      return findFieldVersion(fact.toCell(), base, condition);
    }
    List<Header> headers = tree.getHistory(getSubject(fact)).headers();
    // A node can have thousands of headers, and the search usually ends at one of the last.
    for (long count = MIN_SEARCHED_HEADER_COUNT; ; count *= MIN_SEARCHED_HEADER_COUNT) {
      int firstIndex = (int) Math.max(0, headers.size() - count);
      for (Version version : listStructuralVersions(fact, firstIndex).reversed()) {
        if (version.writer.timestamp() > base && condition.test(version)) {
          return version;
        }
      }
      if (firstIndex == 0 || headers.get(firstIndex).writer().timestamp() <= base) {
        return null;
      }
    }
  }

  private static NodeId getSubject(Fact fact) {
    return Objects.requireNonNullElse(fact.child(), fact.node());
  }

  /** Returns whether {@code fact} now has another value than at {@code base}. */
  boolean differsFrom(Fact fact, long base) {
    if (fact.kind() == Fact.Kind.FIELD) {
      Value now = isLive(fact.node()) ? tree.getValueOrDigest(fact.toCell()) : Values.ABSENT;
      return !TextDigests.areEqual(getFieldAt(fact.toCell(), base), now);
    }
    return !getPositionAt(fact, base).equals(getPositionAt(fact, NodeHistory.LATEST));
  }

  /** Returns the value of a fact that is not a field. */
  Value getPositionAt(Fact fact, long timestamp) {
    for (Header state : listStates(getSubject(fact), 0).reversed()) {
      if (state.writer().timestamp() <= timestamp) {
        return getValue(fact, state);
      }
    }
    return Values.ABSENT;
  }

  boolean isLive(NodeId node) {
    return tree.getLiveHeader(node, NodeHistory.LATEST) != null;
  }

  /** Returns whether {@code child} was under {@code parent} directly before an operation. */
  boolean wasChild(NodeId child, NodeId parent, Writer operation) {
    Header last = null;
    for (Header state : listStates(child, 0)) {
      last = operation.isAfter(state.writer()) ? state : last;
    }
    return last != null && !last.isTombstone() && last.parent().equals(parent);
  }

  /**
   * Returns the delete or merge because of which an ID was not live directly before a write. It is
   * null for an ID that was forwarded before data format 4, which stored nothing under it.
   */
  @Nullable Header findEnding(NodeId node, Writer later) {
    int index = later.operationIndex() - 1;
    Header forwarding = tree.getHistory(node).findForwardingAt(later.timestamp(), index);
    return forwarding != null
        ? findEnding(forwarding.parent(), forwarding.writer())
        : tree.findEnd(node, later.timestamp(), index);
  }

  /** Returns {@code node}, and for as long as an ID derives from its parent's, that parent. */
  List<NodeId> listEnsuredPath(NodeId node) {
    List<NodeId> path = new ArrayList<>(List.of(node));
    while (path.getLast().isEnsured()) {
      Header position = tree.getHistory(path.getLast()).findLastPosition();
      if (position == null) {
        break;
      }
      path.add(position.parent());
    }
    return path;
  }

  /** Returns the node's headers, with a tombstone for each end by the delete of an ancestor. */
  private List<Header> listStates(NodeId node, int firstIndex) {
    List<Header> headers = tree.getHistory(node).headers();
    List<Header> states = new ArrayList<>(headers.size() - firstIndex + 1);
    for (int i = firstIndex; i < headers.size(); i++) {
      states.add(headers.get(i));
      Header end = findImplicitEnd(node, headers, i);
      if (end != null) {
        states.add(end);
      }
    }
    return states;
  }

  /** Returns the tombstone for the delete of an ancestor that follows a header, or null. */
  private @Nullable Header findImplicitEnd(NodeId node, List<Header> headers, int index) {
    Header header = headers.get(index);
    boolean isLastOfInterval = index + 1 == headers.size() || headers.get(index + 1).isCreation();
    Header end =
        isLastOfInterval && !header.isTombstone() ? tree.findEndOfInterval(node, header) : null;
    return end == null
        ? null
        : header.toTombstone(end.writer(), end.getEndedRoot(), end.mergedInto());
  }

  private static Value getValue(Fact fact, Header state) {
    return switch (fact.kind()) {
      case EXISTENCE -> state.isTombstone() ? Values.ABSENT : TRUE;
      case PARENT -> Values.ofLiveReference(state.parent());
      case NAME -> Values.ofText(state.name());
      case EDGE ->
          state.isTombstone() || !state.parent().equals(fact.node()) ? Values.ABSENT : TRUE;
      case FIELD, CHILDREN -> Values.ABSENT;
    };
  }

  /** Returns oldest first the versions after the header at {@code firstIndex}, or all for 0. */
  private List<Version> listStructuralVersions(Fact fact, int firstIndex) {
    NodeId node = getSubject(fact);
    List<Version> versions = new ArrayList<>(2);
    Value previous = Values.ABSENT;
    for (Header state : listStates(node, firstIndex)) {
      Value before = previous;
      Value after = getValue(fact, state);
      if (!before.equals(after) || writesWithoutChange(fact, state)) {
        NodeId subject = Objects.requireNonNullElse(state.endedRoot(), node);
        versions.add(
            new Version(state.writer(), subject, () -> before, after, fact.child() != null));
      }
      previous = after;
    }
    if (fact.kind() == Fact.Kind.EXISTENCE) {
      for (Header forwarding : tree.getHistory(node).forwardings()) {
        Header end = Objects.requireNonNull(findEnding(forwarding.parent(), forwarding.writer()));
        versions.add(
            new Version(end.writer(), end.getEndedRoot(), () -> TRUE, Values.ABSENT, false));
      }
      versions.sort(Comparator.comparing(Version::writer, Writer.ORDER));
    }
    if (firstIndex > 0) {
      Writer first = tree.getHistory(node).headers().get(firstIndex).writer();
      versions.removeIf(version -> !version.writer.isAfter(first));
    }
    return versions;
  }

  private static boolean writesWithoutChange(Fact fact, Header state) {
    OperationKind kind = state.writer().kind();
    return switch (fact.kind()) {
      case PARENT -> state.isCreation() || kind == OperationKind.MOVE;
      case NAME -> state.isCreation() || kind == OperationKind.RENAME;
      case EXISTENCE, EDGE, FIELD, CHILDREN -> false;
    };
  }

  private @Nullable Version findFieldVersion(Cell cell, long base, Predicate<Version> condition) {
    if (tree.getHistory(cell.node()).isEmpty()) {
      return null;
    }
    FieldVersion newer = null;
    for (int age = 0; ; age++) {
      FieldVersion stored = newer == null ? tree.findVersion(cell, 0) : findOlder(cell, newer, age);
      if (stored == null) {
        return findSweptRemoval(cell.node(), base, condition);
      }
      Header end = findEndBetween(cell.node(), stored, newer);
      if (end != null && end.writer().timestamp() > base && !Values.isAbsent(stored.value())) {
        Version removal =
            new Version(end.writer(), end.getEndedRoot(), stored::value, Values.ABSENT, false);
        if (condition.test(removal)) {
          return removal;
        }
      }
      if (stored.writer().timestamp() <= base) {
        return null;
      }
      int olderAge = age + 1;
      Supplier<Value> before =
          () -> {
            FieldVersion older = findOlder(cell, stored, olderAge);
            return older == null || findEndBetween(cell.node(), older, stored) != null
                ? Values.ABSENT
                : older.value();
          };
      boolean isRelative = FieldRules.isRelative(stored.writer().kind());
      Version version =
          new Version(stored.writer(), cell.node(), before, stored.value(), isRelative);
      if (condition.test(version)) {
        return version;
      }
      newer = stored;
    }
  }

  /** Returns whether a sweep can have dropped field versions of {@code node} above {@code base}. */
  boolean canHaveSweptVersions(NodeId node, long base) {
    return findSweptRemoval(node, base, _ -> true) != null;
  }

  /**
   * Returns the newest delete above {@code base} that meets {@code condition}, of those whose
   * removed fields a sweep can have dropped. Only an ensured node can be live again afterwards.
   */
  private @Nullable Version findSweptRemoval(NodeId node, long base, Predicate<Version> condition) {
    if (base >= tree.getHorizon() || !node.isEnsured()) {
      return null;
    }
    Supplier<Value> before =
        () -> {
          throw Failure.createHistoryPruned();
        };
    return listStates(node, 0).reversed().stream()
        .filter(state -> state.isTombstone() && state.mergedInto() == null)
        .filter(end -> end.writer().timestamp() > base)
        .filter(end -> end.writer().timestamp() <= tree.getHorizon())
        .map(end -> new Version(end.writer(), end.getEndedRoot(), before, Values.ABSENT, false))
        .filter(condition)
        .findFirst()
        .orElse(null);
  }

  /** Returns the version directly before {@code newer}, which has {@code age}. */
  private @Nullable FieldVersion findOlder(Cell cell, FieldVersion newer, int age) {
    if (newer.writer().kind() == OperationKind.INSERT) {
      return null;
    }
    if (newer.writer().timestamp() <= tree.getHorizon()) {
      throw Failure.createHistoryPruned();
    }
    return tree.findVersion(cell, age);
  }

  private @Nullable Header findEndBetween(
      NodeId node, FieldVersion older, @Nullable FieldVersion newer) {
    List<Header> headers = tree.getHistory(node).headers();
    int index = headers.size() - 1;
    while (index > 0 && headers.get(index).writer().isAfter(older.writer())) {
      index--;
    }
    for (; index < headers.size(); index++) {
      Header header = headers.get(index);
      Header end = header.isTombstone() ? header : findImplicitEnd(node, headers, index);
      if (end != null && end.writer().isAfter(older.writer())) {
        return newer == null || newer.writer().isAfter(end.writer()) ? end : null;
      }
    }
    return null;
  }

  Value getFieldAt(Cell cell, long timestamp) {
    Header header = tree.getLiveHeader(cell.node(), timestamp);
    if (header == null) {
      return Values.ABSENT;
    }
    FieldVersion version = tree.findVersion(cell, 0);
    if (version != null && version.writer().timestamp() > timestamp) {
      if (timestamp < tree.getHorizon()) {
        throw Failure.createHistoryPruned();
      }
      version = tree.findVersionAt(cell, timestamp);
    }
    return version == null || header.creator().isAfter(version.writer())
        ? Values.ABSENT
        : version.value();
  }
}
