package io.nomadtree.server.validation;

import io.nomadtree.core.WireWriter;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import java.util.List;

/** Prepares the content of an insert for a {@link io.nomadtree.server.tree.NodePacker}. */
final class InsertedNodes {
  private InsertedNodes() {}

  /** Returns the bytes that {@code fields} take at the end of a {@link Node} message. */
  static byte[] encodeFields(List<Field> fields) {
    int size = 0;
    for (int i = 0; i < fields.size(); i++) {
      size += WireWriter.computeSize(fields.get(i).getSerializedSize());
    }
    WireWriter output = new WireWriter(size);
    for (int i = 0; i < fields.size(); i++) {
      output.addField(Node.FIELDS_FIELD_NUMBER, fields.get(i));
    }
    return output.build();
  }
}
