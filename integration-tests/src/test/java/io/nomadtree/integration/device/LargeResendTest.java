package io.nomadtree.integration.device;

import static io.nomadtree.integration.device.ClusterTestBase.formatInsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of resends that need more facts than a commit may load. */
@Timeout(600)
class LargeResendTest extends RestoreTestBase {
  private static final LocalClusterOptions LAYOUT = createLayout(1, 3);
  private static final int FIELD_COUNT = 250;
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(1);

  private JsonDevice office;

  @BeforeEach
  void createAccount() throws IOException {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    office = openDevice("office");
    office.commit(formatInsert("/", "acme", "{}"));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deleteOfOver16MibOfUncarriedPhotosCommitsAgain() throws IOException {
    List<String> albums = IntStream.range(0, 20).mapToObj(index -> "album" + index).toList();
    String fields = "{'content':'%s'}".formatted("x".repeat(1_000_000));
    for (String album : albums) {
      office.commit(formatInsert("/", album, "{}"), formatInsert("/" + album, "photo", fields));
    }
    Path backup = createBackup("backup");
    try (Device rep =
        Device.open(new MemoryStore(), createOptions(Principal.createAdministrator("rep")))) {
      rep.subscribe(List.of(Subscription.newBuilder().setPath("/").setDepth(1).build()));
      rep.sync(SYNC_TIMEOUT);
      rep.transact(tx -> albums.forEach(album -> tx.delete(tx.resolve("/" + album))));
      assertThat(rep.sync(SYNC_TIMEOUT).verdicts())
          .map(Verdict::getStatus)
          .containsExactly(VerdictStatus.COMMITTED);

      restoreCluster(backup, LAYOUT);
      rep.sync(SYNC_TIMEOUT);
      rep.sync(SYNC_TIMEOUT);

      assertThat(rep.getRefusals()).isEmpty();
    }
  }

  /** Each version stores its author, so a long subject makes them exceed the limit on facts. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void setCommitsBehindMoreResentAdditionsThanACommitCanLoad() throws IOException {
    Path backup = createBackup("backup");
    office.commit(formatWrites(FIELD_COUNT, "'op':'set','value':1"));
    JsonDevice seller = openDevice("s".repeat(250));
    for (int index = 0; index < 45; index++) {
      seller.commit(formatWrites(10_000, "'op':'add','delta':1"));
    }

    restoreCluster(backup, LAYOUT);
    // The resends can take longer than one sync timeout.
    for (int attempt = 0; attempt < 20; attempt++) {
      var _ = seller.send("{'command':'sync'}");
    }
    List.of(seller, office, office).forEach(JsonDevice::sync);

    assertThat(office.execute("{'command':'refusals'}").get("refusals")).isEmpty();
    assertThat(office.getField("/acme", "total0")).isEqualTo("1801");
  }

  private static String[] formatWrites(int operationCount, String keys) {
    return IntStream.range(0, operationCount)
        .mapToObj(
            index -> "{%s,'node':'/acme','field':'total%d'}".formatted(keys, index % FIELD_COUNT))
        .toArray(String[]::new);
  }
}
