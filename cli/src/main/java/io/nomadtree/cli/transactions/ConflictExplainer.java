package io.nomadtree.cli.transactions;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.json.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Explains the conflicts in a reply of {@code /v1/inbox/retry}, and how to resolve them. */
final class ConflictExplainer {
  private ConflictExplainer() {}

  /** Returns the lines to print. Control characters in users' text are replaced. */
  static List<String> explainConflicts(JsonNode request, JsonNode reply) {
    List<String> lines = new ArrayList<>();
    reply
        .get("conflicts")
        .valueStream()
        .collect(
            Collectors.groupingBy(
                conflict -> conflict.get("transaction").textValue(),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach(
            (id, conflicts) -> {
              lines.add("Transaction " + id + " was not retried.");
              conflicts.forEach(conflict -> explainConflict(conflict, lines));
              lines.add(
                  id.equalsIgnoreCase(request.get("transaction").textValue())
                      ? suggestOptions(request, conflicts, reply.get("base").textValue())
                      : "  This dependent stays in the inbox. Retry it by its own ID.");
            });
    return lines.stream().map(line -> line.replaceAll("\\p{Cc}", "?")).toList();
  }

  private static void explainConflict(JsonNode conflict, List<String> lines) {
    lines.add(
        "  Operation %d (%s%s): %s."
            .formatted(
                conflict.get("operationIndex").intValue(),
                conflict.get("op").textValue(),
                conflict.hasNonNull("path") ? " at " + conflict.get("path").textValue() : "",
                conflict.get("message").textValue()));
    for (String key : List.of("value", "name", "parentPath", "children")) {
      if (conflict.has(key)) {
        String label = key.equals("parentPath") ? "parent" : key;
        lines.add("    Current %s: %s".formatted(label, Json.format(conflict.get(key))));
      }
    }
    for (JsonNode loss : conflict.path("discards")) {
      lines.add(
          "    Discards %s%s %s"
              .formatted(
                  loss.get("losesPosition").booleanValue() ? "" : "the fields of ",
                  loss.get("path").asText(loss.get("id").textValue()),
                  Json.format(loss.get("fields"))));
    }
    int omittedCount = conflict.path("discardCount").asInt() - conflict.path("discards").size();
    if (omittedCount > 0) {
      lines.add("    Discards at least " + omittedCount + " more nodes.");
    }
  }

  /** An amendment changes what the other operations discard, so it comes before any consent. */
  private static String suggestOptions(JsonNode request, List<JsonNode> conflicts, String base) {
    String blocked = formatIndexes(conflicts, false);
    if (!blocked.isEmpty()) {
      return "  Consent cannot help. Use --redirect, or: --skip " + blocked;
    }
    boolean hasOptions =
        Stream.of("skip", "redirects", "consent").anyMatch(key -> !request.get(key).isEmpty());
    return "  To accept this, retry it with%s: --consent %s --base %s"
            .formatted(
                hasOptions ? " the same --skip, --redirect and --consent, and with" : "",
                formatIndexes(conflicts, true),
                base)
        + (conflicts.stream().anyMatch(ConflictExplainer::hasSuccessor)
            ? "; to keep the later work instead: --skip " + formatIndexes(conflicts, true)
            : "");
  }

  private static String formatIndexes(List<JsonNode> conflicts, boolean allowsConsent) {
    return conflicts.stream()
        .filter(conflict -> conflict.get("allowsConsent").booleanValue() == allowsConsent)
        .map(conflict -> conflict.get("operationIndex").asText())
        .distinct()
        .collect(Collectors.joining(","));
  }

  private static boolean hasSuccessor(JsonNode conflict) {
    return conflict.get("guardFailure").textValue().equals("SUCCESSOR_CONFLICT");
  }
}
