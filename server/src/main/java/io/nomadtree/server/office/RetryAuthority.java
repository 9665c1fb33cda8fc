package io.nomadtree.server.office;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.commit.GrantHistory;
import io.nomadtree.server.proto.AuthorPin;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.RecordedGrants;
import io.nomadtree.server.proto.StoreQuery;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.storage.Messages;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The grants and roles of the office's retries: the newest that the author's store has presented. A
 * verdict reports only the first failure, so a conflict can hide an operation that its author may
 * not make.
 *
 * @param grants a serialized {@link GrantSet}, which is empty if the server has none
 * @param timestamp when the store last presented them
 * @param pin lets the work follow a reassigned account, as its own upload could. Null if the
 *     store's pin has ended since
 */
record RetryAuthority(ByteString grants, long timestamp, @Nullable AuthorPin pin) {
  /**
   * Returns the caller with the grants and roles of the author of {@code firstAttempt}.
   *
   * @param chosenNodes the caller's replacements for nodes of the work, which become writable too
   */
  static ClusterAccess selectUploader(
      ClusterAccess cluster, TransactionRecord firstAttempt, Collection<NodeId> chosenNodes) {
    return firstAttempt.getAuthor().equals(cluster.principal().subject())
        ? cluster
        : load(cluster, firstAttempt).createDelegate(cluster, chosenNodes);
  }

  static RetryAuthority load(ClusterAccess cluster, TransactionRecord firstAttempt) {
    TransactionId id = firstAttempt.getTransaction().getId();
    long uploadTimestamp = firstAttempt.getVerdict().getTimestamp();
    StoreQuery.Builder query =
        StoreQuery.newBuilder().setSubject(firstAttempt.getAuthor()).setHomeKey(id.getHomeKey());
    DeviceRecord store =
        cluster
            .getCalls()
            .callOwner(id.getHomeKey(), InspectionRequest.newBuilder().setStore(query))
            .getStore();
    StoredTransaction stored = cluster.findTransaction(id);
    AuthorPin pin = stored == null ? null : findPin(store, stored);
    RecordedGrants newest =
        store.getGrantsCount() == 0 ? null : GrantHistory.getNewestGrants(store);
    RetryAuthority ofStore =
        newest == null || newest.getIsEnded()
            ? new RetryAuthority(ByteString.EMPTY, uploadTimestamp, pin)
            : new RetryAuthority(
                newest.getGrants(), Math.max(store.getSyncedAt(), uploadTimestamp), pin);
    if (newest != null
        && !newest.getIsEnded()
        && GrantHistory.getArrival(newest) >= uploadTimestamp) {
      return ofStore;
    }
    // Releases before 0.5.0 have recorded only the grants of downloads.
    return stored == null || !stored.hasGrants() || stored.getGrants().equals(ofStore.grants)
        ? ofStore
        : new RetryAuthority(stored.getGrants(), uploadTimestamp, pin);
  }

  static @Nullable AuthorPin findPin(DeviceRecord store, StoredTransaction firstAttempt) {
    long base = findAuthorizedTimestamp(firstAttempt);
    ByteString recorded = GrantHistory.uniteGrants(GrantHistory.listCoveringEntries(store, base));
    return recorded == null
        ? null
        : AuthorPin.newBuilder()
            .setBase(base)
            .setHomeKey(firstAttempt.getVerdict().getTransaction().getHomeKey())
            .setGrants(recorded)
            .build();
  }

  /**
   * Returns the timestamp of a tree on which the upload of {@code firstAttempt} was authorized.
   * Release 0.4.0 has stored no pinned base, but only a pin let an upload use recorded grants.
   */
  private static long findAuthorizedTimestamp(StoredTransaction firstAttempt) {
    if (firstAttempt.getPinnedBase() != 0) {
      return firstAttempt.getPinnedBase();
    }
    return firstAttempt.getUsedRecordedGrants()
        ? TransactionHeads.parseHead(firstAttempt).getBase()
        : firstAttempt.getVerdict().getTimestamp() - 1;
  }

  /** The result still lets the newest grants count on the tree at the first attempt's base. */
  RetryAuthority removeWithdrawnGrants() {
    return pin == null
        ? this
        : new RetryAuthority(grants, timestamp, pin.toBuilder().setGrants(grants).build());
  }

  ClusterAccess createDelegate(ClusterAccess cluster, Collection<NodeId> chosenNodes) {
    GrantSet parsed = Messages.parse(GrantSet.parser(), grants);
    return cluster.withPrincipal(
        new Principal(
            cluster.principal().subject(),
            parsed.getAdministrator(),
            /* isSupport= */ false,
            parsed.getReadPathsList(),
            parsed.getWritePathsList(),
            parsed.getAddPathsList(),
            parsed.getRolesList(),
            /* isDelegate= */ true,
            List.copyOf(chosenNodes),
            pin));
  }
}
