package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Sets the wall clocks of node processes with libfaketime. */
@EnabledOnOs(OS.LINUX)
final class WrongClockTest extends FaultTestBase {
  private static final Duration ONE_DAY = Duration.ofDays(1);

  /** Beyond the last date that a timestamp can hold. */
  private static final Duration EIGHTY_YEARS = Duration.ofDays(80 * 365);

  /** The lead of a ceiling, at which a new leader starts. */
  private static final Duration DATE_TOLERANCE = Duration.ofSeconds(1);

  /** A commit of {@code credit}, with the true times of its start and its acknowledgement. */
  private record Commit(String path, int credit, long timestamp, Instant start, Instant end) {}

  private FakeClocks clocks;
  private String token;
  private int commitCount;

  @BeforeEach
  void installClocks() throws Exception {
    token =
        cluster
            .getTokenIssuer()
            .issueToken(Principal.createAdministrator("office"), EIGHTY_YEARS.multipliedBy(2));
    clocks = new FakeClocks(cluster);
    restartNodes();
  }

  @Test
  void oneWrongClockMovesNoTimeInAnyRole() throws Exception {
    List<Duration> errors = List.of(ONE_DAY, EIGHTY_YEARS, ONE_DAY.negated());
    for (int nodeId : cluster.getNodeIds()) {
      Duration error = errors.get(nodeId - 1);
      clocks.setOffset(nodeId, error);
      // The node serves first syncs and uploads, and leads one shard and follows in the others.
      List<Commit> commits = new ArrayList<>();
      for (int territoryId : cluster.getNodeIds()) {
        RecordedDevice rep = openRep("rep-" + nodeId + "-" + territoryId, territoryId);
        rep.setUrls(List.of(cluster.getUrl(nodeId)));
        commits.add(commitCredit(rep, territoryId));
      }
      for (Commit commit : commits) {
        assertDated(nodeId, commit);
      }
      assertThat(readMetric(nodeId, "nomadtree_clock_error_seconds") - (double) error.toSeconds())
          .isBetween(-1.0, 1.0);
      assertThat(Files.readString(cluster.getLogFile(nodeId))).contains("The wall clock differs");
      clocks.setOffset(nodeId, Duration.ZERO);
    }
    assertThat(readMetric(1, "nomadtree_clock_corrections")).isZero();
  }

  @Test
  void clusterThatRanAheadGetsTrueDatesAgain() throws Exception {
    office.setToken(Principal.createAdministrator("office"), token);
    clocks.setAllOffsets(EIGHTY_YEARS);
    long nextDecade =
        Timestamps.fromUnixMillis(Instant.now().plus(Duration.ofDays(3650)).toEpochMilli());
    waitUntil("timestamps run ahead", () -> commitCredit(office, 1).timestamp > nextDecade);
    Commit misdated = commitCredit(office, 2);

    clocks.setAllOffsets(Duration.ZERO);
    restartNodes();
    waitUntil("the timeline is corrected", () -> readMetric(1, "nomadtree_clock_corrections") > 0);
    Commit corrected = commitCredit(office, 2);
    assertThat(corrected.timestamp).isGreaterThan(misdated.timestamp);
    assertDated(2, corrected);
    assertThat(readDate(2, misdated)).isBetween(misdated.start, corrected.end);

    restartNodes();
    assertDated(3, corrected);
    assertDated(1, commitCredit(office, 3));
  }

  private void restartNodes() throws Exception {
    killAllNodes();
    cluster.startMissingNodes();
    awaitPreferredLeaders();
  }

  private Commit commitCredit(RecordedDevice device, int territoryId) {
    String path = SalesTree.formatAccountPath(territoryId, 0);
    device.sync();
    Instant start = Instant.now();
    Verdict verdict = device.commit(SalesTree.createEdit(path, "credit", ++commitCount));
    return new Commit(path, commitCount, verdict.getTimestamp(), start, Instant.now());
  }

  private void assertDated(int nodeId, Commit commit) throws Exception {
    Instant after = commit.end.plus(DATE_TOLERANCE);
    waitUntil("the instant has passed", () -> Instant.now().isAfter(after));
    JsonNode page = callNode(nodeId, "/v1/nodes?depth=0&node=" + commit.path + "&at=" + after);
    assertThat(page.at("/nodes/0/fields/credit").asInt()).isEqualTo(commit.credit);
    assertThat(readDate(nodeId, commit)).isBetween(commit.start.minus(DATE_TOLERANCE), after);
  }

  private Instant readDate(int nodeId, Commit commit) throws Exception {
    JsonNode feed =
        callNode(nodeId, "/v1/feed?limit=1&from=" + Timestamps.format(commit.timestamp - 1));
    return Instant.parse(feed.at("/events/0/time").asText());
  }

  private JsonNode callNode(int nodeId, String target) throws Exception {
    return new OfficeClient(List.of(cluster.getUrl(nodeId))).call(token, target, null);
  }

  private double readMetric(int nodeId, String name) throws Exception {
    HttpURLConnection connection =
        cluster.getClient().openConnection(cluster.getUrl(nodeId) + "/metrics", 10_000);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try (var input = connection.getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length() + 1)))
          .findFirst()
          .orElseThrow();
    }
  }
}
