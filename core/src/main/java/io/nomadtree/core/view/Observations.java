package io.nomadtree.core.view;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Coverage;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records in an operation what its author's view displays, and compares with such a record. */
public final class Observations {
  private static final int MAX_OBSERVED_TEXT_BYTES = 32;

  private Observations() {}

  /** What an author sees when it makes an operation. */
  public interface View extends LiveTree {
    /** Returns the value, which can be absent, or null if the view does not carry the field. */
    @Nullable Value findValue(NodeId node, String field);

    /**
     * Returns whether an own operation above the view's watermark inserted, ensured or moved {@code
     * node}. The transaction being made counts.
     */
    boolean isPositionedByAuthor(NodeId node);

    /** Returns how much the view has of what its base holds at and below the live {@code node}. */
    Coverage getCoverage(NodeId node);
  }

  /** Returns {@code operation} as made on {@code view}: not replayed, with its observed fields. */
  public static Operation observe(Operation operation, View view) {
    Operation.Builder result = operation.toBuilder().clearIsReplayed();
    switch (operation.getKindCase()) {
      case SET -> observeField(result.getSetBuilder(), view);
      case REPOINT -> observeField(result.getRepointBuilder(), view);
      case MOVE -> {
        NodeId node = NodeId.of(operation.getMove().getNode());
        result
            .getMoveBuilder()
            .setObservedParent(
                view.isLive(node) ? view.getParent(node).toBytes() : ByteString.EMPTY);
      }
      case RENAME -> {
        NodeId node = NodeId.of(operation.getRename().getNode());
        result.getRenameBuilder().clearObservedName();
        if (view.isLive(node)) {
          result.getRenameBuilder().setObservedName(view.getName(node));
        }
      }
      case EXPECT_CHILDREN -> {
        NodeId node = NodeId.of(operation.getExpectChildren().getNode());
        result
            .getExpectChildrenBuilder()
            .setObservedHash(
                view.isLive(node)
                    ? ObservedHash.ofChildren(view.listChildren(node))
                    : ByteString.EMPTY);
      }
      case DELETE -> {
        NodeId top = NodeId.of(operation.getDelete().getNode());
        DiscardedFacts facts = DiscardedFacts.of(view, operation);
        result
            .getDeleteBuilder()
            .setObservedHash(facts.computeHash())
            .clearObservedNodes()
            .addAllObservedNodes(listObservedNodes(facts, view, false))
            .setCoverage(view.isLive(top) ? view.getCoverage(top) : Coverage.COVERAGE_UNSPECIFIED);
      }
      case MERGE -> {
        DiscardedFacts facts = DiscardedFacts.of(view, operation);
        boolean withChildren = operation.getMerge().getWithChildren();
        result
            .getMergeBuilder()
            .setObservedHash(facts.computeHash())
            .clearObservedNodes()
            .addAllObservedNodes(listObservedNodes(facts, view, withChildren));
      }
      case ADD -> {
        if (operation.getAdd().getOtherwiseCount() > 0) {
          result.getAddBuilder().setPredictsFallback(predictFallback(operation, view));
        }
      }
      case EXPECT -> {
        observePinnedTimestamp(result.getExpectBuilder(), view);
        if (operation.getExpect().getOtherwiseCount() > 0) {
          result.getExpectBuilder().setPredictsFallback(predictFallback(result.build(), view));
        }
      }
      case INSERT, ENSURE, MAX, MIN, RESOLVE, KIND_NOT_SET -> {}
    }
    return result.build();
  }

  /** Returns whether {@code set} observed {@code value}. It is false if it observed nothing. */
  public static boolean hasObserved(SetField set, Value value) {
    return hasObserved(set.hasObserved() ? set.getObserved() : null, set.getObservedHash(), value);
  }

  public static boolean hasObserved(
      @Nullable Value observed, ByteString observedHash, Value value) {
    return observed != null
        ? Values.areIdentical(observed, value)
        : !observedHash.isEmpty()
            && value.hasText()
            && observedHash.equals(ObservedHash.ofValue(value));
  }

  private static void observeField(SetField.Builder set, View view) {
    Value value = view.findValue(NodeId.of(set.getNode()), set.getField());
    if (value == null) {
      set.clearObservation();
    } else {
      recordObservedValue(set, value);
    }
  }

  /** Records {@code value}, or the hash of a long text, as what the author of {@code set} saw. */
  public static void recordObservedValue(SetField.Builder set, Value value) {
    if (value.getTextBytes().size() > MAX_OBSERVED_TEXT_BYTES) {
      set.setObservedHash(ObservedHash.ofValue(value));
    } else {
      set.setObserved(value);
    }
  }

  private static void observePinnedTimestamp(Expect.Builder expect, View view) {
    Reference expected = expect.getEquals().getReference();
    if (!expected.getPinned() || expected.getIsObserved()) {
      return;
    }
    Value value = view.findValue(NodeId.of(expect.getNode()), expect.getField());
    if (value != null && Values.areEqual(value, expect.getEquals())) {
      expect.getEqualsBuilder().setReference(value.getReference().toBuilder().setIsObserved(true));
    }
  }

  /** Returns {@code operation} with the prediction of its {@code otherwise} on {@code view}. */
  public static Operation renewPrediction(Operation operation, View view) {
    Operation.Builder result = operation.toBuilder();
    if (operation.getAdd().getOtherwiseCount() > 0) {
      result.getAddBuilder().setPredictsFallback(predictFallback(operation, view));
    } else if (operation.getExpect().getOtherwiseCount() > 0) {
      result.getExpectBuilder().setPredictsFallback(predictFallback(operation, view));
    }
    return result.build();
  }

  private static boolean predictFallback(Operation operation, View view) {
    FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
    Value value = field == null ? null : view.findValue(NodeId.of(field.node()), field.field());
    var failure = value == null ? null : FieldRules.checkGuard(operation, value);
    return failure != null && FieldRules.allowsFallback(failure);
  }

  private static List<ByteString> listObservedNodes(
      DiscardedFacts facts, View view, boolean includesAll) {
    List<ByteString> nodes = new ArrayList<>();
    for (DiscardedFacts.Loss loss : facts.losses()) {
      if (includesAll || view.isPositionedByAuthor(loss.node())) {
        nodes.add(loss.node().toBytes());
      }
    }
    return nodes;
  }
}
