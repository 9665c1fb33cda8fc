package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The {@code observed_hash} of a text, of a set of children, and of discarded facts. */
final class ModelHashes {
  private static final int HASH_BYTES = 16;
  private static final Comparator<ByteString> BYTE_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final List<ByteString> parts = new ArrayList<>();

  private boolean isAbbreviated;

  private ModelHashes() {}

  static ByteString hashValue(Value value) {
    ModelHashes hash = new ModelHashes();
    hash.addValue(value);
    return hash.finish();
  }

  static ByteString hashChildren(ModelNode parent) {
    ModelHashes hash = new ModelHashes();
    parent.listChildren().stream()
        .map(ModelNode::getId)
        .sorted(BYTE_ORDER)
        .forEach(hash.parts::add);
    return hash.finish();
  }

  /** Takes the nodes that lose a fact, each with whether it loses its position. */
  static ByteString hashLosses(Map<ModelNode, Boolean> losses) {
    return new ModelHashes().finishLosses(losses);
  }

  /** Replaces each text with its hash. */
  static ByteString hashAbbreviatedLosses(Map<ModelNode, Boolean> losses) {
    ModelHashes hash = new ModelHashes();
    hash.isAbbreviated = true;
    return hash.finishLosses(losses);
  }

  private ByteString finishLosses(Map<ModelNode, Boolean> losses) {
    losses.keySet().stream()
        .sorted(Comparator.comparing(ModelNode::getId, BYTE_ORDER))
        .forEach(node -> addLoss(node, losses.getOrDefault(node, false)));
    return finish();
  }

  private void addLoss(ModelNode node, boolean losesPosition) {
    parts.add(node.getId());
    addByte(losesPosition ? 1 : 0);
    if (losesPosition) {
      parts.add(Objects.requireNonNull(node.getParent()).getId());
      addText(node.getName());
    }
    Map<String, Value> values =
        new TreeMap<>(Comparator.comparing(ByteString::copyFromUtf8, BYTE_ORDER));
    values.putAll(node.getValues());
    addCount(values.size());
    values.forEach(
        (name, value) -> {
          addText(name);
          if (isAbbreviated && value.hasText()) {
            addByte(255);
            parts.add(hashValue(value));
          } else {
            addValue(value);
          }
        });
  }

  private void addValue(Value value) {
    addByte(value.getKindCase().getNumber());
    switch (value.getKindCase()) {
      case TEXT -> addText(value.getText());
      case BOOLEAN -> addByte(value.getBoolean() ? 1 : 0);
      case DECIMAL ->
          addText(new BigDecimal(value.getDecimal()).stripTrailingZeros().toPlainString());
      case REFERENCE -> {
        parts.add(value.getReference().getNode());
        long timestamp = ModelValues.getPinnedTimestamp(value);
        if (timestamp != 0) {
          addByte(2);
          parts.add(
              ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(timestamp).array()));
        } else {
          addByte(value.getReference().getPinned() ? 1 : 0);
        }
      }
      case KIND_NOT_SET -> {}
    }
  }

  private void addText(String text) {
    ByteString bytes = ByteString.copyFromUtf8(text);
    addCount(bytes.size());
    parts.add(bytes);
  }

  private void addCount(int count) {
    parts.add(ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(count).array()));
  }

  private void addByte(int value) {
    parts.add(ByteString.copyFrom(new byte[] {(byte) value}));
  }

  private ByteString finish() {
    return ByteString.copyFrom(
        Identifiers.computeSha256(ByteString.copyFrom(parts)), 0, HASH_BYTES);
  }
}
