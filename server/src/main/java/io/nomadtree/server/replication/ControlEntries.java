package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.ForkRecord;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.storage.WriteBatch;

/**
 * Applies the entries that concern the replication layer itself: configurations and forks. Owned by
 * the group's scheduler.
 */
final class ControlEntries {
  private final ReplicaContext context;
  private final ReplicaLog log;
  private final Membership membership;
  private final StateStore state;
  private final ReplicatedStateMachine stateMachine;

  ControlEntries(
      ReplicaContext context,
      ReplicaLog log,
      Membership membership,
      StateStore state,
      ReplicatedStateMachine stateMachine) {
    this.context = context;
    this.log = log;
    this.membership = membership;
    this.state = state;
    this.stateMachine = stateMachine;
  }

  static boolean isControlEntry(Entry entry) {
    return entry.hasConfiguration() || entry.getForkGroupId() != 0;
  }

  /**
   * Repeats what the store's last control entries did outside it, which a crash can have undone.
   */
  void recover() {
    state.readConfiguration().ifPresent(membership::observeCommitted);
    state.readFork().ifPresent(this::completeFork);
  }

  /** Writes {@code batch}, which has the state machine's effects of {@code entry}. */
  void write(Entry entry, WriteBatch batch, LogPosition position) {
    if (entry.hasConfiguration()) {
      StateStore.addConfiguration(batch, entry.getConfiguration());
      state.write(batch, position);
      membership.observeCommitted(entry.getConfiguration());
    } else {
      ForkRecord fork =
          ForkRecord.newBuilder().setGroupId(entry.getForkGroupId()).setPosition(position).build();
      StateStore.addFork(batch, fork);
      state.write(batch, position);
      completeFork(fork);
    }
  }

  private void completeFork(ForkRecord fork) {
    // The new group's store is a copy, and so has the record too.
    if (fork.getGroupId() == context.groupId()) {
      return;
    }
    log.observeFork(fork.getGroupId(), fork.getPosition().getIndex());
    if (fork.getPosition().equals(state.getAppliedPosition()) && !fork.getIsCopied()) {
      context.forker().fork(state, fork.getGroupId());
      WriteBatch batch = new WriteBatch();
      StateStore.addFork(batch, fork.toBuilder().setIsCopied(true).build());
      state.write(batch, fork.getPosition());
    }
    stateMachine.onForked(fork.getGroupId());
  }
}
