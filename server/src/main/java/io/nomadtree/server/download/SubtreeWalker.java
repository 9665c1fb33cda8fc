package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.EdgeReader;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.InsertedSubtree;
import io.nomadtree.server.tree.NodeReader;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@code WALK} task: a pre-order traversal that sends the nodes that the device lacks, and
 * the differences for those that it has. Its cost follows the size of the scope, whatever the
 * length of the history.
 */
final class SubtreeWalker {
  private static final int DOWNLOAD_PART_BYTES = 4 << 20;
  private static final int SNAPSHOT_PART_BYTES = 16 << 20;

  /** A block is copied in one step if it is within the page size divided by this. */
  private static final int COPIED_BYTES_DIVISOR = 4;

  private static final class Frame {
    final ScanTask task;
    final Iterator<Edge> children;
    @Nullable Edge lastChild;

    Frame(ScanTask task, Iterator<Edge> children) {
      this.task = task;
      this.children = children;
    }
  }

  private final TreeReader reader;
  private final long from;
  private final long to;
  private final StepOutput output;
  private final boolean isSnapshotRead;
  private final LongPredicate canEnter;
  private final Deque<Frame> stack = new ArrayDeque<>();
  private int partBytes = DOWNLOAD_PART_BYTES;
  private boolean omitsFields;

  private SubtreeWalker(
      TreeReader reader,
      long from,
      long to,
      StepOutput output,
      boolean isSnapshotRead,
      LongPredicate canEnter) {
    this.reader = reader;
    this.from = from;
    this.to = to;
    this.output = output;
    this.isSnapshotRead = isSnapshotRead;
    this.canEnter = canEnter;
  }

  /** Stays in the task's partition, so that the result can be cached until that one changes. */
  static SubtreeWalker forDownload(TreeReader reader, long from, long to, StepOutput output) {
    return new SubtreeWalker(reader, from, to, output, false, _ -> false);
  }

  /** Keeps the order across partitions, and reports when each node ended. */
  static SubtreeWalker forSnapshot(
      TreeReader reader, ScanRequest request, StepOutput output, LongPredicate canEnter) {
    SubtreeWalker walker =
        new SubtreeWalker(reader, request.getTo(), request.getTo(), output, true, canEnter);
    walker.partBytes =
        request.getIsReadAhead() ? SnapshotRead.MAX_READ_AHEAD_RESULT_BYTES : SNAPSHOT_PART_BYTES;
    walker.omitsFields = request.getOmitsFields();
    return walker;
  }

  void run(ScanTask task) {
    if (task.kind() == ScanTask.Kind.NODE_FIELDS) {
      addContent(task, Objects.requireNonNull(task.position()).toStringUtf8());
    } else if (task.position() != null) {
      pushChildren(task);
    } else {
      if (!isSnapshotRead && task.scope().carriesWholeSubtree() && reader.isOnlyTop(task.node())) {
        reader.beginTraversal(task.node().placementKey());
      }
      if (reader.getLiveHeader(task.node(), to) != null) {
        visit(task);
      }
    }
    while (!stack.isEmpty()) {
      Frame frame = stack.element();
      if (!frame.children.hasNext()) {
        stack.pop();
      } else if (output.isFull()
          || (isSnapshotRead && output.nextTasks.size() >= SnapshotRead.MAX_CONCURRENT_CALLS)) {
        suspend();
        return;
      } else {
        frame.lastChild = frame.children.next();
        visitEdge(frame.task, frame.lastChild);
      }
    }
  }

  private void suspend() {
    for (Frame frame : stack) {
      if (frame.children.hasNext()) {
        ByteString position =
            frame.lastChild == null
                ? frame.task.position()
                : ByteString.copyFrom(frame.lastChild.getPosition());
        output.addTask(
            frame.task.continueAs(
                ScanTask.Kind.WALK, Objects.requireNonNullElse(position, ByteString.EMPTY)));
      }
    }
  }

  private void visit(ScanTask task) {
    // A download needs no order, and an inserted subtree is small enough not to be suspended.
    InsertedSubtree inserted =
        !isSnapshotRead && task.previous() == null && task.scope().carriesWholeSubtree()
            ? reader.openInsertedSubtree(
                task.node(), to, output.getMaxBytes() / COPIED_BYTES_DIVISOR)
            : null;
    if (inserted == null) {
      addContent(task, "");
      pushChildren(task);
      return;
    }
    while (inserted.nextNode()) {
      NodeId node = inserted.getId();
      if (inserted.tryCopyNode(output.getChanges())) {
        output.recordNode(node);
      } else {
        addContent(ScanTask.createFullWalk(node, task.scope()), "");
      }
      if (inserted.mayHaveOtherChildren()) {
        pushChildren(ScanTask.createFullWalk(node, task.scope()));
      }
    }
  }

  /** Adds the node with the part of its fields that follows {@code afterField}. */
  private void addContent(ScanTask task, String afterField) {
    NodeId node = task.node();
    Header header = Objects.requireNonNull(reader.getHistory(node).getAt(to));
    boolean carriesFields = task.scope().carriesFields() && !omitsFields;
    String lastField =
        task.previous() != null && task.previous().carriesFields() == carriesFields
            ? addDifferences(node, header, carriesFields, afterField)
            : addNode(node, header, carriesFields, afterField);
    if (!lastField.isEmpty()) {
      output.addTask(
          task.continueAs(ScanTask.Kind.NODE_FIELDS, ByteString.copyFromUtf8(lastField)));
    }
  }

  /** Returns the last field of the part, if another part follows. */
  private String addNode(NodeId node, Header header, boolean carriesFields, String afterField) {
    NodeReader.Part part =
        carriesFields
            ? reader.getNodes().readPart(node, header, to, afterField, partBytes)
            : new NodeReader.Part(TreeReader.createStub(node, header).build(), "");
    Node content = part.node();
    if (isSnapshotRead) {
      Header end = reader.findEndOfInterval(node, header);
      content =
          end == null ? content : content.toBuilder().setValidTo(end.writer().timestamp()).build();
      output.addNode(
          part.lastField().isEmpty()
              ? content
              : content.toBuilder().setHasMoreFields(true).build());
    } else if (afterField.isEmpty()) {
      output.addNode(content);
    } else {
      output.addUpdate(
          NodeUpdate.newBuilder().setId(node.toBytes()).addAllFields(content.getFieldsList()));
    }
    return part.lastField();
  }

  /** As {@link #addNode}, for a node that the device has. */
  private String addDifferences(
      NodeId node, Header header, boolean carriesFields, String afterField) {
    NodeUpdate.Builder update = NodeUpdate.newBuilder();
    if (!Objects.requireNonNull(reader.getHistory(node).getAt(from)).name().equals(header.name())) {
      update.setName(header.name());
    }
    String lastField = "";
    if (carriesFields) {
      NodeReader.WrittenFields written =
          reader.getNodes().readWrittenFields(node, header, from, to, afterField, partBytes);
      written
          .values()
          .forEach(
              (name, value) -> update.addFields(Field.newBuilder().setName(name).setValue(value)));
      lastField = written.lastField();
    }
    if (update.hasName() || update.getFieldsCount() > 0) {
      output.addUpdate(update.setId(node.toBytes()));
    }
    return lastField;
  }

  private void pushChildren(ScanTask task) {
    byte[] position = task.position() == null ? EdgeReader.START : task.position().toByteArray();
    long since = task.previous() == null ? to : from;
    if (!hasOnlyNamedChildren(task)) {
      stack.push(new Frame(task, reader.getEdges().iterate(task.node(), since, to, position)));
      return;
    }
    Set<String> names = task.listNames();
    stack.push(
        new Frame(
            task, new NamedEdges(reader.getEdges(), task.node(), names, since, to, position)));
  }

  /** In a snapshot read, a node that follows a task in pre-order has to become a task too. */
  private boolean mustFollowTasks() {
    return isSnapshotRead && !output.nextTasks.isEmpty();
  }

  private static boolean hasOnlyNamedChildren(ScanTask task) {
    return !task.scope().carriesAllChildren()
        && (task.previous() == null || !task.previous().carriesAllChildren());
  }

  private void visitEdge(ScanTask parent, Edge edge) {
    output.addWork(StepOutput.OVERHEAD_BYTES);
    NodeId child = edge.child();
    Scope previous =
        parent.previous() != null && edge.wasPresent()
            ? parent.previous().getChild(edge.name())
            : null;
    Scope scope = edge.isPresent() ? parent.scope().getChild(edge.name()) : null;
    // A child that was attached anew can be another validity interval of an ensured node.
    if (previous != null && (scope == null || (child.isEnsured() && edge.timestamp() > from))) {
      output.addRemoval(child);
      previous = null;
    }
    if (scope == null) {
      return;
    }
    if (!parent.scope().carriesFields()) {
      output.addAnchor(parent.node(), edge.name(), child);
    }
    boolean isLocal =
        child.placementKey() == parent.node().placementKey() || canEnter.test(child.placementKey());
    if (previous != null && !isLocal && ScanTask.remainsStub(previous, scope)) {
      return;
    }
    if (previous != null && (!isLocal || hasOnlyNamedChildren(parent))) {
      output.addTask(ScanTask.createDelta(child, previous, scope));
    } else if (isLocal && !hasOnlyNamedChildren(parent) && !mustFollowTasks()) {
      visit(new ScanTask(ScanTask.Kind.WALK, child, previous, scope, null));
    } else if (isLocal || isSnapshotRead) {
      output.addTask(ScanTask.createFullWalk(child, scope));
    } else {
      new LinkedStubs(reader, to, output).addChild(parent.node(), edge.name(), child, scope);
    }
  }
}
