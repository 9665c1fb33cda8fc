package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.Decision;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.Finish;
import io.nomadtree.server.proto.RemoteFinish;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionIndexer;
import io.nomadtree.server.shard.WaitingIndex;
import io.nomadtree.server.tree.EncodedWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Builds the log entry that makes the verdicts of a chunk final. */
final class DecisionEncoder {
  /** For the copies of the token's grants in one chunk, which must fit in a log entry. */
  private static final int MAX_GRANT_BYTES = 256 << 10;

  private final UploadContext context;
  private final ShardMap shardMap;
  private final Map<Integer, ShardWrites.Builder> writesByShard = new TreeMap<>();
  private final ShardWrites.Builder homeWrites;

  DecisionEncoder(UploadContext context, ShardMap shardMap) {
    this.context = context;
    this.shardMap = shardMap;
    homeWrites = getWrites(context.request().getHomeKey());
  }

  /**
   * Returns the entry.
   *
   * @param tokensByShard the prepared participants other than the home shard
   */
  ShardEntry encode(
      AttemptKey attempt,
      List<Evaluator.Outcome> outcomes,
      Map<Integer, Long> tokensByShard,
      @Nullable DeviceRecord device) {
    UploadRequest request = context.request();
    long lastTimestamp = 0;
    if (!outcomes.isEmpty()) {
      lastTimestamp = outcomes.getLast().verdict().getTimestamp();
      outcomes.forEach(this::addEffects);
      addTransactions(outcomes);
    }
    if (device != null) {
      ShardState.addPut(
          homeWrites, ShardKeys.getDeviceKey(request.getSubject(), request.getHomeKey()), device);
    }
    Decision.Builder decision =
        Decision.newBuilder()
            .setAttempt(attempt)
            .setHomeKey(request.getHomeKey())
            .setHomeWrites(homeWrites);
    writesByShard.remove(attempt.getShardId());
    for (Map.Entry<Integer, Long> participant : tokensByShard.entrySet()) {
      Finish.Builder finish =
          Finish.newBuilder()
              .setAttempt(attempt)
              .setToken(participant.getValue())
              .setLastTimestamp(lastTimestamp);
      ShardWrites.Builder writes = writesByShard.remove(participant.getKey());
      if (writes != null) {
        finish.setWrites(writes.build().toByteString());
      }
      decision.addRemoteFinishes(
          RemoteFinish.newBuilder().setShardId(participant.getKey()).setFinish(finish));
    }
    if (!writesByShard.isEmpty()) {
      throw new IllegalStateException(
          "shards " + writesByShard.keySet() + " have writes but are not prepared");
    }
    return ShardEntry.newBuilder()
        .setDecision(decision)
        .setCounters(ShardCounters.newBuilder().setClock(lastTimestamp))
        .build();
  }

  private void addEffects(Evaluator.Outcome outcome) {
    for (EffectWriter.Part part : outcome.effects()) {
      getWrites(part.placementKey()).addPartitionWrites(part.serialized());
    }
    outcome
        .verdictTimestampsByResolution()
        .forEach(
            (resolution, verdictTimestamp) ->
                TransactionIndexer.addResolution(
                    getWrites(resolution.getTransaction().getHomeKey()),
                    resolution,
                    verdictTimestamp));
    ResolutionTracker.WaitingRetry waiting = outcome.waitingRetry();
    if (waiting != null) {
      TransactionIndexer.addFailedResend(
          getWrites(waiting.marker().getTransaction().getHomeKey()),
          waiting.marker().toBuilder().setWaitingVerdict(outcome.verdict()).build(),
          waiting.firstAttempt());
    }
  }

  /** A pin also covers the bases of the future, which only an invalid transaction has. */
  private boolean isPinnedFirstAttempt(Evaluator.Outcome outcome) {
    long base = outcome.queued().base();
    return !outcome.queued().getEnvelope().hasFirstAttempt()
        && base < outcome.verdict().getTimestamp()
        && context.getPinnedGrants(base).grants() != null;
  }

  private void addTransactions(List<Evaluator.Outcome> outcomes) {
    StoredChunk.Builder chunk = StoredChunk.newBuilder().setGrants(context.request().getGrants());
    List<Transaction> transactions = new ArrayList<>(outcomes.size());
    ByteString grants = context.request().getGrants();
    int grantByteCount = 0;
    for (Evaluator.Outcome outcome : outcomes) {
      transactions.add(outcome.queued().getEnvelope());
      if (context.epochs().isRestored()) {
        removeDisplaced(outcome.verdict());
      }
      StoredTransaction.Builder stored =
          StoredTransaction.newBuilder()
              .setTransaction(outcome.queued().transaction().serialized())
              .setIsCanonical(outcome.queued().transaction().isCanonical())
              .setVerdict(outcome.verdict())
              .setAuthor(context.request().getSubject())
              .setFirstAuthor(
                  outcome.author().equals(context.request().getSubject()) ? "" : outcome.author())
              .setUsedRecordedGrants(outcome.usedRecordedGrants())
              .setConflictHidden(outcome.isConflictHidden());
      if (outcome.verdict().getStatus() != VerdictStatus.COMMITTED
          && (!outcome.queued().getEnvelope().hasFirstAttempt() || outcome.verdict().hasClaim())
          && grantByteCount < MAX_GRANT_BYTES) {
        stored.setGrants(grants);
        grantByteCount += grants.size();
      }
      if (outcome.verdict().getStatus() != VerdictStatus.COMMITTED
          && isPinnedFirstAttempt(outcome)) {
        stored.setPinnedBase(outcome.queued().base());
      }
      chunk.addTransactions(stored);
    }
    StoredChunk decided = chunk.build();
    TransactionIndexer.addDecided(homeWrites, shareFields(decided, outcomes), transactions);
    WaitingIndex.addEntries(homeWrites, decided);
  }

  private StoredChunk shareFields(StoredChunk chunk, List<Evaluator.Outcome> outcomes) {
    DecodedTransaction first = outcomes.getFirst().queued().transaction();
    return outcomes.size() == 1
            && first.isCanonical()
            && first.serialized().size() >= context.state().getTree().getMinSharingBytes()
        ? ChunkCodec.shareFields(
            chunk, homeWrites.getPartitionWritesList().stream().map(EncodedWrite::new).toList())
        : chunk;
  }

  /**
   * Takes a failed transaction that loses its ID to the resend of {@code verdict} out of the inbox.
   */
  private void removeDisplaced(Verdict verdict) {
    TransactionId id = verdict.getTransaction();
    TransactionLocation location = context.loadLocation(id.getNonce());
    if (location != null && location.getFailureTimestamp() != 0) {
      Resolution record = context.loadResolutionRecord(id);
      if (record != null) {
        TransactionIndexer.addReplacedRecord(homeWrites, record, verdict.getTimestamp());
      }
      ShardState.addDelete(homeWrites, ShardKeys.getResolutionKey(id));
      ShardState.addDelete(
          homeWrites,
          ShardKeys.TransactionIndex.UNRESOLVED.getKey("", location.getFailureTimestamp()));
    }
  }

  private ShardWrites.Builder getWrites(long placementKey) {
    return writesByShard.computeIfAbsent(
        shardMap.getShardId(placementKey), _ -> ShardWrites.newBuilder());
  }
}
