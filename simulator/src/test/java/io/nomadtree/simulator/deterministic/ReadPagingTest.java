package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.server.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadPagingTest extends ScriptedTestBase {
  private static final long CLIENT_TIMEOUT_MILLIS = 3000;

  /** In simulated time. */
  private long maxPageMillis;

  /** One page with a call for each child outlasted the client's timeout for a silent node. */
  @Test
  void endsAPageEarlyIfSiblingsAreOnDifferentShards() {
    List<String> expectedNames = insertTerritories(6000, 0);

    List<List<String>> pages = readPages(0);

    assertThat(pages).hasSizeBetween(2, 10);
    assertThat(pages.stream().flatMap(List::stream).toList()).isEqualTo(expectedNames);
  }

  @Test
  void endsEachPageBeforeTheClientsTimeoutOnASlowNetwork() {
    List<String> expectedNames = insertTerritories(1000, 0);
    simulation.getNetwork().setConditions(new SimulatedNetwork.Conditions(100, 0, 0, 0, 1));

    List<List<String>> pages = readPages(0);

    assertThat(maxPageMillis).isBetween(1000L, CLIENT_TIMEOUT_MILLIS - 1);
    assertThat(pages.stream().flatMap(List::stream).toList()).isEqualTo(expectedNames);
    simulation.getNetwork().setConditions(SimulatedNetwork.Conditions.HEALTHY);
  }

  @Test
  void keepsOrderAndPageSizeWhenReadingAhead() {
    List<String> expectedNames = insertTerritories(100, 5);

    List<List<String>> pages = readPages(17);

    assertThat(pages).allSatisfy(page -> assertThat(page).hasSizeLessThanOrEqualTo(17));
    assertThat(pages.stream().flatMap(List::stream).toList()).isEqualTo(expectedNames);
  }

  /** Returns the names in pre-order. */
  private List<String> insertTerritories(int territoryCount, int accountsPerTerritory) {
    List<String> names = new ArrayList<>(List.of("territories"));
    commit(
        office,
        tx -> {
          NodeId parent = tx.insert(NodeId.ROOT, names.getFirst(), Map.of());
          for (int i = 0; i < territoryCount; i++) {
            names.add("t%04d".formatted(i));
            NodeId territory = tx.insert(parent, names.getLast(), Map.of(), Placement.SPREAD);
            for (int j = 0; j < accountsPerTerritory; j++) {
              names.add("a" + i + "-" + j);
              tx.insert(
                  territory,
                  names.getLast(),
                  Map.of(),
                  j == 1 ? Placement.SPREAD : Placement.INHERIT);
            }
          }
        });
    return names;
  }

  private List<List<String>> readPages(int maxNodeCount) {
    ReadRequest.Builder request =
        ReadRequest.newBuilder().setPath("/territories").setMaxNodeCount(maxNodeCount);
    List<List<String>> pages = new ArrayList<>();
    do {
      long startMillis = simulation.getNowMillis();
      ReadResponse page = cluster.call((node, operator) -> node.read(operator, request.build()));
      maxPageMillis = Math.max(maxPageMillis, simulation.getNowMillis() - startMillis);
      pages.add(page.getNodesList().stream().map(Node::getName).toList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return pages;
  }
}
