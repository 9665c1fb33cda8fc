package io.nomadtree.client.state;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.LocalAttachment;
import io.nomadtree.client.store.SaveOutcomeUnknownException;
import io.nomadtree.client.view.GuardException;
import io.nomadtree.client.view.LocalView;
import io.nomadtree.client.view.TransactionDraft;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Builds consecutive transactions on the view, and queues them with one durable write. Internal to
 * the SDK; not thread-safe.
 */
public final class TransactionBatch {
  private final DeviceState state;
  private final Outbox outbox;
  private final LocalView view;
  private final ClientOptions options;
  private final long storeSecret;
  private final List<SavedTransaction> built = new ArrayList<>();

  /** The content that has been written, and whose transaction is not saved. */
  private final Set<String> unsavedKeys = new HashSet<>();

  private final Map<String, LocalAttachment> attachmentsByKey = new TreeMap<>();

  TransactionBatch(DeviceState state, Outbox outbox, LocalView view, ClientOptions options) {
    this.options = options;
    this.state =
        state.getHomeKey() != 0 ? state : state.toBuilder().setHomeKey(drawNonZero()).build();
    this.outbox = outbox;
    this.view = view;
    storeSecret = outbox.getStoreSecret() != 0 ? outbox.getStoreSecret() : drawNonZero();
  }

  /**
   * Adds the transaction that {@code body} makes. If it returns false or throws, nothing changes.
   */
  public void addTransaction(Predicate<TransactionDraft> body) {
    TransactionDraft draft =
        view.createDraft(TransactionIds.create(state.getHomeKey(), drawNonZero()));
    boolean isAdded = false;
    try {
      draft.getMetadata().setDeviceTimeMillis(options.clock().getUnixMillis());
      if (body.test(draft)) {
        built.add(new SavedTransaction(completeTransaction(draft), draft.getFallbackIndexes()));
        isAdded = true;
      }
    } finally {
      draft.close();
      if (!isAdded) {
        draft.rollBack();
      }
    }
  }

  /** Stores {@code content} for the transaction that {@code draft} becomes, if that writes it. */
  public Attachment addAttachment(
      TransactionDraft draft, NodeId node, String field, InputStream content) {
    TransactionId id = draft.getId();
    long sequence = outbox.getLastSequence() + built.size() + 1;
    String key = OutboxAttachments.createKey(sequence, drawNonZero());
    unsavedKeys.add(key);
    Attachment attachment = outbox.attachments.writeContent(key, node, field, content);
    attachmentsByKey.put(
        key,
        LocalAttachment.newBuilder()
            .setAttachment(attachment.toString())
            .setTransaction(id)
            .setSequence(sequence)
            .build());
    return attachment;
  }

  void discardUnsavedAttachments() {
    unsavedKeys.forEach(outbox.attachments::tryDelete);
  }

  /** Queues the added transactions, and keeps their effects in the view. */
  List<SavedTransaction> save() {
    if (!built.isEmpty()) {
      attachmentsByKey.values().removeIf(record -> !isWritten(record));
      try {
        outbox.append(
            state, built.stream().map(SavedTransaction::transaction).collect(Collectors.toList()));
      } catch (SaveOutcomeUnknownException e) {
        // The next open finds out whether their entries are saved.
        unsavedKeys.removeAll(attachmentsByKey.keySet());
        throw e;
      }
      unsavedKeys.removeAll(attachmentsByKey.keySet());
      attachmentsByKey.forEach(outbox.attachments::addRecord);
      view.keepChanges();
    }
    return built;
  }

  private boolean isWritten(LocalAttachment record) {
    Attachment attachment = Attachment.parse(record.getAttachment());
    return built.stream()
        .anyMatch(
            saved ->
                saved.id().equals(record.getTransaction())
                    && attachment.isWrittenBy(saved.transaction()));
  }

  private Transaction completeTransaction(TransactionDraft draft) {
    Transaction transaction =
        draft
            .finish()
            .setEpoch(Epochs.getViewEpoch(state, outbox))
            .setPredecessorNonce(
                built.isEmpty()
                    ? outbox.getLastNonce()
                    : built.get(built.size() - 1).id().getNonce())
            .setStoreSecret(storeSecret)
            .setPendingPredecessorCount(outbox.getPending().size() + built.size())
            .build();
    TransactionFormat.checkEnvelope(transaction);
    checkNotResolved(transaction);
    return transaction;
  }

  private void checkNotResolved(Transaction transaction) {
    List<TransactionId> ids = Outbox.getResolvedIds(transaction);
    Set<TransactionId> resolvedIds = ids.isEmpty() ? Set.of() : outbox.getPendingResolutions();
    for (TransactionId id : ids) {
      if (resolvedIds.contains(id)) {
        throw new GuardException(
            GuardFailure.ALREADY_RESOLVED,
            "a pending retry or dismissal already resolves transaction "
                + TransactionIds.format(id));
      }
    }
  }

  private long drawNonZero() {
    long value = 0;
    while (value == 0) {
      value = options.random().nextLong();
    }
    return value;
  }
}
