package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The {@code other_dependencies} of failed verdicts. */
final class DependencyScriptTest extends ScriptedTestBase {
  @Test
  void revealsNoValueOutsideTheGrants() {
    restrictRepToWest();

    assertThat(listDependencies(queueFalseBoundBehindFailure(bolt))).isEmpty();
  }

  @Test
  void revealsNoValueToRevokedSubject() {
    rep.getMonitor().allowRevocation();
    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder()
            .setSubject("rep")
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .build();
    cluster.call((node, operator) -> node.updateDevice(operator, request));

    assertThat(listDependencies(queueFalseBoundBehindFailure(bolt))).isEmpty();
  }

  @Test
  void revealsNoDeleteOutsideTheGrants() {
    NodeId totals = shareEnsured(bolt, "totals");
    commit(office, tx -> tx.delete(totals));
    restrictRepToWest();
    queueRefused(tx -> tx.ensure(bolt, "totals"));

    assertThat(listDependencies(queue(tx -> tx.add(totals, "count", 1)))).isEmpty();
  }

  @Test
  void listsDependencyOnAccountThatWasReassignedSinceTheBase() {
    restrictRepToWest();
    TransactionId id = queueFalseBoundBehindFailure(acme);
    commit(office, tx -> tx.move(acme, east));

    assertThat(listDependencies(id)).hasSize(1);
  }

  @Test
  void listsNoDependencyOfItsPredecessor() {
    List<NodeId> nodes = new ArrayList<>(List.of(acme));
    List<TransactionId> ids = new ArrayList<>();
    ids.add(queueRefused(tx -> nodes.add(tx.insert(acme, "", Map.of()))));
    while (ids.size() < 10) {
      ids.add(
          queue(
              tx -> {
                tx.add(nodes.getLast(), "count", 1);
                tx.add(nodes.get(nodes.size() - 2), "count", 1);
                nodes.add(tx.insert(acme, "", Map.of()));
              }));
    }

    assertDepends(ids.get(9), ids.get(8));
    assertThat(listDependencies(ids.get(9))).containsExactly(ids.get(7));
  }

  /** Returns a transaction that fails before it reaches a bound which needs its predecessor. */
  private TransactionId queueFalseBoundBehindFailure(NodeId account) {
    queueRefused(tx -> tx.add(account, "stock", 5));
    commit(office, tx -> tx.set(west, "manager", "office"));
    return queue(
        tx -> {
          tx.set(west, "manager", "rep");
          tx.add(account, "stock", -12, Bounds.atLeast(0));
        });
  }

  private List<TransactionId> listDependencies(TransactionId id) {
    return getVerdict(id).getOtherDependenciesList();
  }
}
