package io.nomadtree.importer;

import io.nomadtree.protocol.Value;
import java.text.Normalizer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Identifies a node of the input before it has a node ID. */
record NodeKey(String type, String value) {
  /** Returns the key of {@code row} in NFC, or null without a {@code type} and a {@code key}. */
  static @Nullable NodeKey expand(
      @Nullable String type, @Nullable Template key, Map<String, Value> row) {
    return type == null || key == null
        ? null
        : new NodeKey(type, Normalizer.normalize(key.expand(row), Normalizer.Form.NFC));
  }

  @Override
  public String toString() {
    return type + " " + BadRowException.quote(value);
  }
}
