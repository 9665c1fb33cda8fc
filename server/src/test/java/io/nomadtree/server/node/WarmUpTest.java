package io.nomadtree.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class WarmUpTest {
  /** Each device's first sync has no transactions. */
  private static final int SYNC_COUNT = 330;

  @TempDir Path dataDirectory;
  private WarmUp warmUp;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsSampleTransactionsAndLeavesOnlyTheNodesFiles(boolean usesTls) throws IOException {
    Path nodeFile = Files.writeString(dataDirectory.resolve("identity.json"), "{}");
    Path scratchDirectory = dataDirectory.resolve("scratch");
    Path leftover = Files.createDirectories(scratchDirectory.resolve("node-1"));
    Files.writeString(leftover.resolve("identity.json"), "of a killed process");
    warmUp =
        new WarmUp(
            scratchDirectory, usesTls, () -> false, () -> warmUp.getSyncCount() >= SYNC_COUNT);

    assertThat(warmUp.run()).isEmpty();

    assertThat(warmUp.getCommitCount()).isGreaterThan(100);
    try (var files = Files.list(dataDirectory)) {
      assertThat(files).containsExactly(nodeFile);
    }
  }

  @Test
  void goesOnThroughTheRestartOfAScratchNode() {
    warmUp =
        new WarmUp(
            dataDirectory.resolve("scratch"),
            false,
            () -> false,
            () -> warmUp.getSyncCount() >= (warmUp.getRestartCount() == 0 ? 3000 : 1000));

    assertThat(warmUp.run()).isEmpty();

    assertThat(warmUp.getRestartCount()).isOne();
  }

  @Test
  void runsNothingWhileItIsPaused() {
    AtomicInteger pollCount = new AtomicInteger();
    Path scratchDirectory = dataDirectory.resolve("scratch");
    BooleanSupplier isPaused =
        () -> {
          assertThat(scratchDirectory).doesNotExist();
          pollCount.incrementAndGet();
          return true;
        };
    warmUp =
        new WarmUp(
            scratchDirectory,
            false,
            isPaused,
            () -> pollCount.get() >= 3 || warmUp.getSyncCount() > 0);

    assertThat(warmUp.run()).isEmpty();
    assertThat(warmUp.getSyncCount()).isZero();
  }

  @Test
  void reportsAFailureInsteadOfThrowing() throws IOException {
    Path regularFile = Files.writeString(dataDirectory.resolve("file"), "");
    warmUp = new WarmUp(regularFile.resolve("scratch"), false, () -> false, () -> false);

    assertThat(warmUp.run()).isPresent();
    assertThat(warmUp.getSyncCount()).isZero();
  }
}
