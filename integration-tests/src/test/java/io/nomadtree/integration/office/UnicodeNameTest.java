package io.nomadtree.integration.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.client.Device;
import io.nomadtree.client.view.GuardException;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two Unicode forms of one name select one node, through the SDK and the JSON API. */
class UnicodeNameTest extends OfficeTestBase {
  private static final String NFC = "K\u00f6ln";
  private static final String NFD = "Ko\u0308ln";
  private static final String MIXED = "K\u00f6ln-Su\u0308d";
  private static final String MIXED_IN_NFC = "K\u00f6ln-S\u00fcd";

  @Test
  void deviceNormalizesNewNamesAndPaths() {
    Device rep = openDevice(west);
    NodeId parent = NodeId.parse(admin.getId("~/west"));
    NodeId acme = NodeId.parse(admin.getId("~/west/acme"));
    NodeId ensured = NodeId.ofEnsured(acme, NFC);

    rep.transact(
        edit -> {
          assertThat(edit.ensure(acme, NFD)).isEqualTo(ensured);
          edit.rename(acme, NFD);
          assertThatThrownBy(() -> edit.insert(parent, NFD, Map.of()))
              .isInstanceOf(GuardException.class);
          assertThat(edit.resolve(topPath + "/west/" + NFD + "/" + NFD)).isEqualTo(ensured);
          assertThat(edit.snapshot().findNode(topPath + "/west/" + NFD)).isNotNull();
        });
    syncWithoutRefusals(rep);

    assertThat(listChildNames(rep, "/west")).containsExactly(NFC);
  }

  @Test
  void jsonApiNormalizesNewNamesAndPaths() {
    admin.commit(formatInsert("~", NFD, "{}"), formatEnsure("~/" + NFD, NFD));
    admin.commit("{'op':'rename','node':'~/west/acme','name':'%s'}".formatted(NFD));
    String nfdPath = encode("/" + NFD);

    assertThat(admin.transact("twin", formatInsert("~", NFC, "{}")).toString())
        .contains("NAME_TAKEN");
    for (String parent : List.of(nfdPath, "/west")) {
      assertThat(admin.get("/v1/tree?node=~%s%s", parent, nfdPath).at("/node/name").textValue())
          .isEqualTo(NFC);
    }
    assertThat(admin.get("/v1/diff?path=~%s&from=%s", nfdPath, start).get("changes")).hasSize(2);
    assertThat(admin.get("/v1/feed?path=~%s&from=%s", nfdPath, start).at("/events/0/effects"))
        .hasSize(2);
  }

  @Test
  void grantsAndSubscriptionsSelectNormalizedNames() {
    admin.commit(
        formatInsert("~", NFC, "{}"),
        formatInsert("~/" + NFC, NFC, "{}"),
        formatInsert("~/" + NFC + "/" + NFC, "excluded", "{}"));
    String path = topPath + "/" + NFD;

    for (String grantedName : List.of(NFC, NFD)) {
      ApiCaller caller = createCaller(grantedName);
      Device rep = openDevice(caller);
      rep.subscribe(
          List.of(
              Subscription.newBuilder().setPath(path).addExcludedPaths(path + "/" + NFD).build()));
      syncWithoutRefusals(rep);

      assertThat(listChildNames(rep, "/" + NFC)).containsExactly(NFC);
      assertThat(listChildNames(rep, "/" + NFC + "/" + NFC)).isEmpty();
      assertThat(caller.getId("~" + encode("/" + NFD))).isNotNull();
      caller.commit(formatSet("~/" + NFD, "visited", true));
    }
  }

  @Test
  void keepsStoredAndQueuedNfdNamesReachable() {
    NodeId top = NodeId.parse(admin.getId("~"));
    NodeId stored = NodeId.ofEnsured(top, NFD);
    Device office = openDevice(admin);
    // The wire form is what earlier releases queued.
    Ensure.Builder ensure = Ensure.newBuilder().setParent(top.toBytes()).setName(NFD);
    office.transact(edit -> edit.append(Operation.newBuilder().setEnsure(ensure).build()));
    office.transact(edit -> edit.set(stored, "phone", "1"));
    syncWithoutRefusals(office);
    ApiCaller caller = createCaller(NFD);
    Device rep = openDevice(caller);
    rep.subscribe(topPath + "/" + NFD);
    syncWithoutRefusals(rep);

    admin.commit(formatEnsure("~", NFD));
    caller.commit(formatEnsure("~/" + NFD, NFD));
    office.transact(edit -> assertThat(edit.ensure(top, NFD)).isEqualTo(stored));
    syncWithoutRefusals(office);
    syncWithoutRefusals(rep);

    assertThat(listChildNames(office, "")).containsExactly(NFD, "east", "west");
    assertThat(listChildNames(rep, "/" + NFD)).containsExactly(NFC);
    assertThat(caller.getId("~" + encode("/" + NFD))).isEqualTo(stored.toString());
  }

  @Test
  void refusesASiblingInAnotherForm() {
    Device office = openDevice(admin);
    Device outdated = openDevice(admin);
    NodeId top = NodeId.parse(admin.getId("~"));
    ensureExactName(office, top, NFD);
    admin.commit(formatInsert("~/west", NFC, "{}"));

    for (String operation :
        List.of(
            formatEnsure("~", NFC),
            formatInsert("~", NFC, "{}"),
            formatMove("~/west/" + NFC, "~"),
            "{'op':'rename','node':'~/east','name':'%s'}".formatted(NFC))) {
      assertThat(admin.transact("twin" + operation.hashCode(), operation).toString())
          .contains("NAME_TAKEN", "normalize-names");
    }
    assertThatThrownBy(() -> office.transact(edit -> edit.ensure(top, NFC)))
        .isInstanceOf(GuardException.class)
        .hasMessageContaining("another Unicode form");
    NodeId westId = NodeId.parse(admin.getId("~/west"));
    outdated.transact(edit -> edit.append(createEnsure(westId, NFD)));
    assertThat(outdated.sync(SYNC_TIMEOUT).isComplete()).isTrue();

    assertThat(outdated.getRefusals()).hasSize(1);
    assertThat(listChildNames(outdated, "")).containsExactly(NFD, "east", "west");
    assertThat(listChildNames(outdated, "/west")).containsExactly(NFC, "acme");
  }

  @Test
  void commandConvertsStoredNamesAndForwardsQueuedWork() {
    Device office = openDevice(admin);
    NodeId city = ensureExactName(office, NodeId.parse(admin.getId("~")), NFD);
    NodeId district = ensureExactName(office, city, MIXED);
    Rename.Builder rename =
        Rename.newBuilder().setNode(NodeId.parse(admin.getId("~/west/acme")).toBytes());
    office.transact(
        edit -> {
          edit.append(Operation.newBuilder().setRename(rename.setName(NFD)).build());
          edit.set(city, "phone", "1");
          edit.set(district, "visits", 1);
          edit.insert(edit.ensure(district, "orders"), "first", Map.of());
        });
    syncWithoutRefusals(office);
    Device offline = openDevice(admin);
    offline.transact(
        edit -> {
          edit.insert(edit.ensure(district, "orders"), "queued", Map.of());
          edit.add(district, "visits", 2);
        });
    Device rep = openDevice(createCaller(NFC));
    rep.subscribe(topPath + "/" + NFC);

    assertThat(admin.summarize(runNormalization("--dry-run"), "/outcome"))
        .containsExactly("convertible", "convertible", "convertible");
    assertThat(admin.summarize(runNormalization(), "/path", "/outcome"))
        .containsExactly(
            "~/west/" + NFD + " renamed",
            "~/" + NFD + "/" + MIXED + " replaced",
            "~/" + NFD + " replaced");
    syncWithoutRefusals(offline);
    admin.commit(formatEnsure("~", NFC), formatEnsure("~/" + NFC, MIXED_IN_NFC));
    syncWithoutRefusals(rep);
    syncWithoutRefusals(office);

    assertThat(runNormalization()).isEmpty();
    assertThat(listChildNames(office, "")).containsExactly(NFC, "east", "west");
    assertThat(listChildNames(office, "/west")).containsExactly(NFC);
    assertThat(listChildNames(rep, "/" + NFC)).containsExactly(MIXED_IN_NFC);
    assertThat(listChildNames(rep, "/" + NFC + "/" + MIXED_IN_NFC + "/orders"))
        .containsExactly("first", "queued");
    JsonNode converted = admin.get("/v1/tree?node=~%s", encode("/" + NFC)).get("node");
    assertThat(converted.at("/fields/phone").textValue()).isEqualTo("1");
    assertThat(converted.at("/children/0/fields/visits").intValue()).isEqualTo(3);
  }

  @Test
  void commandLeavesSiblingsWithOneNfcNameApart(@TempDir Path directory) throws IOException {
    // Only an earlier release can have stored such a pair, so a stub lists it.
    String page =
        "{'nodes':[{'id':'1'},{'id':'2','parent':'1','name':'%s'},{'id':'3','parent':'1','name':'%s'}]}"
            .formatted(MIXED, MIXED_IN_NFC)
            .replace('\'', '"');
    List<String> requests = new CopyOnWriteArrayList<>();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requests.add(exchange.getRequestURI().getPath());
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(page.getBytes(UTF_8));
          }
        });
    node.start();
    try {
      CommandResult result =
          CommandResult.runCommand(
              "normalize-names",
              "--url=http://127.0.0.1:" + node.getAddress().getPort(),
              "--token-file=" + Files.writeString(directory.resolve("token"), "a.b.c"));

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.output()).contains("unconverted", "a sibling has the NFC name");
      assertThat(requests).containsExactly("/v1/nodes");
    } finally {
      node.stop(0);
    }
  }

  @Test
  void nfcGrantDoesNotOpenAStoredNfdName() {
    NodeId stored = ensureExactName(openDevice(admin), NodeId.parse(admin.getId("~")), NFD);

    assertFails(() -> createCaller(NFC).getId(stored.toString()), "NOT_AUTHORIZED");
  }

  @Test
  void nfcGrantDoesNotOpenAStoredNameInAMixedForm() {
    NodeId stored = ensureExactName(openDevice(admin), NodeId.parse(admin.getId("~")), MIXED);

    assertFails(() -> createCaller(MIXED_IN_NFC).getId(stored.toString()), "NOT_AUTHORIZED");
  }

  @Test
  void refusesASiblingOfAStoredNameInAMixedForm() {
    ensureExactName(openDevice(admin), NodeId.parse(admin.getId("~")), MIXED);

    assertThat(admin.transact("sibling", formatEnsure("~", MIXED_IN_NFC)).toString())
        .contains("NAME_TAKEN");
  }

  @Test
  void mergeWithChildrenLeavesOneFormOfAName() {
    Device office = openDevice(admin);
    NodeId westId = NodeId.parse(admin.getId("~/west"));
    NodeId eastId = NodeId.parse(admin.getId("~/east"));
    ensureExactName(office, westId, NFD);
    ensureExactName(office, eastId, NFC);

    office.transact(edit -> edit.mergeWithChildren(eastId, westId));
    office.sync(SYNC_TIMEOUT);

    assertThat(listChildNames(office, "/west")).filteredOn(List.of(NFC, NFD)::contains).hasSize(1);
  }

  private JsonNode runNormalization(String... options) {
    Object[] arguments =
        Stream.concat(Stream.of("normalize-names", topPath), Stream.of(options)).toArray();
    return Json.createObject().putArray("lines").addAll(runCommand(arguments));
  }

  private static NodeId ensureExactName(Device device, NodeId parent, String name) {
    device.transact(edit -> edit.append(createEnsure(parent, name)));
    syncWithoutRefusals(device);
    return NodeId.ofEnsured(parent, name);
  }

  /** Returns the wire form that earlier releases queued. */
  private static Operation createEnsure(NodeId parent, String name) {
    return Operation.newBuilder()
        .setEnsure(Ensure.newBuilder().setParent(parent.toBytes()).setName(name))
        .build();
  }

  private ApiCaller createCaller(String territory) {
    return new ApiCaller(admin.url(), issueToken(territory, Duration.ofHours(1)), topPath);
  }

  private List<String> listChildNames(Device device, String relativePath) {
    return device.read(
        reader ->
            reader.getChildren(reader.getNode(topPath + relativePath).id()).stream()
                .map(TreeNode::name)
                .toList());
  }

  private static void syncWithoutRefusals(Device device) {
    assertThat(device.sync(SYNC_TIMEOUT).isComplete()).isTrue();
    assertThat(device.getRefusals()).isEmpty();
  }

  private static String formatEnsure(String parent, String name) {
    return "{'op':'ensure','parent':'%s','name':'%s'}".formatted(parent, name);
  }

  private static String encode(String path) {
    return URLEncoder.encode(path, UTF_8);
  }
}
