package io.nomadtree.server.redaction;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.BlockWrite;
import io.nomadtree.server.proto.EdgeWrite;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.EncodedBlockWrite;
import io.nomadtree.server.tree.EncodedWrite;
import io.nomadtree.server.tree.HistoryFilter;
import io.nomadtree.server.tree.NodePacker;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes erased values from a partition's record. The writers and timestamps stay, so validation
 * finds the same conflicts. Every replica computes the same result, and a second pass changes
 * nothing.
 */
public record RecordRedactor(Redaction redaction) implements HistoryFilter {
  @Override
  public long getThrough() {
    return redaction.getThrough();
  }

  @Override
  public boolean erasesField(NodeId node, String field) {
    return redaction.erasesField(node, field);
  }

  @Override
  public PartitionWrite redactRecord(PartitionWrite record) {
    PartitionWrite.Builder result = record.toBuilder();
    if (redaction.containsGroup(record.getPlacementKey(), record.getWriter().getNonce())) {
      for (int i = 0; i < record.getBlocksCount(); i++) {
        result.setBlocks(i, redactBlock(record, record.getBlocks(i)));
      }
    }
    for (int i = 0; i < record.getFieldsCount(); i++) {
      result.setFields(i, redactField(record.getFields(i)));
    }
    for (int i = 0; i < record.getHeadersCount(); i++) {
      result.setHeaders(i, redactHeader(record.getHeaders(i)));
    }
    return result.clearEdges().addAllEdges(redactEdges(record.getEdgesList())).build();
  }

  private BlockWrite redactBlock(PartitionWrite record, BlockWrite block) {
    NodePacker packer = new NodePacker();
    boolean hasChanged = false;
    for (Node node : unpackNodes(record, block)) {
      NodeId id = NodeId.of(node.getId());
      String name = redactName(id, node.getName());
      List<Field> fields =
          node.getFieldsList().stream()
              .filter(field -> !redaction.erasesField(id, field.getName()))
              .toList();
      hasChanged |= fields.size() < node.getFieldsCount() || !name.equals(node.getName());
      packer.add(id, NodeId.of(node.getParent()), name, InsertedFields.encode(fields));
    }
    return hasChanged
        ? block.toBuilder()
            .clearNodes()
            .clearCompressedNodes()
            .setPackedNodes(packer.getOutput().buildByteString())
            .build()
        : block;
  }

  private static List<Node> unpackNodes(PartitionWrite record, BlockWrite block) {
    EncodedWrite single =
        new EncodedWrite(
            PartitionWrite.newBuilder()
                .setPlacementKey(record.getPlacementKey())
                .setWriter(record.getWriter())
                .addBlocks(block)
                .build()
                .toByteString());
    WireReader items = single.openItems();
    items.findField(PartitionWrite.BLOCKS_FIELD_NUMBER);
    WireWriter changes = new EncodedBlockWrite(single, items).unpackNodes(new WireWriter(512));
    return Messages.parse(Changes.parser(), changes.buildByteString()).getNodesList();
  }

  private FieldWrite redactField(FieldWrite write) {
    return redaction.erasesField(NodeId.of(write.getNode()), write.getField())
        ? FieldWrite.newBuilder()
            .setNode(write.getNode())
            .setField(write.getField())
            .setOperationIndex(write.getOperationIndex())
            .setKind(OperationKind.SET)
            .setOperand(Values.ABSENT)
            .build()
        : write;
  }

  public HeaderWrite redactHeader(HeaderWrite write) {
    String name = redactName(NodeId.of(write.getNode()), write.getHeader().getName());
    return write.toBuilder().setHeader(write.getHeader().toBuilder().setName(name)).build();
  }

  /** The two edges of a rename get the same name, and only the present one stays. */
  private Collection<EdgeWrite> redactEdges(List<EdgeWrite> edges) {
    Map<EdgeWrite, EdgeWrite> edgesByKey = new LinkedHashMap<>();
    for (EdgeWrite edge : edges) {
      EdgeWrite redacted =
          edge.toBuilder().setName(redactName(NodeId.of(edge.getChild()), edge.getName())).build();
      edgesByKey.merge(
          redacted.toBuilder().clearPresent().build(),
          redacted,
          (first, second) -> first.getPresent() ? first : second);
    }
    return edges.stream().anyMatch(edge -> redaction.erasesName(NodeId.of(edge.getChild())))
        ? edgesByKey.values()
        : edges;
  }

  @Override
  public String redactName(NodeId node, String name) {
    return redaction.erasesName(node) ? Redaction.getErasedName(node, name) : name;
  }
}
