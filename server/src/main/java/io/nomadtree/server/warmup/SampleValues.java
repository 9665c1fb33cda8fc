package io.nomadtree.server.warmup;

import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The random values of the samples. */
final class SampleValues {
  private SampleValues() {}

  static Field createField(String name, Value value) {
    return Field.newBuilder().setName(name).setValue(value).build();
  }

  static Value createInteger(long value) {
    return Values.ofDecimal(BigDecimal.valueOf(value));
  }

  static Value createAmount() {
    return Values.ofDecimal(BigDecimal.valueOf(1 + nextInt(50_000), nextInt(10) == 0 ? 0 : 2));
  }

  static Value createText() {
    return Values.ofText((nextInt(50) == 0 ? "é " : "") + createKey().repeat(1 + nextInt(10)));
  }

  static Value createDate() {
    return Values.ofText("2027-01-" + (10 + nextInt(20)));
  }

  static String createKey() {
    return Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  static <T> T pickElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }

  /** Picks the first elements more often. */
  static int pickSkewedIndex(int bound) {
    return (int) Math.pow(bound + 1, ThreadLocalRandom.current().nextDouble()) - 1;
  }

  static int nextInt(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }
}
