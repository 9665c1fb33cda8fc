package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.HistoryQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.proto.NodeChanges;
import io.nomadtree.server.proto.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history of a large node reads only the fields that each commit wrote. */
class LargeHistoryScriptTest extends ScriptedTestBase {
  private static final int VERSION_COUNT = 30;

  private long lastTimestamp;

  @BeforeEach
  void commitVersions() {
    commit(
        office,
        tx -> {
          for (int index = 0; index < 4; index++) {
            tx.set(bolt, "text-" + index, "z".repeat(500_000));
          }
        });
    TransactionId last = null;
    for (int index = 0; index < VERSION_COUNT; index++) {
      String field = "counter-" + index;
      last =
          queue(
              tx -> {
                tx.add(bolt, field, 1);
                tx.add(bolt, "stock", 1);
              });
    }
    lastTimestamp = getVerdict(last).getTimestamp();
  }

  /** Reading the whole node twice for each version would end the page after 17. */
  @Test
  void onePageHasAllSmallChanges() {
    List<NodeChange> changes = readPage(lastTimestamp, 100).getChangesList();

    assertThat(changes).hasSize(VERSION_COUNT + 2);
    assertThat(changes.getFirst().getBefore().getFieldsList())
        .map(Field::getName)
        .containsExactly("stock");
    assertThat(changes.getFirst().getAfter().getFieldsList())
        .map(Field::getName)
        .containsExactly("counter-29", "stock");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void pagesThatDropOlderFieldsHaveEveryChange(int maxCount) {
    List<NodeChange> changes = new ArrayList<>();
    long to = lastTimestamp;
    NodeChanges page;
    do {
      page = readPage(to, maxCount);
      changes.addAll(page.getChangesList());
      to = changes.getLast().getWriter().getTimestamp() - 1;
    } while (page.getHasMore());

    assertThat(summarizeChanges(changes))
        .isEqualTo(summarizeChanges(readPage(lastTimestamp, 100).getChangesList()));
  }

  /** The writer of a change is any of its transaction's operations. */
  private static List<String> summarizeChanges(List<NodeChange> changes) {
    return changes.stream()
        .map(
            change ->
                change.getWriter().getTimestamp()
                    + ":"
                    + change.toBuilder().clearWriter().build().hashCode())
        .toList();
  }

  private NodeChanges readPage(long to, int maxCount) {
    HistoryQuery.Builder query =
        HistoryQuery.newBuilder().setNode(bolt.toBytes()).setTo(to).setMaxCount(maxCount);
    ShardRequest.Builder request =
        ShardRequest.newBuilder().setInspection(InspectionRequest.newBuilder().setHistory(query));
    return cluster
        .call((node, _) -> node.getReadServices().router().callOwner(bolt.placementKey(), request))
        .getInspection()
        .getNodeChanges();
  }
}
