package io.nomadtree.client.state;

import static io.nomadtree.client.state.OutboxRecovery.isEmptyPlaceholder;

import io.nomadtree.client.store.AttachmentStorage;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.LocalAttachment;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Hex;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.VerdictStatus;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The attachments of an {@link Outbox}. The content is written before its entry, and the record
 * after it. So a record proves that a transaction was saved, even if the outbox has lost it since,
 * and an open deletes only content without one. An entry is retained as long as its attachments, so
 * that an erasure reaches them. Not thread-safe.
 */
final class OutboxAttachments {
  private static final int HASHED_PART_BYTES = 1 << 20;
  private static final int SEQUENCE_DIGIT_COUNT = 16;

  private final DeviceStore store;

  /** A key begins with its entry's sequence number, so this is the order of the queue. */
  private final Map<String, LocalAttachment> recordsByKey = new TreeMap<>();

  /** The failure that has left {@link #recordsByKey} incomplete. */
  private @Nullable StoreException loadFailure;

  OutboxAttachments(DeviceStore store) {
    this.store = store;
    loadRecords(/* deletesUnsaved= */ true);
  }

  /** Repeats a load that has failed, and returns the failure if that lasts. */
  @Nullable StoreException retryLoad() {
    if (loadFailure != null) {
      // Only an open finds the entry of a save with an unknown outcome.
      loadRecords(/* deletesUnsaved= */ false);
    }
    return loadFailure;
  }

  private void loadRecords(boolean deletesUnsaved) {
    loadFailure = null;
    AttachmentStorage storage = store.findAttachmentStorage();
    List<String> keys = List.of();
    try {
      keys = storage == null ? keys : storage.listKeys();
    } catch (StoreException e) {
      loadFailure = e;
    }
    Map<String, StoreException> readFailuresByKey = new HashMap<>();
    for (String key : keys) {
      try {
        recordsByKey.computeIfAbsent(key, getStorage()::readRecord);
      } catch (StoreException e) {
        readFailuresByKey.put(key, e);
      }
    }
    for (String key : keys) {
      try {
        if (!recordsByKey.containsKey(key)) {
          deriveRecord(key, readFailuresByKey.get(key), deletesUnsaved);
        }
      } catch (StoreException e) {
        loadFailure = tryAddDamaged(key, keys) ? loadFailure : e;
      }
    }
  }

  /** Lists an unreadable attachment as damaged, if its entry leaves no doubt about its value. */
  private boolean tryAddDamaged(String key, List<String> keys) {
    OutboxEntry entry = findEntry(parseSequence(key));
    List<LocalAttachment> records = entry == null ? List.of() : createRecords(entry);
    boolean isUnambiguous =
        records.size() == 1
            && keys.stream().filter(each -> parseSequence(each) == parseSequence(key)).count() == 1;
    if (isUnambiguous) {
      recordsByKey.put(key, records.get(0).toBuilder().setIsDamaged(true).build());
    }
    return isUnambiguous;
  }

  /**
   * Derives a missing or unreadable record from the entry that has attached the same content. An
   * entry can attach equal content to several fields, so the values without a record come first.
   */
  private void deriveRecord(
      String key, @Nullable StoreException readFailure, boolean deletesUnsaved) {
    OutboxEntry entry = findEntry(parseSequence(key));
    List<LocalAttachment> records = entry == null ? new ArrayList<>() : createRecords(entry);
    Set<String> recordedValues = new HashSet<>();
    recordsByKey.values().forEach(record -> recordedValues.add(record.getAttachment()));
    records.sort(Comparator.comparing(record -> recordedValues.contains(record.getAttachment())));
    for (LocalAttachment record : records) {
      if (hasContent(key, Attachment.parse(record.getAttachment()))) {
        addRecord(key, record);
        return;
      }
    }
    if (readFailure != null) {
      throw readFailure;
    } else if (deletesUnsaved && (entry == null || !isEmptyPlaceholder(entry))) {
      tryDelete(key);
    }
  }

  static String createKey(long sequence, long random) {
    return Hex.formatLong(sequence) + "-" + Hex.formatLong(random);
  }

  Map<String, LocalAttachment> getRecordsByKey() {
    return Collections.unmodifiableMap(recordsByKey);
  }

  /** The caller deletes the content unless its entry is saved. */
  Attachment writeContent(String key, NodeId node, String field, InputStream content) {
    HashingStream stream = new HashingStream(content);
    getStorage().writeContent(key, stream);
    return stream.createAttachment(node, field);
  }

  byte[] readContent(String key, int offset, int byteCount) {
    return getStorage().readContent(key, offset, byteCount);
  }

  void writeRecord(String key, LocalAttachment record) {
    getStorage().writeRecord(key, record);
    recordsByKey.put(key, record);
  }

  /** Call it once the entry is saved. If the write fails, the next open derives the record. */
  void addRecord(String key, LocalAttachment record) {
    try {
      writeRecord(key, record);
    } catch (StoreException e) {
      recordsByKey.put(key, record);
    }
  }

  void delete(String key) {
    getStorage().deleteAttachment(key);
    recordsByKey.remove(key);
  }

  /** For content without an entry, which the next open deletes otherwise. */
  void tryDelete(String key) {
    try {
      delete(key);
    } catch (StoreException e) {
      // The next open tries again.
    }
  }

  /** After a restore, the server has to confirm the content again. */
  boolean isStored(LocalAttachment record) {
    return record.getStoredAt() != 0 && record.getStoredEpoch() == getEpoch();
  }

  /** Makes the content pending again that the server has confirmed up to {@code timestamp}. */
  void voidConfirmations(long timestamp) {
    for (String key : new ArrayList<>(recordsByKey.keySet())) {
      LocalAttachment record = Objects.requireNonNull(recordsByKey.get(key));
      if (record.getStoredAt() != 0 && record.getStoredAt() <= timestamp) {
        // Each download repeats the timestamp, so a failed write loses nothing.
        addRecord(key, record.toBuilder().clearStoredAt().build());
      }
    }
  }

  /** Returns the newest epoch that the store knows. An upload learns it before any download. */
  int getEpoch() {
    DeviceState state = store.readState();
    return state.getServerEpoch() != 0 ? state.getServerEpoch() : state.getEpoch();
  }

  /**
   * Deletes the content that the backups hold, unless its work is unresolved. Returns the sequence
   * numbers of the entries that still have attachments.
   */
  Set<Long> releaseStored(long backupHorizon, Set<Long> unresolvedSequences) {
    Set<Long> sequences = new HashSet<>();
    for (String key : new ArrayList<>(recordsByKey.keySet())) {
      LocalAttachment record = Objects.requireNonNull(recordsByKey.get(key));
      if (isStored(record)
          && record.getStoredAt() <= backupHorizon
          && !unresolvedSequences.contains(record.getSequence())) {
        delete(key);
      } else {
        sequences.add(record.getSequence());
      }
    }
    return sequences;
  }

  /**
   * Call it if the server lacks the transaction of {@code key}. If the store has lost that too,
   * nothing can upload the content, so it is deleted once the server has stored it for another one.
   */
  void deleteIfAttachedAgain(String key) {
    LocalAttachment record = recordsByKey.get(key);
    if (record != null
        && recordsByKey.values().stream()
            .anyMatch(other -> isStored(other) && getHash(other).equals(getHash(record)))
        && findOwnEntry(record) == null) {
      delete(key);
    }
  }

  private static String getHash(LocalAttachment record) {
    return Attachment.parse(record.getAttachment()).sha256();
  }

  /** Deletes the content whose value an erasure has removed from its entry. */
  void deleteErased(Set<Long> unresolvedSequences) {
    StoreException failure = retryLoad();
    if (failure != null) {
      throw failure;
    }
    for (String key : new ArrayList<>(recordsByKey.keySet())) {
      LocalAttachment record = Objects.requireNonNull(recordsByKey.get(key));
      OutboxEntry entry = findDecidingEntry(record, unresolvedSequences);
      if (entry != null
          && entry.transaction().getMetadata().getIsRedacted()
          && !Attachment.parse(record.getAttachment()).isWrittenBy(entry.transaction())) {
        delete(key);
      }
    }
  }

  /**
   * Returns the entry that shows whether the value of {@code record} is erased. Returns null if
   * only the server knows that: the entry is lost, or a retry can have put the value elsewhere.
   */
  @Nullable OutboxEntry findDecidingEntry(LocalAttachment record, Set<Long> unresolvedSequences) {
    OutboxEntry entry = findOwnEntry(record);
    if (entry == null || isEmptyPlaceholder(entry)) {
      return null;
    }
    boolean isResolved =
        entry.verdict() != null
            && entry.verdict().getStatus() != VerdictStatus.COMMITTED
            && !unresolvedSequences.contains(record.getSequence());
    return isResolved ? null : entry;
  }

  /** Returns whether the content of {@code key} is that of {@code attachment}. */
  boolean hasContent(String key, Attachment attachment) {
    MessageDigest digest = Hashes.createSha256();
    for (int offset = 0; offset < attachment.size(); offset += HASHED_PART_BYTES) {
      digest.update(
          readContent(key, offset, Math.min(HASHED_PART_BYTES, attachment.size() - offset)));
    }
    return Attachment.formatDigest(digest).equals(attachment.sha256());
  }

  private static List<LocalAttachment> createRecords(OutboxEntry entry) {
    List<LocalAttachment> records = new ArrayList<>();
    for (Operation operation : entry.transaction().getOperationsList()) {
      Attachment attachment = Attachment.find(operation.getSet().getValue());
      if (attachment != null) {
        records.add(
            LocalAttachment.newBuilder()
                .setAttachment(attachment.toString())
                .setTransaction(entry.transaction().getId())
                .setSequence(entry.sequence())
                .build());
      }
    }
    return records;
  }

  /** Returns 0, which no entry has, unless {@link #createKey} has made {@code key}. */
  private static long parseSequence(String key) {
    return key.matches("[0-7][0-9a-f]{15}-.*")
        ? Long.parseLong(key.substring(0, SEQUENCE_DIGIT_COUNT), 16)
        : 0;
  }

  private @Nullable OutboxEntry findOwnEntry(LocalAttachment record) {
    OutboxEntry entry = findEntry(record.getSequence());
    return entry != null && entry.transaction().getId().equals(record.getTransaction())
        ? entry
        : null;
  }

  private @Nullable OutboxEntry findEntry(long sequence) {
    List<OutboxEntry> entries = store.readEntries(sequence, 1);
    return entries.isEmpty() || entries.get(0).sequence() != sequence ? null : entries.get(0);
  }

  private AttachmentStorage getStorage() {
    AttachmentStorage storage = store.findAttachmentStorage();
    if (storage == null) {
      throw new StoreException(
          store.getClass().getName() + " stores no attachments; implement findAttachmentStorage",
          null);
    }
    return storage;
  }
}
