package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.commit.FailureReasons;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.OperationWriter;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.json.ValueJson;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Lists decided transactions for the support role, each beside the operation that refused it. */
final class TransactionListing {
  private static final int DEFAULT_RECORD_COUNT = 100;
  private static final int MAX_RECORD_COUNT = 1000;
  private static final int MAX_CONCURRENT_CALLS = 8;
  private static final int MAX_CONFLICT_BYTES = 4 << 20;

  private record Conflict(
      CommittedOperation committed, Operation operation, @Nullable NodeId createdNode) {}

  private TransactionListing() {}

  static ObjectNode listTransactions(ClusterAccess cluster, Arguments request) {
    FindTransactionsRequest.Builder find = parseFilter(request);
    if (request.hasValue("id")) {
      find.setTransaction(TransactionIds.parse(request.getText("id")));
    }
    String order = request.getText("order", "oldest");
    if (!order.equals("oldest") && !order.equals("newest")) {
      throw Arguments.createMalformed(
          "\"order\" is \"" + order + "\"; expected \"oldest\" or \"newest\"");
    }
    find.setNewestFirst(order.equals("newest"));
    return readPage(cluster, request, find);
  }

  static ObjectNode listInbox(ClusterAccess cluster, Arguments request) {
    return readPage(cluster, request, parseFilter(request).setUnresolvedOnly(true));
  }

  static FindTransactionsResponse findTransactions(
      ClusterAccess cluster, FindTransactionsRequest.Builder find) {
    FindTransactionsResponse page =
        ClusterAccess.await(cluster.service().findTransactions(cluster.principal(), find.build()));
    cluster.reserveReplyMemory(page.getSerializedSize(), 0);
    return page;
  }

  static TransactionRecord loadFailure(ClusterAccess cluster, TransactionId id) {
    return findTransactions(cluster, FindTransactionsRequest.newBuilder().setTransaction(id))
        .getRecordsList()
        .stream()
        .filter(record -> record.getVerdict().getStatus() != VerdictStatus.COMMITTED)
        .findFirst()
        .orElseThrow(
            () ->
                new NomadtreeException(
                    ErrorCode.NOT_FOUND,
                    "transaction " + TransactionIds.format(id) + " is not refused or invalid"));
  }

  static FindTransactionsRequest.Builder parseFilter(Arguments request) {
    return FindTransactionsRequest.newBuilder()
        .setAuthor(request.getText("author", ""))
        .setBusinessKey(request.getText("businessKey", ""))
        .setReason(FailureReasons.parseReason(request.getText("reason", "")));
  }

  private static ObjectNode readPage(
      ClusterAccess caller, Arguments request, FindTransactionsRequest.Builder find) {
    ClusterAccess cluster = caller.forListing(request);
    find.setAllowsMissingShards(cluster.missingShards().isAllowed());
    cluster.checkSupportOrAdministrator();
    // In newest-first order, what comes after a timestamp is below it.
    long after = cluster.findTimestamp(request, "after").orElse(0);
    if (find.getNewestFirst()) {
      find.setBeforeTimestamp(after);
    } else {
      find.setAfterTimestamp(after);
    }
    // The records hold store secrets, which the events leave out.
    FindTransactionsResponse page =
        findTransactions(
            cluster.withPrincipal(Principal.createAdministrator(cluster.principal().subject())),
            find.setMaxRecordCount(request.getLimit(DEFAULT_RECORD_COUNT, MAX_RECORD_COUNT)));
    cluster.missingShards().addShardIds(page.getMissingShardIdsList());
    List<Conflict> loaded = new ArrayList<>();
    List<TransactionRecord> records =
        loadConflicts(
            cluster,
            page.getRecordsList().stream().map(Resolutions::getLatestAttempt).toList(),
            loaded);
    Map<CommittedOperation, ObjectNode> conflicts = formatConflicts(cluster, loaded);
    ObjectNode reply = Json.createObject();
    EventPage events =
        new EventFormatter(cluster, List.of(), /* expandsMerges= */ false, /* sliceCount= */ 1)
            .formatEvents(
                records.stream().map(EventSource::of).iterator(),
                page.getSerializedSize(),
                (record, json) -> {
                  json.writeFieldName("conflictOperation");
                  json.writeTree(conflicts.get(record.getVerdict().getConflict()));
                  json.writeFieldName("resolution");
                  json.writeTree(TransactionJson.formatResolution(record));
                });
    reply.set("transactions", events.toArray());
    int coveredCount = events.coveredCount();
    long lastTimestamp =
        page.getHasMore() || coveredCount < page.getRecordsCount()
            ? page.getRecords(coveredCount - 1).getVerdict().getTimestamp()
            : 0;
    return cluster
        .addMissingShards(reply)
        .put("nextAfter", ValueJson.formatTimestamp(lastTimestamp));
  }

  /**
   * Adds the conflicts of the first records to {@code conflicts}, except those that have been
   * pruned, until the page is full. Returns the records that it has covered.
   */
  private static List<TransactionRecord> loadConflicts(
      ClusterAccess cluster, List<TransactionRecord> records, List<Conflict> conflicts) {
    List<List<CommittedOperation>> groups =
        records.stream()
            .map(TransactionRecord::getVerdict)
            .filter(Verdict::hasConflict)
            .map(Verdict::getConflict)
            .distinct()
            .collect(
                Collectors.groupingBy(
                    CommittedOperation::getTransaction, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
            .toList();
    Set<TransactionId> omitted = new HashSet<>();
    long byteCount = 0;
    for (int first = 0; first < groups.size(); first += MAX_CONCURRENT_CALLS) {
      List<List<CommittedOperation>> batch =
          groups.subList(first, Math.min(groups.size(), first + MAX_CONCURRENT_CALLS));
      if (byteCount >= MAX_CONFLICT_BYTES) {
        batch.forEach(group -> omitted.add(group.getFirst().getTransaction()));
        continue;
      }
      List<Conflict> loaded =
          batch.stream()
              .gather(Gatherers.mapConcurrent(batch.size(), group -> loadGroup(cluster, group)))
              .flatMap(List::stream)
              .toList();
      conflicts.addAll(loaded);
      byteCount += loaded.stream().mapToLong(one -> one.operation.getSerializedSize()).sum();
      cluster.reserveReplyMemory(byteCount, 0);
    }
    return records.stream()
        .takeWhile(record -> !omitted.contains(record.getVerdict().getConflict().getTransaction()))
        .toList();
  }

  private static Map<CommittedOperation, ObjectNode> formatConflicts(
      ClusterAccess cluster, List<Conflict> conflicts) {
    Set<NodeId> nodes = new HashSet<>();
    long timestamp = 0;
    for (Conflict conflict : conflicts) {
      nodes.addAll(OperationNodes.listRequiredNodes(conflict.operation));
      timestamp = Math.max(timestamp, conflict.committed.getCommitTimestamp());
    }
    var locations =
        new StableLocations(
            cluster.getPaths().loadPositions(nodes, timestamp), timestamp, List.of());
    Map<CommittedOperation, ObjectNode> formatted = new HashMap<>();
    for (Conflict conflict : conflicts) {
      CommittedOperation committed = conflict.committed;
      ObjectNode json = formatConflict(conflict, locations, committed.getCommitTimestamp() - 1);
      // Its own transaction can have created the node or an ancestor.
      formatted.put(
          committed,
          json.hasNonNull("path")
              ? json
              : formatConflict(conflict, locations, committed.getCommitTimestamp()));
    }
    return formatted;
  }

  private static ObjectNode formatConflict(
      Conflict conflict, StableLocations locations, long timestamp) {
    OperationLocator locator = new OperationLocator(locations, timestamp);
    LocatedOperation located =
        Objects.requireNonNull(
            locator.locateOperation(
                conflict.committed.getOperationIndex(),
                new TransactionReader().readOperation(conflict.operation, conflict.createdNode)));
    return Json.buildObject(
        json ->
            located.write(
                json, new OperationWriter(json), locator, LocatedOperation.Role.UPLOADED));
  }

  /** Loads operations of one transaction, which can be far larger than they are. */
  private static List<Conflict> loadGroup(ClusterAccess cluster, List<CommittedOperation> group) {
    return cluster
        .readTransaction(
            group.getFirst().getTransaction(), stored -> selectConflicts(stored, group))
        .orElse(List.of());
  }

  private static List<Conflict> selectConflicts(
      StoredTransaction stored, List<CommittedOperation> group) {
    List<AppliedOperation> applied =
        AppliedOperation.listOperations(
            TransactionStore.parseTransaction(stored), stored.getVerdict());
    List<Conflict> conflicts = new ArrayList<>();
    for (CommittedOperation committed : group) {
      if (committed.getOperationIndex() < applied.size()) {
        AppliedOperation one = applied.get(committed.getOperationIndex());
        // The copy does not keep the transaction's bytes in memory.
        Operation operation = Messages.parse(Operation.parser(), one.operation().toByteArray());
        conflicts.add(new Conflict(committed, operation, one.createdNode()));
      }
    }
    return conflicts;
  }
}
