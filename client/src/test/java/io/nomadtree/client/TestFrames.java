package io.nomadtree.client;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.protocol.VerdictStatus;
import java.util.List;
import java.util.Map;

/** Factories for the messages of a scripted server. */
public final class TestFrames {
  static final Subscription WHOLE_TREE = Subscription.newBuilder().setPath("/").build();

  private TestFrames() {}

  public static NodeId createId(int number) {
    return new NodeId(1, 1, number);
  }

  public static Node createNode(NodeId id, NodeId parent, String name, Map<String, ?> fields) {
    Node.Builder node =
        Node.newBuilder()
            .setId(id.toBytes())
            .setParent(parent.toBytes())
            .setName(name)
            .setValidFrom(1);
    fields.forEach((field, value) -> node.addFields(createField(field, value)));
    return node.build();
  }

  public static Field createField(String name, Object value) {
    return Field.newBuilder().setName(name).setValue(FieldValues.toValue(value)).build();
  }

  public static ByteString compressChanges(Changes.Builder changes) {
    return Chunks.compress(changes.build().toByteArray());
  }

  public static ByteString compressNodes(Node... nodes) {
    return compressChanges(Changes.newBuilder().addAllNodes(List.of(nodes)));
  }

  static SyncFrame createChunk(Node... nodes) {
    return SyncFrame.newBuilder().setChunk(compressNodes(nodes)).build();
  }

  static SyncFrame createRemoval(NodeId id) {
    return SyncFrame.newBuilder()
        .setChunk(compressChanges(Changes.newBuilder().addRemoved(id.toBytes())))
        .build();
  }

  static SyncFrame createResumeToken(String token) {
    return SyncFrame.newBuilder().setResumeToken(ByteString.copyFromUtf8(token)).build();
  }

  public static SyncFrame createEnd(long watermark) {
    return createEnd(watermark, 1, WHOLE_TREE);
  }

  static SyncFrame createEnd(long watermark, int epoch, Subscription... scope) {
    return SyncFrame.newBuilder()
        .setEnd(
            SyncEnd.newBuilder()
                .setWatermark(watermark)
                .setEpoch(epoch)
                .setCursor(ByteString.copyFromUtf8("cursor-" + watermark))
                .addAllScope(List.of(scope)))
        .build();
  }

  /** The erasure covers no transaction of the store, so one more request acknowledges it. */
  static SyncFrame createErasureEnd(long watermark) {
    SyncFrame.Builder frame = createEnd(watermark).toBuilder();
    frame.getEndBuilder().getErasuresBuilder().setRevision(watermark).addPlacementKeys(-7);
    return frame.build();
  }

  static SyncFrame createError(ErrorCode code) {
    return SyncFrame.newBuilder()
        .setError(ErrorDetail.newBuilder().setCode(code).setMessage(code.name()))
        .build();
  }

  static Verdict.Builder createCommit(TransactionId id, long timestamp) {
    return Verdict.newBuilder()
        .setTransaction(id)
        .setTimestamp(timestamp)
        .setStatus(VerdictStatus.COMMITTED);
  }

  static Verdict.Builder createRefusal(TransactionId id, long timestamp) {
    return createCommit(id, timestamp).setStatus(VerdictStatus.REFUSED);
  }

  static SyncFrame createVerdicts(Verdict.Builder... verdicts) {
    VerdictBatch.Builder batch = VerdictBatch.newBuilder();
    for (Verdict.Builder verdict : verdicts) {
      batch.addVerdicts(verdict);
    }
    return SyncFrame.newBuilder().setVerdicts(batch).build();
  }
}
