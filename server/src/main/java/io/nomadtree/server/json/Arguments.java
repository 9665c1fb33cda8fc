package io.nomadtree.server.json;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.codec.Surrogates;
import io.nomadtree.protocol.ErrorCode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * Typed access to one JSON object of a request. An optional key may be absent or null. Every error
 * is {@code MALFORMED} and names the key.
 */
public final class Arguments {
  private static final String LATEST = "latest";
  private static final int MAX_QUOTED_LENGTH = 80;

  private final JsonNode object;

  public Arguments(JsonNode object, String description) {
    this.object = checkType(object, description, JsonNode::isObject, "an object");
  }

  /** Rejects any other key, because ignoring a misspelled bound or guard would lose data. */
  public void allowKeys(String... keys) {
    List<String> allowedKeys = List.of(keys);
    for (Map.Entry<String, JsonNode> entry : object.properties()) {
      if (!allowedKeys.contains(entry.getKey())) {
        throw createMalformed(
            "unknown key \"%s\"; expected one of %s".formatted(entry.getKey(), allowedKeys));
      }
    }
  }

  public boolean hasKey(String key) {
    return object.has(key);
  }

  public boolean hasValue(String key) {
    return object.hasNonNull(key);
  }

  /** Returns a required value, which may be JSON null. */
  public JsonNode getValue(String key) {
    JsonNode value = object.get(key);
    if (value == null) {
      throw createMalformed("key \"%s\" is missing".formatted(key));
    }
    return value;
  }

  public String getText(String key) {
    return toText(getValue(key), quote(key));
  }

  public String getText(String key, String defaultText) {
    return hasValue(key) ? getText(key) : defaultText;
  }

  public BigDecimal getNumber(String key) {
    return checkType(getValue(key), quote(key), JsonNode::isNumber, "a number").decimalValue();
  }

  /**
   * Parses a timestamp or an ISO 8601 instant. The result is empty for "latest" or no value.
   *
   * @param instantResolver returns the timestamp of a Unix time in milliseconds
   */
  public OptionalLong findTimestamp(String key, LongUnaryOperator instantResolver) {
    OptionalLong unixMillis = findUnixMillis(key);
    if (unixMillis.isPresent()) {
      return OptionalLong.of(instantResolver.applyAsLong(unixMillis.getAsLong()));
    }
    return isLatest(key) ? OptionalLong.empty() : OptionalLong.of(getTimestamp(key));
  }

  /** Returns the epoch of the request's timestamps, or 0 if the key {@code epoch} is absent. */
  public int getEpoch() {
    String text = getText("epoch", "0");
    try {
      return Integer.parseUnsignedInt(text);
    } catch (NumberFormatException e) {
      throw createMalformed("\"epoch\" is \"%s\"; expected the epoch of a reply".formatted(text));
    }
  }

  /** Returns whether the value is "latest" or absent. */
  public boolean isLatest(String key) {
    return getText(key, LATEST).equals(LATEST);
  }

  long getTimestamp(String key) {
    return Timestamps.parse(getText(key));
  }

  /** Parses an ISO 8601 instant. The result is empty for a timestamp, "latest" or no value. */
  OptionalLong findUnixMillis(String key) {
    String text = getText(key, LATEST);
    try {
      return text.equals(LATEST) || text.chars().allMatch(HexFormat::isHexDigit)
          ? OptionalLong.empty()
          : OptionalLong.of(Instant.parse(text).toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw createMalformed(
          "%s is \"%s\"; expected a timestamp, or an instant such as 2027-01-07T08:00:00Z"
              .formatted(quote(key), text));
    }
  }

  public int getCount(String key, int defaultCount) {
    return hasValue(key) ? toCount(getValue(key), quote(key)) : defaultCount;
  }

  /** Returns the page size under the key {@code limit}. */
  public int getLimit(int defaultCount, int maxCount) {
    int count = getCount("limit", defaultCount);
    if (count < 1 || count > maxCount) {
      throw createMalformed("\"limit\" is %d; expected 1 to %d".formatted(count, maxCount));
    }
    return count;
  }

  /** Returns the same text for objects that differ only in white space and the order of keys. */
  public String formatCanonical() {
    return Json.formatCanonical(object);
  }

  /** Returns false if the key is absent. */
  public boolean getFlag(String key) {
    return hasValue(key)
        && checkType(getValue(key), quote(key), JsonNode::isBoolean, "true or false")
            .booleanValue();
  }

  public List<JsonNode> getList(String key) {
    return checkType(getValue(key), quote(key), JsonNode::isArray, "an array")
        .valueStream()
        .toList();
  }

  public List<JsonNode> getOptionalList(String key) {
    return hasValue(key) ? getList(key) : List.of();
  }

  public Map<String, JsonNode> getOptionalMap(String key) {
    Map<String, JsonNode> entries = new LinkedHashMap<>();
    if (hasValue(key)) {
      checkType(getValue(key), quote(key), JsonNode::isObject, "an object")
          .forEachEntry(entries::put);
    }
    return entries;
  }

  public static String toText(JsonNode value, String description) {
    String text = checkType(value, description, JsonNode::isTextual, "a string").textValue();
    Surrogates.checkText(description, text);
    return text;
  }

  public static int toCount(JsonNode value, String description) {
    Predicate<JsonNode> isCount =
        number -> number.isIntegralNumber() && number.canConvertToInt() && number.intValue() >= 0;
    return checkType(value, description, isCount, "an integer from 0 to " + Integer.MAX_VALUE)
        .intValue();
  }

  public static JsonNode checkType(
      JsonNode value, String description, Predicate<JsonNode> isValid, String expected) {
    if (isValid.test(value)) {
      return value;
    }
    String actual =
        value.isValueNode() && value.asText().length() <= MAX_QUOTED_LENGTH
            ? value.toString()
            : "of type " + value.getNodeType().name().toLowerCase(Locale.ROOT);
    throw createMalformed("%s is %s; expected %s".formatted(description, actual, expected));
  }

  public static NomadtreeException createMalformed(String message) {
    return new NomadtreeException(ErrorCode.MALFORMED, message);
  }

  private static String quote(String key) {
    return '"' + key + '"';
  }
}
