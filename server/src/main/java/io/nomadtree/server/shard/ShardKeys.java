package io.nomadtree.server.shard;

import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.PreparedRound;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.tree.TreeKeys;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The keys of a shard's state outside the tree, which uses the prefixes 1 to 3 and 16 to 18.
 *
 * <pre>
 *  4                            ShardCounters
 *  5 attempt round              PreparedRound
 *  6 attempt                    Decision
 *  7 home nonce                 TransactionLocation
 *  8 home nonce                 Resolution
 *  9 index [term] timestamp     TransactionLocation; in the index ALL, a StoredChunk
 * 10 subject home               DeviceRecord
 * 11 subject                    empty: the subject is revoked
 * 12                            RetentionSamples
 * 13                            the key of the last StoredChunk that is pruned
 * 14 TokenEnding               empty
 * 20 version                    StoredRules
 * 30                            EpochState
 * 32                            SplitRecord
 * 33                            the last SplitRecord whose foreign records are deleted
 * 34                            OverrideRecord, only from releases before 0.4.0
 * 35 [node]                     DeferredPositions, likewise
 * 36, 37                        no longer read
 * 40 name                       StoredConsumer, on the root's shard
 * 41                            the secret for idempotency keys, on the root's shard
 * 42                            TimeCorrections, on the root's shard
 * 43                            ClockSteps, on the root's shard
 * 47                            empty, on the root's shard; see LegacyTransactionIds
 * 48 home nonce index          Resolution, under its resolve; see RetryLinkMigration
 * 49                            empty: the shard has sent its resolutions to RetryLinkMigration
 * 50                            ArchiveState
 * 51 position                   ArchiveEntry
 * 52 home nonce timestamp      Resolution, the marker of a waiting retry; see WaitingRetryLinks
 * 53                            empty: the shard has sent those of its own retries
 * 60                            StoredLeases
 * </pre>
 */
public final class ShardKeys {
  static final int RESOLUTIONS = 8;
  static final int DEVICES = 10;
  static final int REVOCATIONS = 11;
  static final int TOKEN_ENDINGS = 14;
  static final int RULES = 20;
  static final int CONSUMERS = 40;
  static final int IDEMPOTENCY_SECRET = 41;
  static final int TIMELINE = 42;
  private static final int TRANSACTIONS = 7;
  private static final int RETRY_LINKS = 48;
  private static final int WAITING_LINKS = 52;

  private ShardKeys() {}

  /** The indexes of transactions, each ordered by verdict timestamp. */
  public enum TransactionIndex {
    ALL(0),
    AUTHOR(1),
    BUSINESS_KEY(2),
    UNRESOLVED(3),
    RECORDED_GRANTS(4),
    /** The term is the ID of the first attempt. */
    FAILED_RETRIES(5),
    /** Ordered by origin instead. See {@link WaitingIndex}. */
    WAITING(6);

    private final int code;

    TransactionIndex(int code) {
      this.code = code;
    }

    public byte[] getPrefixOfAllTerms() {
      return new KeyBuilder(9).addByte(code).build();
    }

    /** Returns the prefix of the entries for {@code term}, which is empty in most indexes. */
    public byte[] getPrefix(String term) {
      byte[] bytes = term.getBytes(StandardCharsets.UTF_8);
      return new KeyBuilder(getPrefixOfAllTerms()).addInt(bytes.length).addBytes(bytes).build();
    }

    public byte[] getKey(String term, long timestamp) {
      return new KeyBuilder(getPrefix(term)).addLong(timestamp).build();
    }
  }

  /**
   * Returns whether {@code key} is that of a transaction, a block or a checkpoint, which are often
   * absent when they are read. Stores keep hashes of these keys, so a change of the rule is a
   * change of the format.
   */
  public static boolean isIdKey(byte[] key) {
    return isTransactionKey(key) || TreeKeys.isBlockKey(key) || TreeKeys.isCheckpointKey(key);
  }

  static boolean isTransactionKey(byte[] key) {
    return key.length > 0 && key[0] == TRANSACTIONS;
  }

  static boolean isDeviceKey(byte[] key) {
    return key.length > 0 && key[0] == DEVICES;
  }

  static byte[] getCountersKey() {
    return new byte[] {4};
  }

  static byte[] getPreparedPrefix() {
    return new byte[] {5};
  }

  static byte[] getPreparedKey(PreparedRound round) {
    return addAttempt(getPreparedPrefix(), round.getAttempt()).addInt(round.getRound()).build();
  }

  public static byte[] getDecisionPrefix() {
    return new byte[] {6};
  }

  static byte[] getDecisionKey(AttemptKey attempt) {
    return addAttempt(getDecisionPrefix(), attempt).build();
  }

  static byte[] getTransactionPrefix(long homeKey) {
    return new KeyBuilder(TRANSACTIONS).addLong(homeKey).build();
  }

  public static byte[] getTransactionKey(TransactionId id) {
    return new KeyBuilder(TRANSACTIONS).addLong(id.getHomeKey()).addLong(id.getNonce()).build();
  }

  public static byte[] getResolutionKey(TransactionId id) {
    return new KeyBuilder(RESOLUTIONS).addLong(id.getHomeKey()).addLong(id.getNonce()).build();
  }

  static TransactionId getResolvedId(byte[] resolutionKey) {
    ByteBuffer buffer = ByteBuffer.wrap(resolutionKey).position(1);
    return TransactionId.newBuilder()
        .setHomeKey(buffer.getLong())
        .setNonce(buffer.getLong())
        .build();
  }

  public static byte[] getResolutionPrefix() {
    return new byte[] {RESOLUTIONS};
  }

  static byte[] getRetryLinkPrefix(long homeKey) {
    return new KeyBuilder(RETRY_LINKS).addLong(homeKey).build();
  }

  public static byte[] getRetryLinkKey(CommittedOperation resolve) {
    return new KeyBuilder(getRetryLinkPrefix(resolve.getTransaction().getHomeKey()))
        .addLong(resolve.getTransaction().getNonce())
        .addInt(resolve.getOperationIndex())
        .build();
  }

  public static byte[] getRetryLinksCompleteKey() {
    return new byte[] {49};
  }

  public static byte[] getWaitingLinkPrefix(TransactionId firstAttempt) {
    return new KeyBuilder(WAITING_LINKS)
        .addLong(firstAttempt.getHomeKey())
        .addLong(firstAttempt.getNonce())
        .build();
  }

  public static byte[] getWaitingLinksCompleteKey() {
    return new byte[] {53};
  }

  public static byte[] getNoLegacyIdsKey() {
    return new byte[] {47};
  }

  public static byte[] getDevicePrefix() {
    return new byte[] {DEVICES};
  }

  public static byte[] getDevicePrefix(String subject) {
    return addSubject(new KeyBuilder(getDevicePrefix()), subject).build();
  }

  public static byte[] getDeviceKey(String subject, long homeKey) {
    return new KeyBuilder(getDevicePrefix(subject)).addLong(homeKey).build();
  }

  public static byte[] getRevocationKey(String subject) {
    return addSubject(new KeyBuilder(getRevocationPrefix()), subject).build();
  }

  public static byte[] getRevocationPrefix() {
    return new byte[] {REVOCATIONS};
  }

  public static byte[] getTokenEndingKey(TokenEnding ending) {
    return new KeyBuilder(getTokenEndingPrefix()).addBytes(ending.toByteArray()).build();
  }

  public static byte[] getRulesKey(int version) {
    return new KeyBuilder(getRulesPrefix()).addInt(version).build();
  }

  public static byte[] getRulesPrefix() {
    return new byte[] {RULES};
  }

  public static byte[] getTokenEndingPrefix() {
    return new byte[] {TOKEN_ENDINGS};
  }

  /** Returns the subject in the key of a device or a revocation. */
  public static String getSubject(byte[] key) {
    return new String(
        key, 1 + Integer.BYTES, ByteBuffer.wrap(key).getInt(1), StandardCharsets.UTF_8);
  }

  public static byte[] getConsumerPrefix() {
    return new byte[] {CONSUMERS};
  }

  public static byte[] getConsumerKey(String name) {
    return new KeyBuilder(getConsumerPrefix()).addText(name).build();
  }

  static String getConsumerName(byte[] consumerKey) {
    return new String(consumerKey, 1, consumerKey.length - 2, StandardCharsets.UTF_8);
  }

  static byte[] getArchiveStateKey() {
    return new byte[] {50};
  }

  static byte[] getArchiveEntryKey(long position) {
    return new KeyBuilder(51).addLong(position).build();
  }

  public static byte[] getIdempotencySecretKey() {
    return new byte[] {IDEMPOTENCY_SECRET};
  }

  public static byte[] getTimelineKey() {
    return new byte[] {TIMELINE};
  }

  public static byte[] getClockStepsKey() {
    return new byte[] {43};
  }

  public static byte[] getRetentionKey() {
    return new byte[] {12};
  }

  static byte[] getReadLeaseKey() {
    return new byte[] {60};
  }

  public static byte[] getPrunedChunkKey() {
    return new byte[] {13};
  }

  static byte[] getEpochKey() {
    return new byte[] {30};
  }

  public static byte[] getOverrideKey() {
    return new byte[] {34};
  }

  public static byte[] getDeferredPositionsKey() {
    return new byte[] {35};
  }

  public static byte[] getSplitKey() {
    return new byte[] {32};
  }

  public static byte[] getTrimmedSplitKey() {
    return new byte[] {33};
  }

  /** Returns the one-byte prefixes that a home key follows. */
  public static List<Integer> listHomeKeyPrefixes() {
    return List.of(TRANSACTIONS, RESOLUTIONS, RETRY_LINKS, WAITING_LINKS);
  }

  public static byte[] getIndexesPrefix() {
    return new byte[] {9};
  }

  public static long getHomeKeyOfDevice(byte[] deviceKey) {
    return ByteBuffer.wrap(deviceKey).getLong(deviceKey.length - Long.BYTES);
  }

  private static KeyBuilder addSubject(KeyBuilder key, String subject) {
    byte[] bytes = subject.getBytes(StandardCharsets.UTF_8);
    return key.addInt(bytes.length).addBytes(bytes);
  }

  private static KeyBuilder addAttempt(byte[] prefix, AttemptKey attempt) {
    return new KeyBuilder(prefix)
        .addInt(attempt.getShardId())
        .addLong(attempt.getTerm())
        .addLong(attempt.getSequence());
  }
}
