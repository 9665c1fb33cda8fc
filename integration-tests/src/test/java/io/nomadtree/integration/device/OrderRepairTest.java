package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.cli.Main;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionRecord;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Orders that meet sold-out stock, credit holds, merges and refusals, on a real cluster. */
class OrderRepairTest extends ClusterTestBase {
  @Test
  void commitsAsABackorderOnHold() {
    rep.transact(
        "{'op':'insert','parent':'~/west/acme','name':'order','as':'order'}",
        "{'op':'add','node':'~/stock','field':'available','delta':-5,'min':0,'otherwise':[{'op':'set','node':'$order','field':'backorder','value':true}]}",
        "{'op':'expect','node':'~/west/acme','field':'hold','equals':false,'otherwise':[{'op':'set','node':'$order','field':'held','value':true}]}");
    office.commit(
        "{'op':'set','node':'~/stock','field':'available','value':4}",
        "{'op':'set','node':'~/west/acme','field':'hold','value':true}");

    assertThat(rep.syncCommit().get("fallbacks")).hasToString("[1,2]");
    assertThat(rep.read("~/west/acme/order").get("fields"))
        .hasToString("{\"backorder\":true,\"held\":true}");
    assertThat(rep.getField("~/stock", "available")).isEqualTo("4");
  }

  @Test
  void describesAnOperationWithItsOtherwiseList() {
    rep.execute(
        """
        {'command':'transact','metadata':{'businessKey':'%s'},'operations':[\
          {'op':'insert','parent':'~/west/acme','name':'order','as':'order'},\
          {'op':'add','node':'~/stock','field':'available','delta':-15,'min':0,\
           'otherwise':[{'op':'set','node':'$order','field':'total','value':777}]}]}\
        """
            .formatted(testName));
    rep.syncCommit();

    assertThat(runTransactions(0, "find", "--key", testName))
        .contains("otherwise set on field \"total\" of /%s/west/acme/order)".formatted(testName));
  }

  @Test
  void takesStockThatArrivedAfterALocalBackorder() {
    rep.transact(
        "{'op':'insert','parent':'~/west/acme','name':'order','as':'order'}",
        "{'op':'add','node':'~/stock','field':'available','delta':-15,'min':0,'otherwise':[{'op':'set','node':'$order','field':'backorder','value':true}]}");
    assertThat(rep.getField("~/west/acme/order", "backorder")).isEqualTo("true");
    office.commit("{'op':'add','node':'~/stock','field':'available','delta':10}");

    assertThat(rep.syncCommit().has("fallbacks")).isFalse();
    assertThat(rep.read("~/west/acme/order").get("fields")).isEmpty();
    assertThat(rep.getField("~/stock", "available")).isEqualTo("5");
  }

  @Test
  void forwardsOrdersThroughAChainOfMerges() {
    office.commit(
        "{'op':'ensure','parent':'~/west/bolt','name':'orders'}",
        formatInsert("~/west/bolt/orders", "old", "{}"));
    rep.sync();
    placeOrder("~/west/bolt", "first");
    placeOrder("~/west/bolt", "second");
    office.transact("{'op':'merge','node':'~/west/bolt','into':'~/west/acme','withChildren':true}");
    office.commit("{'op':'merge','node':'~/west/acme','into':'~/east','withChildren':true}");

    assertThat(rep.syncCommit().get("redirects").findValuesAsText("to"))
        .contains(rep.getId("~/east"));
    assertThat(rep.getChildNames("~/east/orders")).containsExactly("first", "old", "second");
    assertThat(rep.getField("~/east", "total")).isEqualTo("2");
  }

  @Test
  void forwardsOrdersUnderANodeThatAnEarlierOrderEnsured() {
    placeOrder("~/west/bolt", "first");
    rep.transact(formatInsert("~/west/bolt/orders", "second", "{}"));
    office.commit("{'op':'merge','node':'~/west/bolt','into':'~/west/acme'}");

    rep.syncCommit();

    assertThat(rep.getChildNames("~/west/acme/orders")).containsExactly("first", "second");
  }

  @Test
  void retriesOnTheDeviceWithDependents() {
    String deletedAccount = rep.getId("~/west/bolt");
    String order = refuseOrderAndDependent();

    rep.execute(
        ("{'command':'retry','transaction':'%s','redirects':{'%s':'~/east'},'amendments':[{'operationIndex':2,"
                + "'operations':[{'op':'add','node':'~/east','field':'total','delta':7}]}]}")
            .formatted(order, deletedAccount));
    rep.syncCommit();

    assertThat(rep.getField("~/east/orders/" + testName, "note")).isEqualTo("\"urgent\"");
    assertThat(rep.getField("~/east", "total")).isEqualTo("7");
    assertThat(getRefusals()).isEmpty();
    assertThat(runTransactions(0, "find", "--id", order)).contains("It was retried by");
  }

  @Test
  void explainsARefusalAndLetsTheOfficeRetryIt() {
    String deletedAccount = rep.getId("~/west/bolt");
    String order = refuseOrderAndDependent();
    assertThat(runTransactions(0, "inbox", "--key", testName))
        .contains(
            order,
            "refused",
            "had been deleted or merged",
            "delete of /" + testName + "/west/bolt");

    runTransactions(0, "retry", order, "--redirect", deletedAccount + "=/" + testName + "/east");
    rep.sync();

    assertThat(rep.getField("~/east/orders/" + testName, "note")).isEqualTo("\"urgent\"");
    assertThat(getRefusals()).isEmpty();
    assertThat(runTransactions(0, "inbox", "--key", testName)).contains("No transaction matches");
    assertThat(runTransactions(1, "retry", order)).contains("already resolved");
  }

  @Test
  void refusesTheSecondResolutionAndNamesTheFirst() {
    String deletedAccount = rep.getId("~/west/bolt");
    String order = refuseOrderAndDependent();
    rep.execute(
        "{'command':'retry','transaction':'%s','redirects':{'%s':'~/east'}}"
            .formatted(order, deletedAccount));
    String dismissal = runTransactions(0, "dismiss", order);

    JsonNode verdict = rep.sync().getFirst();

    assertThat(verdict.get("guardFailure").asText()).isEqualTo("ALREADY_RESOLVED");
    assertThat(dismissal).contains(verdict.at("/conflict/transaction").asText());
    assertThat(rep.getChildNames("~/east")).isEmpty();
    assertThat(getRefusals().findValuesAsText("transaction"))
        .doesNotContain(order, verdict.get("transaction").asText());
  }

  @Test
  void dismissesOnTheDevice() {
    String order = refuseOrderAndDependent();

    rep.execute("{'command':'dismiss','transaction':'%s'}".formatted(order));
    rep.syncCommit();

    assertThat(getRefusals()).hasSize(1);
    assertThat(runTransactions(0, "find", "--key", testName)).contains("It was dismissed by");
  }

  @Test
  void liveSyncReceivesTheOfficesDismissals() {
    refuseOrderAndDependent();

    try (var _ = rep.device().startLiveSync(_ -> {})) {
      // The initial syncs can receive the first dismissal, so only the second proves a poll.
      for (TransactionRecord refusal : rep.device().getRefusals()) {
        CompletableFuture<Boolean> removal = new CompletableFuture<>();
        int refusalCount = rep.device().getRefusals().size();
        Runnable removeListener =
            rep.device()
                .addChangeListener(
                    _ -> {
                      if (rep.device().getRefusals().size() < refusalCount) {
                        removal.complete(true);
                      }
                    });
        runTransactions(0, "dismiss", TransactionIds.format(refusal.getTransaction().getId()));
        assertThat(removal).succeedsWithin(Duration.ofSeconds(60));
        removeListener.run();
      }
    }
  }

  private String placeOrder(String account, String number) {
    String request =
        """
        {'command':'transact','metadata':{'label':'order','businessKey':'%2$s'},'operations':[\
        {'op':'ensure','parent':'%1$s','name':'orders','as':'orders'},\
        {'op':'insert','parent':'$orders','name':'%2$s','fields':{'product':{'ref':'~/stock','pinned':true}}},\
        {'op':'add','node':'%1$s','field':'total','delta':1}]}\
        """
            .formatted(account, number);
    return rep.execute(request).get("transaction").asText();
  }

  private String refuseOrderAndDependent() {
    String order = placeOrder("~/west/bolt", testName);
    rep.transact(
        "{'op':'set','node':'~/west/bolt/orders/%s','field':'note','value':'urgent'}"
            .formatted(testName));
    office.commit("{'op':'delete','node':'~/west/bolt'}");
    rep.sync();
    assertThat(getRefusals()).hasSize(2);
    return order;
  }

  private JsonNode getRefusals() {
    return rep.execute("{'command':'refusals'}").get("refusals");
  }

  /** Runs {@code nomadtree transactions}, and returns both of its output streams. */
  private static String runTransactions(int expectedExitCode, String... arguments) {
    List<String> commandLine = new ArrayList<>(List.of("transactions"));
    commandLine.addAll(List.of(arguments));
    commandLine.addAll(List.of("--cluster", shared.directory().toString()));
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        Main.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(commandLine.toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
