package io.nomadtree.server.indexstore;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.IndexedField;
import io.nomadtree.server.proto.ShardIndexes;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.WriteBatch;
import io.nomadtree.server.tree.FieldScan;
import java.util.Objects;

/**
 * The part of the server indexes that each replica runs when it applies a commit. It reads nothing:
 * an inserted value gets its entry, and any other write a pending key. The shard's scheduler
 * applies writes, and any thread can use the getters.
 */
public final class IndexWriter {
  private volatile ShardIndexes state;
  private FieldScan scan;
  private volatile long lastPendingTimestamp;

  /** {@code clock} is at least every commit timestamp in {@code store}. */
  public IndexWriter(KeyValueStore store, long clock) {
    state =
        Objects.requireNonNullElse(
            Messages.load(ShardIndexes.parser(), store, KeySpace.INDEX_STATE.getPrefix()),
            ShardIndexes.getDefaultInstance());
    scan = createScan(state);
    lastPendingTimestamp = clock;
  }

  public ShardIndexes getState() {
    return state;
  }

  /** Returns a timestamp that no pending key exceeds. */
  public long getLastPendingTimestamp() {
    return lastPendingTimestamp;
  }

  /** Adds the keys for the records of {@code writes} to {@code batch}. */
  public void applyRecords(ShardWrites writes, WriteBatch batch) {
    if (state.getFieldsCount() > 0) {
      scan.scanWrites(writes, new KeyWriter(batch));
    }
  }

  /** Call it for each key that an entry puts. */
  public void recordPut(byte[] key, ByteString value) {
    if (KeySpace.INDEX_STATE.contains(key)) {
      state = Messages.parse(ShardIndexes.parser(), value);
      scan = createScan(state);
    }
  }

  private static FieldScan createScan(ShardIndexes state) {
    return new FieldScan(state.getFieldsList().stream().map(IndexedField::getName).toList());
  }

  private final class KeyWriter implements FieldScan.Visitor {
    private final WriteBatch batch;

    KeyWriter(WriteBatch batch) {
      this.batch = batch;
    }

    @Override
    public void visitInsertedValue(int fieldIndex, NodeId node, ByteString serializedValue) {
      Value value = Messages.parse(Value.parser(), serializedValue);
      if (!Values.isAbsent(value)) {
        int fieldId = state.getFields(fieldIndex).getId();
        batch.put(IndexKeys.createEntryKey(fieldId, value, node), ByteString.EMPTY);
      }
    }

    @Override
    public void visitWrite(int fieldIndex, NodeId node, long timestamp) {
      int fieldId = state.getFields(fieldIndex).getId();
      batch.put(new IndexKeys.PendingWrite(timestamp, fieldId, node).createKey(), ByteString.EMPTY);
      lastPendingTimestamp = Math.max(lastPendingTimestamp, timestamp);
    }
  }
}
