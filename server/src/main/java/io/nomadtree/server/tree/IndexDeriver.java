package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Derives the entries of a partition's index from its records. {@link TreeKeys} lists them. */
final class IndexDeriver {
  private IndexDeriver() {}

  /**
   * Returns {@code tail} with the entries of {@code records}, which it may already have.
   *
   * @param segments opens the versions of a field in the earlier parts of the index
   */
  static SortedEntries extendTail(
      SortedEntries tail, List<EncodedWrite> records, Function<Cell, RangeCursor> segments) {
    return tail.addAll(
        deriveEntries(
            records,
            EncodedBlockWrite::encodeBlock,
            write -> {
              if (!write.needsPreviousValue()) {
                return tail.openCursor();
              }
              return IndexCursor.merge(List.of(tail.openCursor(), segments.apply(write.getCell())));
            }));
  }

  /** As {@link #extendTail}, for a new segment. Blocks and large values point to their records. */
  static SortedEntries deriveSegment(
      List<EncodedWrite> records, Function<Cell, RangeCursor> segments) {
    return SortedEntries.EMPTY.addAll(
        deriveEntries(
                records,
                EncodedBlockWrite::encodePointer,
                write ->
                    write.needsPreviousValue()
                        ? segments.apply(write.getCell())
                        : SortedEntries.EMPTY.openCursor())
            .stream()
            .map(VersionPointers::shortenEntry)
            .toList());
  }

  /**
   * Returns the entries of {@code records}, and the later field versions that they change.
   *
   * @param indexOpener opens the existing versions of a field, given the first write to it
   */
  static List<SortedEntries.Entry> deriveEntries(
      List<EncodedWrite> records,
      Function<EncodedBlockWrite, ByteString> blockEncoder,
      Function<EncodedFieldWrite, RangeCursor> indexOpener) {
    List<SortedEntries.Entry> entries = new ArrayList<>(4 * records.size());
    Map<Cell, List<EncodedFieldWrite>> writesByCell = new LinkedHashMap<>();
    for (EncodedWrite record : records) {
      putStructure(
          record, blockEncoder, (key, value) -> entries.add(new SortedEntries.Entry(key, value)));
      record.forEachField(
          write ->
              writesByCell.computeIfAbsent(write.getCell(), _ -> new ArrayList<>(2)).add(write));
    }
    writesByCell.forEach(
        (cell, writes) -> {
          writes.sort(EncodedFieldWrite.ORDER);
          byte[] prefix = TreeKeys.createVersionsPrefix(cell);
          List<ByteString> stored =
              VersionMerger.readVersionsFrom(
                  indexOpener.apply(writes.getFirst()), writes.getFirst());
          for (ByteString version : VersionMerger.merge(stored, writes)) {
            entries.add(
                new SortedEntries.Entry(new EncodedVersion(version).createKey(prefix), version));
          }
        });
    return entries;
  }

  /**
   * Returns the reference entries that the index lacks of {@code record}, if that is no change of
   * the tree. Release 0.4.0 could store a head or a segment without such a record.
   */
  static List<SortedEntries.Entry> findUnindexedReferences(
      EncodedWrite record, IntFunction<RangeCursor> indexOpener) {
    List<SortedEntries.Entry> missing = new ArrayList<>(0);
    if (!record.changesTree()) {
      putStructure(
          record,
          EncodedBlockWrite::encodePointer,
          (key, value) -> {
            if (TreeKeys.isReferenceKey(key)) {
              RangeCursor index = indexOpener.apply(Fingerprints.ofEdges(TreeKeys.getNode(key)));
              index.seek(key);
              if (!index.isWithin(key)) {
                missing.add(new SortedEntries.Entry(key, value));
              }
            }
          });
    }
    return missing;
  }

  /** Passes all entries of {@code record} but its field versions to {@code output}. */
  private static void putStructure(
      EncodedWrite record,
      Function<EncodedBlockWrite, ByteString> blockEncoder,
      BiConsumer<byte[], ByteString> output) {
    for (WireReader item = record.openItems(); item.nextField(); ) {
      switch (item.getNumber()) {
        case PartitionWrite.BLOCKS_FIELD_NUMBER -> {
          EncodedBlockWrite block = new EncodedBlockWrite(record, item);
          output.accept(TreeKeys.createBlockKey(block.getFirstId()), blockEncoder.apply(block));
        }
        case PartitionWrite.HEADERS_FIELD_NUMBER, PartitionWrite.FORWARDINGS_FIELD_NUMBER ->
            putHeader(Messages.parse(HeaderWrite.parser(), item.getBytes()), output);
        case PartitionWrite.EDGES_FIELD_NUMBER -> {
          EncodedEdgeWrite edge = new EncodedEdgeWrite(record, item);
          output.accept(edge.createKey(), edge.getValue());
        }
        case PartitionWrite.REFERENCES_FIELD_NUMBER -> {
          ReferenceWrite write = Messages.parse(ReferenceWrite.parser(), item.getBytes());
          KeyBuilder prefix = TreeKeys.createReferencePrefix(NodeId.of(write.getTarget()));
          output.accept(
              TreeKeys.appendVersion(prefix, Writer.of(write.getWriter())), item.getBytes());
        }
        default -> {}
      }
    }
  }

  private static void putHeader(HeaderWrite write, BiConsumer<byte[], ByteString> output) {
    NodeId node = NodeId.of(write.getNode());
    StoredWriter writer = write.getHeader().getWriter();
    output.accept(
        TreeKeys.appendVersion(TreeKeys.createHeaderPrefix(node), Writer.of(writer)),
        write.getHeader().toByteString());
    if (writer.getKind() == OperationKind.INSERT) {
      // A retry stores its nodes as versions. The empty block keeps others from using their IDs.
      output.accept(
          TreeKeys.createBlockKey(node),
          StoredBlock.newBuilder().setWriter(writer).build().toByteString());
    }
  }
}
