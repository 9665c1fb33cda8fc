package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Replayer;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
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
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.RecordedGrants;
import io.nomadtree.server.proto.StoreQuery;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Retries the work in one page of the inbox that failed with {@code BASE_LOST}. Nobody reviews it,
 * and that error also stands for a missing grant, so each retry consents to nothing and is uploaded
 * with the grants of its author.
 */
final class LostBaseRetry {
  private static final int MAX_RECORD_COUNT = 1000;

  private final ClusterAccess cluster;
  private final ArrayNode verdicts;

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
    Principal author = findPrincipal(entry.getAuthor(), homeKey);
    if (author == null) {
      return false;
    }

    // Under the store's own home key, the upload would count as a sync of that device.
    RetryQueue queue =
        new RetryQueue(
            cluster,
            new SnapshotTree(cluster, cluster.getLatestTimestamp()),
            Placement.NEAR.createKey(homeKey, RetryQueue.RANDOM.nextLong() | 1));
    Transaction original = Resolutions.getLatestAttempt(entry).getTransaction();
    Replayer replayer = new Replayer(Map.of(), RetryQueue.RANDOM);
    try {
      queue.addRetry(original, draft -> replayer.replayUnchanged(original, draft));
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.MALFORMED && e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      return false;
    }

    List<Verdict> committed =
        queue.uploadTransactions(cluster.withPrincipal(author)).stream()
            .filter(verdict -> verdict.getStatus() == VerdictStatus.COMMITTED)
            .toList();
    committed.forEach(verdict -> verdicts.add(TransactionJson.formatVerdict(verdict)));
    return !committed.isEmpty();
  }

  /** Returns the subject with the grants of its last download, or null if it has no pin. */
  private @Nullable Principal findPrincipal(String subject, long homeKey) {
    StoreQuery.Builder query = StoreQuery.newBuilder().setSubject(subject).setHomeKey(homeKey);
    List<RecordedGrants> recorded =
        cluster
            .callOwner(homeKey, InspectionRequest.newBuilder().setStore(query))
            .getStore()
            .getGrantsList();
    if (recorded.isEmpty() || recorded.getLast().getIsEnded()) {
      return null;
    }
    GrantSet grants = Messages.parse(GrantSet.parser(), recorded.getLast().getGrants());
    return new Principal(
            subject,
            grants.getAdministrator(),
            grants.getReadPathsList(),
            grants.getWritePathsList(),
            grants.getAddPathsList())
        .withRoles(grants.getRolesList());
  }
}
