package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.core.Limits;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The ways in which offline work gets lost or duplicated between a device and the server. */
final class UploadFaultTest extends FaultTestBase {
  private static final String ACCOUNT_PATH = "/territory-1/account-0";

  @Test
  void appliesAddOnceAlthoughRepliesAreLost() {
    RecordedDevice rep = openRep("rep", 1);
    AtomicInteger replyCount = new AtomicInteger();
    rep.setFrameListener(
        frame -> {
          if (frame.getVerdicts().getVerdictsCount() > 0 && replyCount.incrementAndGet() <= 3) {
            throw new IOException("the link dropped");
          }
        });

    rep.commit(SalesTree.createThreeShardOrder(1));

    assertThat(replyCount).hasValue(4);
    assertThat(rep.readDecimal("/key-account", "orderCount")).isOne();
  }

  @Test
  void commitsChildAfterItsNewParent() {
    RecordedDevice rep = openRep("rep", 1);
    rep.transact(
        transaction ->
            transaction.insert(
                transaction.resolve("/territory-1"), "new", Map.of(), Placement.SPREAD));
    rep.transact(
        transaction ->
            SalesTree.placeOrder(transaction, transaction.resolve("/territory-1/new"), 0));

    List<Verdict> verdicts = rep.sync();

    assertAllCommitted(verdicts, 2);
    assertThat(verdicts).extracting(Verdict::getTimestamp).isSorted();
  }

  @Test
  void listsRefusalAndHidesItsEditAlsoAfterRestart() {
    Path storeDirectory = directory.resolve("store");
    RecordedDevice rep = openRep("rep", 1, SqliteStore.open(storeDirectory));
    TransactionId id = rep.transact(SalesTree.createEdit(ACCOUNT_PATH, "credit", 1)).id();
    office.commit(SalesTree.createEdit(ACCOUNT_PATH, "credit", 2));
    rep.sync();
    closeDevice(rep);

    rep = openDevice("rep", SalesTree.createRep("rep", 1), SqliteStore.open(storeDirectory));

    assertThat(rep.readDecimal(ACCOUNT_PATH, "credit")).isEqualByComparingTo("2");
    assertThat(rep.getSdk().getRefusals())
        .extracting(record -> record.getTransaction().getId())
        .containsExactly(id);
  }

  @Test
  void retriesWhenConnectionGoesSilent() throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    rep.transact(SalesTree.createOrder(1));
    try (ServerSocket silentServer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      rep.setUrls(List.of("http://127.0.0.1:" + silentServer.getLocalPort()));
      Future<List<Verdict>> sync = startTask(rep::sync);
      try (var _ = silentServer.accept()) {
        rep.setUrls(cluster.getUrls());
        assertAllCommitted(sync.get(), 1);
      }
    }
  }

  @Test
  void keepsOutboxThroughLogoutAndCacheReset() {
    RecordedDevice rep = openRep("rep", 1, SqliteStore.open(directory.resolve("store")));
    Principal principal = SalesTree.createRep("rep", 1);
    rep.transact(SalesTree.createOrder(1));

    rep.setToken(principal, "logged-out");
    rep.getSdk().resetCache();
    assertFailsWith(ErrorCode.UNAUTHENTICATED, rep::sync);
    rep.setToken(principal, issueToken(principal));

    assertAllCommitted(rep.sync(), 1);
    assertThat(rep.readDecimal(ACCOUNT_PATH, "balance")).isEqualByComparingTo("10");
  }

  @Test
  void unsupportedProtocolVersionGetsClearErrorAndLosesNothing() {
    RecordedDevice rep = openRep("rep", 1);
    rep.transact(SalesTree.createOrder(1));
    SyncRequest request =
        rep.createUploadRequest(rep.getSdk().getPendingTransactions()).toBuilder()
            .setProtocolVersion(Limits.OLDEST_PROTOCOL_VERSION - 1)
            .build();
    SyncRequest newerRequest =
        request.toBuilder().setProtocolVersion(Limits.PROTOCOL_VERSION + 1).build();

    assertFailsWith(
        ErrorCode.UNSUPPORTED_VERSION, () -> rep.sendRequest(cluster.getUrl(1), request));
    assertFailsWith(
        ErrorCode.UNSUPPORTED_VERSION, () -> rep.sendRequest(cluster.getUrl(1), newerRequest));

    assertAllCommitted(rep.sync(), 1);
  }

  @Test
  void keepsDecimalsExact() {
    RecordedDevice rep = openRep("rep", 1, SqliteStore.open(directory.resolve("store")));
    rep.commit(SalesTree.createEdit(ACCOUNT_PATH, "credit", 9_007_199_254_740_993L));
    for (String delta : List.of("0.1", "0.2")) {
      office.commit(
          transaction ->
              transaction.add(transaction.resolve(ACCOUNT_PATH), "balance", new BigDecimal(delta)));
    }
    rep.sync();

    assertThat(rep.readDecimal(ACCOUNT_PATH, "balance")).isEqualByComparingTo("0.3");
    assertThat(office.readDecimal(ACCOUNT_PATH, "credit")).isEqualByComparingTo("9007199254740993");
  }
}
