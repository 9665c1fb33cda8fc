package io.nomadtree.server.office;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.RecordedGrants;
import io.nomadtree.server.proto.StoreQuery;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.storage.Messages;
import java.util.Collection;
import java.util.List;

/**
 * Selects the grants and roles of the office's retries. A verdict reports only the first failure,
 * so a conflict can hide an operation that its author may not make.
 */
final class RetryAuthority {
  private RetryAuthority() {}

  /**
   * Returns the caller with the grants and roles of the author of {@code firstAttempt}.
   *
   * @param chosenNodes the caller's replacements for nodes of the work, which become writable too
   */
  static ClusterAccess selectUploader(
      ClusterAccess cluster, TransactionRecord firstAttempt, Collection<NodeId> chosenNodes) {
    if (firstAttempt.getAuthor().equals(cluster.principal().subject())) {
      return cluster;
    }
    GrantSet grants = Messages.parse(GrantSet.parser(), loadGrants(cluster, firstAttempt));
    return cluster.withPrincipal(
        new Principal(
            cluster.principal().subject(),
            grants.getAdministrator(),
            /* isSupport= */ false,
            grants.getReadPathsList(),
            grants.getWritePathsList(),
            grants.getAddPathsList(),
            grants.getRolesList(),
            /* isDelegate= */ true,
            List.copyOf(chosenNodes)));
  }

  /** Returns the grants of the store's last download, or else those of the upload, or else none. */
  private static ByteString loadGrants(ClusterAccess cluster, TransactionRecord firstAttempt) {
    TransactionId id = firstAttempt.getTransaction().getId();
    StoreQuery.Builder query =
        StoreQuery.newBuilder().setSubject(firstAttempt.getAuthor()).setHomeKey(id.getHomeKey());
    List<RecordedGrants> recorded =
        cluster
            .getCalls()
            .callOwner(id.getHomeKey(), InspectionRequest.newBuilder().setStore(query))
            .getStore()
            .getGrantsList();
    if (!recorded.isEmpty() && !recorded.getLast().getIsEnded()) {
      return recorded.getLast().getGrants();
    }
    StoredTransaction stored = cluster.findTransaction(id);
    return stored == null ? ByteString.EMPTY : stored.getGrants();
  }
}
