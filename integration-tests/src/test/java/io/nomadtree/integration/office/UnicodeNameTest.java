package io.nomadtree.integration.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.Device;
import io.nomadtree.client.view.GuardException;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Subscription;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The two Unicode forms of one name select one node, through the SDK and the JSON API. */
class UnicodeNameTest extends OfficeTestBase {
  private static final String NFC = "K\u00f6ln";
  private static final String NFD = "Ko\u0308ln";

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
  @ExpectedToFail(withExceptions = AssertionError.class)
  void nfcSpellingSelectsAStoredNfdName() {
    NodeId top = NodeId.parse(admin.getId("~"));
    Device office = openDevice(admin);
    Ensure.Builder ensure = Ensure.newBuilder().setParent(top.toBytes()).setName(NFD);
    office.transact(edit -> edit.append(Operation.newBuilder().setEnsure(ensure).build()));
    syncWithoutRefusals(office);

    admin.commit(formatEnsure("~", NFC));
    syncWithoutRefusals(office);

    assertThat(listChildNames(office, "")).containsExactly(NFD, "east", "west");
  }

  @Test
  void nfcSubscriptionGetsWhatIsWrittenAtItsPathBesideAStoredNfdName() {
    NodeId top = NodeId.parse(admin.getId("~"));
    Device office = openDevice(admin);
    Ensure.Builder ensure = Ensure.newBuilder().setParent(top.toBytes()).setName(NFD);
    office.transact(edit -> edit.append(Operation.newBuilder().setEnsure(ensure).build()));
    syncWithoutRefusals(office);
    Device rep = openDevice(createCaller(NFC));
    rep.subscribe(topPath + "/" + NFC);

    admin.commit(formatEnsure("~", NFC), formatInsert("~/" + NFC, "order", "{}"));
    syncWithoutRefusals(rep);

    var order = rep.read(view -> view.findNode(topPath + "/" + NFC + "/order"));
    assertThat(order).isNotNull();
  }

  @Test
  void nfcGrantDoesNotOpenAStoredNfdSibling() {
    NodeId top = NodeId.parse(admin.getId("~"));
    admin.commit(formatEnsure("~", NFC));
    Device office = openDevice(admin);
    Ensure.Builder ensure = Ensure.newBuilder().setParent(top.toBytes()).setName(NFD);
    office.transact(edit -> edit.append(Operation.newBuilder().setEnsure(ensure).build()));
    syncWithoutRefusals(office);

    assertFails(
        () -> createCaller(NFC).getId(NodeId.ofEnsured(top, NFD).toString()), "NOT_AUTHORIZED");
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
