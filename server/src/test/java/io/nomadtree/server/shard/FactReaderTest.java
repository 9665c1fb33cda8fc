package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.DetailFact;
import io.nomadtree.server.proto.FactQuery;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.SinceQuery;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.tree.TreeCaches;
import io.nomadtree.server.tree.TreeFixture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FactReaderTest {
  private static final NodeId SOURCE = new NodeId(1, 1, 0);

  private final MemoryStore store = new MemoryStore();
  private final TreeFixture tree = new TreeFixture(store, 1 << 20);

  @Test
  void selectsTheNewestReferencesAndAllMarksAboveATimestamp() {
    LongStream.rangeClosed(1, 100)
        .forEach(
            timestamp -> applyReference(timestamp, timestamp % 20 == 0 ? NodeId.ROOT : SOURCE, ""));

    DetailFact fact = readDetails(createQuery(new ListSelection(3, 20, false)));

    assertThat(fact.getReferencesList())
        .extracting(reference -> reference.getWriter().getTimestamp())
        .containsExactly(100L, 99L, 98L, 97L, 80L, 60L, 40L);
    assertThat(fact.getNewestOmittedReference().getTimestamp()).isEqualTo(96);
    assertThat(readDetails(createQuery(ListSelection.NONE)).getReferencesList()).isEmpty();
  }

  @Test
  void answersAQueryOfRelease040WithAllReferences() {
    LongStream.rangeClosed(1, 3000).forEach(timestamp -> applyReference(timestamp, SOURCE, ""));

    DetailFact fact = readDetails(createQuery(ListSelection.NONE).clearSelection());

    assertThat(fact.getReferencesCount()).isEqualTo(3000);
    assertThat(fact.hasNewestOmittedReference()).isFalse();
  }

  @Test
  void stopsAtTheLimitOfLists() {
    String author = "a".repeat(1 << 20);
    LongStream.rangeClosed(1, 50).forEach(timestamp -> applyReference(timestamp, SOURCE, author));

    assertThatThrownBy(() -> readDetails(createQuery(ListSelection.ALL)))
        .hasMessageContaining("over 50331648 bytes of listed children, references");
  }

  private static SinceQuery.Builder createQuery(ListSelection selection) {
    return SinceQuery.newBuilder().setNode(NodeId.ROOT.toBytes()).setSelection(selection.encode());
  }

  private DetailFact readDetails(SinceQuery.Builder query) {
    ShardState state =
        new ShardState(
            store, new TreeCaches(NodeMemory.createUnlimited(), 1 << 20, 1L << 40, () -> 1));
    return FactReader.read(state, FactQuery.newBuilder().addDetails(query).build(), null)
        .facts()
        .getDetails(0);
  }

  private void applyReference(long timestamp, NodeId source, String author) {
    PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
    record
        .addReferencesBuilder()
        .setTarget(NodeId.ROOT.toBytes())
        .addSources(source.toBytes())
        .setWriter(record.getWriter().toBuilder().setAuthor(author));
    tree.apply(record);
  }
}
