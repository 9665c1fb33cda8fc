package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Chunks;
import io.nomadtree.core.WireWriter;
import java.util.List;

/** Combines serialized {@code Changes} messages, whose concatenation is their merger. */
final class ChunkEncoder {
  private ChunkEncoder() {}

  static ByteString join(List<ByteString> pieces) {
    return pieces.size() == 1 ? pieces.getFirst() : concatenate(pieces).buildByteString();
  }

  static ByteString compress(List<ByteString> pieces) {
    return Chunks.compress(concatenate(pieces).build());
  }

  private static WireWriter concatenate(List<ByteString> pieces) {
    int size = 0;
    for (ByteString piece : pieces) {
      size += piece.size();
    }
    WireWriter output = new WireWriter(size);
    pieces.forEach(output::addContent);
    return output;
  }
}
