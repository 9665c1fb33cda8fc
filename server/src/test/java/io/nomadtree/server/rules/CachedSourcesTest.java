package io.nomadtree.server.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.SourceHistory;
import io.nomadtree.server.proto.SourceInterval;
import io.nomadtree.server.proto.SourcePartition;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CachedSourcesTest {
  private static final NodeId APPLE = new NodeId(1, 1, 0);
  private static final NodeId PEAR = new NodeId(1, 1, 1);

  private final CachedSources sources = new CachedSources();

  @Test
  void changeBoundsOnlyItsOwnEntry() {
    install(createAnswer(10), APPLE, PEAR);
    install(createAnswer(20).addChangedNodes(APPLE.toBytes()));
    install(createAnswer(30));

    assertThat(findLastCovered(APPLE)).isEqualTo(10);
    assertThat(findLastCovered(PEAR)).isEqualTo(30);
  }

  @Test
  void resetBoundsAllEntries() {
    install(createAnswer(10), APPLE);
    install(createAnswer(20).setIsReset(true), PEAR);
    install(createAnswer(30));

    assertThat(findLastCovered(APPLE)).isEqualTo(10);
    assertThat(findLastCovered(PEAR)).isEqualTo(30);
  }

  @Test
  void lateAnswerIsExtendedOnlyIfNothingHasChangedSince() {
    install(createAnswer(20).addChangedNodes(APPLE.toBytes()));
    install(createAnswer(30));
    install(createAnswer(10), APPLE);
    install(createAnswer(25), PEAR);

    assertThat(findLastCovered(APPLE)).isEqualTo(10);
    assertThat(findLastCovered(PEAR)).isEqualTo(30);
  }

  private static SourcePartition.Builder createAnswer(long finalThrough) {
    return SourcePartition.newBuilder().setFinalThrough(finalThrough);
  }

  private void install(SourcePartition.Builder answer, NodeId... nodes) {
    sources.applyChanges(answer.build());
    byte[] history =
        SourceHistory.newBuilder()
            .addIntervals(SourceInterval.newBuilder().setLastTimestamp(NodeHistory.LATEST))
            .build()
            .toByteArray();
    for (NodeId node : nodes) {
      sources.putHistory(new Cell(node, "price"), history, answer.getFinalThrough());
    }
  }

  private long findLastCovered(NodeId node) {
    return LongStream.range(0, 100)
        .filter(timestamp -> sources.findSource(node, "price", timestamp) != null)
        .max()
        .orElse(-1);
  }
}
