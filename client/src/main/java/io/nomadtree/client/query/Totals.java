package io.nomadtree.client.query;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The groups of a {@link TotalsQuery}. Decimals are exact, so a removal subtracts. */
final class Totals
    implements Accumulator<List<Totals.Subtotal>>, Accumulator.Codec<List<Totals.Subtotal>> {
  static final class Subtotal {
    final List<Value> key;
    final BigDecimal[] sums;
    int count;
    int invalidCount;

    Subtotal(List<Value> key, int sumCount) {
      this.key = key;
      sums = new BigDecimal[sumCount];
      Arrays.fill(sums, BigDecimal.ZERO);
    }
  }

  private final TotalsQuery query;
  private final Map<List<Value>, Subtotal> totals = new HashMap<>();

  /** By {@link #toOrderKey}. */
  private final Map<String, TotalsGroup> groups = new TreeMap<>();

  private final Map<List<Value>, Subtotal> changedTotals = new HashMap<>();
  private @Nullable List<TotalsGroup> result;

  Totals(TotalsQuery query) {
    this.query = query;
    if (query.groupFields.isEmpty()) {
      getChangedTotal(List.of());
    }
  }

  List<TotalsGroup> listGroups() {
    if (result == null) {
      result = Collections.unmodifiableList(new ArrayList<>(groups.values()));
    }
    return result;
  }

  @Override
  public List<Subtotal> addMatches(List<Match> matches) {
    Map<List<Value>, Subtotal> subtotals = new HashMap<>();
    for (Match match : matches) {
      if (containsWords(match.row())) {
        addRow(
            subtotals.computeIfAbsent(
                createKey(match.row()),
                key -> new Subtotal(getChangedTotal(key).key, query.sums.size())),
            match.row());
      }
    }
    List<Subtotal> added = List.copyOf(subtotals.values());
    addSubtotals(added, 1);
    return added;
  }

  @Override
  public void removeBlock(List<Subtotal> block) {
    addSubtotals(block, -1);
  }

  @Override
  public Codec<List<Subtotal>> findCodec() {
    return this;
  }

  @Override
  public StoredBlock encodeBlock(List<Subtotal> block) {
    StoredBlock.Builder stored = StoredBlock.newBuilder();
    for (Subtotal subtotal : block) {
      StoredSubtotal.Builder each =
          StoredSubtotal.newBuilder()
              .addAllKey(subtotal.key)
              .setCount(subtotal.count)
              .setInvalidCount(subtotal.invalidCount);
      for (BigDecimal sum : subtotal.sums) {
        each.addSums(sum.toString());
      }
      stored.addSubtotals(each);
    }
    return stored.build();
  }

  @Override
  public List<Subtotal> decodeBlock(StoredBlock stored) {
    List<Subtotal> block = new ArrayList<>();
    for (StoredSubtotal each : stored.getSubtotalsList()) {
      Subtotal subtotal = new Subtotal(List.copyOf(each.getKeyList()), each.getSumsCount());
      subtotal.count = each.getCount();
      subtotal.invalidCount = each.getInvalidCount();
      Arrays.setAll(subtotal.sums, index -> new BigDecimal(each.getSums(index)));
      block.add(subtotal);
    }
    return block;
  }

  @Override
  public StoredBlock encodeResult() {
    return encodeBlock(new ArrayList<>(totals.values()));
  }

  @Override
  public void restoreResult(StoredBlock stored) {
    addSubtotals(decodeBlock(stored), 1);
  }

  @Override
  public void finishUpdate() {
    for (Subtotal total : changedTotals.values()) {
      result = null;
      if (total.count == 0 && !total.key.isEmpty()) {
        totals.remove(total.key);
        groups.remove(toOrderKey(total.key));
      } else {
        groups.put(toOrderKey(total.key), toGroup(total));
      }
    }
    changedTotals.clear();
  }

  private boolean containsWords(List<Value> row) {
    if (query.words.isEmpty()) {
      return true;
    }
    int end = row.size() - query.conditions.size();
    String text = SortKeys.joinSearchTexts(row.subList(end - query.searchFields.size(), end));
    return query.words.stream().allMatch(text::contains);
  }

  private List<Value> createKey(List<Value> row) {
    Value[] key = new Value[query.groupFields.size()];
    for (int i = 0; i < key.length; i++) {
      key[i] = toGroupValue(row.get(i), query.groupFields.get(i).prefixLength());
    }
    return List.of(key);
  }

  private void addRow(Subtotal subtotal, List<Value> row) {
    int column = query.groupFields.size();
    boolean isInvalid = false;
    for (int i = 0; i < subtotal.sums.length; i++) {
      BigDecimal product = BigDecimal.ONE;
      for (int end = column + query.sums.get(i).factors().size(); column < end; column++) {
        Value factor = row.get(column);
        isInvalid |= !factor.hasDecimal() && !Values.isAbsent(factor);
        product = product.multiply(factor.hasDecimal() ? Values.toNumber(factor) : BigDecimal.ZERO);
      }
      subtotal.sums[i] = subtotal.sums[i].add(product);
    }
    subtotal.count++;
    subtotal.invalidCount += isInvalid ? 1 : 0;
  }

  private void addSubtotals(List<Subtotal> subtotals, int sign) {
    for (Subtotal subtotal : subtotals) {
      Subtotal total = getChangedTotal(subtotal.key);
      total.count += sign * subtotal.count;
      total.invalidCount += sign * subtotal.invalidCount;
      for (int i = 0; i < total.sums.length; i++) {
        total.sums[i] = total.sums[i].add(sign > 0 ? subtotal.sums[i] : subtotal.sums[i].negate());
      }
    }
  }

  private Subtotal getChangedTotal(List<Value> key) {
    Subtotal total = totals.computeIfAbsent(key, absent -> new Subtotal(key, query.sums.size()));
    changedTotals.put(total.key, total);
    return total;
  }

  private TotalsGroup toGroup(Subtotal total) {
    Map<String, BigDecimal> sums = new LinkedHashMap<>();
    for (int i = 0; i < total.sums.length; i++) {
      sums.put(query.sums.get(i).name(), stripFractionZeros(total.sums[i]));
    }
    return new TotalsGroup(
        total.key, total.count, Collections.unmodifiableMap(sums), total.invalidCount);
  }

  /** Returns one spelling for all values of a group. */
  private static Value toGroupValue(Value value, int prefixLength) {
    if (value.hasDecimal()) {
      return Values.ofDecimal(stripFractionZeros(Values.toNumber(value)));
    } else if (value.hasReference()) {
      return Values.ofLiveReference(NodeId.of(value.getReference().getNode()));
    }
    String text = value.getText();
    return text.codePointCount(0, text.length()) > prefixLength
        ? Values.ofText(text.substring(0, text.offsetByCodePoints(0, prefixLength)))
        : value;
  }

  /** Texts with equal sort keys follow their own characters, with U+0000 escaped. */
  private static String toOrderKey(List<Value> key) {
    StringBuilder orderKey = new StringBuilder();
    for (Value value : key) {
      orderKey.append(SortKeys.toSortKey(value)).append('\0');
      orderKey.append(value.getText().replace("\0", "\0\1")).append("\0\0");
    }
    return orderKey.toString();
  }

  /** The scale would otherwise depend on the values that have been added and removed. */
  private static BigDecimal stripFractionZeros(BigDecimal number) {
    BigDecimal stripped = number.stripTrailingZeros();
    return stripped.setScale(Math.max(stripped.scale(), 0));
  }
}
