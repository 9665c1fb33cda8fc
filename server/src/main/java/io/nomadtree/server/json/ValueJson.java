package io.nomadtree.server.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The JSON of values, IDs and timestamps. What is absent becomes null. */
public final class ValueJson {
  private ValueJson() {}

  public static JsonNode formatValue(Value value) {
    return formatValue(value, ValueJson::formatReference);
  }

  /**
   * As {@link #formatValue(Value)}, but a reference takes the form of {@code referenceFormatter}.
   */
  public static JsonNode formatValue(
      Value value, Function<Reference, JsonNode> referenceFormatter) {
    return switch (value.getKindCase()) {
      case TEXT -> TextNode.valueOf(value.getText());
      case BOOLEAN -> BooleanNode.valueOf(value.getBoolean());
      case DECIMAL -> DecimalNode.valueOf(Values.toNumber(value));
      case REFERENCE -> referenceFormatter.apply(value.getReference());
      case KIND_NOT_SET -> NullNode.getInstance();
    };
  }

  /** As {@link #formatValue(Value)}, with the timestamp of a pinned reference. */
  public static JsonNode formatDetailedValue(Value value) {
    Reference reference = value.getReference();
    return reference.getPinned()
        ? formatReference(reference)
            .put("pinnedTimestamp", formatTimestamp(reference.getPinnedTimestamp()))
        : formatValue(value);
  }

  /** Parses a string, number, boolean or null. */
  public static Value parseScalar(JsonNode value, String description) {
    Arguments.checkType(
        value, description, JsonNode::isValueNode, "a string, number, boolean or null");
    return switch (value.getNodeType()) {
      case STRING -> Values.ofText(value.textValue());
      case NUMBER ->
          Value.newBuilder().setDecimal(Values.formatDecimal(value.decimalValue())).build();
      case BOOLEAN -> Values.ofBoolean(value.booleanValue());
      default -> Values.ABSENT;
    };
  }

  public static ObjectNode formatReference(Reference reference) {
    return Json.createObject()
        .put("ref", formatNode(reference.getNode()))
        .put("pinned", reference.getPinned());
  }

  /** An invalid transaction from the server can hold an ID of any length. */
  public static @Nullable String formatNode(ByteString node) {
    return node.size() == NodeId.BYTE_COUNT ? NodeId.of(node).toString() : null;
  }

  public static @Nullable String formatTimestamp(long timestamp) {
    return timestamp == 0 ? null : Timestamps.format(timestamp);
  }

  public static @Nullable String formatOptional(String text) {
    return text.isEmpty() ? null : text;
  }
}
