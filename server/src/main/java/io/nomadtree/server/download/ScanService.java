package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.auth.EndedTokens;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.HeadersResponse;
import io.nomadtree.server.proto.PartitionLeaseSet;
import io.nomadtree.server.proto.PathRequest;
import io.nomadtree.server.proto.PathResponse;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.PackedHistories;
import io.nomadtree.server.shard.PartitionLeases;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ReadKeys;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeReader;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Serves a shard leader's reads at a timestamp. Call it on the shard's scheduler; the reads
 * themselves run on a pool.
 */
public final class ScanService {
  private final Leadership leadership;
  private final ReadGate gate;
  private final PartitionLeases leases;
  private final StepCache cache;
  private final long leadershipId;
  private final ScanPool pool;
  private final ErasedNames erasedNames;

  public ScanService(
      Leadership leadership,
      ReadGate gate,
      PartitionLeases leases,
      StepCache cache,
      ScanPool pool,
      ErasedNames erasedNames) {
    this.erasedNames = erasedNames;
    this.leadership = leadership;
    this.gate = gate;
    this.leases = leases;
    this.cache = cache;
    leadershipId = cache.createLeadershipId();
    this.pool = pool;
  }

  public static NomadtreeException createRevokedError(String subject) {
    return EndedTokens.createRevokedError(subject);
  }

  public CompletableFuture<ScanResponse> scan(ScanRequest request) {
    return request.getMaxNodeCount() > 0
        ? gate.requireLease(request.getTo())
            .thenCombine(startScan(request), (_, response) -> response)
        : startScan(request);
  }

  private CompletableFuture<ScanResponse> startScan(ScanRequest request) {
    Scan scan =
        new Scan(
            request,
            leadership.getState(),
            cache,
            leadershipId,
            pool.limiter,
            erasedNames,
            leadership.getRange()::contains);
    if (request.getNeedsClock()) {
      scan.describeLeader(leadership.getTerm(), leadership.getLogLatency().isDistant());
    }
    // The scan has read the shard's clock, which is current if the term is confirmed at any time
    // after the sync began.
    CompletableFuture<ScanResponse> result =
        request.getNeedsClock() && !request.getSkipsConfirmation()
            ? leadership
                .confirm()
                .thenCombine(continueScan(scan, request.getTo()), (_, response) -> response)
            : continueScan(scan, request.getTo());
    PartitionLeaseSet granted =
        request.getAcceptsLeases() ? leases.recordScan(scan.getLeasablePartitions()) : null;
    return granted == null
        ? result
        : result.thenCompose(
            response -> describeReuse(scan, request, response.toBuilder().setLeases(granted)));
  }

  /** Adds {@code next_change} if the caller may give the result to other devices. */
  private CompletableFuture<ScanResponse> describeReuse(
      Scan scan, ScanRequest request, ScanResponse.Builder response) {
    if (!scan.isReusable()) {
      return CompletableFuture.completedFuture(response.build());
    }
    return CompletableFuture.supplyAsync(
        () -> {
          long nextChange = NodeHistory.LATEST;
          try (TreeReader reader = leadership.getState().getTree().openReader()) {
            for (long placementKey : scan.getLeasablePartitions()) {
              long change = reader.getChangeLog().findFirstChange(placementKey, request.getFrom());
              nextChange = change <= request.getTo() ? Math.min(nextChange, change) : nextChange;
            }
          }
          // After the read, because pruning can remove records while it runs.
          leadership.getState().checkRetained(request.getFrom());
          return response.setNextChange(nextChange).build();
        },
        leadership.getEnvironment().getCommitPool());
  }

  /** Returns the chunk of a page that a scan has named, or an empty string. */
  public ByteString findPage(ByteString digest) {
    return cache.pages.find(digest);
  }

  private CompletableFuture<ScanResponse> continueScan(Scan scan, long timestamp) {
    return gate.admit(timestamp, scan.listReadKeys())
        .thenCompose(admission -> runScan(scan, timestamp, admission, /* mayRead= */ false));
  }

  /**
   * A scan whose results are all known ends on the scheduler, so the pool's load cannot delay it.
   */
  private CompletableFuture<ScanResponse> runScan(
      Scan scan, long timestamp, ReadGate.Admission admission, boolean mayRead) {
    return switch (scan.run(admission, mayRead)) {
      case Scan.NeedsRead _ ->
          Futures.composeOn(pool::startScan, () -> runScan(scan, timestamp, admission, true));
      case Scan.Finished _ -> CompletableFuture.completedFuture(scan.finish());
      case Scan.Blocked _ ->
          Futures.composeOn(leadership.getExecutor(), () -> continueScan(scan, timestamp));
      case Scan.Queued(CompletableFuture<Void> ready) ->
          ready.thenComposeAsync(_ -> runScan(scan, timestamp, admission, true), pool::resumeScan);
    };
  }

  public CompletableFuture<HeadersResponse> readHeaders(HeadersRequest request) {
    List<NodeId> nodes = request.getNodesList().stream().map(NodeId::of).toList();
    long[] partitions = nodes.stream().mapToLong(NodeId::placementKey).toArray();
    long preferred = Math.max(request.getMinimumTimestamp(), request.getPreferredTimestamp());
    return gate.admitHeaders(request.getMinimumTimestamp(), nodes)
        .thenCompose(_ -> gate.admit(preferred))
        .thenApplyAsync(
            admission -> {
              long finalThrough =
                  Arrays.stream(partitions)
                      .map(key -> admission.getLowestPendingTimestamp(key) - 1)
                      .reduce(preferred, Math::min);
              Map<NodeId, NodeHistory> histories = new LinkedHashMap<>();
              try (TreeReader reader = leadership.getState().getTree().openReader()) {
                nodes.forEach(node -> reader.collectAncestry(node, histories));
              }
              return HeadersResponse.newBuilder()
                  .setTimestamp(Math.max(finalThrough, request.getMinimumTimestamp()))
                  .setHistories(PackedHistories.encode(histories))
                  .build();
            },
            leadership.getEnvironment().getCommitPool());
  }

  public CompletableFuture<PathResponse> resolvePath(PathRequest request) {
    NodeId start = NodeId.of(request.getNode());
    LongStream.Builder keys = LongStream.builder();
    ReadKeys.addHeaderKeys(start, keys);
    request.getNamesList().stream()
        .limit(1)
        .forEach(name -> keys.add(ReadKeys.getNameKey(start, name)));
    return gate.admit(request.getTimestamp(), keys.build().toArray())
        .thenApplyAsync(
            admission -> followNames(start, request, admission),
            leadership.getEnvironment().getBulkPool());
  }

  /** Stops at another partition, and at a name that is in doubt. The caller continues there. */
  private PathResponse followNames(
      NodeId start, PathRequest request, ReadGate.Admission admission) {
    NodeId current = start;
    int nameCount = 0;
    long edgeTimestamp = 0;
    try (TreeReader reader = leadership.getState().getTree().openReader()) {
      while (nameCount < request.getNamesCount()
          && current.placementKey() == start.placementKey()
          && admission.allows(ReadKeys.getNameKey(current, request.getNames(nameCount)))) {
        NodeId parent = current;
        long timestamp = request.getTimestamp();
        Function<String, List<Edge>> findEdges =
            name -> reader.getEdges().find(parent, name, timestamp, timestamp);
        List<Edge> edges =
            findEdges.apply(
                NodeNames.selectSpelling(
                    request.getNames(nameCount++), name -> !findEdges.apply(name).isEmpty()));
        if (edges.isEmpty()) {
          return PathResponse.getDefaultInstance();
        }
        current = edges.getFirst().child();
        edgeTimestamp = edges.getFirst().timestamp();
      }
    }
    return PathResponse.newBuilder()
        .setNode(current.toBytes())
        .setResolvedNameCount(nameCount)
        .setEdgeTimestamp(edgeTimestamp)
        .build();
  }
}
