package io.nomadtree.simulator.store;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Transaction;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device store on the heap that shares unchanged partitions with the other stores of its process,
 * so that thousands of devices can carry one large price list. Nothing is durable. Not thread-safe.
 */
public final class CompactStore implements DeviceStore {
  private final DownloadCache cache;
  private final MemoryStore outbox = new MemoryStore();
  private final List<ByteString> stagedChunks = new ArrayList<>();
  private CompactReplica replica = CompactReplica.EMPTY;
  private CompactReplica.@Nullable Packed packedReplica;
  private @Nullable PackedTransactions packedOutbox;

  public CompactStore(DownloadCache cache) {
    this.cache = cache;
  }

  /**
   * Returns a new store with this one's replica and cursor, and with no home key or outbox: a
   * tablet that was installed from an image. It takes constant time.
   */
  public CompactStore cloneReplica() {
    DeviceState state = readState();
    CompactStore clone = new CompactStore(cache);
    clone.replica = getReplica();
    clone.discardStagedChunks(
        DeviceState.newBuilder()
            .setWatermark(state.getWatermark())
            .setEpoch(state.getEpoch())
            .setCursor(state.getCursor())
            .addAllScope(state.getScopeList())
            .build());
    return clone;
  }

  /** Returns a new store with this one's replica, state and outbox, as a backup has them. */
  public CompactStore createCopy() {
    CompactStore copy = new CompactStore(cache);
    copy.replica = getReplica();
    copy.stagedChunks.addAll(stagedChunks);
    copy.writeEntries(readState(), readEntries(0, Integer.MAX_VALUE));
    return copy;
  }

  /** Returns the sum of the stored nodes' hashes, in time linear in the number of partitions. */
  long computeDigest() {
    return getReplica().computeDigest();
  }

  @Override
  public @Nullable Node findNode(NodeId id) {
    return getReplica().findNode(id);
  }

  @Override
  public @Nullable Node findChild(NodeId parent, String name) {
    return getReplica().findChild(parent, name);
  }

  @Override
  public List<Node> getChildren(NodeId parent) {
    return getReplica().getChildren(parent);
  }

  @Override
  public DeviceState readState() {
    return outbox.readState();
  }

  @Override
  public List<OutboxEntry> readEntries(long firstSequence, int maxCount) {
    return getOutbox().readEntries(firstSequence, maxCount);
  }

  @Override
  public @Nullable OutboxEntry findEntry(long nonce) {
    return getOutbox().findEntry(nonce);
  }

  @Override
  public void writeEntries(DeviceState state, List<OutboxEntry> entries) {
    getOutbox().writeEntries(state, entries);
  }

  @Override
  public void deleteEntries(List<Long> sequences) {
    getOutbox().deleteEntries(sequences);
  }

  @Override
  public void stageChunks(DeviceState state, List<ByteString> chunks) {
    stagedChunks.addAll(chunks);
    writeEntries(state, List.of());
  }

  @Override
  public void discardStagedChunks(DeviceState state) {
    stagedChunks.clear();
    writeEntries(state, List.of());
  }

  @Override
  public void applyDownload(DeviceState state, List<ByteString> lastChunks, boolean clearsReplica) {
    List<ByteString> chunks = new ArrayList<>(stagedChunks);
    chunks.addAll(lastChunks);
    replica = (clearsReplica ? CompactReplica.EMPTY : getReplica()).applyChunks(chunks, cache);
    packedReplica = null;
    discardStagedChunks(state);
  }

  @Override
  public void close() {}

  /**
   * Compresses the outbox and the small partitions, each until its next use. No device may have the
   * store open, because that would keep the objects.
   */
  public void packContent() {
    if (packedReplica == null) {
      packedReplica = replica.packReplica();
      replica = CompactReplica.EMPTY;
    }
    List<OutboxEntry> entries = readEntries(0, Integer.MAX_VALUE);
    packedOutbox = new PackedTransactions(entries.stream().map(OutboxEntry::transaction).toList());
    outbox.writeEntries(
        readState(),
        entries.stream()
            .map(entry -> replaceTransaction(entry, Transaction.getDefaultInstance()))
            .toList());
  }

  private CompactReplica getReplica() {
    if (packedReplica != null) {
      replica = packedReplica.unpackReplica(cache);
      packedReplica = null;
    }
    return replica;
  }

  private MemoryStore getOutbox() {
    if (packedOutbox != null) {
      Iterator<Transaction> transactions = packedOutbox.unpackTransactions().iterator();
      packedOutbox = null;
      outbox.writeEntries(
          readState(),
          outbox.readEntries(0, Integer.MAX_VALUE).stream()
              .map(entry -> replaceTransaction(entry, transactions.next()))
              .toList());
    }
    return outbox;
  }

  private static OutboxEntry replaceTransaction(OutboxEntry entry, Transaction transaction) {
    return new OutboxEntry(entry.sequence(), transaction, entry.verdict());
  }
}
