package io.nomadtree.server.inspection;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.NodeFact;
import io.nomadtree.server.proto.WriterList;
import io.nomadtree.server.proto.WriterLists;
import io.nomadtree.server.proto.WriterQuery;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeReader;
import io.nomadtree.server.tree.Writer;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Answers a {@link WriterQuery}, whose {@code to} the read gate has admitted. */
record WriterLister(ShardState state, TreeReader reader, WriterQuery query) {
  WriterLists listWriters() {
    state.checkRetained(query.getFrom());
    WriterLists.Builder result = WriterLists.newBuilder();
    for (NodeFact fact : query.getFactsList()) {
      result.addLists(
          fact.getKind() == NodeFact.Kind.FIELD_NAMES
              ? listWrittenFields(NodeId.of(fact.getNode()))
              : listFactWriters(fact));
    }
    // Pruning can have overtaken the read.
    state.checkRetained(query.getFrom());
    return result.build();
  }

  private WriterList.Builder listWrittenFields(NodeId node) {
    WriterList.Builder list = WriterList.newBuilder();
    for (Header first : reader.getHistory(node).headers().stream().limit(1).toList()) {
      reader
          .getNodes()
          .forEachLastWrite(
              node,
              first,
              query.getTo(),
              (field, timestamp) -> {
                if (timestamp > query.getFrom()) {
                  list.addWrittenFields(field);
                }
              });
    }
    return list;
  }

  private WriterList.Builder listFactWriters(NodeFact fact) {
    NodeId node = NodeId.of(fact.getNode());
    WriterList.Builder list = WriterList.newBuilder();
    NavigableMap<Long, Writer> writersByTimestamp = new TreeMap<>();
    Consumer<Writer> collector =
        writer -> {
          if (writer.timestamp() > query.getFrom() && writer.timestamp() <= query.getTo()) {
            writersByTimestamp.put(writer.timestamp(), writer);
          }
          if (writersByTimestamp.size() > query.getMaxCount()) {
            writersByTimestamp.pollFirstEntry();
            list.setHasMore(true);
          }
        };
    visitCreationsAndEnds(node, collector);
    switch (fact.getKind()) {
      case PARENT -> visitPositionChanges(node, Header::parent, collector);
      case NAME -> visitPositionChanges(node, Header::name, collector);
      case FIELD, COUNTER_ORIGIN ->
          reader.forEachVersion(
              new Cell(node, fact.getField()),
              query.getTo(),
              Integer.MAX_VALUE,
              query.getFrom(),
              stored -> {
                Writer writer = FieldVersion.read(WireReader.of(stored)).writer();
                if (fact.getKind() == NodeFact.Kind.FIELD || writer.kind() != OperationKind.ADD) {
                  collector.accept(writer);
                }
              });
      default -> {}
    }
    writersByTimestamp.reversed().values().forEach(writer -> list.addWriters(writer.toStored()));
    return list;
  }

  private void visitCreationsAndEnds(NodeId node, Consumer<Writer> visitor) {
    for (Header header : reader.getHistory(node).headers()) {
      if (header.isCreation()) {
        visitor.accept(header.writer());
        // The delete of an ancestor leaves no tombstone on this node.
        Header end = reader.findEndOfInterval(node, header);
        if (end != null) {
          visitor.accept(end.writer());
        }
      }
    }
  }

  /** A commit counts only if it leaves another value, because only then does its revert write. */
  private void visitPositionChanges(
      NodeId node, Function<Header, Object> getValue, Consumer<Writer> visitor) {
    NodeHistory history = reader.getHistory(node);
    Header previous = null;
    for (int index = 0; index < history.headers().size(); index++) {
      Header header = history.headers().get(index);
      if (index + 1 == history.headers().size()
          || history.headers().get(index + 1).writer().timestamp() != header.writer().timestamp()) {
        if (previous != null && !getValue.apply(previous).equals(getValue.apply(header))) {
          visitor.accept(header.writer());
        }
        previous = header;
      }
    }
  }
}
