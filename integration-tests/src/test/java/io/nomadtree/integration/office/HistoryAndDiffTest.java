package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryAndDiffTest extends OfficeTestBase {
  private static final String[] CHANGE = {"/change", "/previousPath", "/path", "/fields"};

  @Test
  void listsVersionsNewestFirstThroughDeleteOfAncestor() {
    west.commit("{'op':'insert','parent':'~/west/acme','name':'note','fields':{'n':1}}");
    String note = west.getId("~/west/acme/note");
    west.commit(
        formatSet(note, "n", 5),
        "{'op':'add','node':'%s','field':'n','delta':0.50}".formatted(note));
    west.commit(formatSet("~/west/acme", "phone", "'2'"));
    west.commit("{'op':'rename','node':'%s','name':'memo'}".formatted(note));
    String deletion = admin.commit("{'op':'delete','node':'~/west/acme'}");

    JsonNode versions = west.get("/v1/history?node=%s", note).get("versions");

    assertThat(west.summarize(versions, CHANGE))
        .containsExactly(
            "deleted ~/west/acme/memo null {'n':{'before':5.50,'after':null}}",
            "updated ~/west/acme/note ~/west/acme/memo {}",
            "updated ~/west/acme/note ~/west/acme/note {'n':{'before':1,'after':5.50}}",
            "created null ~/west/acme/note {'n':{'before':null,'after':1}}");
    assertThat(versions.at("/0/timestamp").textValue()).isEqualTo(deletion);
    assertThat(versions.at("/1/author").textValue()).isEqualTo(testName + "west");
    JsonNode firstPage = west.get("/v1/history?node=%s&limit=3", note);
    assertThat(
            west.get("/v1/history?node=%s&to=%s", note, firstPage.get("nextTo").textValue())
                .get("versions"))
        .containsExactly(versions.get(3));
    assertThat(runCommand("history", note)).containsExactlyElementsOf(versions);
  }

  @Test
  void pinningTheSameTargetAgainIsAChange() {
    String pin = "{'op':'set','node':'~/west/acme','field':'terms','value':%s}";
    String first = admin.commit(pin.formatted("{'ref':'~/east','pinned':true}"));
    JsonNode terms = admin.get("/v1/tree?node=~/west/acme").at("/node/fields/terms");
    String expect = "{'op':'expect','node':'~/west/acme','field':'terms','equals':" + terms + "}";
    admin.commit(expect, pin.formatted(terms));

    JsonNode change =
        admin.get("/v1/diff?path=~/west&from=%s", first).at("/changes/0/fields/terms");

    assertThat(change.get("before")).isEqualTo(terms).isNotEqualTo(change.get("after"));
    assertThat(admin.get("/v1/history?node=~/west/acme&field=terms").get("versions")).hasSize(2);
    assertThat(admin.transact("stale", expect).toString()).contains("PREDICATE_FALSE");
  }

  @Test
  void hidesStatesOutsideGrantsAfterMoves() {
    String acme = admin.getId("~/west/acme");
    admin.commit(formatInsert("~/east/bolt", "contact", "{'secret':'hidden'}"));
    admin.commit(formatSet("~/east/bolt/contact", "secret", "'public'"));
    admin.commit(
        formatSet("~/east/bolt", "secret", "'public'"),
        formatMove("~/east/bolt", "~/west"),
        formatMove(acme, "~/east"),
        formatSet(acme, "phone", "'hidden'"));

    assertThat(west.summarize(west.get("/v1/history?node=~/west/bolt").get("versions"), CHANGE))
        .containsExactly("entered null ~/west/bolt {'secret':{'before':null,'after':'public'}}");
    assertThat(west.get("/v1/history?node=~/west/bolt/contact").get("versions")).isEmpty();
    assertFails(() -> west.get("/v1/history?node=%s", acme), "NOT_AUTHORIZED");
    assertThat(west.get("/v1/history?node=%s&to=%s", acme, start).get("versions")).hasSize(1);
    JsonNode diff = west.get("/v1/diff?path=~/west&from=%s", start);
    assertThat(west.summarize(diff.get("changes"), "/change", "/previousPath", "/path"))
        .containsExactlyInAnyOrder(
            "left ~/west/acme null",
            "entered null ~/west/bolt",
            "created null ~/west/bolt/contact");
    assertThat(diff.toString()).doesNotContain("hidden", "east");
    assertFails(() -> west.get("/v1/diff?path=~&from=%s", start), "NOT_AUTHORIZED");
  }

  @Test
  void diffEqualsComparisonOfSnapshotsAfterRandomEdits() {
    Random random = new Random(7);
    List<String> fixedNodes = Stream.of("~", "~/west", "~/east").map(admin::getId).toList();
    List<String> timestamps = new ArrayList<>(List.of(Timestamps.format(0), start));
    for (int step = 0; step < 120; step++) {
      JsonNode verdict =
          admin.transact("step" + step, createRandomOperation(random, step, fixedNodes));
      if (verdict.has("commitTimestamp") && step % 8 == 0) {
        timestamps.add(verdict.get("commitTimestamp").textValue());
      }
    }

    assertThat(timestamps).hasSizeGreaterThan(8);
    for (int first = 0; first < timestamps.size(); first++) {
      for (int last = first; last < timestamps.size(); last += 3) {
        checkDiff(timestamps.get(first), timestamps.get(last));
      }
    }
    assertThat(runCommand("diff", topPath, "--from", start))
        .isNotEmpty()
        .containsExactlyElementsOf(admin.get("/v1/diff?path=~&from=%s", start).get("changes"));
  }

  @Test
  void namesCauseOfBadQuery() {
    assertFails(() -> admin.get("/v1/diff?path=~"), "\"from\" is missing");
    assertFails(
        () -> admin.get("/v1/diff?path=~&from=latest&to=2025-06-01T00:00:00Z"), "is after to=");
    assertFails(() -> admin.get("/v1/history?node=~&limit=ten"), "\"limit\" is \"ten\"");
    assertFails(() -> admin.get("/v1/history?node=~&limit=0"), "\"limit\" is 0");
    assertFails(() -> admin.get("/v1/history?node=~&node=~"), "repeats \"node\"");
    assertFails(() -> admin.get("/v1/tree?path=~"), "unknown key \"path\"");
    assertFails(() -> admin.get("/v1/history?node=~/absent"), "NOT_FOUND");
  }

  /** {@code fixedNodes} are not moved, renamed or deleted. */
  private String createRandomOperation(Random random, int step, List<String> fixedNodes) {
    List<String> parents = List.copyOf(readNodes("~", "latest").keySet());
    List<String> movable = new ArrayList<>(parents);
    movable.removeAll(fixedNodes);
    movable.removeIf(id -> NodeId.parse(id).isEnsured());
    String parent = parents.get(random.nextInt(parents.size()));
    String node = movable.isEmpty() ? parent : movable.get(random.nextInt(movable.size()));
    return switch (node.equals(parent) ? 0 : random.nextInt(12)) {
      case 0, 1 -> formatInsert(parent, "n" + step, "{'a':1}");
      case 2, 3 -> "{'op':'insert','parent':'%s','fields':{'a':1}}".formatted(parent);
      case 4 -> "{'op':'ensure','parent':'%s','name':'e'}".formatted(parent);
      case 5, 6, 7 -> formatMove(node, parent);
      case 8 -> "{'op':'rename','node':'%s','name':'r%d'}".formatted(node, step);
      case 9 -> "{'op':'delete','node':'%s'}".formatted(node);
      default -> formatSet(parent, "a", random.nextInt(2));
    };
  }

  private void checkDiff(String from, String to) {
    Map<String, JsonNode> before = readNodes("~/west", from);
    Map<String, JsonNode> after = readNodes("~/west", to);
    List<String> expectedIds =
        Stream.concat(before.keySet().stream(), after.keySet().stream())
            .filter(id -> !Objects.equals(before.get(id), after.get(id)))
            .distinct()
            .sorted()
            .toList();
    List<String> ids = new ArrayList<>();
    for (String position = ""; position != null; ) {
      JsonNode page = west.get("/v1/diff?path=~/west&from=%s&to=%s&limit=12%s", from, to, position);
      ids.addAll(west.summarize(page.get("changes"), "/node"));
      position =
          page.hasNonNull("nextAfter") ? "&after=" + page.get("nextAfter").textValue() : null;
    }
    assertThat(ids).as("from %s to %s", from, to).isEqualTo(expectedIds);
  }

  private Map<String, JsonNode> readNodes(String path, String timestamp) {
    Map<String, JsonNode> nodes = new LinkedHashMap<>();
    for (JsonNode node : admin.getAllPages("nodes", "/v1/nodes?node=%s&at=%s", path, timestamp)) {
      nodes.put(node.get("id").textValue(), node);
    }
    return nodes;
  }
}
