package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterOrigin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An order waits after a restore, while a later order of its device commits. */
class RestoreFollowerTest extends RestoreTestBase {
  @ParameterizedTest
  @CsvSource({"set, value, 0, 100", "add, delta, 1, 102"})
  void serverRetriesOnlyWorkThatCommutesWithTheLaterOrder(
      String operation, String operandKey, int commitCount, String expectedVisits)
      throws IOException {
    startCluster(createLayout(1, 1), new ClusterOrigin(false, null));
    JsonDevice office = openDevice("office");
    office.commit("{'op':'insert','parent':'/','name':'acme'}");
    Path backup = createBackup("backup");
    office.commit("{'op':'insert','parent':'/acme','name':'branch'}");
    JsonDevice rep = openDevice("rep");
    rep.transact(
        "{'op':'insert','parent':'/acme/branch','name':'4711','fields':{'total':5}}",
        "{'op':'add','node':'/acme','field':'visits','delta':1}");
    rep.transact(
        "{'op':'insert','parent':'/acme','name':'4712'}",
        "{'op':'%s','node':'/acme','field':'visits','%s':100}".formatted(operation, operandKey));
    restoreCluster(backup, createLayout(1, 1));
    // The later order then finds the value that it has observed, and does not wait.
    openDevice("clerk").commit("{'op':'add','node':'/acme','field':'visits','delta':1}");
    List.of(rep, office).forEach(JsonDevice::sync);

    CommandResult result =
        CommandResult.runCommand("transactions", "retry-base-lost", "--cluster", clusterDirectory);
    List.of(rep, rep).forEach(JsonDevice::sync);

    assertThat(result.output()).contains("Committed: " + commitCount + ".");
    assertThat(rep.getField("/acme/branch/4711", "total")).isEqualTo("5");
    assertThat(rep.getField("/acme", "visits")).isEqualTo(expectedVisits);
  }

  @ParameterizedTest
  @CsvSource({"false, true, 100", "true, true, 100", "false, false, 101", "true, false, 101"})
  void inboxRetryHasNoEffectOnWhatAFollowerHasSet(
      boolean isAcknowledged, boolean isFollower, String expectedVisits) throws IOException {
    startCluster(createLayout(1, 1), new ClusterOrigin(false, null));
    JsonDevice office = openDevice("office");
    office.commit("{'op':'insert','parent':'/','name':'acme'}");
    Path backup = createBackup("backup");
    office.commit("{'op':'insert','parent':'/acme','name':'branch'}");
    JsonDevice rep = openDevice("rep");
    String addition = "{'op':'add','node':'/acme','field':'visits','delta':1}";
    String order = rep.transact("{'op':'insert','parent':'/acme/branch','name':'4711'}", addition);
    if (isAcknowledged) {
      rep.sync();
    }
    String edit = "{'op':'set','node':'/acme','field':'visits','value':100}";
    if (isFollower) {
      rep.transact(edit);
    }
    restoreCluster(backup, createLayout(1, 1));
    openDevice("clerk").commit(addition);
    rep.sync();
    if (!isFollower) {
      rep.transact(edit);
    }
    List.of(rep, office).forEach(JsonDevice::sync);

    CommandResult.runCommand("transactions", "retry", order, "--cluster", clusterDirectory)
        .assertSuccess();
    List.of(rep, rep).forEach(JsonDevice::sync);

    assertThat(rep.getField("/acme", "visits")).isEqualTo(expectedVisits);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void inboxRetryHasNoEffectOnWhatAnotherDeviceHadSetLater() throws IOException {
    startCluster(createLayout(1, 1), new ClusterOrigin(false, null));
    JsonDevice office = openDevice("office");
    office.commit("{'op':'insert','parent':'/','name':'acme'}");
    Path backup = createBackup("backup");
    office.commit("{'op':'insert','parent':'/acme','name':'branch'}");
    JsonDevice rep = openDevice("rep");
    String order =
        rep.transact(
            "{'op':'insert','parent':'/acme/branch','name':'4711'}",
            "{'op':'add','node':'/acme','field':'visits','delta':1}");
    rep.syncCommit();
    JsonDevice clerk = openDevice("clerk");
    clerk.commit("{'op':'set','node':'/acme','field':'visits','value':100}");
    restoreCluster(backup, createLayout(1, 1));
    List.of(rep, clerk, office).forEach(JsonDevice::sync);

    CommandResult.runCommand("transactions", "retry", order, "--cluster", clusterDirectory)
        .assertSuccess();
    office.sync();

    assertThat(office.getField("/acme", "visits")).isEqualTo("100");
  }
}
