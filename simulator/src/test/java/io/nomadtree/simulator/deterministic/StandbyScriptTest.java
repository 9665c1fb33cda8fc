package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.archive.Manifests;
import io.nomadtree.server.archive.MoveMarkers;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.proto.ArchiveIdentity;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveSeal;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.StandbyStep;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.restore.Standby;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that follows the archive of another one, and its promotion. */
final class StandbyScriptTest extends ArchiveRestoreTestBase {
  private final List<SimulatedDevice> reps = List.of(addDevice(), addDevice(), addDevice());

  /** The additions show an entry that is applied twice, or not at all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotedStandbyEqualsItsSourceAlthoughEachCommandIsInterrupted(boolean hasBase) {
    Verdict first = commitAndArchive(reps.getFirst());
    if (hasBase) {
      configureBases(Duration.ofSeconds(5), ArchiveSettings.DEFAULT_RETENTION);
      awaitBaseThrough(first.getTimestamp());
    }
    Target target = createTarget();
    for (int requestCount = 1; requestCount < 40; requestCount++) {
      work();
      copyArchive(target);
      target.operator.interruptAfter(requestCount % 20);
      try {
        target.operator.openStandby().advance();
      } catch (ArchiveOperator.InterruptedRestoreException _) {
        // The next run continues.
      }
    }
    fleet.drain(reps);
    checker.awaitCaughtUp();
    copyArchive(target);

    EpochOrigin origin = null;
    for (int requestCount = 1; origin == null; requestCount++) {
      target.operator.interruptAfter(requestCount);
      try {
        origin = target.operator.promoteStandby();
      } catch (ArchiveOperator.InterruptedRestoreException _) {
        // The next run continues.
      }
    }

    assertEqualsSource(target, origin);
  }

  @Test
  void keepsItsBaseWhenALaterOneForTheSameCutArrives() {
    configureBases(Duration.ofSeconds(5), ArchiveSettings.DEFAULT_RETENTION);
    awaitBaseThrough(commitAndArchive(reps.getFirst()).getTimestamp());
    List<String> earlierObjects = listObjects(".*/bases/.*");
    awaitBaseThrough(commitAndArchive(reps.getFirst()).getTimestamp());
    Target target = createTarget();
    List<String> laterObjects = new ArrayList<>(listObjects(".*/bases/.*"));
    laterObjects.removeAll(earlierObjects);
    assertThat(laterObjects).isNotEmpty();
    laterObjects.forEach(target.store.getObjects()::remove);
    target.operator.openStandby();

    copyArchive(target);

    assertEqualsSource(target, target.operator.promoteStandby());
  }

  @Test
  void twoProcessesFollowAtOnceAndEndWithThePromotion() {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    List<Standby> followers = List.of(target.operator.openStandby(), target.operator.openStandby());
    for (int round = 0; round < 12; round++) {
      work();
      copyArchive(target);
      assertThat(followers.get(round / 2 % 2).advance()).isTrue();
    }
    fleet.drain(reps);
    checker.awaitCaughtUp();
    copyArchive(target);

    assertEqualsSource(target, target.operator.promoteStandby());

    assertThat(followers.getFirst().advance()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToPromoteAnUnfinalizedStandbyBeforeTheSeal(boolean needsVersionOnlyForErasure) {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    if (needsVersionOnlyForErasure) {
      target.store.getObjects().replaceAll(StandbyScriptTest::clearClusterVersion);
      target.store.getObjects().put("erasures/0000000000000001", ByteString.EMPTY);
    }
    target.cluster.foundAtVersionZero();
    target.simulation.runFor(5000);
    target.cluster.setMaxClusterVersion(1);
    target.simulation.getNode(1).kill();
    target.simulation.getNode(1).start();
    target.simulation.runFor(5000);
    assertThat(target.operator.openStandby().advance()).isTrue();
    Map<String, ByteString> unsealed = Map.copyOf(target.store.getObjects());

    assertThatThrownBy(target.operator::promoteStandby)
        .hasMessageContaining("cluster upgrade finalize");

    assertThat(target.store.getObjects()).isEqualTo(unsealed);
  }

  @Test
  void plainRestoreRefusesAStandby() {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    target.operator.openStandby();

    assertThatThrownBy(() -> target.restore(Cut.Target.LATEST))
        .hasMessageContaining("cluster promote");
    assertThatThrownBy(() -> target.operator.restoreArchive(Cut.Target.LATEST, /* isTest= */ true))
        .hasMessageContaining("cluster promote");
  }

  @Test
  void promotionDoesNotSealAnArchiveWhoseLogLacksASegment() {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    target.operator.openStandby();
    List<String> appliedSegments = listObjects(".*/segments/.*");
    commitAndArchive(reps.getFirst());
    copyArchive(target);
    listObjects(".*/segments/.*").stream()
        .filter(name -> !appliedSegments.contains(name))
        .forEach(target.store.getObjects()::remove);
    int objectCount = target.store.getObjects().size();

    assertThatThrownBy(target.operator::promoteStandby)
        .hasMessageContainingAll("is missing", "cannot continue");

    assertThat(target.store.getObjects()).hasSize(objectCount);
  }

  /** The other log has manifests with the standby's numbers, and later timestamps. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void refusesAnotherLogForGood(boolean isEmptied, boolean hasLaterStep) {
    commitAndArchive(reps.getFirst());
    Map<String, ByteString> replacement = isEmptied ? Map.of() : Map.copyOf(store.getObjects());
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    Standby standby = target.operator.openStandby();
    if (hasLaterStep) {
      commitAndArchive(reps.getFirst());
      copyArchive(target);
      standby.advance();
    }
    Map<String, ByteString> followed = Map.copyOf(target.store.getObjects());
    replaceObjects(store, replacement);
    for (int index = 0; index < 20; index++) {
      commit(reps.getFirst());
      assertThat(holdReply()).isTrue();
    }
    replaceObjects(target.store, store.getObjects());

    assertThatThrownBy(target.operator::openStandby).hasMessageContaining("cannot continue");
    assertThatThrownBy(target.operator::promoteStandby).hasMessageContaining("cannot continue");
    assertThat(target.store.getObjects()).isEqualTo(store.getObjects());
    replaceObjects(target.store, followed);
    assertThatThrownBy(target.operator::promoteStandby).hasMessageContaining("cannot continue");
  }

  @Test
  void continuesAfterItWasGivenAnEarlierCopyByMistake() {
    commitAndArchive(reps.getFirst());
    Map<String, ByteString> copy = Map.copyOf(store.getObjects());
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    Standby standby = target.operator.openStandby();

    replaceObjects(target.store, copy);
    assertThatThrownBy(standby::advance).hasMessageContaining("is missing");
    copyArchive(target);

    assertEqualsSource(target, target.operator.promoteStandby());
  }

  @Test
  void refusesAnArchiveThatIsSealedForAClusterWithAnotherOne() {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    target.operator.openStandby();
    ArchiveManifest seal =
        ArchiveManifest.newBuilder()
            .setEpoch(1)
            .setNumber(getLastManifest().getNumber() + 1)
            .setSeal(ArchiveSeal.newBuilder().setSuccessorEpoch(2))
            .build();
    target.store.getObjects().put(ArchiveFormat.getName(seal), ArchiveFormat.encodeManifest(seal));

    assertThatThrownBy(target.operator::promoteStandby).hasMessageContaining("another cluster");
  }

  @Test
  void refusesTheFormerLocationOfAMovedArchive() {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    target.operator.openStandby();
    long clusterId =
        simulation.await(Manifests.readHeader(store.connect(), 1), 1000).getClusterId();
    ArchiveIdentity.Builder identity = ArchiveIdentity.newBuilder().setEpoch(1);
    Map<String, ByteString> objects = target.store.getObjects();
    objects.put(
        MoveMarkers.getName(identity.setClusterId(clusterId + 1).build(), 1), ByteString.EMPTY);
    assertThat(target.operator.openStandby().advance()).isTrue();
    objects.put(MoveMarkers.getName(identity.setClusterId(clusterId).build(), 1), ByteString.EMPTY);
    int objectCount = objects.size();

    assertThatThrownBy(() -> target.operator.openStandby().advance())
        .hasMessageContaining("has moved its archive");
    assertThatThrownBy(target.operator::promoteStandby)
        .hasMessageContainingAll("has moved its archive", "--accept-loss");

    assertThat(objects).hasSize(objectCount);
  }

  @Test
  void promotionDoesNotSealAnArchiveWithADamagedErasure() {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    target.operator.openStandby();
    target.store.getObjects().put("erasures/0000000000000001", ByteString.copyFromUtf8("damaged"));
    int objectCount = target.store.getObjects().size();

    assertThatThrownBy(target.operator::promoteStandby).hasMessageContaining("--accept-loss");

    assertThat(target.store.getObjects()).hasSize(objectCount);
  }

  @Test
  void warnsOfAStepOfRelease040UntilThePromotion() {
    Target target = createStandbyOfRelease040(() -> {});
    commitAndArchive(reps.getFirst());
    copyArchive(target);
    target.operator.openStandby().advance();
    target.operator.getWarnings().clear();

    assertEqualsSource(target, target.operator.promoteStandby());

    assertThat(target.operator.getWarnings()).isNotEmpty().allMatch(text -> text.contains("0.4.0"));
  }

  @Test
  void refusesAStandbyThatRelease040HasContinuedInAnotherArchive() {
    Target target =
        createStandbyOfRelease040(
            () -> {
              store.getObjects().clear();
              for (int index = 0; index < 20; index++) {
                commit(reps.getFirst());
                assertThat(holdReply()).isTrue();
              }
            });

    assertThatThrownBy(target.operator::promoteStandby).hasMessageContaining("has a gap");
  }

  /** The step after the base has only numbers, and {@code change} precedes it. */
  private Target createStandbyOfRelease040(Runnable change) {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    target.operator.openStandby();
    change.run();
    commitAndArchive(reps.getFirst());
    replaceObjects(target.store, store.getObjects());
    BackupLoader loader = target.operator.createLoader();
    StandbyStep first = loader.findBegunRestore().orElseThrow().getState().getStandby();
    StandbyStep.Builder step =
        StandbyStep.newBuilder()
            .setNumber(1)
            .setFirstManifest(first.getLastManifest())
            .setLastManifest(getLastManifest().getNumber())
            .setBaseTimestamp(first.getBaseTimestamp())
            .setHorizon(first.getHorizon());
    loader
        .getAwaiter()
        .await(
            loader
                .getClient()
                .callFirstShard(
                    BackupClient.FIRST_KEY, BackupRequest.newBuilder().setBeginStandbyStep(step)));
    return target;
  }

  /** It returns in the middle of the syncs, so that segments have entries above their manifest. */
  private void work() {
    for (int index = 0; index < 6; index++) {
      for (SimulatedDevice rep : reps) {
        queueInsert(rep);
        rep.getDevice().transact(tx -> tx.add(NodeId.ROOT, "count", 1));
        if (!rep.isSyncing()) {
          rep.startSync(0);
        }
      }
      simulation.runFor(1 + simulation.getRandom().nextInt(150));
    }
  }

  private static ByteString clearClusterVersion(String name, ByteString content) {
    return name.contains("/manifests/")
        ? ArchiveFormat.encodeManifest(
            ArchiveFormat.decodeManifest(name, content).toBuilder().clearClusterVersion().build())
        : content;
  }

  private void copyArchive(Target target) {
    target.store.getObjects().putAll(store.getObjects());
  }

  private void assertEqualsSource(Target target, EpochOrigin origin) {
    assertThat(origin.getIsLatestCut()).isTrue();
    assertThat(target.listVerdicts()).isEqualTo(source.listVerdicts(Long.MAX_VALUE));
    assertThat(target.reader.readTree(WHOLE_TREE)).isEqualTo(source.readTree(WHOLE_TREE));
  }
}
