package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.TransactionIds;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TransactionRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose work a store holds, and what it keeps after a revocation or a reset. */
class StoreAccessTest extends TabletTestBase {
  private static final String SECRET = "a confidential discount";

  private Path store;

  @BeforeEach
  void syncAsAna() {
    office.commit("{'op':'set','node':'~/west/acme','field':'terms','value':'" + SECRET + "'}");
    store = directory.resolve("tablet");
    signIn("ana", "~/west");
    openTablet(store);
    tablet.execute("{'command':'subscribe','paths':['~']}");
    tablet.sync();
  }

  @ParameterizedTest
  @ValueSource(strings = {"~", "~/east"})
  void queuedWorkCommitsOnlyAsTheSubjectThatMadeIt(String bensGrant) {
    String east = office.getId("~/east");
    String anasOrder = tablet.transact(formatInsert("~/west/acme", "ana", "{}"));

    signIn("ben", bensGrant);
    String bensOrder = tablet.transact(formatInsert(east, "ben", "{}"));
    assertThat(tablet.syncCommit().get("transaction").asText()).isEqualTo(bensOrder);
    assertThat(findRecords("ana")).isEmpty();
    assertThat(tablet.read("~/west/acme/ana").isNull()).isTrue();

    token = null;
    openTablet(store);
    String bensOfflineOrder = tablet.transact(formatInsert("~/east/ben", "line", "{}"));

    signIn("ana", "~/west");
    tablet.syncCommit();
    signIn("ben", bensGrant);
    tablet.syncCommit();

    assertThat(findIds("ana")).containsExactly(anasOrder);
    assertThat(findIds("ben")).containsExactly(bensOrder, bensOfflineOrder);
  }

  @Test
  void revokedDeviceUploadsItsWholeOutboxAndThenErasesItsReplica() throws IOException {
    // Together they exceed the size of one upload.
    for (int i = 0; i < 3; i++) {
      tablet.transact(formatRandomInserts("~/west/bolt", 8, 300_000));
    }
    assertThat(listFilesWithText(store, SECRET)).isNotEmpty();
    CommandResult.runCommand("devices", "revoke", testName + "ana", "--cluster", shared.directory())
        .assertSuccess();

    assertThat(tablet.send("{'command':'sync'}").at("/error/code").asText())
        .isEqualTo("DEVICE_REVOKED");

    assertThat(findRecords("ana"))
        .extracting(record -> record.getVerdict().getError().getCode())
        .hasSize(3)
        .containsOnly(ErrorCode.DEVICE_REVOKED);
    assertThat(tablet.read("~/west/acme").isNull()).isTrue();
    assertThat(listFilesWithText(store, SECRET)).isEmpty();
    assertThat(tablet.device().getRefusals()).hasSize(3);
  }

  @Test
  void revokedDeviceErasesAnUnreadableReplica() throws IOException {
    closeTablet();
    DamagedStoreTest.zeroPages(listFilesWithText(store, SECRET).getFirst(), "SQLite format 3");
    openTablet(store);
    assertThat(listFilesWithText(store, SECRET)).isNotEmpty();
    CommandResult.runCommand("devices", "revoke", testName + "ana", "--cluster", shared.directory())
        .assertSuccess();

    tablet.send("{'command':'sync'}");

    assertThat(listFilesWithText(store, SECRET)).isEmpty();
  }

  @Test
  void resetCacheErasesTheReplicaAndKeepsTheOutbox() throws IOException {
    tablet.transact(formatInsert("~/west/bolt", "order", "{}"));

    tablet.execute("{'command':'resetCache'}");

    assertThat(listFilesWithText(store, SECRET)).isEmpty();
    openTablet(store);
    tablet.syncCommit();
    assertThat(tablet.getField("~/west/acme", "terms")).contains(SECRET);
  }

  private List<String> findIds(String name) {
    return findRecords(name).stream()
        .map(record -> TransactionIds.format(record.getTransaction().getId()))
        .toList();
  }

  private List<TransactionRecord> findRecords(String name) {
    return office
        .device()
        .getServer()
        .findTransactions(FindTransactionsRequest.newBuilder().setAuthor(testName + name).build());
  }
}
