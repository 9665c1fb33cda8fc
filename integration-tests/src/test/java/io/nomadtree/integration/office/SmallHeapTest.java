package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every kind of work, on values of 1 MB that total three times the heap of a node. */
class SmallHeapTest extends LargeDataTestBase {
  private static final int HEAP_MEGABYTES = 256;

  /** Each has one inserted photo, and one that is set later. */
  private static final int NOTE_COUNT = 400;

  private static final int BATCH_SIZE = 20;

  @Override
  LocalClusterOptions getOptions() {
    return createOptions(HEAP_MEGABYTES).withRetention(Duration.ofSeconds(2));
  }

  @Test
  void noWorkExhaustsHeap() throws Exception {
    admin.post("/v1/consumers/create", "{'name':'erp','subject':'erp','from':'latest'}");
    String start =
        admin.commit(
            "{'op':'insert','parent':'~','name':'acme','placement':'near'}",
            "{'op':'insert','parent':'~','name':'bolt','placement':'near'}",
            "{'op':'ensure','parent':'~/bolt','name':'notes'}");
    syncDevice(device);
    List<NodeId> notes = new ArrayList<>();
    List<NodeId> photos = new ArrayList<>();
    // The second stream makes its node ask for all changes since the first.
    new WatchReader(admin, "{'path':'~'}").close();
    uploadNotes(NodeId.parse(admin.getId("~/bolt/notes")), notes, photos);
    try (WatchReader stream = new WatchReader(admin, "{'path':'~'}")) {
      admin.commit(OfficeTestBase.formatSet("~", "isUploaded", true));
      stream.readChange(start);
    }

    editNotes(notes);
    readEverything(start, photos.getLast());
    runCommand("backup", directory.resolve("backup"));
    runCommand(
        "cluster",
        "split",
        "--shard",
        device.getServer().locate(top),
        "--key",
        "%016x".formatted(photos.getFirst().placementKey()));
    rebuildNode(3);
    String end =
        commitTransaction(
            device, transaction -> photos.forEach(photo -> transaction.set(photo, "edited", null)));

    closeDevices();
    admin.deleteConsumer("erp");
    admin.post("/v1/devices/update", "{'subject':'rep','action':'RETIRE'}");
    awaitHorizon(end);
    assertThat(countItems("/v1/nodes?node=~", "nodes", "pageToken", "nextPageToken"))
        .isEqualTo(2 * NOTE_COUNT + 3);
    assertThat(
            admin
                .get("/v1/tree?node=%s", photos.getFirst())
                .at("/node/fields/original")
                .asText()
                .equals(createPhoto(0)))
        .isTrue();
    admin.commit("{'op':'delete','node':'~/acme'}");
  }

  @Test
  void retryCommitsDependentsThatExceedHeap() {
    NodeId account =
        device
            .transact(transaction -> transaction.insert(top, "acme", Map.of()))
            .insertedNodes()
            .getFirst();
    admin.commit("{'op':'insert','parent':'~','name':'acme'}");
    for (int index = 0; index < 150; index++) {
      device.transact(
          transaction -> transaction.insert(account, "", Map.of("content", createPhoto(0))));
    }
    syncDevice(device);
    String refused =
        TransactionIds.format(device.getRefusals().getFirst().getTransaction().getId());
    admin.commit("{'op':'delete','node':'~/acme'}");

    JsonNode reply = admin.post("/v1/inbox/retry", "{'transaction':'%s'}", refused);

    assertThat(admin.summarize(reply.get("verdicts"), "/status"))
        .hasSize(151)
        .containsOnly("committed");
  }

  /** The device's base stays below all uploads, so its last guard reads all of its transactions. */
  private void uploadNotes(NodeId parent, List<NodeId> notes, List<NodeId> photos) {
    while (notes.size() < NOTE_COUNT) {
      String content = createPhoto(notes.size());
      device.transact(
          transaction -> {
            notes.add(transaction.insert(parent, "note" + notes.size(), Map.of()));
            photos.add(transaction.insert(notes.getLast(), "photo", Map.of("original", content)));
          });
      device.transact(transaction -> transaction.set(photos.getLast(), "edited", content));
      if (notes.size() % BATCH_SIZE == 0) {
        assertThat(device.upload(SYNC_TIMEOUT).isComplete()).isTrue();
      }
    }
    commitTransaction(
        device,
        transaction ->
            transaction.delete(transaction.insert(top, "draft", Map.of(), Placement.NEAR)));
    assertThat(device.getRefusals()).isEmpty();
    closeDevices();
  }

  private void editNotes(List<NodeId> notes) {
    device = openDevice(3);
    commitTransaction(
        device, transaction -> notes.forEach(note -> transaction.set(note, "isRead", true)));
    admin.commit(
        notes.stream()
            .map(
                note ->
                    OfficeTestBase.formatSet(
                        "~/bolt/notes/note" + notes.indexOf(note) + "/photo", "isChecked", true))
            .toArray(String[]::new));
    String beforeMerge = admin.commit("{'op':'expectChildren','node':'~/bolt/notes'}");
    admin.commit("{'op':'merge','node':'~/bolt','into':'~/acme','withChildren':true}");
    assertThat(admin.get("/v1/feed?from=%s", beforeMerge).at("/events/0/effects").size())
        .isGreaterThan(NOTE_COUNT);
    syncDevice(device);
  }

  private void readEverything(String start, NodeId photo) {
    String end = admin.commit(OfficeTestBase.formatSet("~", "isDone", true));
    assertThat(countItems("/v1/nodes?node=~", "nodes", "pageToken", "nextPageToken"))
        .isEqualTo(2 * NOTE_COUNT + 3);
    assertThat(admin.get("/v1/diff?path=~&from=%s&to=%s", start, end).get("changes")).isNotEmpty();
    assertThat(admin.get("/v1/history?node=%s", photo).get("versions")).hasSize(3);
    assertThat(admin.get("/v1/feed?from=%s", start).get("events")).isNotEmpty();
    assertThat(admin.get("/v1/transactions?after=%s", start).get("transactions")).isNotEmpty();
    assertThat(admin.get("/v1/inbox").get("transactions")).isEmpty();
    OfficeTestBase.assertFails(() -> admin.get("/v1/tree?node=~"), "LIMIT_EXCEEDED");
  }

  private int countItems(String target, String itemsKey, String parameter, String nextKey) {
    JsonNode page = admin.get("%s", target);
    int count = page.get(itemsKey).size();
    while (page.hasNonNull(nextKey)) {
      page = admin.get("%s&%s=%s", target, parameter, page.get(nextKey).asText());
      count += page.get(itemsKey).size();
    }
    return count;
  }

  private void rebuildNode(int nodeId) throws IOException {
    cluster.awaitSettled();
    cluster.stopNode(nodeId);
    Files.move(cluster.getDataDirectory(nodeId), directory.resolve("lost-disk"));
    cluster.startNode(nodeId);
    cluster.awaitHealthy();
  }

  private void awaitHorizon(String timestamp) throws Exception {
    OfficeTestBase.waitUntil(
        () -> {
          admin.commit(OfficeTestBase.formatSet("~", "isDone", true));
          return admin
                  .get("/v1/history?node=~&limit=1")
                  .get("horizon")
                  .asText("")
                  .compareTo(timestamp)
              > 0;
        });
  }
}
