package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.StoredHeader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All versions of a node's header. They are never pruned. Immutable.
 *
 * @param headers oldest first; empty if the node has never existed
 * @param forwardings the tombstones that forwarded ensures stored under this ID, oldest first. Only
 *     validation reads them, and the ID was not live at the time of any.
 */
public record NodeHistory(List<Header> headers, List<Header> forwardings) {
  public static final NodeHistory EMPTY = new NodeHistory(List.of());
  public static final NodeHistory ROOT =
      new NodeHistory(List.of(Header.createLive(Writer.NONE, NodeId.ROOT, "")));

  /** A timestamp above every commit. */
  public static final long LATEST = Long.MAX_VALUE;

  private static final int MAX_COPIED_COUNT = 32;

  /** With only the JDK's two immutable classes of lists, the compiler inlines every access. */
  public NodeHistory {
    headers = copyUnlessLong(headers);
    forwardings = copyUnlessLong(forwardings);
  }

  private static List<Header> copyUnlessLong(List<Header> versions) {
    return versions instanceof GrowingHeaders && versions.size() > MAX_COPIED_COUNT
        ? versions
        : List.copyOf(versions);
  }

  public NodeHistory(List<Header> headers) {
    this(headers, List.of());
  }

  /** Returns whether the node has never existed. */
  public boolean isEmpty() {
    return headers.isEmpty();
  }

  public Header getLatest() {
    return headers.getLast();
  }

  /** Returns the version at {@code timestamp}, or null if the node was created later. */
  public @Nullable Header getAt(long timestamp) {
    return getAt(timestamp, Integer.MAX_VALUE);
  }

  /** Returns the version directly after the given operation, or null. */
  public @Nullable Header getAt(long timestamp, int operationIndex) {
    return findAt(headers, timestamp, operationIndex);
  }

  /** Returns the forwarding tombstone that applies now, or null. */
  public @Nullable Header findForwarding() {
    return forwardings.isEmpty() ? null : findForwardingAt(LATEST, Integer.MAX_VALUE);
  }

  /** Returns the forwarding tombstone that applied directly after an operation, or null. */
  public @Nullable Header findForwardingAt(long timestamp, int operationIndex) {
    Header forwarding = findAt(forwardings, timestamp, operationIndex);
    Header header = getAt(timestamp, operationIndex);
    return forwarding == null || header == null || forwarding.writer().isAfter(header.writer())
        ? forwarding
        : null;
  }

  /** Returns the newest header or forwarding tombstone, or null if the ID has neither. */
  public @Nullable Header findLastPosition() {
    Header forwarding = findForwarding();
    return forwarding != null || isEmpty() ? forwarding : getLatest();
  }

  private static @Nullable Header findAt(
      List<Header> versions, long timestamp, int operationIndex) {
    // The last version is the usual answer.
    int low = 0;
    int high = versions.size();
    for (int index = high - 1; low < high; index = (low + high) >>> 1) {
      if (versions.get(index).writer().isAfter(timestamp, operationIndex)) {
        high = index;
      } else {
        low = index + 1;
      }
    }
    return low == 0 ? null : versions.get(low - 1);
  }

  /** Returns the first ensure after {@code writer} that opened a new validity interval, or null. */
  public @Nullable Writer findCreationAfter(Writer writer) {
    Writer creation = null;
    for (int i = headers.size() - 1; i >= 0 && headers.get(i).writer().isAfter(writer); i--) {
      creation = headers.get(i).isCreation() ? headers.get(i).writer() : creation;
    }
    return creation;
  }

  public NodeHistory append(Header header) {
    if (isEmpty() && !header.isForwarding()) {
      return new NodeHistory(List.of(header), forwardings);
    }
    List<Header> extended =
        GrowingHeaders.append(header.isForwarding() ? forwardings : headers, header);
    return header.isForwarding()
        ? new NodeHistory(headers, extended)
        : new NodeHistory(extended, forwardings);
  }

  /** Appends versions of {@code node} that are ordered oldest first. */
  public NodeHistory appendStored(NodeId node, List<StoredHeader> versions) {
    List<Header> extended = new ArrayList<>(headers);
    List<Header> extendedForwardings = new ArrayList<>(forwardings);
    for (StoredHeader stored : versions) {
      Writer writer = Writer.of(stored.getWriter());
      NodeId parent = NodeId.of(stored.getParent());
      NodeId endedRoot = stored.getEndedRoot().isEmpty() ? null : NodeId.of(stored.getEndedRoot());
      NodeId into = stored.getMergedInto().isEmpty() ? null : NodeId.of(stored.getMergedInto());
      if (into != null && writer.kind() == OperationKind.ENSURE) {
        extendedForwardings.add(
            Header.createForwarding(writer, node, parent, stored.getName(), into));
        continue;
      }
      // An ensured node never moves, so each of its live headers opens a validity interval.
      boolean isCreation = extended.isEmpty() || (node.isEnsured() && endedRoot == null);
      Writer creator = isCreation ? writer : extended.getLast().creator();
      extended.add(
          new Header(
              writer, creator, parent, stored.getName(), endedRoot, into, stored.getIsCombined()));
    }
    return new NodeHistory(extended, extendedForwardings);
  }
}
