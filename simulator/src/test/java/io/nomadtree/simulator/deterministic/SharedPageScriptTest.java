package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.download.PageCache;
import io.nomadtree.server.topology.ClusterMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Many devices carry one price list. The checker compares each of their downloads with the tree.
 */
class SharedPageScriptTest extends ScriptedTestBase {
  private static final int PRODUCT_COUNT = 600;
  private static final int DEVICE_COUNT = 12;

  private final List<NodeId> products = new ArrayList<>();
  private final Random random = new Random(1);
  private NodeId prices;

  @BeforeEach
  void insertPrices() {
    commit(
        office,
        tx -> {
          prices = tx.insert(west, "prices", Map.of());
          IntStream.range(0, PRODUCT_COUNT).forEach(_ -> insertProduct(tx));
        });
  }

  @Test
  void patchesOnePageForDevicesWithOtherWatermarks() {
    List<SimulatedDevice> devices = new ArrayList<>();
    for (int i = 0; i < DEVICE_COUNT; i++) {
      devices.add(addReader());
      commit(office, tx -> repriceRandomProducts(tx, 2));
    }
    commit(office, tx -> repriceRandomProducts(tx, 2 * PRODUCT_COUNT));
    for (SimulatedDevice device : devices.reversed()) {
      sync(device);
      commit(office, tx -> repriceRandomProducts(tx, 1));
    }

    assertThat(countEvents(PageCache.Event.PATCHED)).isGreaterThanOrEqualTo(DEVICE_COUNT);
    assertThat(countEvents(PageCache.Event.HIT)).isGreaterThanOrEqualTo(DEVICE_COUNT);
  }

  /** One large page would hold each changed product, and evict all small ones from the cache. */
  @Test
  void keepsPagesOfFirstSyncThatNoChangeAffects() {
    for (int i = 0; i < DEVICE_COUNT; i++) {
      SimulatedDevice reader = fleet.addDevice(createReaderPrincipal(), new MemoryStore());
      reader.setPageBytes(1);
      reader.getDevice().subscribe("/");
      sync(reader);
      commit(office, tx -> repriceRandomProducts(tx, 1));
    }

    assertThat(countEvents(PageCache.Event.REVALIDATED)).isGreaterThanOrEqualTo(DEVICE_COUNT);
  }

  /** A scan that outlives its term can cache a page of a partition that its shard has lost. */
  @Test
  void usesNoPageOfAnEarlierTermOfTheSameLeader() {
    addReader();
    addReader();
    ReplicaStatus before = getPriceLeader();
    simulation.getNode(before.getLeaderNodeId()).pause();
    simulation.runFor(5000);
    simulation.getNode(before.getLeaderNodeId()).resume();
    simulation.runFor(60_000);
    assertThat(getPriceLeader().getLeaderNodeId()).isEqualTo(before.getLeaderNodeId());
    assertThat(getPriceLeader().getTerm()).isGreaterThan(before.getTerm());
    commit(office, tx -> repriceRandomProducts(tx, 1));
    long revalidatedCount = countEvents(PageCache.Event.REVALIDATED);

    addReader();

    assertThat(countEvents(PageCache.Event.REVALIDATED)).isEqualTo(revalidatedCount);
  }

  @Test
  void sendsNoCachedPageOfProductThatMovedOutOfScope() {
    List<SimulatedDevice> devices =
        IntStream.range(0, DEVICE_COUNT).mapToObj(_ -> addReader()).toList();
    commit(office, tx -> products.forEach(product -> tx.set(product, "price", -1)));
    fleet.drain(devices.subList(0, DEVICE_COUNT / 2));
    NodeId moved = products.getFirst();
    commit(office, tx -> tx.move(moved, east));
    fleet.drain(devices);

    for (SimulatedDevice device : List.of(devices.getLast(), addReader(), addReader())) {
      assertThat(device.getDevice().<Boolean>read(reader -> reader.findNode(moved) == null))
          .isTrue();
    }
  }

  @Test
  void patchesNoPageWithFieldOfEarlierIntervalOfEnsuredNode() {
    commit(office, tx -> tx.ensure(prices, "offer"));
    NodeId offer = NodeId.ofEnsured(prices, "offer");
    List<SimulatedDevice> devices =
        IntStream.range(0, DEVICE_COUNT).mapToObj(_ -> addReader()).toList();
    commit(
        office,
        tx -> {
          repriceRandomProducts(tx, 3 * PRODUCT_COUNT);
          tx.set(offer, "price", 1);
        });
    fleet.drain(devices.subList(0, DEVICE_COUNT / 2));
    commit(office, tx -> tx.delete(offer));
    commit(office, tx -> tx.ensure(prices, "offer"));
    fleet.drain(devices);

    for (SimulatedDevice device : devices) {
      Map<String, ?> fields = device.getDevice().read(reader -> reader.getNode(offer).fields());
      assertThat(fields).isEmpty();
    }
  }

  @Test
  void followsRandomChangesOfFieldsAndStructure() {
    List<SimulatedDevice> devices = new ArrayList<>();
    for (int round = 0; round < 150; round++) {
      if (round % 10 == 0) {
        devices.add(addReader());
      }
      devices.get(random.nextInt(devices.size())).startSync(0);
      commit(office, this::changeRandomProducts);
    }
    fleet.drain(devices);

    assertThat(countEvents(PageCache.Event.PATCHED)).isGreaterThanOrEqualTo(DEVICE_COUNT);
  }

  private void changeRandomProducts(TransactionBuilder tx) {
    switch (random.nextInt(24)) {
      case 0 -> insertProduct(tx);
      case 1 -> tx.delete(products.remove(random.nextInt(products.size())));
      case 2 -> tx.rename(pickProduct(), "renamed-" + random.nextInt());
      case 3 -> tx.move(products.remove(random.nextInt(products.size())), east);
      case 4, 5 -> repriceRandomProducts(tx, PRODUCT_COUNT);
      case 6, 7 -> tx.set(products.getLast(), "price", random.nextInt());
      default -> repriceRandomProducts(tx, 2);
    }
  }

  private void insertProduct(TransactionBuilder tx) {
    products.add(tx.insert(prices, "sku-" + random.nextLong(), Map.of("price", 1)));
  }

  private void repriceRandomProducts(TransactionBuilder tx, int count) {
    IntStream.range(0, count).forEach(_ -> tx.set(pickProduct(), "price", random.nextInt()));
  }

  private ReplicaStatus getPriceLeader() {
    int shardId = ClusterMaps.toShardMap(cluster.getMap()).getShardId(prices.placementKey());
    return cluster.getReplicas().stream()
        .filter(replica -> replica.getShardId() == shardId && replica.getServing())
        .findFirst()
        .orElseThrow();
  }

  private NodeId pickProduct() {
    return products.get(random.nextInt(products.size()));
  }

  private SimulatedDevice addReader() {
    return addDevice(createReaderPrincipal());
  }

  private Principal createReaderPrincipal() {
    String subject = "reader-" + fleet.getDevices().size();
    return new Principal(subject, false, List.of("/west"), List.of(), List.of());
  }

  private long countEvents(PageCache.Event event) {
    return cluster.getCoverage().countPageEvents(event);
  }
}
