package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.archive.ArchiveSettings.GatePolicy;
import io.nomadtree.server.inspection.FeedPoll;
import io.nomadtree.server.proto.FeedPage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which replies wait for the archive, and for how long in simulated time. */
final class ArchiveGateScriptTest extends ArchiveTestBase {
  private final SimulatedDevice rep = addDevice();

  @Test
  void startsARoundAtOnceForAReply() {
    store.setMaxDelayMillis(0);
    checker.awaitCaughtUp();
    for (int i = 0; i < 10; i++) {
      Verdict verdict = commit(rep);
      long startMillis = simulation.getNowMillis();

      assertThat(holdReply()).isTrue();

      assertThat(getLastManifest().getTimestamp()).isGreaterThanOrEqualTo(verdict.getTimestamp());
      assertThat(simulation.getNowMillis() - startMillis).isLessThan(100);
    }
  }

  @Test
  void repliesUnarchivedAfterFiveSecondsAndThenWithoutThatDelay() {
    store.setDown(true);
    long startMillis = simulation.getNowMillis();

    assertThat(holdReply()).isFalse();
    assertThat(simulation.getNowMillis() - startMillis).isBetween(5000L, 5100L);
    assertThat(holdReply()).isFalse();
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(5300);
    assertThat(getNode().getArchiveGate().getUnarchivedReplyCount()).isEqualTo(2);

    store.setDown(false);
    simulation.runFor(2000);
    assertThat(holdReply()).isTrue();
  }

  @Test
  void acknowledgesNothingAsArchivedBeforeANeededBase() {
    cluster.setArchive(_ -> ArchiveSettings.createDefault(ArchiveSettings.NO_LOCATION, null));
    restartNodes();
    commit(rep);
    store.setDown(true);
    configureGate(GatePolicy.DEFAULT);
    store.setDown(false);

    assertThat(holdReply()).isTrue();

    assertThat(listStatuses()).noneMatch(ArchiveStatus::getNeedsBase);
    assertThat(getLastManifest().getCompleteAfter()).isPositive();
  }

  @Test
  void failsAReplyIfTheArchiveIsRequired() {
    configureGate(new GatePolicy(true, false, true));
    store.setDown(true);

    assertThatThrownBy(this::holdReply).hasMessageContaining("the archive does not hold it yet");

    store.setDown(false);
    assertThat(holdReply()).isTrue();
  }

  @Test
  void sendsNoVerdictBeforeItIsArchivedIfSyncsAreHeld() {
    configureGate(new GatePolicy(true, true, true));
    store.setDown(true);
    TransactionId id = queueInsert(rep);
    rep.startSync(0);
    simulation.runFor(8000);
    assertThat(rep.getDevice().findVerdict(id)).isNull();

    store.setDown(false);
    fleet.drain(List.of(rep));

    assertThat(getLastManifest().getTimestamp())
        .isGreaterThanOrEqualTo(rep.getDevice().findVerdict(id).getTimestamp())
        .isGreaterThanOrEqualTo(rep.getDevice().getWatermark());
  }

  @Test
  void limitsTheFeedToTheArchiveUntilAnOperatorOpensIt() {
    long archived = commit(rep).getTimestamp();
    checker.awaitCaughtUp();
    store.setDown(true);
    long unarchived = commit(rep).getTimestamp();

    assertThat(limitFeed(unarchived)).isBetween(archived, unarchived - 1);
    simulation.runFor(600_000);
    assertThat(limitFeed(unarchived)).isBetween(archived, unarchived - 1);

    configureGate(new GatePolicy(false, false, false));
    assertThat(limitFeed(unarchived)).isEqualTo(unarchived);
  }

  @Test
  void waitingReaderGetsArchivedEventsWithoutANewRound() {
    long position = commit(rep).getTimestamp();
    long archived = commit(rep).getTimestamp();
    checker.awaitCaughtUp();
    simulation.runFor(200);
    store.setDown(true);
    commit(rep);
    FeedPoll poll =
        new FeedPoll(
            getNode().getReadServices(),
            getNode().getNotices(),
            getNode().getArchiveGate()::limitFeed,
            "",
            /* maxCount= */ 100,
            /* waitMillis= */ 10_000);
    long startMillis = simulation.getNowMillis();

    FeedPage page = simulation.await(poll.readFirstPage(position), 60_000);

    assertThat(simulation.getNowMillis() - startMillis).isLessThan(100);
    assertThat(ShardedTestBase.listTimestamps(page)).containsExactly(archived);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void feedNeverEndsWhileItWithholdsACommit(int waitMillis) {
    long position = commit(rep).getTimestamp();
    commit(rep);
    checker.awaitCaughtUp();
    simulation.runFor(200);
    store.setDown(true);
    commit(rep);

    JsonNode page = readFeed("from", Timestamps.format(position), waitMillis);
    String cursor = page.get("cursor").textValue();

    assertThat(page.get("events")).hasSize(1);
    assertThat(page.get("hasMore").booleanValue()).isTrue();
    assertThatThrownBy(() -> readFeed("cursor", cursor, waitMillis))
        .hasMessageContaining("the feed withholds the next commits");

    store.setDown(false);
    checker.awaitCaughtUp();
    JsonNode lastPage = readFeed("cursor", cursor, 0);

    assertThat(lastPage.get("events")).hasSize(1);
    assertThat(lastPage.get("hasMore").booleanValue()).isFalse();
  }

  @Test
  void feedEndsWithoutTheArchiveIfItWithholdsNothing() {
    long position = commit(rep).getTimestamp();
    checker.awaitCaughtUp();
    store.setDown(true);
    simulation.runFor(10_000);

    assertThat(readFeed("from", Timestamps.format(position), 0).get("hasMore").booleanValue())
        .isFalse();
  }

  private JsonNode readFeed(String positionKey, String position, int waitMillis) {
    String request =
        "{\"%s\": \"%s\", \"waitMillis\": %d}".formatted(positionKey, position, waitMillis);
    return simulation.await(cluster.getOffice(1).call("GET /v1/feed", request), 60_000);
  }

  private long limitFeed(long latest) {
    return simulation.await(
        getNode().getArchiveGate().limitFeed(latest, latest, /* isUrgent= */ true), 60_000);
  }

  private void configureGate(GatePolicy policy) {
    configureArchive(ArchiveSettings.DEFAULT_MAX_QUEUE_BYTES, policy);
  }
}
