package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Receipts;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.retry.DependencyRedirects;
import io.nomadtree.core.retry.Replayer;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.json.ValueJson;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Retries the work in one page of the inbox that failed with {@code BASE_LOST}. Nobody reviews it,
 * and that error also stands for a missing grant, so each retry consents to nothing and is uploaded
 * with the grants that its author had at the upload. Those of a download can have been withdrawn.
 */
final class LostBaseRetry {
  private static final int MAX_RECORD_COUNT = 1000;

  private final ClusterAccess cluster;
  private final ArrayNode verdicts;

  /** Those of this request's commits, by home key. The records of the page predate them. */
  private final Map<Long, List<Redirect>> committedRedirects = new HashMap<>();

  private LostBaseRetry(ClusterAccess cluster, ArrayNode verdicts) {
    this.cluster = cluster;
    this.verdicts = verdicts;
  }

  static ObjectNode retryPage(ClusterAccess cluster, Arguments request) {
    FindTransactionsResponse page =
        TransactionListing.findTransactions(
            cluster,
            FindTransactionsRequest.newBuilder()
                .setUnresolvedOnly(true)
                .setWithDependencyRedirects(true)
                .setAfterTimestamp(cluster.findTimestamp(request, "after").orElse(0))
                .setMaxRecordCount(request.getLimit(MAX_RECORD_COUNT, MAX_RECORD_COUNT)));
    cluster.reserveReplyMemory(page.getSerializedSize(), 0);
    List<TransactionRecord> remaining = new ArrayList<>(page.getRecordsList());
    remaining.removeIf(record -> !hasLostBase(record));

    // One retry can supply what an earlier one lacked, so passes repeat while any commits.
    ObjectNode reply = Json.createObject();
    LostBaseRetry retry = new LostBaseRetry(cluster, reply.putArray("verdicts"));
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress = remaining.removeIf(retry::commitRetry);
    }

    ArrayNode ids = reply.putArray("remaining");
    remaining.forEach(record -> ids.add(TransactionIds.format(record.getTransaction().getId())));
    long lastTimestamp =
        page.getHasMore() ? page.getRecordsList().getLast().getVerdict().getTimestamp() : 0;
    return reply.put("nextAfter", ValueJson.formatTimestamp(lastTimestamp));
  }

  private static boolean hasLostBase(TransactionRecord entry) {
    return Resolutions.isBaseLost(entry.getVerdict())
        || Resolutions.isBaseLost(entry.getLatestAttempt().getVerdict());
  }

  /** Returns whether the retry has committed. */
  private boolean commitRetry(TransactionRecord entry) {
    long homeKey = entry.getTransaction().getId().getHomeKey();
    Principal author = findPrincipal(entry);
    TransactionRecord latest = Resolutions.getLatestAttempt(entry);
    Transaction original = latest.getTransaction();
    Receipt receipt = (latest.getVerdict().hasReceipt() ? latest : entry).getVerdict().getReceipt();
    // The grants of the first attempt do not cover operations that a later attempt has added.
    if (author == null
        || !(Receipts.isSigned(receipt)
            || Receipts.normalizeWork(original)
                .equals(Receipts.normalizeWork(entry.getTransaction())))) {
      return false;
    }

    // Under the store's own home key, the upload would count as a sync of that device.
    RetryQueue queue =
        new RetryQueue(
            cluster,
            new SnapshotTree(cluster, cluster.getLatestTimestamp()),
            Placement.NEAR.createKey(homeKey, RetryQueue.RANDOM.nextLong() | 1));

    List<Redirect> storeRedirects =
        committedRedirects.computeIfAbsent(homeKey, _ -> new ArrayList<>());
    Replayer replayer = new Replayer(Map.of(), RetryQueue.RANDOM);
    try {
      if (DependencyRedirects.needsRedirect(original, latest.getDependencyRedirectsList())
          || DependencyRedirects.needsRedirect(original, storeRedirects)) {
        return false;
      }
      List<RetryConflict> conflicts =
          queue.addRetry(
              original,
              draft -> {
                List<RetryConflict> found = replayer.replayUnchanged(original, draft);
                // Only the commit can judge the guards of work with a signed receipt.
                return Receipts.isSigned(receipt) ? List.of() : found;
              });
      if (!conflicts.isEmpty()) {
        return false;
      }
      queue.addReceipt(receipt);
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.MALFORMED && e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      return false;
    }

    List<Verdict> committed =
        uploadRetry(queue, author).stream()
            .filter(verdict -> verdict.getStatus() == VerdictStatus.COMMITTED)
            .toList();
    committed.forEach(verdict -> verdicts.add(TransactionJson.formatVerdict(verdict)));
    if (!committed.isEmpty()) {
      storeRedirects.addAll(original.getRedirectsList());
    }
    return !committed.isEmpty();
  }

  /** Returns no verdict for a revoked {@code author}. */
  private List<Verdict> uploadRetry(RetryQueue queue, Principal author) {
    try {
      return queue.uploadTransactions(cluster.withPrincipal(author));
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.DEVICE_REVOKED) {
        throw e;
      }
      return List.of();
    }
  }

  /** Returns the uploader with the grants of the token that uploaded {@code attempt}, or null. */
  private @Nullable Principal findPrincipal(TransactionRecord attempt) {
    StoredTransaction stored = cluster.findTransaction(attempt.getTransaction().getId());
    if (stored == null || !stored.hasGrants()) {
      return null;
    }
    GrantSet grants = Messages.parse(GrantSet.parser(), stored.getGrants());
    return new Principal(
            stored.getAuthor(),
            grants.getAdministrator(),
            grants.getReadPathsList(),
            grants.getWritePathsList(),
            grants.getAddPathsList())
        .withRoles(grants.getRolesList());
  }
}
