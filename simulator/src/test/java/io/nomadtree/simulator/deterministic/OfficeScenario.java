package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * One seeded run of the JSON API under faults. Orders are committed, reverted, or refused and
 * retried, and a consumer follows the feed. Each request goes to any nodes until one answers, so
 * its copies overlap, and yet it must take effect once.
 */
final class OfficeScenario {
  private static final int NODE_COUNT = 3;
  private static final int ORDER_COUNT = 30;
  private static final int TIMEOUT_MILLIS = 600_000;

  /**
   * One seed runs at a time: a simulated thread that waits for another seed's lock, such as the
   * log's, would be woken from outside its simulation. It is no monitor, because a carrier of
   * virtual threads must hold none.
   */
  static final Lock RUN_LOCK = new ReentrantLock();

  private final Simulation simulation;
  private final Random random;
  private final SimulatedCluster cluster;
  private final Set<String> liveOrders = new TreeSet<>();
  private final List<String> committedOrders = new ArrayList<>();
  private final List<JsonNode> events = new ArrayList<>();
  private boolean isEnding;

  /** The reply that created /orders, and /closed, which has been deleted since. */
  private JsonNode creation;

  private OfficeScenario(long seed) {
    simulation = SimulatedCluster.createSimulation(seed);
    random = simulation.getRandom();
    cluster =
        new SimulatedCluster(
            simulation,
            NODE_COUNT,
            1 + random.nextInt(6),
            RetentionPolicy.DEFAULT,
            /* isRestoreTarget= */ false,
            SimulatedCluster.archiveTo(new MemoryObjectStore(simulation)));
  }

  /** Throws if a check fails. Returns the hash of the simulation's trace. */
  static long run(long seed) {
    RUN_LOCK.lock();
    try {
      OfficeScenario scenario = new OfficeScenario(seed);
      scenario.runOrders();
      scenario.checkResults();
      return scenario.simulation.getTraceHash();
    } finally {
      RUN_LOCK.unlock();
    }
  }

  private void runOrders() {
    creation =
        await(
            transact(
                "'create'",
                "{'op':'insert','parent':'/','name':'orders','as':'orders'},{'op':'insert','parent':'/','name':'closed','as':'closed'}"));
    await(transact("'close'", "{'op':'delete','node':'/closed'}"));
    FaultInjector injector =
        new FaultInjector(
            simulation, EnumSet.allOf(FaultInjector.Fault.class), cluster::canLoseDisk);
    CompletableFuture<Void> consumer = followFeed("'from':'earliest'");
    int maxGapMillis = 2 << random.nextInt(10);
    List<CompletableFuture<?>> orders = new ArrayList<>();
    for (int index = 0; index < ORDER_COUNT; index++) {
      orders.add(placeOrder("order-" + index));
      simulation.runFor(random.nextInt(maxGapMillis));
    }
    injector.stop();
    orders.forEach(this::await);
    isEnding = true;
    await(consumer);
  }

  private CompletableFuture<?> placeOrder(String name) {
    committedOrders.add(name);
    liveOrders.add(name);
    boolean isRefused = random.nextInt(3) == 0;
    String options =
        "'%1$s','metadata':{'label':'order','businessKey':'%1$s'},'base':%2$s"
            .formatted(name, isRefused ? creation.get("commitTimestamp") : "null");
    String operations =
        "{'op':'insert','parent':'%s','name':'%s'},{'op':'add','node':'/orders','field':'count','delta':1}"
            .formatted(isRefused ? "/closed" : "/orders", name);
    return transact(options, operations)
        .thenCompose(
            verdict -> {
              assertThat(verdict.get("status").textValue())
                  .as("%s", verdict)
                  .isEqualTo(isRefused ? "refused" : "committed");
              if (isRefused) {
                return retryOrder(verdict.get("transaction"));
              }
              // A node that is not found fails the run.
              return send("GET /v1/tree", "{'node':'/orders/%s'}", name)
                  .thenCompose(
                      _ ->
                          random.nextBoolean()
                              ? revertOrder(name, verdict.get("transaction"))
                              : CompletableFuture.completedFuture(null));
            });
  }

  private CompletableFuture<Void> retryOrder(JsonNode id) {
    return send(
            "POST /v1/inbox/retry",
            "{'transaction':%s,'redirects':{%s:%s}}",
            id,
            creation.at("/nodes/closed"),
            creation.at("/nodes/orders"))
        .thenAccept(reply -> assertThat(reply.hasNonNull("resolution")).as("%s", reply).isTrue());
  }

  private CompletableFuture<Void> revertOrder(String name, JsonNode id) {
    liveOrders.remove(name);
    return send("POST /v1/revert", "{'transaction':%s}", id)
        .thenAccept(
            reply ->
                assertThat(reply.at("/results/0/outcome").textValue())
                    .as("%s", reply)
                    .isIn("reverted", "alreadyReverted"));
  }

  private CompletableFuture<Void> followFeed(String start) {
    boolean isLast = isEnding;
    return send(
            "GET /v1/feed",
            "{%s,'limit':%d,'waitMillis':%d}",
            start,
            1 + random.nextInt(10),
            isLast ? 0 : 1000)
        .thenCompose(
            page -> {
              page.get("events").forEach(events::add);
              return isLast && !page.get("hasMore").booleanValue()
                  ? CompletableFuture.completedFuture(null)
                  : followFeed("'cursor':" + page.get("cursor"));
            });
  }

  private void checkResults() {
    JsonNode orders = await(send("GET /v1/tree", "{'node':'/orders'}")).get("node");
    assertThat(orders.path("children"))
        .extracting(child -> child.get("name").textValue())
        .containsExactlyInAnyOrderElementsOf(liveOrders);
    assertThat(orders.at("/fields/count").intValue()).isEqualTo(liveOrders.size());
    assertThat(await(send("GET /v1/inbox", "{}")).get("transactions")).isEmpty();
    assertThat(events)
        .extracting(event -> event.get("timestamp").textValue())
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(listCommittedKeys("order")).containsExactlyInAnyOrderElementsOf(committedOrders);
    assertThat(listCommittedKeys("revert")).hasSize(committedOrders.size() - liveOrders.size());
  }

  private List<String> listCommittedKeys(String label) {
    return events.stream()
        .filter(
            event ->
                event.get("status").textValue().equals("committed")
                    && event.at("/metadata/label").asText().equals(label))
        .map(event -> event.at("/metadata/businessKey").textValue())
        .toList();
  }

  /** {@code keyAndOptions} is the value of the idempotency key, and any further keys. */
  private CompletableFuture<JsonNode> transact(String keyAndOptions, String operations) {
    return send(
        "POST /v1/transact", "{'idempotencyKey':%s,'operations':[%s]}", keyAndOptions, operations);
  }

  /**
   * Yields the first reply to any copy of the request, or its first error that is not transient.
   */
  @FormatMethod
  private CompletableFuture<JsonNode> send(
      String route, @FormatString String template, Object... arguments) {
    CompletableFuture<JsonNode> result = new CompletableFuture<>();
    sendCopy(route, template.formatted(arguments).replace('\'', '"'), result);
    return result;
  }

  private void sendCopy(String route, String request, CompletableFuture<JsonNode> result) {
    if (result.isDone()) {
      return;
    }
    var _ =
        cluster
            .getOffice(1 + random.nextInt(NODE_COUNT))
            .call(route, request)
            .whenComplete(
                (reply, error) -> {
                  if (error == null) {
                    simulation.schedule(() -> result.complete(reply), 1);
                  } else if (!Futures.toError(error).isTransient()) {
                    result.completeExceptionally(
                        new AssertionError(route + " " + request + ": " + error, error));
                  }
                });
    simulation.schedule(() -> sendCopy(route, request, result), 1L << (2 + random.nextInt(11)));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT_MILLIS);
  }
}
