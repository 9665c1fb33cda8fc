package io.nomadtree.client;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of {@link Device#uploadAttachments}.
 *
 * @param storedCount the attachments that this call has completed
 * @param pendingCount those that only the device has afterwards
 * @param lastFailure the most recent transient failure, or null
 */
public record AttachmentResult(int storedCount, int pendingCount, @Nullable String lastFailure) {}
