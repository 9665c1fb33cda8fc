package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.restore.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random sequences in which the store is emptied or goes back to an earlier copy, while a standby
 * follows it. A restore to the latest cut must have all commits. A promotion and a replay must have
 * them too, or refuse.
 */
final class ReplacedArchiveScriptTest extends ArchiveRestoreTestBase {
  private static final int STEP_COUNT = 25;

  private final List<SimulatedDevice> reps = List.of(addDevice(), addDevice(), addDevice());
  private final List<Map<String, ByteString>> copies = new ArrayList<>(List.of(Map.of()));
  private boolean isReplaced;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("nomadtree.replacedArchiveSeeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void losesNoArchivedCommitSilently(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    configureBases(Duration.ofSeconds(5L << random.nextInt(6)), ArchiveSettings.DEFAULT_RETENTION);
    long cut = commitAndArchive(reps.getFirst()).getTimestamp();
    Target standby = createTarget();
    standby.operator.openStandby();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(random, standby);
    }
    commit(reps.getFirst());
    for (int attempt = 0; !holdReply(); attempt++) {
      assertThat(attempt).as("attempts until archived=true").isLessThan(100);
      simulation.runFor(1000);
    }
    List<TransactionId> expectedIds = listIds(source.listVerdicts(Long.MAX_VALUE));

    Target restored = createTarget();
    assertRestores(restored, Cut.Target.LATEST);
    assertThat(listIds(restored.listVerdicts())).isEqualTo(expectedIds);

    replaceObjects(standby.store, store.getObjects());
    if (tryCommand(standby.operator::promoteStandby)) {
      assertThat(listIds(standby.listVerdicts())).isEqualTo(expectedIds);
    }

    Target replayed = createTarget();
    TailOperator operator = new TailOperator(replayed.simulation, replayed.cluster, replayed.store);
    if (tryCommand(() -> operator.restoreArchive(Cut.Target.ofTimestamp(cut), Set.of()))) {
      assertThat(listIds(replayed.listVerdicts())).isEqualTo(expectedIds);
    }
  }

  private void runStep(Random random, Target standby) {
    switch (random.nextInt(16)) {
      case 0 -> {
        isReplaced = true;
        replaceObjects(store, copies.get(random.nextInt(copies.size())));
      }
      case 1 -> restartNodes();
      case 2, 3, 4 -> copies.add(Map.copyOf(store.getObjects()));
      case 5, 6, 7 -> {
        replaceObjects(standby.store, store.getObjects());
        var _ = tryCommand(() -> standby.operator.openStandby().advance());
      }
      default -> commit(reps.get(random.nextInt(reps.size())));
    }
    simulation.runFor(random.nextInt(1 << random.nextInt(14)));
  }

  /** Returns false after a refusal, which needs a replaced store as its reason. */
  private boolean tryCommand(Runnable command) {
    try {
      command.run();
      return true;
    } catch (NomadtreeException e) {
      assertThat(isReplaced).as(e.getMessage()).isTrue();
      return false;
    }
  }

  private static List<TransactionId> listIds(List<Verdict> verdicts) {
    return verdicts.stream().map(Verdict::getTransaction).toList();
  }
}
