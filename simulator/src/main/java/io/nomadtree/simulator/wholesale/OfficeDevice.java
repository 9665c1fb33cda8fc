package io.nomadtree.simulator.wholesale;

import io.nomadtree.client.Device;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.GuardException;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.SimulatedDevice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** A back-office device that counts what its transactions achieved. Not thread-safe. */
final class OfficeDevice implements AutoCloseable {
  private static final String FAILED_SUFFIX = "Failed";

  private final SimulatedDevice device;
  private final Map<TransactionId, Action> pendingActions = new HashMap<>();
  private final List<Action> rejectedActions = new ArrayList<>();

  private record Action(String label, int itemCount) {}

  OfficeDevice(DeviceFactory devices, String name, Principal principal, Templates templates) {
    device =
        devices.openDevice(
            name, principal, templates.createPriceStore(), devices.createConnection());
  }

  Device getSdk() {
    return device.getSdk();
  }

  /** Downloads {@code subscriptions}, and returns the watermark. */
  long download(List<Subscription> subscriptions) {
    return device.sync(subscriptions).watermark();
  }

  /** Queues a transaction on {@code itemCount} items, unless a guard fails in the local view. */
  void queue(String label, int itemCount, Consumer<TransactionBuilder> body) {
    try {
      TransactionId id =
          getSdk()
              .transact(
                  transaction -> {
                    transaction.setMetadata(label, "");
                    body.accept(transaction);
                  })
              .transaction()
              .getId();
      pendingActions.put(id, new Action(label, itemCount));
    } catch (GuardException _) {
      rejectedActions.add(new Action(label, itemCount));
    }
  }

  /** Uploads the queue, and passes each label, with its outcome, and item count to {@code sink}. */
  void upload(ObjLongConsumer<String> sink) {
    rejectedActions.forEach(
        action -> sink.accept(action.label() + FAILED_SUFFIX, action.itemCount()));
    rejectedActions.clear();
    for (Verdict verdict : device.sync().verdicts()) {
      Action action = pendingActions.remove(verdict.getTransaction());
      if (action != null) {
        boolean isCommitted = verdict.getStatus() == VerdictStatus.COMMITTED;
        sink.accept(action.label() + (isCommitted ? "" : FAILED_SUFFIX), action.itemCount());
      }
    }
  }

  @Override
  public void close() {
    device.close();
  }
}
