package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.commit.Coordinator;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ErasureMark;
import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.FormerName;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.SweepResult;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.proto.UploadResponse;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.retention.PartitionMaintainer;
import io.nomadtree.server.retention.Pruner;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.GrantedNames;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.TransactionStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard leader's part in erasures. Confined to the shard's scheduler. */
public final class ErasureService {
  private static final int MAX_LISTED_COUNT = 200;
  private static final long RESTORE_POLL_MILLIS = 200;

  /**
   * What the leaders on one node share.
   *
   * @param nodeIdLister returns the nodes that can have data
   */
  public record Node(
      ShardRouter router,
      ClusterClock clock,
      NodePurger purger,
      Supplier<List<Integer>> nodeIdLister,
      RedactionCache redactions) {}

  /**
   * The shard's other services.
   *
   * @param derivedEraser deletes the stored copies outside the tree, such as index entries
   */
  public record Shard(
      ReadGate gate,
      Coordinator coordinator,
      Pruner pruner,
      PartitionMaintainer maintainer,
      Function<Redaction, CompletableFuture<?>> derivedEraser,
      Runnable cacheCleaner) {}

  private final Leadership leadership;
  private final Node node;
  private final Shard shard;
  private final BooleanSupplier awaitsRestore;
  private final ErasureRegistry registry;
  private final ErasureCopies copies;
  private final UploadFilter filter;
  private final Sweeper sweeper;
  private final PurgePreparer purgePreparer;
  private final DuplicateFinder duplicates;
  private final KeptWorkReporter keptWork;
  private final Map<Long, CompletableFuture<Void>> registrationsById = new HashMap<>();

  private @Nullable Eraser eraser;
  private boolean hasLoadedRestored;

  public ErasureService(
      Leadership leadership, Node node, Shard shard, BooleanSupplier awaitsRestore) {
    this.leadership = leadership;
    this.node = node;
    this.shard = shard;
    this.awaitsRestore = awaitsRestore;
    registry = new ErasureRegistry(leadership, node.redactions());
    copies = new ErasureCopies(leadership, registry);
    filter = new UploadFilter(registry, leadership.getState(), node.router());
    sweeper =
        new Sweeper(
            leadership,
            registry,
            shard,
            () -> {
              node.purger.clearCaches();
              shard.cacheCleaner.run();
            });
    purgePreparer = new PurgePreparer(leadership);
    duplicates = new DuplicateFinder(leadership);
    keptWork = new KeptWorkReporter(leadership, new ErasureCalls(node.router()));
  }

  /** Returns whether a shard serves {@code request} while it awaits the tail of a restore. */
  public static boolean isPartOfRestore(ErasureRequest request) {
    return switch (request.getKindCase()) {
      case RESTORE_DOCUMENT,
          APPLY_AFTER_RESTORE,
          INSTALL,
          INSPECT,
          RETAIN_GRANTED_NAMES,
          SWEEP,
          READ_RESOLUTION ->
          true;
      default -> false;
    };
  }

  /** Call it on the root's shard. */
  public void startEraser(ErasureArchive archive) {
    eraser = new Eraser(leadership, registry, node, archive, copies, awaitsRestore);
    eraser.requestPass();
  }

  public ErasureCopies getCopies() {
    return copies;
  }

  /** Returns the timestamp of the last erasure of names in a partition, or 0. Thread-safe. */
  public long findLastNameErasure(long placementKey) {
    return registry.findLastNameErasure(placementKey);
  }

  /** Returns when the rewrites of those erasures ended, or the maximum until then. Thread-safe. */
  public long findLastNameRewrite(long placementKey) {
    return registry.findLastNameRewrite(placementKey);
  }

  /** Returns the erasures that have a node in a partition. Thread-safe. */
  public List<Redaction> listRedactions(long placementKey) {
    List<StoredErasure> erasures = registry.listInPartition(placementKey);
    return erasures.isEmpty() ? List.of() : erasures.stream().map(registry::loadRedaction).toList();
  }

  /** Passes {@code request} to {@code coordinator} without erased values. */
  public CompletableFuture<UploadResponse> filterUpload(
      UploadRequest request,
      Function<UploadRequest, CompletableFuture<UploadResponse>> coordinator) {
    if (registry.getLastTimestamp() == 0) {
      return coordinator.apply(request);
    }
    CompletableFuture<UploadResponse> response =
        Futures.composeOn(Runnable::run, () -> coordinator.apply(filter.redactUpload(request)))
            .thenCompose(decided -> recordKeptWork(request, decided));
    return request.getErasures().getRecordsCount() == 0
        ? response.thenApply(decided -> filter.addNotice(request, decided))
        : response.thenApplyAsync(
            decided -> filter.addNotice(request, decided),
            leadership.getEnvironment().getBulkPool());
  }

  /** A retired store can return after the last check. */
  private CompletableFuture<UploadResponse> recordKeptWork(
      UploadRequest request, UploadResponse response) {
    Collection<SweepResult> work =
        node.router().getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)
            ? filter.listKeptWork(request, response)
            : List.of();
    return work.isEmpty()
        ? CompletableFuture.completedFuture(response)
        : Futures.composeOn(leadership, () -> keptWork.recordWork(work)).thenApply(_ -> response);
  }

  public CompletableFuture<ErasureResponse> handleRequest(ErasureRequest request) {
    // A deposed leader can lack an erasure, and must not report its own state as the shard's.
    return leadership
        .confirm()
        .thenComposeAsync(_ -> dispatch(request, ErasureResponse.newBuilder()), leadership)
        .thenApply(ErasureResponse.Builder::build);
  }

  private CompletableFuture<ErasureResponse.Builder> dispatch(
      ErasureRequest request, ErasureResponse.Builder response) {
    return switch (request.getKindCase()) {
      case REGISTER ->
          register(request.getRegister())
              .thenApply(_ -> addReport(response, request.getRegister().getErasure().getId()));
      case READ_REPORT ->
          CompletableFuture.completedFuture(addReport(response, request.getReadReport()));
      case EXPIRE_ARCHIVE -> {
        getEraser().expireArchive(registry.getErasure(request.getExpireArchive()).getId());
        yield CompletableFuture.completedFuture(addReport(response, request.getExpireArchive()));
      }
      case READ_DOCUMENT ->
          readOnBulkPool(
              () ->
                  response.setDocument(
                      registry.loadDocument(registry.getErasure(request.getReadDocument()))));
      case FIND_NAME_ERASURE ->
          CompletableFuture.completedFuture(
              response.setTimestamp(findLastNameErasure(request.getFindNameErasure())));
      case LIST_AFTER -> {
        registry.getErasuresById().tailMap(request.getListAfter(), false).values().stream()
            .limit(MAX_LISTED_COUNT)
            .forEach(erasure -> response.addList(getEraser().createReport(erasure)));
        yield CompletableFuture.completedFuture(response);
      }
      case RESTORE_DOCUMENT -> {
        loadRestored();
        yield registry.installDocument(request.getRestoreDocument()).thenApply(_ -> response);
      }
      case APPLY_AFTER_RESTORE -> {
        loadRestored();
        yield getEraser().applyAfterRestore(request.getApplyAfterRestore())
            ? CompletableFuture.completedFuture(response.setIsDone(true))
            : Futures.delay(leadership, RESTORE_POLL_MILLIS).thenApply(_ -> response);
      }
      case INSTALL ->
          registry
              .installDocument(request.getInstall())
              .thenComposeAsync(_ -> shard.coordinator.awaitQueuedUploads(), leadership)
              .thenApply(_ -> response);
      case INSPECT ->
          new NodeInspector(leadership, shard.gate, this::listRedactions)
              .inspectNodes(request.getInspect())
              .thenApply(response::addAllNodes);
      case SWEEP -> {
        ClusterSweep.checkVersion(node.router());
        yield CompletableFuture.completedFuture(sweeper.pollJob(request.getSweep()).toBuilder());
      }
      case RETAIN_GRANTED_NAMES ->
          retainGrantedNames(request.getRetainGrantedNames().getNamesList())
              .thenApply(_ -> response);
      case REPORT_KEPT_WORK -> {
        SweepResult work = request.getReportKeptWork();
        StoredErasure erasure = registry.getErasure(work.getErasureId());
        boolean isSwept = erasure.getProgress().getSweptThrough() >= work.getFirstKept();
        if (!isSwept) {
          getEraser().requireCheck(erasure, work.getFirstKept());
        }
        yield CompletableFuture.completedFuture(response.setIsDone(isSwept));
      }
      case PREPARE_PURGE ->
          purgePreparer.preparePurge(request.getPreparePurge()).thenApply(response::setIsDone);
      case LIST_DEVICES ->
          readOnBulkPool(
              () ->
                  response.setDevices(
                      createStoreLister().listLaggingStores(request.getListDevices())));
      case LIST_LOST_STORES ->
          readOnBulkPool(
              () ->
                  response.setDevices(
                      createStoreLister()
                          .listLostStores(registry.getErasure(request.getListLostStores()))));
      case LIST_MISSED_DUPLICATES ->
          duplicates.pollDuplicates(
              registry.loadRedaction(registry.getErasure(request.getListMissedDuplicates())));
      case READ_RESOLUTION ->
          readOnBulkPool(
              () ->
                  response.setIsDone(
                      ChunkRedactor.isResolved(openTransactions(), request.getReadResolution())));
      case READ_MERGE -> readOnBulkPool(() -> response.setMerge(readMerge(request.getReadMerge())));
      case READ_MARKS ->
          readOnBulkPool(() -> response.addAllMarks(listMarks(request.getReadMarks())));
      case KIND_NOT_SET ->
          throw new NomadtreeException(
              ErrorCode.UNSUPPORTED_VERSION, "this node does not know the erasure request");
    };
  }

  /** The copies of one request can have found other timestamps. The first one counts. */
  private CompletableFuture<Void> register(ErasureDocument document) {
    long id = document.getErasure().getId();
    if (registry.findErasure(id) != null) {
      return CompletableFuture.completedFuture(null);
    }
    ErasureDocument.Builder registered = document.toBuilder();
    registered
        .getErasureBuilder()
        .getProgressBuilder()
        .setEpoch(leadership.getState().getEpochs().getCurrent());
    return registrationsById.computeIfAbsent(id, _ -> registry.installDocument(registered.build()));
  }

  private CompletableFuture<Void> retainGrantedNames(List<FormerName> names) {
    return readOnBulkPool(
            () -> new GrantedNames(leadership.getState().getStore()).createPuts(names))
        .thenComposeAsync(
            writes -> leadership.append(ShardEntry.newBuilder().setWrites(writes)), leadership);
  }

  private ErasureResponse.Builder addReport(ErasureResponse.Builder response, long id) {
    StoredErasure erasure = registry.findErasure(id);
    getEraser().requestPass();
    return erasure == null ? response : response.setReport(getEraser().createReport(erasure));
  }

  private void loadRestored() {
    if (!leadership.getState().getEpochs().getState().getAwaitsTail()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "the cluster is not at the end of a restore");
    }
    if (!hasLoadedRestored) {
      hasLoadedRestored = true;
      registry.reload();
    }
  }

  private Eraser getEraser() {
    if (eraser == null) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "the erasure request needs the shard of key 0");
    }
    return eraser;
  }

  private StoreLister createStoreLister() {
    return new StoreLister(leadership.getState().getStore(), leadership.getRange());
  }

  private Merge readMerge(CommittedOperation merge) {
    StoredTransaction stored = openTransactions().loadTransaction(merge.getTransaction());
    List<Operation> operations =
        stored == null ? List.of() : TransactionStore.parseTransaction(stored).getOperationsList();
    return merge.getOperationIndex() < operations.size()
        ? operations.get(merge.getOperationIndex()).getMerge()
        : Merge.getDefaultInstance();
  }

  private List<ErasureMark> listMarks(NodeInspection query) {
    List<ErasureMark> marks = new ArrayList<>();
    for (ByteString encoded : query.getNodesList()) {
      NodeId id = NodeId.of(encoded);
      for (StoredErasure erasure : registry.listInPartition(id.placementKey())) {
        if ((query.getTimestamp() < erasure.getTimestamp()
                || (query.getIsCommit() && query.getTimestamp() <= erasure.getThrough()))
            && registry.loadRedaction(erasure).containsNode(id)) {
          marks.add(
              ErasureMark.newBuilder()
                  .setNode(encoded)
                  .setErasureId(erasure.getId())
                  .addAllFields(erasure.getFieldsList())
                  .addAllSharedAttachments(
                      query.getIsCommit()
                          ? registry
                              .loadRedaction(erasure)
                              .getErasure()
                              .getExclusions()
                              .getSharedAttachmentsList()
                          : List.of())
                  .build());
        }
      }
    }
    return marks;
  }

  private TransactionStore openTransactions() {
    return new TransactionStore(leadership.getState().getStore());
  }

  private <T> CompletableFuture<T> readOnBulkPool(Supplier<T> read) {
    return CompletableFuture.supplyAsync(read, leadership.getEnvironment().getBulkPool());
  }
}
