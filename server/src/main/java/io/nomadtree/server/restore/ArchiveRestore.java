package io.nomadtree.server.restore;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.shard.Epochs;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;

/**
 * Restores a cluster from an archive: {@link #planRestore}, {@link #sealArchive} unless it is a
 * test, {@link #loadCut}, and then {@link BackupLoader#finishRestore}. A restore that was
 * interrupted can run again, also beside the first run. For one use.
 */
public final class ArchiveRestore {
  /** The size of one shard's part of a page of the log, before compression. */
  public static final int DEFAULT_PAGE_BYTES = 2 << 20;

  private final ArchiveReader reader;
  private final BackupLoader loader;
  private final RestoreRequest request;
  private final BasePages pages;
  private int epoch;
  private boolean isSealed;

  public ArchiveRestore(ArchiveReader reader, BackupLoader loader, RestoreRequest request) {
    this.reader = reader;
    this.loader = loader;
    this.request = request;
    pages = new BasePages(reader, loader.getClient());
  }

  /** Checks all that {@code request} needs. It needs no cluster, and writes nothing. */
  public static RestorePlan verifyArchive(ArchiveReader reader, RestoreRequest request) {
    RestorePlanner planner = new RestorePlanner(reader);
    warnOfOtherSuccessor(reader, planner, /* ownEpoch= */ 0);
    return planner.createPlan(
        request,
        planner.selectCut(request.target()),
        Optional.empty(),
        new BasePages(reader, null));
  }

  /** Returns a phrase for the archived verdicts above the cut of {@code plan}, if it has any. */
  public static Optional<String> describeTail(ArchiveReader reader, RestorePlan plan) {
    TailPlanner planner = new RestorePlanner(reader).createTailPlanner(plan.logs().getLast());
    long count = planner.countVerdicts();
    String phrase = count + " archived transactions after the cut";
    if (!planner.getProblems().isEmpty()) {
      return Optional.of(phrase + ", and those that a damage or a gap in the log hides");
    }
    return count == 0 ? Optional.empty() : Optional.of(phrase);
  }

  /** Checks the new cluster, and all that the request needs. It leaves the archive unchanged. */
  public RestorePlan planRestore(RandomGenerator random) {
    RestorePlan plan = planRestore(findBegunRestore(), random);
    loader.requireAccess(plan);
    return plan;
  }

  RestorePlan planRestore(Optional<Epochs> begun, RandomGenerator random) {
    epoch = begun.map(Epochs::getCurrent).orElseGet(() -> loader.reserveEpoch(random));
    RestorePlanner planner = new RestorePlanner(reader);
    loader.requireClusterVersion(planner.getClusterVersion());
    warnOfOtherSuccessor(reader, planner, epoch);
    return planner.createPlan(request, selectCut(planner, begun), findBegunBase(begun), pages);
  }

  /**
   * Stops the former cluster for good. Returns the plan for the sealed archive, which can have
   * grown since {@code checked}.
   */
  public RestorePlan sealArchive(RestorePlan checked) {
    RestorePlanner unsealed = new RestorePlanner(reader);
    loader.requireFinalizedUpgrade(unsealed.getClusterVersion(), checked);
    Seals seals = new Seals(reader);
    // A successor has a round only after its seal, so this order rules out a cycle of seals.
    if (seals.findSuccessor(epoch).isPresent()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "a later restore has replaced the one that began on this cluster; use a new cluster");
    }
    // The cluster of an earlier restore can still come to serve, so its epoch ends too.
    for (int sealed = unsealed.getNewestEpoch(); sealed != epoch; ) {
      sealed = seals.sealEpoch(sealed, epoch);
    }
    isSealed = true;
    Optional<Epochs> begun = findBegunRestore();
    RestorePlanner planner = new RestorePlanner(reader);
    Cut cut = selectCut(planner, begun);
    return cut.equals(checked.cut())
        ? planner.completePlan(request, checked.base(), checked.logs())
        : planner.createPlan(request, cut, findBegunBase(begun), pages);
  }

  /** Loads all but the tail. The cluster serves nothing yet. */
  public void loadCut(RestorePlan plan, int maxPageBytes) {
    plan.erasures().forEach(loader::addErasure);
    LogReplayer replayer = loadHistory(plan, maxPageBytes, EpochState.newBuilder());
    replayer.addNewestSettings(plan);
    replayer.finishReplay();
  }

  /**
   * Loads the base, and returns an unfinished replay of the log. {@code proposed} can have the
   * first step of a standby.
   */
  LogReplayer loadHistory(RestorePlan plan, int maxPageBytes, EpochState.Builder proposed) {
    loader.beginRestore(
        proposed
            .addAllOrigins(plan.origins())
            .addOrigins(
                EpochOrigin.newBuilder()
                    .setEpoch(epoch)
                    .setParentEpoch(plan.cut().epoch())
                    .setTimestamp(plan.cut().timestamp())
                    .setIsLatestCut(plan.isLatest() && isSealed))
            .setRestoredBase(plan.base().getTimestamp())
            .build());
    pages.loadPages(plan.base(), loader);

    LogReplayer replayer =
        new LogReplayer(loader, reader.awaiter(), plan.base().getTimestamp(), maxPageBytes);
    for (RestorePlan.EpochLog log : plan.logs()) {
      LogMerger.mergeBlocks(reader, log.blocks())
          .forEach(entry -> replayer.addEntry(entry, log.cut()));
    }
    return replayer;
  }

  private Optional<Epochs> findBegunRestore() {
    Optional<Epochs> begun = loader.findBegunRestore();
    if (begun.isPresent() && begun.get().getState().hasStandby()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "the cluster is a standby; finish it with 'cluster promote'");
    }
    return begun;
  }

  /** A base for the first run's cut can have reached the archive only after that run. */
  private static Optional<Long> findBegunBase(Optional<Epochs> begun) {
    return begun
        .map(Epochs::getState)
        .filter(EpochState::getIsRestoring)
        .map(EpochState::getRestoredBase);
  }

  /** A second run keeps the cut of the first, although an unsealed archive has grown. */
  private Cut selectCut(RestorePlanner planner, Optional<Epochs> begun) {
    return begun
        .filter(_ -> request.target().equals(Cut.Target.LATEST))
        .flatMap(epochs -> planner.findCut(epochs.getState().getOriginsList().getLast()))
        .orElseGet(() -> planner.selectCut(request.target()));
  }

  private static void warnOfOtherSuccessor(
      ArchiveReader reader, RestorePlanner planner, int ownEpoch) {
    OptionalInt successor = new Seals(reader).findSuccessor(planner.getNewestEpoch());
    if (successor.isPresent() && successor.getAsInt() != ownEpoch) {
      reader.warn(
          "An earlier restore has sealed this archive for epoch %d, which has no round here. If that cluster has served, its own archive is the newer one."
              .formatted(successor.getAsInt()));
    }
  }
}
