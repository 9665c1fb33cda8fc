package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.server.proto.ChangePosition;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Header;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A unit of a download or snapshot read, within the partition of {@code node}. A task can yield
 * further tasks, and the pending tasks are the whole state of a download.
 *
 * @param previous the scope that the device had for the node, or null if it lacks the node
 * @param position where a task that was cut short continues; null to begin with the node itself
 */
record ScanTask(
    Kind kind, NodeId node, @Nullable Scope previous, Scope scope, @Nullable ByteString position) {

  /** The order is part of the format of resume tokens. */
  enum Kind {
    /** Visits the subtree top-down, and compares it if there is a previous scope. */
    WALK,
    /** Picks the cheapest way to find the changes below a node that the device has. */
    DELTA,
    /** Sends everything in the partition's change index. */
    LOG,
    /** As {@code LOG}, without the fields. */
    STRUCTURE,
    /** As {@code STRUCTURE}, for a range in which no node was moved, renamed, ended or reopened. */
    INSERTS,
    /** Sends the net changes of the partition's fields. */
    FIELDS,
    /** Follows the edges that leave the partition. */
    LINKS,
    /** Reports the node if it was moved, renamed, ended or reopened. */
    HEADER_CHECK,
    /** Reports the name in {@code position} if its holder among the node's children changed. */
    EDGE_CHECK,
    /** A {@code HEADER_CHECK}, and if that reports nothing a {@code DELTA}. */
    CHECKED_DELTA,
    /** Sends the fields of a large node whose names follow the one in {@code position}. */
    NODE_FIELDS
  }

  // A task is a sequence of these fields, and ends with its node. The kind and the scopes are
  // omitted if they are those of the task before it.
  private static final int KIND_FIELD = 1;
  private static final int SCOPE_FIELD = 2;
  private static final int PREVIOUS_SCOPE_FIELD = 3;
  private static final int HAS_SAME_PREVIOUS_SCOPE_FIELD = 4;
  private static final int POSITION_FIELD = 5;
  private static final int NODE_FIELD = 6;

  private static final List<Kind> KINDS = List.of(Kind.values());

  static ScanTask createFullWalk(NodeId node, Scope scope) {
    return new ScanTask(Kind.WALK, node, null, scope, null);
  }

  /** Sends one node without its children. A device that has it keeps those, so this moves it. */
  static ScanTask createNodeWalk(NodeId node, Scope scope) {
    return createFullWalk(node, scope.carriesFields() ? Scope.ofDepth(0) : Scope.STUB);
  }

  static ScanTask createDelta(NodeId node, Scope previous, Scope scope) {
    return new ScanTask(Kind.DELTA, node, previous, scope, null);
  }

  /**
   * Returns whether a child in another partition needs no task while its edge is unchanged. The
   * edge has all of a stub that can change, because such a child is not ensured and never reopens.
   */
  static boolean remainsStub(Scope previous, Scope scope) {
    return previous.equals(Scope.STUB) && scope.equals(Scope.STUB);
  }

  /** Returns a walk that visits only the child at {@code position}, whose scope is unchanged. */
  static ScanTask createChildWalk(Anchors.Position position, Scope childScope) {
    Scope scope =
        new Scope(false, 0, new TreeMap<>(Map.of(position.name().toStringUtf8(), childScope)));
    return new ScanTask(Kind.WALK, position.parent(), scope, scope, null);
  }

  static ScanTask createHeaderCheck(NodeId node) {
    return new ScanTask(Kind.HEADER_CHECK, node, null, Scope.STUB, null);
  }

  static ScanTask createEdgeCheck(Anchors.Position position) {
    return new ScanTask(Kind.EDGE_CHECK, position.parent(), null, Scope.STUB, position.name());
  }

  boolean isDelta() {
    return kind == Kind.DELTA || kind == Kind.CHECKED_DELTA;
  }

  /** Returns whether the task sends a node that the device lacks, and begins with that node. */
  boolean isFirstFullWalk() {
    return kind == Kind.WALK && previous == null && position == null;
  }

  /** Returns whether the task verifies an anchor. No page may be sent before it has run. */
  boolean hasCheck() {
    return kind == Kind.HEADER_CHECK || kind == Kind.EDGE_CHECK || kind == Kind.CHECKED_DELTA;
  }

  /** Returns whether it reads only the node's header, and the edges of {@link #listNames}. */
  boolean readsOnlyPositions() {
    return switch (kind) {
      case HEADER_CHECK, EDGE_CHECK -> true;
      case WALK, DELTA -> hasOnlyNames(scope) && (previous == null || hasOnlyNames(previous));
      case LOG, STRUCTURE, INSERTS, FIELDS, LINKS, CHECKED_DELTA, NODE_FIELDS -> false;
    };
  }

  private static boolean hasOnlyNames(Scope scope) {
    return !scope.carriesFields() && !scope.carriesAllChildren();
  }

  /** Returns the names of the children that it looks up. */
  Set<String> listNames() {
    if (kind == Kind.EDGE_CHECK) {
      return Set.of(Objects.requireNonNull(position).toStringUtf8());
    }
    Set<String> names = new HashSet<>(scope.namedChildren().keySet());
    names.addAll(Objects.requireNonNullElse(previous, Scope.STUB).namedChildren().keySet());
    return names;
  }

  ScanTask continueAs(Kind nextKind, @Nullable ByteString nextPosition) {
    return new ScanTask(nextKind, node, previous, scope, nextPosition);
  }

  /**
   * Returns whether the node began its partition, and the scope has all nodes below it. A link can
   * lead to a node that a forced rejoin has lost.
   */
  boolean carriesWholePartition(Ancestry ancestry) {
    if (!scope.carriesWholeSubtree()) {
      return false;
    }
    List<Header> headers = ancestry.getHistory(node).headers();
    return !headers.isEmpty() && Ancestry.getLocalParent(node, headers.getFirst()) == null;
  }

  /** Returns the position of a task that reads a partition's changes. */
  ChangePosition getChangePosition() {
    return Messages.parse(ChangePosition.parser(), Objects.requireNonNull(position));
  }

  static long[] listDistinctPartitions(Collection<ScanTask> tasks) {
    return tasks.stream().mapToLong(task -> task.node.placementKey()).sorted().distinct().toArray();
  }

  static ByteString encode(Collection<ScanTask> tasks) {
    return encode(tasks, ScopeCodec.INLINE);
  }

  static ByteString encode(Collection<ScanTask> tasks, ScopeCodec scopes) {
    WireWriter output = new WireWriter((NodeId.BYTE_COUNT + 8) * tasks.size());
    ScanTask last = null;
    for (ScanTask task : tasks) {
      if (last == null || task.kind != last.kind) {
        output.addVarint(KIND_FIELD, KINDS.indexOf(task.kind));
      }
      if (last == null
          || !task.scope.equals(last.scope)
          || !Objects.equals(task.previous, last.previous)) {
        scopes.write(output, SCOPE_FIELD, task.scope);
        if (task.scope.equals(task.previous)) {
          output.addVarint(HAS_SAME_PREVIOUS_SCOPE_FIELD, 1);
        } else if (task.previous != null) {
          scopes.write(output, PREVIOUS_SCOPE_FIELD, task.previous);
        }
      }
      if (task.position != null) {
        output.addField(POSITION_FIELD, task.position);
      }
      output.addField(NODE_FIELD, task.node);
      last = task;
    }
    return output.buildByteString();
  }

  static List<ScanTask> decode(ByteString encoded) {
    return decode(encoded, ScopeCodec.INLINE);
  }

  static List<ScanTask> decode(ByteString encoded, ScopeCodec scopes) {
    List<ScanTask> tasks = new ArrayList<>(encoded.size() / NodeId.BYTE_COUNT);
    Kind kind = Kind.WALK;
    Scope scope = Scope.STUB;
    Scope previous = null;
    ByteString position = null;
    for (WireReader input = WireReader.of(encoded); input.nextField(); ) {
      switch (input.getNumber()) {
        case KIND_FIELD -> kind = KINDS.get((int) input.getScalar());
        case SCOPE_FIELD -> {
          scope = scopes.read(input);
          previous = null;
        }
        case PREVIOUS_SCOPE_FIELD -> previous = scopes.read(input);
        case HAS_SAME_PREVIOUS_SCOPE_FIELD -> previous = scope;
        // A copy, because a cache can keep the task.
        case POSITION_FIELD -> position = ByteString.copyFrom(input.getBytes().toByteArray());
        default -> {
          tasks.add(new ScanTask(kind, input.getNodeId(), previous, scope, position));
          position = null;
        }
      }
    }
    return tasks;
  }
}
