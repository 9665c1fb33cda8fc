package io.nomadtree.server.shard;

import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import io.nomadtree.server.time.ClusterTime;
import io.nomadtree.server.tree.TreeCaches;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The leader of a cluster's only shard, for reads of a store that a test has filled. */
public record LeaderFixture(
    Simulation simulation, Leadership leadership, ShardRouter router, ReadGate gate) {
  /** {@code clock} is at least the last timestamp in {@code store}. All caches start empty. */
  public static LeaderFixture startLeader(KeyValueStore store, long clock) {
    raiseCounters(
        new ShardState(store, new TreeCaches(1 << 20)), ShardCounters.newBuilder().setClock(clock));
    ShardState state = new ShardState(store, new TreeCaches(1 << 20));
    Simulation simulation = new Simulation(1);
    CompletableFuture<LeaderFixture> fixture = new CompletableFuture<>();
    simulation
        .addNode(
            process -> {
              Leadership leadership =
                  new Leadership(
                      1,
                      KeyRange.ALL,
                      1,
                      state,
                      new ReadGateTest.ImmediateLog(),
                      process.createScheduler("shard"),
                      process,
                      new ClusterTime(process));
              ShardRouter router =
                  new ShardRouter(1, ShardMap.createUniform(List.of(1), 1, 1), process, process);
              ReadGate gate = new ReadGate(leadership, new Participant(leadership, router), router);
              fixture.complete(new LeaderFixture(simulation, leadership, router, gate));
            })
        .start();
    return simulation.await(fixture, 1000);
  }

  public static void raiseCounters(ShardState state, ShardCounters.Builder counters) {
    WriteBatch batch = new WriteBatch();
    state.apply(ShardEntry.newBuilder().setCounters(counters).build().toByteString(), batch);
    state.getStore().write(batch);
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.await(future, 10_000);
  }
}
