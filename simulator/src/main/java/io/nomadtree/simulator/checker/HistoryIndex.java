package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events of all devices that belong to one epoch or to the backups that it was restored from,
 * indexed for the replay. {@link DeviceLoader} fills it.
 */
final class HistoryIndex {
  /** A resolution, and the subject of the token that received it. */
  record ReceivedResolution(Resolution resolution, String subject) {}

  /** A request with which a device allowed the server to advance its pin. */
  record PinRequest(DeviceEntry device, long timeNanos, long oldestBase) {}

  /** Each ID has one entry, unless it was sent with several contents. */
  private final Map<TransactionId, List<TransactionEntry>> transactions = new LinkedHashMap<>();

  private final Map<Credentials, Grants> grantsByCredentials = new HashMap<>();
  private final Map<String, Map<Grants, Long>> firstUseTimesByAuthor = new HashMap<>();
  private final Map<Long, List<PinRequest>> pinRequestsByHomeKey = new HashMap<>();
  private final List<Observation> observations = new ArrayList<>();
  private final List<ReceivedResolution> resolutions = new ArrayList<>();

  private final Map<TransactionId, ViewEvent> views = new HashMap<>();

  private final List<TransactionRecord> storedRetries = new ArrayList<>();
  private boolean areRetriesSettled;
  private final Epochs epochs;
  private final int epoch;
  private final Erasures erasures;

  /** This epoch and its ancestors, each with the last timestamp that this one inherits. */
  private final Map<Integer, Long> epochLimits;

  /** By the ID of their first attempt. Null until the replay meets a retry. */
  private @Nullable Map<TransactionId, List<TransactionEntry>> attempts;

  HistoryIndex(Epochs epochs, int epoch, Erasures erasures) {
    this.erasures = erasures;
    this.epochs = epochs;
    this.epoch = epoch;

    epochLimits = epochs.getAncestorLimits(epoch);
  }

  Erasures getErasures() {
    return erasures;
  }

  /** Call it after all devices are loaded. A view says nothing about a redacted transaction. */
  void redactLateWork(Findings findings) {
    for (List<TransactionEntry> sameId : transactions.values()) {
      for (TransactionEntry entry : sameId) {
        if (erasures.redactLateWork(entry, this)) {
          views.remove(entry.getId());
          findings.addCount(Findings.Counter.REDACTED_TRANSACTIONS, 1);
        }
      }
    }
  }

  Epochs getEpochs() {
    return epochs;
  }

  /** Returns the timestamp up to which this epoch has the history of {@code otherEpoch}. */
  long getSharedTimestamp(int otherEpoch) {
    return otherEpoch == 0 ? Long.MAX_VALUE : epochs.getSharedTimestamp(otherEpoch, epoch);
  }

  boolean isCurrentEpoch(int otherEpoch) {
    return Epochs.normalize(otherEpoch) == epoch;
  }

  /** Returns whether the history of this epoch has or begins with that of {@code otherEpoch}. */
  boolean descendsFrom(int otherEpoch) {
    return epochLimits.containsKey(Epochs.normalize(otherEpoch));
  }

  /** Returns whether {@code verdict} was given in this epoch, or is in its backup. */
  boolean holdsVerdict(Verdict verdict) {
    return verdict.getTimestamp()
        <= epochLimits.getOrDefault(Epochs.normalize(verdict.getEpoch()), -1L);
  }

  /** Returns whether the verdict of {@code entry} comes from a backup. */
  boolean isInherited(TransactionEntry entry) {
    return !isCurrentEpoch(entry.getVerdict().getEpoch());
  }

  void addStoredRetry(TransactionRecord retry) {
    if (holdsVerdict(retry.getVerdict())) {
      storedRetries.add(retry);
    }
  }

  /** Adds the stored retries that no device has sent. Call it after all devices are loaded. */
  void addServerRetries() {
    for (TransactionRecord retry : storedRetries) {
      Transaction content = retry.getTransaction();
      if (!transactions.containsKey(content.getId())) {
        TransactionEntry entry = new TransactionEntry(content.getId(), content.toByteString());
        entry.markAsServerRetry(retry.getVerdict());
        transactions.put(content.getId(), List.of(entry));
      }
    }
  }

  void markRetriesSettled(int settledEpoch) {
    areRetriesSettled |= isCurrentEpoch(settledEpoch);
  }

  boolean areRetriesSettled() {
    return areRetriesSettled;
  }

  void addView(ViewEvent view) {
    views.put(view.getTransaction(), view);
  }

  boolean hasViews() {
    return !views.isEmpty();
  }

  @Nullable ViewEvent findView(TransactionId id) {
    return views.get(id);
  }

  /** Returns all attempts of one piece of work that were sent, also those that a restore lost. */
  List<TransactionEntry> listAttempts(TransactionId firstAttempt) {
    if (attempts == null) {
      attempts = new HashMap<>();
      for (TransactionEntry entry : transactions.values().stream().flatMap(List::stream).toList()) {
        Transaction content = entry.decodeContent();
        if (content.hasFirstAttempt()) {
          attempts.computeIfAbsent(content.getFirstAttempt(), _ -> new ArrayList<>()).add(entry);
        }
      }
    }
    return Stream.concat(
            Stream.ofNullable(findTransaction(firstAttempt)),
            attempts.getOrDefault(firstAttempt, List.of()).stream())
        .toList();
  }

  /** Returns the entry for this ID and content, which it creates if there is none. */
  TransactionEntry addTransaction(SentTransaction sent) {
    List<TransactionEntry> entries =
        transactions.computeIfAbsent(sent.getId(), _ -> new ArrayList<>(1));
    for (TransactionEntry entry : entries) {
      if (entry.hasContent(sent.getContent()) || erasures.isRedactedCopy(entry, sent)) {
        return entry;
      }
    }
    entries.add(new TransactionEntry(sent.getId(), sent.getContent()));
    return entries.getLast();
  }

  /** Returns the entries, grouped by ID. */
  Collection<List<TransactionEntry>> getTransactions() {
    return transactions.values();
  }

  /** Returns the entry that owns {@code id}, or null. */
  @Nullable TransactionEntry findTransaction(TransactionId id) {
    for (TransactionEntry entry : transactions.getOrDefault(id, List.of())) {
      if (!entry.isRejectedForReusedId()) {
        return entry;
      }
    }
    return null;
  }

  /** Returns transaction {@code id} if it was refused or invalid before {@code later}, or null. */
  @Nullable TransactionEntry findFailedBefore(TransactionId id, TransactionEntry later) {
    TransactionEntry entry = findTransaction(id);
    return entry != null
            && entry.hasVerdict()
            && !entry.isCommitted()
            && entry.getTimestamp() < later.getTimestamp()
        ? entry
        : null;
  }

  /** Returns the grants of {@code credentials}: the same object for equal credentials. */
  Grants addCredentials(Credentials credentials, long timeNanos) {
    Grants grants = grantsByCredentials.computeIfAbsent(credentials, Grants::new);
    firstUseTimesByAuthor
        .computeIfAbsent(grants.getAuthor(), _ -> new LinkedHashMap<>())
        .merge(grants, timeNanos, Math::min);
    return grants;
  }

  /** Returns every token that the senders of {@code entry} had before {@code timeNanos}. */
  List<Grants> getGrantsOfAuthors(TransactionEntry entry, long timeNanos) {
    return entry.getSubjects().stream()
        .flatMap(author -> firstUseTimesByAuthor.getOrDefault(author, Map.of()).entrySet().stream())
        .filter(firstUse -> firstUse.getValue() < timeNanos)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the tokens that the server can have recorded for {@code base} of {@code entry}. */
  List<Grants> listPossiblyRecordedGrants(TransactionEntry entry, long base) {
    List<Grants> grants = new ArrayList<>(getGrantsOfAuthors(entry, entry.getVerdictTimeNanos()));
    // A clone shares the pin, and can have recorded a token that the sender had given up.
    List<DeviceEntry> devices =
        pinRequestsByHomeKey.getOrDefault(entry.getId().getHomeKey(), List.of()).stream()
            .map(PinRequest::device)
            .distinct()
            .toList();
    grants.removeIf(
        token ->
            devices.stream()
                .allMatch(
                    device ->
                        !device.hasUsed(token)
                            || device.listGrantsWithdrawnBefore(base).contains(token)));
    return grants;
  }

  void addPinRequest(long homeKey, PinRequest request) {
    pinRequestsByHomeKey.computeIfAbsent(homeKey, _ -> new ArrayList<>()).add(request);
  }

  /**
   * Returns whether the store's pin can have passed the history that {@code entry} needs before it
   * arrived. Its sender must keep the pin at {@code effectiveBase}, but a clone cannot know that.
   */
  boolean isBelowPin(TransactionEntry entry, long base, long effectiveBase) {
    for (PinRequest request :
        pinRequestsByHomeKey.getOrDefault(entry.getId().getHomeKey(), List.of())) {
      boolean isSender =
          entry.getSenders().stream().anyMatch(sender -> sender.device().equals(request.device()));
      // The server retries at any later time, when the sender can have advanced its pin.
      long deadlineNanos =
          isSender && !entry.isServerRetry()
              ? entry.getSendTimeNanos()
              : entry.getVerdictTimeNanos();
      if (request.oldestBase() > (isSender ? base : effectiveBase)
          && request.timeNanos() < deadlineNanos) {
        return true;
      }
    }
    return false;
  }

  void addObservation(Observation observation) {
    observations.add(observation);
  }

  List<Observation> getObservations() {
    return observations;
  }

  void addResolutions(List<Resolution> received, String subject) {
    received.forEach(resolution -> resolutions.add(new ReceivedResolution(resolution, subject)));
  }

  List<ReceivedResolution> getResolutions() {
    return resolutions;
  }
}
