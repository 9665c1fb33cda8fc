package io.nomadtree.server.index;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.QueryRequest;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.indexstore.IndexKeys;
import io.nomadtree.server.storage.KeyBuilder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/** The values that a query selects. */
record Condition(QueryRequest query) {
  private static final int MAX_VALUE_COUNT = 100;

  /** A page token holds the query, and has to fit in a URL. */
  private static final int MAX_QUERY_BYTES = 4096;

  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");

  /** The entry keys from {@code first} up to but excluding {@code end}. */
  @SuppressWarnings("ArrayRecordComponent")
  record KeyInterval(byte[] first, byte[] end) {}

  /** Throws unless the query has exactly one valid condition. */
  void checkFormat() {
    boolean isRange = query.hasMin() || query.hasMax();
    int conditionCount = (isEquality() ? 1 : 0) + (isRange ? 1 : 0) + (query.hasPrefix() ? 1 : 0);
    if (conditionCount != 1) {
      throw createMalformed("a query needs exactly one of equals, prefix, or min and max");
    }
    if (query.getEqualsCount() > MAX_VALUE_COUNT || query.getSerializedSize() > MAX_QUERY_BYTES) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the query has %d values in equals and %d bytes; the limits are %d and %d"
              .formatted(
                  query.getEqualsCount(),
                  query.getSerializedSize(),
                  MAX_VALUE_COUNT,
                  MAX_QUERY_BYTES));
    }
    query.getEqualsList().forEach(value -> checkValue("equals", value));
    if (isRange) {
      Value min = query.hasMin() ? query.getMin() : query.getMax();
      Value max = query.hasMax() ? query.getMax() : query.getMin();
      checkValue(query.hasMin() ? "min" : "max", min);
      checkValue("max", max);
      if (!Values.areComparable(min, max)) {
        throw createMalformed("min and max must both be numbers, or both be texts");
      }
    }
  }

  private static void checkValue(String name, Value value) {
    if (Values.isAbsent(value)) {
      throw createMalformed(name + " is null; an index has no entry for an absent field");
    }
    if (value.hasReference()) {
      NodeId.checkEncoding(value.getReference().getNode());
    }
    if (value.hasDecimal()
        && (value.getDecimal().length() > Limits.MAX_DECIMAL_LENGTH
            || !DECIMAL.matcher(value.getDecimal()).matches())) {
      throw createMalformed(
          "%s is \"%s\"; expected a decimal of up to %d characters in plain notation"
              .formatted(name, value.getDecimal(), Limits.MAX_DECIMAL_LENGTH));
    }
  }

  private static NomadtreeException createMalformed(String message) {
    return new NomadtreeException(ErrorCode.MALFORMED, message);
  }

  boolean isEquality() {
    return query.getEqualsCount() > 0;
  }

  boolean matches(Value value) {
    if (isEquality()) {
      return query.getEqualsList().stream().anyMatch(expected -> isEqual(value, expected));
    }
    if (query.hasPrefix()) {
      return value.hasText() && value.getTextBytes().startsWith(query.getPrefixBytes());
    }
    return Values.areComparable(value, query.hasMin() ? query.getMin() : query.getMax())
        && (!query.hasMin() || Values.compare(value, query.getMin()) >= 0)
        && (!query.hasMax() || Values.compare(value, query.getMax()) <= 0);
  }

  private static boolean isEqual(Value value, Value expected) {
    return expected.hasReference()
        ? value.getReference().getNode().equals(expected.getReference().getNode())
        : Values.areEqual(value, expected);
  }

  /** Returns intervals that contain the entries of all matching values, ordered by their start. */
  List<KeyInterval> listIntervals(int fieldId) {
    if (isEquality()) {
      return query.getEqualsList().stream()
          .map(value -> createInterval(createPrefix(fieldId, value)))
          .sorted(Comparator.comparing(KeyInterval::first, Arrays::compareUnsigned))
          .toList();
    }
    if (query.hasPrefix()) {
      ByteString prefix = query.getPrefixBytes();
      return List.of(
          createInterval(
              IndexKeys.addTextPrefix(IndexKeys.startEntryKey(fieldId), prefix).build()));
    }
    Value.KindCase kind = (query.hasMin() ? query.getMin() : query.getMax()).getKindCase();
    return List.of(
        new KeyInterval(
            query.hasMin()
                ? createPrefix(fieldId, query.getMin())
                : IndexKeys.createFirstKey(fieldId, kind),
            query.hasMax()
                ? createInterval(createPrefix(fieldId, query.getMax())).end
                : IndexKeys.createEndKey(fieldId, kind)));
  }

  private static byte[] createPrefix(int fieldId, Value value) {
    return IndexKeys.addValue(IndexKeys.startEntryKey(fieldId), value).build();
  }

  /** No entry continues a prefix with more bytes of 255 than a node ID has. */
  private static KeyInterval createInterval(byte[] prefix) {
    byte[] suffix = new byte[NodeId.BYTE_COUNT + 1];
    Arrays.fill(suffix, (byte) 0xff);
    return new KeyInterval(prefix, new KeyBuilder(prefix).addBytes(suffix).build());
  }
}
