package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large commit stores its inserted fields only in the records of its home shard. */
class SharedFieldsScriptTest extends ScriptedTestBase {
  private static final int RANDOM_BYTE_COUNT = 20_000;

  private NodeId lowAccount;
  private NodeId highAccount;
  private SimulatedDevice importer;
  private Transaction uploaded;
  private long addedBytes;

  @BeforeEach
  void commitLargeInserts() {
    lowAccount = insertOnShard(2, west);
    importer = addDeviceOnShard(2);
    highAccount = insertOnShard(2, west);
    importer.getDevice().subscribe("/");
    sync(importer);
    long initialBytes = getStoredBytes();
    TransactionId id =
        importer
            .getDevice()
            .transact(
                tx -> {
                  tx.insert(
                      lowAccount, "a", Map.of("note", createText(), "n", 1), Placement.INHERIT);
                  tx.insert(lowAccount, "b", Map.of(), Placement.INHERIT);
                  tx.insert(highAccount, "c", Map.of("note", createText()), Placement.INHERIT);
                  tx.insert(acme, "d", Map.of("note", "on any shard"), Placement.SPREAD);
                })
            .id();
    uploaded = importer.copyStore().readEntries(0, Integer.MAX_VALUE).getLast().transaction();
    sync(importer);
    assertThat(uploaded.getId()).isEqualTo(id);
    addedBytes = getStoredBytes() - initialBytes;
  }

  @Test
  void storesTheFieldsOnceAndListsTheWholeTransaction() {
    assertThat(addedBytes).isBetween(2L * RANDOM_BYTE_COUNT, 3L * RANDOM_BYTE_COUNT);
    assertThat(findImport()).isEqualTo(uploaded);
  }

  @Test
  void keepsTheFieldsOfAPartitionThatIsSplitOff() {
    splitAt(highAccount.placementKey());
    cluster.awaitSettled();
    simulation.runFor(1000);

    assertThat(findImport()).isEqualTo(uploaded);
  }

  @Test
  void restoresTheWholeTransaction() {
    restoreBackup(createBackup());

    assertThat(findImport()).isEqualTo(uploaded);
  }

  private Transaction findImport() {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setAuthor(importer.getPrincipal().subject()).build();
    return cluster
        .call((node, operator) -> node.findTransactions(operator, request))
        .getRecordsList()
        .stream()
        .map(TransactionRecord::getTransaction)
        .findFirst()
        .orElseThrow();
  }

  /** The leader measures them every two seconds. */
  private long getStoredBytes() {
    simulation.runFor(3000);
    return cluster.getReplicas().stream()
        .filter(replica -> replica.getShardId() == 2)
        .mapToLong(replica -> replica.getStoredBytes())
        .max()
        .orElseThrow();
  }

  private String createText() {
    byte[] bytes = new byte[RANDOM_BYTE_COUNT];
    simulation.getRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
