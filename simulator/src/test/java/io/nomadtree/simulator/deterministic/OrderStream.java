package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.simulation.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Reps that each upload one order after another. It checks the invariant that each upload, be it an
 * order or not, has its verdict within {@link #VERDICT_TIMEOUT_MILLIS} of virtual time.
 */
final class OrderStream {
  private static final long VERDICT_TIMEOUT_MILLIS = 15_000;

  private record PendingUpload(TransactionId id, long startMillis) {}

  private final Simulation simulation;
  private final List<SimulatedDevice> reps;
  private final ObjIntConsumer<TransactionBuilder> orderWriter;
  private final Map<SimulatedDevice, PendingUpload> uploadsByDevice = new HashMap<>();
  private int orderCount;

  /** {@code orderWriter} gets the index of the rep. */
  OrderStream(
      Simulation simulation,
      List<SimulatedDevice> reps,
      ObjIntConsumer<TransactionBuilder> orderWriter) {
    this.simulation = simulation;
    this.reps = reps;
    this.orderWriter = orderWriter;
  }

  /** Returns the number of orders that have started in that time. */
  int runFor(long millis) {
    int startCount = orderCount;
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis++) {
      runStep();
    }
    return orderCount - startCount;
  }

  /** Uploads {@code body} from {@code device} while the orders continue. */
  Verdict awaitVerdict(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = startUpload(device, body);
    while (continueUpload(device)) {
      runStep();
    }
    return device.getDevice().findVerdict(id);
  }

  /** Starts at most one order, so that the orders overlap in all of their phases. */
  private void runStep() {
    boolean hasStarted = false;
    for (int i = 0; i < reps.size(); i++) {
      int repIndex = i;
      if (!continueUpload(reps.get(i)) && !hasStarted) {
        startUpload(reps.get(i), tx -> orderWriter.accept(tx, repIndex));
        orderCount++;
        hasStarted = true;
      }
    }
    simulation.runFor(1);
  }

  private TransactionId startUpload(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    uploadsByDevice.put(device, new PendingUpload(id, simulation.getNowMillis()));
    device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    return id;
  }

  /** Returns whether {@code device} still waits for a verdict. */
  private boolean continueUpload(SimulatedDevice device) {
    PendingUpload upload = uploadsByDevice.get(device);
    if (upload == null) {
      return false;
    }
    if (!device.isSyncing() && device.getDevice().findVerdict(upload.id) != null) {
      uploadsByDevice.remove(device);
      return false;
    }
    assertThat(simulation.getNowMillis() - upload.startMillis)
        .as("virtual ms without a verdict for %s", device.getPrincipal().subject())
        .isLessThan(VERDICT_TIMEOUT_MILLIS);
    device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    return true;
  }
}
