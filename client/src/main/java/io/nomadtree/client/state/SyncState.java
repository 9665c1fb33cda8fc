package io.nomadtree.client.state;

import com.google.protobuf.ByteString;
import io.nomadtree.client.state.SubjectStores.SubjectStore;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.LinkEstimate;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Scope;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.ErasureState;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * What a sync reads from and writes to a {@link LocalState}. Each method is atomic and durable.
 * Internal to the SDK. One thread at a time may use it.
 */
public final class SyncState {
  /** A sync request, and the outbox entries of its transactions. */
  public record Upload(SyncRequest.Builder request, List<OutboxEntry> entries) {}

  private static final int MAX_UNRESOLVED_NONCE_COUNT = 10_000;

  private final LocalState local;
  private SubjectStore selected;
  private DeviceStore store;
  private Outbox outbox;

  public SyncState(LocalState local) {
    this.local = local;
    selected = local.getCurrentStore();
    store = selected.store();
    outbox = selected.outbox();
  }

  /** Call it before asking for the token of {@link #selectSubject}. */
  public long drawTokenNumber() {
    return local.drawTokenNumber();
  }

  /**
   * Selects the store of the subject of {@code token} until the next call, whatever other threads
   * select. Returns whether it is another store than before.
   */
  public boolean selectSubject(long tokenNumber, String token) {
    SubjectStore former = selected;
    selected = local.selectSubject(tokenNumber, TokenSubjects.parseSubject(token));
    store = selected.store();
    outbox = selected.outbox();
    return !selected.equals(former);
  }

  /** Makes the next download replace the replica if that is damaged. */
  public void verifyReplica() {
    local.runExclusive(store::verifyReplica);
  }

  /** Erases the replica of a revoked subject, unless there is none. */
  public void eraseReplica() {
    DeviceState state = getState();
    if (state.getScopeCount() > 0
        || !state.getCursor().isEmpty()
        || !state.getResumeToken().isEmpty()
        || local.runLocked(store::hasUnreadableReplica)) {
      local.eraseReplica(store);
    }
  }

  public DeviceState getState() {
    return local.runLocked(store::readState);
  }

  public int getPendingCount() {
    return local.runLocked(() -> outbox.getPending().size());
  }

  public long getLastSequence() {
    return local.runLocked(outbox::getLastSequence);
  }

  /** Returns whether the watermark covers every verdict, and nothing has to be resent. */
  public boolean areVerdictsCovered() {
    return local.runLocked(
        () -> outbox.getUncovered().isEmpty() && store.readState().getResendSequence() == 0);
  }

  /** Keeps the current key if a transaction has picked one meanwhile. */
  public void proposeHomeKey(long homeKey) {
    updateState(state -> state.setHomeKey(state.getHomeKey() != 0 ? state.getHomeKey() : homeKey));
  }

  public void storeLinkEstimate(LinkEstimate estimate) {
    updateState(state -> state.setLink(estimate));
  }

  public void storeRules(RuleSet rules) {
    local.runExclusive(
        () -> {
          selected.updateState(state -> state.setRules(rules));
          local.invalidateView();
        });
  }

  /** Returns a request with the next transactions, of at most {@code maxBytes} unless it is one. */
  public Upload createUpload(int maxBytes) {
    return local.runLocked(
        () -> {
          List<OutboxEntry> entries = outbox.selectUpload(maxBytes);
          SyncRequest.Builder request = createRequest();
          for (OutboxEntry entry : entries) {
            request.addTransactions(entry.transaction());
            Claim claim = Epochs.findClaim(entry, request.getEpoch());
            if (claim != null) {
              request.putClaims(entry.transaction().getId().getNonce(), claim);
            }
            if (entry.verdict() != null && entry.verdict().getStatus() != VerdictStatus.COMMITTED) {
              request.addFailedNonces(entry.transaction().getId().getNonce());
            }
          }
          return new Upload(request, entries);
        });
  }

  private SyncRequest.Builder createRequest() {
    DeviceState state = store.readState();
    SyncRequest.Builder request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(state.getHomeKey())
            .addAllSubscriptions(state.getSubscriptionsList())
            .setCursor(state.getCursor())
            .setPinProof(state.getCursor().isEmpty() ? state.getPinProof() : ByteString.EMPTY)
            .setRulesDigest(state.getRules().getDigest())
            .setErasures(ErasureState.newBuilder().setRevision(state.getErasureRevision()))
            .setResumeToken(state.getResumeToken());
    Epochs.setPosition(request, state, outbox);
    outbox.getUnresolved().stream()
        .limit(MAX_UNRESOLVED_NONCE_COUNT)
        .forEach(entry -> request.addUnresolvedNonces(entry.transaction().getId().getNonce()));
    return request;
  }

  /**
   * Stores one verdict for each of {@code entries}, and returns those that the device did not have.
   */
  public List<Verdict> storeVerdicts(
      List<OutboxEntry> entries, List<Verdict> verdicts, List<Resolution> resolutions) {
    List<OutboxEntry> decided = new ArrayList<>();
    List<Verdict> newVerdicts = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      OutboxEntry entry = entries.get(i);
      decided.add(new OutboxEntry(entry.sequence(), entry.transaction(), verdicts.get(i)));
      if (!Objects.equals(verdicts.get(i), entry.verdict())) {
        newVerdicts.add(verdicts.get(i));
      }
    }
    Collection<Resolution> newResolutions =
        local.runExclusive(
            () -> {
              List<Resolution> selected = outbox.selectResolutions(resolutions);
              Collection<Resolution> listed = outbox.selectListed(selected);
              outbox.storeVerdicts(decided, selected);
              local.invalidateView();
              return listed;
            });
    newVerdicts.forEach(local.verdictListeners::publish);
    newResolutions.forEach(local.resolutionListeners::publish);
    local.changeListeners.publish(ChangeCause.VERDICTS_RECEIVED);
    return newVerdicts;
  }

  /** Queues the lost transactions that are readable again, and returns whether there are any. */
  public boolean queueRecoveredEntries() {
    boolean wasDue =
        local.runExclusive(
            () -> {
              boolean isDue = outbox.recovery.isDue();
              if (isDue) {
                outbox.recovery.tryRecoverEntries();
                local.invalidateView();
              }
              return isDue;
            });
    if (wasDue) {
      local.changeListeners.publish(ChangeCause.RETRY_QUEUED);
    }
    return wasDue && getPendingCount() > 0;
  }

  /** Returns whether a page that a rewrite of the files would destroy can hold an unsent order. */
  public boolean canRecoverLostWork() {
    return local.runLocked(outbox.recovery::hasLostWork);
  }

  /**
   * Adds the entries from {@code firstSequence} on that pass {@code isCandidate}, until they exceed
   * {@code maxBytes}. Returns the sequence number to continue with.
   */
  public long addErasureCandidates(
      long firstSequence,
      int maxBytes,
      Predicate<Transaction> isCandidate,
      ErasureState.Builder erasures) {
    return local.runLocked(
        () -> outbox.addErasureCandidates(firstSequence, maxBytes, isCandidate, erasures));
  }

  /** Returns a request that uploads and downloads nothing else. */
  public SyncRequest createErasureRequest(ErasureState.Builder erasures) {
    DeviceState state = getState();
    return SyncRequest.newBuilder()
        .setProtocolVersion(Limits.PROTOCOL_VERSION)
        .setHomeKey(state.getHomeKey())
        .setEpoch(state.getEpoch())
        .setSkipDownload(true)
        .setErasures(erasures.setRevision(state.getErasureRevision()))
        .build();
  }

  public void storeRedacted(List<OutboxRecord> records) {
    if (records.isEmpty()) {
      return;
    }
    local.runExclusive(
        () -> {
          outbox.replaceRedacted(records);
          local.invalidateView();
        });
    local.changeListeners.publish(ChangeCause.VERDICTS_RECEIVED);
  }

  /** Removes all replaced data from the store's files, and then records {@code erasureRevision}. */
  public void purgeFiles(long erasureRevision) {
    local.runExclusive(
        () -> {
          local.invalidateView();
          outbox.deleteErasedAttachments();
          store.purgeFiles();
          selected.updateState(state -> state.setErasureRevision(erasureRevision));
          local.replaceSnapshots();
        });
  }

  /** Schedules all retained transactions for upload, and returns whether there are any. */
  public boolean startResend() {
    updateState(state -> state.setResendSequence(outbox.getFullResendSequence()));
    return getState().getResendSequence() != 0;
  }

  /** Continues on a restored cluster, which has lost the history above {@code cut}. */
  public void enterEpoch(int epoch, long cut) {
    local.runExclusive(
        () -> {
          DeviceState.Builder state =
              store.readState().toBuilder()
                  .setServerEpoch(epoch)
                  .setResendSequence(outbox.findResendSequence(cut))
                  .clearResumeToken();
          store.discardStagedChunks(
              (state.getWatermark() <= cut ? state : state.clearCursor()).build());
        });
  }

  /**
   * Stages {@code chunks}, which follow {@code previousToken} in a download from {@code cursor}.
   */
  public void stageChunks(
      ByteString cursor, ByteString previousToken, List<ByteString> chunks, ByteString token) {
    local.runExclusive(
        () -> {
          local.downloadChanges.addChunks(store, cursor, previousToken, chunks, token);
          DeviceState state = getUnchangedState(cursor, previousToken);
          store.stageChunks(state.toBuilder().setResumeToken(token).build(), chunks);
        });
  }

  /** Makes the next download start anew: from the cursor, or with the whole scope. */
  public void restartDownload(boolean keepsCursor) {
    local.runExclusive(
        () -> {
          DeviceState.Builder state = store.readState().toBuilder().clearResumeToken();
          store.discardStagedChunks((keepsCursor ? state : state.clearCursor()).build());
        });
  }

  /** Moves the replica to the watermark of {@code end}. The parameters are as in stageChunks. */
  public void applyDownload(
      ByteString cursor, ByteString previousToken, List<ByteString> chunks, SyncEnd end) {
    local.runExclusive(
        () -> {
          local.downloadChanges.addChunks(store, cursor, previousToken, chunks, ByteString.EMPTY);
          local.downloadChanges.publishChanges();
          DeviceState state = getUnchangedState(cursor, previousToken);
          try {
            store.applyDownload(advanceState(state, end), chunks, cursor.isEmpty());
          } catch (StoreException e) {
            // Removing nodes in place needs space for each. A new file needs it only for the rest.
            boolean needsNewFile =
                e.getKind() == StoreException.Kind.NO_SPACE
                    && !cursor.isEmpty()
                    && !coversScope(end.getScopeList(), state.getScopeList());
            if (needsNewFile) {
              store.discardStagedChunks(state.toBuilder().clearCursor().clearResumeToken().build());
            }
            // Without a cursor, the next request downloads the whole scope.
            throw needsNewFile || e.getKind() == StoreException.Kind.REPLICA_DAMAGED
                ? new NomadtreeException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()), e)
                : e;
          }
          local.invalidateView();
          outbox.releaseCovered(end.getBackupHorizon(), end.getAttachmentGap());
        });
    local.changeListeners.publish(ChangeCause.DOWNLOAD_APPLIED);
  }

  private void updateState(UnaryOperator<DeviceState.Builder> change) {
    local.runExclusive(() -> selected.updateState(change));
  }

  private DeviceState advanceState(DeviceState state, SyncEnd end) {
    boolean isNewEpoch = state.getWatermark() != 0 && end.getEpoch() != state.getEpoch();
    boolean needsResend = isNewEpoch && end.getEpoch() != state.getServerEpoch();
    if (!isNewEpoch && end.getWatermark() < state.getWatermark()) {
      throw new NomadtreeException(
          ErrorCode.INTERNAL,
          "download has watermark="
              + end.getWatermark()
              + ", below the replica's "
              + state.getWatermark());
    }
    return state.toBuilder()
        .setWatermark(end.getWatermark())
        .setEpoch(end.getEpoch())
        .setCursor(end.getCursor())
        .setPinProof(end.getPinProof())
        .clearScope()
        .addAllScope(end.getScopeList())
        .setTimeCorrections(end.getTimeCorrections())
        .setHomeAddress(end.getHomeAddress())
        .clearResumeToken()
        .setCoveredSequence(outbox.getCoveredSequence(end.getWatermark()))
        .setServerEpoch(needsResend ? end.getEpoch() : state.getServerEpoch())
        .addAllEpochOrigins(Epochs.getNewOrigins(state, end))
        .setResendSequence(needsResend ? outbox.getFullResendSequence() : state.getResendSequence())
        .build();
  }

  private DeviceState getUnchangedState(ByteString cursor, ByteString resumeToken) {
    DeviceState state = store.readState();
    if (!state.getCursor().equals(cursor) || !state.getResumeToken().equals(resumeToken)) {
      throw new NomadtreeException(
          ErrorCode.UNAVAILABLE, "the cache was reset during the download");
    }
    return state;
  }

  private static boolean coversScope(List<Subscription> scope, List<Subscription> formerScope) {
    Set<Subscription> unchanged = new HashSet<>(scope);
    Scope root = Scope.of(scope);
    for (Subscription former : formerScope) {
      Scope subtree = root;
      for (String name : TreePaths.parse(former.getPath())) {
        subtree = subtree == null ? null : subtree.getChild(name);
      }
      if (!unchanged.contains(former) && (subtree == null || !subtree.carriesWholeSubtree())) {
        return false;
      }
    }
    return true;
  }
}
