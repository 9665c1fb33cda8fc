package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.proto.LockMode;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rules.SourceLoader;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import java.util.List;
import java.util.Set;

/**
 * Predicts the locks and facts of a chunk, so that a usual upload needs one round. It is only a
 * prediction: {@link WorkingTree} asks for whatever the evaluation really uses.
 */
final class Planner {
  private final ReadSet facts;
  private final CompiledRules rules;
  private final ReadRequests needs;
  private final NonceSet nonces;

  private Planner(List<QueuedTransaction> chunk, ReadSet facts, CompiledRules rules) {
    this.facts = facts;
    this.rules = rules;
    facts.plannedRules = rules.isEmpty() ? CompiledRules.NONE : rules;
    needs = new ReadRequests(facts, QueuedTransaction.countOperations(chunk));
    nonces = new NonceSet(chunk.size());
  }

  /** Returns the shards that the first round of {@code transaction} alone would ask. */
  static Set<Integer> listShardIds(QueuedTransaction transaction, ShardMap shardMap) {
    List<QueuedTransaction> chunk = List.of(transaction);
    return plan(chunk, new ReadSet(chunk), CompiledRules.NONE)
        .encodeByShard(shardMap, ClusterVersion.UNKNOWN, /* isRehearsal= */ false)
        .keySet();
  }

  /** Returns the first round of an attempt whose {@code facts} are empty. */
  static ReadRequests plan(List<QueuedTransaction> chunk, ReadSet facts, CompiledRules rules) {
    Planner planner = new Planner(chunk, facts, rules);
    for (QueuedTransaction queued : chunk) {
      planner.nonces.add(queued.getEnvelope().getId().getNonce());
      for (DecodedOperation operation : queued.operations()) {
        switch (operation) {
          case DecodedOperation.Insertion insertion -> planner.planInsertion(insertion);
          case DecodedOperation.Ensuring ensure -> planner.planEnsure(ensure);
          case DecodedOperation.FieldAccess access -> planner.planField(access, queued.base());
          case DecodedOperation.Other other ->
              planner.planOperation(other.operation(), queued.base());
        }
      }
    }
    return planner.needs;
  }

  /**
   * Starts to load the sources of copies beside the first round, which spares a cold cache the
   * second. Nothing waits for that, because no rule need apply at the paths of these inserts.
   */
  static void prefetchSources(List<QueuedTransaction> chunk, UploadContext upload) {
    CompiledRules rules = upload.getRules();
    SourceLoader sources = upload.sources();
    if (chunk.isEmpty() || rules.isEmpty() || !sources.expectsMiss()) {
      return;
    }
    for (QueuedTransaction queued : chunk) {
      for (DecodedOperation operation : queued.operations()) {
        if (operation instanceof DecodedOperation.Insertion insertion) {
          rules.forEachCopySource(
              insertion.fields(),
              (reference, field) -> {
                long timestamp = RuleFacts.getPinnedTimestamp(reference, queued.base());
                var _ = sources.findSource(NodeId.of(reference.getNode()), field, timestamp);
              });
        }
      }
    }
    var _ = sources.loadMissing();
  }

  private void planInsertion(DecodedOperation.Insertion insertion) {
    planNode(insertion.parent(), Lock.WRITE);
    planSlot(insertion.parent(), insertion.name());
    // The node of a retry has the nonce of another transaction, so only a fact shows it to be new.
    if (!isNew(insertion.node())) {
      needs.addNode(facts.getNode(insertion.node()), Lock.WRITE);
    }
    ReadSet.BlockState block = facts.getBlock(insertion.node());
    if (!block.isQueried) {
      needs.addBlock(block);
      needs.addLock(facts.getPartition(insertion.node()), Lock.WRITE);
      needs.addLock(block, Lock.EXCLUSIVE);
    }
    if (insertion.fields().hasLiveReference()) {
      insertion.fields().listLiveReferences().values().forEach(node -> planNode(node, Lock.WRITE));
    }
  }

  private void planEnsure(DecodedOperation.Ensuring ensure) {
    if (planNode(ensure.parent(), Lock.READ)) {
      needs.addEnsure(new Cell(ensure.parent(), ensure.name()), facts.getNode(ensure.node()));
    }
  }

  private void planOperation(Operation operation, long base) {
    switch (operation.getKindCase()) {
      case MOVE -> {
        planNode(operation.getMove().getNode(), Lock.EXCLUSIVE);
        planNode(operation.getMove().getParent(), Lock.WRITE);
      }
      case RENAME -> planNode(operation.getRename().getNode(), Lock.EXCLUSIVE);
      case DELETE -> planSubtree(operation.getDelete().getNode(), base);
      case MERGE -> {
        if (operation.getMerge().getWithChildren()) {
          planChildren(operation.getMerge().getNode(), 0);
        } else {
          planSubtree(operation.getMerge().getNode(), base);
        }
        planNode(operation.getMerge().getInto(), Lock.WRITE);
      }
      case EXPECT_CHILDREN ->
          planChildren(operation.getExpectChildren().getNode(), NodeHistory.LATEST);
      case RESOLVE -> {
        needs.addLock(
            LockKey.ofResolution(operation.getResolve().getTransaction()), Lock.EXCLUSIVE);
        needs.transactions.add(operation.getResolve().getTransaction());
      }
      default -> throw new IllegalStateException("unexpected " + operation.getKindCase());
    }
  }

  private void planField(DecodedOperation.FieldAccess access, long base) {
    if (planNode(access.node(), Lock.forPartition(access))) {
      FieldState field = facts.getField(facts.getNode(access.node()), access.field());
      field.recordAccess(access);
      needs.addLock(field, Lock.forField(access, rules));
      field.planned = field.needed;
      needs.addField(field, 1, access.isOverwrite() ? base : NodeHistory.LATEST);
    }
    if (Values.isLiveReference(access.operand())) {
      planNode(access.operand().getReference().getNode(), Lock.WRITE);
    }
  }

  private NodeId planNode(ByteString nodeBytes, Lock partitionLock) {
    NodeId node = NodeId.of(nodeBytes);
    planNode(node, partitionLock);
    return node;
  }

  /** Returns whether {@code node} is from before the chunk. */
  private boolean planNode(NodeId node, Lock partitionLock) {
    boolean isStored = !isNew(node);
    if (isStored) {
      needs.addNode(facts.getNode(node), partitionLock);
    } else if (partitionLock.mode() == LockMode.EXCLUSIVE) {
      needs.addLock(facts.getPartition(node), partitionLock);
    }
    return isStored;
  }

  private void planSlot(NodeId parent, String name) {
    if (!isNew(parent) && !name.isEmpty()) {
      Cell slot = NameHolders.createKey(parent, name);
      needs.addLock(LockKey.ofSlot(slot), Lock.EXCLUSIVE);
      needs.addQuery(new Query.Slot(slot));
    }
  }

  private void planSubtree(ByteString nodeBytes, long base) {
    NodeId node = planNode(nodeBytes, Lock.EXCLUSIVE);
    if (!isNew(node)) {
      needs.subtrees.put(new ReadRequests.Since(node, base), ListSelection.NEWEST_REFERENCES);
    }
  }

  private void planChildren(ByteString nodeBytes, long since) {
    NodeId node = planNode(nodeBytes, Lock.EXCLUSIVE);
    if (!isNew(node)) {
      needs.children.put(new ReadRequests.Since(node, since), ListSelection.LIVE_CHILDREN);
    }
  }

  private boolean isNew(NodeId node) {
    return !node.isEnsured() && nonces.contains(node.group());
  }
}
