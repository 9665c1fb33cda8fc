package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.runtime.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The time of a page of the feed with a path, on a slow network. */
class FeedPagingScriptTest extends ScriptedTestBase {
  private static final String FEED_ROUTE = "GET /v1/feed";
  private static final int HOME_SHARD_ID = 2;
  private static final int DISMISSAL_COUNT = 600;
  private static final long TIMEOUT_MILLIS = 600_000;

  @Test
  void passesDismissalsOutsideThePathInOnePage() {
    String request = dismissRefusals();
    simulation.getNetwork().setMinLatencyMillis(20);

    JsonNode page = readPage(request);

    assertThat(page.get("hasMore").asBoolean()).isFalse();
    // Three dismissals of work in /west, and the last commit.
    assertThat(page.get("events")).hasSize(4);
  }

  @Test
  void endsASlowPageEarlyAndLosesNoEvent() {
    String request = dismissRefusals();
    List<String> expected = listTransactions(readPage(request));
    simulation.getNetwork().setMinLatencyMillis(200);

    JsonNode page = readPage(request);
    assertThat(page.get("hasMore").asBoolean()).isTrue();
    List<String> transactions = new ArrayList<>(listTransactions(page));
    while (page.get("hasMore").asBoolean()) {
      page = readPage(formatRequest(page.get("cursor").asText()));
      transactions.addAll(listTransactions(page));
    }

    assertThat(transactions).isEqualTo(expected);
    simulation.getNetwork().setMinLatencyMillis(0);
  }

  @Test
  void endsACancelledRequestAtItsNextCall() {
    String request = dismissRefusals();
    simulation.getNetwork().setMinLatencyMillis(20);
    Cancellation cancellation = new Cancellation();
    CompletableFuture<JsonNode> page = getOffice().call(FEED_ROUTE, request, cancellation);
    simulation.runFor(500);
    assertThat(page).isNotDone();

    cancellation.cancelRequest("the client has gone");
    simulation.runUntil("the request to end", 2000, page::isDone);

    assertThat(page.exceptionNow())
        .isInstanceOf(NomadtreeException.class)
        .hasMessage("the client has gone");
  }

  /** Returns the request for the feed of /west from before the dismissals. */
  private String dismissRefusals() {
    NodeId lost = insertOnShard(1, west);
    rep = addDeviceOnShard(HOME_SHARD_ID);
    commit(
        office,
        tx -> {
          tx.delete(bolt);
          tx.delete(lost);
        });
    List<TransactionId> refused = new ArrayList<>();
    for (int index = 0; index < DISMISSAL_COUNT; index++) {
      NodeId parent = index % 200 == 199 ? lost : bolt;
      refused.add(queue(tx -> tx.insert(parent, "", Map.of(), Placement.SPREAD)));
    }
    sync(rep);
    String cursor = readPage("{\"from\": \"latest\"}").get("cursor").asText();
    refused.forEach(rep.getDevice()::dismiss);
    sync(rep);
    commit(office, tx -> tx.set(acme, "phone", "2"));
    return formatRequest(cursor);
  }

  private static String formatRequest(String cursor) {
    return "{\"path\": \"/west\", \"limit\": 1000, \"cursor\": \"%s\"}".formatted(cursor);
  }

  private static List<String> listTransactions(JsonNode page) {
    return page.get("events")
        .valueStream()
        .map(event -> event.get("transaction").asText())
        .toList();
  }

  private JsonNode readPage(String request) {
    return simulation.await(getOffice().call(FEED_ROUTE, request), TIMEOUT_MILLIS);
  }

  /** Returns the office of a node that has to call another one for the rep's transactions. */
  private SimulatedOffice getOffice() {
    int leaderNodeId =
        cluster.getReplicas().stream()
            .filter(replica -> replica.getShardId() == HOME_SHARD_ID && replica.getServing())
            .findFirst()
            .orElseThrow()
            .getLeaderNodeId();
    return cluster.getOffice(leaderNodeId % 3 + 1);
  }
}
