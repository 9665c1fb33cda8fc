package io.nomadtree.bench.workload;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A comma-separated list of {@code name=value}. The last value of a repeated name applies. */
public final class ScenarioProperties {
  private final Map<String, String> unreadValues = new HashMap<>();

  public ScenarioProperties(String text) {
    for (String property : text.split(",", -1)) {
      String[] parts = property.split("=", 2);
      if (parts.length != 2) {
        throw new IllegalArgumentException(
            "scenario property \"" + property + "\" is not name=value");
      }
      unreadValues.put(parts[0], parts[1]);
    }
  }

  public String takeText(String name, String defaultValue) {
    return Objects.requireNonNullElse(unreadValues.remove(name), defaultValue);
  }

  public int takeInteger(String name, int defaultValue, int minimum) {
    return parseInteger(name, takeText(name, Integer.toString(defaultValue)), minimum);
  }

  /** Takes integers that are separated by slashes. */
  public List<Integer> takeIntegers(String name, int defaultValue, int minimum) {
    return Arrays.stream(takeText(name, Integer.toString(defaultValue)).split("/", -1))
        .map(text -> parseInteger(name, text, minimum))
        .toList();
  }

  private static int parseInteger(String name, String text, int minimum) {
    if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < minimum) {
      throw new IllegalArgumentException(
          name + "=" + text + " is not an integer of at least " + minimum);
    }
    return Integer.parseInt(text);
  }

  /** Returns false if the property is absent. */
  public boolean takeBoolean(String name) {
    String text = takeText(name, "false");
    if (!text.matches("true|false")) {
      throw new IllegalArgumentException(name + "=" + text + " is neither true nor false");
    }
    return text.equals("true");
  }

  /** Throws if a property was never taken, so that a misspelled name does not go unnoticed. */
  public void checkAllTaken() {
    if (!unreadValues.isEmpty()) {
      throw new IllegalArgumentException("unknown scenario properties: " + unreadValues.keySet());
    }
  }
}
