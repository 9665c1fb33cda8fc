package io.nomadtree.simulator.store;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import java.util.ArrayList;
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
    clone.replica = replica;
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
    copy.replica = replica;
    copy.stagedChunks.addAll(stagedChunks);
    copy.writeEntries(readState(), readEntries(0, Integer.MAX_VALUE));
    return copy;
  }

  /** Returns the sum of the stored nodes' hashes, in time linear in the number of partitions. */
  long computeDigest() {
    return replica.computeDigest();
  }

  @Override
  public @Nullable Node findNode(NodeId id) {
    return replica.findNode(id);
  }

  @Override
  public @Nullable Node findChild(NodeId parent, String name) {
    return replica.findChild(parent, name);
  }

  @Override
  public List<Node> getChildren(NodeId parent) {
    return replica.getChildren(parent);
  }

  @Override
  public DeviceState readState() {
    return outbox.readState();
  }

  @Override
  public List<OutboxEntry> readEntries(long firstSequence, int maxCount) {
    return outbox.readEntries(firstSequence, maxCount);
  }

  @Override
  public @Nullable OutboxEntry findEntry(long nonce) {
    return outbox.findEntry(nonce);
  }

  @Override
  public void writeEntries(DeviceState state, List<OutboxEntry> entries) {
    outbox.writeEntries(state, entries);
  }

  @Override
  public void deleteEntries(List<Long> sequences) {
    outbox.deleteEntries(sequences);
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
    replica = (clearsReplica ? CompactReplica.EMPTY : replica).applyChunks(chunks, cache);
    discardStagedChunks(state);
  }

  @Override
  public void close() {}
}
