package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Scope;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.DeviceQuery;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.PathRequest;
import io.nomadtree.server.proto.ResumeState;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.PackedHistories;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One page of a snapshot read, on the node that accepted it. Its steps run one after another. */
public final class SnapshotRead {
  private static final int DEFAULT_NODE_COUNT = 10_000;
  private static final int MAX_NODE_COUNT = 100_000;
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** Siblings on different shards take a call each, so the next ones are read ahead. */
  static final int MAX_CONCURRENT_CALLS = 32;

  private static final int READ_AHEAD_BYTES = 32 << 10;

  /** A call asks for this multiple of the page so far, so a small read reserves little heap. */
  private static final int CALL_GROWTH_FACTOR = 8;

  /** A result ends after the node that fills it, and also has the remaining tasks. */
  private static final int EXCESS_RESULT_BYTES = 24 << 10;

  private static final int MAX_ROUNDS_PER_PAGE = 256;

  /** A call that reads ahead returns the task of a larger result instead. */
  static final int MAX_READ_AHEAD_RESULT_BYTES = 256 << 10;

  /** A page token has to fit in a URL, so above this size it holds only the first task. */
  private static final int MAX_TOKEN_TASK_BYTES = 2 << 10;

  /** No further round starts after this time, because a client gives up on a silent node. */
  private static final long MAX_PAGE_MILLIS = 1000;

  private final ReadServices services;
  private final BudgetedCalls calls;
  private final Principal principal;
  private final ReadRequest request;
  private final Deque<ScanTask> tasks = new ArrayDeque<>();
  private final IdentityHashMap<ScanTask, CompletableFuture<ShardResponse>> callsByTask =
      new IdentityHashMap<>();
  private final ReadResponse.Builder response = ReadResponse.newBuilder();

  /** The path that the grants were checked for, or the root if they cover everything. */
  private List<String> authorizedPath = List.of();

  private final long deadlineMillis;
  private long byteCount;
  private int roundCount;
  private boolean omitsFields;

  /** See {@link ResumeState#getReadStartedAt}. */
  private long readStartedAt;

  /** The encoded task of the whole read. It is empty in a token of release 0.2. */
  private ByteString topTask = ByteString.EMPTY;

  private SnapshotRead(
      ReadServices services, BudgetedCalls calls, Principal principal, ReadRequest request) {
    this.services = services;
    this.calls = calls;
    this.principal = principal;
    this.request = request;
    deadlineMillis = services.clock().getMonotonicMillis() + MAX_PAGE_MILLIS;
  }

  public static CompletableFuture<ReadResponse> run(
      ReadServices services, Principal principal, ReadRequest request) {
    return run(services, principal, request, /* omitsFields= */ false);
  }

  /** A page token does not record {@code omitsFields}. */
  public static CompletableFuture<ReadResponse> run(
      ReadServices services, Principal principal, ReadRequest request, boolean omitsFields) {
    return services.runBudgeted(
        calls -> readPage(services, calls, principal, request, omitsFields));
  }

  private static CompletableFuture<ReadResponse> readPage(
      ReadServices services,
      BudgetedCalls calls,
      Principal principal,
      ReadRequest request,
      boolean omitsFields) {
    SnapshotRead read = new SnapshotRead(services, calls, principal, request);
    read.omitsFields = omitsFields;
    return services
        .clock()
        .getEpochs()
        .thenCompose(
            epochs -> {
              read.response.setEpoch(epochs.getCurrent());
              return request.getPageToken().isEmpty() ? read.start() : read.resume(epochs);
            })
        .thenCompose(_ -> Futures.repeat(services.executor(), read::readNext))
        .thenCompose(
            _ ->
                request.getChecksResends()
                    ? services.clock().getEpochs().thenCompose(read::checkResends)
                    : CompletableFuture.completedFuture(null))
        .thenCompose(_ -> read.countCreations())
        .thenApply(_ -> read.finish());
  }

  private CompletableFuture<Void> countCreations() {
    if (!request.getCountsCreations() || response.getNodesCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    return readHistory(NodeId.of(response.getNodes(0).getId()))
        .thenAccept(
            history ->
                response.setCreationCount(
                    history.headers().stream()
                        .filter(
                            header ->
                                header.isCreation()
                                    && header.writer().timestamp() <= response.getTimestamp())
                        .count()));
  }

  private CompletableFuture<NodeHistory> readHistory(NodeId node) {
    HeadersRequest.Builder headers =
        HeadersRequest.newBuilder()
            .addNodes(node.toBytes())
            .setMinimumTimestamp(response.getTimestamp());
    return services
        .router()
        .callOwner(node.placementKey(), ShardRequest.newBuilder().setHeaders(headers))
        .thenApplyAsync(
            reply ->
                PackedHistories.decode(reply.getHeaders().getHistories()).firstEntry().getValue(),
            services.executor());
  }

  /** A store that is newer than the backup has no record, so only the period rules it out. */
  private CompletableFuture<Void> checkResends(Epochs epochs) {
    long periodStart =
        response.getTimestamp() - Timestamps.fromDurationMillis(Epochs.RESEND_PERIOD.toMillis());
    if (!epochs.canHaveLostImportsAfter(periodStart)) {
      return CompletableFuture.completedFuture(null);
    }
    return hasDevice(
            DeviceQuery.newBuilder()
                .setAwaitedEpoch(epochs.getCurrent())
                .setSyncedAfter(periodStart))
        .thenAccept(
            hasAwaitedStore ->
                response
                    .setAwaitsKnownStore(hasAwaitedStore)
                    .setAwaitsResends(hasAwaitedStore || epochs.getFirstTimestamp() > periodStart));
  }

  private CompletableFuture<Boolean> hasDevice(DeviceQuery.Builder query) {
    InspectionRequest.Builder inspection =
        InspectionRequest.newBuilder().setDevices(query.setMaxCount(1));
    return services
        .router()
        .callAll(ShardRequest.newBuilder().setInspection(inspection))
        .thenApply(
            replies ->
                replies.stream()
                    .flatMap(reply -> reply.getInspection().getDevices().getDevicesList().stream())
                    .anyMatch(device -> device.getStoresCount() > 0));
  }

  /** Returns the node at {@code names} below {@code start} at {@code timestamp}, if any. */
  public static CompletableFuture<Optional<NodeId>> resolvePath(
      ShardRouter router, NodeId start, List<String> names, long timestamp) {
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.of(start));
    }
    PathRequest.Builder path =
        PathRequest.newBuilder()
            .setNode(start.toBytes())
            .addAllNames(names)
            .setTimestamp(timestamp);
    return router
        .callOwner(start.placementKey(), ShardRequest.newBuilder().setPath(path))
        .thenCompose(
            reply ->
                reply.getPath().getNode().isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : resolvePath(
                        router,
                        NodeId.of(reply.getPath().getNode()),
                        names.subList(reply.getPath().getResolvedNameCount(), names.size()),
                        timestamp));
  }

  private CompletableFuture<Void> resume(Epochs epochs) {
    ResumeState state =
        services
            .signer()
            .verify(TokenSigner.Purpose.PAGE_TOKEN, request.getPageToken(), ResumeState.parser());
    epochs.checkCursor(state.getTarget());
    authorize(TreePaths.parse(state.getTarget().getScope(0).getPath()));
    response.setTimestamp(state.getTarget().getWatermark());
    tasks.addAll(ScanTask.decode(state.getTasks()));
    topTask = state.getTopTask();
    readStartedAt = state.getReadStartedAt();
    return state.getHasOnlyFirstTask()
        ? new FollowingTasks(services, response.getTimestamp(), ScanTask.decode(topTask).getFirst())
            .listTasks(tasks.getFirst())
            .thenAccept(tasks::addAll)
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> start() {
    readStartedAt = services.clock().getTime().getCurrentTimestamp();
    Scope scope =
        Scope.ofDepth(
            request.hasDepth() && request.getDepth() >= 0
                ? request.getDepth()
                : Scope.UNLIMITED_DEPTH);
    return findTimestamp()
        .thenCompose(
            timestamp -> {
              response.setTimestamp(timestamp);
              return findTarget();
            })
        .thenAccept(
            target -> {
              target.ifPresent(node -> tasks.add(ScanTask.createFullWalk(node, scope)));
              topTask = ScanTask.encode(tasks);
            });
  }

  private CompletableFuture<Long> findTimestamp() {
    ClusterClock clock = services.clock();
    if (request.hasTimestamp()) {
      return clock.requirePast(request.getTimestamp(), request.getEpoch());
    }
    return request.hasUnixMillis()
        ? clock.resolveInstant(request.getUnixMillis()).thenCompose(clock::requirePast)
        : clock.probeAll();
  }

  private CompletableFuture<Optional<NodeId>> findTarget() {
    if (!request.hasNode()) {
      authorize(getGrants().parseReadablePath(request.getPath()));
      return resolvePath(services.router(), NodeId.ROOT, authorizedPath, response.getTimestamp());
    }
    NodeId node = NodeId.of(request.getNode());
    return getGrants().allows(Grants.Right.READ)
        ? CompletableFuture.completedFuture(Optional.of(node))
        : authorizeAncestors(node, new ArrayDeque<>())
            .thenApply(exists -> exists ? Optional.of(node) : Optional.empty());
  }

  /** Prepends the path of {@code node} to {@code names}, authorizes it, and says if it exists. */
  private CompletableFuture<Boolean> authorizeAncestors(NodeId node, Deque<String> names) {
    if (node.isRoot()) {
      authorize(List.copyOf(names));
      return CompletableFuture.completedFuture(true);
    }
    return readHistory(node)
        .thenComposeAsync(
            history -> {
              Header header = history.getAt(response.getTimestamp());
              if (header == null || header.isTombstone()) {
                return CompletableFuture.completedFuture(false);
              }
              names.addFirst(header.name());
              return authorizeAncestors(header.parent(), names);
            },
            services.executor());
  }

  /** Records the shortest readable prefix of {@code path}, or throws. */
  private void authorize(List<String> path) {
    Grants grants = getGrants();
    if (!grants.getDescendant(path).allows(Grants.Right.READ)) {
      throw new NomadtreeException(
          ErrorCode.NOT_AUTHORIZED, "the token has no read grant on the requested node");
    }
    // A path with an unnamed node has no text form, and no grant names anything below one.
    authorizedPath = path.contains("") ? path.subList(0, path.indexOf("")) : path;
  }

  private Grants getGrants() {
    return Grants.of(principal);
  }

  private CompletableFuture<Boolean> readNext() {
    int maxNodeCount =
        request.getMaxNodeCount() <= 0
            ? DEFAULT_NODE_COUNT
            : Math.min(request.getMaxNodeCount(), MAX_NODE_COUNT);
    int freeNodeCount = maxNodeCount - response.getNodesCount();
    if (tasks.isEmpty() || freeNodeCount <= 0 || byteCount >= MAX_PAGE_BYTES) {
      return CompletableFuture.completedFuture(false);
    }
    if (!callsByTask.containsKey(tasks.getFirst())) {
      boolean isLate =
          response.getNodesCount() > 0 && services.clock().getMonotonicMillis() > deadlineMillis;
      if (isLate || roundCount++ == MAX_ROUNDS_PER_PAGE) {
        return CompletableFuture.completedFuture(false);
      }
      startRound(freeNodeCount);
    }
    return Objects.requireNonNull(callsByTask.remove(tasks.getFirst()))
        .thenApply(
            reply -> {
              addResult(reply.getScan(), freeNodeCount);
              return true;
            });
  }

  /** Calls for the first task, and for the subtrees that directly follow it. */
  private void startRound(int freeNodeCount) {
    Iterator<ScanTask> pending = tasks.iterator();
    startCall(pending.next(), /* isReadAhead= */ false, freeNodeCount);
    while (pending.hasNext()
        && callsByTask.size() < Math.min(MAX_CONCURRENT_CALLS, freeNodeCount)) {
      ScanTask task = pending.next();
      if (task.position() != null || callsByTask.containsKey(task)) {
        return;
      }
      startCall(task, /* isReadAhead= */ true, freeNodeCount);
    }
  }

  private void startCall(ScanTask task, boolean isReadAhead, int maxNodeCount) {
    long pageBytes =
        isReadAhead
            ? READ_AHEAD_BYTES
            : Math.min(
                MAX_PAGE_BYTES - byteCount, READ_AHEAD_BYTES + CALL_GROWTH_FACTOR * byteCount);
    ScanRequest.Builder scan =
        ScanRequest.newBuilder()
            .setTo(response.getTimestamp())
            .setTasks(ScanTask.encode(List.of(task)))
            .setPageBytes((int) pageBytes)
            .setIsReadAhead(isReadAhead)
            .setOmitsFields(omitsFields)
            .setReadStartedAt(request.getPageToken().isEmpty() ? 0 : readStartedAt)
            .setMaxNodeCount(maxNodeCount)
            .setSubject(principal.subject());
    callsByTask.put(
        task,
        calls.callOwner(
            task.node().placementKey(),
            ShardRequest.newBuilder().setScan(scan),
            pageBytes + EXCESS_RESULT_BYTES));
  }

  /** Replaces the first task by its result. If that no longer fits, the task is run again. */
  private void addResult(ScanResponse result, int freeNodeCount) {
    if (result.getNodesCount() <= freeNodeCount) {
      response.addAllNodes(result.getNodesList());
      byteCount += result.getByteCount();
      tasks.removeFirst();
      ScanTask.decode(result.getRemainingTasks()).reversed().forEach(tasks::addFirst);
    }
  }

  private ReadResponse finish() {
    if (!tasks.isEmpty()) {
      CursorState.Builder target =
          CursorState.newBuilder()
              .setEpoch(response.getEpoch())
              .setWatermark(response.getTimestamp())
              .addScope(Subscription.newBuilder().setPath(TreePaths.format(authorizedPath)));
      ResumeState.Builder state =
          ResumeState.newBuilder()
              .setTarget(target)
              .setTasks(ScanTask.encode(tasks))
              .setTopTask(topTask)
              .setReadStartedAt(readStartedAt);
      if (state.getTasks().size() > MAX_TOKEN_TASK_BYTES && !topTask.isEmpty()) {
        state.setTasks(ScanTask.encode(List.of(tasks.getFirst()))).setHasOnlyFirstTask(true);
      }
      response.setNextPageToken(
          services.signer().sign(TokenSigner.Purpose.PAGE_TOKEN, state.build()));
    }
    return response.build();
  }
}
