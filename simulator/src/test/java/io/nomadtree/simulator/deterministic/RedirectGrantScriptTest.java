package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Retry;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A subject names a redirected order and its old account, and has a grant on neither. */
final class RedirectGrantScriptTest {
  private static final Principal OTHER_SUBJECT =
      new Principal("other", false, List.of(), List.of("/other"), List.of());

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 3, RetentionPolicy.DEFAULT);
  private final SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);
  private final Map<String, NodeId> nodesByName = new HashMap<>();

  @Test
  void revealsNoRedirectToAnotherHomeKey() {
    assertThat(listRevealedRedirects(/* homeKeyOffset= */ 1)).isEmpty();
  }

  @Test
  void revealsNoRedirectToAnotherSubjectWithTheHomeKeyOfTheOrder() {
    assertThat(listRevealedRedirects(/* homeKeyOffset= */ 0)).isEmpty();
  }

  private List<Redirect> listRevealedRedirects(long homeKeyOffset) {
    Transaction order = redirectOrder();
    Transaction.Builder work =
        Transaction.newBuilder().setBase(order.getBase()).setEpoch(order.getEpoch());
    for (String name : List.of("old", "order")) {
      work.addOperationsBuilder()
          .getAddBuilder()
          .setNode(nodesByName.get(name).toBytes())
          .setField("count")
          .setDelta("1");
    }
    work.getIdBuilder().setHomeKey(order.getId().getHomeKey() + homeKeyOffset).setNonce(1);
    uploadAsOtherSubject(work.build());
    work.setPredecessorNonce(1).setPendingPredecessorCount(1).getIdBuilder().setNonce(2);
    return uploadAsOtherSubject(work.build()).getDependencyRedirectsList();
  }

  /** Returns the refused first attempt. */
  private Transaction redirectOrder() {
    SimulatedDevice office = addDevice("office");
    insertNode(office, NodeId.ROOT, "old");
    insertNode(office, NodeId.ROOT, "new");
    fleet.drain(List.of(office));
    NodeId oldAccount = nodesByName.get("old");
    SimulatedDevice rep = addDevice("rep");
    Transaction order = insertNode(rep, oldAccount, "order");
    office.getDevice().transact(tx -> tx.delete(oldAccount));
    fleet.drain(List.of(office));
    fleet.drain(List.of(rep));
    Retry retry = Retry.of(order.getId(), rep.getDevice().getRefusals());
    rep.getDevice().retry(retry.redirect(oldAccount, nodesByName.get("new")));
    fleet.drain(List.of(rep));
    return order;
  }

  private Transaction insertNode(SimulatedDevice device, NodeId parent, String name) {
    return device
        .getDevice()
        .transact(tx -> nodesByName.put(name, tx.insert(parent, name, Map.of())))
        .transaction();
  }

  private Verdict uploadAsOtherSubject(Transaction transaction) {
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(transaction.getId().getHomeKey())
            .setSkipDownload(true)
            .addTransactions(transaction)
            .build();
    List<Verdict> verdicts = new ArrayList<>();
    cluster.call(
        (_, _) ->
            cluster
                .findNode(cluster.getUrls().getFirst())
                .sync(
                    OTHER_SUBJECT,
                    SimulatedLink.toInput(request),
                    frame -> {
                      verdicts.addAll(frame.getVerdicts().getVerdictsList());
                      return CompletableFuture.completedFuture(null);
                    }));
    return verdicts.getFirst();
  }

  private SimulatedDevice addDevice(String subject) {
    SimulatedDevice device =
        fleet.addDevice(Principal.createAdministrator(subject), new MemoryStore());
    device.getDevice().subscribe("/");
    fleet.drain(List.of(device));
    return device;
  }
}
