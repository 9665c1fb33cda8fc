package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.IndexCondition;
import io.nomadtree.protocol.QueryMatch;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server indexes through the JSON API, the command line and the Java SDK. */
class IndexApiTest extends OfficeTestBase {
  @BeforeEach
  void createIndex() {
    admin.commit(formatSet("~/east/bolt", "phone", 1));
    assertThat(runCommand("index", "create", testName, "--path", topPath + "/*/*", "--on", "phone"))
        .singleElement()
        .returns("ready", index -> index.get("state").textValue());
  }

  @AfterEach
  void dropIndex() {
    runCommand("index", "drop", testName);
  }

  @Test
  void readsAnUntypedValueAsEachTypeThatItSpells() {
    assertThat(findPaths(admin, "equals=1")).containsExactly("~/east/bolt", "~/west/acme");
    assertThat(findPaths(admin, "equals=1.0")).containsExactly("~/east/bolt");
    assertThat(findPaths(admin, "equals=1&type=text")).containsExactly("~/west/acme");
    assertThat(findPaths(admin, "min=0&max=5")).containsExactly("~/east/bolt");
    assertThat(findPaths(admin, "min=0&max=z")).containsExactly("~/west/acme");
    assertThat(findPaths(admin, "equals=1&path=~/west")).containsExactly("~/west/acme");
    assertThat(findPaths(west, "equals=1")).containsExactly("~/west/acme");
  }

  @Test
  void pagesThroughEachClient() {
    JsonNode first = admin.get("/v1/query?index=%s&equals=1&limit=1", testName);
    admin.commit(formatSet("~/west/acme", "phone", 2));
    JsonNode second = admin.get("/v1/query?pageToken=%s", first.get("nextPageToken").textValue());

    assertThat(admin.summarize(second.get("matches"), "/path", "/fields/phone", "/fields/stock"))
        .containsExactly("~/west/acme 1 10");
    assertThat(runCommand("query", testName, "--min", 1))
        .map(match -> match.get("name").textValue())
        .containsExactly("bolt", "acme");
    assertThat(runCommand("index", "list")).anyMatch(index -> index.toString().contains(testName));
    assertThat(
            openDevice(admin)
                .getServer()
                .queryIndex(IndexCondition.between(testName, 1, 2).setMaxMatchCount(1).build()))
        .map(QueryMatch::getPath)
        .containsExactly(topPath + "/east/bolt", topPath + "/west/acme");
  }

  @Test
  void runsConcurrentCommandsForDifferentNames() {
    List<String> names = IntStream.range(0, 4).mapToObj(index -> testName + index).toList();

    runConcurrently(
        names, name -> runCommand("index", "create", name, "--path", topPath, "--on", "phone"));
    runConcurrently(names, name -> runCommand("index", "drop", name));

    assertThat(admin.get("/v1/indexes").findValuesAsText("name"))
        .doesNotContainAnyElementsOf(names);
  }

  private static void runConcurrently(List<String> names, Function<String, Object> command) {
    assertThat(names.stream().gather(Gatherers.mapConcurrent(names.size(), command)))
        .hasSameSizeAs(names);
  }

  @Test
  void changesADefinitionOnlyOnRequest() {
    String request = "{'name':'" + testName + "','paths':['~/%s/*'],'field':'phone'%s}";
    int version = admin.post("/v1/indexes/create", request, "*", "").get("version").intValue();

    assertFails(() -> admin.post("/v1/indexes/create", request, "east", ""), "another definition");
    admin.post("/v1/indexes/create", request, "east", ",'replace':true");
    assertFails(
        () -> admin.post("/v1/indexes/drop", "{'name':'%s','version':%d}", testName, version),
        "read them again");

    assertThat(findPaths(admin, "equals=1")).containsExactly("~/east/bolt");
    assertThat(admin.get("/v1/indexes").get("version").intValue()).isGreaterThan(version);
  }

  @Test
  void rejectsBadInput() {
    String create = "/v1/indexes/create";
    assertFails(
        () -> west.post(create, "{'name':'a','paths':['/*'],'field':'f'}"), "administrator");
    assertFails(() -> west.get("/v1/indexes"), "NOT_AUTHORIZED");
    assertFails(() -> admin.post(create, "{'name':'a b','paths':['/*'],'field':'f'}"), "letters");
    assertFails(() -> admin.post(create, "{'name':'a','paths':['/a*'],'field':'f'}"), "whole name");
    assertFails(() -> admin.post(create, "{'name':'a','paths':[],'field':'f'}"), "is empty");
    assertFails(() -> admin.post(create, "{'name':'a','paths':['/*'],'field':''}"), "field name");
    assertFails(
        () -> admin.post(create, "{'name':'a','paths':['/*'],'field':'f','expose':['g']}"),
        "roles");
    assertFails(() -> admin.get("/v1/query?index=none&equals=1"), "NOT_FOUND", "none");
    assertFails(() -> findPaths(admin, "limit=5"), "exactly one of");
    assertFails(() -> findPaths(admin, "equals=1&prefix=1"), "exactly one of");
    assertFails(() -> findPaths(admin, "equals=a&type=number"), "is not a number");
    assertFails(() -> findPaths(admin, "equals=1&type=date"), "expected text");
    assertFails(() -> findPaths(admin, "min=true&type=boolean"), "both be numbers");
    assertFails(() -> admin.get("/v1/query?pageToken=AAAA"), "CURSOR_INVALID");
  }

  private List<String> findPaths(ApiCaller caller, String condition) {
    return caller.summarize(
        caller.getAllPages("matches", "/v1/query?index=%s&%s", testName, condition), "/path");
  }
}
