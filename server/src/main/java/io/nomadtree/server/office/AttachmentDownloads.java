package io.nomadtree.server.office;

import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.attachment.AttachmentStore;
import io.nomadtree.server.attachment.AttachmentWork;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.erasure.CopyTracer;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds an attachment's content for a token that may read the node which it was attached to. Where
 * the caller has got the value from is irrelevant, so a copy of it gives no access.
 */
record AttachmentDownloads(AttachmentStore store, IdempotencyKeys keys) {
  /** Throws {@code NOT_AUTHORIZED} without a grant, whether or not the content exists. */
  AttachmentStore.Stored findReadable(ClusterAccess cluster, Attachment attachment) {
    boolean isReadable = isAnyReadable(cluster, List.of(attachment.node()));
    for (UploadName name : store.listUploads(attachment)) {
      AttachmentStore.Stored stored = store.findStored(name);
      if (stored != null
          && stored.attachment().equals(attachment)
          && (isReadable || isAnyReadable(cluster, listRedirectTargets(cluster, stored)))) {
        return stored;
      }
    }
    new StoreCheck(cluster.reads().router(), store.objects()).checkForAnyShard();
    throw isReadable
        ? new NomadtreeException(
            ErrorCode.NOT_FOUND,
            "the content of field \"%s\" of node %s has not been uploaded yet, or has been erased"
                .formatted(attachment.field(), attachment.node()))
        : PathLookup.createNoGrant("node " + attachment.node());
  }

  private static List<NodeId> listRedirectTargets(
      ClusterAccess cluster, AttachmentStore.Stored stored) {
    return ClusterAccess.await(
            AttachmentWork.load(
                cluster.reads().router(), stored.manifest().getTransaction(), stored.attachment()))
        .listRedirectTargets();
  }

  /** A node counts together with the copies that reverts and merges have made of it. */
  private boolean isAnyReadable(ClusterAccess cluster, List<NodeId> nodes) {
    if (cluster.getPaths().getReadGrants().test(List.of())) {
      return true;
    }
    return !nodes.isEmpty()
        && cluster.readLatest(
            (observed, attempt) -> {
              long timestamp = attempt.getTimestamp();
              CopyTracer tracer =
                  new CopyTracer(
                      ErasureRequests.createCalls(cluster),
                      new RevertIds(cluster, keys),
                      timestamp);
              Set<NodeId> visited = new HashSet<>(nodes);
              List<NodeId> pending = nodes;
              while (!pending.isEmpty() && !hasReadablePosition(observed, pending, timestamp)) {
                pending =
                    ClusterAccess.await(tracer.findCopies(pending)).stream()
                        .filter(visited::add)
                        .toList();
              }
              return !pending.isEmpty();
            });
  }

  /** An ended node counts where it ended, as for its history, and below its last parent. */
  private static boolean hasReadablePosition(
      ClusterAccess cluster, List<NodeId> nodes, long timestamp) {
    Predicate<List<String>> grants = cluster.getPaths().getReadGrants();
    NodePositions positions = cluster.getPaths().loadPositions(nodes, timestamp);
    for (NodeId node : nodes) {
      NodePath path = positions.findPath(node, timestamp);
      NodePath pathAtEnd = positions.findPathAtEnd(node, timestamp);
      if ((path != null && grants.test(path.getNames()))
          || (pathAtEnd != null && grants.test(pathAtEnd.getNames()))) {
        return true;
      }
    }
    return false;
  }
}
