package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.RecoveredWork;
import io.nomadtree.server.validation.TreeEffects;
import java.util.List;

/**
 * Keeps late work out of an erased subtree whose delete a restore has lost. It judges the parent
 * after forwarding, and passes work that had committed before the restore. For one evaluation.
 */
record ErasedSubtreeGuard(TreeEffects effects, LaterErasures erasures, Chain chain)
    implements TreeEffects {
  @Override
  public void insert(NodeId node, Header header, InsertedFields fields) {
    checkParent(node, header);
    effects.insert(node, header, fields);
  }

  @Override
  public void open(NodeId node, NodeHistory history, Header header) {
    checkParent(node, header);
    effects.open(node, history, header);
  }

  @Override
  public void replaceHeader(NodeId node, Header header) {
    if (header.writer().kind() == OperationKind.MOVE) {
      checkParent(node, header);
    }
    effects.replaceHeader(node, header);
  }

  private void checkParent(NodeId node, Header header) {
    RecoveredWork work = chain.getRecoveredWork();
    NodeId parent = header.parent();
    // The insert of a member had committed, even if its device has no verdict.
    if ((work == null || !work.isResend())
        && erasures.anyMatch(
            parent,
            redaction ->
                redaction.getErasure().getIsRemovalLost()
                    && redaction.erasesNode(parent)
                    && !redaction.containsNode(node))) {
      throw Failure.createInvalid(
          ErrorCode.NOT_FOUND,
          "node " + parent + " is erased, and exists only because a restore has lost its delete");
    }
  }

  @Override
  public void lockStructure(NodeId node) {
    effects.lockStructure(node);
  }

  @Override
  public void lockField(Cell cell, DecodedOperation.FieldAccess access) {
    effects.lockField(cell, access);
  }

  @Override
  public void addForwarding(NodeId node, Header tombstone) {
    effects.addForwarding(node, tombstone);
  }

  @Override
  public void writeField(Cell cell, Writer writer, Value operand) {
    effects.writeField(cell, writer, operand);
  }

  @Override
  public void addReferences(NodeId target, List<NodeId> sources, Writer writer) {
    effects.addReferences(target, sources, writer);
  }

  @Override
  public void addNameLookup(NodeId node, Writer writer) {
    effects.addNameLookup(node, writer);
  }
}
