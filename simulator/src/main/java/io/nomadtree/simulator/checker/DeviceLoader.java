package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.simulator.checker.Findings.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Adds the events of one device to a {@link HistoryIndex}, and checks what needs no model: that the
 * copies of a verdict are equal, and that watermarks rise and cover the device's own commits.
 */
final class DeviceLoader {
  private static final int MAX_CLAIMED_REDIRECT_COUNT = 256;

  private final HistoryIndex history;
  private final Findings findings;
  private final DeviceEntry device;
  private final Map<TransactionId, TransactionEntry> sentTransactions = new HashMap<>();

  /** The last verdict that the device received for each transaction, of any epoch. */
  private final Map<TransactionId, Verdict> lastVerdicts = new HashMap<>();

  /** The commits and the waiting work of the device that this epoch lacks so far. */
  private final Set<TransactionEntry> lostWork = new LinkedHashSet<>();

  /** The tokens since the last completed sync. The last is the current one. */
  private final List<Grants> recentGrants = new ArrayList<>();

  /** Every token, by the time from which the device used it. */
  private final NavigableMap<Long, Grants> grantsByTimeNanos = new TreeMap<>();

  private @Nullable HistoryEvent syncStart;
  private int syncStartGrantsIndex;
  private int replicaEpoch;
  private int requestEpoch;
  private boolean hasSentClaim;
  private long watermark;
  private long highestCommitTimestamp;

  DeviceLoader(HistoryIndex history, Findings findings, String deviceName) {
    this.history = history;
    this.findings = findings;
    this.device = new DeviceEntry(deviceName);
  }

  /** Adds the device's next event. */
  void addEvent(HistoryEvent event) {
    switch (event.getKindCase()) {
      case CREDENTIALS -> {
        recentGrants.add(history.addCredentials(event.getCredentials(), event.getTimeNanos()));
        device.addToken(recentGrants.getLast());
        grantsByTimeNanos.put(event.getTimeNanos(), recentGrants.getLast());
      }
      case UPLOAD -> addUpload(event.getUpload(), event.getTimeNanos());
      case VERDICTS -> {
        long timeNanos = event.getTimeNanos() + event.getUncertaintyNanos();
        event.getVerdicts().getVerdictsList().forEach(verdict -> addVerdict(verdict, timeNanos));
        if (history.isCurrentEpoch(requestEpoch)) {
          history.addResolutions(
              event.getVerdicts().getResolutionsList(), recentGrants.getLast().getAuthor());
        }
      }
      case SYNC_START -> {
        syncStart = event;
        syncStartGrantsIndex = recentGrants.size() - 1;
      }
      case REPLICA -> addReplica(event.getReplica());
      case DOWNLOAD -> addDownload(event.getDownload());
      case READ -> addRead(event.getRead());
      case EXPECTED_ERROR -> device.addExpectedError(event.getExpectedError());
      case VIEW -> history.addView(event.getView());
      case STORED_RETRY -> history.addStoredRetry(event.getStoredRetry());
      case ERASURE -> event.getErasure().getRemovalsList().forEach(this::addRemoval);
      case SETTLED_EPOCH -> history.markRetriesSettled(event.getSettledEpoch());
      case EPOCH -> replicaEpoch = event.getEpoch().getEpoch();
      case REFERENCE_NANOS, KIND_NOT_SET ->
          throw new IllegalArgumentException(
              "an event of device " + device.getName() + " has an unknown kind");
    }
  }

  /** The server has sent it for this device's subject, at an unknown time. */
  private void addRemoval(TransactionRecord removal) {
    Transaction content = removal.getTransaction();
    TransactionEntry entry =
        history.addTransaction(
            SentTransaction.newBuilder()
                .setId(content.getId())
                .setContent(content.toByteString())
                .build());
    entry.addSend(new TransactionEntry.Sender(device, recentGrants.getLast()), Long.MIN_VALUE);
    entry.addUpload(
        new TransactionEntry.Upload(
            content.getEpoch(), false, null, null, /* protocolVersion= */ 0, List.of()));
    entry.setVerdict(removal.getVerdict(), Long.MAX_VALUE - 1);
  }

  private void addUpload(UploadEvent upload, long timeNanos) {
    TransactionEntry.Sender sender = new TransactionEntry.Sender(device, recentGrants.getLast());
    requestEpoch = upload.getEpoch();
    hasSentClaim |= upload.getClaimsCount() > 0;
    boolean canHaveEffect = requestEpoch == 0 || history.descendsFrom(requestEpoch);
    for (SentTransaction sent : upload.getTransactionsList()) {
      TransactionEntry entry = history.addTransaction(sent);
      sentTransactions.put(sent.getId(), entry);
      if (canHaveEffect) {
        entry.addSend(sender, timeNanos);
        long nonce = sent.getId().getNonce();
        TransactionEntry.Upload presented =
            new TransactionEntry.Upload(
                requestEpoch,
                upload.getFailedNoncesList().contains(nonce),
                upload.getClaimsMap().get(nonce),
                upload.getReceiptsMap().get(nonce),
                upload.getProtocolVersion(),
                upload.getEpochOriginsList());
        entry.addUpload(presented);
        checkResend(entry, presented);
      }
    }
    if (canHaveEffect) {
      history.addPinRequest(
          upload.getHomeKey(),
          new HistoryIndex.PinRequest(device, timeNanos, upload.getOldestBase()));
    }
  }

  /** Checks that an upload after a restore describes the lost verdict that the device knows. */
  private void checkResend(TransactionEntry entry, TransactionEntry.Upload upload) {
    Verdict last = lastVerdicts.get(entry.getId());
    if (last == null
        || requestEpoch == 0
        || !history.isCurrentEpoch(requestEpoch)
        || history.holdsVerdict(last)) {
      return;
    }
    boolean hasCommitted = last.getStatus() == VerdictStatus.COMMITTED;
    if (upload.isListedAsFailed() == hasCommitted) {
      findings.report(
          Promise.EXACTLY_ONCE,
          "%s resends %s as %s, but its verdict was %s"
              .formatted(
                  device.getName(),
                  entry,
                  hasCommitted ? "failed" : "not failed",
                  last.getStatus()));
    }
    Claim expected = deriveClaim(last);
    // An SDK before 0.4.0 sends no claims.
    if (upload.claim() == null
        ? (hasSentClaim && (hasCommitted || Verdicts.isWaiting(last)))
            || (hasCommitted && omitsFallback(entry, upload, expected))
        : !upload.claim().equals(expected)) {
      findings.report(
          Promise.DURABLE_ORDER,
          "%s resends %s with %s, but its first commit gives %s"
              .formatted(
                  device.getName(),
                  entry,
                  upload.claim() == null ? "no claim" : Verdicts.formatClaim(upload.claim()),
                  Verdicts.formatClaim(expected)));
    }
  }

  /** Returns whether an upload without a claim denies one of the fallbacks of {@code expected}. */
  private static boolean omitsFallback(
      TransactionEntry entry, TransactionEntry.Upload upload, Claim expected) {
    Claim.Builder derived = RecoveryClassifier.deriveFallbacks(entry.decodeContent(), upload);
    return !derived.getHasUnknownFallbacks()
        && !derived.getFallbackIndexesList().containsAll(expected.getFallbackIndexesList());
  }

  private static Claim deriveClaim(Verdict lost) {
    Claim.Builder claim = lost.getClaim().toBuilder();
    long origin = lost.getStamp().getOrigin();
    if (claim.getTimestamp() != 0) {
      claim.setTimestamp(Math.min(claim.getTimestamp(), lost.getTimestamp()));
    } else if (lost.getStatus() == VerdictStatus.COMMITTED) {
      claim.setTimestamp(lost.getTimestamp()).addAllFallbackIndexes(lost.getFallbackIndexesList());
      lost.getRedirectsList().stream()
          .limit(MAX_CLAIMED_REDIRECT_COUNT)
          .forEach(claim::addRedirects);
    } else if (origin > lost.getTimestamp()) {
      claim.setTimestamp(lost.getTimestamp());
    }
    boolean keepsOrigin = claim.getTimestamp() != 0 && origin > claim.getTimestamp();
    return claim.setOrigin(keepsOrigin ? origin : 0).build();
  }

  private void addVerdict(Verdict verdict, long timeNanos) {
    TransactionEntry entry = sentTransactions.get(verdict.getTransaction());
    if (entry == null) {
      findings.report(
          Promise.EXACTLY_ONCE,
          "%s got a verdict for transaction %s, which it never sent"
              .formatted(
                  device.getName(), Identifiers.formatTransactionId(verdict.getTransaction())));
      return;
    }
    lastVerdicts.put(entry.getId(), verdict);

    if (!history.holdsVerdict(verdict)) {
      entry.addLostVerdict(verdict.getEpoch());
      if (verdict.getStatus() == VerdictStatus.COMMITTED || Verdicts.isWaiting(verdict)) {
        lostWork.add(entry);
      }
      return;
    }
    lostWork.remove(entry);
    Verdict first = entry.hasVerdict() ? entry.getVerdict() : verdict;
    findings.addCount(Counter.REPEATED_VERDICTS, entry.hasVerdict() ? 1 : 0);
    Erasures erasures = history.getErasures();
    boolean isEqual =
        Verdicts.areEqual(
            erasures.alignVerdict(entry, first, verdict),
            erasures.alignVerdict(entry, verdict, first));
    if (!isEqual) {
      findings.report(
          Promise.EXACTLY_ONCE,
          "%s has two verdicts: %s and %s"
              .formatted(entry, Verdicts.formatVerdict(first), Verdicts.formatVerdict(verdict)));
    }
    // Of two equal copies, the one with the conflict's details lets the replay check more.
    entry.setVerdict(
        isEqual && Verdicts.isRedacted(first.getConflict()) ? verdict : first, timeNanos);
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      highestCommitTimestamp = Math.max(highestCommitTimestamp, verdict.getTimestamp());
    }
  }

  private void addDownload(DownloadEvent download) {
    if (history.isCurrentEpoch(replicaEpoch)) {
      history.addObservation(
          new Observation.Download(device.getName(), List.copyOf(recentGrants), download));
    }
  }

  private void addReplica(ReplicaEvent replica) {
    if (!history.isCurrentEpoch(replicaEpoch)) {
      return;
    }
    requireWatermark(replica, watermark, "its previous watermark");
    watermark = Math.max(watermark, replica.getWatermark());
    device.addWatermark(replica.getWatermark(), recentGrants);
    if (!replica.getCompletesSync()) {
      history.addObservation(
          new Observation.Replica(
              device.getName(),
              device.listGrantsUpTo(Long.MAX_VALUE),
              Observation.NO_START_TIME,
              List.of(),
              replica));
      return;
    }
    if (syncStart == null) {
      throw new IllegalArgumentException(
          "device " + device.getName() + " recorded the end of a sync without its start");
    }
    requireWatermark(replica, highestCommitTimestamp, "its own commit");
    for (TransactionEntry lost : lostWork) {
      findings.report(
          Promise.DURABLE_ORDER,
          device.getName() + " completed a sync after a restore without resending " + lost);
    }
    lostWork.clear();
    findings.addCount(Counter.SYNCS, 1);
    history.addObservation(
        new Observation.Replica(
            device.getName(),
            List.copyOf(recentGrants.subList(syncStartGrantsIndex, recentGrants.size())),
            syncStart.getTimeNanos(),
            syncStart.getSyncStart().getSubscriptionsList(),
            replica));
    recentGrants.subList(0, recentGrants.size() - 1).clear();
    syncStart = null;
  }

  private void requireWatermark(ReplicaEvent replica, long minimum, String description) {
    if (replica.getWatermark() < minimum) {
      findings.report(
          Promise.WATERMARK,
          "%s got watermark %s, which is below %s at %s"
              .formatted(
                  device.getName(),
                  Identifiers.formatTimestamp(replica.getWatermark()),
                  description,
                  Identifiers.formatTimestamp(minimum)));
    }
  }

  private void addRead(ReadEvent read) {
    if (!history.isCurrentEpoch(read.getEpoch())) {
      return;
    }
    long startTimeNanos =
        read.getRequest().hasTimestamp() ? Observation.NO_START_TIME : read.getStartTimeNanos();
    // A read can outlast the token that it began with.
    long firstTokenNanos =
        Objects.requireNonNullElse(
            grantsByTimeNanos.lowerKey(read.getStartTimeNanos()), Long.MIN_VALUE);
    history.addObservation(
        new Observation.Read(
            device.getName(),
            List.copyOf(grantsByTimeNanos.tailMap(firstTokenNanos).values()),
            startTimeNanos,
            read));
  }
}
