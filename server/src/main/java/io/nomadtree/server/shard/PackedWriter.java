package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.server.tree.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the long lists of a prepare: locks, queries and facts. As protobuf messages, their
 * several hundred items cost more than evaluating the upload. Items have no tags, and a node ID, a
 * text or a writer omits what an earlier one has said. {@link PackedReader} reads the result. Locks
 * are logged in this encoding, so that of numbers, nodes and texts must not change.
 */
public final class PackedWriter {
  static final int SAME_GROUP = 0;
  static final int SAME_PARTITION = 1;
  static final int OTHER_PARTITION = 2;

  private static final int RECENT_TEXT_COUNT = 32;

  /** A direct-mapped cache. A text that has left it is written again, under a new index. */
  private final @Nullable String[] recentTexts = new String[RECENT_TEXT_COUNT];

  private final int[] recentTextIndexes = new int[RECENT_TEXT_COUNT];
  private int textCount;
  private byte[] buffer;
  private int position;
  private long previousPlacementKey;
  private long previousGroup;
  private long previousTimestamp = Writer.NONE.timestamp();

  public PackedWriter(int initialBytes) {
    buffer = new byte[initialBytes];
  }

  public int getSize() {
    return position;
  }

  public ByteString build() {
    return UnsafeByteOperations.unsafeWrap(buffer, 0, position);
  }

  public void writeNode(NodeId node) {
    if (node.placementKey() != previousPlacementKey) {
      writeInt(OTHER_PARTITION);
      writeLong(node.placementKey());
      writeLong(node.group());
    } else if (node.group() != previousGroup) {
      writeInt(SAME_PARTITION);
      writeLong(node.group());
    } else {
      writeInt(SAME_GROUP);
    }
    writeInt(node.ordinal());
    previousPlacementKey = node.placementKey();
    previousGroup = node.group();
  }

  void writeOptionalNode(@Nullable NodeId node) {
    writeBoolean(node != null);
    if (node != null) {
      writeNode(node);
    }
  }

  /** Writes the index of a {@code text} that is likely to repeat, and if that is new its bytes. */
  public void writeText(String text) {
    int slot = text.hashCode() & (RECENT_TEXT_COUNT - 1);
    if (text.equals(recentTexts[slot])) {
      writeInt(recentTextIndexes[slot]);
    } else {
      recentTexts[slot] = text;
      recentTextIndexes[slot] = textCount;
      writeInt(textCount++);
      writeUniqueText(text);
    }
  }

  void writeUniqueText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    int offset = writeLength(bytes.length);
    System.arraycopy(bytes, 0, buffer, offset, bytes.length);
  }

  /** A timestamp identifies its transaction, so a repeated one stands for the transaction. */
  void writeWriter(Writer writer) {
    writeInt(writer.operationIndex());
    writeInt(writer.kind().getNumber());
    boolean isSameTransaction = writer.timestamp() == previousTimestamp;
    writeBoolean(isSameTransaction);
    if (!isSameTransaction) {
      writeLong(writer.homeKey());
      writeLong(writer.nonce());
      writeLong(writer.timestamp());
      writeText(writer.author());
      Stamp stamp = writer.stamp();
      writeBoolean(stamp != null);
      if (stamp != null) {
        writeLong(stamp.getHomeKey());
        writeLong(stamp.getSequence());
        writeLong(stamp.getOrigin());
      }
      previousTimestamp = writer.timestamp();
    }
  }

  void writeBoolean(boolean value) {
    writeInt(value ? 1 : 0);
  }

  /** Takes one byte for each 7 significant bits. */
  public void writeInt(int value) {
    reserve(Integer.BYTES + 1);
    for (; (value & ~0x7F) != 0; value >>>= 7) {
      buffer[position++] = (byte) (value | 0x80);
    }
    buffer[position++] = (byte) value;
  }

  void writeLong(long value) {
    reserve(Long.BYTES);
    BigEndian.putLong(buffer, position, value);
    position += Long.BYTES;
  }

  void writeBytes(ByteString bytes) {
    int offset = writeLength(bytes.size());
    bytes.copyTo(buffer, offset);
  }

  /** Writes {@code byteCount}, skips as many bytes, and returns the offset of the first. */
  private int writeLength(int byteCount) {
    writeInt(byteCount);
    reserve(byteCount);
    position += byteCount;
    return position - byteCount;
  }

  private void reserve(int byteCount) {
    if (buffer.length - position < byteCount) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length + byteCount);
    }
  }
}
