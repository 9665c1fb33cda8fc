package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Devices carry small parts of an account whose orders change all the time. The checker compares
 * each of their downloads with the tree.
 */
class BusyPartitionScriptTest extends ScriptedTestBase {
  private static final String ACCOUNT_PATH = "/west/acme";
  private static final int ORDER_COUNT = 400;
  private static final List<String> NAMES = List.of("a", "b", "c");

  private final List<NodeId> orderIds = new ArrayList<>();
  private NodeId orders;
  private NodeId notes;

  @BeforeEach
  void insertContainers() {
    commit(
        office,
        tx -> {
          orders = tx.insert(acme, "orders", Map.of());
          notes = tx.insert(acme, "notes", Map.of());
          NAMES.forEach(name -> tx.insert(notes, name, Map.of()));
        });
  }

  @Test
  void readsNoChangesOutsideTheScope() {
    SimulatedDevice first = addReader(createSubscription("").addExcludedPaths(getPath("/orders")));
    List<SimulatedDevice> devices =
        List.of(
            addReader(createSubscription("").addExcludedPaths(getPath("/orders"))),
            addReader(createSubscription("").setDepth(1)),
            addReader(createSubscription("/notes/a")));
    placeOrders(ORDER_COUNT);
    commit(
        office,
        tx -> {
          tx.ensure(acme, "visits");
          tx.insert(tx.resolve(getPath("/notes/a")), "", Map.of("text", "new"));
          tx.rename(tx.resolve(getPath("/notes/b")), "renamed");
          tx.delete(orderIds.removeLast());
          orderIds.subList(0, 50).forEach(order -> tx.set(order, "status", "shipped"));
        });
    // The first download summarizes the range for all others.
    sync(first);
    // Followers apply entries later, and their cursors are counted too.
    simulation.runFor(1000);

    for (SimulatedDevice device : devices) {
      long initialStepCount = countCursorSteps();
      sync(device);
      // The attempt to read the changes directly takes up to half of this.
      assertThat(countCursorSteps() - initialStepCount).isLessThan(ORDER_COUNT / 2);
    }
  }

  @Test
  void readsNoChangesOutsideTheScopeIfTheirSummaryIsTooLarge() {
    restartWithCache(256 << 10);
    List<SimulatedDevice> devices = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      devices.add(addReader(createSubscription("").addExcludedPaths(getPath("/orders"))));
      placeOrders(1);
    }
    placeOrders(ORDER_COUNT);
    commit(
        office,
        tx -> {
          tx.rename(tx.resolve(getPath("/notes/b")), "renamed");
          tx.set(contact, "phone", "2");
          orderIds.forEach(order -> tx.set(order, "status", "shipped"));
        });
    // The first download finds that the summary does not fit.
    sync(devices.removeFirst());
    simulation.runFor(1000);

    for (SimulatedDevice device : devices) {
      long initialStepCount = countCursorSteps();
      sync(device);
      assertThat(countCursorSteps() - initialStepCount).isLessThan(ORDER_COUNT / 4);
    }
  }

  private void restartWithCache(long cacheBytes) {
    cluster.setCacheBytes(cacheBytes);
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
  }

  @Test
  void readsFewLinksOutsideTheScope() {
    SimulatedDevice device = addReader(createSubscription("").addExcludedPaths(getPath("/orders")));
    insertLinkedOrders(2000);
    commit(office, tx -> tx.set(contact, "phone", "2"));
    sync(device);

    commit(office, tx -> tx.set(contact, "phone", "3"));
    long initialStepCount = countCursorSteps();
    sync(device);
    assertThat(countCursorSteps() - initialStepCount).isLessThan(500);
  }

  @Test
  void readsUnchangedLinksOnceForDevicesWithDifferentWatermarks() {
    insertLinkedOrders(200);
    SimulatedDevice early = addReader(createSubscription(""));
    commit(office, tx -> tx.insert(orders, "added", Map.of(), Placement.SPREAD));
    SimulatedDevice second = addReader(createSubscription(""));
    SimulatedDevice third = addReader(createSubscription(""));
    sync(early);
    simulation.runFor(1000);

    long initialStepCount = countCursorSteps();
    sync(second);
    sync(third);

    assertThat(countCursorSteps() - initialStepCount).isLessThan(100);
  }

  @Test
  void omitsNodeThatOneCommitInsertsAndMovesOutOfScope() {
    SimulatedDevice device = addReader(createSubscription("/notes/a"));
    placeOrders(ORDER_COUNT);
    NodeId carriedNote = office.getDevice().read(view -> view.getChildren(notes)).getFirst().id();
    commit(office, tx -> tx.move(tx.insert(carriedNote, "", Map.of()), orders));

    sync(device);

    List<TreeNode> children = device.getDevice().read(view -> view.getChildren(carriedNote));
    assertThat(children).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void followsRandomChangesAcrossTheEdgesOfScopes(int seed) {
    followRandomChanges(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void followsRandomChangesIfNoSummaryFits(int seed) {
    restartWithCache(4 << 10);
    followRandomChanges(seed);
  }

  private void followRandomChanges(int seed) {
    Random random = new Random(seed);
    List<SimulatedDevice> devices =
        List.of(
            addReader(createSubscription("").addExcludedPaths(getPath("/orders"))),
            addReader(createSubscription("").addExcludedPaths(getPath("/orders"))),
            addReader(
                createSubscription("")
                    .addExcludedPaths(getPath("/orders"))
                    .addExcludedPaths(getPath("/notes/a"))),
            addReader(createSubscription("/notes").setDepth(2)),
            addReader(createSubscription("/notes/b")),
            addReader(createSubscription("")));
    placeOrders(ORDER_COUNT);
    insertLinkedOrders(70);
    for (int round = 0; round < 120; round++) {
      for (int i = random.nextInt(4); i >= 0; i--) {
        int changeCount = 1 + random.nextInt(4);
        office
            .getDevice()
            .transact(
                tx -> IntStream.range(0, changeCount).forEach(_ -> changeRandomNode(tx, random)));
      }
      devices.get(random.nextInt(devices.size())).startSync(0);
      sync(office);
    }
    fleet.drain(devices);
  }

  /** Changes a node below the notes or below one order, or moves one between the two. */
  private void changeRandomNode(TransactionBuilder tx, Random random) {
    List<NodeId> nodes = new ArrayList<>(List.of(notes, orderIds.getFirst()));
    for (int i = 0; i < nodes.size(); i++) {
      tx.snapshot().getChildren(nodes.get(i)).forEach(child -> nodes.add(child.id()));
    }
    NodeId parent = nodes.get(random.nextInt(nodes.size()));
    String name = NAMES.get(random.nextInt(NAMES.size()));
    if (nodes.size() < 6 || (nodes.size() < 12 && random.nextInt(5) == 0)) {
      tx.set(tx.ensure(parent, "ensured-" + name), "count", random.nextInt());
      Placement placement = random.nextInt(4) == 0 ? Placement.SPREAD : Placement.INHERIT;
      tx.insert(tx.insert(parent, "", Map.of("count", 1), placement), name, Map.of());
      return;
    }
    TreeNode node = tx.snapshot().getNode(nodes.get(random.nextInt(2, nodes.size())));
    int choice = random.nextInt(12);
    if (choice == 0) {
      tx.delete(node.id());
    } else if (choice == 11) {
      tx.move(tx.insert(node.id(), "", Map.of("count", 1)), parent);
    } else if (choice < 6 && canMove(tx, node, parent, choice == 1 ? name : node.name())) {
      if (choice == 1) {
        tx.rename(node.id(), name);
      }
      tx.move(node.id(), parent);
    } else {
      tx.add(node.id(), "count", 1);
    }
  }

  private boolean canMove(TransactionBuilder tx, TreeNode node, NodeId parent, String name) {
    for (NodeId above = parent;
        !above.equals(acme);
        above = tx.snapshot().getNode(above).parent()) {
      if (above.equals(node.id())) {
        return false;
      }
    }
    return !node.id().isEnsured()
        && (name.isEmpty()
            || List.of(parent, node.parent()).stream()
                .flatMap(owner -> tx.snapshot().getChildren(owner).stream())
                .noneMatch(other -> other.name().equals(name) && !other.id().equals(node.id())));
  }

  private void insertLinkedOrders(int count) {
    commit(
        office,
        tx ->
            IntStream.range(0, count)
                .forEach(_ -> tx.insert(orders, "", Map.of(), Placement.NEAR)));
  }

  private void placeOrders(int count) {
    IntStream.range(0, count)
        .forEach(
            _ ->
                office
                    .getDevice()
                    .transact(
                        tx -> {
                          orderIds.add(tx.insert(orders, "", Map.of("text", "x".repeat(400))));
                          tx.add(acme, "stock", 1);
                        }));
    sync(office);
  }

  private SimulatedDevice addReader(Subscription.Builder subscription) {
    SimulatedDevice device =
        addDevice(Principal.createAdministrator("reader-" + fleet.getDevices().size()));
    device.getDevice().subscribe(List.of(subscription.build()));
    sync(device);
    return device;
  }

  private static Subscription.Builder createSubscription(String relativePath) {
    return Subscription.newBuilder().setPath(getPath(relativePath));
  }

  private static String getPath(String relativePath) {
    return ACCOUNT_PATH + relativePath;
  }

  private long countCursorSteps() {
    return simulation.getNodes().stream()
        .mapToLong(node -> node.getDisk().countCursorSteps())
        .sum();
  }
}
