package io.nomadtree.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.protocol.GuardFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreUpgradeTest {
  @Test
  void opensAndExtendsTheStoreOfRelease020(@TempDir Path directory) throws IOException {
    Path store = FormatFixtures.extract("device-store-0.2.0", directory);
    for (int savedCount = 0; savedCount < 2; savedCount++) {
      try (JsonDevice rep =
          new JsonDevice(Device.open(store, ClientOptions.of(List.of(), "none")), "")) {
        // The replica has 2, an uncovered commit adds 10, and a pending transaction 100.
        assertThat(rep.getField("/acme", "total")).isEqualTo(String.valueOf(112 + savedCount));
        assertThat(rep.device().getPendingTransactions()).hasSize(1 + savedCount);
        assertThat(rep.device().getRefusals())
            .extracting(record -> record.getVerdict().getGuardFailure())
            .containsExactly(GuardFailure.VALUE_CHANGED);
        rep.transact("{'op':'add','node':'/acme','field':'total','delta':1}");
      }
    }
  }
}
