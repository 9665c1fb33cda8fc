package io.nomadtree.server.shard;

import io.nomadtree.core.Values;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.StoredOriginalCommit;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.TreeReader;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;

/**
 * Asks for representatives of the writers of a field in {@code (since, through]}. A busy counter
 * has more versions since a backup than a commit can load. For each condition of a resend that one
 * of the writers meets, a representative meets it too. The answer includes the oldest writer, which
 * shows whether pruning has reached the range.
 *
 * @param omittedKind no writer of this kind is needed
 */
public record WriterSummaryQuery(Cell cell, long since, long through, OperationKind omittedKind) {
  /** A resend tells the writers of a group apart only by {@link #CLAIM_ORDER}. */
  private record Group(
      OperationKind kind, int epoch, boolean isSigned, boolean isPending, long homeKey) {
    static Group of(Writer writer) {
      StoredOriginalCommit original = getOriginal(writer);
      boolean isPending = original.getBase() != 0;
      return new Group(
          writer.kind(),
          original.getEpoch(),
          original.getIsSigned(),
          isPending,
          isPending ? writer.homeKey() : 0);
    }
  }

  private static final Comparator<Writer> CLAIM_ORDER =
      Comparator.<Writer>comparingLong(writer -> getOriginal(writer).getTimestamp())
          .thenComparingLong(writer -> getOriginal(writer).getBase());

  static WriterSummaryQuery read(PackedReader input) {
    return new WriterSummaryQuery(
        new Cell(input.readNode(), input.readText()),
        input.readLong(),
        input.readLong(),
        OperationKind.forNumber(input.readInt()));
  }

  public void writeTo(PackedWriter output) {
    output.writeNode(cell.node());
    output.writeText(cell.name());
    output.writeLong(since);
    output.writeLong(through);
    output.writeInt(omittedKind.getNumber());
  }

  void writeAnswer(TreeReader reader, PackedWriter output) {
    Map<Group, Writer> representatives = new LinkedHashMap<>();
    List<Writer> writers = new ArrayList<>();
    reader.forEachVersion(
        cell,
        through,
        Integer.MAX_VALUE,
        since,
        version -> {
          Writer writer = FieldVersion.read(WireReader.of(version)).writer();
          if (writer.timestamp() <= since) {
            return;
          }
          writers.clear();
          writers.add(writer);
          if (writer.kind() != omittedKind) {
            representatives.merge(Group.of(writer), writer, BinaryOperator.maxBy(CLAIM_ORDER));
          }
        });
    writers.addAll(representatives.values());
    // The value that an insert gave is no stored version.
    reader.getHistory(cell.node()).headers().stream()
        .limit(1)
        .filter(header -> header.creator().timestamp() > since)
        .filter(_ -> !Values.isAbsent(reader.getInitialValue(cell)))
        .forEach(header -> writers.add(header.creator()));
    output.writeInt(writers.size());
    writers.forEach(writer -> output.writeBytes(writer.toStored().toByteString()));
  }

  public static List<Writer> readAnswer(PackedReader input) {
    List<Writer> writers = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      writers.add(Writer.read(input.readMessage()));
    }
    return writers;
  }

  private static StoredOriginalCommit getOriginal(Writer writer) {
    return Objects.requireNonNullElse(writer.original(), StoredOriginalCommit.getDefaultInstance());
  }
}
