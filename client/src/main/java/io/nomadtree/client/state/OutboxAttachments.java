package io.nomadtree.client.state;

import io.nomadtree.client.store.AttachmentStorage;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.LocalAttachment;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Hex;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.VerdictStatus;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The attachments of an {@link Outbox}. One is saved before its entry, so a crash leaves at most
 * content without an entry, which the next open deletes. An entry is retained as long as its
 * attachments, so that an erasure reaches them. Not thread-safe.
 */
final class OutboxAttachments {
  private static final int HASHED_PART_BYTES = 1 << 20;
  private static final int SEQUENCE_DIGIT_COUNT = 16;

  private final DeviceStore store;

  /** A key begins with its entry's sequence number, so this is the order of the queue. */
  private final Map<String, LocalAttachment> recordsByKey = new TreeMap<>();

  OutboxAttachments(DeviceStore store, long lastSequence) {
    this.store = store;
    AttachmentStorage storage = store.findAttachmentStorage();
    for (String key : storage == null ? List.<String>of() : storage.listKeys()) {
      LocalAttachment record = getStorage().readRecord(key);
      record = record != null ? record : recoverRecord(key);
      if (record != null && record.getSequence() <= lastSequence && !hasOtherEntry(record)) {
        recordsByKey.put(key, record);
      } else {
        tryDelete(key);
      }
    }
  }

  static String createKey(long sequence, long random) {
    return Hex.formatLong(sequence) + "-" + Hex.formatLong(random);
  }

  Map<String, LocalAttachment> getRecordsByKey() {
    return Collections.unmodifiableMap(recordsByKey);
  }

  /** The content counts only once it has a record. The caller deletes it after a failure. */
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

  /** Leaves the files to the next open, which finds out whether their entry was saved. */
  void forget(String key) {
    recordsByKey.remove(key);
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
      forget(key);
    }
  }

  /** After a restore, the server has to confirm the content again. */
  boolean isStored(LocalAttachment record) {
    return record.getStoredAt() != 0 && record.getStoredEpoch() == store.readState().getEpoch();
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

  /** Deletes the content whose value an erasure has removed from its entry. */
  void deleteErased(Set<Long> unresolvedSequences) {
    for (String key : new ArrayList<>(recordsByKey.keySet())) {
      LocalAttachment record = Objects.requireNonNull(recordsByKey.get(key));
      OutboxEntry entry = findEntry(record.getSequence());
      if (entry == null) {
        continue;
      }
      boolean isRemoved =
          entry.transaction().getMetadata().getIsRedacted()
              && !Attachment.parse(record.getAttachment()).isWrittenBy(entry.transaction());
      // Only the server knows where a retry has put the value. It answers the next upload.
      boolean isResolved =
          entry.verdict() != null
              && entry.verdict().getStatus() != VerdictStatus.COMMITTED
              && !unresolvedSequences.contains(record.getSequence());
      if (isResolved ? isStored(record) || record.getIsDamaged() : isRemoved) {
        delete(key);
      }
    }
  }

  /** Returns whether the content of {@code key} is readable, and is that of {@code attachment}. */
  boolean isIntact(String key, Attachment attachment) {
    MessageDigest digest = Hashes.createSha256();
    try {
      for (int offset = 0; offset < attachment.size(); offset += HASHED_PART_BYTES) {
        digest.update(
            readContent(key, offset, Math.min(HASHED_PART_BYTES, attachment.size() - offset)));
      }
    } catch (StoreException e) {
      return false;
    }
    return Attachment.formatDigest(digest).equals(attachment.sha256());
  }

  /** Derives a lost record from the entry that has attached the same content. */
  private @Nullable LocalAttachment recoverRecord(String key) {
    OutboxEntry entry =
        key.matches("[0-7][0-9a-f]{15}-.*")
            ? findEntry(Long.parseLong(key.substring(0, SEQUENCE_DIGIT_COUNT), 16))
            : null;
    if (entry == null) {
      return null;
    }
    for (Operation operation : entry.transaction().getOperationsList()) {
      Attachment attachment = Attachment.find(operation.getSet().getValue());
      if (attachment != null && isIntact(key, attachment)) {
        return LocalAttachment.newBuilder()
            .setAttachment(attachment.toString())
            .setTransaction(entry.transaction().getId())
            .setSequence(entry.sequence())
            .build();
      }
    }
    return null;
  }

  /** A save with an unknown outcome can have left its sequence number to the next one. */
  private boolean hasOtherEntry(LocalAttachment record) {
    OutboxEntry entry = findEntry(record.getSequence());
    return entry != null
        && entry.transaction().getOmission() == Omission.OMISSION_UNSPECIFIED
        && !entry.transaction().getId().equals(record.getTransaction());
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
