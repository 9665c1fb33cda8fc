package io.nomadtree.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TreePaths;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.runtime.Failures;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the nodes of an export to the plan. They get new IDs, and references follow them. */
final class ExportReader {
  private static final Set<String> NODE_PROPERTIES =
      Set.of("id", "parent", "name", "placement", "fields");

  private final Planner planner;
  private final Report report;
  private final ServerClient server;
  private final Cache<NodeId, Boolean> existenceByNode =
      Caffeine.newBuilder().maximumSize(100_000).build();
  private boolean hasHeader;
  private boolean hasRoot;
  private long declaredNodeCount = -1;
  private @Nullable NodeKey lastKey;

  ExportReader(Planner planner, Report report, ServerClient server) {
    this.planner = planner;
    this.report = report;
    this.server = server;
  }

  /**
   * Returns whether the root of the export {@code file} is an ensured node with the last name of
   * {@code path}.
   */
  static boolean hasEnsuredRoot(Path file, String path) throws IOException {
    try (BufferedReader input = new BufferedReader(new InputReader(file, StandardCharsets.UTF_8))) {
      List<JsonNode> lines =
          input
              .lines()
              .filter(line -> !line.isBlank())
              .limit(2)
              .map(JsonLines::parseObject)
              .toList();
      return lines.size() == 2
          && NodeId.parse(getText(lines.getLast(), "id")).isEnsured()
          && getLastName(getText(lines.getFirst(), "path")).equals(getLastName(path));
    } catch (BadRowException | NomadtreeException | UncheckedIOException _) {
      // The method read reports it, with its line.
      return false;
    }
  }

  private static String getLastName(String path) {
    List<String> names = TreePaths.parse(path);
    return names.isEmpty() ? "" : NodeNames.normalize(names.getLast());
  }

  void read(Path file) throws IOException {
    JsonLines.read(file, StandardCharsets.UTF_8, this::readLine);
    if (declaredNodeCount != report.getRowCount()) {
      throw new IOException(
          "%s has %d nodes, but no trailer with that \"%s\"; the export is truncated or was edited"
              .formatted(file, report.getRowCount(), ExportFormat.COUNT_PROPERTY));
    }
  }

  /**
   * Keeps a reference that leaves the export, unless it is live and the cluster lacks its target.
   */
  Value resolveExternalReference(NodeContent.KeyReference reference) {
    NodeId target = NodeId.parse(reference.target().value());
    if (reference.pinned()) {
      return Values.ofPinnedReference(target, reference.pinnedTimestamp());
    }
    return existenceByNode.get(target, this::isLive)
        ? Values.ofLiveReference(target)
        : SkippedReferences.PLACEHOLDER;
  }

  private boolean isLive(NodeId node) {
    ReadRequest request = ReadRequest.newBuilder().setNode(node.toBytes()).setDepth(0).build();
    return server.readPage(request).getNodesCount() > 0;
  }

  private void readLine(String location, String text) {
    JsonNode line;
    try {
      line = JsonLines.parseObject(text);
    } catch (BadRowException e) {
      checkHeader(location, NullNode.getInstance());
      lastKey = null;
      report.rejectRow(location, Failures.describe(e));
      return;
    }
    if (!hasHeader) {
      checkHeader(location, line);
    } else if (line.has(ExportFormat.COUNT_PROPERTY)) {
      declaredNodeCount = line.path(ExportFormat.COUNT_PROPERTY).asLong(-1);
    } else if (line.size() == 1 && line.has(ExportFormat.MORE_FIELDS_PROPERTY)) {
      addMoreFields(location, line.get(ExportFormat.MORE_FIELDS_PROPERTY));
    } else {
      lastKey = null;
      report.processRow(location, () -> addNode(line));
    }
  }

  private void checkHeader(String location, JsonNode line) {
    if (!hasHeader && line.path(ExportFormat.VERSION_PROPERTY).asInt() != ExportFormat.VERSION) {
      throw new IllegalArgumentException(
          "%s: expected the header of an export, with \"%s\":%d; other files need --mapping"
              .formatted(location, ExportFormat.VERSION_PROPERTY, ExportFormat.VERSION));
    }
    hasHeader = true;
  }

  private void addNode(JsonNode line) {
    for (Map.Entry<String, JsonNode> property : line.properties()) {
      if (!NODE_PROPERTIES.contains(property.getKey())) {
        throw new BadRowException("unknown property " + BadRowException.quote(property.getKey()));
      }
    }
    NodeKey key = getKey(line, "id");
    if (planner.findNode(key) != null) {
      throw new BadRowException(key + " is already defined by an earlier row");
    }
    lastKey = key;
    NodeContent content = parseContent(line.path("fields"));
    if (!hasRoot && !line.has("parent")) {
      hasRoot = true;
      planner.defineKey(key, planner.getRoot());
      planner.setContent(planner.getRoot(), content);
      return;
    }
    PlannedNode parent = planner.getParent(getKey(line, "parent"));
    String name = getText(line, "name");
    TransactionFormat.checkNodeName(name);
    String placement = getText(line, "placement");
    planner.defineKey(
        key,
        placement.equals(ExportFormat.ENSURED)
            ? planner.ensureNode(parent, name, content)
            : planner.insertNode(parent, name, parsePlacement(placement), content));
  }

  /** Such a line cannot be skipped as a bad row, because its node would lack fields. */
  private void addMoreFields(String location, JsonNode fields) {
    PlannedNode node = lastKey == null ? null : planner.findNode(lastKey);
    if (node == null) {
      throw new IllegalArgumentException(
          "%s: \"%s\" follows no valid node"
              .formatted(location, ExportFormat.MORE_FIELDS_PROPERTY));
    }
    try {
      planner.setContent(node, parseContent(fields));
    } catch (BadRowException | NomadtreeException e) {
      throw new IllegalArgumentException(location + ": " + e.getMessage(), e);
    }
  }

  private static Placement parsePlacement(String text) {
    return Arrays.stream(Placement.values())
        .filter(placement -> placement.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() -> new BadRowException("unknown placement " + BadRowException.quote(text)));
  }

  private static NodeContent parseContent(JsonNode object) {
    if (!object.isObject()) {
      throw new BadRowException("\"fields\" is missing or is not an object");
    }
    List<Field> fields = new ArrayList<>();
    List<NodeContent.KeyReference> references = new ArrayList<>();
    for (Map.Entry<String, JsonNode> property : object.properties()) {
      String name = property.getKey();
      JsonNode value = property.getValue();
      if (value.isContainerNode()) {
        boolean isPinned = value.has("pinnedAt");
        long timestamp = isPinned ? Timestamps.parse(getText(value, "pinnedAt")) : 0;
        references.add(
            new NodeContent.KeyReference(name, getKey(value, "ref"), isPinned, timestamp));
      } else if (!value.isNull()) {
        fields.add(NodeContent.createField(name, parseScalar(value)));
      }
    }
    return new NodeContent(fields, references);
  }

  private static Value parseScalar(JsonNode value) {
    if (value.isNumber()) {
      return Value.newBuilder().setDecimal(Values.formatDecimal(value.decimalValue())).build();
    }
    return value.isBoolean() ? Values.ofBoolean(value.asBoolean()) : Values.ofText(value.asText());
  }

  private static NodeKey getKey(JsonNode object, String property) {
    return new NodeKey("node", NodeId.parse(getText(object, property)).toString());
  }

  private static String getText(JsonNode object, String property) {
    if (!object.path(property).isTextual()) {
      throw new BadRowException("\"" + property + "\" is missing or is not a string");
    }
    return object.path(property).asText();
  }
}
