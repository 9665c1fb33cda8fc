package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * One history of up to three operations by two devices, on a new cluster with this tree. Each node
 * has {@code count = 1}, and the names make every combination, collision and cycle possible:
 *
 * <pre>
 * /a      node 0
 * /a/b    node 1
 * /b      node 2
 * /b/b    node 3, ensured
 * </pre>
 *
 * Node 4 is the one that the latest insert, ensure or {@code otherwise} of the history created.
 */
final class SmallHistory {
  private static final int CREATED_NODE = 4;

  /** A prime above the number of histories, so consecutive seeds visit each of them once. */
  private static final long STRIDE = 1_000_000_007;

  private static final String FIELD = "count";

  /**
   * The ways in which two devices can order and see three operations. {@code A} and {@code B}
   * select a device. Digits are one transaction with those operations, {@code s} is a sync, {@code
   * u} an upload, and {@code d} a sync during which the next transaction is saved. Operations are
   * numbered in the order of their verdicts. An operation made with all earlier ones in its
   * watermark is concurrent with none, but it meets the state that they left.
   */
  private static final List<String> SCHEDULES =
      List.of(
          "A 0 s",
          "A 01 s",
          "A 0 1 s",
          "A 0 u 1 s",
          "A 0 s 1 s",
          "A 0 s B 1 s",
          "A 0 s B d 1 s",
          "A 0 s B s 1 s",
          "A 012 s",
          "A 0 1 2 s",
          "A 0 u 1 u 2 s",
          "A 01 s B 2 s",
          "A 0 1 s B 2 s",
          "A 0 s B s A 1 s B 2 s",
          "A 0 s B 12 s",
          "A 0 s B 1 2 s",
          "A 0 s B 1 u 2 s",
          "A 0 s B d 1 2 s",
          "A 0 s B 1 s 2 s",
          "A 0 u B 1 s A 2 s",
          "A 0 s B 1 s A 2 s",
          "A 0 u B s 1 s A 2 s",
          "A 0 s B s 1 s A 2 s");

  private static final List<Action> ACTIONS = listActions();

  /** Beginnings of histories that end in a rejected operation. Most histories have one. */
  private static final Set<List<Object>> REJECTED_PREFIXES = ConcurrentHashMap.newKeySet();

  /** An operation on nodes of the tree. */
  private record Action(
      String description,
      boolean needsCreatedNode,
      BiConsumer<TransactionBuilder, NodeId[]> body) {}

  private final List<Action> actions = new ArrayList<>();
  private final NodeId[] nodes = new NodeId[CREATED_NODE + 1];
  private final String schedule;
  private SimulatedFleet fleet;
  private int lastActionIndex;

  /** Selects the history with {@code index}, from 0 to below {@link #countHistories}. */
  private SmallHistory(long index) {
    long remainder = index;
    int scheduleIndex = 0;
    while (remainder >= countHistories(SCHEDULES.get(scheduleIndex))) {
      remainder -= countHistories(SCHEDULES.get(scheduleIndex++));
    }
    schedule = SCHEDULES.get(scheduleIndex);
    for (int i = 0; i < countOperations(schedule); i++) {
      actions.add(ACTIONS.get((int) (remainder % ACTIONS.size())));
      remainder /= ACTIONS.size();
    }
  }

  private static long countHistories() {
    return SCHEDULES.stream().mapToLong(SmallHistory::countHistories).sum();
  }

  /** Returns null if the history is impossible, because an SDK rejects one of its operations. */
  static RunResult run(long seed) {
    long historyCount = countHistories();
    SmallHistory history = new SmallHistory(seed % historyCount * STRIDE % historyCount);
    try {
      return history.runSchedule();
    } catch (AssertionError e) {
      throw new AssertionError(history + ": " + e.getMessage(), e);
    }
  }

  private RunResult runSchedule() {
    if (REJECTED_PREFIXES.contains(getPrefix(0)) || REJECTED_PREFIXES.contains(getPrefix(1))) {
      return null;
    }
    Simulation simulation = new Simulation(1);
    fleet =
        new SimulatedFleet(
            simulation, new SimulatedCluster(simulation, 1, 1, RetentionPolicy.DEFAULT));
    SimulatedDevice first = addDevice("A");
    first.getDevice().transact(this::populate);
    fleet.drain(List.of(first));
    SimulatedDevice second = addDevice("B");
    fleet.drain(List.of(second));
    SimulatedDevice device = first;
    for (String step : schedule.split(" ", -1)) {
      switch (step) {
        case "A", "B" -> device = step.equals("A") ? first : second;
        case "s" -> fleet.drain(List.of(device));
        case "d" -> device.startSync(0);
        case "u" -> device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
        default -> {
          if (!saveTransaction(device, step)) {
            return null;
          }
        }
      }
      if (!step.equals("d")) {
        fleet.awaitSyncs(fleet.getDevices());
      }
    }
    return fleet.finishRun();
  }

  @Override
  public String toString() {
    return schedule + " with " + actions.stream().map(Action::description).toList();
  }

  private SimulatedDevice addDevice(String subject) {
    SimulatedDevice device =
        fleet.addDevice(Principal.createAdministrator(subject), new MemoryStore());
    device.getDevice().subscribe("/");
    return device;
  }

  private void populate(TransactionBuilder transaction) {
    nodes[0] = transaction.insert(NodeId.ROOT, "a", Map.of(FIELD, 1));
    nodes[1] = transaction.insert(nodes[0], "b", Map.of(FIELD, 1));
    nodes[2] = transaction.insert(NodeId.ROOT, "b", Map.of(FIELD, 1));
    nodes[3] = transaction.ensure(nodes[2], "b");
    transaction.add(nodes[3], FIELD, 1);
  }

  private boolean saveTransaction(SimulatedDevice device, String indexes) {
    try {
      device
          .getDevice()
          .transact(
              transaction -> indexes.chars().forEach(digit -> addAction(transaction, digit - '0')));
      return true;
    } catch (NomadtreeException _) {
      if (lastActionIndex < 2) {
        REJECTED_PREFIXES.add(getPrefix(lastActionIndex));
      }
      return false;
    }
  }

  private void addAction(TransactionBuilder transaction, int index) {
    lastActionIndex = index;
    if (actions.get(index).needsCreatedNode && nodes[CREATED_NODE] == null) {
      throw new NomadtreeException(ErrorCode.NOT_FOUND, "no operation has created a node yet");
    }
    actions.get(index).body.accept(transaction, nodes);
  }

  private List<Object> getPrefix(int lastIndex) {
    return List.of(schedule, actions.subList(0, Math.min(lastIndex + 1, actions.size())));
  }

  private static long countHistories(String schedule) {
    return (long) Math.pow(ACTIONS.size(), countOperations(schedule));
  }

  private static int countOperations(String schedule) {
    return (int) schedule.chars().filter(Character::isDigit).count();
  }

  private static List<Action> listActions() {
    List<Action> all = new ArrayList<>();
    for (int node = 0; node <= CREATED_NODE; node++) {
      all.addAll(listUnaryActions(node));
      for (int other = 0; other <= CREATED_NODE; other++) {
        if (other != node) {
          all.addAll(listBinaryActions(node, other));
        }
      }
    }
    return all;
  }

  private static List<Action> listUnaryActions(int node) {
    Map<String, BiConsumer<TransactionBuilder, NodeId[]>> bodies =
        Map.of(
            "insert", (tx, ids) -> ids[CREATED_NODE] = tx.insert(ids[node], "a", Map.of(FIELD, 1)),
            "ensure", (tx, ids) -> ids[CREATED_NODE] = tx.ensure(ids[node], "b"),
            "set", (tx, ids) -> tx.set(ids[node], FIELD, 0),
            "add", (tx, ids) -> tx.add(ids[node], FIELD, -1, Bounds.atLeast(0)),
            "order", (tx, ids) -> ids[CREATED_NODE] = addOrder(tx, ids[node]),
            "expect", (tx, ids) -> tx.readValidated(ids[node], FIELD),
            "expectChildren", (tx, ids) -> tx.expectChildren(ids[node]),
            "rename", (tx, ids) -> tx.rename(ids[node], node == 0 ? "b" : "a"),
            "delete", (tx, ids) -> tx.delete(ids[node]));
    return toActions(bodies, " " + node, node == CREATED_NODE);
  }

  private static List<Action> listBinaryActions(int node, int other) {
    Map<String, BiConsumer<TransactionBuilder, NodeId[]>> bodies =
        Map.of(
            "repoint", (tx, ids) -> tx.repoint(ids[node], "link", NodeReference.live(ids[other])),
            "move", (tx, ids) -> tx.move(ids[node], ids[other]),
            "merge", (tx, ids) -> tx.merge(ids[node], ids[other]),
            "mergeWithChildren", (tx, ids) -> tx.mergeWithChildren(ids[node], ids[other]));
    return toActions(bodies, " " + node + " " + other, Math.max(node, other) == CREATED_NODE);
  }

  private static List<Action> toActions(
      Map<String, BiConsumer<TransactionBuilder, NodeId[]>> bodies,
      String arguments,
      boolean needsCreatedNode) {
    return bodies.keySet().stream()
        .sorted()
        .map(name -> new Action(name + arguments, needsCreatedNode, bodies.get(name)))
        .toList();
  }

  /** An {@code otherwise} needs an insert of its own transaction, so the two count as one. */
  private static NodeId addOrder(TransactionBuilder transaction, NodeId account) {
    NodeId order = transaction.insert(account, "", Map.of(FIELD, 1));
    transaction.add(account, FIELD, -1, Bounds.atLeast(0), Fallback.set(order, FIELD, 5));
    return order;
  }
}
