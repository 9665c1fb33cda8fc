package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BackingArray;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.core.codec.EncodedValues;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  public NodeId readNode() {
    int form = readInt();
    long placementKey =
        form == PackedWriter.OTHER_PARTITION ? readLong() : previousNode.placementKey();
    long group = form == PackedWriter.SAME_GROUP ? previousNode.group() : readLong();
    previousNode = new NodeId(placementKey, group, readInt());
    return previousNode;
  }

  public @Nullable NodeId readOptionalNode() {
    return readBoolean() ? readNode() : null;
  }

  public String readText() {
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
            : new Writer(readLong(), readLong(), readLong(), index, kind, readText(), readStamp());
    return previousWriter;
  }

  private @Nullable Stamp readStamp() {
    return readBoolean()
        ? Stamp.newBuilder()
            .setHomeKey(readLong())
            .setSequence(readLong())
            .setOrigin(readLong())
            .build()
        : null;
  }

  public boolean readBoolean() {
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

  /** Reads the result of {@link PackedWriter#writeBytes} as a {@link Value}. */
  Value readValue() {
    int byteCount = readInt();
    position += byteCount;
    return EncodedValues.decode(buffer, position - byteCount, position);
  }

  /** Reads the result of {@link PackedWriter#writeBytes} as a protobuf message. */
  WireReader readMessage() {
    int byteCount = readInt();
    position += byteCount;
    return new WireReader(buffer, position - byteCount, position);
  }
}
