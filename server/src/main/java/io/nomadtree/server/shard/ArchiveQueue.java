package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.ArchiveState;
import io.nomadtree.server.proto.ArchiveUpdate;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The entries that a shard has logged and has not yet uploaded to the archive. It is replicated
 * state, so it survives whatever a commit survives. An entry that is uploaded before the store's
 * next flush never reaches a file. The shard's scheduler changes it, and any thread can read it.
 */
public final class ArchiveQueue {
  private final KeyValueStore store;
  private volatile ArchiveState state;
  private Runnable listener = () -> {};

  ArchiveQueue(KeyValueStore store) {
    this.store = store;
    state =
        Objects.requireNonNullElse(
            Messages.load(ArchiveState.parser(), store, ShardKeys.getArchiveStateKey()),
            ArchiveState.getDefaultInstance());
  }

  public ArchiveState getState() {
    return state;
  }

  public boolean isEnabled() {
    return state.getShardId() != 0;
  }

  /** {@code value} runs while each new entry is applied, before it can be read. */
  public void setListener(Runnable value) {
    listener = value;
  }

  /**
   * Consecutive entries of the queue.
   *
   * @param entries serialized {@link ArchiveEntry} messages
   * @param queuedBytes what they count in the queue's size
   */
  public record Range(List<byte[]> entries, long queuedBytes) {}

  /**
   * Returns the entries from {@code position} on, until they reach {@code maxBytes} or {@code
   * endPosition}. The list also ends at an entry that has left the queue.
   */
  public Range readEntries(long position, long endPosition, long maxBytes) {
    List<byte[]> entries = new ArrayList<>();
    long byteCount = 0;
    for (long next = position; next < endPosition && byteCount < maxBytes; next++) {
      byte[] entry = store.get(ShardKeys.getArchiveEntryKey(next));
      if (entry == null) {
        break;
      }
      entries.add(ArchiveEntries.translateQueued(entry));
      byteCount += entry.length;
    }
    return new Range(entries, byteCount);
  }

  /** Queues what the archive needs of {@code entry}. */
  void addEntry(ShardEntry entry, ByteString serializedEntry, WriteBatch batch) {
    ByteString queued =
        isEnabled() && entry.getTimestamp() != 0
            ? ArchiveEntries.encodeForQueue(entry, serializedEntry)
            : null;
    if (queued != null) {
      batch.putNew(ShardKeys.getArchiveEntryKey(state.getNextPosition()), queued);
      saveState(
          state.toBuilder()
              .setNextPosition(state.getNextPosition() + 1)
              .setQueuedBytes(state.getQueuedBytes() + queued.size())
              .setHighestTimestamp(Math.max(state.getHighestTimestamp(), entry.getTimestamp())),
          batch);
      listener.run();
    }
  }

  void applyUpdate(ArchiveUpdate update, WriteBatch batch) {
    ArchiveState.Builder next = state.toBuilder();
    if (update.hasResetShardId()) {
      reset(next, update.getResetShardId());
    }
    if (update.hasTruncation()
        && update.getTruncation().getQueuedPosition() == next.getQueuedPosition()) {
      truncate(next, update.getTruncation(), batch);
    }
    next.setCompleteAfter(Math.max(next.getCompleteAfter(), update.getCompleteAfter()));
    if (next.getClusterId() == 0) {
      next.setClusterId(update.getClusterId());
    }
    if (update.getArchiveId() != 0) {
      next.setArchiveId(update.getArchiveId()).setFirstPosition(next.getQueuedPosition());
    }
    if (update.hasStop()) {
      next.setStop(update.getStop());
    }
    saveState(next, batch);
  }

  private void reset(ArchiveState.Builder next, int shardId) {
    if (next.getQueuedPosition() < next.getNextPosition()) {
      store.deleteRange(
          ShardKeys.getArchiveEntryKey(next.getQueuedPosition()),
          ShardKeys.getArchiveEntryKey(next.getNextPosition()));
      // A copy of the parent's queue is no loss, because the parent uploads its own.
      if (shardId == next.getShardId()) {
        next.setCompleteAfter(Math.max(next.getCompleteAfter(), next.getHighestTimestamp()));
      }
    }
    next.setShardId(shardId)
        .setFirstPosition(next.getNextPosition())
        .setQueuedPosition(next.getNextPosition())
        .setQueuedBytes(0);
  }

  private static void truncate(
      ArchiveState.Builder next, ArchiveUpdate.Truncation truncation, WriteBatch batch) {
    for (long position = next.getQueuedPosition();
        position < truncation.getEndPosition();
        position++) {
      batch.delete(ShardKeys.getArchiveEntryKey(position));
    }
    next.setQueuedPosition(truncation.getEndPosition())
        .setQueuedBytes(next.getQueuedBytes() - truncation.getByteCount());
  }

  private void saveState(ArchiveState.Builder next, WriteBatch batch) {
    state = next.build();
    batch.put(ShardKeys.getArchiveStateKey(), state.toByteArray());
  }
}
