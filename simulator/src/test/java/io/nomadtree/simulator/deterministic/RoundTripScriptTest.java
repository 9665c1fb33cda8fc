package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The round trips of a sync under rules, with 80 ms of virtual time between any two nodes. */
class RoundTripScriptTest extends ScriptedTestBase {
  private static final int ROUND_TRIP_MILLIS = 80;
  private static final int SALE_INTERVAL_MILLIS = 40;

  /**
   * The download waits for those other sales of the product that can commit below it. That delays a
   * third of the syncs by a round trip, and in series, so their median needs more samples.
   */
  @ParameterizedTest
  @CsvSource({"0, false, 101", "12, false, 301", "0, true, 101"})
  void usualSyncTakesThreeRoundTrips(
      int sellerCount, boolean readsShardOutsideCommit, int sampleCount) {
    NodeId account = insertOnShard(2, insertOnShard(2, west));
    NodeId product = insertOnShard(3, insertOnShard(3, west));
    if (readsShardOutsideCommit) {
      NodeId prices = insertOnShard(1, NodeId.ROOT);
      commit(office, tx -> tx.rename(prices, "prices"));
    }
    TransactionId setup = commit(office, tx -> tx.set(product, "stock", 1000));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(setup),
        "{'path':'/east','exceptRoles':'admin','sealed':true}");
    MemoryStore store = new MemoryStore();
    store.writeEntries(
        DeviceState.newBuilder().setHomeKey(account.placementKey()).build(), List.of());
    rep =
        fleet.addDevice(
            new Principal("west-rep", false, List.of("/prices"), List.of("/west"), List.of()),
            store);
    rep.getDevice()
        .subscribe(
            readsShardOutsideCommit ? new String[] {"/west", "/prices"} : new String[] {"/west"});
    rep.pinToNode(2);
    sync(rep);
    List<SimulatedDevice> sellers = new ArrayList<>();
    while (sellers.size() < sellerCount) {
      sellers.add(addDeviceOnShard(1));
      sellers.getLast().pinToNode(1);
    }
    simulation.runFor(100_000);
    simulation.getNetwork().setMinLatencyMillis(ROUND_TRIP_MILLIS / 2);

    List<Long> durations = new ArrayList<>();
    while (durations.size() < sampleCount) {
      queue(
          tx -> {
            tx.insert(account, "", Map.of());
            tx.add(product, "stock", -1);
          });
      long millis = 0;
      for (rep.startSync(0); rep.isSyncing(); millis++) {
        simulation.runFor(1);
        if (millis % SALE_INTERVAL_MILLIS == 0) {
          sellers.stream()
              .filter(seller -> !seller.isSyncing())
              .limit(1)
              .forEach(seller -> startSale(seller, product));
        }
      }
      durations.add(millis);
    }

    long medianMillis = durations.stream().sorted().toList().get(durations.size() / 2);
    assertThat(medianMillis / ROUND_TRIP_MILLIS).as("of %s ms", durations).isEqualTo(3);
  }

  /** Each product is from another transaction, so no load brings the next one along. */
  @Test
  void uncachedPriceTakesNoRoundTripOfItsOwn() {
    NodeId account = insertOnShard(2, west);
    NodeId stock = insertOnShard(3, west);
    NodeId prices = insertOnShard(1, NodeId.ROOT);
    TransactionId setup = commit(office, tx -> tx.rename(prices, "prices"));
    List<NodeId> products = new ArrayList<>();
    while (products.size() < 31) {
      commit(office, tx -> products.add(tx.insert(prices, "", Map.of("price", 5))));
    }
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(setup),
        "{'path':'/west/**','fields':{'price':{'copyOf':{'reference':'product','path':'/prices/*'}}}}");
    rep = addDeviceOnShard(2);
    rep.getDevice().subscribe("/");
    rep.pinToNode(2);
    sync(rep);
    simulation.runFor(100_000);
    simulation.getNetwork().setMinLatencyMillis(ROUND_TRIP_MILLIS / 2);

    List<Long> durations = new ArrayList<>();
    for (NodeId product : products) {
      queue(
          tx -> {
            tx.insert(account, "", Map.of("price", 5, "product", NodeReference.pinned(product)));
            tx.add(stock, "stock", -1);
          });
      long startMillis = simulation.getNowMillis();
      upload(rep);
      durations.add(simulation.getNowMillis() - startMillis);
    }

    long medianMillis = durations.stream().sorted().toList().get(durations.size() / 2);
    assertThat(medianMillis / ROUND_TRIP_MILLIS).as("of %s ms", durations).isEqualTo(3);
  }

  private static void startSale(SimulatedDevice seller, NodeId product) {
    seller.getDevice().transact(tx -> tx.add(product, "stock", -1));
    seller.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
  }
}
