package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.BackingArray;
import io.nomadtree.core.BigEndian;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.tree.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Reads the items of a {@link PackedWriter}, in the order in which they were written. */
public final class PackedReader {
  private final List<String> texts = new ArrayList<>();
  private final byte[] buffer;
  private final int limit;
  private int position;
  private NodeId previousNode = NodeId.ROOT;
  private Writer previousWriter = Writer.NONE;

  public PackedReader(ByteString bytes) {
    BackingArray array = BackingArray.of(bytes);
    buffer = array.getBytes();
    position = array.getStart();
    limit = position + bytes.size();
  }

  public boolean hasNext() {
    return position < limit;
  }

  NodeId readNode() {
    int form = readInt();
    long placementKey =
        form == PackedWriter.OTHER_PARTITION ? readLong() : previousNode.placementKey();
    long group = form == PackedWriter.SAME_GROUP ? previousNode.group() : readLong();
    previousNode = new NodeId(placementKey, group, readInt());
    return previousNode;
  }

  String readText() {
    int index = readInt();
    if (index == texts.size()) {
      texts.add(readUniqueText());
    }
    return texts.get(index);
  }

  String readUniqueText() {
    int byteCount = readInt();
    position += byteCount;
    return byteCount == 0
        ? ""
        : new String(buffer, position - byteCount, byteCount, StandardCharsets.UTF_8);
  }

  Writer readWriter() {
    int index = readInt();
    OperationKind kind = OperationKind.forNumber(readInt());
    previousWriter =
        readBoolean()
            ? previousWriter.withOperation(index, kind)
            : new Writer(readLong(), readLong(), readLong(), index, kind, readText());
    return previousWriter;
  }

  boolean readBoolean() {
    return readInt() != 0;
  }

  int readInt() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer[position++];
      value |= (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  long readLong() {
    position += Long.BYTES;
    return BigEndian.getLong(buffer, position - Long.BYTES);
  }

  /** The result shares this reader's buffer. */
  ByteString readBytes() {
    int byteCount = readInt();
    position += byteCount;
    return UnsafeByteOperations.unsafeWrap(buffer, position - byteCount, byteCount);
  }
}
