package io.nomadtree.server.restore;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.Manifests;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ManifestShard;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.runtime.Failures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks the segments above a cut, in its epoch and in all later ones. The tail follows the newest
 * branch of the history that has all archived transactions, or else the newest one, whose omissions
 * are a loss. For one use.
 */
final class TailPlanner {
  /** The rounds of {@code epoch} for which {@code isGood} holds precede the problem. */
  record Problem(String description, ArchivedEpoch epoch, Predicate<ArchiveManifest> isGood) {}

  /** {@code omittedIds} are the archived transactions that {@code logs} lack. */
  private record Branch(
      List<EpochOrigin> origins, List<RestorePlan.EpochLog> logs, Set<TransactionId> omittedIds) {}

  private final ArchiveReader reader;
  private final List<ArchivedEpoch> epochs;
  private final RestorePlan.EpochLog cutLog;
  private final List<Problem> problems = new ArrayList<>();

  /** {@code epochs} begins with that of {@code cutLog}, which is the log up to the cut. */
  TailPlanner(ArchiveReader reader, List<ArchivedEpoch> epochs, RestorePlan.EpochLog cutLog) {
    this.reader = reader;
    this.epochs = epochs;
    this.cutLog = cutLog;
  }

  /** Returns what the result of {@link #planTail} lacks. */
  List<Problem> getProblems() {
    return problems;
  }

  ArchivedTail planTail() {
    List<RestorePlan.EpochLog> wholeLogs = scanEpochs();
    List<List<EpochOrigin>> candidates = listLaterOrigins();
    Branch newest = createBranch(candidates.getFirst(), wholeLogs);
    Branch branch =
        Stream.concat(
                Stream.of(newest),
                candidates.stream().skip(1).map(origins -> createBranch(origins, wholeLogs)))
            .filter(candidate -> candidate.omittedIds.isEmpty())
            .findFirst()
            .orElse(newest);
    branch.origins.forEach(this::checkParentIsArchived);
    if (!branch.omittedIds.isEmpty()) {
      addProblem(
          "%d archived transactions, such as %s, are on another branch of the history, which an earlier restore with --at has made"
              .formatted(
                  branch.omittedIds.size(),
                  TransactionIds.format(branch.omittedIds.iterator().next())));
    }
    List<RestorePlan.EpochLog> logs = new ArrayList<>(branch.logs);
    List<EpochOrigin> origins = new ArrayList<>(branch.origins);
    addEpochsWithoutRound(logs, origins);
    long completeThrough = problems.isEmpty() ? wholeLogs.getFirst().end().getTimestamp() : 0;
    return new ArchivedTail(cutLog.cut(), completeThrough, logs, origins, findSecret(logs));
  }

  /** Counts the verdicts above the cut on all branches. {@link #getProblems} can hide others. */
  long countVerdicts() {
    LongAdder count = new LongAdder();
    scanEpochs()
        .forEach(log -> readIds(log.blocks(), cutLog.cut(), log.cut(), _ -> count.increment()));
    return count.sum();
  }

  private List<RestorePlan.EpochLog> scanEpochs() {
    return epochs.stream()
        .map(
            epoch ->
                new RestorePlan.EpochLog(epoch.getLastManifest(), Long.MAX_VALUE, scanEpoch(epoch)))
        .toList();
  }

  private Branch createBranch(List<EpochOrigin> origins, List<RestorePlan.EpochLog> wholeLogs) {
    Map<Integer, Long> endsByEpoch = new HashMap<>();
    endsByEpoch.put(
        origins.isEmpty() ? epochs.getFirst().getEpoch() : origins.getLast().getEpoch(),
        Long.MAX_VALUE);
    origins.forEach(origin -> endsByEpoch.put(origin.getParentEpoch(), origin.getTimestamp()));

    List<RestorePlan.EpochLog> logs = new ArrayList<>();
    Set<TransactionId> omittedIds = new LinkedHashSet<>();
    for (RestorePlan.EpochLog whole : wholeLogs) {
      long end = endsByEpoch.getOrDefault(whole.end().getEpoch(), 0L);
      if (end != 0) {
        logs.add(new RestorePlan.EpochLog(whole.end(), end, whole.blocks()));
      }
      readIds(whole.blocks(), end, whole.end().getTimestamp(), omittedIds::add);
    }
    // An earlier restore can have replayed what it left out, or devices have resent that.
    if (!omittedIds.isEmpty()) {
      logs.forEach(log -> readIds(log.blocks(), 0, log.cut(), omittedIds::remove));
    }
    return new Branch(origins, logs, omittedIds);
  }

  /**
   * A restored cluster can lose the root's shard before its first round, while the others upload.
   */
  private void addEpochsWithoutRound(List<RestorePlan.EpochLog> logs, List<EpochOrigin> origins) {
    int parentEpoch = logs.getLast().end().getEpoch();
    Seals seals = new Seals(reader);
    for (OptionalInt next = seals.findSuccessor(epochs.getLast().getEpoch());
        next.isPresent();
        next = seals.findSuccessor(next.getAsInt())) {
      Optional<EpochOrigin> origin =
          reader
              .awaiter()
              .await(
                  ObjectStores.ignoreDamage(Manifests.readHeader(reader.store(), next.getAsInt())))
              .map(header -> header.getOriginsList().getLast())
              .filter(last -> last.getParentEpoch() == parentEpoch && last.getIsLatestCut());
      if (origin.isPresent()) {
        ArchiveManifest none = ArchiveManifest.newBuilder().setEpoch(next.getAsInt()).build();
        List<LogScanner.Block> blocks = new ArrayList<>();
        scanAfterLastRound(none, blocks);
        logs.add(new RestorePlan.EpochLog(none, Long.MAX_VALUE, blocks));
        origins.add(origin.get());
      }
    }
  }

  /**
   * Returns the restores that lead from the cut to the end of each branch that has it, newest
   * first. The cut's own epoch needs none.
   */
  private List<List<EpochOrigin>> listLaterOrigins() {
    int cutEpoch = epochs.getFirst().getEpoch();
    Stream<List<EpochOrigin>> later =
        epochs.reversed().stream()
            .map(
                epoch ->
                    epoch.getOrigins().stream()
                        .dropWhile(origin -> origin.getParentEpoch() != cutEpoch)
                        .toList())
            .filter(
                origins -> !origins.isEmpty() && origins.getFirst().getTimestamp() >= cutLog.cut());
    return Stream.concat(later, Stream.of(List.<EpochOrigin>of())).toList();
  }

  private void checkParentIsArchived(EpochOrigin origin) {
    if (epochs.stream()
        .noneMatch(
            epoch ->
                epoch.getEpoch() == origin.getParentEpoch()
                    && epoch.getLastManifest().getTimestamp() >= origin.getTimestamp())) {
      addProblem(
          "the archive lacks the manifests of epoch %d up to timestamp %s"
              .formatted(origin.getParentEpoch(), Timestamps.format(origin.getTimestamp())));
    }
  }

  private List<LogScanner.Block> scanEpoch(ArchivedEpoch epoch) {
    boolean hasCut = epoch.getEpoch() == cutLog.end().getEpoch();
    ArchiveManifest start = hasCut ? cutLog.end() : ArchiveManifest.getDefaultInstance();
    ArchiveManifest last = epoch.getLastManifest();
    long startTimestamp = hasCut ? cutLog.cut() : epoch.getFirstTimestamp();
    if (last.getCompleteAfter() > Math.max(startTimestamp, start.getCompleteAfter())) {
      problems.add(
          new Problem(
              "the log of epoch %d has a gap that ends at timestamp %s, and only a base backup has those commits"
                  .formatted(epoch.getEpoch(), Timestamps.format(last.getCompleteAfter())),
              epoch,
              manifest -> manifest.getCompleteAfter() <= startTimestamp));
    }
    epoch
        .getDamageAtEnd()
        .ifPresent(
            damage -> problems.add(new Problem(Failures.describe(damage), epoch, _ -> true)));

    List<LogScanner.Block> blocks = new ArrayList<>(hasCut ? cutLog.blocks() : List.of());
    for (ManifestShard shard : last.getShardsList()) {
      // The segments before a gap still count.
      long position =
          LogScanner.findNextPosition(start, shard.getShardId()).orElse(shard.getFirstPosition());
      for (LogScanner.Damage damage :
          new LogScanner(reader, epoch.getEpoch(), shard.getShardId(), blocks)
              .scanPastDamage(position, shard.getNextPosition())) {
        problems.add(new Problem(Failures.describe(damage.error()), epoch, damage::follows));
      }
    }
    scanAfterLastRound(last, blocks);
    return blocks;
  }

  /** No reply has called these entries archived, so a damage among them is no loss. */
  private void scanAfterLastRound(ArchiveManifest last, List<LogScanner.Block> blocks) {
    for (String directory :
        reader.listNumbered(ArchiveNames.getSegmentDirectory(last.getEpoch()))) {
      int shardId = (int) ArchiveNames.parseNumber(directory);
      new LogScanner(reader, last.getEpoch(), shardId, blocks)
          .scanSegments(
              LogScanner.findNextPosition(last, shardId).orElse(LogScanner.FIRST_EXISTING),
              LogScanner.UNLIMITED)
          .ifPresent(
              damage ->
                  reader.warn(
                      "The tail of shard %d ends early, after the last round: %s."
                          .formatted(shardId, damage.error().getMessage())));
    }
  }

  private void readIds(
      List<LogScanner.Block> blocks, long after, long through, Consumer<TransactionId> consumer) {
    if (after < through) {
      ArchivedTail.readChunks(
          reader,
          blocks,
          after,
          through,
          chunk ->
              chunk.getTransactionsList().stream()
                  .map(StoredTransaction::getVerdict)
                  .filter(verdict -> verdict.getTimestamp() > after)
                  .forEach(verdict -> consumer.accept(verdict.getTransaction())));
    }
  }

  private static ByteString findSecret(List<RestorePlan.EpochLog> logs) {
    return logs.reversed().stream()
        .flatMap(log -> log.blocks().stream())
        .map(LogScanner.Block::idempotencySecret)
        .filter(secret -> !secret.isEmpty())
        .findFirst()
        .orElse(ByteString.EMPTY);
  }

  private void addProblem(String description) {
    problems.add(new Problem(description, epochs.getLast(), _ -> true));
  }
}
