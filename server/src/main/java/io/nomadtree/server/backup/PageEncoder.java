package io.nomadtree.server.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.BackupPage;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.PackedLocations;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionIndexer;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.Messages;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns the records of a page into the writes of one shard, as if they applied in order. For one
 * use, on any thread.
 */
final class PageEncoder {
  private final ShardState state;
  private final ShardWrites.Builder writes = ShardWrites.newBuilder();

  /** The last write of each key. Null stands for a delete. */
  private final Map<ByteString, @Nullable ByteString> valuesByKey = new LinkedHashMap<>();

  private PageEncoder(ShardState state) {
    this.state = state;
  }

  /** Skips the records outside {@code range}. The shard has applied the pages before a log's. */
  static ShardWrites encodePage(ShardState state, KeyRange range, BackupPage page) {
    PageEncoder encoder = new PageEncoder(state);
    for (BackupRecord record : page.getRecordsList()) {
      if (!record.hasPlacementKey() || range.contains(record.getPlacementKey())) {
        encoder.addRecord(record);
      }
    }
    return encoder.buildWrites();
  }

  private void addRecord(BackupRecord record) {
    switch (record.getKindCase()) {
      case ENTRY -> valuesByKey.put(record.getEntry().getKey(), record.getEntry().getValue());
      case CHUNK -> {
        addChunk(record.getChunk().getChunk());
        record.getChunk().getResolutionsList().forEach(this::addResolution);
      }
      case DELETED_KEY -> valuesByKey.put(record.getDeletedKey(), null);
      case PARTITION_WRITE -> writes.addPartitionWrites(record.getPartitionWrite());
      case RESOLUTION -> addResolution(record.getResolution());
      case DISPLACED_TRANSACTION -> removeDisplaced(record.getDisplacedTransaction());
      case ACCESS -> replaceAccess(record.getAccess());
      case KIND_NOT_SET ->
          throw new NomadtreeException(
              ErrorCode.UNSUPPORTED_VERSION,
              "the backup has a kind of record that this node does not know");
    }
  }

  private void addChunk(StoredChunk chunk) {
    ShardWrites.Builder derived = ShardWrites.newBuilder();
    TransactionIndexer.addRestored(derived, chunk);
    for (int i = 0; i < derived.getPutKeysCount(); i++) {
      valuesByKey.put(derived.getPutKeys(i), derived.getPutValues(i));
    }
    for (ByteString packed : derived.getPackedLocationsList()) {
      PackedLocations.forEachEntry(packed, this::setValue);
    }
  }

  /** A waiting retry can precede its first attempt, which another store has yet to resend. */
  private void addResolution(Resolution resolution) {
    setValue(ShardKeys.getResolutionKey(resolution.getTransaction()), resolution.toByteString());
    TransactionLocation location = findLocation(resolution.getTransaction());
    if (location != null) {
      setValue(
          getUnresolvedKey(location), resolution.hasResolvedBy() ? null : location.toByteString());
    }
  }

  private void removeDisplaced(TransactionId id) {
    TransactionLocation location = findLocation(id);
    if (location != null) {
      setValue(ShardKeys.getResolutionKey(id), null);
      setValue(getUnresolvedKey(location), null);
    }
  }

  private void replaceAccess(TokenEndingList access) {
    for (String subject : state.getTokenEndings().getList(0).getRevokedSubjectsList()) {
      setValue(ShardKeys.getRevocationKey(subject), null);
    }
    for (String subject : access.getRevokedSubjectsList()) {
      setValue(ShardKeys.getRevocationKey(subject), ByteString.EMPTY);
    }
    access
        .getEndingsList()
        .forEach(ending -> setValue(ShardKeys.getTokenEndingKey(ending), ByteString.EMPTY));
  }

  private @Nullable TransactionLocation findLocation(TransactionId id) {
    ByteString added = valuesByKey.get(ByteString.copyFrom(ShardKeys.getTransactionKey(id)));
    return added != null
        ? Messages.parse(TransactionLocation.parser(), added)
        : new TransactionStore(state.getStore()).loadLocation(id);
  }

  private static byte[] getUnresolvedKey(TransactionLocation location) {
    return ShardKeys.TransactionIndex.UNRESOLVED.getKey("", location.getFailureTimestamp());
  }

  private void setValue(byte[] key, @Nullable ByteString value) {
    valuesByKey.put(UnsafeByteOperations.unsafeWrap(key), value);
  }

  private ShardWrites buildWrites() {
    valuesByKey.forEach(
        (key, value) -> {
          if (value == null) {
            writes.addDeletedKeys(key);
          } else {
            writes.addPutKeys(key).addPutValues(value);
          }
        });
    return writes.build();
  }
}
