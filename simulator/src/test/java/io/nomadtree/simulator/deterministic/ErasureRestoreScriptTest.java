package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.simulation.MemoryObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores to a time before an erasure. */
class ErasureRestoreScriptTest extends ErasureTestBase {
  @Test
  void appliesTheArchivesListToAnEarlierCutAndToResends() {
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    SimulatedDevice offline = addSubscriber();
    commit(rep, tx -> tx.set(customer, "phone", PHONE + "-lost"));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "phone"));
    Target target = restoreToCut(cut);

    assertThat(target.reader.readTree(WHOLE_TREE).toString())
        .doesNotContain(PHONE)
        .contains("gold");
    complete(erasure);
    assertThat(listCopies(target.store, PHONE)).isEmpty();
    assertThat(getFields(offline, customer)).containsOnlyKeys("balance", "tier");
    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void writesAnErasureAgainToAnEarlierCopyOfTheArchive() {
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    Map<String, ByteString> copy = Map.copyOf(store.getObjects());
    operator.awaitRewrite(operator.erase(customer, "phone"));
    replaceObjects(store, copy);
    commit(office);
    assertThat(holdReply()).isTrue();
    Target target = createTarget();

    target.restore(Cut.Target.ofTimestamp(cut));

    assertThat(target.reader.readTree(WHOLE_TREE).toString()).doesNotContain(PHONE);
  }

  @Test
  void deletesAnErasedAttachmentThatReturnsWithAnEarlierCopyOfTheStore() {
    UploadName upload =
        UploadName.of(
            new Attachment("0".repeat(64), 1, customer, "phone"),
            commitAndArchive(office).getTimestamp());
    store.getObjects().put(upload.getManifestName(), ByteString.EMPTY);
    Map<String, ByteString> copy = Map.copyOf(store.getObjects());
    operator.awaitRewrite(operator.erase(customer, "phone"));
    commitAndArchive(office);
    // The copy then lacks a base that is newer than all entries.
    configureBases(Duration.ofSeconds(30), ArchiveSettings.DEFAULT_RETENTION);
    simulation.runFor(120_000);
    assertThat(listObjects("attachments/.*")).isEmpty();

    replaceObjects(store, copy);

    simulation.runUntil("the deletion", 120_000, () -> listObjects("attachments/.*").isEmpty());
  }

  @Test
  void writesADeletedErasureAgain() {
    operator.awaitRewrite(operator.erase(customer, "phone"));
    commitAndArchive(office);
    simulation.runFor(120_000);
    store.getObjects().keySet().removeIf(name -> name.startsWith("erasures/"));

    simulation.runFor(70_000);

    assertThat(listObjects("erasures/.*")).hasSize(1);
  }

  @Test
  void refusesAnArchiveThatHasLostAnErasure() {
    operator.awaitRewrite(operator.erase(customer, "phone"));
    commitAndArchive(office);
    store.getObjects().keySet().removeIf(name -> name.startsWith("erasures/"));

    assertThatThrownBy(() -> createTarget().restore(Cut.Target.LATEST))
        .hasMessageContaining("has 0 of 1 erasures");
  }

  @Test
  void resendsAnErasedInsertWithoutItsValues() {
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    NodeId[] lead = new NodeId[1];
    commit(
        rep,
        tx ->
            lead[0] =
                tx.insert(west, "lead-name", Map.of("phone", "lead-phone"), Placement.SPREAD));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(lead[0]));
    Target target = restoreToCut(cut);

    complete(erasure);
    assertThat(listCopies(target.store, "lead-")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsLateWorkOutOfASubtreeWhoseDeleteIsLost(boolean isBaseLost) {
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    if (isBaseLost) {
      commit(office);
      sync(rep);
    }
    TransactionId visit =
        rep.getDevice()
            .transact(tx -> tx.insert(customer, "visit", Map.of("text", SECRET + "-note")))
            .id();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));

    Target target = restoreToCut(cut);
    rep.getMonitor().getRecorder().allowError(ErrorCode.NOT_FOUND);

    assertThat(getVerdict(rep, visit).getStatus()).isEqualTo(VerdictStatus.INVALID);
    commit(office, tx -> tx.append(Resolutions.createResolve(visit, /* isDismissed= */ true)));
    complete(erasure);
    assertThat(listCopies(target.store, SECRET)).isEmpty();
  }

  @Test
  void resendsTheInsertOfANodeThatLeftTheErasedSubtree() {
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    NodeId[] branch = new NodeId[1];
    commit(rep, tx -> branch[0] = tx.insert(customer, "branch", Map.of("phone", "branch-phone")));
    commit(rep, tx -> tx.move(branch[0], bolt));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));

    restoreToCut(cut);
    complete(erasure);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
    assertThat(getFields(office, branch[0]).get("phone").getText()).isEqualTo("branch-phone");
  }

  @Test
  void resendKeepsTheOutcomeOfAGuardOnAnErasedField() {
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    List<NodeId> orders = new ArrayList<>();
    for (int amount : List.of(4, 20)) {
      commit(
          rep,
          tx -> {
            orders.add(tx.insert(bolt, "", Map.of("status", "confirmed")));
            Fallback hold = Fallback.set(orders.getLast(), "status", "hold");
            tx.add(customer, "balance", -amount, Bounds.atLeast(0), hold);
          });
    }
    commit(rep, tx -> tx.add(customer, "balance", -4, Bounds.atLeast(0)));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "balance"));

    restoreToCut(cut);
    complete(erasure);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
    assertThat(orders)
        .extracting(order -> getFields(office, order).get("status").getText())
        .containsExactly("confirmed", "hold");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOriginalOfASurvivorsCopyOnlyIfItsMergeIsLost(boolean isMergeLost) {
    NodeId terms = NodeId.ofEnsured(customer, "terms");
    commit(office, tx -> tx.set(tx.ensure(customer, "terms"), "discount", "twelve"));
    awaitBaseThrough(1);
    long beforeMerge = commitAndArchive(office).getTimestamp();
    mergeWithoutDevice(customer, bolt);
    long afterMerge = commitAndArchive(office).getTimestamp();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));

    Target target = restoreToCut(isMergeLost ? beforeMerge : afterMerge);
    StoredErasure repeated = complete(erasure);

    assertThat(repeated.getExclusions().getMovedNodesList().contains(terms.toBytes()))
        .isEqualTo(isMergeLost);
    assertThat(listCopies(target.store, PHONE)).isEmpty();
    if (isMergeLost) {
      commit(office, tx -> tx.mergeWithChildren(customer, bolt));
    }
    assertThat(getFields(office, NodeId.ofEnsured(bolt, "terms"))).containsKey("discount");
  }

  @Test
  void erasesAFailedAttemptWhoseRedirectedRetryIsLost() {
    awaitBaseThrough(1);
    TransactionId edit =
        rep.getDevice().transact(tx -> tx.set(bolt, "note", SECRET + "-note")).id();
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    long cut = commitAndArchive(office).getTimestamp();
    callOffice(
        "POST /v1/inbox/retry",
        "{'transaction':'%s','redirects':{'%s':'%s'}}"
            .formatted(TransactionIds.format(edit), bolt, customer));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "note"));
    operator.awaitProgress(erasure, progress -> progress.getPurgedAt() != 0, () -> {});

    Target target = restoreToCut(cut);
    complete(erasure);

    assertThat(listCopies(target.store, SECRET + "-note")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheFirstOriginalOfTwoLostMerges(boolean erasesOnlyTheOriginal) {
    NodeId[] last = new NodeId[1];
    NodeId terms = NodeId.ofEnsured(customer, "terms");
    commit(office, tx -> tx.set(tx.ensure(customer, "terms"), "discount", "twelve"));
    commit(office, tx -> last[0] = tx.insert(west, "last", Map.of()));
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    mergeWithoutDevice(customer, bolt);
    mergeWithoutDevice(bolt, last[0]);
    StoredErasure erasure =
        operator.awaitRewrite(operator.erase(erasesOnlyTheOriginal ? terms : bolt));

    restoreToCut(cut);

    assertThat(complete(erasure).getExclusions().getMovedNodesList()).contains(terms.toBytes());
    assertThat(getFields(office, terms)).containsKey("discount");
  }

  @Test
  void keepsOnlyTheNameByWhichALostMergeHadCombinedTwoChildren() {
    NodeId[] orders = new NodeId[1];
    commit(office, tx -> orders[0] = tx.insert(customer, "orders", Map.of("phone", PHONE)));
    commit(office, tx -> tx.set(orders[0], "note", SECRET + "-note"));
    commit(office, tx -> tx.insert(bolt, "orders", Map.of()));
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    mergeWithoutDevice(customer, bolt);
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));

    Target target = restoreToCut(cut);

    assertThat(complete(erasure).getExclusions().getMovedNodesList()).contains(orders[0].toBytes());
    assertThat(office.getDevice().<String>read(view -> view.getNode(orders[0]).name()))
        .isEqualTo("orders");
    assertThat(getFields(office, orders[0])).isEmpty();
    assertThat(listCopies(target.store, PHONE)).isEmpty();
    assertThat(listCopies(target.store, SECRET + "-note")).isEmpty();

    complete(operator.erase(orders[0]));
    // It has the namesake.
    complete(operator.erase(bolt));

    assertThat(listCopies(target.store, "orders")).isEmpty();
  }

  /** No device resends it after a restore. */
  private void mergeWithoutDevice(NodeId duplicate, NodeId survivor) {
    callOffice(
        "POST /v1/transact",
        "{'idempotencyKey':'%1$s','operations':[{'op':'merge','node':'%1$s','into':'%2$s','withChildren':true}]}"
            .formatted(duplicate, survivor));
  }

  @Test
  void listsAStoreWhoseRecordIsLostUntilItSyncs() {
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    SimulatedDevice tablet = addSubscriber();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "phone"));

    restoreToCut(cut);

    assertThat(operator.readJsonReport(erasure).at("/notCovered/lostStores"))
        .extracting(each -> each.get("subject").asText())
        .containsExactly(tablet.getPrincipal().subject());
    sync(tablet);
    assertThat(operator.readJsonReport(erasure).at("/notCovered/lostStores")).isEmpty();
    assertThat(getFields(tablet, customer)).doesNotContainKey("phone");
  }

  @Test
  void appliesAGivenListToAnEarlierBackup() {
    BackupOperator.Backup backup = source.createBackup();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));

    Target target = restoreBackup(backup, List.of(operator.readDocument(erasure)));

    assertThat(target.reader.readTree(WHOLE_TREE).toString())
        .doesNotContain(SECRET)
        .contains("public-phone");
    complete(erasure);
    assertThat(listCopies(target.store, SECRET)).isEmpty();
  }

  @Test
  void keepsTheErasuresOfALaterBackup() {
    TransactionId late =
        rep.getDevice().transact(tx -> tx.set(customer, "phone", PHONE + "-late")).id();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "phone"));
    commit(office, tx -> tx.set(bolt, "note", "later"));

    Target target = restoreBackup(source.createBackup(), List.of());

    assertThat(getVerdict(rep, late).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    complete(erasure);
    assertThat(listCopies(target.store, PHONE)).isEmpty();
  }

  private Target restoreToCut(long cut) {
    Target target = createTarget();
    fleet.restoreCluster(
        () -> target.restore(Cut.Target.ofTimestamp(cut)), target.simulation, target.cluster);
    operator = new ErasureOperator(target.simulation, target.cluster);
    return target;
  }

  private Target restoreBackup(BackupOperator.Backup backup, List<ErasureDocument> erasures) {
    Target target = new Target(new MemoryObjectStore(simulation), simulation.getNowMillis());
    BackupLoader loader = target.operator.createLoader();
    erasures.forEach(loader::addErasure);
    fleet.restoreCluster(
        () -> {
          loader.beginRestore(
              EpochState.newBuilder()
                  .addOrigins(
                      EpochOrigin.newBuilder()
                          .setEpoch(2)
                          .setParentEpoch(1)
                          .setTimestamp(backup.timestamp()))
                  .build());
          backup.pages().forEach(page -> loader.getAwaiter().await(loader.sendPage(page)));
          return loader.finishRestore(backup.horizon(), 0).getState().getOriginsList().getLast();
        },
        target.simulation,
        target.cluster);
    operator = new ErasureOperator(target.simulation, target.cluster);
    return target;
  }
}
