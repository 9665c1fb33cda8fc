package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Deletes in a cluster that has had a backup, and so hashes what they discard for the receipts. */
class LargeDeleteTest extends LargeDataTestBase {
  @Override
  LocalClusterOptions getOptions() {
    return createOptions(256);
  }

  @BeforeAll
  void takeBackup() {
    runCommand("backup", directory.resolve("backup"));
  }

  @Test
  void deletesOfUnchangedPhotosCommit() {
    NodeId account = insertAccount("acme");
    List<NodeId> photos = new ArrayList<>();
    for (int index = 0; index < 55; index++) {
      photos.addAll(insertChildren(account, 1, Map.of("content", createPhoto(index))));
    }

    commitTransaction(openDevice(2), transaction -> photos.forEach(transaction::delete));

    assertThat(admin.get("/v1/tree?node=~").findValues("content")).isEmpty();
  }

  @Test
  void deleteOfManyUnchangedFieldsCommits() {
    Map<String, Object> fields = new HashMap<>();
    for (int index = 0; index < 50; index++) {
      fields.put("f" + index, true);
    }
    for (int index = 0; index < 50; index++) {
      insertChildren(insertAccount("account" + index), 500, fields);
    }

    commitTransaction(device, transaction -> transaction.delete(top));
  }

  @Test
  void receiptOfSmallerDeleteHasHash() {
    insertChildren(insertAccount("acme"), 5, Map.of("content", createPhoto(0)));

    Verdict verdict = runTransaction(device, transaction -> transaction.delete(top));

    assertThat(verdict.getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(verdict.getReceipt().getDiscardsList()).hasSize(1);
  }

  @Test
  void insertsCommitIfTheFormerHoldersOfTheirNamesExceedTheOptionalFacts() {
    NodeId prices = insertAccount("prices");
    List<String> names = IntStream.range(0, 2000).mapToObj(index -> "sku" + index).toList();
    List<NodeId> holders = new ArrayList<>();
    commitTransaction(
        device, tx -> names.forEach(name -> holders.add(tx.insert(prices, name, Map.of()))));
    // The headers of the holders grow to over 16 MiB.
    for (int version = 0; version < 40; version++) {
      String suffix = "x".repeat(200) + version;
      commitTransaction(device, tx -> holders.forEach(node -> tx.rename(node, node + suffix)));
    }

    commitTransaction(device, tx -> names.forEach(name -> tx.insert(prices, name, Map.of())));

    assertThat(NodeId.parse(admin.getId("~/prices/sku0"))).isNotIn(holders);
  }

  private NodeId insertAccount(String name) {
    admin.commit(OfficeTestBase.formatInsert("~", name, "{}"));
    syncDevice(device);
    return NodeId.parse(admin.getId("~/" + name));
  }

  private List<NodeId> insertChildren(NodeId parent, int count, Map<String, Object> fields) {
    List<NodeId> children = new ArrayList<>();
    commitTransaction(
        device,
        transaction -> {
          while (children.size() < count) {
            children.add(transaction.insert(parent, "", fields));
          }
        });
    return children;
  }
}
