package io.nomadtree.simulator.store;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of one chunk that concerns one partition. It is compared by identity, and is not
 * modified once its chunk is decoded.
 */
final class Slice {
  private static final int MIN_SHARED_CHANGE_COUNT = 300;

  final List<Node> nodes = new ArrayList<>();
  final List<NodeUpdate> updates = new ArrayList<>();

  private volatile @Nullable Set<ByteString> ids;
  private volatile @Nullable Map<NodeId, List<NodeUpdate>> updatesById;

  /** Returns whether it is so large that other devices probably get the same. */
  boolean isShared() {
    return getChangeCount() >= MIN_SHARED_CHANGE_COUNT;
  }

  boolean changesOnlyFields() {
    return nodes.isEmpty() && updates.stream().noneMatch(NodeUpdate::hasName);
  }

  /** Only the first call reads all of this slice. */
  List<NodeUpdate> listUpdates(NodeId id) {
    Map<NodeId, List<NodeUpdate>> index = updatesById;
    if (index == null) {
      index = updates.stream().collect(Collectors.groupingBy(update -> NodeId.of(update.getId())));
      updatesById = index;
    }
    return index.getOrDefault(id, List.of());
  }

  /** Returns whether both change some node. Only the first call reads all of this slice. */
  boolean overlaps(Slice other) {
    Set<ByteString> ownIds = ids;
    if (ownIds == null) {
      ownIds = streamIds().collect(Collectors.toSet());
      ids = ownIds;
    }
    return other.streamIds().anyMatch(ownIds::contains);
  }

  private Stream<ByteString> streamIds() {
    return Stream.concat(nodes.stream().map(Node::getId), updates.stream().map(NodeUpdate::getId));
  }

  int getChangeCount() {
    return nodes.size() + updates.size();
  }
}
