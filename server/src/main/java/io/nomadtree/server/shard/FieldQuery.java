package io.nomadtree.server.shard;

import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;

/**
 * Asks for the newest {@code limit} versions of a field at or below {@code timestamp}.
 *
 * @param base if the newest version is above it, the answer has a few more versions, which a guard
 *     will probably need
 * @param fullValueCount the values after so many, newest first, can be {@link TextDigests}
 */
public record FieldQuery(Cell cell, long timestamp, int limit, long base, int fullValueCount) {
  public FieldQuery(Cell cell, long timestamp, int limit) {
    this(cell, timestamp, limit, NodeHistory.LATEST, 0);
  }

  static FieldQuery read(PackedReader input) {
    return new FieldQuery(
        new Cell(input.readNode(), input.readText()),
        readTimestamp(input),
        input.readInt(),
        readTimestamp(input),
        input.readInt());
  }

  public void writeTo(PackedWriter output) {
    output.writeNode(cell.node());
    output.writeText(cell.name());
    writeTimestamp(output, timestamp);
    output.writeInt(limit);
    writeTimestamp(output, base);
    output.writeInt(fullValueCount);
  }

  private static long readTimestamp(PackedReader input) {
    return input.readBoolean() ? NodeHistory.LATEST : input.readLong();
  }

  private static void writeTimestamp(PackedWriter output, long timestamp) {
    output.writeBoolean(timestamp == NodeHistory.LATEST);
    if (timestamp != NodeHistory.LATEST) {
      output.writeLong(timestamp);
    }
  }
}
