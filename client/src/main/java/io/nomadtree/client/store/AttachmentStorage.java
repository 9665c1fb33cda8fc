package io.nomadtree.client.store;

import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attachments of one {@link DeviceStore}: content and a record under each key. The SDK writes
 * the content before the outbox entry, and the record after it. The rules of {@link DeviceStore}
 * apply to each method. A key has digits, lower-case letters and {@code -}.
 */
public interface AttachmentStorage {
  /** Returns the keys that have content or a record. */
  List<String> listKeys();

  /** Stores the rest of {@code content}. A failure to read it is an unchecked exception. */
  void writeContent(String key, InputStream content);

  /** Returns fewer than {@code byteCount} bytes only at the end of the content. */
  byte[] readContent(String key, int offset, int byteCount);

  void writeRecord(String key, LocalAttachment record);

  /** Returns null only if the record does not exist. Throws if it is damaged or unreadable. */
  @Nullable LocalAttachment readRecord(String key);

  /** Removes the content and the record, so that no file keeps their bytes. */
  void deleteAttachment(String key);
}
