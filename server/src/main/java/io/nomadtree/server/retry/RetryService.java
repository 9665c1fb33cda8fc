package io.nomadtree.server.retry;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.proto.RetryRequest;
import io.nomadtree.server.proto.RetryResponse;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.proto.UploadResponse;
import io.nomadtree.server.proto.WaitingEntry;
import io.nomadtree.server.proto.WaitingPage;
import io.nomadtree.server.proto.WaitingWork;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.shard.VerdictCursor;
import io.nomadtree.server.shard.WaitingIndex;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's part in the retries of waiting work. It serves its {@link WaitingIndex}, and
 * asks the root's leader for passes while that is not empty. So the index is the only state that a
 * change of either leader needs, and a shard without waiting work has no timer. Confined to the
 * shard's scheduler.
 */
public final class RetryService {
  private static final int MAX_PAGE_ENTRY_COUNT = 256;
  private static final long MIN_REQUEST_DELAY_MILLIS = 200;
  private static final long MAX_REQUEST_DELAY_MILLIS = 5000;

  /** Bounds the verdicts and feed events of work whose cause of failure keeps changing. */
  private static final int MAX_STORED_RETRY_COUNT = 8;

  private final Leadership leadership;
  private final ShardRouter router;
  private final RetryScheduler scheduler;
  private Scheduler.@Nullable Timer requestTimer;
  private boolean hasUnreportedVerdict;

  public RetryService(Leadership leadership, ShardRouter router, ClusterClock clock) {
    this.leadership = leadership;
    this.router = router;
    scheduler =
        new RetryScheduler(
            leadership,
            leadership.getEnvironment()::getMonotonicMillis,
            () ->
                leadership
                    .getTasks()
                    .monitorRun(
                        "retrying the work that waits after a restore",
                        new RetryPass(leadership, router, clock).run()));
    scheduleRequestIfWaiting();
  }

  /** Recovered work that waits needs a pass, and work that has committed can enable other work. */
  public void observeUpload(UploadRequest request, UploadResponse response) {
    if (leadership.getState().getEpochs().isRestored()
        && !request.hasTrial()
        && response.getBatch().getVerdictsList().stream().anyMatch(Verdict::hasClaim)) {
      leadership.execute(
          () -> {
            if (!hasUnreportedVerdict) {
              hasUnreportedVerdict = true;
              scheduleRequest(MIN_REQUEST_DELAY_MILLIS);
            }
          });
    }
  }

  public CompletableFuture<RetryResponse> handleRequest(RetryRequest request) {
    RetryResponse.Builder response = RetryResponse.newBuilder();
    return switch (request.getKindCase()) {
      case REQUEST_PASS -> {
        scheduler.requestPass(request.getRequestPass());
        yield CompletableFuture.completedFuture(response.build());
      }
      case LIST -> readLatest(() -> response.setPage(listEntries(request.getList())).build());
      case LOAD ->
          readLatest(
              () -> {
                WaitingWork work = loadWork(request.getLoad());
                return (work == null ? response : response.setWork(work)).build();
              });
      case REMOVE -> {
        ShardEntry.Builder entry = ShardEntry.newBuilder();
        ShardState.addDelete(
            entry.getWritesBuilder(), WaitingIndex.getKey(getEpoch(), request.getRemove()));
        yield leadership.append(entry).thenApply(_ -> response.build());
      }
      case KIND_NOT_SET ->
          throw new NomadtreeException(
              ErrorCode.UNSUPPORTED_VERSION, "this node does not know the retry request");
    };
  }

  private void scheduleRequestIfWaiting() {
    if (leadership.getState().getEpochs().isRestored()
        && listEntries(WaitingEntry.getDefaultInstance()).getEntriesCount() > 0) {
      scheduleRequest(MAX_REQUEST_DELAY_MILLIS);
    }
  }

  private void scheduleRequest(long delayMillis) {
    if (requestTimer != null) {
      requestTimer.cancel();
    }
    requestTimer = leadership.schedule(this::requestPass, delayMillis);
  }

  /** A request that is lost only delays the pass until the next one. */
  private void requestPass() {
    RetryRequest.Builder request = RetryRequest.newBuilder().setRequestPass(hasUnreportedVerdict);
    hasUnreportedVerdict = false;
    var _ =
        router.callOwner(NodeId.ROOT.placementKey(), ShardRequest.newBuilder().setRetry(request));
    scheduleRequestIfWaiting();
  }

  private CompletableFuture<RetryResponse> readLatest(Supplier<RetryResponse> read) {
    return leadership
        .confirm()
        .thenApplyAsync(_ -> read.get(), leadership.getEnvironment().getBulkPool());
  }

  private int getEpoch() {
    return leadership.getState().getEpochs().getCurrent();
  }

  private WaitingPage listEntries(WaitingEntry after) {
    return WaitingIndex.listEntries(
        leadership.getState().getStore(), getEpoch(), after, MAX_PAGE_ENTRY_COUNT);
  }

  /** Returns null if the work is resolved, needs a person, or belongs to another shard. */
  private @Nullable WaitingWork loadWork(WaitingEntry entry) {
    KeyValueStore store = leadership.getState().getStore();
    TransactionLocation location =
        Messages.load(TransactionLocation.parser(), store, WaitingIndex.getKey(getEpoch(), entry));
    TransactionStore transactions = new TransactionStore(store);
    List<StoredTransaction> chunk =
        location == null
            ? List.of()
            : transactions.loadTransactions(location.toBuilder().clearIndex().build());
    if (location == null || chunk.isEmpty()) {
      return null;
    }
    StoredTransaction stored = chunk.get(location.getIndex());
    Transaction attempt = TransactionStore.parseTransaction(stored);
    if (!leadership.getRange().contains(attempt.getId().getHomeKey())
        || Placeholders.isPlaceholder(attempt)
        || transactions.loadResolution(Resolutions.getFirstAttempt(attempt)) != null) {
      return null;
    }
    List<Verdict> retries = listFailedRetries(attempt, stored.getVerdict());
    if (retries.stream().anyMatch(retry -> retry.getConflictingIndexesCount() > 0)) {
      return null;
    }
    // The transactions of a chunk have the same grants, and only the first few store them.
    ByteString grants =
        chunk.stream()
            .filter(StoredTransaction::hasGrants)
            .map(StoredTransaction::getGrants)
            .findFirst()
            .orElse(ByteString.EMPTY);
    WaitingWork.Builder work =
        WaitingWork.newBuilder().setTransaction(attempt).setAuthor(stored.getAuthor());
    if (retries.isEmpty()) {
      int resolveCount = attempt.hasFirstAttempt() ? 0 : 1;
      work.setLastCause(
          Trials.describeCause(stored.getVerdict())
              .setOperationIndex(stored.getVerdict().getOperationIndex() + resolveCount));
    } else if (retries.size() < MAX_STORED_RETRY_COUNT) {
      work.setLastCause(Trials.describeCause(retries.getLast()));
    }
    return work.setGrants(grants).build();
  }

  /** Returns the first verdicts that have inherited the stamp of {@code waiting}, oldest first. */
  private List<Verdict> listFailedRetries(Transaction attempt, Verdict waiting) {
    byte[] prefix =
        ShardKeys.TransactionIndex.FAILED_RETRIES.getPrefix(
            TransactionIds.format(Resolutions.getFirstAttempt(attempt)));
    List<Verdict> verdicts = new ArrayList<>();
    try (var cursor =
        new VerdictCursor(leadership.getState().getStore(), prefix, waiting.getTimestamp())) {
      for (StoredTransaction retry;
          verdicts.size() < MAX_STORED_RETRY_COUNT && (retry = cursor.readNext()) != null; ) {
        if (retry.getVerdict().getStamp().equals(waiting.getStamp())) {
          verdicts.add(retry.getVerdict());
        }
      }
    }
    return verdicts;
  }
}
