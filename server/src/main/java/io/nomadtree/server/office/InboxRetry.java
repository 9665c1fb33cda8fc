package io.nomadtree.server.office;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Claims;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.retry.Amendments;
import io.nomadtree.core.retry.DependencyRedirects;
import io.nomadtree.core.retry.DependencyRedirects.Work;
import io.nomadtree.core.retry.Replayer;
import io.nomadtree.protocol.EarlierAttempt;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One request to {@code /v1/inbox/retry}. The {@code base} of its reply identifies the listed
 * conflicts, and a consent counts only in a request that yields the same listing. Not thread-safe.
 */
final class InboxRetry {
  /** The snapshot's timestamp, and the hash of the listing. */
  private static final Pattern LISTED_BASE = Pattern.compile("([0-9a-f]{16})-[0-9a-f]{16}");

  /** The dependents can be a whole outbox, so they are replayed and uploaded in batches. */
  private static final int MAX_BATCH_BYTES = 16 << 20;

  private final ClusterAccess cluster;
  private final Arguments request;

  /** The attempt that the request names. Operation indexes refer to it. */
  private final TransactionRecord attempt;

  private final TransactionRecord firstAttempt;
  private final MissingAttachments missingAttachments;
  private final Set<Integer> skippedIndexes;
  private final Set<Integer> consentedIndexes;
  private final Map<NodeId, NodeId> redirects = new TreeMap<>();
  private final long timestamp;
  private RetryQueue queue;

  /** The latest attempts of the dependents that are not queued yet. */
  private final Deque<TransactionId> dependentIds = new ArrayDeque<>();

  /** By the first attempt of each dependent. */
  private Map<TransactionId, List<Redirect>> dependencyRedirects = Map.of();

  private @Nullable Replayer dependentReplayer;

  /** By their index in the retry, the operations that fail whatever is consented to. */
  private Map<Integer, Replayer.Failure> failures = Map.of();

  private InboxRetry(
      ClusterAccess cluster,
      Arguments request,
      TransactionRecord attempt,
      TransactionRecord firstAttempt,
      MissingAttachments missingAttachments,
      long timestamp) {
    this.cluster = cluster;
    this.request = request;
    this.attempt = attempt;
    this.firstAttempt = firstAttempt;
    this.missingAttachments = missingAttachments;
    this.timestamp = timestamp;
    skippedIndexes = parseIndexes("skip");
    consentedIndexes = parseIndexes("consent");
    queue = createQueue(timestamp);
  }

  private RetryQueue createQueue(long base) {
    return new RetryQueue(
        cluster,
        new SnapshotTree(cluster, base),
        firstAttempt.getTransaction().getId().getHomeKey());
  }

  /** Adds the {@code base} and the {@code conflicts} to {@code reply}, and returns the verdicts. */
  static List<Verdict> runRetry(
      ClusterAccess cluster,
      Arguments request,
      TransactionRecord attempt,
      TransactionRecord firstAttempt,
      MissingAttachments missingAttachments,
      ObjectNode reply) {
    List<Verdict> verdicts =
        runAttempt(cluster, request, attempt, firstAttempt, missingAttachments, reply);
    // Only a commit finds the redirects of another store's work. The next attempt inherits them.
    return !verdicts.isEmpty() && verdicts.getFirst().getDependencyRedirectsCount() > 0
        ? runAttempt(cluster, request, attempt, firstAttempt, missingAttachments, reply)
        : verdicts;
  }

  private static List<Verdict> runAttempt(
      ClusterAccess cluster,
      Arguments request,
      TransactionRecord attempt,
      TransactionRecord firstAttempt,
      MissingAttachments missingAttachments,
      ObjectNode reply) {
    Matcher base = LISTED_BASE.matcher(request.getText("base", ""));
    if (!base.matches() && !request.getOptionalList("consent").isEmpty()) {
      throw Arguments.createMalformed(
          "\"consent\" needs the \"base\" of the reply that listed the conflicts");
    }
    long timestamp =
        base.matches()
            ? cluster.checkPast(Timestamps.parse(base.group(1)))
            : cluster.getTimestamp(request, "base");
    InboxRetry retry =
        new InboxRetry(cluster, request, attempt, firstAttempt, missingAttachments, timestamp);
    if (!retry.queueRetries(reply, retry.consentedIndexes, request.hasValue("base"))) {
      retry =
          new InboxRetry(
              cluster,
              request,
              attempt,
              firstAttempt,
              missingAttachments,
              cluster.getLatestTimestamp());
      retry.queueRetries(reply, Set.of(), /* isBaseRequested= */ false);
    }
    return request.getFlag("dryRun")
        ? List.of()
        : retry.uploadRetries(reply.withArrayProperty("conflicts"));
  }

  /**
   * Queues the attempt and its dependents, or lists their conflicts. Returns false if {@code
   * consents} refers to another listing.
   */
  private boolean queueRetries(ObjectNode reply, Set<Integer> consents, boolean isBaseRequested) {
    reply.put("base", formatBase(List.of()));
    ArrayNode listed = reply.putArray("conflicts");
    if (firstAttempt.hasResolution()) {
      return true;
    }
    resolveRedirects();

    // The listing is that of a retry which consents to nothing, not even to the found value.
    TransactionRecord refusal = loadRefusal();
    TransactionRecord.Builder unconsented = refusal.toBuilder();
    unconsented.getVerdictBuilder().clearFoundValue();
    failures = findFailures(unconsented.build(), isBaseRequested);
    Amendments amendments = createAmendments();
    List<RetryConflict> conflicts = queueAttempt(unconsented.build(), amendments);
    String base = formatBase(conflicts);
    reply.put("base", base);
    if (!consents.isEmpty() && !base.equals(request.getText("base"))) {
      return false;
    }

    boolean acceptsFoundValue = attempt.getVerdict().hasFoundValue() && !request.getFlag("dryRun");
    if (!conflicts.isEmpty() && (acceptsFoundValue || !consents.isEmpty())) {
      for (RetryConflict conflict : conflicts) {
        String token = conflict.consentToken();
        if (token != null && consents.contains(conflict.operationIndex())) {
          amendments.addConsent(token);
        }
      }
      conflicts = queueAttempt(acceptsFoundValue ? refusal : unconsented.build(), amendments);
    }
    ConflictFormatter formatter = new ConflictFormatter(cluster, timestamp);
    listed.addAll(formatter.formatConflicts(attempt.getTransaction(), conflicts));
    // The server retries the dependents of waiting work by itself.
    if (conflicts.isEmpty() && !Claims.isWaiting(attempt.getVerdict())) {
      dependentIds.addAll(listDependents());
      queueDependents(formatter, listed);
    }
    return true;
  }

  private Amendments createAmendments() {
    Amendments amendments = new Amendments(attempt.getTransaction());
    skippedIndexes.forEach(index -> amendments.replaceOperation(index, _ -> {}));
    return amendments;
  }

  /**
   * Evaluates a retry that consents to all conflicts, so that each operation meets their effects.
   */
  private Map<Integer, Replayer.Failure> findFailures(
      TransactionRecord refusal, boolean isBaseRequested) {
    Amendments amendments = createAmendments();
    List<RetryConflict> conflicts = new ArrayList<>();
    Supplier<Transaction> drafter =
        () ->
            queue
                .createSibling()
                .draftRetry(
                    attempt.getTransaction(),
                    draft ->
                        conflicts.addAll(
                            new Replayer(redirects, cluster.runtime().random())
                                .replayAmended(refusal, amendments, draft)));
    Transaction retry = drafter.get();
    List<String> tokens =
        conflicts.stream().map(RetryConflict::consentToken).filter(Objects::nonNull).toList();
    tokens.forEach(amendments::addConsent);
    return RetryFailures.findFailures(
        cluster, tokens.isEmpty() ? retry : drafter.get(), isBaseRequested);
  }

  /** Returns the attempt with what its retry must know of the work that has been decided since. */
  private TransactionRecord loadRefusal() {
    if (!Claims.isWaiting(attempt.getVerdict())) {
      return attempt.toBuilder().addAllDependencyRedirects(loadDependencyRedirects()).build();
    }
    ClusterAccess uploader =
        Resolutions.reportsProhibition(attempt.getVerdict())
            ? cluster
            : RetryAuthority.selectUploader(cluster, firstAttempt, List.of());
    return WaitingVerdicts.refreshConflicts(uploader, attempt, skippedIndexes);
  }

  /** Queues one batch, and adds its conflicts to {@code listed}. */
  private void queueDependents(ConflictFormatter formatter, ArrayNode listed) {
    for (long byteCount = 0; byteCount < MAX_BATCH_BYTES && !dependentIds.isEmpty(); ) {
      Transaction dependent =
          TransactionStore.parseTransaction(
              Objects.requireNonNull(cluster.findTransaction(dependentIds.remove())));
      byteCount += dependent.getSerializedSize();
      List<RetryConflict> conflicts =
          queue.addDependent(
              dependent,
              dependencyRedirects.getOrDefault(Resolutions.getFirstAttempt(dependent), List.of()),
              Objects.requireNonNull(dependentReplayer));
      listed.addAll(formatter.formatConflicts(dependent, conflicts));
    }
    queue
        .removeFailingDependents()
        .forEach(
            (dependent, conflict) ->
                listed.addAll(formatter.formatConflicts(dependent, List.of(conflict))));
  }

  private List<RetryConflict> queueAttempt(TransactionRecord record, Amendments amendments) {
    Replayer replayer =
        new Replayer(redirects, cluster.runtime().random(), missingAttachments::isAnyWrittenBy);
    dependentReplayer = replayer;
    return queue.addRetry(
        attempt.getTransaction(),
        draft -> {
          draft.setFailures(failures);
          return replayer.replayAmended(record, amendments, draft);
        });
  }

  private List<Redirect> loadDependencyRedirects() {
    Function<TransactionId, Work> loader =
        id ->
            TransactionListing.findTransactions(
                    cluster, FindTransactionsRequest.newBuilder().setTransaction(id))
                .getRecordsList()
                .stream()
                .map(TransactionFinder::summarizeWork)
                .findFirst()
                .orElse(Work.UNKNOWN);
    List<Redirect> inherited =
        new ArrayList<>(
            new DependencyRedirects(loader).listRedirects(attempt.getTransaction().getId()));
    FindTransactionsRequest.Builder inboxEntry =
        FindTransactionsRequest.newBuilder()
            .setTransaction(firstAttempt.getTransaction().getId())
            .setUnresolvedOnly(true);
    for (TransactionRecord entry :
        TransactionListing.findTransactions(cluster, inboxEntry).getRecordsList()) {
      inherited.addAll(
          Work.ofFailed(Resolutions.summarizeAttempts(Resolutions.getLatestAttempt(entry)))
              .redirects());
    }
    return inherited;
  }

  private String formatBase(List<RetryConflict> conflicts) {
    String listing =
        TransactionIds.format(attempt.getTransaction().getId())
            + timestamp
            + skippedIndexes
            + redirects
            + conflicts.stream().map(RetryConflict::consentToken).toList();
    byte[] hash = Hashes.createSha256().digest(listing.getBytes(UTF_8));
    return Timestamps.format(timestamp) + "-" + HexFormat.of().formatHex(hash, 0, Long.BYTES);
  }

  private List<Verdict> uploadRetries(ArrayNode listed) {
    List<Verdict> verdicts = new ArrayList<>(uploadQueue(/* hasAttempt= */ true));
    while (!dependentIds.isEmpty() && verdicts.getFirst().getStatus() == VerdictStatus.COMMITTED) {
      long base = cluster.getLatestTimestamp();
      queue = createQueue(base);
      queueDependents(new ConflictFormatter(cluster, base), listed);
      verdicts.addAll(uploadQueue(/* hasAttempt= */ false));
    }
    return verdicts;
  }

  private List<Verdict> uploadQueue(boolean hasAttempt) {
    if (queue.isEmpty()) {
      return List.of();
    }
    ClusterAccess delegate =
        RetryAuthority.selectUploader(cluster, firstAttempt, redirects.values());
    return (hasAttempt && Resolutions.reportsProhibition(attempt.getVerdict()))
        ? queue.uploadTransactions(cluster, delegate)
        : queue.uploadTransactions(delegate);
  }

  private Set<Integer> parseIndexes(String key) {
    Set<Integer> indexes = new TreeSet<>();
    for (JsonNode entry : request.getOptionalList(key)) {
      int index = Arguments.toCount(entry, "an entry of \"" + key + '"');
      Amendments.checkIndex(attempt.getTransaction(), index);
      indexes.add(index);
    }
    return indexes;
  }

  private void resolveRedirects() {
    request
        .getOptionalMap("redirects")
        .forEach(
            (from, to) ->
                redirects.put(
                    cluster.getPaths().resolveNode(from, timestamp),
                    cluster
                        .getPaths()
                        .resolveNode(Arguments.toText(to, "the redirect of " + from), timestamp)));
  }

  /** Returns the latest attempts of the author's unresolved work that fell with this work. */
  private List<TransactionId> listDependents() {
    List<TransactionRecord> records = new ArrayList<>(List.of(firstAttempt, attempt));
    FindTransactionsRequest.Builder find =
        FindTransactionsRequest.newBuilder()
            .setAuthor(firstAttempt.getAuthor())
            .setUnresolvedOnly(true)
            .setWithDependencyRedirects(true);
    FindTransactionsResponse page;
    do {
      page = TransactionListing.findTransactions(cluster, find);
      for (TransactionRecord entry : page.getRecordsList()) {
        find.setAfterTimestamp(entry.getVerdict().getTimestamp());
        TransactionRecord latest = Resolutions.getLatestAttempt(entry);
        if (entry.getTransaction().getId().equals(firstAttempt.getTransaction().getId())
            || Resolutions.summarizeAttempts(latest).stream()
                .anyMatch(EarlierAttempt::hasDependsOn)) {
          records.add(removeValues(latest));
        }
      }
    } while (page.getHasMore());
    dependencyRedirects = Resolutions.mapDependencyRedirects(records);
    List<Transaction> originals =
        Resolutions.listOriginals(firstAttempt.getTransaction().getId(), records);
    // A later attempt than the named one can have redirected the dependents elsewhere.
    boolean hasSameRedirects =
        originals.getFirst().getRedirectsList().equals(attempt.getTransaction().getRedirectsList());
    return originals.stream()
        .skip(1)
        .map(latest -> hasSameRedirects ? latest.getId() : Resolutions.getFirstAttempt(latest))
        .toList();
  }

  /** Returns a copy that shares no bytes with the page of {@code record}. */
  private static TransactionRecord removeValues(TransactionRecord record) {
    TransactionRecord.Builder summary = record.toBuilder();
    summary.getTransactionBuilder().clearOperations();
    summary.getVerdictBuilder().clearFoundValue();
    return Messages.parse(TransactionRecord.parser(), summary.build().toByteArray());
  }
}
