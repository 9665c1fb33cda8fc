package io.nomadtree.client.state;

import io.nomadtree.client.store.LocalAttachment;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.Attachment;
import io.nomadtree.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An attachment whose content was in a store when this object was made. An erasure can delete it at
 * any time. Internal to the SDK; thread-safe.
 */
public final class HeldAttachment {
  private final LocalState local;
  private final Outbox outbox;
  private final OutboxAttachments attachments;
  private final String key;
  private final LocalAttachment record;
  private final int epoch;
  private final boolean isStored;
  private final boolean hasVerdict;

  private HeldAttachment(
      LocalState local,
      SubjectStores.SubjectStore store,
      Map.Entry<String, LocalAttachment> entry) {
    this.local = local;
    outbox = store.outbox();
    attachments = outbox.attachments;
    key = entry.getKey();
    record = entry.getValue();
    epoch = attachments.getEpoch();
    isStored = attachments.isStored(record);
    hasVerdict = !outbox.isPending(record);
  }

  /** Returns the attachments of the current token's subject, in queue order. */
  public static List<HeldAttachment> listAll(LocalState local) {
    SubjectStores.SubjectStore store = local.getCurrentStore();
    return local.runLocked(
        () -> {
          List<HeldAttachment> held = new ArrayList<>();
          for (var entry : store.outbox().attachments.getRecordsByKey().entrySet()) {
            held.add(new HeldAttachment(local, store, entry));
          }
          return held;
        });
  }

  /** Loads the attachments that the open could not read, and returns the failure if that lasts. */
  public static @Nullable StoreException retryLoad(LocalState local) {
    Outbox outbox = local.getCurrentStore().outbox();
    return local.<@Nullable StoreException>runLocked(outbox.attachments::retryLoad);
  }

  /** Deletes the attachments that the server has stored, unless their work is unresolved. */
  public static void deleteStored(LocalState local) {
    local.runExclusive(local.getCurrentStore().outbox()::deleteStoredAttachments);
  }

  public Attachment getAttachment() {
    return Attachment.parse(record.getAttachment());
  }

  public TransactionId getTransaction() {
    return record.getTransaction();
  }

  public boolean isStored() {
    return isStored;
  }

  public boolean isDamaged() {
    return record.getIsDamaged();
  }

  public boolean hasVerdict() {
    return hasVerdict;
  }

  /** Returns whether only the server can tell whether an erasure covers the value. */
  public boolean needsErasureCheck() {
    return local.runLocked(() -> !outbox.hasDecidingEntry(record));
  }

  /** Returns null if the attachment has been deleted. */
  public byte @Nullable [] readContent(int offset, int byteCount) {
    return local.<byte @Nullable []>runLocked(
        () -> exists() ? attachments.readContent(key, offset, byteCount) : null);
  }

  /** Returns whether the content has its hash. If it is there and has not, records the damage. */
  public boolean verifyContent() {
    return local.runLocked(
        () -> {
          boolean isIntact = exists() && isReadableAndIntact();
          if (isIntact == record.getIsDamaged()) {
            updateRecord(changed -> changed.setIsDamaged(!isIntact));
          }
          return isIntact;
        });
  }

  public void markStored(long timestamp) {
    local.runExclusive(
        () ->
            updateRecord(
                changed -> changed.setStoredAt(timestamp).setStoredEpoch(epoch).clearIsDamaged()));
  }

  public void delete() {
    local.runExclusive(() -> attachments.delete(key));
  }

  /** As {@link OutboxAttachments#deleteIfAttachedAgain}. */
  public void deleteIfAttachedAgain() {
    local.runExclusive(() -> attachments.deleteIfAttachedAgain(key));
  }

  private boolean isReadableAndIntact() {
    try {
      return attachments.hasContent(key, getAttachment());
    } catch (StoreException e) {
      // Each upload reads damaged content again.
      return false;
    }
  }

  private boolean exists() {
    return attachments.getRecordsByKey().containsKey(key);
  }

  private void updateRecord(UnaryOperator<LocalAttachment.Builder> change) {
    LocalAttachment current = attachments.getRecordsByKey().get(key);
    if (current != null) {
      attachments.writeRecord(key, change.apply(current.toBuilder()).build());
    }
  }
}
