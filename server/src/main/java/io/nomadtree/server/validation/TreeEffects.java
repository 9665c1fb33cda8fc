package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.List;

/** Receives the effects of an operation whose guards hold. {@link TreeFacts} then shows them. */
public interface TreeEffects {

  /** Declares that the operation changes or reads the structure around {@code node}. */
  void lockStructure(NodeId node);

  /** Declares the operation's access to {@code cell}, which is its field after forwarding. */
  void lockField(Cell cell, DecodedOperation.FieldAccess access);

  void insert(NodeId node, Header header, InsertedFields fields);

  /** Opens a validity interval of an ensured node that has {@code history}. */
  void open(NodeId node, NodeHistory history, Header header);

  /** Moves, renames or ends a live node. */
  void replaceHeader(NodeId node, Header header);

  /** Stores a forwarding tombstone under an ID that is not live. */
  void addForwarding(NodeId node, Header tombstone);

  void writeField(Cell cell, Writer writer, Value operand);

  /** Records all live references to {@code target} that one operation writes. */
  void addReferences(NodeId target, List<NodeId> sources, Writer writer);

  /**
   * Records that the forwarding of an operation has found the live {@code node} by its name. Call
   * it before the operation's other effects.
   */
  void addNameLookup(NodeId node, Writer writer);

  /**
   * Records that a merge or ensure relied on the live {@code node} without changing it. The record
   * is that of a reference from the node to itself. No device sees it, and the guard of references
   * passes it because no field has it. The operation must write no other reference to the node.
   */
  default void addPresenceMark(NodeId node, Writer writer) {
    addReferences(node, List.of(node), writer);
  }
}
