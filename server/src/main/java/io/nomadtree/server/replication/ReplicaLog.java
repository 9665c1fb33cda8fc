package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.GroupRecord;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.storage.StorageException;
import io.nomadtree.server.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One group's part of the {@link SharedLog}: its entries, term, vote and rejoin state. Owned by the
 * group's scheduler, which never waits for the disk. A change is visible in the getters at once,
 * and {@link #submit} sends all changes so far to the disk as one atomic write.
 */
final class ReplicaLog {
  private static final byte RECORD_PREFIX = 1;
  private static final byte ENTRY_PREFIX = 2;

  private static final class Write {
    final WriteBatch batch = new WriteBatch();
    final List<Runnable> callbacks = new ArrayList<>();

    /** The value of {@code durableIndex} once this write is durable. */
    long lastIndex;
  }

  private final int groupId;
  private final SharedLog sharedLog;
  private final Executor scheduler;
  private final byte[] recordKey;
  private final GroupRecord.Builder record;
  private final Deque<Write> submittedWrites = new ArrayDeque<>();
  private @Nullable Write openWrite;
  private long durableIndex;
  private boolean isSavingRejoin;

  ReplicaLog(int groupId, SharedLog sharedLog, Executor scheduler) {
    this.groupId = groupId;
    this.sharedLog = sharedLog;
    this.scheduler = scheduler;
    recordKey = ByteBuffer.allocate(5).put(RECORD_PREFIX).putInt(groupId).array();
    record =
        sharedLog
            .read(recordKey, GroupRecord.parser())
            .orElse(GroupRecord.getDefaultInstance())
            .toBuilder();
    durableIndex = record.getLast().getIndex();
  }

  int getTerm() {
    return record.getTerm();
  }

  int getVotedNodeId() {
    return record.getVotedNodeId();
  }

  /** Returns the position before the first retained entry. */
  LogPosition getBase() {
    return record.getBase();
  }

  LogPosition getLast() {
    return record.getLast();
  }

  long getCommitIndex() {
    return record.getCommitIndex();
  }

  long getDurableIndex() {
    return durableIndex;
  }

  LogLatencyMeter getLatencyMeter() {
    return sharedLog.getLatencyMeter();
  }

  boolean isHalted() {
    return sharedLog.isHalted();
  }

  /** Reads an entry after the base and up to the durable index. */
  Entry readEntry(long index) {
    return sharedLog
        .read(createEntryKey(index), Entry.parser())
        .orElseThrow(
            () ->
                new StorageException(
                    "The log of groupId=%d lacks index=%d".formatted(groupId, index), null));
  }

  /** Like {@link #readEntry}, but also accepts the base's index. */
  LogPosition readPosition(long index) {
    return index == getBase().getIndex()
        ? getBase()
        : LogPositions.of(readEntry(index).getTerm(), index);
  }

  void setTerm(int term, int votedNodeId) {
    edit().setTerm(term).setVotedNodeId(votedNodeId);
  }

  /** Does not cause a write by itself. */
  void setCommitIndex(long commitIndex) {
    record.setCommitIndex(commitIndex);
  }

  void append(Entry entry) {
    long index = getLast().getIndex() + 1;
    getOpenWrite().batch.put(createEntryKey(index), Records.encodeEntry(entry));
    record.setLast(LogPositions.of(entry.getTerm(), index));
  }

  /** Deletes the entries after {@code last}. */
  void truncateSuffix(LogPosition last) {
    deleteEntries(last.getIndex(), getLast().getIndex());
    edit().setLast(last);
    limitDurableIndex(last.getIndex());
  }

  /** Deletes the entries up to {@code base}, which the state store must hold durably. */
  void truncatePrefix(LogPosition base) {
    deleteEntries(getBase().getIndex(), base.getIndex());
    edit().setBase(base);
  }

  /** Deletes all entries, and continues after {@code base}. */
  void reset(LogPosition base) {
    deleteEntries(getBase().getIndex(), getLast().getIndex());
    edit().setBase(base).setLast(base).setCommitIndex(base.getIndex());
    limitDurableIndex(base.getIndex());
  }

  /** Returns whether the replica has rejoined since its disk was last in doubt. */
  boolean isVerified() {
    return isVerifiedButForVouchers() && record.getVoucherIdsByNodeIdCount() == 0;
  }

  boolean isVerifiedButForVouchers() {
    return record.getVerifiedEpoch() == sharedLog.getEpoch();
  }

  /** Returns the ID of each issuer's voucher, by node ID. */
  Map<Integer, Long> getVoucherIds() {
    return record.getVoucherIdsByNodeIdMap();
  }

  void setVoucherIds(Map<Integer, Long> idsByNodeId) {
    edit().putAllVoucherIdsByNodeId(idsByNodeId);
  }

  /** Returns whether the replica knows that it has lost synced writes. */
  boolean isRolledBack() {
    return isDiskRolledBack() || record.getLostPosition().getIndex() > 0;
  }

  private boolean isDiskRolledBack() {
    return record.getVerifiedEpoch() < record.getRollbackEpoch()
        || (record.getVerifiedEpoch() < sharedLog.getRollbackEpoch()
            && !sharedLog.isCreatedAfterRollback(groupId));
  }

  /** Records in the first {@code batch} of an epoch that this group has lost synced writes. */
  void addRollback(WriteBatch batch) {
    batch.put(recordKey, record.setRollbackEpoch(sharedLog.getEpoch()).build().toByteArray());
  }

  /**
   * Returns whether the replica can lack acknowledged entries beyond {@link #getLostPosition}. That
   * lasts from a rollback or an empty disk until it has caught up.
   */
  boolean isIncomplete() {
    return record.getIsIncomplete()
        || isDiskRolledBack()
        || (hasNeverJoined() && !sharedLog.isCreatedAfterRollback(groupId));
  }

  private boolean hasNeverJoined() {
    return record.getVerifiedEpoch() == 0
        && record.getLostPosition().getIndex() == 0
        && !record.getIsIncomplete();
  }

  LogPosition getLostPosition() {
    return record.getLostPosition();
  }

  /** The replica of a group that was forked in the current epoch has forgotten nothing. */
  void verifyIfNew() {
    if (hasNeverJoined() && sharedLog.isCreatedInCurrentEpoch(groupId)) {
      markVerified(LogPositions.START);
    }
  }

  /** Call it whenever the replica is caught up. */
  void observeCaughtUp() {
    if (record.getIsIncomplete() || record.getRecoveredEpoch() < sharedLog.getRollbackEpoch()) {
      edit()
          .clearIsIncomplete()
          .setRecoveredEpoch(sharedLog.getRollbackEpoch())
          .setRecoveredIndex(getLast().getIndex());
    }
    if (record.getCaughtUpEpoch() != record.getVerifiedEpoch()) {
      edit().setCaughtUpEpoch(record.getVerifiedEpoch()).setCaughtUpIndex(getLast().getIndex());
      isSavingRejoin = true;
      runWhenDurable(() -> isSavingRejoin = false);
    }
  }

  /** Returns whether the replica has caught up, but a crash would still undo that. */
  boolean isSavingRejoin() {
    return isSavingRejoin;
  }

  /**
   * If the new group had existed when this replica caught up, its log would have had the fork. So
   * nothing that happened to the disk before then concerns that group.
   */
  void observeFork(int newGroupId, long forkIndex) {
    if (!isIncomplete()
        && record.getRecoveredEpoch() == sharedLog.getRollbackEpoch()
        && record.getRecoveredIndex() < forkIndex) {
      sharedLog.addGroupCreatedAfterRollback(newGroupId);
    }
    if (record.getCaughtUpIndex() < forkIndex) {
      sharedLog.setFirstEpoch(newGroupId, record.getCaughtUpEpoch());
    }
  }

  /** Returns the least log end that covers all that the replica may have acknowledged. */
  LogPosition getVoteFloor() {
    return LogPositions.max(record.getHeardPosition(), record.getLostPosition());
  }

  void markVerified(LogPosition heardPosition) {
    edit()
        .setIsIncomplete(isIncomplete())
        .setVerifiedEpoch(sharedLog.getEpoch())
        .clearVoucherIdsByNodeId()
        .setHeardPosition(heardPosition);
  }

  /**
   * Makes the replica rejoin, because it discards acknowledged entries up to {@code position}, or
   * up to an unknown one if that is {@code START}.
   */
  void markLost(LogPosition position) {
    edit()
        .setIsIncomplete(isIncomplete() || position.getIndex() == 0)
        .clearCaughtUpEpoch()
        .setVerifiedEpoch(Math.min(record.getVerifiedEpoch(), sharedLog.getEpoch() - 1))
        .setLostPosition(LogPositions.max(position, record.getLostPosition()));
  }

  void limitLostPosition(LogPosition maximum) {
    if (LogPositions.isAtLeast(record.getLostPosition(), maximum)) {
      edit().setLostPosition(maximum);
    }
  }

  void clearVoteFloor() {
    edit().clearHeardPosition().clearLostPosition();
  }

  /** Runs {@code callback} once all changes so far are durable, in the order of the calls. */
  void runWhenDurable(Runnable callback) {
    Write write = openWrite != null ? openWrite : submittedWrites.peekLast();
    if (write == null) {
      callback.run();
    } else {
      write.callbacks.add(callback);
    }
  }

  void submit() {
    Write write = openWrite;
    if (write == null) {
      return;
    }
    openWrite = null;
    write.lastIndex = getLast().getIndex();
    write.batch.put(recordKey, record.build().toByteArray());
    submittedWrites.add(write);
    sharedLog.write(
        OptionalInt.of(groupId), write.batch, () -> scheduler.execute(this::completeWrite));
  }

  private void completeWrite() {
    Write write = submittedWrites.remove();
    durableIndex = write.lastIndex;
    write.callbacks.forEach(Runnable::run);
  }

  private void limitDurableIndex(long maxIndex) {
    durableIndex = Math.min(durableIndex, maxIndex);
    submittedWrites.forEach(write -> write.lastIndex = Math.min(write.lastIndex, maxIndex));
  }

  private void deleteEntries(long afterIndex, long lastIndex) {
    for (long index = afterIndex + 1; index <= lastIndex; index++) {
      getOpenWrite().batch.delete(createEntryKey(index));
    }
  }

  private GroupRecord.Builder edit() {
    getOpenWrite();
    return record;
  }

  private Write getOpenWrite() {
    if (openWrite == null) {
      openWrite = new Write();
    }
    return openWrite;
  }

  private byte[] createEntryKey(long index) {
    return ByteBuffer.allocate(13).put(ENTRY_PREFIX).putInt(groupId).putLong(index).array();
  }
}
