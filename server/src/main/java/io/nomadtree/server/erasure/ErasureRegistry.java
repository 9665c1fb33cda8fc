package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.codec.PlacementKeyScanner;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ErasureProgress;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The erasures of one shard, for one term. The heap has their summaries, and the store their nodes.
 * The shard's scheduler changes it, and any thread reads it.
 */
final class ErasureRegistry {
  /** Replaced as a whole. The lists are by ID. */
  private record Index(
      NavigableMap<Long, StoredErasure> erasuresById,
      ErasedPartitions partitions,
      NavigableMap<Long, StoredErasure> erasuresByRevision,
      long lastTimestamp) {
    List<StoredErasure> listInPartition(long placementKey) {
      List<ErasedPartitions.Source> sources = partitions.listSources(placementKey);
      return sources.isEmpty()
          ? List.of()
          : sources.stream()
              .map(source -> Objects.requireNonNull(erasuresById.get(source.id())))
              .toList();
    }
  }

  private final Leadership leadership;
  private final KeyValueStore store;
  private final RedactionCache redactions;
  private volatile Index index;

  ErasureRegistry(Leadership leadership, RedactionCache redactions) {
    this.redactions = redactions;
    this.leadership = leadership;
    store = leadership.getState().getStore();
    index = loadIndex(store);
  }

  /** Call it after a restore has written the keys. */
  void reload() {
    index = loadIndex(store);
  }

  private Index loadIndex(KeyValueStore store) {
    List<StoredErasure> erasures = new ArrayList<>();
    Messages.forEach(StoredErasure.parser(), store, KeySpace.ERASURES.getPrefix(), erasures::add);
    return createIndex(erasures);
  }

  /** Of two erasures with one ID, the later counts. */
  private Index createIndex(List<StoredErasure> erasures) {
    NavigableMap<Long, StoredErasure> byId = new TreeMap<>(Long::compareUnsigned);
    erasures.forEach(erasure -> byId.put(erasure.getId(), erasure));
    NavigableMap<Long, StoredErasure> byRevision = new TreeMap<>();
    long lastTimestamp = 0;
    for (StoredErasure erasure : byId.values()) {
      if (erasure.getRevision() != 0) {
        byRevision.put(erasure.getRevision(), erasure);
      }
      lastTimestamp = Math.max(lastTimestamp, erasure.getTimestamp());
    }
    return new Index(byId, redactions.indexPartitions(byId.values()), byRevision, lastTimestamp);
  }

  @Nullable StoredErasure findErasure(long id) {
    return index.erasuresById.get(id);
  }

  StoredErasure getErasure(long id) {
    StoredErasure erasure = findErasure(id);
    if (erasure == null) {
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND, "erasure " + formatId(id) + " does not exist");
    }
    return erasure;
  }

  static String formatId(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  NavigableMap<Long, StoredErasure> getErasuresById() {
    return index.erasuresById;
  }

  /** Returns the erasures whose revision is above {@code revision}, in ascending order of that. */
  SequencedCollection<StoredErasure> listRevisedAfter(long revision) {
    return index.erasuresByRevision.tailMap(revision, false).sequencedValues();
  }

  List<StoredErasure> listInPartition(long placementKey) {
    return index.listInPartition(placementKey);
  }

  long findLastNameErasure(long placementKey) {
    return index.partitions.findLastNameErasure(placementKey);
  }

  long findLastNameRewrite(long placementKey) {
    return index.partitions.findLastNameRewrite(placementKey);
  }

  /** Returns the highest {@code timestamp} of an erasure, or 0. */
  long getLastTimestamp() {
    return index.lastTimestamp;
  }

  /**
   * Returns the erasures that pass {@code applies}, in the partitions that a transaction can name.
   */
  Collection<StoredErasure> listCandidates(
      ByteString transaction, Predicate<StoredErasure> applies) {
    Map<Long, StoredErasure> candidates = new TreeMap<>();
    PlacementKeyScanner.containsKey(
        transaction,
        key -> {
          for (StoredErasure erasure : listInPartition(key)) {
            if (applies.test(erasure)) {
              candidates.put(erasure.getId(), erasure);
            }
          }
          return false;
        });
    return candidates.values();
  }

  ErasureDocument loadDocument(StoredErasure erasure) {
    byte[] nodes = Objects.requireNonNull(store.get(getKey(KeySpace.ERASED_NODES, erasure)));
    return ErasureDocument.newBuilder()
        .setErasure(erasure.toBuilder().clearProgress())
        .setNodes(UnsafeByteOperations.unsafeWrap(nodes))
        .build();
  }

  Redaction loadRedaction(StoredErasure erasure) {
    return redactions.load(leadership, erasure, this::loadDocument);
  }

  /** Returns 0 until the first rewrite has ended. */
  static long getFirstRevision(StoredErasure erasure) {
    return erasure.getFirstRevision() != 0 ? erasure.getFirstRevision() : erasure.getRevision();
  }

  /** Returns a number that rises with each change of an erasure outside its progress. */
  static long getVersion(StoredErasure erasure) {
    return Math.max(erasure.getTimestamp(), Math.max(erasure.getThrough(), erasure.getRevision()));
  }

  /** Stores {@code document}, unless the shard has that version of it or a later one. */
  CompletableFuture<Void> installDocument(ErasureDocument document) {
    StoredErasure erasure = document.getErasure();
    StoredErasure known = findErasure(erasure.getId());
    if (known != null && getVersion(known) >= getVersion(erasure)) {
      return leadership.confirm();
    }
    return saveDocument(document);
  }

  /** Stores or replaces an erasure with its nodes. */
  CompletableFuture<Void> saveDocument(ErasureDocument document) {
    StoredErasure erasure = document.getErasure();
    leadership.observe(getVersion(erasure));
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    ShardState.addPut(writes, getKey(KeySpace.ERASED_NODES, erasure), document.getNodes());
    return append(writes, erasure);
  }

  /** Replaces a stored erasure. */
  CompletableFuture<Void> saveErasure(StoredErasure erasure) {
    return append(ShardWrites.newBuilder(), erasure);
  }

  private CompletableFuture<Void> append(ShardWrites.Builder writes, StoredErasure erasure) {
    ShardState.addPut(writes, getKey(KeySpace.ERASURES, erasure), erasure);
    return leadership
        .append(
            ShardEntry.newBuilder()
                .setWrites(writes)
                .setCounters(ShardCounters.newBuilder().setClock(getVersion(erasure))))
        .thenRun(
            () -> {
              List<StoredErasure> erasures = new ArrayList<>(index.erasuresById.values());
              erasures.add(erasure);
              index = createIndex(erasures);
            });
  }

  private static byte[] getKey(KeySpace space, StoredErasure erasure) {
    return space.startKey().addLong(erasure.getId()).build();
  }

  List<StoredErasure> listErasures(Predicate<StoredErasure> filter) {
    return getErasuresById().values().stream().filter(filter).toList();
  }

  CompletableFuture<Void> updateProgress(
      StoredErasure erasure, UnaryOperator<ErasureProgress.Builder> change) {
    return saveErasure(
        erasure.toBuilder().setProgress(change.apply(erasure.getProgress().toBuilder())).build());
  }

  <T> CompletableFuture<Void> runInOrder(List<T> items, Function<T, CompletableFuture<?>> step) {
    Iterator<T> remaining = items.iterator();
    return Futures.repeat(
        leadership,
        () ->
            remaining.hasNext()
                ? step.apply(remaining.next()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false));
  }
}
