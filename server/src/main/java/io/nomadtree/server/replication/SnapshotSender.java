package io.nomadtree.server.replication;

import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.replication.proto.SnapshotAck;
import io.nomadtree.server.replication.proto.SnapshotChunk;
import io.nomadtree.server.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Streams a consistent view of the leader's state store to one follower, with one chunk in memory
 * at a time. Owned by the group's scheduler, which calls {@link #tick} periodically.
 */
final class SnapshotSender {
  private static final long INITIAL_TIMEOUT_MILLIS = 1000;
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final ReplicaContext context;
  private final BackgroundQueue background;
  private final int targetNodeId;
  private final int term;
  private final SnapshotChunk header;
  private final KeyValueStore.Cursor cursor;

  private long nextSequence;
  private long nextReadMillis = Long.MIN_VALUE;
  private boolean isReading;
  private @Nullable SnapshotChunk unacknowledgedChunk;
  private int attemptCount;
  private long retryMillis;
  private boolean isClosed;

  SnapshotSender(
      ReplicaContext context,
      BackgroundQueue background,
      ReplicaLog log,
      StateStore state,
      int targetNodeId) {
    this.context = context;
    this.background = background;
    this.targetNodeId = targetNodeId;
    term = log.getTerm();
    header =
        SnapshotChunk.newBuilder()
            .setTransferId(context.environment().nextRandomLong())
            .setPosition(state.getAppliedPosition())
            .setLogBaseIndex(log.getBase().getIndex())
            .build();
    cursor = state.getStore().openFlushedCursor();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Repeats a chunk after its timeout, or reads the next one if the rate limit allows it. */
  void tick() {
    if (isClosed || isReading) {
      return;
    }
    long nowMillis = context.getMonotonicMillis();
    if (unacknowledgedChunk == null) {
      if (nowMillis >= nextReadMillis) {
        isReading = true;
        long sequence = nextSequence++;
        background.supply(() -> readChunk(sequence), this::sendNewChunk);
      }
    } else if (nowMillis >= retryMillis) {
      if (attemptCount < MAX_ATTEMPT_COUNT) {
        send(unacknowledgedChunk);
      } else {
        close();
      }
    }
  }

  void handleAck(SnapshotAck ack) {
    SnapshotChunk chunk = unacknowledgedChunk;
    if (chunk == null
        || ack.getTransferId() != chunk.getTransferId()
        || ack.getSequence() != chunk.getSequence()) {
      return;
    }
    unacknowledgedChunk = null;
    if (ack.getIsRefused() || chunk.getIsLast()) {
      close();
    }
    tick();
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      background.run(cursor::close);
    }
  }

  /** Runs in the background. */
  private SnapshotChunk readChunk(long sequence) {
    if (sequence == 0) {
      cursor.seek(StateStore.FIRST_SNAPSHOT_KEY);
    }
    SnapshotChunk.Builder chunk = header.toBuilder().setSequence(sequence);
    long byteCount = 0;
    for (byte[] key = cursor.getKey(); key != null; key = cursor.getKey()) {
      byte[] value = cursor.getValue();
      byteCount += key.length + value.length;
      if (byteCount > context.options().snapshotChunkBytes() && chunk.getKeysCount() > 0) {
        return chunk.build();
      }
      chunk.addKeys(UnsafeByteOperations.unsafeWrap(key));
      chunk.addValues(UnsafeByteOperations.unsafeWrap(value));
      cursor.next();
    }
    return chunk.setIsLast(true).build();
  }

  private void sendNewChunk(SnapshotChunk chunk) {
    isReading = false;
    if (!isClosed) {
      unacknowledgedChunk = chunk;
      nextReadMillis =
          context
              .snapshotThrottle()
              .reserve(chunk.getSerializedSize(), context.getMonotonicMillis());
      attemptCount = 0;
      send(chunk);
    }
  }

  private void send(SnapshotChunk chunk) {
    retryMillis = context.getMonotonicMillis() + (INITIAL_TIMEOUT_MILLIS << attemptCount++);
    context.send(targetNodeId, ReplicaMessage.newBuilder().setTerm(term).setSnapshotChunk(chunk));
  }
}
