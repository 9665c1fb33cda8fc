package io.nomadtree.server.restore;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.archive.Manifests;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ManifestShard;
import io.nomadtree.server.proto.StandbyStep;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Epochs;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A restore that does not finish: it loads a base, and then applies the archive's log in steps from
 * manifest to manifest. The root's shard logs each step before its pages are sent, and a step
 * always has the same pages. So any process can repeat the last step and go on, also beside another
 * one. After an exception, create a new instance. For the thread of a restore.
 */
public final class Standby {
  /** The pages of a step are numbered from its own number, shifted by this. */
  private static final int PAGE_NUMBER_BITS = 24;

  private final ArchiveReader reader;
  private final BackupLoader loader;
  private final int maxPageBytes;
  private final ArchiveRestore restore;
  private int epoch;
  private int followedEpoch;
  private StandbyStep step = StandbyStep.getDefaultInstance();
  private RestorePlan.@Nullable EpochLog lastLog;

  private Standby(ArchiveReader reader, BackupLoader loader, int maxPageBytes) {
    this.reader = reader;
    this.loader = loader;
    this.maxPageBytes = maxPageBytes;
    restore = new ArchiveRestore(reader, loader, /* isTest= */ true);
  }

  /**
   * Loads the archive into a cluster that awaits a restore, or completes its last step.
   *
   * @param maxPageBytes must be the same in all runs
   */
  public static Standby open(
      ArchiveReader reader, BackupLoader loader, int maxPageBytes, RandomGenerator random) {
    Standby standby = new Standby(reader, loader, maxPageBytes);
    Optional<EpochState> begun = loader.findBegunRestore().map(Epochs::getState);
    if (begun.isPresent() && !begun.get().hasStandby()) {
      throw createError("the cluster holds a part of a plain restore; use a new one as a standby");
    }
    if (begun.isEmpty() || begun.get().getStandby().getNumber() == 0) {
      standby.loadBase(random);
    } else {
      standby.resume(begun.get());
    }
    return standby;
  }

  /** Returns the cut up to which the cluster has the archive. */
  public Cut getCut() {
    ArchiveManifest end = Objects.requireNonNull(lastLog).end();
    long unixMillis = new Timeline(end.getTimeline()).toUnixMillis(end.getTimestamp());
    return new Cut(followedEpoch, end.getTimestamp(), Instant.ofEpochMilli(unixMillis));
  }

  /** Applies what the archive has gained. Returns false once a promotion has sealed it. */
  public boolean advance() {
    ArchiveManifest last =
        reader.awaiter().await(Manifests.findLast(reader.store(), followedEpoch)).manifest();
    if (last.hasSeal()) {
      if (last.getSeal().getSuccessorEpoch() != epoch) {
        throw createUnusable("a restore has sealed the archive for another cluster");
      }
      return false;
    }
    if (last.getNumber() > step.getLastManifest()) {
      runNextStep(last, /* isLast= */ false);
    }
    return true;
  }

  /**
   * Seals the archive, and loads the rest. The result continues as after {@link
   * ArchiveRestore#loadCut}.
   */
  public RestorePlan promote() {
    if (!step.getIsLast()) {
      // The seal stops the former cluster for good, so it follows a step that proves the log
      // intact.
      runNextStep(openPlanner().getLastManifest(), /* isLast= */ false);
      restore.sealArchive(followedEpoch, epoch);
    }
    RestorePlanner planner = openPlanner();
    while (!step.getIsLast()) {
      runNextStep(planner.getLastManifest(), /* isLast= */ true);
    }
    RestorePlan plan =
        planner.createLatestPlan(
            BaseBackup.newBuilder()
                .setTimestamp(step.getBaseTimestamp())
                .setHorizon(step.getHorizon())
                .build(),
            Objects.requireNonNull(lastLog));
    LogReplayer replayer = createReplayer(plan.cut().timestamp());
    plan.access().ifPresent(replayer::addAccess);
    replayer.finishReplay();
    restore.addErasures();
    return plan;
  }

  private RestorePlanner openPlanner() {
    RestorePlanner planner = new RestorePlanner(reader);
    if (planner.getNewestEpoch() != followedEpoch) {
      throw createUnusable("a restored cluster has continued the archive in a later epoch");
    }
    return planner;
  }

  private void loadBase(RandomGenerator random) {
    RestorePlan plan = restore.planRestore(Cut.Target.LATEST, random);
    RestorePlan.EpochLog log = plan.logs().getLast();
    StandbyStep.Builder first =
        StandbyStep.newBuilder()
            .setLastManifest(log.end().getNumber())
            .setBaseTimestamp(plan.base().getTimestamp())
            .setHorizon(plan.base().getHorizon());
    // The access list changes between two runs, so only the promotion loads it.
    restore.loadCut(plan.withoutAccess(), maxPageBytes, EpochState.newBuilder().setStandby(first));
    adoptState(loader.findBegunRestore().orElseThrow().getState());
    lastLog = log;
    if (step.getNumber() > 0) {
      applyStep();
    }
  }

  private void resume(EpochState state) {
    adoptState(state);
    setCutIfLast();
    EpochState current = loader.findBegunRestore().orElseThrow().getState();
    loader.beginRestore(current.toBuilder().setRestoredBase(step.getBaseTimestamp()).build());
    applyStep();
  }

  private void adoptState(EpochState state) {
    EpochOrigin origin = state.getOriginsList().getLast();
    epoch = origin.getEpoch();
    followedEpoch = origin.getParentEpoch();
    step = state.getStandby();
  }

  /** If another process has begun a step first, it applies that one instead. */
  private void runNextStep(ArchiveManifest last, boolean isLast) {
    if (last.getCompleteAfter() != Objects.requireNonNull(lastLog).end().getCompleteAfter()) {
      throw createUnusable("the archive's log has a gap, because a shard has dropped its queue");
    }
    StandbyStep.Builder next =
        step.toBuilder()
            .setNumber(step.getNumber() + 1)
            .setFirstManifest(step.getLastManifest())
            .setLastManifest(Math.max(last.getNumber(), step.getLastManifest()))
            .setIsLast(isLast);
    BackupRequest.Builder request =
        BackupRequest.newBuilder().setEpoch(epoch).setBeginStandbyStep(next);
    adoptState(
        reader
            .awaiter()
            .await(loader.getClient().callFirstShard(BackupClient.FIRST_KEY, request))
            .response()
            .getEpochState());
    setCutIfLast();
    applyStep();
  }

  private void setCutIfLast() {
    if (step.getIsLast()) {
      BackupRequest.Builder request =
          BackupRequest.newBuilder()
              .setEpoch(epoch)
              .setSetStandbyCut(readManifest(step.getLastManifest()).getTimestamp());
      reader.awaiter().await(loader.getClient().callAllShards(KeyRange.ALL, request));
    }
  }

  private void applyStep() {
    ArchiveManifest first = readManifest(step.getFirstManifest());
    ArchiveManifest last = readManifest(step.getLastManifest());
    List<LogScanner.Block> blocks = scanLog(findStart(first), last);
    loader.setLogPageCount(step.getNumber() << PAGE_NUMBER_BITS);
    LogReplayer replayer = createReplayer(first.getTimestamp());
    LogMerger.mergeBlocks(reader, blocks)
        .filter(entry -> entry.getTimestamp() > first.getTimestamp())
        .forEach(entry -> replayer.addEntry(entry, last.getTimestamp()));
    replayer.finishReplay();
    lastLog = new RestorePlan.EpochLog(last, last.getTimestamp(), blocks);
  }

  /**
   * Returns the last manifest whose segments have no entry above the timestamp of {@code applied}.
   */
  private ArchiveManifest findStart(ArchiveManifest applied) {
    ArchiveManifest start = applied;
    while (start.getShardsList().stream()
        .anyMatch(shard -> shard.getHighestTimestamp() > applied.getTimestamp())) {
      start =
          start.getNumber() == 1
              ? ArchiveManifest.getDefaultInstance()
              : readManifest(start.getNumber() - 1);
    }
    return start;
  }

  private List<LogScanner.Block> scanLog(ArchiveManifest start, ArchiveManifest end) {
    List<LogScanner.Block> blocks = new ArrayList<>();
    for (ManifestShard shard : end.getShardsList()) {
      long position =
          Math.max(shard.getFirstPosition(), LogScanner.getNextPosition(start, shard.getShardId()));
      if (position < shard.getNextPosition()) {
        new LogScanner(reader, followedEpoch, shard.getShardId(), blocks)
            .scanSegments(position, shard.getNextPosition())
            .ifPresent(
                damage -> {
                  throw createUnusable(String.valueOf(damage.error().getMessage()));
                });
      }
    }
    return blocks;
  }

  private LogReplayer createReplayer(long appliedTimestamp) {
    return new LogReplayer(loader, reader.awaiter(), appliedTimestamp, maxPageBytes);
  }

  private ArchiveManifest readManifest(long number) {
    return reader.awaiter().await(Manifests.read(reader.store(), followedEpoch, number));
  }

  private static NomadtreeException createUnusable(String problem) {
    return createError(problem + "; this standby cannot continue, so use a new cluster");
  }

  private static NomadtreeException createError(String message) {
    return new NomadtreeException(ErrorCode.MALFORMED, message);
  }
}
