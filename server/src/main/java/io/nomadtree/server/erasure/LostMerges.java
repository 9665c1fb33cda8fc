package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.CopiedNode;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ErasureExclusions;
import io.nomadtree.server.redaction.Redaction;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Adapts an erasure to a restore whose cut precedes a merge of its members. */
final class LostMerges {
  private LostMerges() {}

  /**
   * Returns {@code document} without what a lost merge needs: the ensured members that it copies,
   * and the names of the other members that it combines. It discards the fields of the latter.
   */
  static ErasureDocument excludeOriginals(ErasureDocument document, long cut) {
    ErasureDocument.Builder result = document.toBuilder();
    ErasureExclusions.Builder exclusions =
        result.getErasureBuilder().getExclusionsBuilder().clearCopiedNodes();
    Set<NodeId> excluded = new LinkedHashSet<>();
    for (CopiedNode copied : document.getErasure().getExclusions().getCopiedNodesList()) {
      if (copied.getMergeTimestamp() > cut) {
        excluded.add(NodeId.of(copied.getNode()));
      } else {
        exclusions.addCopiedNodes(copied);
      }
    }
    if (excluded.isEmpty()) {
      return document;
    }
    excluded.stream()
        .limit(MemberCollector.MAX_EXCLUSION_COUNT)
        .forEach(node -> exclusions.addMovedNodes(node.toBytes()));
    excluded.stream()
        .filter(node -> !node.isEnsured())
        .forEach(node -> result.getErasureBuilder().addNameKeepingNodes(node.toBytes()));
    excluded.removeIf(node -> !node.isEnsured());
    List<NodeId> members =
        new Redaction(document)
            .listNodes().stream().filter(node -> !excluded.contains(node)).toList();
    result.getErasureBuilder().setNodeCount(members.size());
    return result.setNodes(Redaction.encodeNodes(members)).build();
  }
}
