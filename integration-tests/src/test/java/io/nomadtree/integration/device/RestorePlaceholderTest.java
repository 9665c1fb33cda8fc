package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Retry;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.cluster.ClusterOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The office dismisses the placeholders of orders that a store and its copy recover later. */
class RestorePlaceholderTest extends RestoreTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversOrderOnceIfTheDismissalOfItsPlaceholderIsLost(boolean isFilled) throws IOException {
    startCluster(createLayout(1, 1), new ClusterOrigin(false, null));
    Path backup = createBackup("backup");
    try (JsonDevice rep = openDevice("rep")) {
      for (int index = 0; index < 30; index++) {
        rep.transact(
            "{'op':'insert','parent':'/','fields':{'note':'order-%d-%s'}}"
                .formatted(index, "x".repeat(900)),
            "{'op':'add','node':'/','field':'total','delta':1}");
      }
    }
    Path file = directory.resolve("rep/device.sqlite");
    byte[] original = Files.readAllBytes(file);
    DamagedStoreTest.zeroPages(file, "order-15-");
    byte[] damaged = Files.readAllBytes(file);
    List<TransactionRecord> placeholders;
    try (JsonDevice rep = openDevice("rep")) {
      placeholders = rep.device().getRefusals();
    }
    assertThat(placeholders).isNotEmpty();
    Path store = directory.resolve("rep");
    try (Stream<Path> paths = Files.walk(store)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve("copy").resolve(store.relativize(path)));
      }
    }
    DamagedStoreTest.restoreDamagedBytes(
        directory.resolve("copy/device.sqlite"), original, damaged);
    if (isFilled) {
      DamagedStoreTest.restoreDamagedBytes(file, original, damaged);
    }
    try (JsonDevice rep = openDevice("rep")) {
      for (TransactionRecord record : placeholders) {
        String id = TransactionIds.format(record.getTransaction().getId());
        CommandResult.runCommand("transactions", "dismiss", id, "--cluster", clusterDirectory)
            .assertSuccess();
      }
      rep.sync();
    }
    if (!isFilled) {
      DamagedStoreTest.restoreDamagedBytes(file, original, damaged);
    }
    assertThat(retryOrdersAndReadTotal()).isEqualTo("30");

    restoreCluster(backup, createLayout(1, 1));

    assertThat(retryOrdersAndReadTotal()).isEqualTo("30");
    Files.move(store, directory.resolve("original"));
    Files.move(directory.resolve("copy"), store);
    assertThat(retryOrdersAndReadTotal()).isEqualTo("30");
  }

  private String retryOrdersAndReadTotal() {
    try (JsonDevice rep = openDevice("rep")) {
      rep.sync();
      List<TransactionRecord> refusals = rep.device().getRefusals();
      for (TransactionRecord record : refusals) {
        if (record.getTransaction().getOperationsCount() > 0) {
          rep.device().retry(Retry.of(record.getTransaction().getId(), refusals));
        }
      }
      rep.sync();
      return rep.getField("/", "total");
    }
  }
}
