package io.nomadtree.server.office;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Amendments;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Replayer;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.EarlierAttempt;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.json.Arguments;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One request to {@code /v1/inbox/retry}. The {@code base} of its reply identifies the listed
 * conflicts, and a consent counts only in a request that yields the same listing. Not thread-safe.
 */
final class InboxRetry {
  /** The snapshot's timestamp, and the hash of the listing. */
  private static final Pattern LISTED_BASE = Pattern.compile("([0-9a-f]{16})-[0-9a-f]{16}");

  private final ClusterAccess cluster;
  private final Arguments request;

  /** The attempt that the request names. Operation indexes refer to it. */
  private final TransactionRecord attempt;

  private final TransactionRecord firstAttempt;
  private final Set<Integer> skippedIndexes;
  private final Set<Integer> consentedIndexes;
  private final Map<NodeId, NodeId> redirects = new TreeMap<>();
  private final long timestamp;
  private final RetryQueue queue;

  private InboxRetry(
      ClusterAccess cluster,
      Arguments request,
      TransactionRecord attempt,
      TransactionRecord firstAttempt,
      long timestamp) {
    this.cluster = cluster;
    this.request = request;
    this.attempt = attempt;
    this.firstAttempt = firstAttempt;
    this.timestamp = timestamp;
    skippedIndexes = parseIndexes("skip");
    consentedIndexes = parseIndexes("consent");
    queue =
        new RetryQueue(
            cluster,
            new SnapshotTree(cluster, timestamp),
            firstAttempt.getTransaction().getId().getHomeKey());
  }

  /** Adds the {@code base} and the {@code conflicts} to {@code reply}, and returns the verdicts. */
  static List<Verdict> runRetry(
      ClusterAccess cluster,
      Arguments request,
      TransactionRecord attempt,
      TransactionRecord firstAttempt,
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
    InboxRetry retry = new InboxRetry(cluster, request, attempt, firstAttempt, timestamp);
    if (!retry.queueRetries(reply, retry.consentedIndexes)) {
      retry = new InboxRetry(cluster, request, attempt, firstAttempt, cluster.getLatestTimestamp());
      retry.queueRetries(reply, Set.of());
    }
    return request.getFlag("dryRun") ? List.of() : retry.uploadRetries();
  }

  /**
   * Queues the attempt and its dependents, or lists their conflicts. Returns false if {@code
   * consents} refers to another listing.
   */
  private boolean queueRetries(ObjectNode reply, Set<Integer> consents) {
    reply.put("base", formatBase(List.of()));
    ArrayNode listed = reply.putArray("conflicts");
    if (firstAttempt.hasResolution()) {
      return true;
    }
    resolveRedirects();

    // The listing is that of a retry which consents to nothing, not even to the found value.
    TransactionRecord.Builder unconsented = attempt.toBuilder();
    unconsented.getVerdictBuilder().clearFoundValue();
    Replayer replayer = new Replayer(redirects, RetryQueue.RANDOM);
    Amendments amendments = new Amendments(attempt.getTransaction());
    skippedIndexes.forEach(index -> amendments.replaceOperation(index, _ -> {}));
    List<RetryConflict> conflicts = queueAttempt(replayer, unconsented.build(), amendments);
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
      conflicts =
          queueAttempt(replayer, acceptsFoundValue ? attempt : unconsented.build(), amendments);
    }
    ConflictFormatter formatter = new ConflictFormatter(cluster, timestamp);
    listed.addAll(formatter.formatConflicts(attempt.getTransaction(), conflicts));
    for (Transaction dependent : conflicts.isEmpty() ? listDependents() : List.<Transaction>of()) {
      listed.addAll(formatter.formatConflicts(dependent, queue.addDependent(dependent, replayer)));
    }
    return true;
  }

  private List<RetryConflict> queueAttempt(
      Replayer replayer, TransactionRecord record, Amendments amendments) {
    return queue.addRetry(
        attempt.getTransaction(), draft -> replayer.replayAmended(record, amendments, draft));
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

  private List<Verdict> uploadRetries() {
    if (queue.isEmpty() || firstAttempt.getAuthor().equals(cluster.principal().subject())) {
      return queue.uploadTransactions(cluster);
    }
    ClusterAccess delegate =
        cluster.withPrincipal(
            RetryAuthority.createDelegate(cluster, firstAttempt, redirects.values()));
    return Resolutions.reportsProhibition(attempt.getVerdict())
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
                    cluster.resolveNode(from, timestamp),
                    cluster.resolveNode(
                        Arguments.toText(to, "the redirect of " + from), timestamp)));
  }

  /** Returns the latest attempts of the author's unresolved work that fell with this work. */
  private List<Transaction> listDependents() {
    List<TransactionRecord> records = new ArrayList<>(List.of(firstAttempt, attempt));
    FindTransactionsRequest.Builder find =
        FindTransactionsRequest.newBuilder()
            .setAuthor(firstAttempt.getAuthor())
            .setUnresolvedOnly(true);
    FindTransactionsResponse page;
    do {
      page = TransactionListing.findTransactions(cluster, find);
      for (TransactionRecord entry : page.getRecordsList()) {
        find.setAfterTimestamp(entry.getVerdict().getTimestamp());
        TransactionRecord latest = Resolutions.getLatestAttempt(entry);
        if (entry.getTransaction().getId().equals(firstAttempt.getTransaction().getId())
            || Resolutions.summarizeAttempts(latest).stream()
                .anyMatch(EarlierAttempt::hasDependsOn)) {
          records.add(latest);
        }
      }
    } while (page.getHasMore());
    List<Transaction> originals =
        Resolutions.listOriginals(firstAttempt.getTransaction().getId(), records);
    return originals.subList(1, originals.size());
  }
}
