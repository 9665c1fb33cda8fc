package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import org.jspecify.annotations.Nullable;

/**
 * The input checks on the operations that stay protobuf messages. Each returns null if it passes.
 */
final class StructuralFormats {
  private StructuralFormats() {}

  static @Nullable FormatDefect checkOperation(Operation operation) {
    return switch (operation.getKindCase()) {
      case MOVE -> checkMove(operation.getMove());
      case RENAME -> {
        FormatDefect defect = checkRelocatable(operation.getRename().getNode(), "renamed");
        yield defect != null ? defect : TextFormats.checkNodeName(operation.getRename().getName());
      }
      case DELETE -> checkNotRoot(operation.getDelete().getNode(), "deleted");
      case EXPECT_CHILDREN -> NodeId.checkSize(operation.getExpectChildren().getNode().size());
      case MERGE -> checkMerge(operation.getMerge());
      case RESOLVE ->
          operation.getResolve().getTransaction().getNonce() == 0
              ? FormatDefect.ofMalformed("resolve needs a transaction ID")
              : null;
      default -> FormatDefect.ofMalformed("operation has no kind that this version supports");
    };
  }

  private static @Nullable FormatDefect checkMove(Move move) {
    FormatDefect defect = checkRelocatable(move.getNode(), "moved");
    return defect != null
        ? defect
        : checkDestination(move.getNode(), move.getParent(), "a node cannot be moved under itself");
  }

  private static @Nullable FormatDefect checkMerge(Merge merge) {
    FormatDefect defect = checkNotRoot(merge.getNode(), "merged");
    if (defect != null) {
      return defect;
    }
    return merge.getWithChildren() && NodeId.of(merge.getNode()).isEnsured()
        ? FormatDefect.ofMalformed(
            "a node that ensure created cannot be merged with its children; merge its parent")
        : checkDestination(merge.getNode(), merge.getInto(), "a node cannot be merged into itself");
  }

  private static @Nullable FormatDefect checkDestination(
      ByteString node, ByteString destination, String messageIfEqual) {
    return node.equals(destination)
        ? FormatDefect.ofMalformed(messageIfEqual)
        : NodeId.checkSize(destination.size());
  }

  private static @Nullable FormatDefect checkRelocatable(ByteString node, String participle) {
    FormatDefect defect = checkNotRoot(node, participle);
    return defect == null && NodeId.of(node).isEnsured()
        ? FormatDefect.ofMalformed("a node that ensure created cannot be " + participle)
        : defect;
  }

  private static @Nullable FormatDefect checkNotRoot(ByteString node, String participle) {
    FormatDefect defect = NodeId.checkSize(node.size());
    return defect == null && NodeId.of(node).isRoot()
        ? FormatDefect.ofMalformed("the root cannot be " + participle)
        : defect;
  }
}
