package io.nomadtree.server.shard;

import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Stamp;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks for representatives of the writers of a field in {@code (since, through]}: the stamp with
 * the highest origin, and for each store the one with the highest sequence. The answer includes the
 * oldest writer, which shows whether pruning has reached the range.
 *
 * @param omittedKind no writer of this kind is needed
 * @param homeKey that of the only store whose sequence is needed, or {@link #ALL_STORES}
 */
public record WriterSummaryQuery(
    Cell cell, long since, long through, OperationKind omittedKind, long homeKey) {
  public static final long ALL_STORES = 0;

  private static final Comparator<Writer> ORIGIN_ORDER =
      Comparator.comparingLong(writer -> Objects.requireNonNull(writer.stamp()).getOrigin());
  private static final Comparator<Writer> SEQUENCE_ORDER =
      Comparator.comparingLong(writer -> Objects.requireNonNull(writer.stamp()).getSequence());

  static WriterSummaryQuery read(PackedReader input) {
    return new WriterSummaryQuery(
        new Cell(input.readNode(), input.readText()),
        input.readLong(),
        input.readLong(),
        OperationKind.forNumber(input.readInt()),
        input.readLong());
  }

  public void writeTo(PackedWriter output) {
    output.writeNode(cell.node());
    output.writeText(cell.name());
    output.writeLong(since);
    output.writeLong(through);
    output.writeInt(omittedKind.getNumber());
    output.writeLong(homeKey);
  }

  void writeAnswer(TreeReader reader, PackedWriter output) {
    Summary summary = new Summary(this);
    reader.forEachVersion(
        cell,
        through,
        Integer.MAX_VALUE,
        since,
        version -> summary.addOlder(FieldVersion.read(WireReader.of(version)).writer()));
    List<Writer> writers = summary.listWriters();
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

  private static final class Summary {
    private final WriterSummaryQuery query;
    private final Map<Long, Writer> highestSequencesByHomeKey = new LinkedHashMap<>();
    private @Nullable Writer highestOrigin;
    private @Nullable Writer oldest;

    Summary(WriterSummaryQuery query) {
      this.query = query;
    }

    void addOlder(Writer writer) {
      if (writer.timestamp() <= query.since) {
        return;
      }
      oldest = writer;
      Stamp stamp = writer.stamp();
      if (stamp == null || writer.kind() == query.omittedKind) {
        return;
      }
      if (highestOrigin == null || ORIGIN_ORDER.compare(writer, highestOrigin) > 0) {
        highestOrigin = writer;
      }
      if (query.homeKey == ALL_STORES || query.homeKey == stamp.getHomeKey()) {
        highestSequencesByHomeKey.merge(
            stamp.getHomeKey(), writer, BinaryOperator.maxBy(SEQUENCE_ORDER));
      }
    }

    List<Writer> listWriters() {
      return Stream.concat(
              Stream.of(highestOrigin, oldest).filter(Objects::nonNull),
              highestSequencesByHomeKey.values().stream())
          .toList();
    }
  }
}
