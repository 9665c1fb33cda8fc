package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.NodeJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * A feed consumer that compares the back office's answers with snapshots, which the checker in turn
 * compares with its model. It acknowledges each interval after the comparison, so that pruning
 * follows it. One thread at a time may audit.
 */
final class OfficeAuditor {
  private static final List<String> SUBTREES =
      List.of("/a", "/territory-1", "/b", "/key-account", "/c");
  private static final int HISTORIES_PER_INTERVAL = 5;

  private final OfficeClient client;
  private final Function<Principal, String> issuer;
  private final RecordedDevice reader;
  private final String administratorToken;
  private final long startTimestamp;
  private String cursor;
  private long timestamp;
  private volatile long horizon;
  private int intervalCount;
  private int comparedChangeCount;

  /** Creates the consumer at the latest timestamp. {@code reader} is an administrator. */
  OfficeAuditor(OfficeClient client, Function<Principal, String> issuer, RecordedDevice reader)
      throws Exception {
    this.client = client;
    this.issuer = issuer;
    this.reader = reader;
    administratorToken = issuer.apply(Principal.createAdministrator("auditor"));
    client.call(
        administratorToken, "/v1/consumers/create", "{\"name\":\"auditor\",\"from\":\"latest\"}");
    JsonNode page;
    do {
      page =
          client.call(
              administratorToken, "/v1/feed?consumer=auditor&limit=1&waitMillis=1000", null);
    } while (page.get("events").isEmpty());
    cursor = page.at("/events/0/cursor").textValue();
    timestamp = getTimestamp(page.at("/events/0"));
    startTimestamp = timestamp;
  }

  /** Reads the next events, checks one subtree over that interval, and acknowledges. */
  void auditInterval() throws Exception {
    List<JsonNode> events = readEvents(administratorToken, "/", Long.MAX_VALUE);
    if (events.isEmpty()) {
      return;
    }
    long to = getTimestamp(events.getLast());
    String subtree = SUBTREES.get(intervalCount++ % SUBTREES.size());
    String token =
        issuer.apply(new Principal("guest", false, List.of(subtree), List.of(), List.of()));
    Map<String, Node> before = readNodes(timestamp);
    Map<String, Node> after = readNodes(to);
    List<String> changedNodes = checkDiff(token, subtree, to, before, after);
    for (String node :
        changedNodes.stream().filter(after::containsKey).limit(HISTORIES_PER_INTERVAL).toList()) {
      checkHistory(node, to, before, after);
    }
    checkFilteredFeed(token, subtree, to, events);
    cursor = events.getLast().get("cursor").textValue();
    timestamp = to;
    client.call(
        administratorToken,
        "/v1/consumers/acknowledge",
        "{\"name\":\"auditor\",\"cursor\":\"" + cursor + "\"}");
  }

  /** Returns whether changes were compared while pruning had passed the auditor's start. */
  boolean hasComparedAfterPruning() {
    return horizon > startTimestamp;
  }

  String formatSummary() {
    return "compared %d changes in %d intervals".formatted(comparedChangeCount, intervalCount);
  }

  /** Returns the IDs of the nodes that differ. */
  private List<String> checkDiff(
      String token, String subtree, long to, Map<String, Node> before, Map<String, Node> after)
      throws Exception {
    Map<String, String> expected = new TreeMap<>();
    Set<String> ids = new TreeSet<>(before.keySet());
    ids.addAll(after.keySet());
    for (String id : ids) {
      Node oldNode = isWithin(formatPath(id, before), subtree) ? before.get(id) : null;
      Node newNode = isWithin(formatPath(id, after), subtree) ? after.get(id) : null;
      ObjectNode fields = compareFields(formatFields(oldNode), formatFields(newNode));
      boolean isChanged =
          (oldNode == null || newNode == null)
              ? !Objects.equals(oldNode, newNode)
              : !fields.isEmpty()
                  || !oldNode.getParent().equals(newNode.getParent())
                  || !oldNode.getName().equals(newNode.getName())
                  || oldNode.getValidFrom() != newNode.getValidFrom();
      if (isChanged) {
        expected.put(
            id,
            (oldNode == null ? null : formatPath(id, before))
                + " "
                + (newNode == null ? null : formatPath(id, after))
                + " "
                + Json.format(fields));
      }
    }
    Map<String, String> actual = new TreeMap<>();
    String query =
        "/v1/diff?limit=200&path=%s&from=%s&to=%s"
            .formatted(subtree, Timestamps.format(timestamp), Timestamps.format(to));
    for (String next = ""; next != null; ) {
      JsonNode page = client.call(token, query + (next.isEmpty() ? "" : "&after=" + next), null);
      for (JsonNode change : page.get("changes")) {
        String text =
            change.get("previousPath").textValue()
                + " "
                + change.get("path").textValue()
                + " "
                + Json.format(change.get("fields"));
        assertThat(actual.put(change.get("node").textValue(), text)).as(query).isNull();
      }
      next = page.get("nextAfter").textValue();
    }
    assertThat(actual.entrySet())
        .as(query)
        .containsExactlyInAnyOrderElementsOf(expected.entrySet());
    comparedChangeCount += actual.size();
    return List.copyOf(actual.keySet());
  }

  /** Undoes the node's changes from the later snapshot, which has to give the earlier one. */
  private void checkHistory(String node, long to, Map<String, Node> before, Map<String, Node> after)
      throws Exception {
    ObjectNode fields = formatFields(after.get(node));
    for (String next = Timestamps.format(to);
        next != null && Timestamps.parse(next) > timestamp; ) {
      String query = "/v1/history?limit=50&node=%s&to=%s".formatted(node, next);
      JsonNode page = client.call(administratorToken, query, null);
      for (JsonNode change : page.get("versions")) {
        if (getTimestamp(change) > timestamp) {
          for (Map.Entry<String, JsonNode> field : change.get("fields").properties()) {
            assertThat(areEqual(fields.get(field.getKey()), field.getValue().get("after")))
                .as("%s: %s on %s", query, change, fields)
                .isTrue();
            fields.set(field.getKey(), field.getValue().get("before"));
          }
          comparedChangeCount++;
        }
      }
      horizon = page.hasNonNull("horizon") ? Timestamps.parse(page.get("horizon").textValue()) : 0;
      next = page.get("nextTo").textValue();
    }
    assertThat(compareFields(fields, formatFields(before.get(node))))
        .as("history of %s from %d to %d", node, timestamp, to)
        .isEmpty();
  }

  /** A reader of one subtree gets each effect inside it, and no path outside it. */
  private void checkFilteredFeed(String token, String subtree, long to, List<JsonNode> allEvents)
      throws Exception {
    Set<String> actual = new HashSet<>();
    for (JsonNode event : readEvents(token, subtree, to)) {
      for (String path :
          event.findValues("path").stream()
              .filter(JsonNode::isTextual)
              .map(JsonNode::textValue)
              .toList()) {
        assertThat(isWithin(path, subtree))
            .as("path=%s in the feed of %s: %s", path, subtree, event)
            .isTrue();
      }
      event.get("effects").forEach(effect -> actual.add(formatEffectKey(event, effect)));
    }
    for (JsonNode event : allEvents) {
      for (JsonNode effect : event.get("effects")) {
        if (isWithin(effect.get("path").textValue(), subtree)) {
          assertThat(actual.contains(formatEffectKey(event, effect)))
              .as("the feed of %s has %s of %s", subtree, effect, event)
              .isTrue();
        }
      }
    }
  }

  private List<JsonNode> readEvents(String token, String path, long through) throws Exception {
    List<JsonNode> events = new ArrayList<>();
    String position = cursor;
    JsonNode page;
    do {
      page =
          client.call(
              token, "/v1/feed?limit=500&path=%s&cursor=%s".formatted(path, position), null);
      for (JsonNode event : page.get("events")) {
        if (getTimestamp(event) > through) {
          return events;
        }
        events.add(event);
      }
      position = page.get("cursor").textValue();
    } while (page.get("hasMore").booleanValue() && (through != Long.MAX_VALUE || events.isEmpty()));
    return events;
  }

  private Map<String, Node> readNodes(long at) {
    Map<String, Node> nodes = new HashMap<>();
    for (Node node : reader.readSnapshot(ReadRequest.newBuilder().setPath("/").setTimestamp(at))) {
      nodes.put(NodeId.of(node.getId()).toString(), node);
    }
    return nodes;
  }

  /** Returns null for a node that is not in the snapshot. */
  private static String formatPath(String id, Map<String, Node> nodes) {
    Node node = nodes.get(id);
    if (node == null || node.getParent().isEmpty()) {
      return node == null ? null : "";
    }
    return formatPath(NodeId.of(node.getParent()).toString(), nodes)
        + "/"
        + (node.getName().isEmpty() ? "(" + id + ")" : node.getName());
  }

  private static boolean isWithin(String path, String subtree) {
    return path != null && (path + "/").startsWith(subtree + "/");
  }

  private static ObjectNode formatFields(Node node) {
    return node == null
        ? Json.createObject()
        : NodeJson.formatFields(NodeJson.getFields(node), true);
  }

  private static ObjectNode compareFields(ObjectNode before, ObjectNode after) {
    Set<String> names = new TreeSet<>();
    before.fieldNames().forEachRemaining(names::add);
    after.fieldNames().forEachRemaining(names::add);
    ObjectNode fields = Json.createObject();
    for (String name : names) {
      if (!areEqual(before.get(name), after.get(name))) {
        ObjectNode field = fields.putObject(name);
        field.set("before", before.get(name));
        field.set("after", after.get(name));
      }
    }
    return fields;
  }

  private static boolean areEqual(JsonNode first, JsonNode second) {
    JsonNode left = Objects.requireNonNullElse(first, NullNode.getInstance());
    JsonNode right = Objects.requireNonNullElse(second, NullNode.getInstance());
    return (left.isNumber() && right.isNumber())
        ? left.decimalValue().compareTo(right.decimalValue()) == 0
        : left.equals(right);
  }

  private static String formatEffectKey(JsonNode event, JsonNode effect) {
    return event.get("transaction").textValue() + " " + effect.get("operationIndex");
  }

  private static long getTimestamp(JsonNode item) {
    return Timestamps.parse(item.get("timestamp").textValue());
  }
}
