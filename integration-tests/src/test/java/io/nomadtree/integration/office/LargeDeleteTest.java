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
import org.junit.jupiter.api.Test;

/** Deletes that the history proves safe, and whose hash is compared only for the verdict. */
class LargeDeleteTest extends LargeDataTestBase {
  @Override
  LocalClusterOptions getOptions() {
    return createOptions(256);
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
  void verdictListsTheDeleteOfUnobservedPhotos() {
    insertChildren(insertAccount("acme"), 5, Map.of("content", createPhoto(0)));

    Verdict verdict = runTransaction(device, transaction -> transaction.delete(top));

    assertThat(verdict.getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(verdict.getUnobservedIndexesList()).containsExactly(0);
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
