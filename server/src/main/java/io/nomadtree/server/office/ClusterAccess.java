package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.download.LatestRead;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.FeedQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionIdList;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.MissingShards;
import io.nomadtree.server.runtime.Cancellation;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.sync.NodeService;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Blocking access to the cluster for one back-office request, which runs on a virtual thread.
 * Failures are {@link NomadtreeException}s. Thread-safe.
 *
 * @param memoryReserver see {@link io.nomadtree.server.api.JsonEndpoint.Handler}
 * @param cancellation every call to the cluster takes {@link #reads} or {@link #service}, which
 *     throw once the request is cancelled
 * @param missingShards applies to paths, to transactions that are read by ID, and to {@link
 *     InspectionCalls#foldAll}
 */
record ClusterAccess(
    NodeService service,
    ReadServices reads,
    OfficeRuntime runtime,
    Principal principal,
    LongConsumer memoryReserver,
    Cancellation cancellation,
    MissingShards missingShards) {
  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw Futures.toError(e);
    }
  }

  @Override
  public NodeService service() {
    cancellation.checkNotCancelled();
    return service;
  }

  @Override
  public ReadServices reads() {
    cancellation.checkNotCancelled();
    return reads;
  }

  InspectionCalls getCalls() {
    return new InspectionCalls(this);
  }

  PathLookup getPaths() {
    return new PathLookup(this);
  }

  OfficeUploads getUploads() {
    return new OfficeUploads(this);
  }

  /** Returns the key that the request has, or else a random one. */
  String getIdempotencyKey(Arguments request) {
    return request.getText(
        "idempotencyKey",
        new UUID(runtime.random().nextLong(), runtime.random().nextLong()).toString());
  }

  ClusterAccess withPrincipal(Principal other) {
    return new ClusterAccess(
        service, reads, runtime, other, memoryReserver, cancellation, missingShards);
  }

  /** Returns an access for each of {@code count} threads. Their reservations of heap add up. */
  List<ClusterAccess> splitForThreads(int count) {
    long[] reservedBytes = new long[count];
    List<ClusterAccess> accesses = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int threadIndex = index;
      LongConsumer reserver =
          byteCount -> {
            synchronized (reservedBytes) {
              reservedBytes[threadIndex] = Math.max(reservedBytes[threadIndex], byteCount);
              memoryReserver.accept(Arrays.stream(reservedBytes).sum());
            }
          };
      accesses.add(
          new ClusterAccess(
              service, reads, runtime, principal, reserver, cancellation, missingShards));
    }
    return accesses;
  }

  /**
   * Returns the access for a listing, which leaves out unavailable shards if the request says so.
   */
  ClusterAccess forListing(Arguments request) {
    return new ClusterAccess(
        service,
        reads,
        runtime,
        principal,
        memoryReserver,
        cancellation,
        new MissingShards(request.getFlag("partial")));
  }

  /** Adds {@code missingShards} to the reply of a listing that may lack some. */
  ObjectNode addMissingShards(ObjectNode reply) {
    if (missingShards.isAllowed()) {
      missingShards.listShardIds().forEach(reply.putArray("missingShards")::add);
    }
    return reply;
  }

  /** Runs {@code read}, which has no side effect, as a {@link LatestRead}. */
  <T> T readLatest(BiFunction<ClusterAccess, LatestRead.Attempt, T> read) {
    return await(
        LatestRead.run(
            reads(),
            attempt -> {
              ClusterAccess observed =
                  new ClusterAccess(
                      service,
                      attempt.getServices(),
                      runtime,
                      principal,
                      memoryReserver,
                      cancellation,
                      missingShards);
              return CompletableFuture.supplyAsync(
                  () -> read.apply(observed, attempt), runtime.executor());
            }));
  }

  /** Reserves heap for a reply that holds so many bytes of messages, and characters, in all. */
  void reserveReplyMemory(long encodedBytes, long charCount) {
    memoryReserver.accept(
        MemoryBudget.estimateParsedBytes(encodedBytes) + Character.BYTES * charCount);
  }

  Epochs getEpochs() {
    return await(reads().clock().getEpochs());
  }

  int getEpoch() {
    return getEpochs().getCurrent();
  }

  /** Returns a timestamp that covers every acknowledged commit. */
  long getLatestTimestamp() {
    return await(reads().clock().probeAll());
  }

  /** Returns the timestamp under {@code key}, or else the latest one. */
  long getTimestamp(Arguments request, String key) {
    OptionalLong timestamp = findTimestamp(request, key);
    return timestamp.isPresent()
        ? await(reads().clock().requirePast(timestamp.getAsLong(), request.getEpoch()))
        : getLatestTimestamp();
  }

  /** Returns the timestamp under {@code key}, which can be in the future, unless it is latest. */
  OptionalLong findTimestamp(Arguments request, String key) {
    return request.findTimestamp(key, millis -> await(reads().clock().resolveInstant(millis)));
  }

  /** Returns the date of {@code timestamp} in ISO 8601, or null for 0. */
  @Nullable String formatTime(long timestamp) {
    return timestamp == 0
        ? null
        : Instant.ofEpochMilli(reads.clock().getTime().getDateMillis(timestamp)).toString();
  }

  /** Returns the timestamp above which every shard has its events. */
  long readFeedHorizon() {
    FeedQuery.Builder query =
        FeedQuery.newBuilder().setThrough(getLatestTimestamp()).setListsKeys(true);
    return getCalls().callAll(InspectionRequest.newBuilder().setFeed(query)).stream()
        .mapToLong(response -> response.getFeed().getAfter())
        .max()
        .orElseThrow();
  }

  long checkPast(long timestamp) {
    return await(reads().clock().requirePast(timestamp));
  }

  /** Keeps the history above {@code timestamp} for a next page, by a lease on the node's shard. */
  void leaseTimestamp(NodeId node, long timestamp) {
    // An empty comparison leases its start.
    ComparisonQuery.Builder query =
        ComparisonQuery.newBuilder().setFrom(timestamp).setTo(timestamp);
    getCalls().callOwner(node.placementKey(), InspectionRequest.newBuilder().setComparison(query));
  }

  void checkAdministrator() {
    if (!principal.isAdministrator()) {
      throw new NomadtreeException(
          ErrorCode.NOT_AUTHORIZED, "the request needs the administrator role");
    }
  }

  void checkSupportOrAdministrator() {
    principal.checkSupportOrAdministrator();
  }

  /**
   * Returns null if the transaction has no verdict. It reserves the heap to parse it. Checks no
   * grants.
   */
  @Nullable StoredTransaction findTransaction(TransactionId id) {
    StoredTransaction stored = readTransaction(id, Function.identity()).orElse(null);
    reserveReplyMemory(stored == null ? 0 : stored.getSerializedSize(), 0);
    return stored;
  }

  /** Returns the transaction that this request has uploaded, for which it has the heap. */
  StoredTransaction loadUploadedTransaction(TransactionId id) {
    return readTransaction(id, Function.identity()).orElseThrow();
  }

  /**
   * Applies {@code reader} while the node's budget covers the parsed transaction. Returns empty if
   * that has no verdict. Checks no grants.
   */
  <T> Optional<T> readTransaction(TransactionId id, Function<StoredTransaction, T> reader) {
    return getCalls()
        .readOwner(
            id.getHomeKey(),
            InspectionRequest.newBuilder().setTransaction(id),
            response ->
                response.hasTransaction()
                    ? Optional.of(reader.apply(response.getTransaction()))
                    : Optional.empty());
  }

  /** Returns the first attempt of each of {@code ids}, which is itself unless it is a retry. */
  Map<TransactionId, TransactionId> findFirstAttempts(Collection<TransactionId> ids) {
    return getCalls()
        .callOwners(
            ids,
            id -> new NodeId(id.getHomeKey(), 0, 0),
            shardIds ->
                InspectionRequest.newBuilder()
                    .setFirstAttempts(TransactionIdList.newBuilder().addAllIds(shardIds)),
            response -> response.getFirstAttempts().getIdsList());
  }

  ClusterVersion getClusterVersion() {
    return reads().router().getClusterVersion();
  }

  void sleep(long millis) {
    await(Futures.delay(reads().router().getScheduler(), millis));
  }
}
