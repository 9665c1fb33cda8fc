package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All versions of one fact, in commit order. Not thread-safe. */
final class FactHistory {
  private final Value initialValue;
  private final List<Version> versions = new ArrayList<>(2);

  FactHistory(Value initialValue) {
    this.initialValue = initialValue;
  }

  Value getValue() {
    return versions.isEmpty() ? initialValue : versions.getLast().after();
  }

  Value getValueAt(long timestamp) {
    int count = countVersionsUpTo(timestamp);
    return count == 0 ? initialValue : versions.get(count - 1).after();
  }

  /** Returns the versions above {@code timestamp}, oldest first. */
  List<Version> getVersionsAbove(long timestamp) {
    return versions.subList(countVersionsUpTo(timestamp), versions.size());
  }

  @Nullable Write findLastWrite() {
    return versions.isEmpty() ? null : versions.getLast().write();
  }

  void addVersion(Write write, Value value) {
    addVersion(new Version(write, getValue(), value));
  }

  void addVersion(Version version) {
    versions.add(version);
  }

  void removeLastVersion() {
    versions.removeLast();
  }

  private int countVersionsUpTo(long timestamp) {
    int low = 0;
    int high = versions.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (versions.get(middle).write().getTimestamp() <= timestamp) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
