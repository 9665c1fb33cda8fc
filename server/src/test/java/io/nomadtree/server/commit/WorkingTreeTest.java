package io.nomadtree.server.commit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.validation.MissingFact;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkingTreeTest {
  @Test
  void limitsTheDistinctListedNodesThatItLocks() {
    ReadSet facts = new ReadSet(List.of());
    WorkingTree tree = new WorkingTree(facts, new ReadRequests(facts, 0), _ -> false);
    List<NodeId> children =
        LongStream.rangeClosed(1, 200_001).mapToObj(key -> new NodeId(key << 32, key, 0)).toList();

    for (int count : List.of(150_000, 200_000)) {
      assertThatThrownBy(() -> tree.requireHistories(children.subList(0, count)))
          .isInstanceOf(MissingFact.class);
    }
    assertThatThrownBy(() -> tree.requireHistories(children))
        .hasMessageContaining("over 200000 locks on listed children");
  }
}
