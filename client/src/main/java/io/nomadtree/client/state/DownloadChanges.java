package io.nomadtree.client.state;

import com.google.protobuf.ByteString;
import io.nomadtree.client.query.QueryCache;
import io.nomadtree.client.store.Replica;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects the nodes that a download changes, with their former and new parents, for a {@link
 * QueryCache}. It reads the replica before the download is applied, so it works with any store.
 */
final class DownloadChanges {
  private final QueryCache queries;
  private Set<NodeId> ids = new HashSet<>();

  /** Whether {@code ids} covers all chunks so far. */
  private boolean isComplete;

  /** The resume token after the last chunks that were added. */
  private ByteString resumeToken = ByteString.EMPTY;

  DownloadChanges(QueryCache queries) {
    this.queries = queries;
  }

  /**
   * Adds the chunks between the two tokens, of a download from {@code cursor}. Check the store's
   * cursor afterwards, because a read that finds damage discards the download.
   */
  void addChunks(
      Replica replica,
      ByteString cursor,
      ByteString previousToken,
      List<ByteString> chunks,
      ByteString token) {
    if (previousToken.isEmpty()) {
      ids = new HashSet<>();
      isComplete = !cursor.isEmpty();
    } else {
      isComplete &= previousToken.equals(resumeToken);
    }
    resumeToken = token;
    isComplete &= !queries.isEmpty();
    try {
      for (int i = 0; i < chunks.size() && isComplete; i++) {
        addChanges(replica, Chunks.decode(chunks.get(i)));
      }
    } catch (StoreException | NomadtreeException e) {
      // Applying the download reports a failure that affects it.
      isComplete = false;
    }
  }

  /** Tells the cache of the whole download. */
  void publishChanges() {
    if (isComplete) {
      queries.markChanged(ids);
    } else {
      queries.clear();
    }
    ids = new HashSet<>();
    isComplete = false;
  }

  private void addChanges(Replica replica, Changes changes) {
    for (ByteString removed : changes.getRemovedList()) {
      addStoredNode(replica, removed);
      addDescendants(replica, NodeId.of(removed));
    }
    for (Node node : changes.getNodesList()) {
      addStoredNode(replica, node.getId());
      addParent(node);
    }
    changes.getUpdatesList().forEach(update -> addStoredNode(replica, update.getId()));
  }

  private void addStoredNode(Replica replica, ByteString id) {
    addId(NodeId.of(id));
    Node stored = replica.findNode(NodeId.of(id));
    if (stored != null) {
      addParent(stored);
    }
  }

  /** The download can bring back a removed node without some of its descendants. */
  private void addDescendants(Replica replica, NodeId top) {
    Deque<NodeId> parents = new ArrayDeque<>(List.of(top));
    while (!parents.isEmpty() && isComplete) {
      for (Node child : replica.getChildren(parents.pop())) {
        addId(NodeId.of(child.getId()));
        parents.push(NodeId.of(child.getId()));
      }
    }
  }

  private void addParent(Node node) {
    if (!node.getParent().isEmpty()) {
      addId(NodeId.of(node.getParent()));
    }
  }

  private void addId(NodeId id) {
    ids.add(id);
    isComplete &= ids.size() <= QueryCache.MAX_CHANGED_ID_COUNT;
  }
}
