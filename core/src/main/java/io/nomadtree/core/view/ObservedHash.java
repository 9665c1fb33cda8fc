package io.nomadtree.core.view;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes an {@code observed_hash}: the first 16 bytes of the SHA-256 of a canonical encoding.
 * Values that {@link Values#areIdentical} have the same encoding.
 */
public final class ObservedHash {
  private static final int BYTE_COUNT = 16;
  private static final byte TIMESTAMP_TAG = 2;
  private static final byte TEXT_HASH_TAG = (byte) 255;

  private final MessageDigest digest = Hashes.createSha256();

  ObservedHash() {}

  /** Returns the hash that stands for a long text. */
  public static ByteString ofValue(Value value) {
    return new ObservedHash().addValue(value).finish();
  }

  /** Returns the hash of {@code expectChildren}. */
  public static ByteString ofChildren(Collection<NodeId> children) {
    List<NodeId> sorted = new ArrayList<>(children);
    Collections.sort(sorted);
    ObservedHash hash = new ObservedHash();
    sorted.forEach(hash::addNode);
    return hash.finish();
  }

  ObservedHash addNode(NodeId node) {
    digest.update(node.toByteArray());
    return this;
  }

  ObservedHash addFlag(boolean flag) {
    digest.update((byte) (flag ? 1 : 0));
    return this;
  }

  ObservedHash addText(String text) {
    return addBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Adds the count, and then the fields in the order of their names' UTF-8 bytes. {@code
   * textHasher} returns the hash that replaces a value, or null.
   */
  ObservedHash addFields(
      Map<String, Value> fields, Function<Value, @Nullable ByteString> textHasher) {
    Map<ByteString, Value> sorted = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    fields.forEach((name, value) -> sorted.put(ByteString.copyFromUtf8(name), value));
    addCount(sorted.size());
    sorted.forEach(
        (name, value) -> {
          addBytes(name.toByteArray());
          ByteString textHash = textHasher.apply(value);
          if (textHash == null) {
            addValue(value);
          } else {
            digest.update(TEXT_HASH_TAG);
            digest.update(textHash.toByteArray());
          }
        });
    return this;
  }

  private ObservedHash addValue(Value value) {
    digest.update((byte) value.getKindCase().getNumber());
    return switch (value.getKindCase()) {
      case TEXT -> addText(value.getText());
      case BOOLEAN -> addFlag(value.getBoolean());
      case DECIMAL -> addText(Values.toNumber(value).stripTrailingZeros().toPlainString());
      case REFERENCE -> addReference(value);
      case KIND_NOT_SET -> this;
    };
  }

  private ObservedHash addReference(Value value) {
    addNode(NodeId.of(value.getReference().getNode()));
    long timestamp = Values.getPinnedTimestamp(value);
    if (timestamp == 0) {
      return addFlag(value.getReference().getPinned());
    }
    digest.update(TIMESTAMP_TAG);
    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(timestamp).array());
    return this;
  }

  private ObservedHash addBytes(byte[] bytes) {
    addCount(bytes.length);
    digest.update(bytes);
    return this;
  }

  private void addCount(int count) {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(count).array());
  }

  ByteString finish() {
    return ByteString.copyFrom(digest.digest(), 0, BYTE_COUNT);
  }
}
