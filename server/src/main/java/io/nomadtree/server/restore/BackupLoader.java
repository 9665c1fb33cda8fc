package io.nomadtree.server.restore;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.EndedTokens;
import io.nomadtree.server.auth.TokenIdentity;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Epochs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Loads pages into a new cluster. Every step is idempotent, so a restore that was interrupted can
 * run again. For one restore. Several threads can send the pages of a backup.
 */
public final class BackupLoader {
  private final BackupClient client;
  private final Awaiter awaiter;
  private final @Nullable TokenIdentity token;

  /** The shards, which do not split during a restore. */
  private final NavigableMap<Long, KeyRange> rangesByFirstKey =
      new TreeMap<>(Long::compareUnsigned);

  private int epoch;
  private long logPageCount;
  private long backupTimestamp;
  private int supportedClusterVersion;
  private final List<ErasureDocument> erasures = new ArrayList<>();

  public BackupLoader(BackupClient client, Awaiter awaiter) {
    this(client, awaiter, /* token= */ null);
  }

  /** {@code token} is that of the requests of {@code client}, or null if they have none. */
  public BackupLoader(BackupClient client, Awaiter awaiter, @Nullable TokenIdentity token) {
    this.token = token;
    this.client = client;
    this.awaiter = awaiter;
  }

  public BackupClient getClient() {
    return client;
  }

  public Awaiter getAwaiter() {
    return awaiter;
  }

  /** Epochs are random, so that two restores of one backup differ. */
  public static int createEpoch(RandomGenerator random) {
    return random.nextInt(2, Integer.MAX_VALUE);
  }

  /** Throws unless all nodes can read what a cluster has written at {@code version}. */
  public void requireClusterVersion(int version) {
    if (version > supportedClusterVersion) {
      supportedClusterVersion =
          callRoot(BackupRequest.newBuilder().setReadState(true)).getSupportedClusterVersion();
    }
    if (version > supportedClusterVersion) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "the source has cluster version %d, but the cluster's nodes support only %d; upgrade them"
              .formatted(version, supportedClusterVersion));
    }
  }

  /**
   * Throws if the nodes are upgraded, but the version that {@code plan} needs is not active. The
   * cluster could then repeat no erasure, and would label its data with an earlier format.
   */
  void requireFinalizedUpgrade(int sourceVersion, RestorePlan plan) {
    int version =
        Math.max(sourceVersion, plan.erasures().isEmpty() ? 0 : ClusterVersion.RELEASE_0_5);
    BackupResponse state = callRoot(BackupRequest.newBuilder().setReadState(true));
    if (state.getSupportedClusterVersion() >= version) {
      new ClusterVersion(state.getActiveClusterVersion(), state.getSupportedClusterVersion())
          .requireActive(version, "serving this archive");
    }
  }

  /** Throws if the cluster would reject this loader once it has loaded {@code plan}. */
  void requireAccess(RestorePlan plan) {
    try {
      if (token != null && plan.access().isPresent()) {
        EndedTokens.checkAccepted(token, plan.access().get());
      }
    } catch (NomadtreeException e) {
      throw new NomadtreeException(
          e.getCode(),
          "the archive rejects this command's token: %s; issue another administrator token, and pass it with --token-file"
              .formatted(e.getMessage()),
          e);
    }
  }

  /** Returns the epoch that all runs of a restore into this cluster use. The first chooses it. */
  int reserveEpoch(RandomGenerator random) {
    int proposed = createEpoch(random);
    Epochs root =
        new Epochs(
            callRoot(BackupRequest.newBuilder().setReadState(true).setProposedEpoch(proposed))
                .getEpochState());
    if (root.isRestored()) {
      return root.getCurrent();
    }
    // A node of release 0.4.0 stores no proposal.
    return root.getState().getProposedEpoch() != 0 ? root.getState().getProposedEpoch() : proposed;
  }

  /**
   * Returns the state of the restore that has begun on the cluster, if any. Throws unless the
   * cluster awaits a restore.
   */
  public Optional<Epochs> findBegunRestore() {
    List<BackupClient.Reply> shards = readStates();
    if (!awaitsRestore(shards)) {
      throw createError(
          "the cluster awaits no restore: its restore or promotion has finished, or it was not"
              + " created with --for-restore; if it has another archive than the source, run"
              + " 'nomadtree attachments copy SOURCE'");
    }
    return findBegunShard(shards).map(BackupLoader::getEpochs);
  }

  /** Begins the epoch of {@code proposed}, or continues with that of an earlier run. */
  public void beginRestore(EpochState proposed) {
    KeyRange decidingShard =
        findBegunShard(readStates()).map(BackupClient.Reply::range).orElse(BackupClient.FIRST_KEY);
    Epochs decided =
        getEpochs(
            awaiter.await(
                client.callFirstShard(
                    decidingShard, BackupRequest.newBuilder().setBeginRestore(proposed))));
    EpochState.Builder state =
        decided.getState().toBuilder()
            .setRestoredBase(proposed.getRestoredBase())
            .clearLastLogPage();
    List<BackupClient.Reply> shards =
        awaiter.await(
            client.callAllShards(KeyRange.ALL, BackupRequest.newBuilder().setBeginRestore(state)));
    if (!awaitsRestore(shards)) {
      throw createError("the cluster was already restored from this backup, and is unchanged");
    }
    shards.forEach(shard -> rangesByFirstKey.put(shard.range().firstKey(), shard.range()));
    epoch = decided.getCurrent();
    backupTimestamp =
        proposed.getRestoredBase() != 0
            ? proposed.getRestoredBase()
            : decided.getRestoredTimestamp();
  }

  /** Has the cluster repeat an erasure before it serves, as it does those in the backup. */
  public void addErasure(ErasureDocument erasure) {
    erasures.add(erasure);
  }

  /** Sends a page of a backup. One for a single shard goes as it is, without a new compression. */
  public CompletableFuture<?> sendPage(ByteString compressedPage) {
    List<BackupRecord> records = BackupFormat.decodePage(compressedPage).getRecordsList();
    return sendRecords(
        records,
        0,
        part -> part.size() == records.size() ? compressedPage : BackupFormat.encodePage(part));
  }

  /**
   * Has the shards of {@code range} read a page from their own archive. Yields whether all of them
   * have it.
   */
  CompletableFuture<Boolean> loadArchivedPage(String name, KeyRange range) {
    return client
        .callAllShards(
            range, BackupRequest.newBuilder().setEpoch(epoch).setRestoreArchivedPage(name))
        .thenApply(replies -> replies.stream().noneMatch(reply -> reply.response().getLacksPage()));
  }

  /** Numbers the following pages of the log from {@code count + 1} on. */
  void setLogPageCount(long count) {
    logPageCount = count;
  }

  /**
   * Sends the next page of a log, once all earlier pages have been acknowledged. Each run of one
   * restore must send the same pages, because a shard skips those whose number it has passed.
   */
  CompletableFuture<?> sendLogPage(List<BackupRecord> records) {
    return sendRecords(records, ++logPageCount, BackupFormat::encodePage);
  }

  /**
   * Returns the epochs of the cluster, once every shard serves.
   *
   * @param lostCeiling the highest timestamp that is known of the former cluster
   */
  public Epochs finishRestore(long horizon, long lostCeiling) {
    return finishCut(horizon, lostCeiling, /* awaitsTail= */ false);
  }

  /** As {@link #finishRestore}. With {@code awaitsTail}, the shards serve only a tail's replay. */
  public Epochs finishCut(long horizon, long lostCeiling, boolean awaitsTail) {
    if (erasures.isEmpty()
        && !callRoot(BackupRequest.newBuilder().setReadState(true)).getHasErasures()) {
      return finishLoading(horizon, lostCeiling, awaitsTail);
    }
    Epochs finished = finishLoading(horizon, lostCeiling, /* awaitsTail= */ true);
    // The root's shard opens first, and only after the erasures.
    if (finished.getState().getAwaitsTail()) {
      applyErasures();
    }
    if (!awaitsTail) {
      openCluster();
    }
    return finished;
  }

  /** Lets all shards serve, once they await only the tail. */
  public void openCluster() {
    awaiter.await(
        client.callAllShards(
            KeyRange.ALL, BackupRequest.newBuilder().setEpoch(epoch).setOpen(true)));
  }

  private void applyErasures() {
    erasures.forEach(erasure -> callRoot(BackupRequest.newBuilder().setRestoreErasure(erasure)));
    boolean isPending = true;
    while (isPending) {
      // The answer is delayed while erasures are pending.
      isPending =
          callRoot(BackupRequest.newBuilder().setApplyErasures(backupTimestamp)).getHasErasures();
    }
  }

  private BackupResponse callRoot(BackupRequest.Builder request) {
    return awaiter.await(client.callFirstShard(BackupClient.FIRST_KEY, request)).response();
  }

  private Epochs finishLoading(long horizon, long lostCeiling, boolean awaitsTail) {
    BackupRequest.Builder finish =
        BackupRequest.newBuilder()
            .setEpoch(epoch)
            .setFinishRestore(horizon)
            .setLostCeiling(lostCeiling)
            .setAwaitsTail(awaitsTail);
    Epochs finished =
        getEpochs(awaiter.await(client.callFirstShard(BackupClient.FIRST_KEY, finish)));
    awaiter.await(
        client.callAllShards(KeyRange.ALL, finish.setFirstTimestamp(finished.getFirstTimestamp())));
    return finished;
  }

  private CompletableFuture<?> sendRecords(
      List<BackupRecord> records,
      long logPageNumber,
      Function<List<BackupRecord>, ByteString> encoder) {
    Map<KeyRange, List<BackupRecord>> recordsByRange = new LinkedHashMap<>();
    for (BackupRecord record : records) {
      for (KeyRange range : listRanges(record)) {
        recordsByRange.computeIfAbsent(range, _ -> new ArrayList<>()).add(record);
      }
    }
    BackupRequest.Builder request =
        BackupRequest.newBuilder().setEpoch(epoch).setLogPageNumber(logPageNumber);
    List<CompletableFuture<List<BackupClient.Reply>>> replies = new ArrayList<>();
    recordsByRange.forEach(
        (range, part) ->
            replies.add(client.callAllShards(range, request.setRestorePage(encoder.apply(part)))));
    return Futures.collect(replies);
  }

  KeyRange getShardRange(long placementKey) {
    return Objects.requireNonNull(rangesByFirstKey.floorEntry(placementKey)).getValue();
  }

  /** Returns the shards that store {@code record}. */
  Iterable<KeyRange> listRanges(BackupRecord record) {
    return record.hasPlacementKey()
        ? List.of(getShardRange(record.getPlacementKey()))
        : rangesByFirstKey.values();
  }

  private List<BackupClient.Reply> readStates() {
    return awaiter.await(
        client.callAllShards(KeyRange.ALL, BackupRequest.newBuilder().setReadState(true)));
  }

  private static Optional<BackupClient.Reply> findBegunShard(List<BackupClient.Reply> shards) {
    List<BackupClient.Reply> begun =
        shards.stream().filter(shard -> getEpochs(shard).isRestored()).toList();
    if (begun.size() < shards.size()
        && begun.stream().anyMatch(shard -> !shard.response().getAwaitsRestore())) {
      throw createError(
          "a shard has lost its data since this cluster was restored; restore into a new cluster"
              + " that was created with --for-restore");
    }
    return begun.stream().findFirst();
  }

  private static boolean awaitsRestore(List<BackupClient.Reply> shards) {
    return shards.stream().anyMatch(shard -> shard.response().getAwaitsRestore());
  }

  private static Epochs getEpochs(BackupClient.Reply reply) {
    return new Epochs(reply.response().getEpochState());
  }

  private static NomadtreeException createError(String message) {
    return new NomadtreeException(ErrorCode.MALFORMED, message);
  }
}
