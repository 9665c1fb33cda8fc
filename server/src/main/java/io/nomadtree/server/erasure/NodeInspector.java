package io.nomadtree.server.erasure;

import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.InspectedNode;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.redaction.RedactionLookup;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.NodeReader;
import io.nomadtree.server.tree.TreeReader;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads what an erasure needs to know of one shard's nodes, whether or not they have ended. */
record NodeInspector(Leadership leadership, ReadGate gate, RedactionLookup erasures) {
  private static final int MAX_PART_BYTES = 4 << 20;

  /** Call it on the shard's scheduler. */
  CompletableFuture<List<InspectedNode>> inspectNodes(NodeInspection request) {
    List<NodeId> nodes = request.getNodesList().stream().map(NodeId::of).toList();
    long[] partitions = nodes.stream().mapToLong(NodeId::placementKey).distinct().toArray();
    return gate.admit(request.getTimestamp(), partitions)
        .thenApplyAsync(_ -> readNodes(nodes, request), leadership.getEnvironment().getBulkPool());
  }

  private List<InspectedNode> readNodes(List<NodeId> nodes, NodeInspection request) {
    List<InspectedNode> results = new ArrayList<>();
    int childCount = 0;
    try (TreeReader reader = leadership.getState().getTree().openReader()) {
      for (NodeId node : nodes) {
        results.add(readNode(reader, node, request));
        childCount += results.getLast().getChildrenCount();
        MemberCollector.checkNodeCount(childCount);
      }
    }
    leadership.getState().checkRetained(request.getTimestamp());
    return results;
  }

  private InspectedNode readNode(TreeReader reader, NodeId node, NodeInspection request) {
    long timestamp = request.getTimestamp();
    NodeHistory history = reader.getHistory(node);
    Header header = history.getAt(timestamp);
    InspectedNode.Builder result = InspectedNode.newBuilder();
    if (header == null) {
      return result.build();
    }
    Header ending = reader.findEnd(node, timestamp);
    result.setParent(header.parent().toBytes()).setIsLive(ending == null);
    if (header.mergedInto() != null) {
      result
          .setMergedInto(header.mergedInto().toBytes())
          .setMergeTimestamp(header.writer().timestamp());
    }
    history.headers().stream()
        .map(each -> each.parent().placementKey())
        .distinct()
        .forEach(result::addParentKeys);
    for (Header creation : history.headers()) {
      if (creation.isCreation()) {
        result.addCreators(getTransactionId(creation));
        if (creation.writer().kind() == OperationKind.MERGE) {
          result.addMerges(creation.writer().toCommittedOperation(node.toBytes()));
        }
        Header end = reader.findEndOfInterval(node, creation);
        if (end != null) {
          result.addEndings(getTransactionId(end));
        }
      }
    }
    if (request.getListsFields() && result.getIsLive()) {
      String afterField = "";
      do {
        NodeReader.Part part =
            reader.getNodes().readPart(node, header, timestamp, afterField, MAX_PART_BYTES);
        part.node().getFieldsList().forEach(field -> addField(field, result));
        afterField = part.lastField();
      } while (!afterField.isEmpty());
    }
    for (Header version : request.getListsNames() ? history.headers() : List.<Header>of()) {
      if (!version.name().isEmpty() && !Redaction.isErasedName(node, version.name())) {
        result
            .addNamesBuilder()
            .setNode(node.toBytes())
            .setTimestamp(version.writer().timestamp())
            .setOperationIndex(version.writer().operationIndex())
            .setName(version.name());
      }
    }
    for (String field : request.getProbedFieldsList()) {
      Cell cell = new Cell(node, field);
      if (!reader.readFieldVersions(cell, timestamp, 1).isEmpty()
          || !Values.isAbsent(reader.getInitialValue(cell))
          || erasures.listRedactions(node.placementKey()).stream()
              .anyMatch(each -> each.erasesField(node, field))
          || (ending != null && ending.writer().timestamp() <= getHorizon())) {
        result.addFormerFields(field);
      }
    }
    if (request.getListsChildren()) {
      Set<NodeId> children = new LinkedHashSet<>();
      for (Iterator<Edge> edges = reader.getEdges().iterateWithFormer(node, 0); edges.hasNext(); ) {
        children.add(edges.next().child());
        MemberCollector.checkNodeCount(children.size());
      }
      children.forEach(child -> result.addChildren(child.toBytes()));
    }
    for (Iterator<ReferenceWrite> references = reader.iterateReferences(node, 0);
        references.hasNext(); ) {
      ReferenceWrite reference = references.next();
      Writer writer = Writer.of(reference.getWriter());
      // A merge marks its survivor with a reference from itself.
      if (writer.kind() == OperationKind.MERGE
          && reference.getSourcesList().contains(node.toBytes())) {
        result.addMerges(writer.toCommittedOperation(node.toBytes()));
      }
    }
    return result.build();
  }

  private long getHorizon() {
    return leadership.getState().getCounters().getHorizon();
  }

  private static void addField(Field field, InspectedNode.Builder result) {
    result.addFields(field.getName());
    if (Attachment.find(field.getValue()) != null) {
      result.addAttachments(field.getValue().getText());
    }
  }

  static TransactionId getTransactionId(Header header) {
    return TransactionIds.create(header.writer().homeKey(), header.writer().nonce());
  }
}
