package io.nomadtree.integration.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Limits;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.rpc.Futures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OnlineTransactionTest extends OfficeTestBase {
  private static final String ADD_ONE =
      "{'op':'add','node':'~/west/acme','field':'stock','delta':1}";

  @Test
  void keepsDecimalsExactAndReturnsLabelledNodes() {
    JsonNode verdict =
        west.transact(
            "order",
            "{'op':'ensure','parent':'~/west/acme','name':'orders','as':'orders'}",
            "{'op':'insert','parent':'$orders','as':'order','fields':{'total':12345678901234567.10,"
                + "'note':'<é>','account':{'ref':'~/west/acme','pinned':true}}}");

    JsonNode order = west.get("/v1/tree?node=~/west/acme/orders").requiredAt("/node/children/0");
    assertThat(order.get("id")).isEqualTo(verdict.requiredAt("/nodes/order"));
    assertThat(order.requiredAt("/fields/total")).hasToString("12345678901234567.10");
    assertThat(order.requiredAt("/fields/note").textValue()).isEqualTo("<é>");
    assertThat(order.requiredAt("/fields/account/pinnedTimestamp").textValue())
        .isBetween(start, verdict.get("commitTimestamp").textValue());
  }

  @Test
  void deletesSubtreePastTheObservedPartOnlyIfItIsUnchanged() {
    String insert = "{'op':'insert','parent':'~/west/acme'}";
    String before = west.commit(Collections.nCopies(10_500, insert).toArray(String[]::new));
    west.commit("{'op':'insert','parent':'~/west/acme','name':'zzz'}");
    String delete = "{'op':'delete','node':'~/west/acme'}";

    JsonNode stale =
        west.post(
            "/v1/transact",
            "{'idempotencyKey':'~k','base':'%s','operations':[%s]}",
            before,
            delete);

    assertThat(stale.get("status").textValue()).isEqualTo("refused");
    west.commit(delete);
  }

  @Test
  void appliesConcurrentResendsOnce() {
    String[] operations = {
      ADD_ONE,
      "{'op':'insert','parent':'~/west','as':'new'}",
      "{'op':'rename','node':'~/west/acme','name':'b'}"
    };
    List<CompletableFuture<JsonNode>> replies =
        Stream.of(cluster.getUrls(), cluster.getUrls())
            .flatMap(List::stream)
            .map(url -> new ApiCaller(url, west.token(), topPath))
            .map(
                caller ->
                    CompletableFuture.supplyAsync(
                        () -> caller.transact("k", operations), Thread::startVirtualThread))
            .toList();

    assertThat(Futures.collect(replies).join()).containsOnly(west.transact("k", operations));
    assertThat(
            west.summarize(
                west.get("/v1/tree?node=~/west").at("/node/children"), "/name", "/fields/stock"))
        .containsExactly("null", "b 11");
  }

  @Test
  void scopesKeyToSubjectAndRejectsOtherContent() {
    JsonNode first = west.transact("k", ADD_ONE);

    assertThat(west.transact("k", "{'delta':1, 'field':'stock', 'op':'add', 'node':'~/west/acme'}"))
        .isEqualTo(first);
    assertFails(() -> west.transact("k", ADD_ONE, ADD_ONE), "ID_REUSED");
    assertThat(admin.transact("k", ADD_ONE).get("transaction"))
        .isNotEqualTo(first.get("transaction"));
  }

  @Test
  void ignoresUploadOfAnotherSubjectUnderHashOfKey() throws IOException {
    byte[] hash =
        Hashes.createSha256().digest((testName + "west\n" + topPath + "k").getBytes(UTF_8));
    ByteBuffer bits = ByteBuffer.wrap(hash);
    TransactionId id = TransactionIds.create(bits.getLong() | 1, bits.getLong() | 1);
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(id.getHomeKey())
            .addTransactions(Transaction.newBuilder().setId(id))
            .setSkipDownload(true)
            .build();
    try (Connection connection = ClientOptions.of(cluster.getUrls(), "").connection()) {
      String token = issueToken("east", Duration.ofHours(1));
      connection.sync(new Call(cluster.getUrl(1), token, 60_000, 60_000), request, _ -> {});
    }
    assertThat(admin.get("/v1/transactions?id=%s", TransactionIds.format(id)).get("transactions"))
        .hasSize(1);

    JsonNode verdict = west.transact("k", ADD_ONE);

    assertThat(verdict.get("status").textValue()).isEqualTo("committed");
    assertThat(west.transact("k", ADD_ONE)).isEqualTo(verdict);
  }

  @Test
  void resolvesPathsAfterEarlierOperations() {
    admin.commit(
        "{'op':'ensure','parent':'~/west','name':'log'}", formatInsert("~/west/log", "old", "{}"));
    admin.commit(
        formatMove(admin.getId("~/west/acme"), "~/east"),
        "{'op':'rename','node':'~/east/acme','name':'moved'}",
        formatInsert("~/west", "acme", "{}"),
        formatSet("~/east/moved", "phone", "'2'"),
        formatSet("~/west/acme", "phone", "'3'"));

    assertThat(admin.get("/v1/tree?node=~/east/moved").at("/node/fields"))
        .hasToString("{\"phone\":\"2\",\"stock\":10}");
    assertFails(
        () ->
            admin.commit(
                "{'op':'delete','node':'~/west/log'}",
                "{'op':'ensure','parent':'~/west','name':'log'}",
                formatSet("~/west/log/old", "a", 1)),
        "NOT_FOUND: operation 2");
    assertFails(
        () -> admin.commit(formatMove("~/east/bolt", "~/west"), formatSet("~/east/bolt", "a", 1)),
        "NOT_FOUND: operation 1");
  }

  @Test
  void refusesOverwriteOfChangeAfterGivenBase() {
    String change = admin.commit(formatSet("~/west/acme", "phone", "'2'"));
    String body =
        "{'idempotencyKey':'k','base':'%s','operations':[%s]}"
            .formatted(start, formatSet("~/west/acme", "phone", "'3'"));

    JsonNode verdict = west.post("/v1/transact", body);

    assertThat(verdict.get("status").textValue()).isEqualTo("refused");
    assertThat(verdict.at("/conflict/commitTimestamp").textValue()).isEqualTo(change);
    assertThat(west.post("/v1/transact", body)).isEqualTo(verdict);
  }

  @Test
  void revealsNoPathOutsideGrants() {
    String bolt = admin.getId("~/east/bolt");

    assertFails(() -> west.commit(formatSet("~/east/bolt", "a", 1)), "NOT_AUTHORIZED");
    assertFails(() -> west.commit(formatSet("~/east/absent", "a", 1)), "NOT_AUTHORIZED");
    assertFails(
        () -> west.commit(formatMove(bolt, "~/west"), formatSet("~/west/bolt", "a", 1)),
        "NOT_FOUND");
    assertThat(west.transact("k", formatSet(bolt, "a", 1)).at("/error/code").textValue())
        .isEqualTo("NOT_AUTHORIZED");
  }

  /** The verdict would be invalid, but a different reply for an absent name would reveal it. */
  @Test
  void revealsNoNameBelowUnreadableAncestorThatItMoves() {
    admin.commit(formatInsert("~/east", "secret", "{}"));
    List<String> paths = List.of(topPath + "/west", topPath + "/east/bolt");
    Principal principal = new Principal(testName, false, List.of(), paths, List.of());
    ApiCaller caller =
        new ApiCaller(
            west.url(),
            cluster.getTokenIssuer().issueToken(principal, Duration.ofHours(1)),
            topPath);

    assertFails(
        () ->
            caller.commit(
                formatSet("~/east/bolt", "a", 1),
                formatMove(admin.getId("~/east"), "~/west"),
                formatSet("~/west/east/secret", "a", 1)),
        "NOT_FOUND");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'operations':[]}                                         | 'idempotencyKey' is missing
          {'idempotencyKey':'k','operations':[]}                    | no operations
          {'idempotencyKey':'k','operations':[],'lable':1}          | unknown key 'lable'
          {'idempotencyKey':'k','operations':[7]}                   | operation 0
          {'idempotencyKey':'k','operations':[{'op':'delete','node':'//'}]} | operation 0: path
          {'idempotencyKey':'k','operations':[],'base':'yesterday'} | 'yesterday'; expected a timestamp, or an instant
          {'idempotencyKey':'k','operations':[],'base':'2999-01-01T00:00:00Z'} | FUTURE_TIMESTAMP
          {'idempotencyKey':'k','operations':[{'op':'add','node':'~/west','field':'a','delta':1e999999}]} | LIMIT_EXCEEDED
          {'idempotencyKey':                                        | not valid JSON
          []                                                        | expected an object
          """)
  void namesCauseOfBadRequest(String body, String expectedMessage) {
    assertFails(() -> west.post("/v1/transact", body), west.expand(expectedMessage));
  }
}
