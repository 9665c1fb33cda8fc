package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.core.rules.RuleChecker;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.RenamedField;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.rules.RuleParser;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.TreeEffects;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks each operation against the rules, directly before its first effect. It so judges the nodes
 * after forwarding, and only operations that have a grant. For one evaluation.
 */
final class RuleEnforcer implements TreeEffects {
  private final CompiledRules rules;
  private final WorkingTree tree;
  private final TreeOverlay overlay;
  private final Chain chain;
  private final RuleChecker checker;
  private final boolean isAdministrator;
  private int structureVersion;

  /** A delete or merge has many effects, and one check. */
  private @Nullable DecodedOperation checkedEnding;

  /** While it is set, the enforcer adds the uses of renamed fields to it, and checks nothing. */
  private @Nullable Set<RenamedField> renamedFields;

  RuleEnforcer(
      CompiledRules rules, RuleFacts facts, WorkingTree tree, TreeOverlay overlay, Chain chain) {
    this.rules = rules;
    this.tree = tree;
    this.overlay = overlay;
    this.chain = chain;
    checker = new RuleChecker(rules, facts);
    isAdministrator = rules.getSource().getIsForAdministrator();
  }

  /** Runs {@code evaluation}, whose effects the caller must undo, without enforcing the rules. */
  void collectRenamedFields(Set<RenamedField> result, Runnable evaluation) {
    renamedFields = result;
    try {
      evaluation.run();
    } finally {
      renamedFields = null;
    }
  }

  @Override
  public void lockField(Cell cell, DecodedOperation.FieldAccess access) {
    overlay.lockField(cell, access, rules);
    if (isExempt(cell.node())) {
      return;
    }
    clearStalePaths();
    if (renamedFields != null) {
      if (!access.isErased() && isRenamed(cell) && !isMigration(cell, access)) {
        addIfRenamed(
            access.node(),
            cell.name(),
            checker.getCurrentFieldName(cell.node(), cell.name()),
            access.kind() != OperationKind.ADD
                && access.kind() != OperationKind.EXPECT
                && !Values.isAbsent(tree.getValueOrDigest(cell)));
      }
      for (DecodedOperation.FieldAccess set : access.otherwise()) {
        addIfRenamed(
            set.node(),
            set.field(),
            checker.getCurrentFieldName(set.node(), set.field()),
            /* hasValue= */ false);
      }
      return;
    }
    if (!access.isErased()) {
      checkAccess(cell, access);
    } else if (access.kind() != OperationKind.EXPECT) {
      checker.checkErasedWrite(access.kind(), cell.node(), cell.name());
    }
    for (int i = 0; i < access.otherwise().size(); i++) {
      DecodedOperation.FieldAccess set = access.otherwise().get(i);
      checker.checkWrite(OperationKind.SET, set.node(), set.field(), set.operand());
    }
  }

  private void checkAccess(Cell cell, DecodedOperation.FieldAccess access) {
    if (isAdministrator && isRemoval(access) && isRenamed(cell) && !isMigration(cell, access)) {
      checker.checkNotRenamed(cell.node(), cell.name());
    }
    switch (access.kind()) {
      case ADD ->
          checker.checkAddition(
              cell.node(), cell.name(), access.operand(), access.min(), access.max());
      case EXPECT -> checker.checkExpect(cell.node(), cell.name());
      default -> checker.checkWrite(access.kind(), cell.node(), cell.name(), access.operand());
    }
  }

  @Override
  public void insert(NodeId node, Header header, InsertedFields fields) {
    clearStalePaths();
    if (renamedFields == null) {
      checker.checkCreation(OperationKind.INSERT, node, header.parent(), header.name(), fields);
    } else {
      for (InsertedFields.Cursor cursor = fields.openCursor(); cursor.nextField(); ) {
        String name = cursor.decodeName();
        addIfRenamed(
            node,
            name,
            checker.getCurrentFieldName(header.parent(), header.name(), name),
            /* hasValue= */ false);
      }
    }
    overlay.insert(node, header, fields);
  }

  @Override
  public void open(NodeId node, NodeHistory history, Header header) {
    if (!isExempt(node)) {
      checkStructure(node, header);
    }
    overlay.open(node, history, header);
  }

  @Override
  public void replaceHeader(NodeId node, Header header) {
    checkStructure(node, header);
    overlay.replaceHeader(node, header);
  }

  @Override
  public void lockStructure(NodeId node) {
    overlay.lockStructure(node);
  }

  @Override
  public void addForwarding(NodeId node, Header tombstone) {
    overlay.addForwarding(node, tombstone);
  }

  @Override
  public void writeField(Cell cell, Writer writer, Value operand) {
    overlay.writeField(cell, writer, operand);
  }

  @Override
  public void addReferences(NodeId target, List<NodeId> sources, Writer writer) {
    overlay.addReferences(target, sources, writer);
  }

  @Override
  public void addNameLookup(NodeId node, Writer writer) {
    overlay.addNameLookup(node, writer);
  }

  private boolean isRenamed(Cell cell) {
    return !checker.getCurrentFieldName(cell.node(), cell.name()).equals(cell.name());
  }

  /** A removal is no migration if another has already taken the value that its author meant. */
  private boolean isMigration(Cell cell, DecodedOperation.FieldAccess access) {
    return isAdministrator
        && (access.kind() == OperationKind.EXPECT
            || (isRemoval(access)
                && (access.hasObserved(Values.ABSENT)
                    || !Values.isAbsent(tree.getValueOrDigest(cell)))));
  }

  private static boolean isRemoval(DecodedOperation.FieldAccess access) {
    return access.isOverwrite() && Values.isAbsent(access.operand());
  }

  private void addIfRenamed(NodeId node, String name, String newName, boolean hasValue) {
    if (renamedFields != null && !newName.equals(name)) {
      renamedFields.add(
          RenamedField.newBuilder()
              .setNode(node.toBytes())
              .setName(name)
              .setNewName(newName)
              .setHasValue(hasValue)
              .build());
    }
  }

  private void checkStructure(NodeId node, Header header) {
    if (renamedFields != null) {
      return;
    }
    clearStalePaths();
    DecodedOperation operation = chain.getCurrent().operations.get(chain.getOperationIndex());
    switch (operation.kind()) {
      case ENSURE ->
          checker.checkCreation(
              OperationKind.ENSURE, node, header.parent(), header.name(), InsertedFields.NONE);
      case MOVE, RENAME ->
          checker.checkRelocation(operation.kind(), node, header.parent(), header.name());
      default -> checkEnding((DecodedOperation.Other) operation);
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal operation can follow.
  private void checkEnding(DecodedOperation.Other ending) {
    if (ending != checkedEnding) {
      checkedEnding = ending;
      List<NodeId> nodes = ending.listNamedNodes();
      Operation operation = ending.operation();
      checker.checkEnding(
          nodes.getFirst(),
          operation.hasMerge() ? nodes.getLast() : null,
          operation.getMerge().getWithChildren());
    }
  }

  /** No rule keeps an administrator from replacing the rules. */
  private boolean isExempt(NodeId node) {
    return isAdministrator && node.equals(RuleParser.NODE);
  }

  private void clearStalePaths() {
    if (structureVersion != overlay.getStructureVersion()) {
      structureVersion = overlay.getStructureVersion();
      checker.clearPaths();
    }
  }
}
