package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.simulation.MemoryObjectStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;

/**
 * Scripts on an archived cluster with this tree. Each value and name that begins with {@link
 * #SECRET} is the customer's.
 *
 * <pre>
 * /west/SECRET-name {phone: SECRET-phone, balance: 10, tier: gold}
 *     contact {email: SECRET-email}, in a partition of its own
 * /west/bolt {phone: public-phone}
 * </pre>
 */
abstract class ErasureTestBase extends ArchiveRestoreTestBase {
  static final String SECRET = "zq7secret";
  static final String PHONE = SECRET + "-phone";

  ErasureOperator operator = new ErasureOperator(simulation, cluster);
  SimulatedDevice office;
  SimulatedDevice rep;
  NodeId west;
  NodeId customer;
  NodeId contact;
  NodeId bolt;

  @BeforeEach
  void populate() {
    office = addSubscriber();
    commit(
        office,
        tx -> {
          tx.setMetadata("import", "");
          west = tx.insert(NodeId.ROOT, "west", Map.of(), Placement.SPREAD);
          customer =
              tx.insert(
                  west,
                  SECRET + "-name",
                  Map.of("phone", PHONE, "balance", 10, "tier", "gold"),
                  Placement.SPREAD);
          contact =
              tx.insert(customer, "contact", Map.of("email", SECRET + "-email"), Placement.SPREAD);
          bolt = tx.insert(west, "bolt", Map.of("phone", "public-phone"), Placement.SPREAD);
        });
    rep = addSubscriber();
  }

  final SimulatedDevice addSubscriber() {
    return subscribe(addDevice());
  }

  final SimulatedDevice addSubscriber(Principal principal) {
    return subscribe(fleet.addDevice(principal, new MemoryStore()));
  }

  private SimulatedDevice subscribe(SimulatedDevice device) {
    device.getDevice().subscribe("/");
    sync(device);
    return device;
  }

  final void sync(SimulatedDevice device) {
    fleet.drain(List.of(device));
  }

  final TransactionId commit(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    assertThat(getVerdict(device, id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    return id;
  }

  final Verdict getVerdict(SimulatedDevice device, TransactionId id) {
    sync(device);
    return device.getDevice().findVerdict(id);
  }

  /** Syncs all devices and expires the archive, until the erasure is complete. */
  final StoredErasure complete(StoredErasure erasure) {
    operator.awaitRewrite(erasure);
    return operator.awaitProgress(
        erasure,
        progress -> progress.getCompletedAt() != 0,
        () -> {
          operator.expireArchive(erasure);
          fleet.drain(fleet.getDevices());
        });
  }

  final List<String> listCopies(MemoryObjectStore archive, String text) {
    return operator.listCopies(archive, fleet, text);
  }

  /** Sends an administrator's request, in which single quotes stand for double ones. */
  final CompletableFuture<JsonNode> sendRequest(int nodeId, String route, String request) {
    return cluster.getOffice(nodeId).call(route, request.replace('\'', '"'));
  }

  final JsonNode callOffice(String route, String request) {
    return simulation.await(sendRequest(1, route, request), 120_000);
  }

  final Map<String, Value> getFields(SimulatedDevice device, NodeId node) {
    return device.getDevice().read(view -> view.getNode(node)).fields();
  }
}
