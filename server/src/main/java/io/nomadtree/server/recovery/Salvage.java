package io.nomadtree.server.recovery;

import com.google.protobuf.ByteString;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.proto.ReadReplica;
import io.nomadtree.server.proto.ReplicaSummary;
import io.nomadtree.server.proto.SalvageRequest;
import io.nomadtree.server.proto.SalvageResponse;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.shard.TransactionStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Reads a backup and its tail from the replicas that have survived the loss of a majority. The
 * backup is one snapshot of all shards, so it holds no transaction in part. The tail has the later
 * verdicts, for a {@link TailReplayer}. The methods block, and are thread-safe.
 */
public record Salvage(NodeClient client, List<Integer> nodeIds) {
  /** Sends a request to one node. */
  public interface NodeClient {
    SalvageResponse call(int nodeId, SalvageRequest.Builder request) throws IOException;
  }

  /** Takes the pages or chunks that are read. */
  public interface Sink<T> {
    void accept(T item) throws IOException;
  }

  /** Returns what {@link #haltNodes} would return now, and changes nothing. */
  public SalvagePlan previewPlan() throws IOException {
    return createPlan(SalvageRequest.newBuilder().setDescribe(true));
  }

  /** Halts the nodes for good. Only the result of this method can be read. */
  public SalvagePlan haltNodes() throws IOException {
    return createPlan(SalvageRequest.newBuilder().setHalt(true));
  }

  private SalvagePlan createPlan(SalvageRequest.Builder request) throws IOException {
    List<SalvageResponse> descriptions = new ArrayList<>();
    for (int nodeId : nodeIds) {
      descriptions.add(client.call(nodeId, request.setFormatVersion(BackupFormat.VERSION)));
    }
    return SalvagePlan.create(descriptions);
  }

  /** Reads the compressed pages of the snapshot at {@code cut} from one source. */
  public void readSnapshot(SalvagePlan.Source source, long cut, Sink<ByteString> sink)
      throws IOException {
    if (source.replica() == null) {
      return;
    }
    for (BackupSection section :
        List.of(BackupSection.DEVICES, BackupSection.TREE, BackupSection.TRANSACTIONS)) {
      readSection(source, ReadBackupPage.newBuilder().setSection(section).setTimestamp(cut), sink);
    }
  }

  /**
   * Reads the revocations, token endings and rules of all sources, because any one can be old.
   *
   * @param includesRootState whether to read the state that only the root's shard has
   */
  public void readSettings(SalvagePlan plan, boolean includesRootState, Sink<ByteString> sink)
      throws IOException {
    for (SalvagePlan.Source source : plan.sources()) {
      if (source.replica() != null) {
        // A split leaves an old copy of the root's state on the new shard.
        boolean keepsAll = includesRootState && source.range().firstKey() == 0;
        readSection(
            source,
            ReadBackupPage.newBuilder().setSection(BackupSection.SETTINGS),
            page -> sink.accept(keepsAll ? page : removeRootState(page)));
      }
    }
  }

  private static ByteString removeRootState(ByteString compressedPage) {
    return BackupFormat.encodePage(
        BackupFormat.decodePage(compressedPage).getRecordsList().stream()
            .filter(record -> !record.hasPlacementKey())
            .toList());
  }

  private void readSection(
      SalvagePlan.Source source, ReadBackupPage.Builder page, Sink<ByteString> sink)
      throws IOException {
    do {
      SalvageResponse response = read(source, ReadReplica.newBuilder().setBackupPage(page));
      if (!response.getPage().isEmpty()) {
        sink.accept(response.getPage());
      }
      page.setPosition(response.getNextPosition());
    } while (!page.getPosition().isEmpty());
  }

  /** Reads the chunks with a verdict above {@code cut}, in the order of their last verdicts. */
  public void readTail(SalvagePlan plan, long cut, Sink<StoredChunk> sink) throws IOException {
    List<ChunkStream> streams = new ArrayList<>();
    for (SalvagePlan.Source source : plan.sources()) {
      if (source.replica() != null) {
        streams.add(new ChunkStream(source, ReadReplica.newBuilder().setChunksAfter(cut)));
        streams.add(new ChunkStream(source, ReadReplica.newBuilder().setUnappliedChunks(true)));
      }
    }
    Queue<ChunkStream> queue =
        new PriorityQueue<>(
            Comparator.comparingLong(
                stream -> TransactionStore.getTimestamp(stream.chunks.element())));
    streams.stream().filter(stream -> !stream.chunks.isEmpty()).forEach(queue::add);
    while (!queue.isEmpty()) {
      ChunkStream stream = queue.remove();
      sink.accept(stream.chunks.remove());
      stream.fillBuffer();
      if (!stream.chunks.isEmpty()) {
        queue.add(stream);
      }
    }
  }

  private SalvageResponse read(SalvagePlan.Source source, ReadReplica.Builder request)
      throws IOException {
    ReplicaSummary replica = Objects.requireNonNull(source.replica());
    request
        .setShardId(replica.getShardId())
        .setAppliedIndex(replica.getAppliedIndex())
        .setFirstKey(source.range().firstKey())
        .setLastKey(source.range().lastKey());
    return client.call(
        replica.getNodeId(),
        SalvageRequest.newBuilder().setFormatVersion(BackupFormat.VERSION).setRead(request));
  }

  private final class ChunkStream {
    final SalvagePlan.Source source;
    final ReadReplica.Builder request;
    final Deque<StoredChunk> chunks = new ArrayDeque<>();
    boolean hasMore = true;

    ChunkStream(SalvagePlan.Source source, ReadReplica.Builder request) throws IOException {
      this.source = source;
      this.request = request;
      fillBuffer();
    }

    /** Leaves {@link #chunks} empty only at the end. */
    void fillBuffer() throws IOException {
      while (chunks.isEmpty() && hasMore) {
        SalvageResponse page = read(source, request);
        chunks.addAll(page.getChunksList());
        hasMore = page.getNextChunksAfter() != 0;
        request.setChunksAfter(page.getNextChunksAfter());
      }
    }
  }
}
