package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.indexstore.IndexWriter;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.Decision;
import io.nomadtree.server.proto.DeletedRange;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.Finish;
import io.nomadtree.server.proto.PreparedRound;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.redaction.RecordRedactor;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import io.nomadtree.server.tree.TreeCaches;
import io.nomadtree.server.tree.TreeStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The replicated state of one shard in one store. Applying an entry validates nothing and waits for
 * nothing: the leader did both before it appended the entry. The shard's scheduler applies entries;
 * any thread can use the store, the tree and the counters.
 */
public final class ShardState {
  private final KeyValueStore store;

  private final HomeCache homeCache;

  private final CommutingRuns commutingRuns = new CommutingRuns();
  private final TokenEndings tokenEndings;
  private final ArchiveQueue archiveQueue;
  private final IndexWriter indexWriter;
  private final Map<AttemptKey, List<PreparedRound>> preparedRounds = new LinkedHashMap<>();
  private volatile TreeStore tree;
  private volatile Epochs epochs;
  private volatile InstalledRules rules;
  private volatile ShardCounters counters;
  private volatile int preparedAttemptCount;

  public ShardState(KeyValueStore store, TreeCaches caches) {
    this.store = store;

    homeCache = new HomeCache(store, caches);
    tokenEndings = new TokenEndings(store);
    archiveQueue = new ArchiveQueue(store);
    rules = InstalledRules.load(store);
    epochs = Epochs.load(store);
    counters = Completeness.loadCounters(store);
    tree = new TreeStore(store, counters.getClock(), caches);
    indexWriter = new IndexWriter(store, counters.getClock());
    Messages.forEach(
        PreparedRound.parser(), store, ShardKeys.getPreparedPrefix(), this::addPreparedRound);
    preparedAttemptCount = preparedRounds.size();
  }

  /** Adds a write of {@code value} at {@code key} to {@code writes}. */
  public static void addPut(ShardWrites.Builder writes, byte[] key, MessageLite value) {
    addPut(writes, key, value.toByteString());
  }

  public static void addPut(ShardWrites.Builder writes, byte[] key, ByteString value) {
    writes.addPutKeys(UnsafeByteOperations.unsafeWrap(key)).addPutValues(value);
  }

  public static void addDelete(ShardWrites.Builder writes, byte[] key) {
    writes.addDeletedKeys(UnsafeByteOperations.unsafeWrap(key));
  }

  public KeyValueStore getStore() {
    return store;
  }

  public HomeCache getHomeCache() {
    return homeCache;
  }

  public CommutingRuns getCommutingRuns() {
    return commutingRuns;
  }

  public TreeStore getTree() {
    return tree;
  }

  public IndexWriter getIndexWriter() {
    return indexWriter;
  }

  public ShardCounters getCounters() {
    return counters;
  }

  public Epochs getEpochs() {
    return epochs;
  }

  public int getPreparedAttemptCount() {
    return preparedAttemptCount;
  }

  public boolean isRevoked(String subject) {
    return tokenEndings.isRevoked(subject);
  }

  public InstalledRules getRules() {
    return rules;
  }

  public ArchiveQueue getArchiveQueue() {
    return archiveQueue;
  }

  public TokenEndings getTokenEndings() {
    return tokenEndings;
  }

  /** Throws unless the reads that have ended saw all history above {@code timestamp}. */
  public void checkRetained(long timestamp) {
    long horizon = counters.getHorizon();
    if (timestamp < horizon) {
      throw new NomadtreeException(
          ErrorCode.HISTORY_PRUNED,
          "timestamp "
              + Timestamps.format(timestamp)
              + " is below the retention horizon "
              + Timestamps.format(horizon));
    }
  }

  Collection<List<PreparedRound>> getPreparedAttempts() {
    return preparedRounds.values();
  }

  /** Adds the effects of a committed entry to {@code batch}. */
  public void apply(ByteString serializedEntry, WriteBatch batch) {
    ShardEntry entry = Messages.parse(ShardEntry.parser(), serializedEntry);
    switch (entry.getKindCase()) {
      case PREPARE -> {
        byte[] key = ShardKeys.getPreparedKey(entry.getPrepare());
        ByteString round = openField(serializedEntry, ShardEntry.PREPARE_FIELD_NUMBER).getBytes();
        if (addPreparedRound(entry.getPrepare())) {
          batch.putNew(key, round);
        } else {
          batch.put(key, round);
        }
      }
      case FINISH -> applyFinish(entry.getFinish(), batch);
      case DECISION -> {
        Decision decision = entry.getDecision();
        applyWrites(decision.getHomeWrites(), batch);
        if (decision.getRemoteFinishesCount() > 0) {
          batch.putNew(
              ShardKeys.getDecisionKey(decision.getAttempt()),
              sliceDecisionRecord(serializedEntry));
        }
      }
      case WRITES -> applyWrites(entry.getWrites(), batch);
      case KIND_NOT_SET -> {}
    }
    // A restore writes what its source already has.
    if (entry.hasDecision() || !epochs.getState().getIsRestoring()) {
      archiveQueue.addEntry(entry, serializedEntry, batch);
    }
    if (entry.hasArchiveUpdate()) {
      archiveQueue.applyUpdate(entry.getArchiveUpdate(), batch);
    }
    for (AttemptKey attempt : entry.getForgottenDecisionsList()) {
      batch.delete(ShardKeys.getDecisionKey(attempt));
    }
    if (entry.hasCounters()) {
      raiseCounters(entry.getCounters(), batch);
    }
    if (entry.hasEpochState()) {
      applyEpochState(entry.getEpochState(), batch);
    }
    if (entry.hasBackupUpdate()) {
      applyEpochState(epochs.applyUpdate(entry.getBackupUpdate()), batch);
    }
    preparedAttemptCount = preparedRounds.size();
  }

  /** Returns the entry's {@link Decision} without its home writes. It copies none of the others. */
  private static ByteString sliceDecisionRecord(ByteString serializedEntry) {

    WireReader decision = openField(serializedEntry, ShardEntry.DECISION_FIELD_NUMBER);
    ByteString content = decision.getBytes();
    WireReader field = decision.openMessage();
    int start = 0;
    while (field.nextField()) {
      int end = field.getPosition() - decision.getStart();
      if (field.getNumber() == Decision.HOME_WRITES_FIELD_NUMBER) {
        return content.substring(0, start).concat(content.substring(end));
      }
      start = end;
    }
    return content;
  }

  private static WireReader openField(ByteString message, int fieldNumber) {
    WireReader field = WireReader.of(message);
    field.findField(fieldNumber);
    return field;
  }

  private void applyEpochState(EpochState epochState, WriteBatch batch) {
    if (epochs.getState().getIsRestoring() && !epochState.getIsRestoring()) {
      // The restore wrote the tree's records directly, so its filters do not know them.
      tree = tree.reopen(counters.getClock());
    }
    epochs = new Epochs(epochState);
    batch.put(ShardKeys.getEpochKey(), epochState.toByteArray());
  }

  /** Returns false if {@code round} replaces an earlier copy. */
  private boolean addPreparedRound(PreparedRound round) {
    List<PreparedRound> rounds =
        preparedRounds.computeIfAbsent(round.getAttempt(), _ -> new ArrayList<>(1));
    boolean isReplacement = rounds.removeIf(earlier -> earlier.getRound() == round.getRound());
    rounds.add(round);
    return !isReplacement;
  }

  private void applyFinish(Finish finish, WriteBatch batch) {
    List<PreparedRound> rounds = preparedRounds.remove(finish.getAttempt());
    if (rounds == null) {
      return;
    }
    rounds.forEach(round -> batch.delete(ShardKeys.getPreparedKey(round)));
    // Another token means that a duplicate prepare arrived after the attempt had finished.
    if (finish.getToken() == rounds.getFirst().getToken()) {
      applyWrites(Messages.parse(ShardWrites.parser(), finish.getWrites()), batch);
      raiseCounters(ShardCounters.newBuilder().setClock(finish.getLastTimestamp()).build(), batch);
    }
  }

  private void applyWrites(ShardWrites writes, WriteBatch batch) {
    for (DeletedRange range : writes.getDeletedRangesList()) {
      deleteRange(range.getFirstKey().toByteArray(), range.getEndKey().toByteArray());
    }
    if (writes.hasLayoutState()) {
      batch.put(KeySpace.LAYOUT.getPrefix(), writes.getLayoutState().toByteString());
      tree = tree.reopen(counters.getClock(), writes.getLayoutState());
    }
    if (writes.hasRewrite()) {
      Redaction redaction = new Redaction(writes.getRewrite().getDocument());
      tree.rewriteRecords(
          writes.getRewrite().getPlacementKeysList(),
          redaction.getThrough(),
          new RecordRedactor(redaction)::redactRecord,
          batch);
    }
    tree.apply(writes, batch);
    indexWriter.applyRecords(writes, batch);
    int firstIndex = batch.size();
    for (int i = 0; i < writes.getPutKeysCount(); i++) {
      byte[] key = writes.getPutKeys(i).toByteArray();
      tree.applyPut(key, writes.getPutValues(i), batch);
      tokenEndings.recordPut(key);
      indexWriter.recordPut(key, writes.getPutValues(i));
      if (KeySpace.RULES.contains(key)) {
        installRules(writes.getPutValues(i));
      }
    }
    for (int i = 0; i < writes.getPackedLocationsCount(); i++) {
      PackedLocations.forEachEntry(writes.getPackedLocations(i), batch::put);
    }
    for (ByteString deleted : writes.getDeletedKeysList()) {
      byte[] key = deleted.toByteArray();
      batch.delete(key);
      tokenEndings.recordDelete(key);
    }
    homeCache.recordWrites(batch, firstIndex);
  }

  /** A deletion flushes the store, so it skips an empty range. */
  private void deleteRange(byte[] firstKey, byte[] endKey) {
    try (RangeCursor cursor = new RangeCursor(store)) {
      cursor.seek(firstKey);
      if (!cursor.isBefore(endKey)) {
        return;
      }
    }
    store.deleteRange(firstKey, endKey);
  }

  private void installRules(ByteString stored) {
    rules = rules.selectNewer(Messages.parse(StoredRules.parser(), stored));
  }

  private void raiseCounters(ShardCounters minimum, WriteBatch batch) {
    counters =
        ShardCounters.newBuilder()
            .setClock(Math.max(counters.getClock(), minimum.getClock()))
            .setCeiling(Math.max(counters.getCeiling(), minimum.getCeiling()))
            .setHorizon(Math.max(counters.getHorizon(), minimum.getHorizon()))
            .setClosed(Math.max(counters.getClosed(), minimum.getClosed()))
            .setPassedToken(Math.max(counters.getPassedToken(), minimum.getPassedToken()))
            .build();
    batch.put(ShardKeys.getCountersKey(), counters.toByteArray());
  }
}
