package io.nomadtree.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.query.ChildPage;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.query.FieldCondition;
import io.nomadtree.client.query.TotalsGroup;
import io.nomadtree.client.query.TotalsQuery;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.NodeJson;
import io.nomadtree.server.json.ValueJson;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The requests {@code queryNodes} and {@code queryTotals}, with the TypeScript SDK's options. */
final class QueryRequests {
  private final Device device;

  QueryRequests(Device device) {
    this.device = device;
  }

  ObjectNode queryNodes(Arguments request) {
    request.allowKeys(
        "command",
        "pattern",
        "where",
        "search",
        "searchFields",
        "orderBy",
        "descending",
        "min",
        "max",
        "limit",
        "after");
    String pattern = request.getText("pattern");
    List<FieldCondition> where = parseConditions(request);
    ChildQuery query = parseChildQuery(request);
    ChildPage page = device.read(reader -> reader.queryNodes(pattern, where, query));
    ObjectNode reply = Json.createObject();
    ArrayNode nodes = reply.putArray("nodes");
    for (TreeNode node : page.nodes()) {
      NodeId parent = node.parent();
      nodes.add(
          NodeJson.formatHeader(node.id(), node.name(), node.validFrom(), 0)
              .put("parent", parent == null ? null : parent.toString())
              .<ObjectNode>set("fields", NodeJson.formatFields(node.fields(), false)));
    }
    return reply.put("next", page.next());
  }

  ObjectNode queryTotals(Arguments request) {
    request.allowKeys("command", "pattern", "where", "search", "searchFields", "groupBy", "sum");
    String pattern = request.getText("pattern");
    TotalsQuery query = parseTotalsQuery(request);
    ObjectNode reply = Json.createObject();
    ArrayNode groups = reply.putArray("groups");
    for (TotalsGroup group : device.read(reader -> reader.queryTotals(pattern, query))) {
      ObjectNode json = groups.addObject();
      ArrayNode key = json.putArray("key");
      group.key().forEach(value -> key.add(ValueJson.formatValue(value)));
      ObjectNode sums = json.put("count", group.count()).putObject("sums");
      group
          .sums()
          .forEach((name, sum) -> sums.set(name, ValueJson.formatValue(Values.ofDecimal(sum))));
      json.put("invalidCount", group.invalidCount());
    }
    return reply;
  }

  private static ChildQuery parseChildQuery(Arguments request) {
    ChildQuery query =
        ChildQuery.orderBy(request.getText("orderBy", ChildQuery.NODE_NAME))
            .search(request.getText("search", ""), parseSearchFields(request));
    query = request.getFlag("descending") ? query.descending() : query;
    query = request.hasKey("min") ? query.min(parseValue(request, "min")) : query;
    query = request.hasKey("max") ? query.max(parseValue(request, "max")) : query;
    query = request.hasValue("limit") ? query.limit(request.getCount("limit", 0)) : query;
    return request.hasValue("after") ? query.after(request.getText("after")) : query;
  }

  private static TotalsQuery parseTotalsQuery(Arguments request) {
    TotalsQuery query =
        TotalsQuery.COUNT.search(request.getText("search", ""), parseSearchFields(request));
    for (FieldCondition condition : parseConditions(request)) {
      query = query.where(condition);
    }
    for (JsonNode json : request.getOptionalList("groupBy")) {
      String description = "an entry of \"groupBy\"";
      if (json.isObject()) {
        Arguments entry = new Arguments(json, description);
        entry.allowKeys("field", "prefixLength");
        query =
            query.groupBy(
                entry.getText("field"), entry.getCount("prefixLength", Integer.MAX_VALUE));
      } else {
        query = query.groupBy(Arguments.toText(json, description));
      }
    }
    for (Map.Entry<String, JsonNode> sum : request.getOptionalMap("sum").entrySet()) {
      String description = "a field of sum \"" + sum.getKey() + "\"";
      query = query.sum(sum.getKey(), toTexts(streamItems(sum.getValue()), description));
    }
    return query;
  }

  private static String[] parseSearchFields(Arguments request) {
    return toTexts(
        request.getOptionalList("searchFields").stream(), "an entry of \"searchFields\"");
  }

  private static List<FieldCondition> parseConditions(Arguments request) {
    return request.getOptionalList("where").stream().map(QueryRequests::parseCondition).toList();
  }

  private static FieldCondition parseCondition(JsonNode json) {
    Arguments entry = new Arguments(json, "an entry of \"where\"");
    entry.allowKeys("field", "equals", "notEquals", "prefix", "min", "max");
    String field = entry.getText("field");
    List<String> operators =
        Stream.of("equals", "notEquals", "prefix", "min", "max").filter(entry::hasKey).toList();
    return switch (String.join(" ", operators)) {
      case "equals" -> FieldCondition.oneOf(field, parseValues(json.get("equals"), "equals"));
      case "notEquals" ->
          FieldCondition.noneOf(field, parseValues(json.get("notEquals"), "notEquals"));
      case "prefix" -> FieldCondition.startingWith(field, entry.getText("prefix"));
      case "min" -> FieldCondition.atLeast(field, parseValue(entry, "min"));
      case "max" -> FieldCondition.atMost(field, parseValue(entry, "max"));
      case "min max" ->
          FieldCondition.between(field, parseValue(entry, "min"), parseValue(entry, "max"));
      default ->
          throw Arguments.createMalformed(
              "the condition on field \""
                  + field
                  + "\" needs exactly one of equals, notEquals, prefix, or min and/or max");
    };
  }

  private static Value parseValue(Arguments arguments, String key) {
    return arguments.hasValue(key) ? toValue(arguments.getValue(key), key) : Values.ABSENT;
  }

  private static List<Value> parseValues(JsonNode json, String key) {
    return streamItems(json).map(item -> toValue(item, key)).toList();
  }

  private static Value toValue(JsonNode json, String key) {
    String description = "\"" + key + "\"";
    if (!json.isObject()) {
      return ValueJson.parseScalar(json, description);
    }
    Arguments reference = new Arguments(json, description);
    reference.allowKeys("ref", "pinned");
    return Values.ofLiveReference(NodeId.parse(reference.getText("ref")));
  }

  private static String[] toTexts(Stream<JsonNode> items, String description) {
    return items.map(item -> Arguments.toText(item, description)).toArray(String[]::new);
  }

  /** A single value stands for a list of one. */
  private static Stream<JsonNode> streamItems(JsonNode json) {
    return json.isArray() ? json.valueStream() : Stream.of(json);
  }
}
