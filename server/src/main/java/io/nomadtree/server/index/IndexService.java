package io.nomadtree.server.index;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.download.ScanService;
import io.nomadtree.server.indexstore.IndexKeys;
import io.nomadtree.server.proto.CandidateCheck;
import io.nomadtree.server.proto.CandidatePage;
import io.nomadtree.server.proto.CandidateScan;
import io.nomadtree.server.proto.CheckedCandidates;
import io.nomadtree.server.proto.IndexCatalog;
import io.nomadtree.server.proto.IndexRequest;
import io.nomadtree.server.proto.IndexResponse;
import io.nomadtree.server.proto.IndexedField;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A shard leader's part of the server indexes. Confined to the shard's scheduler. */
public final class IndexService {
  private static final long RETRY_DELAY_MILLIS = 500;

  private final Leadership leadership;
  private final ReadGate gate;
  private final ShardRouter router;
  private final BooleanSupplier awaitsRestore;
  private final IndexMaintainer maintainer;

  public IndexService(
      Leadership leadership, ReadGate gate, ShardRouter router, BooleanSupplier awaitsRestore) {
    this.leadership = leadership;
    this.gate = gate;
    this.router = router;
    this.awaitsRestore = awaitsRestore;
    maintainer = new IndexMaintainer(leadership, gate);
    if (leadership.getRange().contains(NodeId.ROOT.placementKey())) {
      publishCatalog();
    }
  }

  public CompletableFuture<IndexResponse> handleRequest(IndexRequest request) {
    if (!request.getSubject().isEmpty() && leadership.getState().isRevoked(request.getSubject())) {
      return CompletableFuture.failedFuture(ScanService.createRevokedError(request.getSubject()));
    }
    IndexResponse.Builder response = IndexResponse.newBuilder();
    CompletableFuture<IndexResponse.Builder> result =
        switch (request.getKindCase()) {
          case READ_CATALOG ->
              leadership.confirm().thenApply(_ -> response.setCatalog(loadCatalog()));
          case REPLACE_CATALOG ->
              maintainer
                  .enqueueTask(() -> replaceCatalog(request.getReplaceCatalog()))
                  .thenApply(response::setCatalog);
          case INSTALL_CATALOG ->
              maintainer
                  .installCatalog(request.getInstallCatalog())
                  .thenApply(_ -> response.setState(maintainer.getIndexes()));
          case READ_STATE ->
              leadership.confirm().thenApply(_ -> response.setState(maintainer.getIndexes()));
          case SCAN -> scanEntries(request.getScan()).thenApply(response::setCandidates);
          case CHECK -> checkCandidates(request.getCheck()).thenApply(response::setChecked);
          case LEASE -> gate.requireLease(request.getLease()).thenApply(_ -> response);
          case KIND_NOT_SET ->
              throw new NomadtreeException(
                  ErrorCode.UNSUPPORTED_VERSION, "this node does not know the index request");
        };
    return result.thenApply(IndexResponse.Builder::build);
  }

  /**
   * Deletes the entries of the values that the fields accepted by {@code isErased} had up to {@code
   * through}. Call it once the tree no longer has those values. It scans all entries of the shard,
   * and calls {@code isErased} on the bulk pool.
   */
  public CompletableFuture<Void> eraseEntries(BiPredicate<NodeId, String> isErased, long through) {
    return maintainer.eraseEntries(ByteString.EMPTY, isErased, through);
  }

  private IndexCatalog loadCatalog() {
    return Objects.requireNonNullElse(
        Messages.load(
            IndexCatalog.parser(),
            leadership.getState().getStore(),
            KeySpace.INDEX_CATALOG.getPrefix()),
        IndexCatalog.getDefaultInstance());
  }

  private CompletableFuture<IndexCatalog> replaceCatalog(IndexCatalog catalog) {
    if (catalog.getVersion() != loadCatalog().getVersion() + 1) {
      return leadership.confirm().thenApply(_ -> loadCatalog());
    }
    ShardEntry.Builder entry = ShardEntry.newBuilder();
    ShardState.addPut(entry.getWritesBuilder(), KeySpace.INDEX_CATALOG.getPrefix(), catalog);
    return leadership
        .append(entry)
        .thenApply(
            _ -> {
              leadership.execute(this::publishCatalog);
              return catalog;
            });
  }

  /** Each leader of the root's shard repeats this, so a restored cluster builds its indexes too. */
  private void publishCatalog() {
    if (awaitsRestore.getAsBoolean()) {
      leadership.schedule(this::publishCatalog, RETRY_DELAY_MILLIS);
      return;
    }
    IndexCatalog catalog = loadCatalog();
    if (catalog.getVersion() > 0) {
      IndexRequest.Builder request = IndexRequest.newBuilder().setInstallCatalog(catalog);
      Futures.onComplete(
          leadership
              .getTasks()
              .monitorRun(
                  "publishing the catalog of indexes",
                  router.callAll(ShardRequest.newBuilder().setIndex(request))),
          leadership,
          _ -> {},
          _ -> leadership.schedule(this::publishCatalog, RETRY_DELAY_MILLIS));
    }
  }

  private CompletableFuture<CandidatePage> scanEntries(CandidateScan scan) {
    long timestamp = scan.getQuery().getTimestamp();
    checkComplete(scan);
    return maintainer
        .awaitEntries(timestamp)
        .thenCompose(_ -> readAt(timestamp, reader -> reader.scanEntries(scan)))
        .thenApplyAsync(
            page -> {
              // The index can have been dropped meanwhile.
              checkComplete(scan);
              return page;
            },
            leadership);
  }

  private void checkComplete(CandidateScan scan) {
    IndexedField field = EntryUpdates.findField(maintainer.getIndexes(), scan.getFieldId());
    String name = scan.getQuery().getIndex();
    boolean isCovered = field != null && field.getCompleteFrom() <= scan.getQuery().getTimestamp();
    if (field == null || !field.hasCompleteFrom() || (!isCovered && scan.getIsLatest())) {
      throw Futures.createUnavailable(
          "index \"%s\" is being built on shard %d".formatted(name, leadership.getShardId()));
    }
    if (!isCovered) {
      throw new NomadtreeException(
          ErrorCode.HISTORY_PRUNED,
          "timestamp %s is before the end of the build of index \"%s\", at %s"
              .formatted(
                  Timestamps.format(scan.getQuery().getTimestamp()),
                  name,
                  Timestamps.format(field.getCompleteFrom())));
    }
  }

  private CompletableFuture<CheckedCandidates> checkCandidates(CandidateCheck check) {
    long timestamp = check.getQuery().getTimestamp();
    long[] partitions =
        check.getCandidatesList().stream()
            .mapToLong(
                candidate ->
                    IndexKeys.getNode(candidate.getPosition().toByteArray()).placementKey())
            .toArray();
    List<ByteString> staleKeys = new ArrayList<>();
    return gate.admit(timestamp, partitions)
        .thenCompose(
            _ -> readAt(timestamp, reader -> reader.checkCandidates(check, staleKeys::add)))
        .thenApplyAsync(
            checked -> {
              maintainer.reportStaleEntries(staleKeys);
              return checked;
            },
            leadership);
  }

  private <T> CompletableFuture<T> readAt(long timestamp, Function<CandidateReader, T> read) {
    CandidateReader reader = new CandidateReader(leadership.getState(), leadership.getRange());
    return CompletableFuture.supplyAsync(
        () -> {
          T result = read.apply(reader);
          leadership.getState().checkRetained(timestamp);
          return result;
        },
        leadership.getEnvironment().getBulkPool());
  }
}
