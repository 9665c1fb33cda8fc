package io.nomadtree.simulator.store;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A download chunk, with its nodes and updates grouped by placement key. */
record DecodedChunk(List<NodeId> removedIds, Map<Long, Slice> slices) {
  static DecodedChunk decode(ByteString chunk) {
    Changes changes = Chunks.decode(chunk);
    Map<Long, Slice> slices = new HashMap<>();
    for (Node node : changes.getNodesList()) {
      getSlice(slices, node.getId()).nodes.add(node);
    }
    for (NodeUpdate update : changes.getUpdatesList()) {
      getSlice(slices, update.getId()).updates.add(update);
    }
    return new DecodedChunk(changes.getRemovedList().stream().map(NodeId::of).toList(), slices);
  }

  private static Slice getSlice(Map<Long, Slice> slices, ByteString id) {
    return slices.computeIfAbsent(NodeId.of(id).placementKey(), _ -> new Slice());
  }
}
