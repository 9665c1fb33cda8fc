package io.nomadtree.server.download;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.LocalReplica;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.TaskKind;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.time.ClusterTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader names one page between two chunks, and answers a fetch only when a test lets it. */
final class ScanClientTest {
  private static final long TERM = 1;
  private static final ByteString PRIVATE_CHUNK = ByteString.copyFromUtf8("account");
  private static final Page PAGE = Page.of(ByteString.copyFromUtf8("prices"));

  private final Simulation simulation = new Simulation(1);
  private final List<CompletableFuture<ShardResponse>> fetches = new ArrayList<>();
  private ScanClient client;
  private int scanCount;

  @BeforeEach
  void startNode() {
    simulation
        .addNode(
            process -> {
              ShardMap shardMap = ShardMap.createUniform(List.of(1), 1, 1);
              ShardRouter router = new ShardRouter(1, shardMap, process, process);
              router.addReplica(1, new FakeLeader());
              ClusterClock clock = new ClusterClock(router, process, new ClusterTime(process));
              ReadServices services =
                  new ReadServices(
                      router,
                      clock,
                      new TokenSigner(new byte[32]),
                      new ScanBatcher(router),
                      new LeasedScans(router, clock, NodeMemory.createUnlimited(), 0),
                      new PageCache(NodeMemory.createUnlimited(), 1 << 20),
                      new ValueCache(NodeMemory.createUnlimited(), 0),
                      Runnable::run,
                      new MemoryBudget(NodeMemory.createUnlimited(), TaskKind.READS, 1 << 20));
              client =
                  new ScanClient(
                      services,
                      shardMap.getShard(1),
                      ScanRequest.newBuilder().setAcceptsPageDigests(true).build());
            })
        .start();
    simulation.runFor(1);
  }

  @Test
  void fetchesPageOnceAndAsksLeaderForEveryDevice() {
    CompletableFuture<ScanResponse> first = client.scan();
    CompletableFuture<ScanResponse> concurrent = client.scan();
    fetches.getFirst().complete(ShardResponse.newBuilder().setPage(PAGE.chunk()).build());

    List.of(first, concurrent, client.scan()).forEach(ScanClientTest::assertComplete);
    assertThat(fetches).hasSize(1);
    assertThat(scanCount).isEqualTo(3);
  }

  @Test
  void repeatsScanIfLeaderHasEvictedPage() {
    CompletableFuture<ScanResponse> scan = client.scan();
    fetches.getFirst().complete(ShardResponse.newBuilder().setPage(ByteString.EMPTY).build());

    assertComplete(scan);
    assertThat(scanCount).isEqualTo(2);
  }

  @Test
  void repeatsScanAfterFailedFetchAndCachesNoFailure() {
    CompletableFuture<ScanResponse> scan = client.scan();
    fetches.getFirst().completeExceptionally(Futures.createUnavailable("leader is gone"));

    assertComplete(scan);
    assertThat(client.scan()).isNotDone();
    assertThat(fetches).hasSize(2);
  }

  /** A failed confirmation has the term 0, and a successor of the scan's leader a higher one. */
  @ParameterizedTest
  @ValueSource(longs = {0, TERM, TERM + 1})
  void repeatsScanUnlessItsOwnTermIsConfirmed(long confirmedTerm) {
    CompletableFuture<Long> confirmation = new CompletableFuture<>();
    CompletableFuture<ScanResponse> scan = client.scan(confirmation);
    assertThat(fetches).isEmpty();

    confirmation.complete(confirmedTerm);
    fetches.getFirst().complete(ShardResponse.newBuilder().setPage(PAGE.chunk()).build());

    assertComplete(scan);
    assertThat(scanCount).isEqualTo(confirmedTerm == TERM ? 1 : 2);
  }

  private static void assertComplete(CompletableFuture<ScanResponse> scan) {
    assertThat(scan.resultNow().getChunksList())
        .containsExactly(PRIVATE_CHUNK, PAGE.chunk(), PRIVATE_CHUNK);
  }

  private final class FakeLeader implements LocalReplica {
    @Override
    public LeaderHint getLeaderHint() {
      return LeaderHint.newBuilder().setNodeId(1).setTerm(TERM).build();
    }

    @Override
    public CompletableFuture<ShardResponse> handle(ShardRequest request) {
      if (request.hasReadPage()) {
        assertThat(request.getReadPage()).isEqualTo(PAGE.digest());
        fetches.add(new CompletableFuture<>());
        return fetches.getLast();
      }
      scanCount++;
      ScanResponse.Builder scan = ScanResponse.newBuilder().setTerm(TERM).addChunks(PRIVATE_CHUNK);
      if (request.getScan().getAcceptsPageDigests()) {
        scan.addChunks(ByteString.EMPTY).addPageDigests(PAGE.digest());
      } else {
        scan.addChunks(PAGE.chunk());
      }
      return CompletableFuture.completedFuture(
          ShardResponse.newBuilder().setScan(scan.addChunks(PRIVATE_CHUNK)).build());
    }
  }
}
