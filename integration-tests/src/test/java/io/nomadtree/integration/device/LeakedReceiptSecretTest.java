package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.nomadtree.client.Device;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.shard.Epochs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A token with a narrow grant presents a receipt, signed with the secret of a replaced key. */
class LeakedReceiptSecretTest extends RestoreTestBase {
  private static final LocalClusterOptions LAYOUT =
      createLayout(3, 1).withReplicaCount(1).withNodeCount(1);
  private static final long HOME_KEY = 1;
  private static final Principal REP =
      new Principal("rep", false, List.of(), List.of("/west"), List.of());
  private static final Principal REP_OF_WHOLE_TREE =
      new Principal(REP.subject(), false, List.of(), List.of("/"), List.of());

  private Path backup;
  private Receipt receipt = Receipt.newBuilder().setEpoch(2).setTimestamp(1).build();

  @BeforeEach
  void takeBackup() throws IOException {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    backup = createBackup("backup");
  }

  @Test
  void receiptGivesNoGrantInAClusterThatWasNeverRestored() throws IOException {
    replaceClusterKey();

    assertWriteIsDenied();
  }

  @Test
  void receiptGivesNoGrantInARestoredCluster() throws IOException {
    restoreCluster(backup, LAYOUT);
    replaceClusterKey();

    assertWriteIsDenied();
  }

  @Test
  void backupAloneGivesNoGrant() throws IOException {
    restoreCluster(backup, LAYOUT);

    assertWriteIsDenied();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void receiptGivesNoEditUnderAWithdrawnGrant() throws IOException {
    restoreCluster(backup, LAYOUT);
    sendSync(REP_OF_WHOLE_TREE, SyncRequest.newBuilder());

    assertWriteIsDenied();
  }

  @Test
  void receiptDisplacesNoTransactionOfAnotherSubject() throws IOException {
    restoreCluster(backup, LAYOUT);
    sendSync(
        Principal.createAdministrator("office"),
        SyncRequest.newBuilder()
            .addTransactions(Transaction.newBuilder().setId(TransactionIds.create(HOME_KEY, 1))));

    assertThat(sendForgedWrite(REP).getError().getCode()).isEqualTo(ErrorCode.ID_REUSED);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void receiptPassesNoSeal() throws IOException {
    JsonDevice office = openDevice("office");
    office.execute(
        "{'command':'transact','operations':[{'op':'set','node':'/','field':'status','value':'closed'}]}");
    office.sync();
    restoreWithRule("{'path':'/**','sealed':{'field':'status','values':['closed']}}");

    assertRuleIsViolated(sendForgedWrite(REP_OF_WHOLE_TREE));
  }

  @Test
  void wrongCopyWithoutAReceiptViolatesTheRule() throws IOException {
    Transaction line = restoreAndCreateWrongCopy();

    assertRuleIsViolated(
        sendSync(REP_OF_WHOLE_TREE, SyncRequest.newBuilder().addTransactions(line)).getFirst());
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void receiptPassesNoCopyOfRule() throws IOException {
    assertRuleIsViolated(sendWithForgedReceipt(REP_OF_WHOLE_TREE, restoreAndCreateWrongCopy()));
  }

  /** Returns the insert of a line whose price differs from that of its product. */
  private Transaction restoreAndCreateWrongCopy() throws IOException {
    ClientOptions options = ClientOptions.of(cluster.getUrls(), cluster.getAdministratorToken());
    Transaction line;
    try (Device office = Device.open(new MemoryStore(), options)) {
      office.subscribe("/");
      office.transact(tx -> tx.insert(NodeId.ROOT, "product", Map.of("price", 10)));
      office.sync(Duration.ofMinutes(1));
      line =
          office
              .transact(
                  tx ->
                      tx.insert(
                          NodeId.ROOT,
                          "line",
                          Map.of(
                              "price", 1, "product", NodeReference.pinned(tx.resolve("/product")))))
              .transaction();
    }
    restoreWithRule(
        "{'path':'/line','fields':{'price':{'copyOf':{'reference':'product','path':'/product'}}}}");
    return Transaction.newBuilder()
        .setId(TransactionIds.create(HOME_KEY, 1))
        .setBase(line.getBase())
        .setEpoch(line.getEpoch())
        .addAllOperations(line.getOperationsList())
        .build();
  }

  /** Also sets {@link #receipt} to that of a commit which this restore has lost. */
  private void restoreWithRule(String rule) throws IOException {
    Path rulesFile =
        Files.writeString(
            directory.resolve("rules.json"), ("{'rules':[" + rule + "]}").replace('\'', '"'));
    CommandResult.runCommand("rules", "set", rulesFile, "--cluster", clusterDirectory)
        .assertSuccess();
    restoreCluster(createBackup("with-rule"), LAYOUT);
    receipt =
        Receipt.newBuilder().setEpoch(Epochs.INITIAL.getCurrent()).setTimestamp(1L << 62).build();
  }

  private static void assertRuleIsViolated(Verdict verdict) {
    assertThat(verdict.getError().getCode()).as("%s", verdict).isEqualTo(ErrorCode.RULE_VIOLATED);
  }

  private void replaceClusterKey() throws IOException {
    cluster.stop();
    for (String file : List.of("cluster.key", "node-1/cluster.key")) {
      Files.writeString(clusterDirectory.resolve(file), "0123456789abcdef".repeat(4));
    }
    cluster = LocalCluster.open(clusterDirectory);
    Files.writeString(
        clusterDirectory.resolve("admin.token"),
        issueToken(Principal.createAdministrator("admin")));
    cluster = LocalCluster.start(clusterDirectory, LAYOUT);
  }

  private String issueToken(Principal principal) {
    return cluster.getTokenIssuer().issueToken(principal, Duration.ofHours(1));
  }

  private void assertWriteIsDenied() throws IOException {
    Verdict verdict = sendForgedWrite(REP);
    assertThat(verdict.getError().getCode()).as("%s", verdict).isEqualTo(ErrorCode.NOT_AUTHORIZED);
  }

  private Verdict sendForgedWrite(Principal principal) throws IOException {
    SetField.Builder set =
        SetField.newBuilder()
            .setNode(NodeId.ROOT.toBytes())
            .setField("owner")
            .setValue(Values.ofText("rep"));
    Transaction transaction =
        Transaction.newBuilder()
            .setId(TransactionIds.create(HOME_KEY, 1))
            .addOperations(Operation.newBuilder().setSet(set))
            .build();
    return sendWithForgedReceipt(principal, transaction);
  }

  private Verdict sendWithForgedReceipt(Principal principal, Transaction transaction)
      throws IOException {
    return sendSync(
            principal,
            SyncRequest.newBuilder()
                .addTransactions(transaction)
                .putReceipts(transaction.getId().getNonce(), signReceipt(transaction))
                .setSkipDownload(true))
        .getFirst();
  }

  private List<Verdict> sendSync(Principal principal, SyncRequest.Builder request)
      throws IOException {
    List<Verdict> verdicts = new ArrayList<>();
    try (Connection connection = ClientOptions.of(cluster.getUrls(), "").connection()) {
      connection.sync(
          new Call(cluster.getUrl(1), issueToken(principal), 30_000, 30_000),
          request.setProtocolVersion(Limits.PROTOCOL_VERSION).setHomeKey(HOME_KEY).build(),
          frame -> verdicts.addAll(frame.getVerdicts().getVerdictsList()));
    }
    return verdicts;
  }

  private Receipt signReceipt(Transaction transaction) throws IOException {
    String secret =
        new ObjectMapper()
            .readTree(backup.resolve("manifest.json").toFile())
            .get("receiptSecret")
            .textValue();
    Mac mac = new Hmac(HexFormat.of().parseHex(secret)).createMac();
    for (ByteString part :
        List.of(
            ByteString.copyFromUtf8(REP.subject()),
            receipt.toByteString(),
            transaction.toByteString())) {
      mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, part.size()));
      mac.update(part.asReadOnlyByteBuffer());
    }
    return receipt.toBuilder().setSignature(ByteString.copyFrom(mac.doFinal(), 0, 12)).build();
  }
}
