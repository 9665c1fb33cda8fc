package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.redaction.RedactionLookup;
import io.nomadtree.server.rules.SourceCache;
import io.nomadtree.server.rules.SourceLoader;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.Writer;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An upload request with what the home shard stores about its device, for one thread at a time. The
 * store's verdicts of this home key do not change while the upload runs.
 *
 * @param grants the token's
 * @param device null if the store has no pin for this subject
 * @param blockedShardIds those on which an attempt of this request could not get a lock, because
 *     the shard is down or a holder is in doubt. Later attempts avoid locks on their ancestors
 * @param hasRevokedLeases whether an attempt of this request has ended with a {@link LeaseConflict}
 */
record UploadContext(
    UploadRequest request,
    Grants grants,
    GrantSet claims,
    @Nullable DeviceRecord device,
    boolean isRevoked,
    ShardState state,
    TransactionStore transactions,
    AncestorCache ancestors,
    SourceLoader sources,
    RedactionLookup redactions,
    Set<Integer> blockedShardIds,
    AtomicBoolean hasRevokedLeases,
    Epochs epochs,
    long currentTimestamp) {

  /** A sync that changes nothing else is logged only if the recorded one is this old. */
  private static final long SYNC_TIME_RESOLUTION = Timestamps.fromDurationMillis(10_000);

  static UploadContext load(
      UploadRequest request,
      ShardState state,
      AncestorCache ancestors,
      SourceCache sources,
      RedactionLookup redactions,
      long currentTimestamp) {
    DeviceRecord device =
        state.getHomeCache().loadDevice(request.getSubject(), request.getHomeKey());
    GrantSet grants = Messages.parse(GrantSet.parser(), request.getGrants());
    Epochs epochs = state.getEpochs().withOrigins(request.getEpochOriginsList());
    epochs.checkSyncEpoch(request.getEpoch());
    return new UploadContext(
        request,
        Grants.of(grants),
        grants,
        device,
        // The transactions of a tail were decided before any later revocation.
        !request.getIsExactOrder() && state.isRevoked(request.getSubject()),
        state,
        new TransactionStore(state.getStore()),
        ancestors,
        new SourceLoader(sources, request.getKnownPast()),
        redactions,
        ConcurrentHashMap.newKeySet(),
        new AtomicBoolean(),
        epochs,
        currentTimestamp);
  }

  /** Returns the context for one transaction of a preview, whose store has no pin. */
  UploadContext withGrants(ByteString serializedGrants) {
    GrantSet other = Messages.parse(GrantSet.parser(), serializedGrants);
    return new UploadContext(
        request,
        Grants.of(other),
        other,
        null,
        isRevoked,
        state,
        transactions,
        ancestors,
        sources,
        redactions,
        blockedShardIds,
        hasRevokedLeases,
        epochs,
        currentTimestamp);
  }

  /** Returns null if the request has no claim for the transaction, or no restore has happened. */
  @Nullable Claim findClaim(Transaction envelope) {
    return epochs.isRestored() ? request.getClaimsMap().get(envelope.getId().getNonce()) : null;
  }

  /** Returns a past timestamp that covers the commits from before the upload, up to clock skew. */
  long getArrivalTimestamp() {
    return Math.max(currentTimestamp, request.getKnownPast());
  }

  boolean isAdministrator() {
    return claims.getAdministrator();
  }

  /** Returns the shard's newest rules for the token. */
  CompiledRules getRules() {
    return state.getRules().selectRules(claims);
  }

  TransactionId createId(long nonce) {
    return TransactionIds.create(request.getHomeKey(), nonce);
  }

  @Nullable TransactionLocation loadLocation(long nonce) {
    return state.getHomeCache().loadLocation(createId(nonce));
  }

  @Nullable StoredTransaction loadTransaction(long nonce) {
    return transactions.loadTransaction(createId(nonce));
  }

  /** Returns the store secret of the home key's first transaction if the backup has that, or 0. */
  long loadOwnerSecret(long homeKey) {
    StoredTransaction oldest =
        transactions.loadOldestTransaction(homeKey, epochs.getRestoredTimestamp());
    return oldest == null ? 0 : TransactionHeads.parseHead(oldest).getStoreSecret();
  }

  @Nullable Resolution loadResolutionRecord(TransactionId id) {
    return transactions.loadResolutionRecord(id);
  }

  /** Returns null if it is not resolved. Another subject does not learn who resolved it, or how. */
  @Nullable Resolution loadResolution(long nonce) {
    TransactionId firstAttempt = transactions.loadFirstAttempt(createId(nonce));
    Resolution resolution = transactions.loadResolution(firstAttempt);
    StoredTransaction original =
        resolution == null ? null : transactions.loadTransaction(firstAttempt);
    if (resolution == null
        || original == null
        || original.getAuthor().equals(request.getSubject())) {
      return resolution;
    }
    return Resolutions.hideResolver(resolution);
  }

  /**
   * Returns whether the transaction needs no stored predecessor. A device that resends after a
   * restore begins with the oldest transaction that it has, and the backup can end before that.
   */
  boolean mayLackPredecessor(Transaction transaction) {
    return epochs.isRestored()
        && request.getEpoch() != 0
        && transaction.getEpoch() != epochs.getCurrent();
  }

  /** Returns the base at which a transaction is authorized, besides the current tree. */
  long getAuthorizedBase(long transactionBase) {
    return hasAuthorPin() ? claims.getAuthorPin().getBase() : transactionBase;
  }

  /** Returns whether a delegate retries the work of the store that has made {@code writer}. */
  boolean isFromPinnedStore(Writer writer) {
    if (!hasAuthorPin()) {
      return false;
    }
    // The transactions of a preview share one home key, whatever their stores are.
    ByteString previewed = request.getTrial().getPreview().getGrantsMap().get(writer.nonce());
    long homeKey =
        previewed != null && writer.homeKey() == request.getHomeKey()
            ? Messages.parse(GrantSet.parser(), previewed).getAuthorPin().getHomeKey()
            : writer.homeKey();
    return homeKey == claims.getAuthorPin().getHomeKey();
  }

  private boolean hasAuthorPin() {
    return claims.hasAuthorPin()
        && claims.getAuthorPin().getBase() >= state.getCounters().getHorizon();
  }

  /** Returns what the device's pin recorded for {@code base}, as in {@link PinnedGrants#find}. */
  PinnedGrants getPinnedGrants(long base) {
    if (hasAuthorPin() && base == claims.getAuthorPin().getBase()) {
      GrantSet recorded = Messages.parse(GrantSet.parser(), claims.getAuthorPin().getGrants());
      return new PinnedGrants(Grants.of(recorded), /* hasEnded= */ false);
    }
    return PinnedGrants.find(
        device == null ? null : GrantHistory.applyCursor(device, request),
        base,
        state.getCounters().getHorizon(),
        request.getGrants(),
        grants);
  }

  /** Returns the device record to store once all transactions have verdicts, or null. */
  @Nullable DeviceRecord getUpdatedDevice(boolean hasNewTransactions) {
    if (isRevoked || request.hasTrial() || (device == null && !request.getNeedsPin())) {
      return null;
    }
    long clock = Math.max(state.getCounters().getClock(), request.getMinimumWatermark());

    DeviceRecord.Builder updated =
        device != null
            ? GrantHistory.applyCursor(device, request).toBuilder()
            : DeviceRecord.newBuilder().setPin(request.getOldestBase() > 0 ? 0 : clock);
    updated.setPin(Math.max(updated.getPin(), request.getOldestBase()));
    if (request.getNeedsPin()) {
      GrantHistory.recordGrants(updated, request, clock);
    }
    GrantHistory.recordSyncGrants(updated, request, clock);
    GrantHistory.removeEntriesBelowPin(updated, state.getCounters().getHorizon());
    boolean hasChanged = !Objects.equals(updated.build(), device);
    if (hasChanged) {
      updated.setUpdatedAt(clock);
    }
    if (hasChanged
        || hasNewTransactions
        || Math.abs(currentTimestamp - updated.getSyncedAt()) >= SYNC_TIME_RESOLUTION) {
      updated.setSyncedAt(currentTimestamp);
    }
    if (request.hasErasures()) {
      updated.setErasureRevision(
          request.getErasures().getHasUnerasableCopy() ? 0 : request.getErasures().getRevision());
    }
    // Only the last upload of a sync needs a pin.
    if (request.getNeedsPin() && epochs.isRestored()) {
      updated.setResentEpoch(epochs.getCurrent());
    }
    return Objects.equals(updated.build(), device) ? null : updated.build();
  }
}
