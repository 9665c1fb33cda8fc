package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ErasureProgress;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures on a running cluster. Each script searches all disks, the archive and the devices. */
class ErasureScriptTest extends ErasureTestBase {
  @BeforeEach
  void collectRemovals() {
    cluster.getCoverage().getDecisions().enable();
  }

  @AfterEach
  void checkHistory() {
    for (StoredErasure erasure : operator.listErasures()) {
      fleet.recordErasure(operator.readDocument(erasure));
    }
    CheckResult result = fleet.finish();
    assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
  }

  @Test
  void removesEveryVersionOfAFieldAndKeepsTheVerdicts() {
    TransactionId refused =
        rep.getDevice().transact(tx -> tx.set(customer, "phone", PHONE + "-rep")).id();
    commit(office, tx -> tx.set(customer, "phone", PHONE + "-2"));
    commit(office, tx -> tx.max(customer, "phone", PHONE + "-3"));
    assertThat(getVerdict(rep, refused).getFoundValue().getText()).isEqualTo(PHONE + "-3");
    long before = rep.getDevice().getWatermark();
    checker.awaitCaughtUp();
    assertThat(listCopies(store, PHONE))
        .anyMatch(copy -> copy.startsWith("node 3: group"))
        .anyMatch(copy -> copy.startsWith("archive"))
        .contains("node 1: log", "device: rep-0", "device: rep-1");
    List<Verdict> verdicts = source.listVerdicts(before);

    complete(operator.erase(customer, "phone"));

    assertThat(listCopies(store, PHONE)).isEmpty();
    assertThat(getFields(rep, customer)).containsOnlyKeys("balance", "tier");
    assertThat(getFields(rep, bolt)).containsOnlyKeys("phone");
    assertThat(source.listVerdicts(before))
        .isEqualTo(
            verdicts.stream()
                .map(verdict -> verdict.toBuilder().clearFoundValue().build())
                .toList());
    Node earlier =
        source
            .readTree(
                ReadRequest.newBuilder()
                    .setNode(customer.toBytes())
                    .setTimestamp(before)
                    .setMarksErasures(true)
                    .build())
            .getFirst();
    assertThat(earlier.getFieldsList())
        .extracting(Field::getName)
        .containsExactlyInAnyOrder("balance", "tier");
    assertThat(earlier.getErasedFieldsList()).containsExactly("phone");
  }

  @Test
  void removesASubtreeWithItsNamesFormerMembersAndDuplicates() {
    NodeId[] nodes = new NodeId[3];
    commit(
        office,
        tx ->
            nodes[0] =
                tx.insert(west, SECRET + "-duplicate", Map.of("phone", PHONE), Placement.SPREAD));
    commit(office, tx -> nodes[1] = tx.insert(customer, "moved", Map.of("note", "public-note")));
    commit(
        office,
        tx -> {
          tx.setMetadata("order", SECRET + "-key");
          nodes[2] =
              tx.insert(tx.ensure(customer, "orders"), "", Map.of("address", SECRET + "-street"));
        });
    commit(office, tx -> tx.merge(nodes[0], customer));
    commit(office, tx -> tx.move(nodes[1], bolt));
    commit(office, tx -> tx.delete(nodes[2]));
    commit(office, tx -> tx.rename(customer, SECRET + "-married"));
    commit(office, tx -> tx.move(customer, NodeId.ROOT));

    StoredErasure erasure = complete(operator.erase(customer));

    assertThat(listCopies(store, SECRET)).isEmpty();
    assertThat(erasure.getNodeCount()).isEqualTo(5);
    assertThat(erasure.getExclusions().getMovedNodesList()).containsExactly(nodes[1].toBytes());
    assertThat(getFields(rep, nodes[1])).containsOnlyKeys("note");
    assertThat(addSubscriber().getMonitor().listReplica())
        .extracting(Node::getName)
        .containsExactlyInAnyOrder("", "west", "bolt", "moved");
  }

  @ParameterizedTest
  @CsvSource({"'', false", "/contact, false", "'', true"})
  void reachesADeviceThatSubscribesByAnErasedName(String suffix, boolean changesScope) {
    String path = "/west/" + SECRET + "-name" + suffix;
    SimulatedDevice portal = addDevice();
    portal.getDevice().subscribe(path, "/west/bolt");
    sync(portal);
    assertThat(listCopies(store, SECRET + "-email"))
        .contains("device: " + portal.getPrincipal().subject());
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));
    if (changesScope) {
      portal.getDevice().subscribe("/west/bolt");
    }

    complete(erasure);

    assertThat(portal.getMonitor().listReplica())
        .extracting(Node::getName)
        .containsExactlyInAnyOrder("", "west", "bolt");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sparesADuplicateThatIsOpenedAgain(boolean isDuringErasure) {
    NodeId duplicate = NodeId.ofEnsured(west, "1002");
    commit(office, tx -> tx.set(tx.ensure(west, "1002"), "phone", "former-phone"));
    commit(office, tx -> tx.merge(duplicate, customer));
    ErasureDocument early = isDuringErasure ? operator.removeValues(customer, "phone") : null;
    sync(office);
    commit(office, tx -> tx.set(tx.ensure(west, "1002"), "phone", "other-phone"));

    StoredErasure erasure =
        complete(
            operator.register(early != null ? early : operator.removeValues(customer, "phone")));

    assertThat(getFields(rep, duplicate).get("phone").getText()).isEqualTo("other-phone");
    assertThat(erasure.getExclusions().getMovedNodesList()).containsExactly(duplicate.toBytes());
    assertThat(listCopies(store, PHONE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesTheDescendantThatAMergeHasCombinedOrCopied(boolean isCopy) {
    commit(
        office,
        tx -> {
          tx.insert(tx.ensure(customer, "people"), "buyer", Map.of("phone", "1"));
          NodeId people = tx.ensure(bolt, "people");
          tx.insert(people, "buyer", Map.of("phone", isCopy ? "kept-value" : "merged-value"));
          tx.set(tx.ensure(people, "billing"), "phone", isCopy ? "merged-value" : "kept-value");
        });
    commit(office, tx -> tx.mergeWithChildren(bolt, customer));
    String path = "/west/" + SECRET + "-name/people/" + (isCopy ? "billing" : "buyer");

    StoredErasure erasure =
        complete(operator.erase(office.getDevice().read(view -> view.getNode(path).id()), "phone"));

    assertThat(listCopies(store, "merged-value")).isEmpty();
    assertThat(listCopies(store, "kept-value")).isNotEmpty();
    assertThat(erasure.getExclusions().getMergesList()).isEmpty();
  }

  @Test
  void erasesANodeThatWasDeletedEarlier() {
    commit(office, tx -> tx.delete(customer));

    complete(operator.erase(customer));

    assertThat(listCopies(store, SECRET)).isEmpty();
  }

  @Test
  void commitsALateOrderWithoutTheErasedValue() {
    NodeId[] order = new NodeId[1];
    TransactionId late =
        rep.getDevice()
            .transact(
                tx -> {
                  order[0] = tx.insert(customer, "order", Map.of("total", 5));
                  tx.set(customer, "phone", PHONE + "-late");
                  tx.add(customer, "balance", 5);
                })
            .id();
    StoredErasure erasure = operator.erase(customer, "phone");
    operator.awaitProgress(erasure, progress -> progress.getPurgedAt() != 0, () -> sync(office));
    simulation.runFor(60_000);
    assertThat(operator.readReport(erasure).getErasure().getProgress().getIsClosed())
        .as("without the rep")
        .isFalse();

    assertThat(getVerdict(rep, late).getStatus()).isEqualTo(VerdictStatus.COMMITTED);

    complete(erasure);
    assertThat(listCopies(store, PHONE)).isEmpty();
    assertThat(getFields(office, order[0])).containsOnlyKeys("total");
    assertThat(getFields(office, customer)).containsOnlyKeys("balance", "tier");
  }

  @Test
  void keepsAValueThatIsEnteredAfterwardsAndCommitsAnEarlierEditWithoutEffect() {
    TransactionId late =
        rep.getDevice().transact(tx -> tx.set(customer, "phone", PHONE + "-late")).id();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "phone"));
    sync(office);
    commit(office, tx -> tx.set(customer, "phone", "new-phone"));

    assertThat(getVerdict(rep, late).getStatus()).isEqualTo(VerdictStatus.COMMITTED);

    complete(erasure);
    assertThat(listCopies(store, PHONE)).isEmpty();
    assertThat(getFields(rep, customer).get("phone").getText()).isEqualTo("new-phone");
  }

  @Test
  void authorizesAndForwardsAnErasedAdditionAsAnAddition() {
    SimulatedDevice clerk =
        addSubscriber(new Principal("clerk", false, List.of(), List.of(), List.of("/west")));
    commit(office, tx -> tx.add(bolt, "balance", 1));
    TransactionId late = clerk.getDevice().transact(tx -> tx.add(bolt, "balance", 5)).id();
    commit(office, tx -> tx.merge(bolt, customer));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "balance"));
    sync(office);
    commit(office, tx -> tx.add(customer, "balance", 500));

    assertThat(getVerdict(clerk, late).getStatus()).isEqualTo(VerdictStatus.COMMITTED);

    complete(erasure);
    assertThat(getFields(rep, customer).get("balance").getDecimal()).isEqualTo("500");
  }

  @Test
  void listsTheErasedOperationsOfARetry() {
    TransactionId order =
        rep.getDevice()
            .transact(
                tx -> {
                  tx.insert(customer, "order", Map.of("total", 5));
                  tx.add(customer, "revenue", 5);
                })
            .id();
    operator.awaitRewrite(operator.erase(customer));
    sync(rep);

    List<RetryConflict> conflicts =
        rep.getDevice()
            .previewRetry(Retry.of(order, rep.getDevice().getRefusals()).redirect(customer, bolt));

    assertThat(conflicts)
        .extracting(
            RetryConflict::operationIndex, RetryConflict::failure, RetryConflict::consentToken)
        .containsExactly(tuple(1, GuardFailure.VALUE_ERASED, null));
    assertThat(conflicts.getFirst().operation().hasAdd()).isTrue();
  }

  @Test
  void authorizesQueuedWorkByAnErasedName() {
    SimulatedDevice clerk =
        addSubscriber(
            new Principal(
                "clerk", false, List.of(), List.of("/west/" + SECRET + "-name"), List.of()));
    SimulatedDevice stranger =
        addSubscriber(
            new Principal("stranger", false, List.of("/"), List.of("/west/none"), List.of()));
    List<TransactionId> orders =
        Stream.of(clerk, stranger)
            .map(each -> each.getDevice().transact(tx -> tx.insert(contact, "", Map.of())).id())
            .toList();
    commit(office, tx -> tx.move(contact, bolt));
    StoredErasure erasure = operator.erase(customer);
    operator.awaitProgress(erasure, progress -> progress.getPurgedAt() != 0, () -> sync(office));

    assertThat(getVerdict(clerk, orders.get(0)).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(getVerdict(stranger, orders.get(1)).getError().getCode())
        .isEqualTo(ErrorCode.NOT_AUTHORIZED);
    complete(erasure);
  }

  @Test
  void failsALateGuardOnAnErasedValue() {
    TransactionId expect = rep.getDevice().transact(tx -> tx.readValidated(customer, "phone")).id();
    TransactionId add =
        rep.getDevice().transact(tx -> tx.add(customer, "balance", 5, Bounds.atLeast(0))).id();
    TransactionId absent =
        rep.getDevice().transact(tx -> tx.add(customer, "points", 5, Bounds.atLeast(0))).id();

    complete(operator.erase(customer, "phone", "balance", "points"));

    assertThat(List.of(expect, add, absent))
        .allMatch(id -> getVerdict(rep, id).getGuardFailure() == GuardFailure.PREDICATE_FALSE);
    assertThat(List.of(expect, add, absent))
        .allMatch(id -> getVerdict(rep, id).getConflict().getAuthor().equals("operator"));
    assertThat(listCopies(store, PHONE)).isEmpty();
  }

  @Test
  void answersAResendOfTheOriginalWithItsVerdict() {
    TransactionId id = rep.getDevice().transact(tx -> tx.set(customer, "phone", PHONE + "-2")).id();
    SimulatedDevice clone = fleet.addClone(rep);
    Verdict verdict = getVerdict(rep, id);
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "phone"));

    assertThat(getVerdict(clone, id)).isEqualTo(verdict);

    complete(erasure);
    assertThat(listCopies(store, PHONE)).isEmpty();
  }

  @Test
  void keepsARefusedOrderBelowTheSubtreeUntilAPersonResolvesIt() {
    TransactionId order =
        rep.getDevice()
            .transact(tx -> tx.insert(customer, "order", Map.of("address", SECRET + "-street")))
            .id();
    StoredErasure erasure = operator.erase(customer);
    operator.expireArchive(erasure);

    operator.awaitProgress(
        erasure,
        progress -> progress.getKeptWorkList().contains(order),
        () -> fleet.drain(fleet.getDevices()));
    simulation.runFor(60_000);
    assertThat(operator.readReport(erasure).getErasure().getProgress().getCompletedAt()).isZero();
    assertThat(rep.getDevice().getRefusals().toString()).contains(SECRET + "-street");

    commit(office, tx -> tx.append(Resolutions.createResolve(order, /* isDismissed= */ true)));

    complete(erasure);
    assertThat(listCopies(store, SECRET)).isEmpty();
  }

  @Test
  void sendsNoCachedPageWithTheValue() {
    commit(
        office,
        tx -> {
          for (int index = 0; index < 400; index++) {
            tx.insert(customer, "order-" + index, Map.of("note", "x".repeat(100) + index));
          }
        });
    IntStream.range(0, 3).forEach(_ -> addSubscriber());
    operator.awaitRewrite(operator.erase(customer, "phone"));

    int eventCount = fleet.getEvents().size();
    IntStream.range(0, 3).forEach(_ -> addSubscriber());

    assertThat(fleet.getEvents().stream().skip(eventCount).map(HistoryEvent::toString).toList())
        .anyMatch(event -> event.contains("order-399"))
        .noneMatch(event -> event.contains(PHONE));
  }

  @Test
  void waitsForANodeThatIsDown() {
    simulation.getNode(3).kill();
    simulation.runFor(10_000);
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));
    simulation.runFor(30_000);
    assertThat(operator.readReport(erasure).getPendingNodesMap()).containsOnlyKeys(3);
    assertThat(operator.listCopies(SECRET))
        .isNotEmpty()
        .allMatch(copy -> copy.startsWith("node 3"));

    simulation.getNode(3).start();

    complete(erasure);
    assertThat(listCopies(store, SECRET)).isEmpty();
  }

  @Test
  void waitsForTheArchivesRetention() {
    configureBases(Duration.ofMinutes(1), Duration.ofMinutes(3));
    StoredErasure erasure = operator.erase(customer);
    operator.awaitProgress(
        erasure, ErasureProgress::getIsClosed, () -> fleet.drain(fleet.getDevices()));
    assertThat(operator.readReport(erasure).getIsInArchive()).isTrue();
    assertThat(listCopies(store, SECRET)).isNotEmpty().allMatch(copy -> copy.startsWith("archive"));

    operator.awaitProgress(
        erasure, progress -> progress.getCompletedAt() != 0, () -> simulation.runFor(2000));

    assertThat(listCopies(store, SECRET)).isEmpty();
  }

  /** Edits of the erased field are in flight, while nodes lose power and shards split. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void completesThroughFaults(long seed) {
    Random random = new Random(seed);
    simulation.runFor(random.nextInt(1000));
    List<SimulatedDevice> writers = List.of(rep, addSubscriber(), addSubscriber());
    for (SimulatedDevice writer : writers) {
      writer.getDevice().transact(tx -> tx.max(customer, "phone", PHONE + random.nextInt(1000)));
      writer.getDevice().transact(tx -> tx.set(contact, "email", SECRET + random.nextInt(1000)));
      writer.delayNextRequest(random.nextInt(40));
      writer.startSync(0);
    }
    List<StoredErasure> erasures =
        List.of(operator.erase(customer, "phone"), operator.erase(contact));
    for (int step = 0; step < 8; step++) {
      simulation.runFor(random.nextInt(600));
      if (random.nextInt(3) == 0) {
        long key = List.of(customer, contact, west).get(random.nextInt(3)).placementKey() - step;
        var _ =
            getNode()
                .getTopology()
                .changeCluster(
                    ClusterChange.newBuilder()
                        .setSplitShard(
                            SplitShardRequest.newBuilder()
                                .setShardId(getNode().getShardId(key))
                                .setSplitKey(key))
                        .build());
      } else {
        SimulatedNode node = simulation.getNode(1 + random.nextInt(3));
        node.cutPower();
        simulation.runFor(random.nextInt(3000));
        node.start();
      }
    }
    fleet.awaitSyncs(writers);

    erasures.forEach(this::complete);

    assertThat(listCopies(store, SECRET + "-email")).isEmpty();
    assertThat(listCopies(store, PHONE)).isEmpty();
    assertThat(getFields(rep, customer)).containsOnlyKeys("balance", "tier");
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("nomadtree.erasureSeedCount", 8));
  }
}
