package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes whose fields exceed a page, and subtrees of thousands of levels. */
class LargeNodeTest extends LargeDataTestBase {
  private static final int FIELD_COUNT = 70;

  @Override
  LocalClusterOptions getOptions() {
    return createOptions(640);
  }

  @Test
  void everyReadReturnsAllFieldsOfLargeNode() {
    Device earlier = openDevice(1);
    String start =
        admin.commit(
            "{'op':'insert','parent':'~','name':'album','fields':{'a':1,'photo30':2,'z':3}}",
            "{'op':'insert','parent':'~/album','name':'child'}");
    NodeId album = NodeId.parse(admin.getId("~/album"));
    String end = addPhotos(album);
    Map<String, Integer> expected = listPhotoHashes();

    assertThat(
            readChanges(
                "/v1/diff?path=~&from=%s&to=%s".formatted(start, end),
                "changes",
                "after",
                "nextAfter"))
        .isEqualTo(expected);
    assertThat(admin.get("/v1/history?node=~/album&limit=1").at("/versions/0/fields")).hasSize(5);
    expected.putAll(Map.of("a", "1".hashCode(), "z", "3".hashCode()));
    for (Device reader : List.of(earlier, openDevice(1))) {
      syncDevice(reader);
      Map<String, Integer> downloaded = new TreeMap<>();
      reader
          .read(tree -> tree.findNode(album).fields())
          .forEach(
              (name, value) ->
                  downloaded.put(name, (value.getText() + value.getDecimal()).hashCode()));
      assertThat(downloaded).isEqualTo(expected);
    }
    assertThat(readFields(topPath + "/album")).isEqualTo(expected);
    assertThat(
            device
                .getServer()
                .readSubtree(ReadRequest.newBuilder().setNode(album.toBytes()).build()))
        .extracting(Node::getFieldsCount)
        .containsExactly(expected.size(), 0);

    Path export = directory.resolve("album.jsonl");
    runCommand("export", topPath + "/album", export);
    runCommand("import", "--into", topPath + "/copy", export);
    assertThat(readFields(topPath + "/copy")).isEqualTo(expected);

    admin.commit(OfficeTestBase.formatSet("~/album", "photo69", "null"));
    admin.commit("{'op':'delete','node':'~/album'}");
  }

  @Test
  void largeNodeThatEntersViewHasAllFieldsInHistoryAndDiff() {
    admin.commit(
        "{'op':'insert','parent':'~','name':'album'}",
        "{'op':'insert','parent':'~','name':'west'}");
    String start = addPhotos(NodeId.parse(admin.getId("~/album")));
    String end = admin.commit(OfficeTestBase.formatMove("~/album", "~/west"));

    assertThat(
            readChanges(
                "/v1/diff?path=~/west&from=%s&to=%s".formatted(start, end),
                "changes",
                "after",
                "nextAfter"))
        .isEqualTo(listPhotoHashes());
    Principal rep = new Principal("rep", false, List.of(), List.of(topPath + "/west"), List.of());
    admin =
        new ApiCaller(
            admin.url(), cluster.getTokenIssuer().issueToken(rep, Duration.ofHours(1)), topPath);
    assertThat(readChanges("/v1/history?node=~/west/album", "versions", "to", "nextTo"))
        .isEqualTo(listPhotoHashes());
  }

  @Test
  void treeOfThousandsOfLevelsIsReadableAndDeletable() {
    int levelCount = 6000;
    List<String> operations = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int level = 0; level < levelCount; level++) {
      String parent = level == 0 ? "~" : "$n" + (level - 1);
      operations.add(
          "{'op':'insert','parent':'%s','name':'a%d','as':'n%d','placement':'%s'}"
              .formatted(parent, level, level, level % 50 == 0 ? "near" : "inherit"));
      operations.add("{'op':'insert','parent':'%s','name':'z%d'}".formatted(parent, level));
      expected.addAll(level, List.of("a" + level, "z" + level));
    }
    NodeId deepest =
        NodeId.parse(
            admin
                .transact("deep", operations.toArray(String[]::new))
                .at("/nodes/n" + (levelCount - 1))
                .asText());

    assertThat(listNames(topPath)).isEqualTo(expected);
    OfficeTestBase.assertFails(() -> admin.get("/v1/tree?node=~"), "LIMIT_EXCEEDED", "levels");
    assertThat(openDevice(levelCount).<String>read(tree -> tree.findNode(deepest).name()))
        .isEqualTo("a" + (levelCount - 1));
    Path export = directory.resolve("deep.jsonl");
    runCommand("export", topPath, export);
    runCommand("import", "--into", topPath + "-copy", export);
    assertThat(listNames(topPath + "-copy")).isEqualTo(expected);
    admin.commit("{'op':'delete','node':'~/a0'}");
  }

  @Test
  void transactionThatReopensOneNodeThousandsOfTimesIsInvalid() {
    Verdict verdict =
        runTransaction(
            device,
            transaction -> {
              for (int index = 0; index < 2000; index++) {
                transaction.delete(transaction.ensure(top, "draft"));
              }
            });

    assertThat(verdict.getError().getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void streamsOfAllNodesContinueAfterChangeOfManyLongPaths() throws Exception {
    admin.commit("{'op':'insert','parent':'~','name':'orders'}");
    List<WatchReader> streams = new ArrayList<>();
    for (String url : cluster.getUrls()) {
      streams.add(
          new WatchReader(new ApiCaller(url, admin.token(), topPath), "{'path':'~/orders'}"));
    }
    String previous =
        commitTransaction(
            device,
            transaction -> {
              NodeId parent = top;
              for (int level = 0; level < 100; level++) {
                parent = transaction.insert(parent, "n".repeat(250), Map.of());
              }
              for (int index = 0; index < 10_000; index++) {
                transaction.insert(parent, "leaf" + index, Map.of());
              }
            });

    List<String> orders = new ArrayList<>();
    for (WatchReader stream : streams) {
      try (stream) {
        // The gap that reports the bulk change can also cover the first orders.
        FutureTask<String> change = new FutureTask<>(() -> stream.readChange(previous));
        Thread.startVirtualThread(change);

        OfficeTestBase.waitUntil(
            () -> {
              orders.add(admin.commit("{'op':'insert','parent':'~/orders'}"));
              return change.isDone();
            });
        assertThat(orders).contains(change.get());
      }
    }
  }

  @Test
  void deleteOfLargeSubtreeTruncatesNoLaterListing() {
    commitTransaction(
        device,
        transaction -> {
          NodeId orders =
              transaction.insert(transaction.insert(top, "old", Map.of()), "orders", Map.of());
          IntStream.range(0, 11_000).forEach(_ -> transaction.insert(orders, "", Map.of()));
        });

    admin.commit(
        OfficeTestBase.formatMove("~/old/orders", "~"),
        "{'op':'delete','node':'~/old'}",
        "{'op':'expectChildren','node':'~/orders'}");
  }

  @Test
  void deleteOfLargeSubtreeCommitsAfterARevertedRename() {
    assertThat(deleteAfterRenames(21_000, "memo", "note")).isEqualTo("committed");
  }

  @Test
  void deleteOfLargeSubtreeIsRefusedAfterARename() {
    assertThat(deleteAfterRenames(21_000, "memo")).isEqualTo("refused");
  }

  @Test
  void deleteOfPartlyObservedSubtreeCommitsIfItIsUnchanged() {
    assertThat(deleteAfterRenames(111_000)).isEqualTo("committed");
  }

  @Test
  void deleteOfPartlyObservedSubtreeCommitsAfterARevertedRename() {
    assertThat(deleteAfterRenames(111_000, "memo", "note")).isEqualTo("committed");
  }

  /** Returns the status of a JSON delete whose base precedes the renames of the child "note". */
  private String deleteAfterRenames(int childCount, String... newNames) {
    String base =
        commitTransaction(
            device,
            transaction -> {
              NodeId archive = transaction.insert(top, "archive", Map.of());
              IntStream.range(0, childCount)
                  .forEach(_ -> transaction.insert(archive, "", Map.of()));
              transaction.insert(archive, "note", Map.of());
            });
    NodeId note = NodeId.parse(admin.getId("~/archive/note"));
    for (String name : newNames) {
      admin.commit("{'op':'rename','node':'%s','name':'%s'}".formatted(note, name));
    }
    return admin
        .post(
            "/v1/transact",
            "{'idempotencyKey':'~','base':'%s','operations':[{'op':'delete','node':'~/archive'}]}",
            base)
        .get("status")
        .textValue();
  }

  @Test
  void workOnNodeWithLongHistoryIsLimited() {
    for (int index = 0; index < 20; index++) {
      commitTransaction(
          device,
          transaction ->
              IntStream.range(0, 100)
                  .forEach(_ -> transaction.delete(transaction.ensure(top, "draft"))));
    }

    Verdict verdict =
        runTransaction(
            device,
            transaction -> {
              NodeId draft = transaction.ensure(top, "draft");
              IntStream.range(0, 20_000)
                  .forEach(_ -> transaction.delete(transaction.insert(draft, "", Map.of())));
            });

    assertThat(verdict.getError().getMessage()).contains("past parents and names");
    commitTransaction(device, transaction -> transaction.delete(transaction.ensure(top, "draft")));
  }

  @Test
  void repeatedListingOfChildrenIsLimitedOnlyIfTheStructureChanges() {
    commitTransaction(
        device,
        transaction ->
            IntStream.range(0, 5000).forEach(_ -> transaction.insert(top, "", Map.of())));
    Device author = openDevice(1);

    Verdict verdict =
        runTransaction(
            author,
            transaction -> {
              for (int index = 0; index < 1800; index++) {
                transaction.insert(top, "", Map.of());
                transaction.expectChildren(top);
              }
            });

    assertThat(verdict.getError().getMessage()).contains("repeated reads of children");
    commitTransaction(
        author,
        transaction -> IntStream.range(0, 2100).forEach(_ -> transaction.expectChildren(top)));
  }

  /** Returns the last commit timestamp. */
  private String addPhotos(NodeId node) {
    syncDevice(device);
    String timestamp = "";
    for (int first = 0; first < FIELD_COUNT; first += 5) {
      IntStream indexes = IntStream.range(first, first + 5);
      timestamp =
          commitTransaction(
              device,
              transaction ->
                  indexes.forEach(
                      index -> transaction.set(node, "photo" + index, createPhoto(index))));
    }
    return timestamp;
  }

  private static Map<String, Integer> listPhotoHashes() {
    Map<String, Integer> hashes = new TreeMap<>();
    IntStream.range(0, FIELD_COUNT)
        .forEach(index -> hashes.put("photo" + index, createPhoto(index).hashCode()));
    return hashes;
  }

  private List<JsonNode> readPages(
      String target, String itemsKey, String parameter, String nextKey) {
    List<JsonNode> items = new ArrayList<>();
    for (JsonNode page = admin.get("%s", target);
        ;
        page = admin.get("%s&%s=%s", target, parameter, page.get(nextKey).asText())) {
      page.get(itemsKey).forEach(items::add);
      if (!page.hasNonNull(nextKey)) {
        return items;
      }
    }
  }

  private List<JsonNode> readNodes(String path) {
    return readPages("/v1/nodes?node=" + path, "nodes", "pageToken", "nextPageToken");
  }

  private List<String> listNames(String path) {
    return readNodes(path).stream().skip(1).map(node -> node.get("name").asText()).toList();
  }

  private Map<String, Integer> readFields(String path) {
    return computeHashes(readNodes(path), "");
  }

  private Map<String, Integer> readChanges(
      String target, String itemsKey, String parameter, String nextKey) {
    return computeHashes(readPages(target, itemsKey, parameter, nextKey), "/after");
  }

  /** Fails if two items have the same field. */
  private static Map<String, Integer> computeHashes(List<JsonNode> items, String valuePointer) {
    Map<String, Integer> hashes = new TreeMap<>();
    for (JsonNode item : items) {
      item.get("fields")
          .forEachEntry(
              (name, value) ->
                  assertThat(hashes.put(name, value.at(valuePointer).asText().hashCode()))
                      .isNull());
    }
    return hashes;
  }
}
