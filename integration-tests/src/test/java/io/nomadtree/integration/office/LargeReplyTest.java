package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replies about nodes whose paths have 30 KB, from a node with a heap of 384 MB. */
@Timeout(300)
class LargeReplyTest {
  private static final int DEPTH = 120;
  private static final String NAME = "n".repeat(255);

  private static LocalCluster cluster;
  private static ApiCaller admin;
  private static String leaf;

  @BeforeAll
  static void createDeepNode(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            LocalClusterOptions.createDefault()
                .withNodeCount(1)
                .withJvmOptions(
                    List.of("-Xms384m", "-Xmx384m", "-Xmn96m", "-XX:ActiveProcessorCount=8")));
    admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), "/top");
    List<String> operations = new ArrayList<>();
    operations.add("{'op':'insert','parent':'/','name':'top','as':'level0'}");
    for (int level = 1; level <= DEPTH; level++) {
      operations.add(
          "{'op':'insert','parent':'$level%d','name':'%s','as':'level%d'}"
              .formatted(level - 1, NAME, level));
    }
    leaf =
        admin
            .transact("tree", operations.toArray(String[]::new))
            .at("/nodes/level" + DEPTH)
            .asText();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void streamsEventThatExceedsHeapAndEndsPageAfterIt() throws Exception {
    String start = admin.commit(formatAdd());
    String large = commitCopies(formatAdd(), 15_000);
    String next = admin.commit(formatAdd());

    for (String query : List.of("feed?from=", "feed?path=/top&from=", "transactions?after=")) {
      assertThat(countLongPaths("/v1/" + query + start)).as(query).isEqualTo(15_000);
    }
    assertThat(admin.get("/v1/feed?from=%s", large).at("/events/0/timestamp").asText())
        .isEqualTo(next);
  }

  @Test
  void feedPagesOfLongPathsOmitNoEvent() {
    String start = admin.commit(formatAdd());
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      expected.add(commitCopies(formatAdd(), 400));
    }

    JsonNode first = admin.get("/v1/feed?from=%s", start);
    JsonNode second = admin.get("/v1/feed?cursor=%s", first.get("cursor").asText());

    assertThat(first.get("hasMore").booleanValue()).isTrue();
    assertThat(admin.summarize(first.get("events"), "/timestamp"))
        .isEqualTo(expected.subList(0, 3));
    assertThat(admin.summarize(second.get("events"), "/timestamp"))
        .isEqualTo(expected.subList(3, 5));
  }

  @Test
  void feedPageOfSeveralSlicesEndsWithTheFirstFullOne() {
    String start = admin.commit(formatAdd());
    String setText =
        "{'op':'set','node':'/top','field':'text','value':'%s'}".formatted("x".repeat(60_000));
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      // The paths of one commit in the second of four slices have 12 MB.
      expected.add(index == 20 ? commitCopies(formatAdd(), 400) : admin.commit(setText));
    }

    // The home shards are random, and one with many of the commits can end a page early.
    JsonNode page = admin.get("/v1/feed?from=%s", start);
    List<List<String>> pages = new ArrayList<>();
    pages.add(admin.summarize(page.get("events"), "/timestamp"));
    while (page.get("hasMore").booleanValue()) {
      page = admin.get("/v1/feed?cursor=%s", page.get("cursor").asText());
      pages.add(admin.summarize(page.get("events"), "/timestamp"));
    }

    assertThat(pages.stream().flatMap(List::stream)).containsExactlyElementsOf(expected);
    assertThat(pages).anySatisfy(events -> assertThat(events).endsWith(expected.get(20)));
  }

  @Test
  void pathsCountTowardPagesOfDiffAndHistory() {
    String start = admin.commit(formatAdd());
    String end = commitCopies("{'op':'insert','parent':'%s'}".formatted(leaf), 800);
    for (int i = 0; i < 80; i++) {
      admin.commit(formatAdd());
    }

    String diff = "/v1/diff?path=/top&from=%s&to=%s".formatted(start, end);
    JsonNode first = admin.get("%s", diff);
    JsonNode second = admin.get("%s&after=%s", diff, first.get("nextAfter").asText());
    assertThat(first.get("changes").size() + second.get("changes").size()).isEqualTo(800);

    JsonNode newest = admin.get("/v1/history?node=%s&limit=80", leaf);
    int count = newest.get("versions").size();
    assertThat(count).isLessThan(80);
    JsonNode older = admin.get("/v1/history?node=%s&to=%s", leaf, newest.get("nextTo").asText());
    assertThat(older.at("/versions/0/fields/count/after"))
        .isEqualTo(newest.get("versions").get(count - 1).at("/fields/count/before"));
  }

  private static String formatAdd() {
    return "{'op':'add','node':'%s','field':'count','delta':1}".formatted(leaf);
  }

  private static String commitCopies(String operation, int count) {
    return admin.commit(Collections.nCopies(count, operation).toArray(String[]::new));
  }

  /** Parses the reply as a stream, and fails if it is cut off. */
  private static int countLongPaths(String target) throws Exception {
    HttpResponse<InputStream> response =
        ApiCaller.HTTP.send(
            admin.createRequest(target).build(), HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.statusCode()).isEqualTo(200);
    int count = 0;
    try (JsonParser parser = new JsonFactory().createParser(response.body())) {
      while (parser.nextToken() != null) {
        if ("path".equals(parser.currentName()) && parser.getTextLength() > DEPTH * NAME.length()) {
          count++;
        }
      }
    }
    return count;
  }
}
