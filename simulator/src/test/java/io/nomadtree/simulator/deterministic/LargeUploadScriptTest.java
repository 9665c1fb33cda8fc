package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.LinkEstimate;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Transactions that are larger than the batches of a weak link, which drops while nodes restart.
 */
class LargeUploadScriptTest extends ScriptedTestBase {
  private static final int MAX_PIECE_REQUEST_BYTES = 17 << 10;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void commitsEachTransactionOnceInSmallRequests(int seed) {
    Random random = new Random(seed);
    MemoryStore store = new MemoryStore();
    rep = fleet.addDevice(Principal.createAdministrator("weak-rep"), store);
    rep.getDevice().subscribe("/");
    sync(rep);
    List<TransactionId> ids = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      String text = "x".repeat(150_000 + random.nextInt(50_000));
      ids.add(
          queue(
              tx -> {
                tx.insert(acme, "", Map.of("text", text));
                tx.add(bolt, "stock", 1);
              }));
      ids.add(queue(tx -> tx.add(bolt, "stock", 1)));
    }
    DeviceState.Builder state = store.readState().toBuilder();
    state.setLink(LinkEstimate.newBuilder().setUploadBytes(8 << 10).setSplitsTransactions(true));
    store.writeEntries(state.build(), List.of());
    List<SyncRequest> requests = new ArrayList<>();
    rep.getMonitor()
        .setMessageListener(
            message -> {
              if (message instanceof SyncRequest request) {
                requests.add(request);
              }
            });

    for (int round = 0; round < 6; round++) {
      rep.startSync(0.05);
      simulation.runFor(50 + random.nextInt(400));
      if (random.nextBoolean()) {
        rep.restart();
      }
      int nodeId = 1 + random.nextInt(3);
      simulation.getNode(nodeId).kill();
      simulation.getNode(nodeId).start();
    }
    sync(rep);

    ids.forEach(this::assertCommitted);
    assertThat(getNumber("/east/bolt", "stock")).isEqualTo(10 + ids.size());
    assertThat(requests).allMatch(request -> request.getSerializedSize() < MAX_PIECE_REQUEST_BYTES);
  }
}
