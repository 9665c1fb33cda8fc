package io.nomadtree.cli.backup;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.recovery.TailReplayer;
import io.nomadtree.server.restore.ArchiveReader;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.TransactionStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The part of {@code restore} that replays the verdicts above the cut, with its options. */
final class TailOptions {
  /** The chunks with a verdict above the cut. They can be read more than once. */
  interface Tail {
    Tail EMPTY = _ -> {};

    void readChunks(Consumer<StoredChunk> consumer) throws IOException;
  }

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(names = "--replay", description = "With --at: replay the transactions after that time.")
  private boolean replaysTail;

  @Option(
      names = "--except",
      paramLabel = "ID",
      split = ",",
      description = "As --replay, but store these transactions as failed.")
  private List<String> excludedIds = new ArrayList<>();

  TailOptions() {}

  /** For a command without the options, which replays the whole tail. */
  TailOptions(CommandSpec spec) {
    this.spec = spec;
  }

  boolean isReplayRequested() {
    return replaysTail || !excludedIds.isEmpty();
  }

  Set<TransactionId> parseExcludedIds() {
    Set<TransactionId> ids = new LinkedHashSet<>();
    for (String text : excludedIds) {
      try {
        ids.add(TransactionIds.parse(text.strip()));
      } catch (NomadtreeException e) {
        throw new ParameterException(spec.commandLine(), "--except: " + e.getMessage(), e);
      }
    }
    return ids;
  }

  /**
   * Throws unless {@code tail} has each excluded transaction, because the restore would keep it.
   *
   * @return the timestamp of the last verdict, or {@code cut} if there is none
   */
  long checkTail(Tail tail, long cut) throws IOException {
    Set<TransactionId> missingIds = parseExcludedIds();
    AtomicLong lastTimestamp = new AtomicLong(cut);
    tail.readChunks(
        chunk -> {
          lastTimestamp.accumulateAndGet(TransactionStore.getTimestamp(chunk), Math::max);
          chunk.getTransactionsList().stream()
              .map(StoredTransaction::getVerdict)
              .filter(verdict -> verdict.getTimestamp() > cut)
              .forEach(verdict -> missingIds.remove(verdict.getTransaction()));
        });
    if (!missingIds.isEmpty()) {
      throw new IOException(
          "no verdict after the cut is of %s; check --except, or choose an earlier --at"
              .formatted(missingIds.stream().map(TransactionIds::format).toList()));
    }
    return lastTimestamp.get();
  }

  /** As {@link #checkTail}, for the tail of an archive. */
  void checkTail(ArchiveReader reader, RestorePlan plan) throws IOException {
    if (!excludedIds.isEmpty()) {
      var _ =
          checkTail(consumer -> plan.tail().readChunks(reader, consumer), plan.cut().timestamp());
    }
  }

  /** Finishes a restore from an archive, or a promotion. */
  Epochs finishRestore(BackupLoader loader, ArchiveReader reader, RestorePlan plan)
      throws IOException {
    return finishRestore(
        loader,
        plan.base().getHorizon(),
        plan.lostCeiling(),
        plan.getCompleteThrough(),
        plan.tail().laterOrigins(),
        consumer -> plan.tail().readChunks(reader, consumer));
  }

  /** Finishes the restore that {@code loader} has loaded up to the cut, and opens the cluster. */
  Epochs finishRestore(
      BackupLoader loader,
      long horizon,
      long lostCeiling,
      long completeThrough,
      List<EpochOrigin> laterOrigins,
      Tail tail)
      throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    Map<TailReplayer.Outcome, Long> counts = new EnumMap<>(TailReplayer.Outcome.class);
    TailReplayer replayer =
        TailReplayer.beginReplay(
            loader,
            horizon,
            lostCeiling,
            completeThrough,
            laterOrigins,
            parseExcludedIds(),
            (outcome, original, verdict) -> {
              counts.merge(outcome, 1L, Long::sum);
              printOutcome(output, outcome, original, verdict);
            });
    tail.readChunks(replayer::replayChunk);
    replayer.openCluster();
    if (!counts.isEmpty()) {
      output.printf(
          "Transactions after the cut: %d committed, %d committed with a new fallback, %d wait in the inbox, %d had failed, %d excluded, %d lost because they were pruned%n",
          counts.getOrDefault(TailReplayer.Outcome.COMMITTED, 0L),
          counts.getOrDefault(TailReplayer.Outcome.NEW_FALLBACK, 0L),
          counts.getOrDefault(TailReplayer.Outcome.WAITING, 0L),
          counts.getOrDefault(TailReplayer.Outcome.FAILED, 0L),
          counts.getOrDefault(TailReplayer.Outcome.EXCLUDED, 0L),
          counts.getOrDefault(TailReplayer.Outcome.PRUNED, 0L));
    }
    return replayer.epochs();
  }

  private static void printOutcome(
      PrintWriter output,
      TailReplayer.Outcome outcome,
      StoredTransaction original,
      Verdict verdict) {
    String id = TransactionIds.format(verdict.getTransaction());
    switch (outcome) {
      case WAITING ->
          output.printf(
              "Waits: %s by %s: %s%n",
              id,
              original.getAuthor(),
              verdict.hasError() ? verdict.getError().getMessage() : verdict.getGuardFailure());
      case NEW_FALLBACK ->
          output.printf(
              "New fallback: %s by %s, in the operations %s%n",
              id, original.getAuthor(), verdict.getNewFallbackIndexesList());
      case COMMITTED, FAILED, EXCLUDED, PRUNED -> {}
    }
  }
}
