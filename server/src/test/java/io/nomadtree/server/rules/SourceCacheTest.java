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
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.shard.LeaderFixture;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.TreeFixture;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sources of copies whose values have 500 bytes or 1 MB each. */
class SourceCacheTest {
  private static final String FIELD = "photo";
  private static final Value PHOTO = Values.ofText("x".repeat(1_000_000));
  private static final Value SMALL_PHOTO = Values.ofText("x".repeat(500));
  private static final long TIMESTAMP = 1000;

  private final SourcePageCache pages =
      new SourcePageCache(Runnable::run, NodeMemory.createUnlimited());
  private final List<ByteString> answeredPages = new ArrayList<>();
  private final List<NodeId> products = new ArrayList<>();
  private LeaderFixture leader;

  @Test
  void missLoadsOnlyItsOwnCell() {
    SourceCache cache = createCache(20, SMALL_PHOTO);

    loadPhoto(cache, products.getFirst(), SMALL_PHOTO);

    assertThat(countCachedPhotos(cache)).isEqualTo(1);
  }

  @Test
  void evictsEntriesAboveAByteLimit() {
    SourceCache cache = createCache(160, PHOTO);

    products.forEach(product -> loadPhoto(cache, product, PHOTO));

    assertThat(countCachedPhotos(cache)).isBetween(1L, 140L);
  }

  @Test
  void pagesOmitLargeValuesAndEndAtAByteLimit() {
    SourceCache cache = createCache(20, PHOTO);

    assertThat(loadFirstPage(cache)).isEqualTo(products.get(5));
    assertThat(countCachedPhotos(cache)).isZero();
  }

  @Test
  void answersASecondNodeWithTheSameCompressedPage() {
    loadFirstPage(createCache(30, SMALL_PHOTO));
    SourceCache second =
        new SourceCache(leader.router(), Runnable::run, NodeMemory.createUnlimited());

    assertThat(loadFirstPage(second)).isNull();

    assertThat(countCachedPhotos(second)).isEqualTo(30);
    assertThat(answeredPages).hasSize(2).allMatch(page -> page.size() < 2000);
    assertThat(answeredPages.getLast()).isSameAs(answeredPages.getFirst());
  }

  @Test
  void backgroundReadsEnterThePoolOneAtATime() {
    Deque<Runnable> pool = new ArrayDeque<>();
    SourcePageCache cache = new SourcePageCache(pool::add, NodeMemory.createUnlimited());
    List<Integer> order = new ArrayList<>();

    IntStream.range(0, 3).forEach(index -> cache.runInBackground(() -> order.add(index)));

    for (int index = 0; index < 3; index++) {
      assertThat(pool).hasSize(1);
      pool.remove().run();
    }
    assertThat(order).containsExactly(0, 1, 2);
  }

  private NodeId loadFirstPage(SourceCache cache) {
    return leader.awaitResult(cache.loadPage(new Cell(new NodeId(1, 0, 0), FIELD)));
  }

  private void loadPhoto(SourceCache cache, NodeId product, Value photo) {
    SourceCache.Key key = new SourceCache.Key(product, FIELD, TIMESTAMP);
    Map<SourceCache.Key, RuleTree.Source> results = new ConcurrentHashMap<>();
    leader.awaitResult(cache.load(List.of(key), TIMESTAMP, results));
    assertThat(results.get(key).value()).isEqualTo(photo);
  }

  private long countCachedPhotos(SourceCache cache) {
    return products.stream().filter(node -> cache.find(node, FIELD, TIMESTAMP) != null).count();
  }

  private SourceCache createCache(int productCount, Value photo) {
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
      TreeFixture.addField(write, new Cell(product, FIELD), OperationKind.SET, 0).setOperand(photo);
      tree.apply(write);
      tree.compactAll(0);
    }
    leader = LeaderFixture.startLeader(store, TIMESTAMP);
    leader.router().addReplica(1, new SourceReplica());
    return new SourceCache(
        leader.router(), Runnable::run, new NodeMemory(2560L << 20, Runnable::run));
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
                answeredPages.add(answer.getPartitions(0).getPage().getHistories());
                return ShardResponse.newBuilder()
                    .setInspection(InspectionResponse.newBuilder().setSources(answer))
                    .build();
              });
    }
  }
}
