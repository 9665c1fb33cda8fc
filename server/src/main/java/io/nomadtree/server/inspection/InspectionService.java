package io.nomadtree.server.inspection;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.commit.VerdictFence;
import io.nomadtree.server.download.ScanService;
import io.nomadtree.server.migration.LegacyTransactionIds;
import io.nomadtree.server.migration.RetryLinkMigration;
import io.nomadtree.server.proto.ArchiveIdentity;
import io.nomadtree.server.proto.ArchiveState;
import io.nomadtree.server.proto.ChildQuery;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.DeviceQuery;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.HistoryQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.NodeChanges;
import io.nomadtree.server.proto.NodeFact;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoreQuery;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionIdList;
import io.nomadtree.server.proto.WriterQuery;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.rules.SourcePageCache;
import io.nomadtree.server.rules.SourceReader;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.ChunkCache;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TokenEndings;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.TreeReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Serves a shard leader's part of the back-office API and of live updates. Call it on the shard's
 * scheduler; the reads themselves run on the bulk pool.
 */
public final class InspectionService {
  private static final DeviceQuery ALL_DEVICES =
      DeviceQuery.newBuilder().setMaxCount(Integer.MAX_VALUE).build();

  private final Leadership leadership;
  private final ReadGate gate;
  private final MemoryBudget budget;

  /** For histories and diffs. It leaves a thread of the bulk pool to the other reads. */
  private final Executor comparisonPool;

  private final BooleanSupplier awaitsRestore;
  private final FeedReader feed;
  private final ConsumerRegistry consumers;
  private final ChangePublisher changes;
  private final Notices notices;
  private final IdempotencySecret idempotencySecret;
  private final RetryLinkMigration retryLinks;
  private final SourcePageCache sourcePages;

  public InspectionService(
      Leadership leadership,
      ReadGate gate,
      VerdictFence fence,
      ShardRouter router,
      MemoryBudget budget,
      Executor comparisonPool,
      RetryLinkMigration retryLinks,
      Notices notices,
      SourcePageCache sourcePages,
      ChunkCache feedChunks,
      BooleanSupplier awaitsRestore) {
    this.retryLinks = retryLinks;
    this.awaitsRestore = awaitsRestore;
    this.leadership = leadership;
    this.gate = gate;
    this.budget = budget;
    this.comparisonPool = comparisonPool;
    feed = new FeedReader(leadership, fence, budget, feedChunks);
    consumers = new ConsumerRegistry(leadership, gate);
    idempotencySecret = new IdempotencySecret(leadership);
    changes = new ChangePublisher(leadership, router, notices.pathLists);
    this.notices = notices;
    this.sourcePages = sourcePages;
    notices.addLeader(leadership.getShardId(), changes);
  }

  public void close() {
    notices.removeLeader(leadership.getShardId());
  }

  public CompletableFuture<InspectionResponse> handle(InspectionRequest request) {
    if (!request.getSubject().isEmpty() && leadership.getState().isRevoked(request.getSubject())) {
      return CompletableFuture.failedFuture(ScanService.createRevokedError(request.getSubject()));
    }
    return dispatch(request, InspectionResponse.newBuilder())
        .thenApply(InspectionResponse.Builder::build);
  }

  /** See {@link ConsumerRegistry#advanceHorizon}. */
  public CompletableFuture<Long> advanceHorizon(long planned) {
    return consumers.advanceHorizon(planned);
  }

  private CompletableFuture<InspectionResponse.Builder> dispatch(
      InspectionRequest request, InspectionResponse.Builder response) {
    return switch (request.getKindCase()) {
      case FEED -> feed.readPage(request.getFeed()).thenApply(response::setFeed);
      case CONSUMERS -> consumers.update(request.getConsumers()).thenApply(response::setConsumers);
      case READ_LEASE ->
          consumers.renewLease(request.getReadLease()).thenApply(response::setHorizon);
      case CHANGES ->
          changes
              .listChanges(request.getChanges().getBatchNumber())
              .thenApply(response::setChanges);
      case IDEMPOTENCY_SECRET ->
          idempotencySecret
              .loadOrStore(request.getIdempotencySecret())
              .thenApply(
                  secret ->
                      response
                          .setIdempotencySecret(secret)
                          .setMayHaveLegacyIds(
                              LegacyTransactionIds.mayExist(leadership.getState())));
      case RETRY_LINK -> retryLinks.storeLink(request.getRetryLink()).thenApply(_ -> response);
      case AWAIT_WAITING_LINKS ->
          retryLinks.awaitWaitingLinks(request.getAwaitWaitingLinks()).thenApply(_ -> response);
      case HISTORY -> {
        HistoryQuery query = request.getHistory();
        yield readVersions(
                comparisonPool,
                query.getTo(),
                List.of(query.getNode()),
                reader -> reader.readHistory(query))
            .thenComposeAsync(this::leaseNextPage, leadership.getExecutor())
            .thenApply(response::setNodeChanges);
      }
      case COMPARISON -> {
        ComparisonQuery query = request.getComparison();
        CompletableFuture<Void> leased = gate.requireLease(query.getFrom());
        yield readVersions(
                comparisonPool,
                query.getTo(),
                query.getNodesList(),
                reader -> reader.compareNodes(query))
            .thenCombine(leased, (changes, _) -> response.setNodeChanges(changes));
      }
      case WRITERS -> {
        WriterQuery query = request.getWriters();
        yield readVersions(
                getBulkPool(),
                query.getTo(),
                query.getFactsList().stream().map(NodeFact::getNode).toList(),
                versions ->
                    new WriterLister(versions.state(), versions.reader(), query).listWriters())
            .thenApply(response::setWriters);
      }
      case CHILDREN -> {
        ChildQuery query = request.getChildren();
        yield readVersions(
                getBulkPool(),
                query.getTimestamp(),
                query.getParentsList(),
                reader -> reader.findChildren(query))
            .thenApply(response::setChildren);
      }
      case TRANSACTION ->
          readTransactions(
              (transactions, memory) -> {
                StoredTransaction stored = transactions.loadTransaction(request.getTransaction());
                if (stored == null) {
                  return response;
                }
                memory.addBytes(stored.getSerializedSize());
                return response
                    .setTransaction(TransactionStore.copyTransaction(stored))
                    .setIsAdministratorUpload(
                        TransactionStore.isAdministratorUpload(transactions.getLastChunk()));
              });
      case ATTACHMENT ->
          readTransactions(
              (transactions, _) ->
                  response.setAttachment(
                      AttachmentAttempts.readAttempt(transactions, request.getAttachment())));
      case ARCHIVE_IDENTITY ->
          leadership.confirm().thenApply(_ -> response.setArchiveIdentity(getArchiveIdentity()));
      case FIRST_ATTEMPTS ->
          readTransactions(
              (transactions, _) -> {
                TransactionIdList.Builder attempts = TransactionIdList.newBuilder();
                for (TransactionId id : request.getFirstAttempts().getIdsList()) {
                  attempts.addIds(transactions.loadOldestAttempt(id));
                }
                return response.setFirstAttempts(attempts);
              });
      case STORE ->
          readLatest(
              store -> {
                StoreQuery query = request.getStore();
                byte[] key = ShardKeys.getDeviceKey(query.getSubject(), query.getHomeKey());
                DeviceRecord device = Messages.load(DeviceRecord.parser(), store, key);
                return device == null ? response : response.setStore(device);
              });
      case TOKEN_ENDINGS -> {
        boolean isProvisional = awaitsRestore.getAsBoolean();
        TokenEndings endings = leadership.getState().getTokenEndings();
        long timestamp =
            Math.max(leadership.getLogicalClock(), leadership.getTime().getCurrentTimestamp());
        yield leadership
            .confirm()
            .thenApply(
                _ -> endings.getList(request.getTokenEndings()).toBuilder().setTimestamp(timestamp))
            .thenApply(list -> response.setTokenEndings(list.setAwaitsRestore(isProvisional)));
      }
      case END_TOKENS -> {
        ShardWrites.Builder writes = ShardWrites.newBuilder();
        ShardState.addPut(
            writes, ShardKeys.getTokenEndingKey(request.getEndTokens()), ByteString.EMPTY);
        yield leadership.append(ShardEntry.newBuilder().setWrites(writes)).thenApply(_ -> response);
      }
      case INSTALL_RULES -> installRules(request.getInstallRules()).thenApply(response::setRules);
      case RULES ->
          leadership
              .confirm()
              .thenApply(_ -> response.setRules(leadership.getState().getRules().getStored()));
      case SOURCES ->
          SourceReader.readSources(leadership, gate, sourcePages, request.getSources())
              .thenApply(response::setSources);
      case DEVICES ->
          readLatest(
              store ->
                  response.setDevices(
                      DeviceLister.listDevices(
                          store, leadership.getRange(), request.getDevices())));
      case REVOCATIONS ->
          readLatest(
              store -> response.setDevices(DeviceLister.listRevocations(store, ALL_DEVICES)));
      case KIND_NOT_SET ->
          CompletableFuture.failedFuture(
              new NomadtreeException(
                  ErrorCode.UNSUPPORTED_VERSION, "this node does not know the inspection request"));
    };
  }

  private ArchiveIdentity getArchiveIdentity() {
    ArchiveState state = leadership.getState().getArchiveQueue().getState();
    return ArchiveIdentity.newBuilder()
        .setEpoch(leadership.getState().getEpochs().getCurrent())
        .setClusterId(state.getClusterId())
        .setArchiveId(state.getArchiveId())
        .setIsOff(!leadership.getState().getArchiveQueue().isEnabled())
        .build();
  }

  private CompletableFuture<NodeChanges> leaseNextPage(NodeChanges history) {
    if (!history.getHasMore()) {
      return CompletableFuture.completedFuture(history);
    }
    long nextTo = history.getChangesList().getLast().getWriter().getTimestamp() - 1;
    return gate.renewLease(nextTo)
        .thenApply(
            _ ->
                VersionReader.removePrunedVersions(
                    history, leadership.getState().getCounters().getHorizon()));
  }

  /** Returns the newest rules of the shard afterwards. */
  private CompletableFuture<StoredRules> installRules(StoredRules rules) {
    StoredRules installed = leadership.getState().getRules().getStored();
    if (installed.getRules().getVersion() >= rules.getRules().getVersion()) {
      return CompletableFuture.completedFuture(installed);
    }
    leadership.observe(rules.getRules().getCommit().getCommitTimestamp());
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    ShardState.addPut(writes, ShardKeys.getRulesKey(rules.getRules().getVersion()), rules);
    return leadership
        .append(ShardEntry.newBuilder().setWrites(writes))
        .thenApply(_ -> leadership.getState().getRules().getStored());
  }

  private <T> CompletableFuture<T> readVersions(
      Executor pool, long timestamp, List<ByteString> nodes, Function<VersionReader, T> read) {
    Set<Long> partitions = new HashSet<>();
    nodes.forEach(node -> partitions.add(NodeId.of(node).placementKey()));
    return gate.admit(timestamp, partitions.stream().mapToLong(Long::longValue).toArray())
        .thenCompose(
            _ ->
                readOnPool(
                    pool,
                    memory -> {
                      ShardState state = leadership.getState();
                      try (TreeReader reader = state.getTree().openReader()) {
                        return read.apply(new VersionReader(state, reader, memory));
                      }
                    }));
  }

  private <T> CompletableFuture<T> readTransactions(
      BiFunction<TransactionStore, MemoryAccount, T> read) {
    KeyValueStore store = leadership.getState().getStore();
    return leadership
        .confirm()
        .thenCompose(
            _ ->
                readOnPool(
                    getBulkPool(),
                    memory ->
                        read.apply(new TransactionStore(store, memory::reserveTemporary), memory)));
  }

  /** Does not start or restart {@code read} once its call has timed out. */
  private <T> CompletableFuture<T> readOnPool(Executor pool, Function<MemoryAccount, T> read) {
    Environment environment = leadership.getEnvironment();
    long deadlineMillis = environment.getMonotonicMillis() + ShardRouter.CALL_TIMEOUT_MILLIS;
    return budget.supplyRestartable(
        pool,
        memory -> {
          if (environment.getMonotonicMillis() >= deadlineMillis) {
            throw Futures.createUnavailable("the read has waited past the timeout of its call");
          }
          return read.apply(memory);
        });
  }

  private Executor getBulkPool() {
    return leadership.getEnvironment().getBulkPool();
  }

  private <T> CompletableFuture<T> readLatest(Function<KeyValueStore, T> read) {
    return leadership
        .confirm()
        .thenApplyAsync(_ -> read.apply(leadership.getState().getStore()), getBulkPool());
  }
}
