package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.download.LatestRead;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.download.SnapshotRead;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.proto.ChildQuery;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.FeedQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionIdList;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.MissingShards;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.sync.NodeService;
import io.nomadtree.server.sync.SyncInput;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Blocking access to the cluster for one back-office request, which runs on a virtual thread.
 * Failures are {@link NomadtreeException}s. Thread-safe.
 *
 * @param executor runs the continuations of long reads, off the pools of the sync path
 * @param memoryReserver see {@link io.nomadtree.server.api.JsonEndpoint.Handler}
 * @param missingShards applies to paths, to transactions that are read by ID, and to {@link
 *     #foldAll}
 */
record ClusterAccess(
    NodeService service,
    ReadServices reads,
    Executor executor,
    Principal principal,
    LongConsumer memoryReserver,
    MissingShards missingShards) {
  /** Of the answers to one round of comparisons, besides the last answer. */
  private static final int MAX_COMPARISON_BYTES = 4 << 20;

  private static final int USUAL_CHANGE_BYTES = 512;

  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw Futures.toError(e);
    }
  }

  ClusterAccess withPrincipal(Principal other) {
    return new ClusterAccess(service, reads, executor, other, memoryReserver, missingShards);
  }

  /**
   * Returns the access for a listing, which leaves out unavailable shards if the request says so.
   */
  ClusterAccess forListing(Arguments request) {
    return new ClusterAccess(
        service,
        reads,
        executor,
        principal,
        memoryReserver,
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
            reads,
            attempt -> {
              ClusterAccess observed =
                  new ClusterAccess(
                      service,
                      attempt.getServices(),
                      executor,
                      principal,
                      memoryReserver,
                      missingShards);
              return CompletableFuture.supplyAsync(() -> read.apply(observed, attempt), executor);
            }));
  }

  /** Reserves heap for a reply that holds so many bytes of messages, and characters, in all. */
  void reserveReplyMemory(long encodedBytes, long charCount) {
    memoryReserver.accept(
        MemoryBudget.estimateParsedBytes(encodedBytes) + Character.BYTES * charCount);
  }

  Epochs getEpochs() {
    return await(reads.clock().getEpochs());
  }

  int getEpoch() {
    return getEpochs().getCurrent();
  }

  /** Returns a timestamp that covers every acknowledged commit. */
  long getLatestTimestamp() {
    return await(reads.clock().probeAll());
  }

  /** Returns the timestamp under {@code key}, or else the latest one. */
  long getTimestamp(Arguments request, String key) {
    OptionalLong timestamp = findTimestamp(request, key);
    return timestamp.isPresent()
        ? await(reads.clock().requirePast(timestamp.getAsLong(), request.getEpoch()))
        : getLatestTimestamp();
  }

  /** Returns the timestamp under {@code key}, which can be in the future, unless it is latest. */
  OptionalLong findTimestamp(Arguments request, String key) {
    return request.findTimestamp(key, millis -> await(reads.clock().resolveInstant(millis)));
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
    return callAll(InspectionRequest.newBuilder().setFeed(query)).stream()
        .mapToLong(response -> response.getFeed().getAfter())
        .max()
        .orElseThrow();
  }

  long checkPast(long timestamp) {
    return await(reads.clock().requirePast(timestamp));
  }

  /** Keeps the history above {@code timestamp} for a next page, by a lease on the node's shard. */
  void leaseTimestamp(NodeId node, long timestamp) {
    // An empty comparison leases its start.
    ComparisonQuery.Builder query =
        ComparisonQuery.newBuilder().setFrom(timestamp).setTo(timestamp);
    callOwner(node.placementKey(), InspectionRequest.newBuilder().setComparison(query));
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

  /** Returns a test of whether the token may read the node at a list of names. */
  Predicate<List<String>> getReadGrants() {
    Grants grants = Grants.of(principal);
    return names -> grants.getDescendant(names).allows(Grants.Right.READ);
  }

  /** Returns the names of {@code path}, or throws if the token may not read it. */
  List<String> checkReadable(String path) {
    List<String> names = Grants.of(principal).parseReadablePath(path);
    if (!getReadGrants().test(names)) {
      throw createNoGrant(path);
    }
    return names;
  }

  static NomadtreeException createNoGrant(String node) {
    return new NomadtreeException(
        ErrorCode.NOT_AUTHORIZED, "the token has no read grant on " + node);
  }

  /** Parses a node ID, or resolves a readable path at {@code timestamp}. */
  NodeId resolveNode(String node, long timestamp) {
    return node.startsWith("/")
        ? await(
                SnapshotRead.resolvePath(
                    reads.router(), NodeId.ROOT, checkReadable(node), timestamp))
            .orElseThrow(() -> createNoPath(node))
        : NodeId.parse(node);
  }

  /**
   * As {@link #resolveNode}. If no node has the path at {@code timestamp}, each name leads to the
   * child that had it last, which can have ended or moved.
   */
  NodeId resolveLastHolder(String node, long timestamp) {
    try {
      return resolveNode(node, timestamp);
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
    NodeId holder = NodeId.ROOT;
    for (String name : checkReadable(node)) {
      holder = findLastHolder(holder, name, timestamp);
      if (holder == null) {
        throw createNoPath(node);
      }
    }
    return holder;
  }

  /** Returns the child that has {@code name} or had it last, or null. Checks no grants. */
  @Nullable NodeId findLastHolder(NodeId parent, String name, long timestamp) {
    ChildQuery.Builder query =
        ChildQuery.newBuilder()
            .addParents(parent.toBytes())
            .addNames(name)
            .setTimestamp(timestamp)
            .setIncludesFormerChildren(true);
    ByteString child =
        callOwner(parent.placementKey(), InspectionRequest.newBuilder().setChildren(query))
            .getChildren()
            .getChildren(0);
    return child.isEmpty() ? null : NodeId.of(child);
  }

  static NomadtreeException createNoPath(String path) {
    return new NomadtreeException(ErrorCode.NOT_FOUND, "path " + path + " does not exist");
  }

  /** Checks no grants. */
  NodePositions loadPositions(Collection<NodeId> nodes, long timestamp) {
    return await(NodePositions.load(reads.router(), missingShards, nodes, timestamp, executor));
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
    return readOwner(
        id.getHomeKey(),
        InspectionRequest.newBuilder().setTransaction(id),
        response ->
            response.hasTransaction()
                ? Optional.of(reader.apply(response.getTransaction()))
                : Optional.empty());
  }

  /** Returns the first attempt of each of {@code ids}, which is itself unless it is a retry. */
  Map<TransactionId, TransactionId> findFirstAttempts(Collection<TransactionId> ids) {
    return callOwners(
        ids,
        id -> new NodeId(id.getHomeKey(), 0, 0),
        shardIds ->
            InspectionRequest.newBuilder()
                .setFirstAttempts(TransactionIdList.newBuilder().addAllIds(shardIds)),
        response -> response.getFirstAttempts().getIdsList());
  }

  /** For a request without side effects, whose response can be large. */
  <T> T readOwner(
      long placementKey,
      InspectionRequest.Builder request,
      Function<InspectionResponse, T> reader) {
    return await(
        reads.runBudgeted(
            calls ->
                calls
                    .withMissingShards(missingShards)
                    .callOwner(
                        placementKey, wrapRequest(request), BudgetedCalls.USUAL_RESPONSE_BYTES)
                    .thenApplyAsync(response -> reader.apply(response.getInspection()), executor)));
  }

  /**
   * Folds the response of each shard into the result of {@code createResult}. The request has no
   * side effects, and its responses can be large.
   */
  <T> T foldAll(
      InspectionRequest.Builder request,
      Supplier<T> createResult,
      BiConsumer<T, InspectionResponse> accumulator) {
    return readShards(
        (calls, shardMap) -> {
          T result = createResult.get();
          return calls
              .withMissingShards(missingShards)
              .foldResponses(
                  shardMap.shards(),
                  wrapRequest(request),
                  BudgetedCalls.USUAL_RESPONSE_BYTES,
                  response -> accumulator.accept(result, response.getInspection()))
              .thenApply(_ -> result);
        });
  }

  /** Runs {@code read} within the node's budget, and again if a shard has split meanwhile. */
  <T> T readShards(BiFunction<BudgetedCalls, ShardMap, CompletableFuture<T>> read) {
    return await(
        reads.runBudgeted(calls -> reads.router().route(shardMap -> read.apply(calls, shardMap))));
  }

  /**
   * Compares each of {@code nodes}, which is not empty, on its shard. If they are large it leaves
   * some out, but never the first.
   */
  Map<NodeId, NodeChange> compareNodes(
      List<NodeId> nodes, Function<List<NodeId>, ComparisonQuery.Builder> createQuery) {
    return readShards(
        (calls, shardMap) -> {
          Map<ShardMap.Shard, List<NodeId>> nodesByShard =
              nodes.stream()
                  .collect(
                      Collectors.groupingBy(
                          node -> shardMap.getOwner(node.placementKey()),
                          LinkedHashMap::new,
                          Collectors.toList()));
          List<List<NodeId>> groups = List.copyOf(nodesByShard.values());
          List<BudgetedCalls.Call> comparisons = new ArrayList<>();
          nodesByShard.forEach(
              (shard, group) ->
                  comparisons.add(
                      new BudgetedCalls.Call(
                          shard,
                          wrapRequest(
                              InspectionRequest.newBuilder()
                                  .setComparison(createQuery.apply(group))),
                          USUAL_CHANGE_BYTES * (group.size() + 4L))));
          return calls
              .callPrefix(comparisons, MAX_COMPARISON_BYTES)
              .thenApply(
                  responses -> {
                    Map<NodeId, NodeChange> changesByNode = new HashMap<>();
                    for (int i = 0; i < responses.size(); i++) {
                      putResults(
                          groups.get(i),
                          responses.get(i).getInspection().getNodeChanges().getChangesList(),
                          changesByNode);
                    }
                    return changesByNode;
                  });
        });
  }

  private static <T, R> void putResults(List<T> items, List<R> results, Map<T, R> resultsByItem) {
    for (int i = 0; i < results.size(); i++) {
      resultsByItem.put(items.get(i), results.get(i));
    }
  }

  /** For a small response. */
  InspectionResponse callOwner(long placementKey, InspectionRequest.Builder request) {
    return await(reads.router().callOwner(placementKey, wrapRequest(request))).getInspection();
  }

  /** For small responses. */
  List<InspectionResponse> callAll(InspectionRequest.Builder request) {
    return await(reads.router().callAll(wrapRequest(request))).stream()
        .map(ShardResponse::getInspection)
        .toList();
  }

  /**
   * Sends one request to each shard that has some of {@code items}, and returns the result of each
   * item, which must be small.
   */
  <T, R> Map<T, R> callOwners(
      Collection<T> items,
      Function<T, NodeId> getNode,
      Function<List<T>, InspectionRequest.Builder> createRequest,
      Function<InspectionResponse, List<R>> getResults) {
    Map<T, R> resultsByItem = new ConcurrentHashMap<>();
    BiFunction<ShardMap.Shard, List<T>, CompletableFuture<Void>> call =
        (shard, shardItems) ->
            reads
                .router()
                .call(shard, wrapRequest(createRequest.apply(shardItems)))
                .thenAccept(
                    response ->
                        putResults(
                            shardItems, getResults.apply(response.getInspection()), resultsByItem));
    await(
        reads
            .router()
            .route(
                shardMap ->
                    Futures.collect(
                        items.stream()
                            .collect(
                                Collectors.groupingBy(
                                    item -> shardMap.getOwner(getNode.apply(item).placementKey())))
                            .entrySet()
                            .stream()
                            .map(group -> call.apply(group.getKey(), group.getValue()))
                            .toList())));
    return resultsByItem;
  }

  ShardRequest.Builder wrapRequest(InspectionRequest.Builder request) {
    return ShardRequest.newBuilder().setInspection(request.setSubject(principal.subject()));
  }

  /**
   * Waits until every participant has applied {@code stored}, which the caller has uploaded. The
   * verdict is stored before that, and the reply to another upload waits for them.
   */
  void waitUntilApplied(StoredTransaction stored) {
    Transaction transaction = TransactionStore.parseTransaction(stored);
    if (stored.getVerdict().getStatus() == VerdictStatus.COMMITTED
        && stored.getContentHash().isEmpty()
        && transaction.getOmission() != Omission.FORCED_REJOIN) {
      uploadTransactions(List.of(transaction));
    }
  }

  /** Uploads a queue of one store without leaving a pin, and returns its verdicts. */
  List<Verdict> uploadTransactions(List<Transaction> transactions) {
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(transactions.getFirst().getId().getHomeKey())
            .setSkipDownload(true)
            .build();
    List<SyncInput.SerializedTransaction> serialized =
        transactions.stream()
            .map(
                transaction ->
                    new SyncInput.SerializedTransaction(
                        transaction.toByteString(),
                        transaction.getBase(),
                        transaction.getOperationsCount()))
            .toList();
    Queue<Verdict> verdicts = new ConcurrentLinkedQueue<>();
    await(
        service.sync(
            principal,
            new SyncInput(request, serialized),
            frame -> {
              verdicts.addAll(frame.getVerdicts().getVerdictsList());
              return CompletableFuture.completedFuture(null);
            }));
    return List.copyOf(verdicts);
  }

  /** Returns the verdict of {@code transaction}. A failure is never stored. */
  Verdict uploadTrial(Transaction transaction, boolean storesCommit) {
    return await(
        Trials.uploadTrial(
            reads.router(),
            principal.subject(),
            Grants.toGrantSet(principal).toByteString(),
            transaction,
            transaction.getBase(),
            Trial.newBuilder().setStoresCommit(storesCommit).build()));
  }

  void sleep(long millis) {
    await(Futures.delay(reads.router().getScheduler(), millis));
  }
}
