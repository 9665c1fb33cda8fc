package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreUpgradeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void opensAndExtendsTheStoreOfRelease020(boolean losesFirstPage, @TempDir Path directory)
      throws IOException {
    Path store = FormatFixtures.extract("device-store-0.2.0", directory);
    if (losesFirstPage) {
      DamagedStoreTest.zeroPages(store.resolve("device.sqlite"), "SQLite format 3");
    }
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

  @Test
  void noticesAChangeToAnEarlierTransactionAfterTheUpgrade(@TempDir Path directory)
      throws IOException {
    Path store = FormatFixtures.extract("device-store-0.2.0", directory);
    SqliteStore.open(store).close();

    assertChangedTransactionIsOmitted(store);
  }

  /** Release 0.2.0 stored nothing to compare a transaction with. */
  @Test
  void reportsEarlierTransactionsAsUnverifiedAndRequestsOneWholeDownload(@TempDir Path directory)
      throws IOException {
    Path store = FormatFixtures.extract("device-store-0.2.0", directory);
    try (SqliteStore opened = SqliteStore.open(store)) {
      assertThat(opened.readState().getCursor()).isEmpty();
      ByteString cursor = ByteString.copyFromUtf8("next");
      opened.writeEntries(opened.readState().toBuilder().setCursor(cursor).build(), List.of());
    }

    SqliteStore reopened = SqliteStore.open(store);
    try (Device device = Device.open(reopened, ClientOptions.of(List.of(), "none"))) {
      List<Transaction> earlier = device.getPendingTransactions();
      device.transact(tx -> tx.insert(NodeId.ROOT, "", Map.of()));

      assertThat(device.getUnverifiedTransactions()).hasSize(1).isEqualTo(earlier);
      assertThat(new JsonDevice(device, "").execute("{'command':'pending'}").get("unverifiedCount"))
          .hasToString("1");
      assertThat(reopened.readState().getCursor()).isNotEmpty();
    }
  }

  @Test
  void noticesAChangeToAnEarlierNodeAfterTheFirstSync(@TempDir Path directory) throws IOException {
    Path store = FormatFixtures.extract("device-store-0.2.0", directory);
    try (SqliteStore opened = SqliteStore.open(store)) {
      opened.verifyReplica();
      assertThat(opened.findChild(NodeId.ROOT, "acme")).isNotNull();
    }

    DamagedStoreTest.flipBit(store.resolve("replica-4.sqlite"), "office");

    try (SqliteStore opened = SqliteStore.open(store)) {
      assertThatThrownBy(() -> opened.findChild(NodeId.ROOT, "acme"))
          .hasMessageContaining("the replica is damaged");
    }
  }

  private static void assertChangedTransactionIsOmitted(Path store) throws IOException {
    DamagedStoreTest.flipBit(store.resolve("device.sqlite"), /* the pending delta */ "100");

    try (Device device = Device.open(store, ClientOptions.of(List.of(), "none"))) {
      assertThat(device.getPendingTransactions())
          .extracting(Transaction::getOmission)
          .containsExactly(Omission.DAMAGED);
    }
  }
}
