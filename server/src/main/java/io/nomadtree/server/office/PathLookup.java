package io.nomadtree.server.office;

import static io.nomadtree.server.office.ClusterAccess.await;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.download.SnapshotRead;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.proto.ChildQuery;
import io.nomadtree.server.proto.InspectionRequest;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Resolves the paths of one back-office request, within its read grants. */
record PathLookup(ClusterAccess access) {
  /** Returns a test of whether the token may read the node at a list of names. */
  Predicate<List<String>> getReadGrants() {
    Grants grants = Grants.of(access.principal());
    return names -> grants.getDescendant(names).allows(Grants.Right.READ);
  }

  /** Returns the names of {@code path}, or throws if the token may not read it. */
  List<String> checkReadable(String path) {
    List<String> names = Grants.of(access.principal()).parseReadablePath(path);
    if (!getReadGrants().test(names)) {
      throw createNoGrant(path);
    }
    return names;
  }

  static NomadtreeException createNoGrant(String node) {
    return new NomadtreeException(
        ErrorCode.NOT_AUTHORIZED, "the token has no read grant on " + node);
  }

  /** Parses a node ID, or resolves a readable path at {@code timestamp}. */
  NodeId resolveNode(String node, long timestamp) {
    return node.startsWith("/")
        ? await(
                SnapshotRead.resolvePath(
                    access.reads().router(), NodeId.ROOT, checkReadable(node), timestamp))
            .orElseThrow(() -> createNoPath(node))
        : NodeId.parse(node);
  }

  /**
   * As {@link #resolveNode}. If no node has the path at {@code timestamp}, each name leads to the
   * child that had it last, which can have ended or moved.
   */
  NodeId resolveLastHolder(String node, long timestamp) {
    try {
      return resolveNode(node, timestamp);
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
    NodeId holder = NodeId.ROOT;
    for (String name : checkReadable(node)) {
      holder = findLastHolder(holder, name, timestamp);
      if (holder == null) {
        throw createNoPath(node);
      }
    }
    return holder;
  }

  /** Returns the child that has {@code name} or had it last, or null. Checks no grants. */
  @Nullable NodeId findLastHolder(NodeId parent, String name, long timestamp) {
    ChildQuery.Builder query =
        ChildQuery.newBuilder()
            .addParents(parent.toBytes())
            .addNames(name)
            .setTimestamp(timestamp)
            .setIncludesFormerChildren(true);
    ByteString child =
        access
            .getCalls()
            .callOwner(parent.placementKey(), InspectionRequest.newBuilder().setChildren(query))
            .getChildren()
            .getChildren(0);
    return child.isEmpty() ? null : NodeId.of(child);
  }

  static NomadtreeException createNoPath(String path) {
    return new NomadtreeException(ErrorCode.NOT_FOUND, "path " + path + " does not exist");
  }

  /** Checks no grants. */
  NodePositions loadPositions(Collection<NodeId> nodes, long timestamp) {
    return await(
        NodePositions.load(
            access.reads().router(),
            access.missingShards(),
            nodes,
            timestamp,
            access.runtime().executor()));
  }
}
