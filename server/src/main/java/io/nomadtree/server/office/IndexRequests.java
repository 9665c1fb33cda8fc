package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.core.rules.PathPatterns;
import io.nomadtree.protocol.QueryRequest;
import io.nomadtree.protocol.QueryResponse;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.index.Catalogs;
import io.nomadtree.server.index.IndexQuery;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.NodeJson;
import io.nomadtree.server.proto.IndexCatalog;
import io.nomadtree.server.proto.IndexDefinition;
import io.nomadtree.server.proto.ShardIndexes;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of docs/office/indexes.md. */
final class IndexRequests {
  private static final Pattern INDEX_NAME = Pattern.compile("[A-Za-z0-9_.-]{1,64}");
  private static final int MAX_LIST_SIZE = 16;
  private static final int MAX_DEFINITION_BYTES = 8192;
  private static final int DEFAULT_MATCH_COUNT = 100;
  private static final int MAX_MATCH_COUNT = 1000;

  /** A query string has no types, so a value stands for each that it can be read as. */
  private enum ValueType {
    NUMBER,
    TEXT,
    BOOLEAN,
    REFERENCE;

    @Nullable Value parseValue(String text) {
      try {
        return switch (this) {
          case NUMBER ->
              text.length() > Limits.MAX_DECIMAL_LENGTH ? null : parseDecimal(new BigDecimal(text));
          case TEXT -> Values.ofText(text);
          case BOOLEAN ->
              text.equals("true") || text.equals("false")
                  ? Values.ofBoolean(text.equals("true"))
                  : null;
          case REFERENCE -> Values.ofLiveReference(NodeId.parse(text));
        };
      } catch (NumberFormatException | NomadtreeException _) {
        return null;
      }
    }

    private static @Nullable Value parseDecimal(BigDecimal number) {
      String plain = Values.formatDecimal(number);
      return plain.length() > Limits.MAX_DECIMAL_LENGTH ? null : Values.ofDecimal(number);
    }
  }

  private IndexRequests() {}

  static ObjectNode listIndexes(ClusterAccess cluster) {
    cluster.checkSupportOrAdministrator();
    Catalogs catalogs = openCatalogs(cluster);
    IndexCatalog catalog = ClusterAccess.await(catalogs.readCatalog());
    List<ShardIndexes> shards = ClusterAccess.await(catalogs.readShardStates());
    ObjectNode reply = formatVersion(catalog).put("shardCount", shards.size());
    ArrayNode indexes = reply.putArray("indexes");
    for (IndexDefinition index : catalog.getIndexesList()) {
      ObjectNode json = indexes.addObject().put("name", index.getName());
      index.getPathsList().forEach(json.putArray("paths")::add);
      json.put("field", index.getField());
      index.getRolesList().forEach(json.putArray("roles")::add);
      index.getExposedFieldsList().forEach(json.putArray("expose")::add);
      int buildingCount = Catalogs.countBuildingShards(catalog, index, shards);
      json.put("state", buildingCount == 0 ? "ready" : "building")
          .put("readyShardCount", shards.size() - buildingCount);
    }
    return reply;
  }

  static ObjectNode createIndex(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    IndexDefinition index =
        IndexDefinition.newBuilder()
            .setName(parseName(request))
            .addAllPaths(parseTexts(request, "paths"))
            .setField(request.getText("field"))
            .addAllRoles(parseTexts(request, "roles"))
            .addAllExposedFields(parseTexts(request, "expose"))
            .build();
    if (index.getPathsCount() == 0) {
      throw Arguments.createMalformed("\"paths\" is empty; expected a pattern such as /accounts/*");
    }
    if (index.getExposedFieldsCount() > 0 && index.getRolesCount() == 0) {
      throw Arguments.createMalformed("\"expose\" needs the \"roles\" that may see those fields");
    }
    if (index.getSerializedSize() > MAX_DEFINITION_BYTES) {
      throw Arguments.createMalformed(
          "the index has %d bytes; the limit is %d"
              .formatted(index.getSerializedSize(), MAX_DEFINITION_BYTES));
    }
    index.getPathsList().forEach(PathPatterns::parse);
    TransactionFormat.checkFieldName(index.getField());
    index.getExposedFieldsList().forEach(TransactionFormat::checkFieldName);
    return formatVersion(
        ClusterAccess.await(
            openCatalogs(cluster)
                .createIndex(index, request.getFlag("replace"), parseVersion(request))));
  }

  static ObjectNode dropIndex(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    return formatVersion(
        ClusterAccess.await(
            openCatalogs(cluster).dropIndex(parseName(request), parseVersion(request))));
  }

  static ObjectNode queryIndex(ClusterAccess cluster, Arguments request) {
    QueryRequest.Builder query =
        QueryRequest.newBuilder()
            .setMaxMatchCount(request.getLimit(DEFAULT_MATCH_COUNT, MAX_MATCH_COUNT));
    if (request.hasValue("pageToken")) {
      query.setPageToken(NodeJson.parsePageToken(request.getText("pageToken")));
    } else {
      query
          .setIndex(request.getText("index"))
          .setPath(request.getText("path", ""))
          .setEpoch(request.getEpoch());
      parseCondition(request, query);
      cluster.findTimestamp(request, "at").ifPresent(query::setTimestamp);
    }
    QueryResponse page =
        ClusterAccess.await(
            IndexQuery.readPage(cluster.reads(), cluster.principal(), query.build()));
    cluster.reserveReplyMemory(page.getSerializedSize(), 0);
    return NodeJson.formatMatches(page);
  }

  private static void parseCondition(Arguments request, QueryRequest.Builder query) {
    List<ValueType> types = parseTypes(request);
    if (request.hasValue("equals")) {
      String text = request.getText("equals");
      types.stream()
          .flatMap(type -> Stream.ofNullable(type.parseValue(text)))
          .forEach(query::addEquals);
      if (query.getEqualsCount() == 0) {
        throw createWrongType(request, "\"equals\"");
      }
    }
    if (request.hasValue("prefix")) {
      query.setPrefix(request.getText("prefix"));
    }
    if (!request.hasValue("min") && !request.hasValue("max")) {
      return;
    }
    for (ValueType type : types) {
      Value min = request.hasValue("min") ? type.parseValue(request.getText("min")) : Values.ABSENT;
      Value max = request.hasValue("max") ? type.parseValue(request.getText("max")) : Values.ABSENT;
      if (min != null && max != null) {
        if (request.hasValue("min")) {
          query.setMin(min);
        }
        if (request.hasValue("max")) {
          query.setMax(max);
        }
        return;
      }
    }
    throw createWrongType(request, "\"min\" or \"max\"");
  }

  private static NomadtreeException createWrongType(Arguments request, String description) {
    return Arguments.createMalformed(description + " is not a " + request.getText("type"));
  }

  private static List<ValueType> parseTypes(Arguments request) {
    String name = request.getText("type", "");
    List<ValueType> types =
        Arrays.stream(ValueType.values())
            .filter(type -> name.isEmpty() || type.name().toLowerCase(Locale.ROOT).equals(name))
            .toList();
    if (types.isEmpty()) {
      throw Arguments.createMalformed(
          "\"type\" is \"%s\"; expected text, number, boolean or reference".formatted(name));
    }
    return types;
  }

  private static String parseName(Arguments request) {
    String name = request.getText("name");
    if (!INDEX_NAME.matcher(name).matches()) {
      throw Arguments.createMalformed(
          "\"name\" is \"%s\"; expected 1 to 64 letters, digits, '_', '.' or '-'".formatted(name));
    }
    return name;
  }

  private static List<String> parseTexts(Arguments request, String key) {
    List<JsonNode> items = request.getOptionalList(key);
    if (items.size() > MAX_LIST_SIZE) {
      throw Arguments.createMalformed(
          "\"%s\" has %d items; the limit is %d".formatted(key, items.size(), MAX_LIST_SIZE));
    }
    return items.stream()
        .map(item -> Arguments.toText(item, "an item of \"" + key + '"'))
        .distinct()
        .toList();
  }

  private static OptionalInt parseVersion(Arguments request) {
    return request.hasValue("version")
        ? OptionalInt.of(request.getCount("version", 0))
        : OptionalInt.empty();
  }

  private static ObjectNode formatVersion(IndexCatalog catalog) {
    return Json.createObject().put("version", catalog.getVersion());
  }

  private static Catalogs openCatalogs(ClusterAccess cluster) {
    return new Catalogs(cluster.reads().router(), cluster.principal().subject());
  }
}
