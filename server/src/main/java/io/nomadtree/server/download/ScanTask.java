package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.proto.ChangePosition;
import io.nomadtree.server.proto.EncodedScanTask;
import io.nomadtree.server.proto.EncodedScanTasks;
import io.nomadtree.server.proto.EncodedScope;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.Ancestry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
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
    /** Checks that a child of the root still has the name in {@code position}. */
    ANCHOR,
    /** As {@code ANCHOR}, and that its children in scope are unchanged. It yields no tasks. */
    ANCHOR_AND_CHILDREN
  }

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

  /** Returns a walk of the root that visits only the child called {@code name}. */
  static ScanTask createRootWalk(String name, @Nullable Scope previous, @Nullable Scope scope) {
    return new ScanTask(Kind.WALK, NodeId.ROOT, wrap(name, previous), wrap(name, scope), null);
  }

  private static Scope wrap(String name, @Nullable Scope child) {
    return child == null ? Scope.STUB : new Scope(false, 0, new TreeMap<>(Map.of(name, child)));
  }

  ScanTask continueAs(Kind nextKind, @Nullable ByteString nextPosition) {
    return new ScanTask(nextKind, node, previous, scope, nextPosition);
  }

  /** Returns whether the node began its partition, and the scope has all nodes below it. */
  boolean carriesWholePartition(Ancestry ancestry) {
    return scope.carriesWholeSubtree()
        && Ancestry.getLocalParent(node, ancestry.getHistory(node).headers().getFirst()) == null;
  }

  /** Returns the position of a task that reads a partition's changes. */
  ChangePosition getChangePosition() {
    return Messages.parse(ChangePosition.parser(), Objects.requireNonNull(position));
  }

  static EncodedScanTasks encode(Collection<ScanTask> tasks) {
    EncodedScanTasks.Builder encoded = EncodedScanTasks.newBuilder();
    Map<Scope, Integer> scopeNumbers = new HashMap<>();
    for (ScanTask task : tasks) {
      int scopeNumber = encodeScope(task.scope, scopeNumbers, encoded);
      EncodedScanTask.Builder entry =
          EncodedScanTask.newBuilder()
              .setKind(KINDS.indexOf(task.kind))
              .setNode(task.node.toBytes())
              .setScope(scopeNumber);
      if (task.previous != null) {
        entry.setPreviousScope(
            task.previous.equals(task.scope)
                ? scopeNumber
                : encodeScope(task.previous, scopeNumbers, encoded));
      }
      encoded.addTasks(task.position == null ? entry : entry.setPosition(task.position));
    }
    return encoded.build();
  }

  private static int encodeScope(
      Scope scope, Map<Scope, Integer> numbers, EncodedScanTasks.Builder encoded) {
    Integer number = numbers.get(scope);
    if (number == null) {
      EncodedScope.Builder entry =
          EncodedScope.newBuilder().setCarriesFields(scope.carriesFields()).setDepth(scope.depth());
      scope
          .namedChildren()
          .forEach(
              (name, child) ->
                  entry.addChildNames(name).addChildScopes(encodeScope(child, numbers, encoded)));
      number = encoded.addScopes(entry).getScopesCount();
      numbers.put(scope, number);
    }
    return number;
  }

  static List<ScanTask> decode(EncodedScanTasks encoded) {
    List<Scope> scopes = new ArrayList<>();
    for (EncodedScope entry : encoded.getScopesList()) {
      SortedMap<String, Scope> children = new TreeMap<>();
      for (int i = 0; i < entry.getChildNamesCount(); i++) {
        children.put(entry.getChildNames(i), scopes.get(entry.getChildScopes(i) - 1));
      }
      scopes.add(new Scope(entry.getCarriesFields(), entry.getDepth(), children));
    }
    List<ScanTask> tasks = new ArrayList<>(encoded.getTasksCount());
    for (EncodedScanTask entry : encoded.getTasksList()) {
      tasks.add(
          new ScanTask(
              KINDS.get(entry.getKind()),
              NodeId.of(entry.getNode()),
              entry.getPreviousScope() == 0 ? null : scopes.get(entry.getPreviousScope() - 1),
              scopes.get(entry.getScope() - 1),
              entry.hasPosition() ? entry.getPosition() : null));
    }
    return tasks;
  }
}
