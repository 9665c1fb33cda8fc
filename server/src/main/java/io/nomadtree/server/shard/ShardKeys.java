package io.nomadtree.server.shard;

import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.PreparedRound;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeySpace;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The keys of a shard's state outside the tree, under the prefixes of {@link KeySpace}.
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
 * 51 position                   ArchiveEntry, or the ShardEntry of a decision
 * 52 home nonce timestamp      Resolution, the marker of a waiting retry; see WaitingRetryLinks
 * 53                            empty: the shard has sent those of its own retries
 * 54                            empty: all shards have sent them; see RetryLinkMigration
 * 55 home nonce timestamp      the Resolution that the verdict at timestamp has replaced or deleted
 * 60                            StoredLeases
 * </pre>
 */
public final class ShardKeys {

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

    static TransactionIndex ofCode(int code) {
      for (TransactionIndex index : values()) {
        if (index.code == code) {
          return index;
        }
      }
      throw new IllegalArgumentException("no index of transactions has code=" + code);
    }

    int getCode() {
      return code;
    }

    public byte[] getPrefixOfAllTerms() {
      return KeySpace.TRANSACTIONS.startKey().addByte(code).build();
    }

    /** Returns the prefix of the entries for {@code term}, which is empty in most indexes. */
    public byte[] getPrefix(String term) {
      return startKey(term).build();
    }

    public byte[] getKey(String term, long timestamp) {
      return startKey(term).addLong(timestamp).build();
    }

    private KeyBuilder startKey(String term) {
      byte[] bytes = term.getBytes(StandardCharsets.UTF_8);
      return KeySpace.TRANSACTIONS.startKey().addByte(code).addInt(bytes.length).addBytes(bytes);
    }
  }

  /**
   * Returns whether {@code key} is that of a transaction, which is usually absent when it is read.
   * Stores keep hashes of these keys, so a wider rule is a change of the format.
   */
  public static boolean isIdKey(byte[] key) {
    return isTransactionKey(key);
  }

  static boolean isTransactionKey(byte[] key) {
    return KeySpace.TRANSACTION_IDS.contains(key);
  }

  static boolean isDeviceKey(byte[] key) {
    return KeySpace.DEVICES.contains(key);
  }

  static byte[] getCountersKey() {
    return KeySpace.COUNTERS.getPrefix();
  }

  static byte[] getPreparedPrefix() {
    return KeySpace.PREPARED_ROUNDS.getPrefix();
  }

  static byte[] getPreparedKey(PreparedRound round) {
    return addAttempt(getPreparedPrefix(), round.getAttempt()).addInt(round.getRound()).build();
  }

  public static byte[] getDecisionPrefix() {
    return KeySpace.DECISIONS.getPrefix();
  }

  static byte[] getDecisionKey(AttemptKey attempt) {
    return addAttempt(getDecisionPrefix(), attempt).build();
  }

  static byte[] getTransactionPrefix(long homeKey) {
    return KeySpace.TRANSACTION_IDS.startKey().addLong(homeKey).build();
  }

  public static byte[] getTransactionKey(TransactionId id) {
    return getTransactionKey(id.getHomeKey(), id.getNonce());
  }

  static byte[] getTransactionKey(long homeKey, long nonce) {
    byte[] key = new byte[1 + 2 * Long.BYTES];
    key[0] = (byte) KeySpace.TRANSACTION_IDS.getPrefixByte();
    BigEndian.putLong(key, 1, homeKey);
    BigEndian.putLong(key, 1 + Long.BYTES, nonce);
    return key;
  }

  public static byte[] getResolutionKey(TransactionId id) {
    return KeySpace.RESOLUTIONS.startKey().addLong(id.getHomeKey()).addLong(id.getNonce()).build();
  }

  static TransactionId getResolvedId(byte[] resolutionKey) {
    ByteBuffer buffer = ByteBuffer.wrap(resolutionKey).position(1);
    return TransactionId.newBuilder()
        .setHomeKey(buffer.getLong())
        .setNonce(buffer.getLong())
        .build();
  }

  public static byte[] getResolutionPrefix() {
    return KeySpace.RESOLUTIONS.getPrefix();
  }

  static byte[] getRetryLinkPrefix(long homeKey) {
    return KeySpace.RETRY_LINKS.startKey().addLong(homeKey).build();
  }

  public static byte[] getRetryLinkKey(CommittedOperation resolve) {
    return new KeyBuilder(getRetryLinkPrefix(resolve.getTransaction().getHomeKey()))
        .addLong(resolve.getTransaction().getNonce())
        .addInt(resolve.getOperationIndex())
        .build();
  }

  public static byte[] getRetryLinksCompleteKey() {
    return KeySpace.RETRY_LINKS_COMPLETE.getPrefix();
  }

  public static byte[] getWaitingLinkPrefix(TransactionId firstAttempt) {
    return KeySpace.WAITING_LINKS
        .startKey()
        .addLong(firstAttempt.getHomeKey())
        .addLong(firstAttempt.getNonce())
        .build();
  }

  public static byte[] getWaitingLinksCompleteKey() {
    return KeySpace.WAITING_LINKS_COMPLETE.getPrefix();
  }

  public static byte[] getWaitingLinksReceivedKey() {
    return KeySpace.WAITING_LINKS_RECEIVED.getPrefix();
  }

  static byte[] getReplacedResolutionPrefix(TransactionId id) {
    return KeySpace.REPLACED_RESOLUTIONS
        .startKey()
        .addLong(id.getHomeKey())
        .addLong(id.getNonce())
        .build();
  }

  static byte[] getReplacedResolutionKey(TransactionId id, long timestamp) {
    return new KeyBuilder(getReplacedResolutionPrefix(id)).addLong(timestamp).build();
  }

  public static byte[] getNoLegacyIdsKey() {
    return KeySpace.NO_LEGACY_IDS.getPrefix();
  }

  public static byte[] getDevicePrefix() {
    return KeySpace.DEVICES.getPrefix();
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
    return KeySpace.REVOCATIONS.getPrefix();
  }

  public static byte[] getTokenEndingKey(TokenEnding ending) {
    return new KeyBuilder(getTokenEndingPrefix()).addBytes(ending.toByteArray()).build();
  }

  public static byte[] getRulesKey(int version) {
    return new KeyBuilder(getRulesPrefix()).addInt(version).build();
  }

  public static byte[] getRulesPrefix() {
    return KeySpace.RULES.getPrefix();
  }

  public static byte[] getTokenEndingPrefix() {
    return KeySpace.TOKEN_ENDINGS.getPrefix();
  }

  /** Returns the subject in the key of a device or a revocation. */
  public static String getSubject(byte[] key) {
    return new String(
        key, 1 + Integer.BYTES, ByteBuffer.wrap(key).getInt(1), StandardCharsets.UTF_8);
  }

  public static byte[] getConsumerPrefix() {
    return KeySpace.CONSUMERS.getPrefix();
  }

  public static byte[] getConsumerKey(String name) {
    return new KeyBuilder(getConsumerPrefix()).addText(name).build();
  }

  static String getConsumerName(byte[] consumerKey) {
    return new String(consumerKey, 1, consumerKey.length - 2, StandardCharsets.UTF_8);
  }

  static byte[] getArchiveStateKey() {
    return KeySpace.ARCHIVE_STATE.getPrefix();
  }

  static byte[] getArchiveEntryKey(long position) {
    return KeySpace.ARCHIVE_QUEUE.startKey().addLong(position).build();
  }

  public static byte[] getIdempotencySecretKey() {
    return KeySpace.IDEMPOTENCY_SECRET.getPrefix();
  }

  public static byte[] getTimelineKey() {
    return KeySpace.TIMELINE.getPrefix();
  }

  public static byte[] getClockStepsKey() {
    return KeySpace.CLOCK_STEPS.getPrefix();
  }

  public static byte[] getRetentionKey() {
    return KeySpace.RETENTION_SAMPLES.getPrefix();
  }

  static byte[] getReadLeaseKey() {
    return KeySpace.READ_LEASES.getPrefix();
  }

  public static byte[] getPrunedChunkKey() {
    return KeySpace.PRUNED_CHUNK.getPrefix();
  }

  static byte[] getEpochKey() {
    return KeySpace.EPOCH.getPrefix();
  }

  public static byte[] getOverrideKey() {
    return KeySpace.OVERRIDE.getPrefix();
  }

  public static byte[] getDeferredPositionsKey() {
    return KeySpace.DEFERRED_POSITIONS.getPrefix();
  }

  public static byte[] getSplitKey() {
    return KeySpace.SPLIT.getPrefix();
  }

  public static byte[] getTrimmedSplitKey() {
    return KeySpace.TRIMMED_SPLIT.getPrefix();
  }

  public static byte[] getIndexesPrefix() {
    return KeySpace.TRANSACTIONS.getPrefix();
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
