package io.nomadtree.cli.erasure;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.json.Json;
import java.io.PrintWriter;
import java.util.stream.Collectors;

/** Prints the report of an erasure, or of a dry run. */
record ReportPrinter(PrintWriter output, boolean isJson) {
  void printReport(JsonNode report) {
    if (isJson) {
      output.println(Json.formatAscii(report));
      return;
    }
    String target = describeTarget(report);
    if (report.has("dryRun")) {
      output.println("This would erase " + target + ".");
      output.println("The node's path: " + Json.formatAscii(report.get("path")));
      printList("The node's current fields", report.get("currentFields"));
    } else {
      output.printf(
          "Erasure %s of %s: %s.%n",
          report.get("id").textValue(),
          target,
          report.hasNonNull("completedTime")
              ? "erased at " + report.get("completedTime").textValue()
              : "pending");
      report.get("pending").forEach(this::printPending);
    }
    JsonNode exclusions = report.get("notCovered");
    printList(
        "Not covered, because they were moved, merged or copied out", exclusions.get("movedNodes"));
    printList("Not covered: the names of the ensured nodes", exclusions.get("ensuredNames"));
    printList("Not covered: the duplicates of the merges", exclusions.get("merges"));
    printList("Not covered: the duplicates", exclusions.path("duplicates"));
    exclusions
        .path("lostStores")
        .forEach(
            store ->
                output.println(
                    "Not covered, because a restore has lost its record: the "
                        + describeStore(store)));
    if (exclusions.path("bucketVersions").asBoolean()) {
      output.println("Not covered: the versions of deleted objects in the archive's bucket.");
    }
    exclusions
        .path("retiredStores")
        .forEach(store -> output.println("Not covered: the retired " + describeStore(store)));
    output.println(
        "Not covered: backups in directories, standby clusters, exports, and copies by feed consumers.");
    if (report.hasNonNull("error")) {
      output.println(
          "The last step has failed, and is repeated: " + report.get("error").textValue());
    }
  }

  private static String describeTarget(JsonNode report) {
    String node = "node " + report.get("node").textValue();
    int nodeCount = report.get("nodeCount").intValue();
    String count = nodeCount == 1 ? "" : " (" + nodeCount + " nodes in all)";
    return report.hasNonNull("fields")
        ? "the fields " + joinTexts(report.get("fields")) + " of " + node + count
        : "the subtree of " + node + count;
  }

  private void printPending(JsonNode pending) {
    output.printf(
        "  %-8s %s%n", pending.get("copy").textValue(), pending.get("message").textValue());
    pending
        .path("nodes")
        .forEach(
            node ->
                printDetail("node " + node.get("id") + ": " + node.get("waitingFor").textValue()));
    pending.path("stores").forEach(store -> printDetail(describeStore(store)));
    pending.path("transactions").forEach(id -> printDetail(id.textValue()));
  }

  private void printDetail(String text) {
    output.println(" ".repeat(13) + text);
  }

  private void printList(String title, JsonNode texts) {
    if (!texts.isEmpty()) {
      output.println(title + ": " + joinTexts(texts));
    }
  }

  private static String describeStore(JsonNode store) {
    return "store %s of %s, last synced at %s"
        .formatted(
            store.get("homeKey").textValue(),
            Json.formatAscii(store.get("subject")),
            store.get("lastSyncTime").asText());
  }

  private static String joinTexts(JsonNode texts) {
    return texts.valueStream().map(JsonNode::textValue).collect(Collectors.joining(", "));
  }
}
