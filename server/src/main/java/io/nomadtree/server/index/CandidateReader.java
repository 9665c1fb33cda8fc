package io.nomadtree.server.index;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.indexstore.IndexKeys;
import io.nomadtree.server.proto.Candidate;
import io.nomadtree.server.proto.CandidateCheck;
import io.nomadtree.server.proto.CandidatePage;
import io.nomadtree.server.proto.CandidateScan;
import io.nomadtree.server.proto.CheckedCandidates;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeReader;
import io.nomadtree.server.tree.TreeReader;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A shard's two reads for a query, on the bulk pool. The entries name every node that matches at
 * the snapshot, and others too. The tree then decides, so an outdated entry costs only time.
 */
record CandidateReader(ShardState state, KeyRange range) {
  private static final int MAX_SCANNED_ENTRY_COUNT = 20_000;
  private static final int MAX_NODE_BYTES = 1 << 20;
  private static final int MAX_RESULT_BYTES = 256 << 10;

  CandidatePage scanEntries(CandidateScan scan) {
    long timestamp = scan.getQuery().getTimestamp();
    CandidatePage.Builder page = CandidatePage.newBuilder();
    byte[] lastKey = createKey(scan.getFieldId(), scan.getAfterPosition());
    int scannedCount = 0;
    try (RangeCursor cursor = new RangeCursor(state.getStore())) {
      for (var interval : new Condition(scan.getQuery()).listIntervals(scan.getFieldId())) {
        byte[] nextKey = new KeyBuilder(lastKey).addByte(0).build();
        boolean isAhead = Arrays.compareUnsigned(interval.first(), nextKey) > 0;
        cursor.seek(isAhead ? interval.first() : nextKey);
        for (; cursor.isBefore(interval.end()); cursor.next()) {
          if (page.getPositionsCount() == scan.getMaxCount()
              || scannedCount++ == MAX_SCANNED_ENTRY_COUNT) {
            return page.setLastPosition(getPosition(lastKey)).build();
          }
          lastKey = cursor.getKey();
          if (range.contains(IndexKeys.getNode(lastKey).placementKey())
              && IndexKeys.decodeEnd(cursor.getValue()) > timestamp) {
            page.addPositions(getPosition(lastKey));
          }
        }
      }
    }
    return page.build();
  }

  /** Passes the key of each entry whose node lacks its value to {@code onStaleEntry}. */
  CheckedCandidates checkCandidates(CandidateCheck check, Consumer<ByteString> onStaleEntry) {
    long timestamp = check.getQuery().getTimestamp();
    Condition condition = new Condition(check.getQuery());
    CheckedCandidates.Builder checked = CheckedCandidates.newBuilder();
    long byteCount = 0;
    try (TreeReader reader = state.getTree().openReader()) {
      for (Candidate candidate : check.getCandidatesList()) {
        if (byteCount >= MAX_RESULT_BYTES) {
          break;
        }
        byte[] key = createKey(check.getFieldId(), candidate.getPosition());
        Cell cell = new Cell(IndexKeys.getNode(key), check.getIndex().getField());
        Value value = EntryUpdates.readLiveValue(reader, cell, timestamp);
        Node node = Node.getDefaultInstance();
        if (!EntryUpdates.hasEntryKey(value, key)) {
          onStaleEntry.accept(ByteString.copyFrom(key));
        } else if (condition.matches(value)) {
          node = readNode(reader, cell.node(), check, candidate.getIsExposed());
        }
        checked.addNodes(node);
        byteCount += node.getSerializedSize();
      }
    }
    return checked.build();
  }

  private static Node readNode(
      TreeReader reader, NodeId id, CandidateCheck check, boolean isExposed) {
    long timestamp = check.getQuery().getTimestamp();
    Header header = Objects.requireNonNull(reader.getLiveHeader(id, timestamp));
    if (!isExposed) {
      NodeReader.Part part = reader.getNodes().readPart(id, header, timestamp, "", MAX_NODE_BYTES);
      return part.node().toBuilder().setHasMoreFields(!part.lastField().isEmpty()).build();
    }
    Node.Builder node = TreeReader.createStub(id, header);
    for (String name : check.getIndex().getExposedFieldsList()) {
      Value value = reader.readValue(new Cell(id, name), timestamp);
      if (!Values.isAbsent(value)) {
        node.addFields(Field.newBuilder().setName(name).setValue(value));
      }
    }
    return node.build();
  }

  private static byte[] createKey(int fieldId, ByteString position) {
    return IndexKeys.startEntryKey(fieldId).addBytes(position.toByteArray()).build();
  }

  private static ByteString getPosition(byte[] key) {
    return ByteString.copyFrom(
        key, IndexKeys.FIELD_PREFIX_BYTES, key.length - IndexKeys.FIELD_PREFIX_BYTES);
  }
}
