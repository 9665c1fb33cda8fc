package io.nomadtree.server.restore;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.Manifests;
import io.nomadtree.server.erasure.ErasureArchive;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveSeal;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Restores a cluster from an archive: {@link #planRestore}, {@link #loadCut}, and then {@link
 * BackupLoader#finishRestore}. A restore that was interrupted can run again. For one use.
 */
public final class ArchiveRestore {
  /** The size of one shard's part of a page of the log, before compression. */
  public static final int DEFAULT_PAGE_BYTES = 2 << 20;

  private final ArchiveReader reader;
  private final BackupLoader loader;
  private final BasePages pages;
  private final boolean isTest;
  private int epoch;

  /** A test restore leaves the archive unchanged, so the former cluster goes on. */
  public ArchiveRestore(ArchiveReader reader, BackupLoader loader, boolean isTest) {
    this.reader = reader;
    this.loader = loader;
    this.isTest = isTest;
    pages = new BasePages(reader, loader.getClient());
  }

  /** Checks all that a restore to {@code target} needs. It needs no cluster, and writes nothing. */
  public static RestorePlan verifyArchive(ArchiveReader reader, Cut.Target target) {
    RestorePlanner planner = new RestorePlanner(reader);
    return planner.createPlan(planner.selectCut(target), new BasePages(reader, null));
  }

  /**
   * Seals the archive, and checks all that the restore needs. The seal stops the former cluster for
   * good, so it follows the checks of the new cluster, the key and the target.
   */
  public RestorePlan planRestore(Cut.Target target, RandomGenerator random) {
    Optional<Epochs> begun = loader.findBegunRestore();
    if (!isTest && begun.isPresent() && begun.get().getState().hasStandby()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "the cluster is a standby; finish it with 'cluster promote'");
    }
    epoch = begun.map(Epochs::getCurrent).orElseGet(() -> BackupLoader.createEpoch(random));
    RestorePlanner planner = new RestorePlanner(reader);
    if (!isTest) {
      planner.checkCovered(selectCut(planner, target, begun));
      sealArchive(planner.getNewestEpoch(), epoch);
      planner = new RestorePlanner(reader);
    }
    return planner.createPlan(selectCut(planner, target, begun), pages);
  }

  /** Loads the base and the log. The cluster serves nothing yet. */
  public void loadCut(RestorePlan plan, int maxPageBytes) {
    addErasures();
    loadCut(plan, maxPageBytes, EpochState.newBuilder());
  }

  /** The cluster repeats them before it serves. */
  void addErasures() {
    for (String name : reader.listDirectory(ErasureArchive.DIRECTORY)) {
      if (!name.matches(".*/[0-9a-f]{16}")) {
        continue;
      }
      loader.addErasure(
          reader.readObject(
              name, (_, content) -> Messages.parse(ErasureDocument.parser(), content)));
    }
  }

  /** {@code proposed} can have the first step of a standby. */
  void loadCut(RestorePlan plan, int maxPageBytes, EpochState.Builder proposed) {
    loader.beginRestore(
        proposed
            .addAllOrigins(plan.origins())
            .addOrigins(
                EpochOrigin.newBuilder()
                    .setEpoch(epoch)
                    .setParentEpoch(plan.cut().epoch())
                    .setTimestamp(plan.cut().timestamp())
                    .setIsLatestCut(plan.isLatest() && !isTest))
            .setRestoredBase(plan.base().getTimestamp())
            .build());
    pages.loadPages(plan.base(), loader);
    LogReplayer replayer =
        new LogReplayer(loader, reader.awaiter(), plan.base().getTimestamp(), maxPageBytes);
    for (RestorePlan.EpochLog log : plan.logs()) {
      LogMerger.mergeBlocks(reader, log.blocks())
          .forEach(entry -> replayer.addEntry(entry, log.cut()));
    }
    plan.access().ifPresent(replayer::addAccess);
    replayer.finishReplay();
  }

  /**
   * Returns the chunks of the cut's epoch that have a verdict above the cut, ascending by their
   * last verdict. A shard's part ends, with a warning, at a segment that is missing or damaged.
   */
  public Iterator<StoredChunk> readTail(RestorePlan plan) {
    RestorePlan.EpochLog log = plan.logs().getLast();
    int cutEpoch = plan.cut().epoch();
    List<LogScanner.Block> blocks = new ArrayList<>(log.blocks());
    for (String directory : reader.listNumbered(ArchiveNames.getSegmentDirectory(cutEpoch))) {
      int shardId = (int) ArchiveNames.parseNumber(directory);
      new LogScanner(reader, cutEpoch, shardId, blocks)
          .scanSegments(LogScanner.getNextPosition(log.end(), shardId), LogScanner.UNLIMITED)
          .ifPresent(
              damage ->
                  reader.warn(
                      "The tail of shard %d ends early: %s."
                          .formatted(shardId, damage.error().getMessage())));
    }
    blocks.removeIf(block -> block.highestTimestamp() <= log.cut());
    return LogMerger.mergeBlocks(reader, blocks)
        .filter(entry -> entry.getTimestamp() > log.cut())
        .map(entry -> entry.getDecision())
        .filter(decision -> !decision.getCompressedChunk().isEmpty())
        .map(
            decision ->
                ChunkCodec.decodeDecided(
                    decision.getCompressedChunk(), decision.getPartitionWritesList()))
        .iterator();
  }

  /** A second run keeps the cut of the first, although an unsealed archive has grown. */
  private static Cut selectCut(RestorePlanner planner, Cut.Target target, Optional<Epochs> begun) {
    return begun
        .filter(_ -> target.equals(Cut.Target.LATEST))
        .flatMap(epochs -> planner.findCut(epochs.getState().getOriginsList().getLast()))
        .orElseGet(() -> planner.selectCut(target));
  }

  /**
   * Ends {@code newestEpoch}. If an earlier restore has done that, it ends the epoch of that
   * restore, whose cluster can still come to serve.
   */
  void sealArchive(int newestEpoch, int successorEpoch) {
    for (int sealed = newestEpoch; sealed != successorEpoch; ) {
      Manifests.Last last = reader.awaiter().await(Manifests.findLast(reader.store(), sealed));
      if (last.manifest().hasSeal()) {
        sealed = last.manifest().getSeal().getSuccessorEpoch();
      } else {
        ArchiveManifest seal =
            ArchiveManifest.newBuilder()
                .setEpoch(sealed)
                .setNumber(last.number() + 1)
                .setSeal(ArchiveSeal.newBuilder().setSuccessorEpoch(successorEpoch))
                .build();
        appendSeal(seal);
      }
    }
  }

  /** A cluster that still runs can take the next numbers faster than a listing finds them. */
  private void appendSeal(ArchiveManifest first) {
    ArchiveManifest seal = first;
    while (!reader
        .awaiter()
        .await(
            reader
                .store()
                .putObjectIfAbsent(
                    ArchiveFormat.getName(seal), ArchiveFormat.encodeManifest(seal)))) {
      if (reader.readObject(ArchiveFormat.getName(seal), ArchiveFormat::decodeManifest).hasSeal()) {
        return;
      }
      seal = seal.toBuilder().setNumber(seal.getNumber() + 1).build();
    }
  }
}
