package io.nomadtree.server.restore;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.archive.Manifests;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveHeader;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.StandbyStep;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.runtime.Failures;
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
 * one. A step identifies its manifests, so no process continues in another log. After an exception,
 * create a new instance. For the thread of a restore.
 */
public final class Standby {
  /** The pages of a step are numbered from its own number, shifted by this. */
  private static final int PAGE_NUMBER_BITS = 24;

  private final ArchiveReader reader;
  private final BackupLoader loader;
  private final int maxPageBytes;
  private final Seals seals;
  private int epoch;
  private int followedEpoch;
  private StandbyStep step = StandbyStep.getDefaultInstance();
  private RestorePlan.@Nullable EpochLog lastLog;

  private Standby(ArchiveReader reader, BackupLoader loader, int maxPageBytes) {
    this.reader = reader;
    this.loader = loader;
    this.maxPageBytes = maxPageBytes;
    seals = new Seals(reader);
  }

  /**
   * Loads the archive into a cluster that awaits a restore, or completes its last step.
   *
   * @param maxPageBytes must be the same in all runs
   */
  public static Standby open(
      ArchiveReader reader, BackupLoader loader, int maxPageBytes, RandomGenerator random) {
    Standby standby = new Standby(reader, loader, maxPageBytes);
    Optional<Epochs> begun = loader.findBegunRestore();
    if (begun.isPresent()) {
      if (!begun.get().getState().hasStandby()) {
        throw createError(
            "the cluster holds a part of a plain restore; use a new one as a standby");
      }
      standby.adoptState(begun.get().getState());
      standby.readStepManifest(standby.step.getLastManifest());
    }
    if (standby.step.getNumber() == 0) {
      standby.loadBase(begun, random);
    } else {
      standby.resume();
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
    ArchiveManifest last = findLastManifest();
    if (last.hasSeal()) {
      checkSuccessor(last.getSeal().getSuccessorEpoch());
      return false;
    }
    if (last.getNumber() > step.getLastManifest()) {
      runNextStep(last, /* isLast= */ false);
    } else {
      checkContinuity(last);
      // The refusal is not stored, because the cluster can return before it has archived elsewhere.
      Optional<String> move = reader.findMove(followedEpoch);
      if (move.isPresent()) {
        throw createUnusable(move.get());
      }
    }
    return true;
  }

  /**
   * Checks all that the promotion needs, seals the archive, and loads the rest. The result
   * continues as after {@link ArchiveRestore#loadCut}.
   *
   * @param lastCheck can throw. It runs before the seal, unless an earlier run has passed it
   */
  public RestorePlan promote(boolean acceptsLoss, Runnable lastCheck) {
    seals.findSuccessor(followedEpoch).ifPresent(this::checkSuccessor);
    seals.findSuccessor(epoch).ifPresent(this::checkSuccessor);
    if (!step.getIsLast()) {
      runNextStep(openPlanner().getLastManifest(), /* isLast= */ false);
      RestorePlanner unsealed = openPlanner();
      RestorePlan checked = createPlan(unsealed, acceptsLoss);
      loader.requireFinalizedUpgrade(unsealed.getClusterVersion(), checked);
      loader.requireAccess(checked);
      lastCheck.run();
      checkSuccessor(seals.sealEpoch(followedEpoch, epoch));
    }
    RestorePlanner planner = openPlanner();
    while (!step.getIsLast()) {
      runNextStep(planner.getLastManifest(), /* isLast= */ true);
    }
    RestorePlan plan = createPlan(planner, acceptsLoss);
    LogReplayer replayer = createReplayer(plan.cut().timestamp());
    replayer.addNewestSettings(plan);
    replayer.finishReplay();
    plan.erasures().forEach(loader::addErasure);
    return plan;
  }

  private RestorePlan createPlan(RestorePlanner planner, boolean acceptsLoss) {
    return planner.completePlan(
        new RestoreRequest(Cut.Target.LATEST, /* replaysTail= */ true, acceptsLoss),
        BaseBackup.newBuilder()
            .setTimestamp(step.getBaseTimestamp())
            .setHorizon(step.getHorizon())
            .build(),
        List.of(Objects.requireNonNull(lastLog)));
  }

  private void checkSuccessor(int successorEpoch) {
    if (successorEpoch != epoch) {
      throw storeRefusal("a restore has sealed the archive for another cluster");
    }
  }

  private RestorePlanner openPlanner() {
    RestorePlanner planner = new RestorePlanner(reader);
    if (planner.getNewestEpoch() != followedEpoch) {
      throw storeRefusal("a restored cluster has continued the archive in a later epoch");
    }
    return planner;
  }

  /** Only the promotion loads what can be lost: the tail, the revocations and the erasures. */
  private void loadBase(Optional<Epochs> begun, RandomGenerator random) {
    ArchiveRestore restore =
        new ArchiveRestore(
            reader,
            loader,
            new RestoreRequest(
                Cut.Target.LATEST, /* replaysTail= */ false, /* acceptsLoss= */ true));
    RestorePlan plan = restore.planRestore(begun, random);
    RestorePlan.EpochLog log = plan.logs().getLast();
    ArchiveHeader header = readHeader(plan.cut().epoch());
    StandbyStep.Builder first =
        StandbyStep.newBuilder()
            .setLastManifest(log.end().getNumber())
            .setLastPosition(createPosition(log.end()))
            .setClusterId(header.getClusterId())
            .setArchiveId(header.getArchiveId())
            .setBaseTimestamp(plan.base().getTimestamp())
            .setHorizon(plan.base().getHorizon());
    restore
        .loadHistory(plan, maxPageBytes, EpochState.newBuilder().setStandby(first))
        .finishReplay();
    adoptState(loader.findBegunRestore().orElseThrow().getState());
    lastLog = log;
    if (step.getNumber() > 0) {
      applyStep();
    }
  }

  private void resume() {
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
    if (!step.getRefusal().isEmpty()) {
      throw createUnusable(step.getRefusal());
    }
    if (step.getNumber() == 0) {
      // The origin has this position also if release 0.4.0 has loaded the base.
      step =
          step.toBuilder()
              .setLastPosition(
                  StandbyStep.Position.newBuilder()
                      .setNumber(step.getLastManifest())
                      .setTimestamp(origin.getTimestamp()))
              .build();
    }
    if (hasUncheckedSteps()) {
      reader.warn(
          "Release 0.4.0 has loaded a part of this standby, and did not record from which log. If"
              + " the archive has gone back to an earlier copy since then, the standby can lack"
              + " commits. Replace it, or restore from the archive.");
    }
  }

  private boolean hasUncheckedSteps() {
    return step.getHasUncheckedSteps()
        || step.getLastPosition().getNumber() != step.getLastManifest();
  }

  /** If another process has begun a step first, it applies that one instead. */
  private void runNextStep(ArchiveManifest last, boolean isLast) {
    ArchiveManifest applied = checkContinuity(last);
    loader.requireClusterVersion(last.getClusterVersion());
    ArchiveManifest end = last.getNumber() > applied.getNumber() ? last : applied;
    adoptState(
        beginStep(
            step.toBuilder()
                .setFirstManifest(applied.getNumber())
                .setFirstPosition(createPosition(applied))
                .setLastManifest(end.getNumber())
                .setLastPosition(createPosition(end))
                .setHasUncheckedSteps(hasUncheckedSteps())
                .setIsLast(isLast)));
    setCutIfLast();
    applyStep();
  }

  /** Returns the state of the root's shard, which can have another step. */
  private EpochState beginStep(StandbyStep.Builder next) {
    BackupRequest.Builder request =
        BackupRequest.newBuilder()
            .setEpoch(epoch)
            .setBeginStandbyStep(next.setNumber(step.getNumber() + 1));
    return reader
        .awaiter()
        .await(loader.getClient().callFirstShard(BackupClient.FIRST_KEY, request))
        .response()
        .getEpochState();
  }

  /**
   * Throws unless the log up to {@code last} continues what the standby has. Returns the manifest
   * that it has reached.
   */
  private ArchiveManifest checkContinuity(ArchiveManifest last) {
    ArchiveManifest applied = readStepManifest(step.getLastManifest());
    // A base is at or above the complete_after of all manifests that continue it.
    if (last.getCompleteAfter() > Math.min(applied.getCompleteAfter(), step.getBaseTimestamp())) {
      throw storeRefusal(
          "the archive's log has a gap, because a shard has dropped its queue, or the archive was moved or replaced");
    }
    return applied;
  }

  /** Throws unless the archive has the very manifest that the step names with {@code number}. */
  private ArchiveManifest readStepManifest(long number) {
    ArchiveManifest manifest;
    try {
      manifest = readManifest(number);
    } catch (DamagedObjectException e) {
      // Another archive, or a gap, shows that the manifest will not return.
      long archiveId = readHeader(followedEpoch).getArchiveId();
      throw (archiveId != 0 && archiveId != step.getArchiveId())
              || findLastManifest().getCompleteAfter() > step.getBaseTimestamp()
          ? createOtherLogError()
          : createUnusable(Failures.describe(e));
    }

    for (StandbyStep.Position position : List.of(step.getFirstPosition(), step.getLastPosition())) {
      if (position.getNumber() == number && position.getTimestamp() != manifest.getTimestamp()) {
        throw createOtherLogError();
      }
    }
    return manifest;
  }

  /** A mistyped location is no reason to give the standby up, but later commits elsewhere are. */
  private NomadtreeException createOtherLogError() {
    String problem =
        "the archive does not have the log that this standby has followed, so it was moved, emptied or replaced with an earlier copy";
    ArchiveManifest last = findLastManifest();
    return step.getClusterId() == readHeader(followedEpoch).getClusterId()
            && last.getTimestamp() > step.getLastPosition().getTimestamp()
        ? storeRefusal(problem)
        : createUnusable(problem);
  }

  /** Returns the error, which all later runs get too, whatever archive they see. */
  private NomadtreeException storeRefusal(String problem) {
    var _ = beginStep(StandbyStep.newBuilder().setRefusal(problem));
    return createUnusable(problem);
  }

  /** Returns the default instance if the header is missing or damaged. */
  private ArchiveHeader readHeader(int headerEpoch) {
    return reader
        .awaiter()
        .await(ObjectStores.ignoreDamage(Manifests.readHeader(reader.store(), headerEpoch)))
        .orElse(ArchiveHeader.getDefaultInstance());
  }

  private static StandbyStep.Position createPosition(ArchiveManifest manifest) {
    return StandbyStep.Position.newBuilder()
        .setNumber(manifest.getNumber())
        .setTimestamp(manifest.getTimestamp())
        .build();
  }

  private void setCutIfLast() {
    if (step.getIsLast()) {
      BackupRequest.Builder request =
          BackupRequest.newBuilder()
              .setEpoch(epoch)
              .setSetStandbyCut(readStepManifest(step.getLastManifest()).getTimestamp());
      reader.awaiter().await(loader.getClient().callAllShards(KeyRange.ALL, request));
    }
  }

  private void applyStep() {
    ArchiveManifest first = readStepManifest(step.getFirstManifest());
    ArchiveManifest last = readStepManifest(step.getLastManifest());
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
    List<LogScanner.Damage> damages = LogScanner.scanRounds(reader, start, end, blocks);
    if (!damages.isEmpty()) {
      throw createUnusable(Failures.describe(damages.getFirst().error()));
    }

    return blocks;
  }

  private LogReplayer createReplayer(long appliedTimestamp) {
    return new LogReplayer(loader, reader.awaiter(), appliedTimestamp, maxPageBytes);
  }

  private ArchiveManifest findLastManifest() {
    return reader.awaiter().await(Manifests.findLast(reader.store(), followedEpoch)).manifest();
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
