package io.nomadtree.server.index;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TreePaths;
import io.nomadtree.core.rules.PathPatterns;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.QueryMatch;
import io.nomadtree.protocol.QueryRequest;
import io.nomadtree.protocol.QueryResponse;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.download.TokenSigner;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.proto.Candidate;
import io.nomadtree.server.proto.CandidateCheck;
import io.nomadtree.server.proto.CandidatePage;
import io.nomadtree.server.proto.CandidateScan;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.IndexCatalog;
import io.nomadtree.server.proto.IndexDefinition;
import io.nomadtree.server.proto.IndexRequest;
import io.nomadtree.server.proto.QueryPosition;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.shard.Epochs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * One page of a query, on the node that accepted it. Each round asks all shards for their next
 * candidates, keeps those whose paths the index and the token allow, and has their shards check and
 * read them. Its steps run one after another.
 */
public final class IndexQuery {
  private static final int DEFAULT_MATCH_COUNT = 100;
  private static final int MAX_MATCH_COUNT = 1000;
  private static final int MAX_CANDIDATE_COUNT = 256;
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int MAX_ROUND_COUNT = 64;
  private static final long MAX_PAGE_MILLIS = 1000;
  private static final int USUAL_NODE_BYTES = 1024;
  private static final int MAX_POSITION_BYTES = 160;
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** The candidates of one round. {@code lastPosition} is empty if no others follow. */
  private record Round(List<ByteString> positions, ByteString lastPosition) {}

  private record VisibleCandidate(ByteString position, NodePath path, boolean isExposed) {}

  private final ReadServices services;
  private final BudgetedCalls calls;
  private final Catalogs catalogs;
  private final Grants grants;
  private final QueryPosition.Builder cursor;
  private final IndexDefinition index;
  private final List<List<String>> patterns;
  private final List<String> subtree;
  private final boolean mayUseExposure;
  private final boolean isLatest;
  private final int maxMatchCount;
  private final long deadlineMillis;
  private final QueryResponse.Builder response = QueryResponse.newBuilder();
  private int roundCount;
  private long byteCount;
  private boolean isExhausted;

  private IndexQuery(
      ReadServices services,
      BudgetedCalls calls,
      Principal principal,
      QueryRequest request,
      QueryPosition start,
      IndexCatalog catalog) {
    this.services = services;
    this.calls = calls;
    catalogs = new Catalogs(services.router(), principal.subject());
    grants = Grants.of(principal);
    QueryRequest query = start.getQuery();
    IndexDefinition declared = Catalogs.findIndex(catalog, query.getIndex());
    if (declared == null) {
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND, "index \"" + query.getIndex() + "\" does not exist");
    }
    index = declared;
    cursor = start.toBuilder().setFieldId(catalog.getFieldIdsOrThrow(index.getField()));
    if (start.getFieldId() != 0 && start.getFieldId() != cursor.getFieldId()) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID,
          "index \"" + index.getName() + "\" has been replaced since the previous page");
    }
    patterns =
        index.getPathsList().stream()
            .flatMap(path -> NodeNames.listSpellings(path).stream())
            .toList();
    subtree = query.getPath().isEmpty() ? List.of() : TreePaths.parse(query.getPath());
    // A range or a prefix would list all nodes to a role that may only look up a value it knows.
    mayUseExposure =
        new Condition(query).isEquality()
            && !Collections.disjoint(principal.roles(), index.getRolesList());
    isLatest = request.getPageToken().isEmpty() && !request.hasTimestamp();
    maxMatchCount =
        request.getMaxMatchCount() == 0 ? DEFAULT_MATCH_COUNT : request.getMaxMatchCount();
    deadlineMillis = services.clock().getMonotonicMillis() + MAX_PAGE_MILLIS;
  }

  public static CompletableFuture<QueryResponse> readPage(
      ReadServices services, Principal principal, QueryRequest request) {
    return Futures.composeOn(
        services.executor(),
        () -> {
          checkRequest(request);
          CompletableFuture<IndexCatalog> catalog =
              new Catalogs(services.router(), principal.subject()).readCatalog();
          return services
              .clock()
              .getEpochs()
              .thenCompose(epochs -> findStart(services, epochs, request))
              .thenCompose(
                  start ->
                      catalog.thenCompose(
                          current ->
                              services.runBudgeted(
                                  calls ->
                                      new IndexQuery(
                                              services, calls, principal, request, start, current)
                                          .runRounds())));
        });
  }

  private static void checkRequest(QueryRequest request) {
    if (Integer.compareUnsigned(request.getMaxMatchCount(), MAX_MATCH_COUNT) > 0) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "the limit is %s; expected 1 to %d"
              .formatted(Integer.toUnsignedString(request.getMaxMatchCount()), MAX_MATCH_COUNT));
    }
    if (request.getPageToken().isEmpty()) {
      new Condition(request).checkFormat();
    }
  }

  private static CompletableFuture<QueryPosition> findStart(
      ReadServices services, Epochs epochs, QueryRequest request) {
    if (!request.getPageToken().isEmpty()) {
      QueryPosition position =
          services
              .signer()
              .verify(
                  TokenSigner.Purpose.QUERY_TOKEN, request.getPageToken(), QueryPosition.parser());
      epochs.checkCursor(
          CursorState.newBuilder()
              .setWatermark(position.getQuery().getTimestamp())
              .setEpoch(position.getQuery().getEpoch())
              .build());
      return CompletableFuture.completedFuture(position);
    }
    return (request.hasTimestamp()
            ? services.clock().requirePast(request.getTimestamp(), request.getEpoch())
            : services.clock().probeAll())
        .thenApply(
            timestamp ->
                QueryPosition.newBuilder()
                    .setQuery(
                        request.toBuilder().setTimestamp(timestamp).setEpoch(epochs.getCurrent()))
                    .build());
  }

  private CompletableFuture<QueryResponse> runRounds() {
    response.setTimestamp(getTimestamp()).setEpoch(cursor.getQuery().getEpoch());
    return Futures.repeat(services.executor(), this::runRound).thenCompose(_ -> finishPage());
  }

  private CompletableFuture<QueryResponse> finishPage() {
    if (isExhausted) {
      return CompletableFuture.completedFuture(response.build());
    }
    response.setNextPageToken(
        services.signer().sign(TokenSigner.Purpose.QUERY_TOKEN, cursor.build()));
    return services
        .router()
        .callOwner(
            NodeId.ROOT.placementKey(),
            catalogs.wrapRequest(IndexRequest.newBuilder().setLease(getTimestamp())))
        .thenApply(_ -> response.build());
  }

  /** Returns whether the page needs another round. */
  private CompletableFuture<Boolean> runRound() {
    // After candidates that were no matches, a larger round is cheaper than many small ones.
    int count =
        roundCount++ == 0 ? Math.min(maxMatchCount, MAX_CANDIDATE_COUNT) : MAX_CANDIDATE_COUNT;
    return services
        .router()
        .route(shardMap -> scanShards(shardMap, count))
        .thenCompose(
            round ->
                selectVisible(round.positions)
                    .thenCompose(visible -> addMatches(visible, round.lastPosition)))
        .thenApply(
            _ ->
                !isExhausted
                    && !isPageFull()
                    && roundCount < MAX_ROUND_COUNT
                    && services.clock().getMonotonicMillis() < deadlineMillis);
  }

  private boolean isPageFull() {
    return response.getMatchesCount() == maxMatchCount || byteCount >= MAX_PAGE_BYTES;
  }

  private CompletableFuture<Round> scanShards(ShardMap shardMap, int count) {
    CandidateScan.Builder scan =
        CandidateScan.newBuilder()
            .setFieldId(cursor.getFieldId())
            .setQuery(cursor.getQuery())
            .setAfterPosition(cursor.getAfterPosition())
            .setMaxCount(count)
            .setIsLatest(isLatest);
    NavigableSet<ByteString> positions = new TreeSet<>(ORDER);
    NavigableSet<ByteString> lastPositions = new TreeSet<>(ORDER);
    return calls
        .foldResponses(
            shardMap.shards(),
            catalogs.wrapRequest(IndexRequest.newBuilder().setScan(scan)),
            (count + 2L) * MAX_POSITION_BYTES,
            reply -> {
              CandidatePage page = reply.getIndex().getCandidates();
              positions.addAll(page.getPositionsList());
              if (!page.getLastPosition().isEmpty()) {
                lastPositions.add(page.getLastPosition());
              }
              if (positions.size() > count) {
                while (positions.size() > count) {
                  positions.pollLast();
                }
                lastPositions.add(positions.last());
              }
            })
        .thenApply(
            _ ->
                lastPositions.isEmpty()
                    ? new Round(List.copyOf(positions), ByteString.EMPTY)
                    : new Round(
                        List.copyOf(positions.headSet(lastPositions.first(), true)),
                        lastPositions.first()));
  }

  private CompletableFuture<List<VisibleCandidate>> selectVisible(List<ByteString> positions) {
    if (positions.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<NodeId> nodes = positions.stream().map(IndexQuery::getNode).toList();
    return NodePositions.load(services.router(), nodes, getTimestamp(), services.executor())
        .thenApply(
            headers -> {
              List<VisibleCandidate> visible = new ArrayList<>();
              for (ByteString position : positions) {
                NodePath path = headers.findPath(getNode(position), getTimestamp());
                if (path == null || !path.isWithin(subtree)) {
                  continue;
                }
                List<String> names = path.getNames();
                boolean isReadable = grants.getDescendant(names).allows(Grants.Right.READ);
                if ((isReadable || mayUseExposure)
                    && patterns.stream()
                        .anyMatch(pattern -> PathPatterns.matches(pattern, names))) {
                  visible.add(new VisibleCandidate(position, path, !isReadable));
                }
              }
              return visible;
            });
  }

  /** Adds the matches among the first of {@code candidates}, and moves the cursor past those. */
  private CompletableFuture<Void> addMatches(
      List<VisibleCandidate> candidates, ByteString lastPosition) {
    return services
        .router()
        .route(shardMap -> checkCandidates(shardMap, candidates))
        .thenAccept(
            nodesByPosition -> {
              for (VisibleCandidate candidate : candidates) {
                Node node = nodesByPosition.get(candidate.position);
                if (node == null || isPageFull()) {
                  return;
                }
                cursor.setAfterPosition(candidate.position);
                if (!node.getId().isEmpty()) {
                  QueryMatch match =
                      QueryMatch.newBuilder()
                          .setNode(node)
                          .setPath(candidate.path.format())
                          .setIsExposed(candidate.isExposed)
                          .build();
                  response.addMatches(match);
                  byteCount += match.getSerializedSize();
                }
              }
              // A full page always has a token, or its absence would reveal hidden candidates.
              if (!isPageFull()) {
                cursor.setAfterPosition(lastPosition);
                isExhausted = lastPosition.isEmpty();
              }
            });
  }

  /** The result can lack large candidates, but never the first. */
  private CompletableFuture<Map<ByteString, Node>> checkCandidates(
      ShardMap shardMap, List<VisibleCandidate> candidates) {
    Map<ShardMap.Shard, CandidateCheck.Builder> checksByShard = new LinkedHashMap<>();
    for (VisibleCandidate candidate : candidates) {
      checksByShard
          .computeIfAbsent(
              shardMap.getOwner(candidate.path.node().placementKey()),
              _ ->
                  CandidateCheck.newBuilder()
                      .setFieldId(cursor.getFieldId())
                      .setIndex(index)
                      .setQuery(cursor.getQuery()))
          .addCandidates(
              Candidate.newBuilder()
                  .setPosition(candidate.position)
                  .setIsExposed(candidate.isExposed));
    }
    if (checksByShard.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    List<BudgetedCalls.Call> shardCalls = new ArrayList<>();
    checksByShard.forEach(
        (shard, check) ->
            shardCalls.add(
                new BudgetedCalls.Call(
                    shard,
                    catalogs.wrapRequest(IndexRequest.newBuilder().setCheck(check)),
                    USUAL_NODE_BYTES * (check.getCandidatesCount() + 4L))));
    List<CandidateCheck.Builder> checks = List.copyOf(checksByShard.values());
    return calls
        .callPrefix(shardCalls, MAX_PAGE_BYTES)
        .thenApply(replies -> mapNodesByPosition(checks, replies));
  }

  private static Map<ByteString, Node> mapNodesByPosition(
      List<CandidateCheck.Builder> checks, List<ShardResponse> replies) {
    Map<ByteString, Node> nodesByPosition = new HashMap<>();
    for (int shardIndex = 0; shardIndex < replies.size(); shardIndex++) {
      List<Node> nodes = replies.get(shardIndex).getIndex().getChecked().getNodesList();
      for (int i = 0; i < nodes.size(); i++) {
        nodesByPosition.put(checks.get(shardIndex).getCandidates(i).getPosition(), nodes.get(i));
      }
    }
    return nodesByPosition;
  }

  private long getTimestamp() {
    return cursor.getQuery().getTimestamp();
  }

  private static NodeId getNode(ByteString position) {
    return NodeId.of(position.substring(position.size() - NodeId.BYTE_COUNT));
  }
}
