package io.nomadtree.server.storage;

import static io.nomadtree.server.storage.KeySpace.Backup.COPIED;
import static io.nomadtree.server.storage.KeySpace.Backup.DERIVED;
import static io.nomadtree.server.storage.KeySpace.Backup.OMITTED;
import static io.nomadtree.server.storage.KeySpace.Erasure.NO_VALUES;
import static io.nomadtree.server.storage.KeySpace.Erasure.REDACTED;
import static io.nomadtree.server.storage.KeySpace.Erasure.REDERIVED;
import static io.nomadtree.server.storage.KeySpace.Erasure.TRANSIENT;
import static io.nomadtree.server.storage.KeySpace.Split.BY_RANGE;
import static io.nomadtree.server.storage.KeySpace.Split.BY_SCAN;
import static io.nomadtree.server.storage.KeySpace.Split.KEPT;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first byte of every key in a shard's store, with what a split, a backup and an erasure do to
 * those keys. {@code TreeKeys} and {@code ShardKeys} define the remaining bytes. The prefixes 36
 * and 37 were used by earlier releases, and 255 belongs to the store itself.
 */
public enum KeySpace {
  /** The count of write batches. Also the index keys of earlier releases, until their migration. */
  NODES(1, BY_RANGE, COPIED, REDACTED),
  RECORDS(2, BY_RANGE, COPIED, REDACTED),
  LINKS(3, BY_RANGE, COPIED, REDACTED),
  COUNTERS(4, KEPT, OMITTED, NO_VALUES),
  PREPARED_ROUNDS(5, KEPT, OMITTED, TRANSIENT),
  DECISIONS(6, KEPT, OMITTED, TRANSIENT),
  TRANSACTION_IDS(7, BY_RANGE, DERIVED, NO_VALUES),
  RESOLUTIONS(8, BY_RANGE, COPIED, NO_VALUES),
  /** The stored transactions, and the lists that point to them. */
  TRANSACTIONS(9, BY_SCAN, COPIED, REDACTED),
  DEVICES(10, BY_SCAN, COPIED, NO_VALUES),
  REVOCATIONS(11, KEPT, COPIED, NO_VALUES),
  RETENTION_SAMPLES(12, KEPT, OMITTED, NO_VALUES),
  PRUNED_CHUNK(13, KEPT, OMITTED, NO_VALUES),
  TOKEN_ENDINGS(14, KEPT, COPIED, NO_VALUES),
  /** Only until the migration, like the next one. */
  CHECKPOINTS(16, BY_RANGE, OMITTED, REDERIVED),
  PACKS(17, BY_RANGE, COPIED, REDACTED),
  /** After the migration, only that of the root's partition can remain. */
  INDEX_MARKERS(18, BY_RANGE, COPIED, NO_VALUES),
  RULES(20, KEPT, COPIED, NO_VALUES),
  HEADS(21, BY_RANGE, DERIVED, REDACTED),
  SEGMENTS(22, BY_RANGE, DERIVED, REDACTED),
  DIRTY_MARKERS(23, BY_RANGE, DERIVED, NO_VALUES),
  LAYOUT(24, KEPT, DERIVED, NO_VALUES),
  EPOCH(30, KEPT, DERIVED, NO_VALUES),
  SPLIT(32, KEPT, OMITTED, NO_VALUES),
  TRIMMED_SPLIT(33, KEPT, OMITTED, NO_VALUES),
  OVERRIDE(34, KEPT, OMITTED, NO_VALUES),
  DEFERRED_POSITIONS(35, KEPT, OMITTED, REDACTED),
  CONSUMERS(40, KEPT, COPIED, NO_VALUES),
  IDEMPOTENCY_SECRET(41, KEPT, COPIED, NO_VALUES),
  TIMELINE(42, KEPT, COPIED, NO_VALUES),
  CLOCK_STEPS(43, KEPT, OMITTED, NO_VALUES),
  NO_LEGACY_IDS(47, KEPT, COPIED, NO_VALUES),
  RETRY_LINKS(48, BY_RANGE, OMITTED, NO_VALUES),
  RETRY_LINKS_COMPLETE(49, KEPT, OMITTED, NO_VALUES),
  ARCHIVE_STATE(50, KEPT, OMITTED, NO_VALUES),
  ARCHIVE_QUEUE(51, KEPT, OMITTED, TRANSIENT),
  WAITING_LINKS(52, BY_RANGE, OMITTED, NO_VALUES),
  WAITING_LINKS_COMPLETE(53, KEPT, OMITTED, NO_VALUES),
  WAITING_LINKS_RECEIVED(54, KEPT, OMITTED, NO_VALUES),
  /** A backup reads them to copy {@link #RESOLUTIONS} as they were at its timestamp. */
  REPLACED_RESOLUTIONS(55, BY_RANGE, OMITTED, NO_VALUES),
  READ_LEASES(60, KEPT, OMITTED, NO_VALUES),
  ERASURES(70, KEPT, COPIED, NO_VALUES),
  ERASED_NODES(71, KEPT, COPIED, NO_VALUES),
  PURGE_MARK(72, KEPT, OMITTED, NO_VALUES),
  /** The declared server indexes, on the root's shard. */
  INDEX_CATALOG(80, KEPT, COPIED, NO_VALUES),
  INDEX_STATE(81, KEPT, DERIVED, NO_VALUES),
  /** {@code IndexMaintainer} deletes those of the other half of a split. */
  INDEX_ENTRIES(82, KEPT, DERIVED, REDACTED),
  INDEX_PENDING(83, KEPT, OMITTED, NO_VALUES),
  POSITION_LEASES(90, KEPT, OMITTED, NO_VALUES),
  PARTITION_LEASES(91, KEPT, OMITTED, NO_VALUES),
  /** The job that the root's leader has given all shards, and below it this shard's progress. */
  SWEEP_JOB(220, KEPT, OMITTED, NO_VALUES),
  SWEEP_PROGRESS(221, KEPT, OMITTED, NO_VALUES),
  /** See {@code GrantedNames}. */
  GRANTED_NAMES(222, KEPT, OMITTED, TRANSIENT),

  /** See {@code KeptWorkReporter}. */
  UNREPORTED_WORK(223, KEPT, OMITTED, NO_VALUES),

  /** The position of a scan, and below it what that has found. See {@code DuplicateFinder}. */
  MERGED_NODES(224, KEPT, OMITTED, NO_VALUES);

  /** How each half of a split, which begins as a full copy, deletes the other half's keys. */
  public enum Split {
    /** A placement key or a home key follows the prefix. */
    BY_RANGE,
    /** A pass of {@code RangeTrimmer} examines each entry. */
    BY_SCAN,
    /** Both halves keep all entries. */
    KEPT
  }

  /** How the entries reach a restored cluster. */
  public enum Backup {
    COPIED,
    /** The restored shard computes them from what was copied. */
    DERIVED,
    OMITTED
  }

  /** How an erasure removes field values and node names from the entries. */
  public enum Erasure {
    NO_VALUES,
    /** It rewrites the entries. */
    REDACTED,
    /** They are computed again from the rewritten entries. */
    REDERIVED,
    /** It waits until ordinary operation has deleted the earlier entries. */
    TRANSIENT
  }

  private static final @Nullable KeySpace[] SPACES_BY_PREFIX = new KeySpace[1 << Byte.SIZE];

  static {
    for (KeySpace space : values()) {
      if (SPACES_BY_PREFIX[space.prefix] != null) {
        throw new IllegalStateException("Two key spaces have prefix=" + space.prefix);
      }
      SPACES_BY_PREFIX[space.prefix] = space;
    }
  }

  private final int prefix;
  private final Split split;
  private final Backup backup;
  private final Erasure erasure;

  KeySpace(int prefix, Split split, Backup backup, Erasure erasure) {
    this.prefix = prefix;
    this.split = split;
    this.backup = backup;
    this.erasure = erasure;
  }

  /** Returns the space of the keys that begin with {@code firstByte}, or null if none has it. */
  public static @Nullable KeySpace find(byte firstByte) {
    return SPACES_BY_PREFIX[Byte.toUnsignedInt(firstByte)];
  }

  /** Returns the space of {@code key}, which must be in one. */
  public static KeySpace of(byte[] key) {
    KeySpace space = find(key[0]);
    if (space == null) {
      throw new IllegalArgumentException("key=" + HexFormat.of().formatHex(key) + " has no space");
    }
    return space;
  }

  /** Returns the spaces that a split divides by range. */
  public static List<KeySpace> listRangeSpaces() {
    return Arrays.stream(values()).filter(space -> space.split == BY_RANGE).toList();
  }

  public int getPrefixByte() {
    return prefix;
  }

  /** Returns the one-byte prefix, which is also the key of a space with a single entry. */
  public byte[] getPrefix() {
    return new byte[] {(byte) prefix};
  }

  public KeyBuilder startKey() {
    return new KeyBuilder(prefix);
  }

  public boolean contains(byte[] key) {
    return key.length > 0 && key[0] == (byte) prefix;
  }

  public Split getSplit() {
    return split;
  }

  public Backup getBackup() {
    return backup;
  }

  public Erasure getErasure() {
    return erasure;
  }
}
