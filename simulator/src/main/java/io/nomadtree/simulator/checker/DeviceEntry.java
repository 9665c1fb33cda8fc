package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What the replay needs to know about one device. Equality is identity. Not thread-safe. */
final class DeviceEntry {
  private final String name;

  /** By transaction. The default ID stands for every transaction of the device. */
  private final Map<TransactionId, Set<ErrorCode>> allowedErrors = new HashMap<>();

  /** The first watermark that the device received with each token. */
  private final Map<Grants, Long> firstWatermarks = new LinkedHashMap<>();

  /** Every token, in the order of use. */
  private final List<Grants> tokens = new ArrayList<>();

  /** By watermark, how many of the tokens had been replaced before its download began. */
  private final Map<Long, Integer> replacedTokenCounts = new HashMap<>();

  DeviceEntry(String name) {
    this.name = name;
  }

  String getName() {
    return name;
  }

  void addExpectedError(ExpectedErrorEvent error) {
    allowedErrors
        .computeIfAbsent(error.getTransaction(), _ -> EnumSet.noneOf(ErrorCode.class))
        .add(error.getCode());
  }

  /** Returns the errors that the workload declared for {@code entry}. */
  List<ErrorCode> listAllowedErrors(TransactionEntry entry) {
    return Stream.of(TransactionId.getDefaultInstance(), entry.getId())
        .flatMap(id -> allowedErrors.getOrDefault(id, Set.of()).stream())
        .toList();
  }

  void addToken(Grants grants) {
    tokens.add(grants);
  }

  /** {@code recentGrants} are the last tokens, one of which the download used. */
  void addWatermark(long watermark, List<Grants> recentGrants) {
    recentGrants.forEach(grants -> firstWatermarks.putIfAbsent(grants, watermark));
    replacedTokenCounts.putIfAbsent(watermark, tokens.size() - recentGrants.size());
  }

  /** Returns the tokens that it had given up before the download of {@code base}, for good. */
  List<Grants> listGrantsWithdrawnBefore(long base) {
    int count = replacedTokenCounts.getOrDefault(base, 0);
    List<Grants> withdrawn = new ArrayList<>(tokens.subList(0, count));
    withdrawn.removeAll(tokens.subList(count, tokens.size()));
    return withdrawn;
  }

  boolean hasUsed(Grants grants) {
    return tokens.contains(grants);
  }

  /** Returns the grants that the server can have recorded with a pin at or below {@code base}. */
  List<Grants> listGrantsUpTo(long base) {
    return firstWatermarks.entrySet().stream()
        .filter(entry -> entry.getValue() <= base)
        .map(Map.Entry::getKey)
        .toList();
  }
}
