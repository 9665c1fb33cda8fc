package io.nomadtree.server.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.ExpectChildren;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Translates operations in the JSON of docs/reference/device.md to their wire form. Pinned
 * references get no timestamp, because the base is known only when the transaction is complete. Not
 * thread-safe.
 */
public final class OperationParser {
  private final OperationSink sink;
  private final Map<String, NodeId> labels;

  /** {@code labels} receives the node of each {@code as}. */
  public OperationParser(OperationSink sink, Map<String, NodeId> labels) {
    this.sink = sink;
    this.labels = labels;
  }

  /** Parses {@code {"label", "businessKey"}} under the optional key {@code metadata}. */
  public static Metadata parseMetadata(Arguments request) {
    if (!request.hasValue("metadata")) {
      return Metadata.getDefaultInstance();
    }
    Arguments metadata = new Arguments(request.getValue("metadata"), "\"metadata\"");
    metadata.allowKeys("label", "businessKey");
    return Metadata.newBuilder()
        .setLabel(metadata.getText("label", ""))
        .setBusinessKey(metadata.getText("businessKey", ""))
        .build();
  }

  public void appendOperations(List<JsonNode> operations) {
    for (int index = 0; index < operations.size(); index++) {
      try {
        appendOperation(new Arguments(operations.get(index), "the operation"));
      } catch (NomadtreeException e) {
        throw new NomadtreeException(
            e.getCode(), "operation %d: %s".formatted(index, e.getMessage()), e);
      }
    }
  }

  private void appendOperation(Arguments json) {
    if (json.getText("op").equals("attach")) {
      sink.appendAttachment(NodeId.of(getNode(json, "node")), json.getText("field"), json);
      return;
    }
    NodeId createdNode = sink.appendOperation(parseOperation(json).build());
    if (createdNode != null
        && json.hasValue("as")
        && labels.putIfAbsent(json.getText("as"), createdNode) != null) {
      throw Arguments.createMalformed("label \"" + json.getText("as") + "\" is used twice");
    }
  }

  private Operation.Builder parseOperation(Arguments json) {
    Operation.Builder operation = Operation.newBuilder();
    String kind = json.getText("op");
    return switch (kind) {
      case "insert" -> operation.setInsert(parseInsert(json));
      case "ensure" -> {
        json.allowKeys("op", "parent", "name", "as");
        ByteString parent = getNode(json, "parent");
        String name = sink.selectChildName(NodeId.of(parent), json.getText("name"));
        yield operation.setEnsure(Ensure.newBuilder().setParent(parent).setName(name));
      }
      case "set" -> operation.setSet(parseSet(json));
      case "repoint" -> {
        json.allowKeys("op", "node", "field", "target", "pinned");
        yield operation.setRepoint(parseField(json).setValue(parseReference(json, "target")));
      }
      case "move" -> {
        json.allowKeys("op", "node", "parent");
        yield operation.setMove(
            Move.newBuilder().setNode(getNode(json, "node")).setParent(getNode(json, "parent")));
      }
      case "rename" -> {
        json.allowKeys("op", "node", "name");
        String name =
            json.getValue("name").isNull() ? "" : NodeNames.normalize(json.getText("name"));
        yield operation.setRename(Rename.newBuilder().setNode(getNode(json, "node")).setName(name));
      }
      case "add" -> operation.setAdd(parseAdd(json));
      case "max" -> operation.setMax(parseExtremum(json));
      case "min" -> operation.setMin(parseExtremum(json));
      case "expect" -> operation.setExpect(parseExpect(json));
      case "expectChildren" -> {
        json.allowKeys("op", "node");
        yield operation.setExpectChildren(
            ExpectChildren.newBuilder().setNode(getNode(json, "node")));
      }
      case "delete" -> {
        json.allowKeys("op", "node");
        yield operation.setDelete(Delete.newBuilder().setNode(getNode(json, "node")));
      }
      case "merge" -> {
        json.allowKeys("op", "node", "into", "withChildren");
        yield operation.setMerge(
            Merge.newBuilder()
                .setNode(getNode(json, "node"))
                .setInto(getNode(json, "into"))
                .setWithChildren(json.getFlag("withChildren")));
      }
      default ->
          throw Arguments.createMalformed(
              "unknown op \""
                  + kind
                  + "\"; expected insert, ensure, set, attach, repoint, move, rename, add, max, min, expect, expectChildren, delete or merge");
    };
  }

  private Insert.Builder parseInsert(Arguments json) {
    json.allowKeys("op", "parent", "name", "fields", "placement", "as");
    Insert.Builder insert = Insert.newBuilder();
    new TreeMap<>(json.getOptionalMap("fields"))
        .forEach(
            (name, field) -> {
              Value value = parseValue(field, "field \"" + name + "\"");
              if (!Values.isAbsent(value)) {
                insert.addFields(Field.newBuilder().setName(name).setValue(value));
              }
            });
    String placementName = json.getText("placement", "inherit");
    Placement placement =
        switch (placementName) {
          case "inherit" -> Placement.INHERIT;
          case "near" -> Placement.NEAR;
          case "regional" -> Placement.REGIONAL;
          case "spread" -> Placement.SPREAD;
          default ->
              throw Arguments.createMalformed(
                  "unknown placement \""
                      + placementName
                      + "\"; expected inherit, near, regional or spread");
        };
    insert.setParent(getNode(json, "parent"));
    insert.setName(sink.selectChildName(NodeId.of(insert.getParent()), json.getText("name", "")));
    long parentKey = NodeId.of(insert.getParent()).placementKey();
    return placement == Placement.INHERIT
        ? insert
        : insert.setPlacementKey(placement.createKey(parentKey, sink.nextRandomLong()));
  }

  private Add.Builder parseAdd(Arguments json) {
    json.allowKeys("op", "node", "field", "delta", "min", "max", "otherwise");
    return Add.newBuilder()
        .setNode(getNode(json, "node"))
        .setField(json.getText("field"))
        .setDelta(Values.formatDecimal(json.getNumber("delta")))
        .setMin(json.hasValue("min") ? Values.formatDecimal(json.getNumber("min")) : "")
        .setMax(json.hasValue("max") ? Values.formatDecimal(json.getNumber("max")) : "")
        .addAllOtherwise(parseOtherwise(json));
  }

  private SetField parseExtremum(Arguments json) {
    SetField set = parseSet(json);
    if (Values.isAbsent(set.getValue())) {
      throw Arguments.createMalformed("\"value\" is null; expected a number or a string");
    }
    return set;
  }

  private Expect.Builder parseExpect(Arguments json) {
    json.allowKeys("op", "node", "field", "equals", "min", "max", "otherwise");
    Expect.Builder expect =
        Expect.newBuilder().setNode(getNode(json, "node")).setField(json.getText("field"));
    if (json.hasValue("min")) {
      expect.setMin(getValue(json, "min"));
    }
    if (json.hasValue("max")) {
      expect.setMax(getValue(json, "max"));
    }
    if (json.hasKey("equals")) {
      if (expect.hasMin() || expect.hasMax()) {
        throw Arguments.createMalformed("\"equals\" excludes \"min\" and \"max\"");
      }
      expect.setEquals(getValue(json, "equals"));
      if (expect.getEquals().getReference().getPinned()) {
        Arguments reference = new Arguments(json.getValue("equals"), "equals");
        String key = "pinnedTimestamp";
        expect
            .getEqualsBuilder()
            .getReferenceBuilder()
            .setPinnedTimestamp(reference.hasValue(key) ? reference.getTimestamp(key) : 0)
            .setIsObserved(reference.hasKey(key));
      }
    }
    return expect.addAllOtherwise(parseOtherwise(json));
  }

  private List<SetField> parseOtherwise(Arguments json) {
    return json.getOptionalList("otherwise").stream().map(this::parseFallback).toList();
  }

  private SetField parseFallback(JsonNode entry) {
    Arguments json = new Arguments(entry, "an entry of \"otherwise\"");
    String kind = json.getText("op");
    if (!kind.equals("set")) {
      throw Arguments.createMalformed("\"otherwise\" has op \"" + kind + "\"; expected set");
    }
    return parseSet(json);
  }

  private SetField parseSet(Arguments json) {
    json.allowKeys("op", "node", "field", "value");
    return parseField(json).setValue(getValue(json, "value")).build();
  }

  private SetField.Builder parseField(Arguments json) {
    return SetField.newBuilder().setNode(getNode(json, "node")).setField(json.getText("field"));
  }

  private Value getValue(Arguments json, String key) {
    return parseValue(json.getValue(key), '"' + key + '"');
  }

  private Value parseValue(JsonNode value, String description) {
    Arguments.checkType(
        value,
        description,
        json -> json.isValueNode() || json.has("ref"),
        "a string, number, boolean, null or {\"ref\":NODE}");
    return switch (value.getNodeType()) {
      case STRING -> Values.ofText(value.textValue());
      case NUMBER ->
          Value.newBuilder().setDecimal(Values.formatDecimal(value.decimalValue())).build();
      case BOOLEAN -> Values.ofBoolean(value.booleanValue());
      case OBJECT -> {
        Arguments reference = new Arguments(value, description);
        reference.allowKeys("ref", "pinned", "pinnedTimestamp");
        yield parseReference(reference, "ref");
      }
      default -> Values.ABSENT;
    };
  }

  private Value parseReference(Arguments json, String targetKey) {
    NodeId target = NodeId.of(getNode(json, targetKey));
    return json.getFlag("pinned")
        ? Values.ofPinnedReference(target, 0)
        : Values.ofLiveReference(target);
  }

  private ByteString getNode(Arguments json, String key) {
    String node = json.getText(key);
    if (!node.startsWith("$")) {
      return (node.startsWith("/") ? sink.resolvePath(node) : NodeId.parse(node)).toBytes();
    }
    NodeId labelled = labels.get(node.substring(1));
    if (labelled == null) {
      throw Arguments.createMalformed("no earlier operation has the label \"" + node + "\"");
    }
    return labelled.toBytes();
  }
}
