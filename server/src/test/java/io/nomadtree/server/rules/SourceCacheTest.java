package io.nomadtree.server.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.LocalReplica;
import io.nomadtree.server.shard.LeaderFixture;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.TreeFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sources of copies whose values have 1 MB each. */
class SourceCacheTest {
  private static final String FIELD = "photo";
  private static final Value PHOTO = Values.ofText("x".repeat(1_000_000));
  private static final long TIMESTAMP = 1000;

  private final SourcePageCache pages = new SourcePageCache();
  private final List<ByteString> answeredPages = new ArrayList<>();
  private final List<NodeId> products = new ArrayList<>();
  private LeaderFixture leader;

  @Test
  void prefetchesNeighborsOnlyUpToAByteLimit() {
    SourceCache cache = createCache(20);

    loadPhoto(cache, products.getFirst());

    assertThat(countCachedPhotos(cache)).isBetween(2L, 6L);
  }

  @Test
  void evictsEntriesAboveAByteLimit() {
    SourceCache cache = createCache(160);

    products.forEach(product -> loadPhoto(cache, product));

    assertThat(countCachedPhotos(cache)).isBetween(1L, 140L);
  }

  @Test
  void answersASecondNodeWithTheSamePage() {
    loadPhoto(createCache(3), products.getFirst());
    SourceCache second = new SourceCache(leader.router());

    loadPhoto(second, products.getLast());

    assertThat(countCachedPhotos(second)).isEqualTo(3);
    assertThat(answeredPages).hasSize(2);
    assertThat(answeredPages.getLast()).isSameAs(answeredPages.getFirst());
  }

  @Test
  void sendsPagesCompressed() {
    SourceCache cache = createCache(3);

    loadPhoto(cache, products.getFirst());

    assertThat(countCachedPhotos(cache)).isEqualTo(3);
    assertThat(answeredPages).singleElement().matches(page -> page.size() < 10_000);
  }

  @ParameterizedTest
  @CsvSource({"20, 10, false", "20, 15, true", "5, 5, false", "5, 8, true"})
  void readsAPageAgainOnlyIfAWriteLiesBetween(long finalThrough, long writeBound, boolean isRead) {
    Cell first = new Cell(NodeId.ROOT, FIELD);
    pages.findPage(first, 10, 0, 0, () -> ByteString.copyFromUtf8("old"));

    ByteString page = pages.findPage(first, finalThrough, writeBound, 0, () -> ByteString.EMPTY);

    assertThat(page.isEmpty()).isEqualTo(isRead);
  }

  @Test
  void readsOnlyAFewPagesAtATimeAndAlwaysAnswersWithCachedOnes() {
    assertThat(countFoundPages(0)).isEqualTo(4);
    assertThat(countFoundPages(49)).isEqualTo(4);
    assertThat(countFoundPages(50)).isEqualTo(5);
    assertThat(countFoundPages(10_000)).isEqualTo(9);
  }

  private long countFoundPages(long nowMillis) {
    return IntStream.range(0, 20)
        .mapToObj(group -> new Cell(new NodeId(1, group, 0), FIELD))
        .filter(first -> pages.findPage(first, 10, 0, nowMillis, () -> ByteString.EMPTY) != null)
        .count();
  }

  private void loadPhoto(SourceCache cache, NodeId product) {
    SourceCache.Key key = new SourceCache.Key(product, FIELD, TIMESTAMP);
    Map<SourceCache.Key, RuleTree.Source> results = new ConcurrentHashMap<>();
    leader.awaitResult(cache.load(List.of(key), TIMESTAMP, results));
    assertThat(results.get(key).value()).isEqualTo(PHOTO);
  }

  private long countCachedPhotos(SourceCache cache) {
    return products.stream().filter(node -> cache.find(node, FIELD, TIMESTAMP) != null).count();
  }

  /** The products are neighbors, because one transaction inserts them. */
  private SourceCache createCache(int productCount) {
    MemoryStore store = new MemoryStore();
    TreeFixture tree = new TreeFixture(store, 1 << 20);
    PartitionWrite.Builder insert = TreeFixture.createRecord(1, 1);
    for (int ordinal = 0; ordinal < productCount; ordinal++) {
      products.add(new NodeId(1, 1, ordinal));
      TreeFixture.addHeader(
          insert, products.getLast(), OperationKind.INSERT, NodeId.ROOT, "p" + ordinal);
    }
    tree.apply(insert.clearEdges());
    for (NodeId product : products) {
      PartitionWrite.Builder write = TreeFixture.createRecord(1, 2L + product.ordinal());
      TreeFixture.addField(write, new Cell(product, FIELD), OperationKind.SET, 0).setOperand(PHOTO);
      tree.apply(write);
      tree.compactAll(0);
    }
    leader = LeaderFixture.startLeader(store, TIMESTAMP);
    leader.router().addReplica(1, new SourceReplica());
    return new SourceCache(leader.router());
  }

  private final class SourceReplica implements LocalReplica {
    @Override
    public LeaderHint getLeaderHint() {
      return LeaderHint.newBuilder().setNodeId(1).setTerm(1).build();
    }

    @Override
    public CompletableFuture<ShardResponse> handle(ShardRequest request) {
      return SourceReader.readSources(
              leader.leadership(), leader.gate(), pages, request.getInspection().getSources())
          .thenApply(
              answer -> {
                answeredPages.addAll(answer.getPartitions(0).getNeighborPagesList());
                return ShardResponse.newBuilder()
                    .setInspection(InspectionResponse.newBuilder().setSources(answer))
                    .build();
              });
    }
  }
}
