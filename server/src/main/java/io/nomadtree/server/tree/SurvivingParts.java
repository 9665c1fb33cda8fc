package io.nomadtree.server.tree;

import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.SurvivingPart;
import java.util.List;

/** Builds and checks a {@link SurvivingPart}. The default instance allows no completion. */
public final class SurvivingParts {
  private SurvivingParts() {}

  static SurvivingPart createPart(EncodedWrite record) {
    if (record.changesStructure()) {
      return SurvivingPart.getDefaultInstance();
    }
    SurvivingPart.Builder part =
        SurvivingPart.newBuilder()
            .setTimestamp(record.getTimestamp())
            .addPlacementKeys(record.getPlacementKey());
    for (FieldWrite write : record.parse().getFieldsList()) {
      part.putWriteHashes(
          write.getOperationIndex(),
          computeHash(
              NodeId.of(write.getNode()), write.getField(), write.getKind(), write.getOperand()));
    }
    return part.build();
  }

  /** Returns the union of {@code parts}, or the default instance unless all are of one commit. */
  public static SurvivingPart mergeParts(List<SurvivingPart> parts) {
    if (parts.stream().mapToLong(SurvivingPart::getTimestamp).distinct().count() > 1) {
      return SurvivingPart.getDefaultInstance();
    }
    SurvivingPart.Builder union = SurvivingPart.newBuilder();
    parts.forEach(union::mergeFrom);
    List<Long> keys = union.getPlacementKeysList().stream().distinct().toList();
    return union.clearPlacementKeys().addAllPlacementKeys(keys).build();
  }

  /** Returns whether each write of {@code part} is exactly what its operation requests. */
  public static boolean matchesOperations(SurvivingPart part, List<DecodedOperation> operations) {
    return part.getWriteHashesMap().entrySet().stream()
        .allMatch(
            write ->
                write.getKey() < operations.size()
                    && operations.get(write.getKey()) instanceof DecodedOperation.FieldAccess access
                    && write.getValue()
                        == computeHash(
                            access.node(), access.field(), access.kind(), access.operand()));
  }

  private static long computeHash(NodeId node, String field, OperationKind kind, Value operand) {
    FieldWrite.Builder write =
        FieldWrite.newBuilder()
            .setNode(node.toBytes())
            .setField(field)
            .setKind(kind)
            .setOperand(operand);
    return BigEndian.getLong(Hashes.createSha256().digest(write.build().toByteArray()), 0);
  }
}
