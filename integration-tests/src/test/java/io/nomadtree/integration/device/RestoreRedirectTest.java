package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterOrigin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A restore loses the credit of acme, so a person redirects its order to bolt. A refund follows.
 */
class RestoreRedirectTest extends RestoreTestBase {
  private static final String[] REFUND = {
    "{'op':'set','node':'/acme/order','field':'status','value':'void'}", formatAdd("/acme", 50)
  };

  private JsonDevice office;
  private JsonDevice rep;
  private Path backup;
  private String order;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void automaticRetriesLeaveTheRefundToAPerson(boolean isAcknowledged) throws IOException {
    commitOrder();
    rep.transact(REFUND);
    if (isAcknowledged) {
      rep.sync();
    }
    rep.transact("{'op':'set','node':'/acme/order','field':'copies','value':2}");
    restoreCluster(backup, createLayout(1, 1));
    rep.sync();

    redirectOrder();
    var _ =
        CommandResult.runCommand("transactions", "retry-base-lost", "--cluster", clusterDirectory);
    List.of(rep, rep).forEach(JsonDevice::sync);

    assertThat(listCredits()).containsExactly("0", "0");
    assertThat(rep.getField("/bolt/order", "copies")).isEqualTo("2");
    JsonNode refund = rep.execute("{'command':'refusals'}").at("/refusals/0/transaction");
    rep.execute("{'command':'retry','transaction':'%s'}".formatted(refund.asText()));
    rep.sync();
    assertThat(listCredits()).containsExactly("0", "50");
  }

  @Test
  void refundIsNotRetriedBesideARepeatedRedirectedRetry() throws IOException {
    commitOrder();
    rep.commit(REFUND);
    restoreCluster(backup, createLayout(1, 1));
    List.of(office, rep).forEach(JsonDevice::sync);
    rep.execute(
        "{'command':'retry','transaction':'%s','redirects':{'%s':'%s'}}"
            .formatted(order, rep.getId("/acme"), rep.getId("/bolt")));
    office.commit(formatAdd("/bolt", -1));
    rep.sync();
    office.commit(formatAdd("/bolt", 1));

    List.of(rep, rep).forEach(JsonDevice::sync);

    assertThat(listCredits()).containsExactly("0", "0");
  }

  @ParameterizedTest
  @CsvSource({"false,false,true", "true,true,true", "false,true,false", "true,false,false"})
  void refundOfAnotherDeviceDoesNotCreditTheOldAccount(
      boolean isOfficeRetry, boolean hasFailedEarlier, boolean isAcknowledged) throws IOException {
    commitOrder();
    office.sync();
    String refund = office.transact(REFUND);
    if (isAcknowledged) {
      office.sync();
    }
    restoreCluster(backup, createLayout(1, 1));
    if (hasFailedEarlier) {
      office.sync();
    }
    rep.sync();

    redirectOrder();
    List.of(office, rep).forEach(JsonDevice::sync);

    assertThat(listCredits()).containsExactly("0", "0");
    retryRefund(isOfficeRetry, office, refund);
    assertThat(listCredits()).containsExactly("0", "50");
  }

  @Test
  void inboxRetryGetsARedirectThatNoVerdictHasReported() throws IOException {
    commitOrder();
    office.sync();
    String refund = office.transact(REFUND);
    restoreCluster(backup, createLayout(1, 1));
    List.of(office, rep).forEach(JsonDevice::sync);
    redirectOrder();

    retryRefund(/* isOfficeRetry= */ true, office, refund);

    assertThat(listCredits()).containsExactly("0", "50");
  }

  @Test
  void refundOfAnOrderThatHadCommittedAsARetryWaits() throws IOException {
    queueOrder();
    office.commit(formatAdd("/acme", 0));
    office.commit(formatAdd("/acme", -1));
    rep.sync();
    office.commit(formatAdd("/acme", 1));
    rep.sync();
    rep.execute("{'command':'retry','transaction':'%s'}".formatted(order));
    rep.sync();
    String refund = rep.transact(REFUND);
    rep.sync();
    restoreCluster(backup, createLayout(1, 1));
    rep.sync();

    redirectOrder();
    List.of(rep, rep).forEach(JsonDevice::sync);

    assertThat(listCredits()).containsExactly("0", "0");
    retryRefund(/* isOfficeRetry= */ false, rep, refund);
    assertThat(listCredits()).containsExactly("0", "50");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void workThatHadSeenARedirectWhichTheOfficeRepeatsKeepsItsAccount() throws IOException {
    queueOrder();
    office.commit(formatAdd("/acme", 0));
    office.commit(formatAdd("/acme", -1));
    rep.sync();
    redirectOrder();
    rep.sync();
    String credit =
        rep.transact(
            "{'op':'set','node':'/bolt/order','field':'note','value':'moved'}",
            formatAdd("/acme", 5));
    rep.sync();
    restoreCluster(backup, createLayout(1, 1));
    rep.sync();

    redirectOrder();
    retryRefund(/* isOfficeRetry= */ true, rep, credit);

    assertThat(listCredits()).containsExactly("5", "0");
  }

  private void retryRefund(boolean isOfficeRetry, JsonDevice author, String refund) {
    if (isOfficeRetry) {
      CommandResult.runCommand("transactions", "retry", refund, "--cluster", clusterDirectory)
          .assertSuccess();
    } else {
      author.execute("{'command':'retry','transaction':'%s'}".formatted(refund));
    }
    List.of(author, rep).forEach(JsonDevice::sync);
  }

  private void commitOrder() throws IOException {
    queueOrder();
    rep.sync();
  }

  private void queueOrder() throws IOException {
    startCluster(createLayout(1, 1), new ClusterOrigin(false, null));
    office = openDevice("office");
    office.commit(
        "{'op':'insert','parent':'/','name':'acme','fields':{'credit':0}}",
        "{'op':'insert','parent':'/','name':'bolt','fields':{'credit':50}}");
    backup = createBackup("backup");
    openDevice("lost").commit(formatAdd("/acme", 50));
    rep = openDevice("rep");
    order =
        rep.transact("{'op':'insert','parent':'/acme','name':'order'}", formatAdd("/acme", -50));
  }

  private void redirectOrder() {
    CommandResult.runCommand(
            "transactions", "retry", order, "--redirect=/acme=/bolt", "--cluster", clusterDirectory)
        .assertSuccess();
  }

  private List<String> listCredits() {
    return List.of(rep.getField("/acme", "credit"), rep.getField("/bolt", "credit"));
  }

  private static String formatAdd(String path, int delta) {
    return "{'op':'add','node':'%s','field':'credit','delta':%d,'min':0}".formatted(path, delta);
  }
}
