package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.Fallback;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChangeFeedTest extends OfficeTestBase {
  private static final String[] EFFECT = {
    "/operationIndex", "/op", "/path", "/field", "/value", "/fallback"
  };

  @Test
  void reportsEffectsWithFallbackAndForwarding() {
    admin.commit(formatInsert("~/west", "duplicate", "{}"));
    Device rep = openDevice(west);
    rep.transact(
        order -> {
          order.setMetadata("order", "4711");
          NodeId acme = order.resolve(topPath + "/west/acme");
          NodeId line = order.insert(order.resolve(topPath + "/west/duplicate"), "", Map.of());
          order.expectEquals(acme, "phone", "1");
          order.add(
              acme, "stock", -8, new Bounds(0, null), Fallback.set(line, "status", "backorder"));
        });
    admin.commit(
        formatSet("~/west/acme", "stock", 1),
        "{'op':'merge','node':'~/west/duplicate','into':'~/west/acme'}");
    rep.sync(SYNC_TIMEOUT);

    JsonNode events = admin.get("/v1/feed?from=%s&label=order", start).get("events");

    assertThat(
            admin.summarize(
                events, "/status", "/metadata/businessKey", "/author", "/verdict/fallbacks"))
        .containsExactly("committed 4711 " + testName + "west [2]");
    assertThat(admin.summarize(events.at("/0/effects"), EFFECT))
        .containsExactly(
            "0 insert ~/west/acme/(ID)", "2 set ~/west/acme/(ID) status backorder true");
  }

  @Test
  void showsThePathsAndValuesOfEachEventOfOnePage() {
    String acme = admin.getId("~/west/acme");
    String ensure = "{'op':'ensure','parent':'%s','name':'orders'}".formatted(acme);
    String fields = "{'t\\u00e4\\\\':'\\n\\ud83d\\ude00','a':-0.50,'b':10,'c':true}";
    admin.commit(ensure, formatInsert("~/west/acme/orders", "\\u00e9\\\\", fields));
    admin.commit("{'op':'rename','node':'~/west','name':'north'}");
    admin.commit(ensure, "{'op':'insert','parent':'~/north/acme/orders'}");
    admin.commit("{'op':'delete','node':'~/north/acme/orders'}");
    admin.commit(ensure, formatSet(acme, "phone", 0));

    JsonNode events = admin.get("/v1/feed?from=%s&path=~", start).get("events");

    assertThat(admin.summarize(events, "/effects/0/path", "/effects/1/path"))
        .containsExactly(
            "~/west/acme/orders ~/west/acme/orders/\u00e9\\",
            "~/north",
            "~/north/acme/orders ~/north/acme/orders/(ID)",
            "~/north/acme/orders",
            "~/north/acme/orders ~/north/acme");
    JsonNode inserted = events.at("/0/effects/1/fields");
    assertThat(inserted.get("t\u00e4\\").textValue()).isEqualTo("\n\ud83d\ude00");
    assertThat(Stream.of("a", "b", "c").map(name -> inserted.get(name).toString()))
        .containsExactly("-0.50", "10", "true");
  }

  @Test
  void withholdsWhatWasOutsidePathAtCommit() {
    String acme = admin.getId("~/west/acme");
    Device rep = openDevice(west);
    rep.transact(edit -> edit.set(NodeId.parse(acme), "phone", "hidden"));
    admin.commit(formatSet("~/east/bolt", "secret", "'hidden2'"));
    admin.commit(formatSet(acme, "stock", 3), formatSet("~/east/bolt", "secret", "'hidden3'"));
    admin.commit(
        formatMove(acme, "~/east"),
        formatSet(acme, "phone", "'hidden4'"),
        formatMove("~/east/bolt", "~/west"));
    rep.sync(SYNC_TIMEOUT);
    admin.transact(
        "failed",
        formatMove(acme, "~/west"),
        "{'op':'expect','node':'%s','field':'phone','equals':'hidden5'}".formatted(acme));

    JsonNode events = west.get("/v1/feed?from=%s&path=~/west", start).get("events");

    assertThat(events).hasSize(2);
    assertThat(west.summarize(events.at("/0/effects"), EFFECT))
        .containsExactly("0 set ~/west/acme stock 3");
    assertThat(west.summarize(events.at("/1/effects"), "/op", "/previousPath", "/path"))
        .containsExactly("move ~/west/acme null", "move null ~/west/bolt");
    assertThat(events.toString()).doesNotContain("hidden", "east", admin.getId("~/east"));
    assertFails(() -> west.get("/v1/feed?from=%s", start), "NOT_AUTHORIZED");
  }

  @Test
  void reportsThePathOfAnOperationAtAnyDepth() {
    Device rep = openDevice(west);
    List<NodeId> nodes = new ArrayList<>();
    rep.transact(
        chains -> {
          for (int i = 0; i < 300; i++) {
            NodeId parent = i % 100 == 0 ? chains.resolve(topPath + "/west") : nodes.getLast();
            nodes.add(chains.insert(parent, "%0230d".formatted(i), Map.of(), Placement.SPREAD));
          }
        });
    rep.sync(SYNC_TIMEOUT);
    admin.commit(formatMove(nodes.get(200).toString(), nodes.get(199).toString()));
    String movedAt = admin.commit(formatMove(nodes.get(100).toString(), nodes.get(99).toString()));
    rep.sync(SYNC_TIMEOUT);
    rep.transact(
        tx ->
            IntStream.range(0, 250).forEach(index -> tx.set(nodes.getLast(), "field" + index, 1)));
    rep.sync(SYNC_TIMEOUT);

    JsonNode effects = west.get("/v1/feed?from=%s&path=~/west", movedAt).at("/events/0/effects");

    assertThat(effects.at("/0/path").asText())
        .startsWith("/")
        .hasSizeGreaterThan(65_536)
        .endsWith("0299");
    assertThat(effects.at("/249/path").asText()).isEqualTo("(%s)/%0230d", nodes.get(298), 299);
  }

  @Test
  void reportsWhatAnAncestorsChangeDoesToTheSubtree() {
    admin.commit(
        formatInsert("~/west/acme", "orders", "{}"), formatInsert("~/east/bolt", "orders", "{}"));
    String first = admin.getId("~/west/acme/orders");
    String second = admin.getId("~/east/bolt/orders");
    String from = admin.commit(formatInsert("~/west", "cole", "{}"));
    admin.commit(formatMove("~/west/acme", "~/east"));
    admin.commit(
        formatMove("~/east/bolt", "~/west"), "{'op':'rename','node':'~/west/bolt','name':'acme'}");
    admin.commit(
        formatMove("~/west/acme", "~/west"), formatSet("~/west/acme", "phone", "'hidden'"));
    admin.commit("{'op':'merge','node':'~/west/acme','into':'~/west/cole'}");
    admin.commit("{'op':'rename','node':'~/west/cole','name':'acme'}");
    admin.commit(
        "{'op':'delete','node':'~/west/acme'}",
        formatMove("~/east/acme", "~/west"),
        "{'op':'delete','node':'~/west'}");

    JsonNode events = west.get("/v1/feed?from=%s&path=~/west/acme/orders", from).get("events");

    assertThat(events.findValues("effects"))
        .map(effects -> west.summarize(effects, "/operationIndex", "/op", "/previousPath", "/path"))
        .containsExactly(
            List.of("0 move ~/west/acme/orders null"),
            List.of("1 move null ~/west/acme/orders"),
            List.of("0 delete  ~/west/acme/orders"),
            List.of("1 move null ~/west/acme/orders", "2 delete  ~/west/acme/orders"));
    assertThat(events.findValuesAsText("node"))
        .containsExactly(first, second, second, first, first);
    assertThat(events.toString()).doesNotContain("hidden", "east", "cole", admin.getId("~/east"));
  }

  @Test
  void reportsASubtreeThatEntersWithAnAncestorOfTheSameTransaction() {
    admin.commit(
        formatInsert("~/east", "dale", "{}"),
        formatInsert("~/east/dale", "orders", "{}"),
        formatMove("~/east/dale", "~/west"));

    JsonNode effects =
        west.get("/v1/feed?from=%s&path=~/west/dale/orders", start).at("/events/0/effects");

    assertThat(west.summarize(effects, "/op", "/previousPath", "/path"))
        .containsExactly("move null ~/west/dale/orders");
  }

  @Test
  void reportsASubtreeThatReplacesAnotherInOneMerge() {
    admin.commit(formatInsert("~/west/acme", "a", "{}"), formatInsert("~/west/acme", "b", "{}"));
    // The merge moves the children in the order of their IDs, and the inner node must be first.
    List<String> ids =
        Stream.of("a", "b").map(name -> admin.getId("~/west/acme/" + name)).sorted().toList();
    String former = ids.getLast();
    String from =
        admin.commit(
            "{'op':'rename','node':'%s','name':'acme'}".formatted(ids.getFirst()),
            "{'op':'rename','node':'%s','name':'orders'}".formatted(former),
            formatInsert(ids.getFirst(), "orders", "{}"));
    String entering = admin.getId("~/west/acme/acme/orders");
    admin.commit("{'op':'merge','node':'~/west/acme','into':'~/west','withChildren':true}");

    JsonNode effects =
        west.get("/v1/feed?from=%s&path=~/west/acme/orders", from).at("/events/0/effects");

    assertThat(west.summarize(effects, "/node", "/previousPath", "/path"))
        .contains(entering + " null ~/west/acme/orders");
    assertThat(effects.findValuesAsText("node")).containsExactlyInAnyOrder(former, entering);
  }

  @Test
  void showsTheTimestampsOfPinnedReferences() {
    String reference = "{'ref':'~/west/acme','pinned':true}";
    String from = admin.commit(formatSet("~/west/acme", "price", 10));
    admin.commit(
        formatInsert("~/west", "line", "{'product':" + reference + "}"),
        formatSet("~/west/acme", "quote", reference),
        "{'op':'repoint','node':'~/west','field':'top','target':'~/west/acme','pinned':true}");
    JsonNode history = admin.get("/v1/history?node=~/west/line");
    String expected = history.at("/versions/0/fields/product/after/pinnedTimestamp").textValue();

    JsonNode effects = admin.get("/v1/feed?from=%s&path=~/west", from).at("/events/0/effects");

    assertThat(effects.findValuesAsText("pinnedTimestamp"))
        .containsExactly(expected, expected, expected);
  }

  @Test
  void omitsARepeatedDeleteWhosePathNowBelongsToAnotherNode() {
    Device rep = openDevice(west);
    rep.transact(edit -> edit.delete(edit.resolve(topPath + "/west/acme")));
    String from =
        admin.commit("{'op':'delete','node':'~/west/acme'}", formatInsert("~/west", "acme", "{}"));
    rep.sync(SYNC_TIMEOUT);

    JsonNode events = admin.get("/v1/feed?from=%s", from).get("events");

    assertThat(admin.summarize(events, "/status", "/effects")).containsExactly("committed []");
  }

  @Test
  void omitsADeleteOfAnIdWhoseEnsureWasForwarded() {
    admin.commit(formatInsert("~/west", "cole", "{}"));
    Device rep = openDevice(west);
    rep.transact(edit -> edit.ensure(edit.resolve(topPath + "/west/cole"), "drafts"));
    rep.transact(edit -> edit.delete(edit.resolve(topPath + "/west/cole/drafts")));
    String from = admin.commit("{'op':'merge','node':'~/west/cole','into':'~/west/acme'}");
    rep.sync(SYNC_TIMEOUT);

    JsonNode events = admin.get("/v1/feed?from=%s", from).get("events");

    assertThat(admin.summarize(events, "/status", "/effects/0/op"))
        .containsExactly("committed ensure", "committed");
  }

  @Test
  void waitsForFirstEvent() {
    String cursor = west.get("/v1/feed?from=latest&path=~/west").get("cursor").textValue();
    CompletableFuture<JsonNode> page =
        CompletableFuture.supplyAsync(
            () -> west.get("/v1/feed?cursor=%s&path=~/west&waitMillis=60000", cursor),
            Thread::startVirtualThread);
    admin.commit(formatSet("~/east", "a", 1));
    String timestamp = admin.commit(formatSet("~/west", "a", 1));

    assertThat(west.summarize(page.join().get("events"), "/timestamp")).containsExactly(timestamp);
  }

  @Test
  void continuesAfterAcknowledgedCursorOfOwnConsumer() {
    admin.post(
        "/v1/consumers/create", "{'name':'%s','subject':'%<swest','from':'%s'}", testName, start);
    List<String> timestamps =
        IntStream.range(0, 3).mapToObj(i -> west.commit(formatSet("~/west", "a", i))).toList();
    JsonNode events = west.get("/v1/feed?consumer=%s&path=~/west", testName).get("events");
    String acknowledgement = "{'name':'%s','cursor':%s}";

    west.post("/v1/consumers/acknowledge", acknowledgement, testName, events.at("/1/cursor"));
    west.post("/v1/consumers/acknowledge", acknowledgement, testName, events.at("/0/cursor"));

    assertThat(west.summarize(events, "/timestamp")).isEqualTo(timestamps);
    assertThat(runCommand("feed", "--consumer", testName, "--path", topPath + "/west"))
        .containsExactly(events.get(2));
    assertThat(runCommand("feed", "--consumer", testName)).isEmpty();
    ApiCaller east = new ApiCaller(west.url(), issueToken("east", Duration.ofHours(1)), topPath);
    assertFails(
        () ->
            east.post(
                "/v1/consumers/acknowledge", acknowledgement, testName, events.at("/2/cursor")),
        "NOT_FOUND");
    assertFails(() -> admin.post("/v1/consumers/create", "{'name':'%s'}", testName), "ID_REUSED");
    assertThat(admin.summarize(admin.get("/v1/consumers").get("consumers"), "/name"))
        .contains(testName);
    admin.deleteConsumer(testName);
    assertFails(() -> admin.get("/v1/feed?consumer=%s", testName), "NOT_FOUND");
  }

  @Test
  void rejectsForeignCursorsAndRevokedReaders() {
    assertFails(() -> admin.get("/v1/feed?cursor=abc"), "MALFORMED", "abc");
    assertFails(() -> admin.get("/v1/feed?cursor=000000ff-%s", start), "CURSOR_INVALID");
    assertFails(() -> admin.get("/v1/feed?cursor=00000001-7000000000000000"), "FUTURE_TIMESTAMP");
    admin.commit(formatSet("~/west", "a", 1));
    admin.post("/v1/devices/update", "{'subject':'%swest','action':'REVOKE'}", testName);

    for (String target :
        List.of("feed?path=~/west", "history?node=~/west", "diff?path=~/west&from=" + start)) {
      assertFails(() -> west.get("/v1/" + target), "DEVICE_REVOKED");
    }
  }
}
