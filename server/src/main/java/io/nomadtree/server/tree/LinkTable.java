package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.server.proto.StoredLink;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of a partition's links, which are its edges to children in other partitions, with their
 * versions in a range of timestamps. It is one array, so that a cache can keep those of all
 * territories. Immutable.
 */
public final class LinkTable {
  /** Where a child is attached. */
  public record Position(NodeId parent, String name) {}

  /**
   * One child at two timestamps.
   *
   * @param before null if the child had no parent in this partition
   * @param after likewise
   */
  public record Link(NodeId child, @Nullable Position before, @Nullable Position after) {}

  // Each child follows its versions, newest first. A version ends with its timestamp. It has no
  // name if it removes the link, and no parent if that is the last one written.
  private static final int PARENT_FIELD = 1;
  private static final int NAME_FIELD = 2;
  private static final int TIMESTAMP_FIELD = 3;
  private static final int CHILD_FIELD = 4;

  private final byte[] bytes;
  private final long lowestFrom;
  private final long to;
  private final @Nullable NodeId lastChild;

  private LinkTable(byte[] bytes, long lowestFrom, long to, @Nullable NodeId lastChild) {
    this.bytes = bytes;
    this.lowestFrom = lowestFrom;
    this.to = to;
    this.lastChild = lastChild;
  }

  /**
   * Reads up to {@code limit} children that have a link between {@code from} and {@code to}.
   *
   * @param prefix of the keys of a partition's links, or of one child's
   * @param position only children after it, unless it is empty
   */
  static LinkTable read(
      RangeCursor cursor, byte[] prefix, byte[] position, long from, long to, int limit) {
    cursor.seek(
        position.length == 0
            ? prefix
            : TreeKeys.getEndOfVersions(new KeyBuilder(prefix).addBytes(position).build()));
    WireWriter output = new WireWriter(1024);
    ByteString lastParent = ByteString.EMPTY;
    NodeId child = null;
    long lowestFrom = 0;
    int count = 0;
    while (count < limit && cursor.isWithin(prefix)) {
      byte[] childPrefix = TreeKeys.removeVersion(cursor.getKey());
      int start = output.getSize();
      boolean hasLink = false;
      for (cursor.advanceTo(TreeKeys.getVersionBound(childPrefix, to));
          cursor.isWithin(childPrefix);
          cursor.next()) {
        StoredLink link = cursor.parseValue(StoredLink.parser());
        long timestamp = TreeKeys.getTimestamp(cursor.getKey());
        if (!link.getParent().isEmpty()) {
          hasLink = true;
          if (!link.getParent().equals(lastParent)) {
            lastParent = link.getParent();
            output.addField(PARENT_FIELD, lastParent);
          }
          output.addField(NAME_FIELD, link.getNameBytes());
        }
        output.addFixed64(TIMESTAMP_FIELD, timestamp);
        if (timestamp <= from) {
          lowestFrom = Math.max(lowestFrom, timestamp);
          break;
        }
      }
      cursor.advanceTo(TreeKeys.getEndOfVersions(childPrefix));
      if (hasLink) {
        child = NodeId.read(childPrefix, childPrefix.length - NodeId.BYTE_COUNT);
        output.addField(CHILD_FIELD, child);
        count++;
      } else {
        output.truncate(start);
      }
    }
    return new LinkTable(output.build(), lowestFrom, to, count == limit ? child : null);
  }

  /** Returns whether the table has the links at both timestamps. */
  public boolean covers(long from, long readTo) {
    return lowestFrom <= from && readTo <= to;
  }

  /** Returns the child after which the next page begins, or null if none follows. */
  public @Nullable NodeId getLastChild() {
    return lastChild;
  }

  public int getByteCount() {
    return bytes.length;
  }

  /** Returns the children that have a link at either timestamp, which the table {@link #covers}. */
  public List<Link> listLinks(long from, long readTo) {
    List<Link> links = new ArrayList<>(bytes.length / (2 * NodeId.BYTE_COUNT));
    NodeId parent = NodeId.ROOT;
    Position version = null;
    Position before = null;
    Position after = null;
    long newerTimestamp = NodeHistory.LATEST;
    for (WireReader input = new WireReader(bytes, 0, bytes.length); input.nextField(); ) {
      switch (input.getNumber()) {
        case PARENT_FIELD -> parent = input.getNodeId();
        case NAME_FIELD -> version = new Position(parent, input.getText());
        case TIMESTAMP_FIELD -> {
          long timestamp = input.getScalar();
          before = timestamp <= from && from < newerTimestamp ? version : before;
          after = timestamp <= readTo && readTo < newerTimestamp ? version : after;
          newerTimestamp = timestamp;
          version = null;
        }
        default -> {
          if (before != null || after != null) {
            links.add(new Link(input.getNodeId(), before, after));
          }
          before = null;
          after = null;
          newerTimestamp = NodeHistory.LATEST;
        }
      }
    }
    return links;
  }
}
