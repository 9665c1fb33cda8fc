package io.nomadtree.server.commit;

import com.google.protobuf.CodedOutputStream;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Prepares the content of an insert for a {@link io.nomadtree.server.tree.NodePacker}. */
final class InsertedNodes {
  private InsertedNodes() {}

  /** Returns the bytes that {@code fields} take at the end of a {@link Node} message. */
  static byte[] encodeFields(List<Field> fields) {
    int size = 0;
    for (int i = 0; i < fields.size(); i++) {
      size += CodedOutputStream.computeMessageSize(Node.FIELDS_FIELD_NUMBER, fields.get(i));
    }
    byte[] encoded = new byte[size];
    CodedOutputStream output = CodedOutputStream.newInstance(encoded);
    try {
      for (int i = 0; i < fields.size(); i++) {
        output.writeMessage(Node.FIELDS_FIELD_NUMBER, fields.get(i));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return encoded;
  }
}
