package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The attachments of a {@link MemoryStore}. */
final class MemoryAttachments implements AttachmentStorage {
  private final Map<String, ByteString> contentsByKey = new TreeMap<>();
  private final Map<String, LocalAttachment> recordsByKey = new HashMap<>();

  @Override
  public List<String> listKeys() {
    return new ArrayList<>(contentsByKey.keySet());
  }

  @Override
  public void writeContent(String key, InputStream content) {
    try {
      contentsByKey.put(key, ByteString.readFrom(content));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] readContent(String key, int offset, int byteCount) {
    ByteString content = contentsByKey.getOrDefault(key, ByteString.EMPTY);
    return content
        .substring(Math.min(offset, content.size()), Math.min(offset + byteCount, content.size()))
        .toByteArray();
  }

  @Override
  public void writeRecord(String key, LocalAttachment record) {
    recordsByKey.put(key, record);
  }

  @Override
  public @Nullable LocalAttachment readRecord(String key) {
    return recordsByKey.get(key);
  }

  @Override
  public void deleteAttachment(String key) {
    contentsByKey.remove(key);
    recordsByKey.remove(key);
  }
}
