package io.nomadtree.integration.device;

import static io.nomadtree.integration.device.ClusterTestBase.formatInsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.core.Limits;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What becomes of the work that a backup lacks. */
class RestoreTest extends RestoreTestBase {
  private static final LocalClusterOptions LAYOUT = createLayout(1, 3);

  private JsonDevice office;
  private JsonDevice rep;

  @BeforeEach
  void createTree() throws IOException {
    hasArchive = false;
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    office = openDevice("office");
    office.commit(
        formatInsert("/", "acme", "{'phone':'1','city':'A','total':0}"),
        formatInsert("/", "old", "{}"),
        formatInsert("/old", "bolt", "{}"));
    rep = openDevice("rep");
  }

  @Test
  void basesBeyondTheBackupCountOnlyUpToIt() throws IOException {
    Path backup = createBackup("backup");
    restoreCluster(backup, LAYOUT);
    office.commit(formatSet("phone", "lost"));
    rep.sync();
    String edit = getId(rep.commit(formatSet("city", "B")));
    String overwrite = rep.transact(formatSet("phone", "2"));

    // The new cluster has never heard of the epoch that the rep comes from.
    restoreCluster(backup, LAYOUT);
    openDevice("newcomer").commit(formatSet("phone", "3"));
    Map<String, JsonNode> verdicts = syncById(rep);

    assertThat(getStatus(verdicts.get(edit))).isEqualTo("committed");
    assertThat(verdicts.get(overwrite).at("/error/code").asText()).isEqualTo("BASE_LOST");
    assertThat(rep.getField("/acme", "phone")).isEqualTo("\"3\"");

    // The first cluster's clock could have been years ahead.
    Transaction.Builder fromFuture =
        rep.device().getRefusals().getFirst().getTransaction().toBuilder()
            .setId(TransactionIds.create(1, 1))
            .clearPredecessorNonce()
            .clearPendingPredecessorCount()
            .setEpoch(1)
            .setBase(Long.MAX_VALUE / 2);
    assertThat(uploadTransaction(fromFuture).getError().getCode()).isEqualTo(ErrorCode.BASE_LOST);
  }

  @Test
  void devicesRetainWhatEitherOfTheLastTwoBackupsLacks() throws IOException {
    Path first = createBackup("first");
    TransactionId beforeSecond = TransactionIds.parse(getId(rep.commit(formatAdd(1))));
    Path second = createBackup("second");
    rep.commit(formatAdd(10));
    CommandResult.runCommand(
            "backup", directory.resolve("copy"), "--copy-only", "--cluster", clusterDirectory)
        .assertSuccess();
    rep.sync();
    assertThat(rep.device().findVerdict(beforeSecond)).isNotNull();
    createBackup("third");
    rep.commit(formatAdd(100));
    assertThat(rep.device().findVerdict(beforeSecond)).isNull();

    restoreCluster(second, LAYOUT);
    rep.syncCommit();
    assertThat(rep.getField("/acme", "total")).isEqualTo("111");

    // An older backup loses what devices have dropped, but does not block the rest of their work.
    restoreCluster(first, LAYOUT);
    rep.commit(formatAdd(1000), formatSet("city", "B"));
    assertThat(rep.getField("/acme", "total")).isEqualTo("1110");
  }

  @Test
  void restoresOnlyOneIntactBackupIntoAClusterCreatedForIt() throws IOException {
    Path older = createBackup("older");
    rep.commit(formatAdd(1));
    Path backup = createBackup("backup");
    CommandResult.runCommand("backup", backup, "--cluster", clusterDirectory)
        .assertFailure(1, "is not empty");
    runRestore(backup).assertFailure(1, "created with --for-restore");
    rep.commit(formatAdd(10));

    replaceCluster(LAYOUT);
    assertThat(rep.execute("{'command':'sync','timeoutMillis':300}").get("complete").asBoolean())
        .isFalse();
    runRestore(backup).assertSuccess();
    rep.commit(formatAdd(100));
    runRestore(backup).assertFailure(1, "already restored");
    runRestore(older).assertFailure(1, "already holds another backup");

    rep.sync();
    assertThat(rep.getField("/acme", "total")).isEqualTo("111");
  }

  @Test
  void feedCursorsStayValidUpToTheBackup() throws Exception {
    JsonClient api = new JsonClient(cluster.getEndpoint());
    api.post("/v1/consumers/create", Json.createObject().put("name", "erp"));
    String early = api.get("/v1/feed", Map.of()).at("/events/0/cursor").asText();
    String kept = getId(rep.commit(formatAdd(1)));
    api.post(
        "/v1/consumers/create", Json.createObject().put("name", "current").put("from", "latest"));
    Path backup = createBackup("backup");
    rep.commit(formatAdd(10));
    String late = api.get("/v1/feed", Map.of()).get("cursor").asText();

    restoreCluster(backup, createLayout(1, 1));

    JsonClient restored = new JsonClient(cluster.getEndpoint());
    assertThatThrownBy(() -> restored.get("/v1/feed", Map.of("cursor", late)))
        .hasMessageContaining("from before a restore");
    JsonNode repeated = Json.createObject().put("name", "current").put("cursor", early);
    restored.post("/v1/consumers/acknowledge", repeated);
    for (String name : List.of("erp", "current")) {
      assertThatThrownBy(() -> restored.get("/v1/feed", Map.of("consumer", name)))
          .hasMessageContaining("read with your last cursor");
    }
    JsonNode page = restored.get("/v1/feed", Map.of("cursor", early));
    assertThat(page.get("events").valueStream().map(RestoreTest::getId)).containsExactly(kept);
    for (String cursor : List.of(page.get("cursor").asText(), early)) {
      JsonNode request = Json.createObject().put("name", "erp").put("cursor", cursor);
      assertThat(restored.post("/v1/consumers/acknowledge", request).get("cursor"))
          .isEqualTo(page.get("cursor"));
    }
    assertThat(restored.get("/v1/feed", Map.of("consumer", "erp")).has("lostAfter")).isFalse();
  }

  @Test
  void idempotencyKeysSurviveRestoreUnderNewClusterKey() throws Exception {
    JsonNode request =
        JsonDevice.parse(
            "{'idempotencyKey':'k','operations':[%s]}".formatted(formatAdd(1)).replace('\'', '"'));
    JsonNode verdict = new JsonClient(cluster.getEndpoint()).post("/v1/transact", request);
    Path backup = createBackup("backup");

    cluster.close();
    startCluster(createLayout(1, 2), new ClusterOrigin(true, null));
    runRestore(backup).assertSuccess();

    assertThat(new JsonClient(cluster.getEndpoint()).post("/v1/transact", request))
        .isEqualTo(verdict);
  }

  @Test
  void repeatedJsonTransactionGivesItsNodesTheSameIds() throws Exception {
    String[] inserts = {
      "{'op':'insert','parent':'/','name':'north','placement':'spread'}",
      "{'op':'insert','parent':'/north','name':'cole','placement':'near'}"
    };
    Path backup = createBackup("backup");
    commitJsonTransaction(inserts);
    rep.sync();
    rep.commit("{'op':'insert','parent':'/north/cole','name':'order','fields':{'total':5}}");
    restoreCluster(backup, LAYOUT);

    commitJsonTransaction(inserts);
    rep.sync();

    assertThat(rep.getField("/north/cole/order", "total")).isEqualTo("5");
  }

  @Test
  void restoredCopyDoesNotCountAsABackup() throws IOException {
    Path older = createBackup("older");
    rep.commit(formatAdd(1));
    Path copy = directory.resolve("copy");
    CommandResult.runCommand("backup", copy, "--copy-only", "--cluster", clusterDirectory)
        .assertSuccess();
    restoreCluster(copy, LAYOUT);
    createBackup("newer");
    rep.commit(formatAdd(10));

    restoreCluster(older, LAYOUT);
    rep.sync();

    assertThat(rep.getField("/acme", "total")).isEqualTo("11");
  }

  @Test
  void lostTimestampIsNoBaseAndFirstIdempotencyKeyKeepsItsId() throws Exception {
    Path backup = createBackup("backup");
    JsonNode move =
        JsonDevice.parse(
            "{'idempotencyKey':'k','operations':[{'op':'move','node':'/old/bolt','parent':'/'}]}"
                .replace('\'', '"'));
    JsonNode verdict = new JsonClient(cluster.getEndpoint()).post("/v1/transact", move);
    String lost = verdict.get("commitTimestamp").asText();
    JsonNode delete =
        JsonDevice.parse(
            "{'idempotencyKey':'d','base':'%s','operations':[{'op':'delete','node':'/old'}]}"
                .formatted(lost)
                .replace('\'', '"'));

    restoreCluster(backup, LAYOUT);

    JsonClient api = new JsonClient(cluster.getEndpoint());
    assertThatThrownBy(() -> api.post("/v1/transact", delete))
        .hasMessageContaining("a restore has lost");
    assertThatThrownBy(() -> api.get("/v1/tree", Map.of("node", "/old", "at", lost)))
        .hasMessageContaining("a restore has lost");
    assertThatThrownBy(() -> api.get("/v1/diff", Map.of("path", "/", "from", lost)))
        .hasMessageContaining("a restore has lost");
    assertThat(getId(api.post("/v1/transact", move))).isEqualTo(getId(verdict));

    // With wrong clocks, the first epoch can have issued any timestamp of the new one.
    JsonNode tree = api.get("/v1/tree", Map.of("node", "/old"));
    String timestamp = tree.get("timestamp").asText();
    String epoch = tree.get("epoch").asText();
    assertThat(api.get("/v1/tree", Map.of("node", "/old", "at", timestamp, "epoch", epoch)))
        .isEqualTo(((ObjectNode) tree).<ObjectNode>without("isPartial"));
    assertThatThrownBy(
            () -> api.get("/v1/tree", Map.of("node", "/old", "at", timestamp, "epoch", "1")))
        .hasMessageContaining("of epoch 1, which a restore has lost");
    ((ObjectNode) delete).put("base", timestamp).put("epoch", "1");
    assertThatThrownBy(() -> api.post("/v1/transact", delete))
        .hasMessageContaining("of epoch 1, which a restore has lost");
  }

  @Test
  void lostTimestampIsRejectedAfterASecondRestore() throws Exception {
    Path backup = createBackup("first");
    String lost = commitJsonTransaction(formatSet("phone", "2"));
    restoreCluster(backup, LAYOUT);
    restoreCluster(createBackup("second"), LAYOUT);

    JsonClient api = new JsonClient(cluster.getEndpoint());
    assertThatThrownBy(() -> api.get("/v1/tree", Map.of("node", "/acme", "at", lost)))
        .hasMessageContaining("a restore has lost");
  }

  @Test
  void nodeThatJoinsBeforeTheRestoreAwaitsIt() throws Exception {
    Path backup = createBackup("backup");
    replaceCluster(createLayout(1, 1));
    CommandResult.runCommand("cluster", "add-node", "--data-dir", clusterDirectory).assertSuccess();
    CommandResult.runCommand("cluster", "drain", "--node", 1, "--cluster", clusterDirectory)
        .assertSuccess();

    CommandResult.runCommand("cluster", "status", "--cluster", clusterDirectory)
        .assertFailure(1, "serves once");
    runRestore(backup).assertSuccess();
    CommandResult.runCommand("cluster", "status", "--cluster", clusterDirectory).assertSuccess();
  }

  /** Each version stores its author, so a long subject makes them exceed the limit on facts. */
  @Test
  void resendCommitsBehindMoreAdditionsThanACommitCanLoad() throws IOException {
    Path backup = createBackup("backup");
    rep.commit(formatAdd(1));
    restoreCluster(backup, LAYOUT);
    JsonDevice seller = openDevice("s".repeat(250));
    for (int i = 0; i < 45; i++) {
      seller.commit(Collections.nCopies(10_000, formatAdd(1)).toArray(String[]::new));
    }

    assertThat(rep.sync()).extracting(RestoreTest::getStatus).containsExactly("committed");
    assertThat(rep.getField("/acme", "total")).isEqualTo("450001");
  }

  @Test
  void endedTokensStayEndedAfterRestore() throws IOException {
    CommandResult.runCommand("token", "end", "--subject", "rep", "--cluster", clusterDirectory)
        .assertSuccess();

    restoreCluster(createBackup("backup"), createLayout(1, 2));

    assertThat(rep.send("{'command':'sync'}").at("/error/code").asText())
        .isEqualTo("UNAUTHENTICATED");
    office.commit(formatAdd(1));
  }

  /** Returns the commit timestamp. */
  private String commitJsonTransaction(String... operations) throws Exception {
    String request =
        "{'idempotencyKey':'k','operations':[%s]}".formatted(String.join(",", operations));
    return new JsonClient(cluster.getEndpoint())
        .post("/v1/transact", JsonDevice.parse(request.replace('\'', '"')))
        .get("commitTimestamp")
        .asText();
  }

  private Verdict uploadTransaction(Transaction.Builder transaction) throws IOException {
    ClientOptions options = ClientOptions.of(cluster.getUrls(), "");
    List<Verdict> verdicts = new ArrayList<>();
    try (Connection connection = options.connection()) {
      connection.sync(
          new Call(cluster.getUrl(1), cluster.getAdministratorToken(), 30_000, 30_000),
          SyncRequest.newBuilder()
              .setProtocolVersion(Limits.PROTOCOL_VERSION)
              .setHomeKey(transaction.getId().getHomeKey())
              .addTransactions(transaction)
              .setSkipDownload(true)
              .build(),
          frame -> verdicts.addAll(frame.getVerdicts().getVerdictsList()));
    }
    return verdicts.getFirst();
  }

  private static Map<String, JsonNode> syncById(JsonDevice device) {
    return device.sync().stream()
        .collect(Collectors.toMap(RestoreTest::getId, Function.identity()));
  }

  private static String getId(JsonNode verdict) {
    return verdict.get("transaction").asText();
  }

  private static String getStatus(JsonNode verdict) {
    return verdict.get("status").asText();
  }

  private static String formatSet(String field, String value) {
    return "{'op':'set','node':'/acme','field':'%s','value':'%s'}".formatted(field, value);
  }

  private static String formatAdd(int delta) {
    return "{'op':'add','node':'/acme','field':'total','delta':%d}".formatted(delta);
  }
}
