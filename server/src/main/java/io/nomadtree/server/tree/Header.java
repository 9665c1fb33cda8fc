package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.StoredHeader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version of a node's existence, parent and name.
 *
 * <p>A delete or merge writes a tombstone only on the top node of each partition in its subtree.
 * The nodes below end implicitly: see {@link Ancestry}.
 *
 * @param creator the insert, ensure or merge that opened the validity interval
 * @param parent the root's is the root
 * @param endedRoot in a tombstone, the node that the delete or merge named
 * @param mergedInto in the tombstone of a merge, its target
 * @param isCombined whether it is a tombstone of a merge with children
 */
public record Header(
    Writer writer,
    Writer creator,
    NodeId parent,
    String name,
    @Nullable NodeId endedRoot,
    @Nullable NodeId mergedInto,
    boolean isCombined) {

  public static Header createLive(Writer creator, NodeId parent, String name) {
    return new Header(creator, creator, parent, name, null, null, false);
  }

  public boolean isTombstone() {
    return endedRoot != null;
  }

  public boolean isCreation() {
    return writer.equals(creator);
  }

  public Header withPosition(Writer newWriter, NodeId newParent, String newName) {
    return new Header(newWriter, creator, newParent, newName, null, null, false);
  }

  public Header toTombstone(Writer newWriter, NodeId root, @Nullable NodeId into) {
    return new Header(newWriter, creator, parent, name, root, into, false);
  }

  /** Returns the tombstone of {@code node}, whose children a merge passes to {@code into}. */
  public Header toCombined(Writer newWriter, NodeId node, NodeId into) {
    return new Header(newWriter, creator, parent, name, node, into, true);
  }

  /**
   * Returns the tombstone that leads from the ID which a forwarded ensure asked for to its result.
   */
  public static Header createForwarding(
      Writer ensure, NodeId requested, NodeId parent, String name, NodeId result) {
    return new Header(ensure, Writer.NONE, parent, name, requested, result, false);
  }

  public boolean isForwarding() {
    return endedRoot != null && writer.kind() == OperationKind.ENSURE;
  }

  /** Returns the node that the delete or merge of this tombstone named. */
  public NodeId getEndedRoot() {
    return Objects.requireNonNull(endedRoot);
  }

  public StoredHeader toStored() {
    StoredHeader.Builder stored =
        StoredHeader.newBuilder()
            .setWriter(writer.toStored())
            .setParent(parent.toBytes())
            .setName(name)
            .setIsCombined(isCombined);
    if (endedRoot != null) {
      stored.setEndedRoot(endedRoot.toBytes());
    }
    if (mergedInto != null) {
      stored.setMergedInto(mergedInto.toBytes());
    }
    return stored.build();
  }
}
