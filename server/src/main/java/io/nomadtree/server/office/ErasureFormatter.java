package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.ErasureExclusions;
import io.nomadtree.server.proto.ErasureProgress;
import io.nomadtree.server.proto.ErasureReport;
import io.nomadtree.server.proto.LaggingStores;
import io.nomadtree.server.proto.StoredErasure;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The JSON of an erasure and of its report. */
final class ErasureFormatter {
  private static final int MAX_LISTED_STORE_COUNT = 100;

  private ErasureFormatter() {}

  /** {@code path} is the last one of the named node, and {@code currentFields} have a value. */
  static ObjectNode formatPlan(StoredErasure erasure, NodePath path, List<String> currentFields) {
    ObjectNode json = formatTarget(erasure).put("dryRun", true).put("path", path.format());
    currentFields.forEach(json.putArray("currentFields")::add);
    return json.set("notCovered", formatExclusions(erasure.getExclusions()));
  }

  static ObjectNode formatSummary(ClusterAccess cluster, StoredErasure erasure) {
    long completedAt = erasure.getProgress().getCompletedAt();
    return Json.createObject()
        .put("id", HexFormat.of().toHexDigits(erasure.getId()))
        .put("state", completedAt != 0 ? "erased" : "pending")
        .put("author", erasure.getAuthor())
        .put("timestamp", Timestamps.format(erasure.getTimestamp()))
        .put("time", cluster.formatTime(erasure.getTimestamp()))
        .put("completedTime", cluster.formatTime(completedAt))
        .setAll(formatTarget(erasure));
  }

  static ObjectNode formatReport(
      ClusterAccess cluster,
      ErasureReport report,
      List<LaggingStores> stores,
      List<LaggingStores> lostStores) {
    StoredErasure erasure = report.getErasure();
    ObjectNode json = formatSummary(cluster, erasure);
    if (report.hasIsListedInArchive()) {
      json.put("archived", report.getIsListedInArchive());
    }
    ArrayNode pending = json.putArray("pending");
    if (erasure.getProgress().getCompletedAt() == 0) {
      addPending(cluster, report, stores, pending);
    }
    ObjectNode exclusions = formatExclusions(erasure.getExclusions());
    ArrayNode duplicates = exclusions.putArray("duplicates");
    erasure
        .getProgress()
        .getMissedDuplicatesList()
        .forEach(node -> duplicates.add(NodeId.of(node).toString()));
    exclusions.set(
        "retiredStores", formatStores(cluster, stores, LaggingStores.Store::getIsRetired));
    exclusions.set("lostStores", formatStores(cluster, lostStores, _ -> true));
    exclusions.put("bucketVersions", erasure.getProgress().getHasArchiveVersions());
    json.set("notCovered", exclusions);
    return json.put("error", report.getError().isEmpty() ? null : report.getError());
  }

  private static void addPending(
      ClusterAccess cluster, ErasureReport report, List<LaggingStores> stores, ArrayNode pending) {
    ErasureProgress progress = report.getErasure().getProgress();
    if (progress.getRewrittenAt() == 0) {
      addCopy(
          pending, "history", "The shards are rewriting the history and the stored transactions.");
    }
    if (report.getHasPendingAttachments()) {
      addCopy(pending, "attachments", "The content of any erased attachments is being deleted.");
    }
    if (progress.getPurgedAt() == 0) {
      ArrayNode nodes =
          addCopy(pending, "files", "The nodes have yet to remove the old data from their files.")
              .putArray("nodes");
      new TreeMap<>(report.getPendingNodesMap())
          .forEach((id, reason) -> nodes.addObject().put("id", id).put("waitingFor", reason));
    }
    int storeCount = stores.stream().mapToInt(LaggingStores::getCount).sum();
    if (storeCount > 0) {
      addCopy(
              pending,
              "devices",
              "Stores that have yet to sync with a current SDK: " + storeCount + ".")
          .set("stores", formatStores(cluster, stores, store -> !store.getIsRetired()));
    }
    if (progress.getKeptWorkCount() > 0) {
      ArrayNode ids =
          addCopy(
                  pending,
                  "inbox",
                  "Failed work below the node keeps its values until it is retried or dismissed.")
              .putArray("transactions");
      progress.getKeptWorkList().forEach(id -> ids.add(TransactionIds.format(id)));
    }
    if (report.getIsInArchive()) {
      addCopy(
          pending,
          "archive",
          progress.getExpiresArchive()
              ? "The archive is being replaced with new base backups."
              : "The archive has the values until its retention has passed them, or until it is expired.");
    }
    if (!progress.getIsClosed() || pending.isEmpty()) {
      addCopy(
          pending,
          "check",
          "A last check of late uploads follows the files, the devices and the inbox.");
    }
  }

  private static ObjectNode addCopy(ArrayNode pending, String copy, String message) {
    return pending.addObject().put("copy", copy).put("message", message);
  }

  private static ObjectNode formatTarget(StoredErasure erasure) {
    ObjectNode json =
        Json.createObject().put("node", NodeId.of(erasure.getNode()).toString()).putNull("fields");
    if (erasure.getFieldsCount() > 0) {
      erasure.getFieldsList().forEach(json.putArray("fields")::add);
    }
    return json.put("reason", erasure.getReason()).put("nodeCount", erasure.getNodeCount());
  }

  private static ObjectNode formatExclusions(ErasureExclusions exclusions) {
    ObjectNode json = Json.createObject();
    ArrayNode moved = json.putArray("movedNodes");
    exclusions.getMovedNodesList().forEach(node -> moved.add(NodeId.of(node).toString()));
    ArrayNode ensured = json.putArray("ensuredNames");
    exclusions.getEnsuredNodesList().forEach(node -> ensured.add(NodeId.of(node).toString()));
    ArrayNode merges = json.putArray("merges");
    exclusions.getMergesList().forEach(id -> merges.add(TransactionIds.format(id)));
    return json;
  }

  private static ArrayNode formatStores(
      ClusterAccess cluster, List<LaggingStores> stores, Predicate<LaggingStores.Store> filter) {
    ArrayNode json = Json.createObject().arrayNode();
    stores.stream()
        .flatMap(shard -> shard.getStoresList().stream())
        .filter(filter)
        .sorted(Comparator.comparingLong(LaggingStores.Store::getSyncedAt))
        .limit(MAX_LISTED_STORE_COUNT)
        .forEach(
            store ->
                json.addObject()
                    .put("subject", store.getSubject())
                    .put("homeKey", HexFormat.of().toHexDigits(store.getHomeKey()))
                    .put("lastSyncTime", cluster.formatTime(store.getSyncedAt())));
    return json;
  }
}
