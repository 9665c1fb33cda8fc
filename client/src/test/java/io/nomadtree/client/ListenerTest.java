package io.nomadtree.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.state.ChangeCause;
import io.nomadtree.client.view.TreeReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListenerTest extends DeviceTestBase {
  private final List<Integer> totals = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();

  @Test
  void anErrorInAListenerFailsNoSaveAndEndsNoQuery() throws InterruptedException {
    downloadTree();
    Error error = new LinkageError("in the listener");
    device.watch(
        ListenerTest::readTotal,
        total -> {
          totals.add(total);
          if (total == 1) {
            throw error;
          }
        },
        failures::add);
    Thread thread =
        new Thread(
            () -> {
              addToTotal(1);
              addToTotal(1);
            });
    thread.setUncaughtExceptionHandler((source, failure) -> failures.add(failure));

    thread.start();
    thread.join();

    assertThat(totals).containsExactly(0, 1, 2);
    assertThat(failures).containsExactly(error);
  }

  @Test
  void reportsAChangeThatTheApplicationHasMadeToTheLastResult() {
    downloadTree();
    device.watch(
        reader -> new ArrayList<>(List.of(readTotal(reader))),
        result -> totals.add(result.set(0, 1)),
        failures::add);

    addToTotal(1);

    assertThat(totals).containsExactly(0, 1);
  }

  @Test
  void reportsNoChangeForUnchangedSubscriptions() {
    List<ChangeCause> causes = new ArrayList<>();
    device.addChangeListener(causes::add);

    device.subscribe("/north");
    device.subscribe("/north");

    assertThat(causes).containsExactly(ChangeCause.SUBSCRIPTIONS_CHANGED);
  }

  private static int readTotal(TreeReader reader) {
    return reader.getNode(ACME).getDecimal("total").intValueExact();
  }
}
