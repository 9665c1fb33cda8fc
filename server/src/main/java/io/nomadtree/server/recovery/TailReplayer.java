package io.nomadtree.server.recovery;

import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.restore.Awaiter;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.TransactionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Replays the verdicts above a restore's cut, one chunk at a time, and then opens the cluster. Each
 * transaction is evaluated again as a whole, because commits that it had read can be lost. A second
 * run gets the stored verdicts of the first. For the thread of a restore.
 *
 * @param epochs those of the cluster, once all shards have loaded the cut
 * @param laterOrigins of the epochs after the cut's that the tail runs through
 * @param excludedIds commits that are stored as failed instead
 */
public record TailReplayer(
    BackupClient client,
    Awaiter awaiter,
    Epochs epochs,
    List<EpochOrigin> laterOrigins,
    Set<TransactionId> excludedIds,
    Listener listener,
    Progress progress) {
  /** What the verdicts so far mean for the next ones. */
  private static final class Progress {
    /** The highest timestamp of a new verdict. */
    long replayedThrough;

    /** Up to it the tail lacks no commit of the cut's epoch. It is 0 once a commit has differed. */
    long completeThrough;

    Progress(long completeThrough) {
      this.completeThrough = completeThrough;
    }

    void addOutcome(Outcome outcome, Verdict verdict) {
      if (outcome != Outcome.PRUNED) {
        replayedThrough = Math.max(replayedThrough, verdict.getTimestamp());
      }
      if (outcome != Outcome.COMMITTED && outcome != Outcome.FAILED) {
        completeThrough = 0;
      }
    }
  }

  /** What has become of a transaction of the tail. */
  public enum Outcome {
    COMMITTED,
    /** It has committed, with a fallback that it did not have at first. */
    NEW_FALLBACK,
    /** It had committed, and is now in the inbox. */
    WAITING,
    /** It had failed, and stays so. */
    FAILED,
    EXCLUDED,
    /** It had committed, but its operations are pruned. It gets no verdict. */
    PRUNED
  }

  public interface Listener {
    /** {@code verdict} is the new one, or for {@code PRUNED} the original one. */
    void onOutcome(Outcome outcome, StoredTransaction original, Verdict verdict);
  }

  /**
   * Has the shards that {@code loader} has filled finish the cut, and serve only the replay.
   *
   * @param completeThrough up to which the tail has every commit of the cut's epoch, or 0
   */
  public static TailReplayer beginReplay(
      BackupLoader loader,
      long horizon,
      long lostCeiling,
      long completeThrough,
      List<EpochOrigin> laterOrigins,
      Set<TransactionId> excludedIds,
      Listener listener) {
    Epochs epochs = loader.finishCut(horizon, lostCeiling, /* awaitsTail= */ true);
    return new TailReplayer(
        loader.getClient(),
        loader.getAwaiter(),
        epochs,
        laterOrigins,
        excludedIds,
        listener,
        new Progress(completeThrough));
  }

  /** Call it for the chunks in the order of their last verdicts. */
  public void replayChunk(StoredChunk chunk) {
    // The root's shard opens first, so an earlier run has replayed everything.
    if (!epochs.getState().getAwaitsTail()) {
      return;
    }
    List<StoredTransaction> remaining = new ArrayList<>();
    for (StoredTransaction stored : chunk.getTransactionsList()) {
      if (stored.getVerdict().getTimestamp() <= epochs.getRestoredTimestamp()) {
        continue;
      }
      if (!stored.getContentHash().isEmpty()) {
        reportOutcome(Outcome.PRUNED, stored, stored.getVerdict());
      } else if (!isOverridePlaceholder(stored)) {
        remaining.add(stored);
      }
    }
    while (!remaining.isEmpty()) {
      List<Verdict> verdicts = sendTransactions(chunk, remaining);
      for (int index = 0; index < verdicts.size(); index++) {
        StoredTransaction original = remaining.get(index);
        reportOutcome(getOutcome(original, verdicts.get(index)), original, verdicts.get(index));
      }
      remaining.subList(0, verdicts.size()).clear();
    }
  }

  /** Lets all shards serve. */
  public void openCluster() {
    awaiter.await(
        client.callAllShards(
            KeyRange.ALL, BackupRequest.newBuilder().setEpoch(epochs.getCurrent()).setOpen(true)));
  }

  /**
   * It stood for effects that a force-rejoin had left. The cut has none, so a resend can commit.
   */
  private static boolean isOverridePlaceholder(StoredTransaction stored) {
    return stored.getVerdict().getStatus() != VerdictStatus.COMMITTED
        && TransactionStore.parseTransaction(stored).getOmission() == Omission.FORCED_REJOIN;
  }

  /** Returns the verdicts of a prefix of {@code transactions}. */
  private List<Verdict> sendTransactions(StoredChunk chunk, List<StoredTransaction> transactions) {
    StoredChunk.Builder part = chunk.toBuilder().clearTransactions();
    for (StoredTransaction stored : transactions) {
      part.addTransactions(isExcluded(stored) ? markFailed(stored) : stored);
      // A failed transaction ends a decision, so a longer request would be sent many times.
      if (isExcluded(stored) || stored.getVerdict().getStatus() != VerdictStatus.COMMITTED) {
        break;
      }
    }
    BackupRequest.Builder request =
        BackupRequest.newBuilder()
            .setEpoch(epochs.getCurrent())
            .setFirstTimestamp(epochs.getFirstTimestamp())
            .setReplayedThrough(progress.replayedThrough)
            .setHasCompletePast(hasCompletePast(transactions.getLast().getVerdict()))
            .addAllTailOrigins(laterOrigins)
            .setReplayPage(BackupFormat.encodeChunkPage(part.build()));
    return awaiter
        .await(client.callFirstShard(BackupClient.FIRST_KEY, request))
        .response()
        .getVerdictsList();
  }

  private void reportOutcome(Outcome outcome, StoredTransaction original, Verdict verdict) {
    progress.addOutcome(outcome, verdict);
    listener.onOutcome(outcome, original, verdict);
  }

  private boolean hasCompletePast(Verdict original) {
    return original.getTimestamp() <= progress.completeThrough
        && original.getEpoch() == epochs.getState().getOriginsList().getLast().getParentEpoch();
  }

  private boolean isExcluded(StoredTransaction stored) {
    return excludedIds.contains(stored.getVerdict().getTransaction());
  }

  /** The verdict has no claim, so the server does not retry the work. */
  private static StoredTransaction markFailed(StoredTransaction stored) {
    return stored.toBuilder()
        .setVerdict(
            Verdict.newBuilder()
                .setTransaction(stored.getVerdict().getTransaction())
                .setStatus(VerdictStatus.INVALID))
        .build();
  }

  private Outcome getOutcome(StoredTransaction original, Verdict verdict) {
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      return verdict.getNewFallbackIndexesCount() > 0 ? Outcome.NEW_FALLBACK : Outcome.COMMITTED;
    }
    if (isExcluded(original)) {
      return Outcome.EXCLUDED;
    }
    return original.getVerdict().getStatus() == VerdictStatus.COMMITTED
        ? Outcome.WAITING
        : Outcome.FAILED;
  }
}
