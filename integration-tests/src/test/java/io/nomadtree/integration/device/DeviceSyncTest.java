package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Queues, scopes and snapshots on a real cluster. */
class DeviceSyncTest extends ClusterTestBase {
  private static final String ADD_ONE =
      "{'op':'add','node':'~/west/acme','field':'total','delta':1}";

  @Test
  void failsOnlyTheTransactionsThatNeedARefusedOne() {
    String refused =
        rep.transact(
            formatInsert("~/east", "new", "{}"),
            "{'op':'set','node':'~/west/acme','field':'phone','value':'2'}");
    rep.transact(formatInsert("~/east/new", "child", "{}"));
    rep.transact("{'op':'expect','node':'~/west/acme','field':'phone','equals':'2'}");
    rep.transact(ADD_ONE);
    JsonNode cause = office.commit("{'op':'set','node':'~/west/acme','field':'phone','value':'3'}");

    List<JsonNode> verdicts = rep.sync();

    assertThat(verdicts)
        .map(verdict -> verdict.get("status").asText())
        .containsExactly("refused", "refused", "refused", "committed");
    assertThat(verdicts.get(0).get("operationIndex").asInt()).isOne();
    assertThat(verdicts.get(0).at("/conflict/commitTimestamp"))
        .isEqualTo(cause.get("commitTimestamp"));
    assertThat(verdicts.get(0).at("/conflict/node").asText()).isEqualTo(rep.getId("~/west/acme"));
    assertThat(verdicts.subList(1, 3))
        .map(verdict -> verdict.get("conflict"))
        .containsOnly(verdicts.get(0).get("conflict"));
    assertThat(verdicts.get(1).get("dependsOn").asText()).isEqualTo(refused);
    // The office's write to the field that it reads comes before a failed predecessor's.
    assertThat(verdicts.get(2).get("dependsOn").isNull()).isTrue();
    assertThat(rep.getChildNames("~/east")).isEmpty();
  }

  @Test
  void namesTheAdditionThatMovedTowardTheBound() {
    rep.transact("{'op':'add','node':'~/stock','field':'available','delta':-5,'min':0}");
    String cause = office.transact("{'op':'add','node':'~/stock','field':'available','delta':-8}");
    office.commit("{'op':'add','node':'~/stock','field':'available','delta':1}");

    assertThat(rep.sync().getFirst().at("/conflict/transaction").asText()).isEqualTo(cause);
  }

  @Test
  void appliesTheWorkOfARestoredStoreExactlyOnce() throws IOException {
    rep.transact(ADD_ONE);
    rep.close();
    Path backup = Files.createDirectory(directory.resolve("backup"));
    try (var files = Files.newDirectoryStream(directory.resolve("rep"))) {
      for (Path file : files) {
        Files.copy(file, backup.resolve(file.getFileName()));
      }
    }
    JsonDevice original = openDevice("rep");
    original.transact(ADD_ONE);
    JsonNode firstVerdict = original.sync().getFirst();
    JsonDevice restored = openDevice("backup");
    restored.transact(ADD_ONE);

    assertThat(restored.sync()).hasSize(2).startsWith(firstVerdict);
    assertThat(restored.getField("~/west/acme", "total")).isEqualTo("3");
  }

  @Test
  void followsSubtreesIntoAndOutOfTheScope() {
    rep.execute("{'command':'subscribe','paths':['~/east']}");
    office.commit(formatInsert("~/west/acme", "order", "{'total':9007199254740993}"));
    rep.sync();
    assertThat(rep.getChildNames("~")).containsExactly("east");

    office.commit("{'op':'move','node':'~/west/acme','parent':'~/east'}");
    rep.sync();
    assertThat(rep.getField("~/east/acme/order", "total")).isEqualTo("9007199254740993");

    String order = rep.getId("~/east/acme/order");
    rep.transact(formatInsert(order, "line", "{}"));
    office.commit("{'op':'move','node':'~/east/acme','parent':'~/west'}");
    rep.syncCommit();
    assertThat(rep.read(order).isNull()).isTrue();
    assertThat(rep.readAt("~/west/acme/order/line", "latest").isNull()).isFalse();
  }

  @Test
  void insertsUnderChildrenThatItDoesNotCarry() {
    office.commit(
        "{'op':'ensure','parent':'~/west/acme','name':'orders'}",
        formatInsert("~/west/acme/orders", "old", "{}"));
    rep.execute(
        "{'command':'subscribe','paths':[{'path':'~/west','exclude':['~/west/acme/orders']},{'path':'~/stock','depth':0}]}");
    rep.sync();
    assertThat(rep.getChildNames("~/west/acme/orders")).isEmpty();

    rep.transact(
        formatInsert("~/west/acme/orders", "new", "{}"),
        formatInsert("~/stock", "reservation", "{}"));
    rep.transact(
        formatInsert("~/west/acme/orders", "new2", "{}"),
        "{'op':'add','node':'~/west/acme/orders','field':'count','delta':1}");
    rep.transact(formatInsert("~/west/acme/orders", "old", "{}"));
    List<JsonNode> verdicts = rep.sync();
    office.sync();

    assertThat(verdicts)
        .map(verdict -> verdict.get("status").asText())
        .containsExactly("committed", "committed", "invalid");
    assertThat(verdicts.getLast().at("/error/code").asText()).isEqualTo("GUARD_FALSE_AT_BASE");
    assertThat(rep.getChildNames("~/west/acme/orders")).isEmpty();
    assertThat(rep.getChildNames("~/stock")).isEmpty();
    assertThat(office.getChildNames("~/west/acme/orders")).containsExactly("new", "new2", "old");
  }

  @Test
  void resolvesAPathInAnEarlierSnapshot() {
    String earlier = office.commit(ADD_ONE).get("commitTimestamp").asText();
    office.transact("{'op':'move','node':'~/west/acme','parent':'~/east'}");
    JsonNode deletion = office.commit("{'op':'delete','node':'~/east'}");

    JsonNode acme = rep.readAt("~/west/acme", earlier);

    assertThat(acme.at("/fields/total").asInt()).isOne();
    assertThat(acme.get("validTo")).isEqualTo(deletion.get("commitTimestamp"));
    assertThat(rep.readAt("~/west/acme", "latest").isNull()).isTrue();
  }

  @Test
  void readsOneSnapshotInPages() {
    List<String> names = IntStream.range(100, 125).mapToObj(String::valueOf).toList();
    office.commit(
        names.stream().map(name -> formatInsert("~/east", name, "{}")).toArray(String[]::new));

    JsonNode page = rep.execute("{'command':'readPage','node':'~/east','pageSize':10}");
    office.commit("{'op':'delete','node':'~/east/124'}");
    List<String> pagedNames = new ArrayList<>(page.get("nodes").findValuesAsText("name"));
    assertThat(pagedNames).hasSize(10);
    while (page.hasNonNull("nextPageToken")) {
      page =
          rep.execute(
              "{'command':'readPage','pageSize':10,'pageToken':%s}"
                  .formatted(page.get("nextPageToken")));
      pagedNames.addAll(page.get("nodes").findValuesAsText("name"));
    }

    assertThat(pagedNames.subList(1, pagedNames.size())).isEqualTo(names);
  }

  @Test
  void spreadsPartitionsOverShardsAndKeepsChildrenWithTheirParent() {
    office.commit(
        IntStream.range(0, 30)
            .mapToObj(i -> formatInsert("~/east", "t" + i, "{}"))
            .toArray(String[]::new));
    office.commit("{'op':'insert','parent':'~/east/t0','name':'child'}");

    assertThat(IntStream.range(0, 30).mapToObj(i -> locateNode("~/east/t" + i)).distinct())
        .hasSizeGreaterThan(1);
    assertThat(locateNode("~/east/t0/child")).isEqualTo(locateNode("~/east/t0"));
  }

  @Test
  void keepsTheOutboxThroughACacheReset() {
    rep.transact(ADD_ONE);
    rep.execute("{'command':'resetCache'}");

    rep.syncCommit();

    assertThat(rep.getField("~/west/acme", "total")).isEqualTo("1");
  }

  /** The rep has not synced, so the server resolves the path. */
  private String locateNode(String path) {
    return rep.execute("{'command':'locate','node':'%s'}".formatted(path)).get("shard").asText();
  }
}
