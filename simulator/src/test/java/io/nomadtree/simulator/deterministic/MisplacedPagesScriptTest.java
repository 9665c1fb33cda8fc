package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.simulation.MemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Base backups while the leader of an idle shard writes to another store than the root's. */
final class MisplacedPagesScriptTest extends ArchiveRestoreTestBase {
  private static final String DESCRIPTORS = ".*/bases/.*/base";

  private final List<SimulatedDevice> reps =
      Stream.generate(this::addDevice).limit(SHARD_COUNT).toList();
  private final MemoryObjectStore otherStore = new MemoryObjectStore(simulation);
  private boolean usesOtherStore;

  @BeforeEach
  void takeBasesEveryTwentySeconds() {
    simulation.runFor(10_000);
    int nodeId = getNode().getReadServices().router().findLeaderNodeId(2);
    cluster.setArchive(
        process ->
            new ArchiveSettings(
                "memory",
                createDelegatingStore(
                    () ->
                        (usesOtherStore && process.getNodeId() == nodeId ? otherStore : store)
                            .connect(process)),
                ArchiveSettings.DEFAULT_MAX_QUEUE_BYTES,
                ArchiveSettings.GatePolicy.DEFAULT,
                Duration.ofSeconds(20),
                ArchiveSettings.DEFAULT_RETENTION));
    restartNodes();
    reps.forEach(this::commitAndArchive);
    awaitBaseThrough(commitAndArchive(reps.getFirst()).getTimestamp());
  }

  @Test
  void completesNoBaseAndWritesNoPageInAnEmptyMountPoint() {
    assertNoBaseUntilTheStoreReturns();

    assertThat(otherStore.getObjects()).isEmpty();
  }

  @Test
  void completesNoBaseWithPagesInACopyOfTheArchive() {
    otherStore.getObjects().putAll(store.getObjects());

    assertNoBaseUntilTheStoreReturns();
  }

  private void assertNoBaseUntilTheStoreReturns() {
    List<String> descriptors = listObjects(DESCRIPTORS);
    long lastBackup = awaitBaseThrough(0).getLastBackup();
    usesOtherStore = true;
    Verdict verdict = commitAndArchive(reps.getFirst());
    simulation.runFor(60_000);

    assertThat(listObjects(DESCRIPTORS)).isEqualTo(descriptors);
    assertThat(awaitBaseThrough(0).getLastBackup()).isEqualTo(lastBackup);

    usesOtherStore = false;
    awaitBaseThrough(verdict.getTimestamp());
    Target target = createTarget();
    assertRestores(target, Cut.Target.LATEST);
    assertThat(target.operator.getWarnings()).isEmpty();
  }
}
