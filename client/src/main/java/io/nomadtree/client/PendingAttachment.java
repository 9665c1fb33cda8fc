package io.nomadtree.client;

import io.nomadtree.core.Attachment;
import io.nomadtree.protocol.TransactionId;

/**
 * An attachment that only the device has.
 *
 * @param transaction the one that has attached it
 * @param isDamaged the stored content has lost its hash, so it cannot be uploaded
 */
public record PendingAttachment(
    Attachment attachment, TransactionId transaction, boolean isDamaged) {}
