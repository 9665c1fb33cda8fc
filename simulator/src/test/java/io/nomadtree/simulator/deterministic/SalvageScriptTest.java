package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.OverrideRecord;
import io.nomadtree.server.recovery.SalvagePlan;
import io.nomadtree.server.recovery.TailReplayer;
import io.nomadtree.server.recovery.TailReplayer.Outcome;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cut, the tail and the steps of a salvage. */
class SalvageScriptTest extends SalvageTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesAnOrderOnAllShardsOrOnNone(boolean isHomeLost) {
    stopReplication();
    commit(isHomeLost ? lostHome : keptHome, this::debitBoth);

    restore(salvage());

    assertStocks(isHomeLost ? 10 : 9);
    fleet.drainAll();
    assertStocks(9);
    assertInboxIsEmpty();
  }

  @Test
  void reportsTheKeysWithoutAMajority() throws IOException {
    stopReplication();
    TransactionId id = commit(lostHome, this::debitBoth);
    assertThat(cluster.createSalvage().previewPlan().sources())
        .allMatch(SalvagePlan.Source::hasMajority);

    SalvagePlan plan = salvage().plan();

    assertThat(plan.sources()).hasSize(3).noneMatch(SalvagePlan.Source::hasMajority);
    assertThat(plan.getCut()).isLessThan(lostHome.getDevice().findVerdict(id).getTimestamp());
  }

  /** The leader acknowledges the commit, and is lost before its followers learn of that. */
  @Test
  void keepsADecisionThatIsOnlyInTheEndOfTheSurvivingLog() {
    simulation.runFor(1000);
    long commitIndex = getSurvivor().getCommitIndex();
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            message.getGroupId() != LOST_SHARD_ID
                || targetNodeId == 2
                || (targetNodeId == 1 && message.getAppend().getCommitIndex() <= commitIndex));
    lostHome.getDevice().transact(this::debitBoth);
    upload(lostHome);
    assertThat(getSurvivor().getAppliedIndex()).isEqualTo(commitIndex);

    restore(salvage());

    assertStocks(9);
  }

  @Test
  void commitsASubtreeOnceItsLostParentIsResent() {
    stopReplication();
    NodeId parent = insertNamed(lostHome, LOST_SHARD_ID, lost, "account");
    sync(keptHome);
    TransactionId id = commit(keptHome, tx -> tx.insert(parent, "order", Map.of()));

    restore(salvage());

    assertThat(operator.getOutcomes()).containsEntry(id, Outcome.WAITING);
    fleet.drainAll();
    assertThat(findId("/lost/account/order")).isNotNull();
    assertInboxIsEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysTheMergeOfAReferencedNode(boolean isWithChildren) {
    stopReplication();
    NodeId duplicate = insertNamed(keptHome, 1, kept, "duplicate");
    commit(keptHome, tx -> tx.set(kept, "billTo", NodeReference.live(duplicate)));
    commit(
        keptHome,
        tx -> {
          if (isWithChildren) {
            tx.mergeWithChildren(duplicate, kept);
          } else {
            tx.merge(duplicate, kept);
          }
        });

    restore(salvage());

    fleet.drainAll();
    assertThat(findId("/kept/duplicate")).isNull();
    assertInboxIsEmpty();
  }

  /** The set is in the tail as a resend, and must stay before the lost add that had followed it. */
  @Test
  void keepsTheOrderOfWorkThatAnEarlierRestoreHadLost() {
    BackupOperator.Backup backup = createBackup();
    commit(keptHome, tx -> tx.set(kept, "stock", 40));
    commit(lostHome, tx -> tx.add(kept, "stock", -1));
    restoreBackup(backup);
    sync(rep);
    stopReplication();
    List.of(keptHome, lostHome).forEach(this::sync);

    restore(salvage());

    fleet.drainAll();
    assertThat(getNumber("/kept", "stock")).isEqualTo(39);
    assertInboxIsEmpty();
  }

  /** The resent add has an older origin than the set that it had followed. */
  @Test
  void replaysRecoveredWorkAfterTheNewWorkThatPrecededIt() {
    BackupOperator.Backup backup = createBackup();
    commit(keptHome, tx -> tx.add(kept, "stock", -1));
    restoreBackup(backup);
    SimulatedDevice clerk = addSeller(1);
    stopReplication();
    commit(clerk, tx -> tx.set(kept, "stock", 40));
    sync(keptHome);

    restore(salvage());

    sync(rep);
    assertThat(getNumber("/kept", "stock")).isEqualTo(39);
  }

  @Test
  void reportsAFallbackThatALostRestockCauses() {
    stopReplication();
    commit(lostHome, tx -> tx.add(kept, "stock", 5));
    sync(keptHome);
    TransactionId id =
        commit(
            keptHome,
            tx -> {
              NodeId line = tx.insert(kept, "line", Map.of());
              tx.add(kept, "stock", -12, Bounds.atLeast(0), Fallback.set(line, "backorder", true));
            });

    restore(salvage());

    assertThat(operator.getOutcomes()).containsEntry(id, Outcome.NEW_FALLBACK);
  }

  @Test
  void setsAValueWhoseObservedOneIsLost() {
    stopReplication();
    commit(lostHome, tx -> tx.add(kept, "stock", -1));
    sync(keptHome);
    commit(keptHome, tx -> tx.set(kept, "stock", 40));

    restore(salvage());

    sync(rep);
    assertThat(getNumber("/kept", "stock")).isEqualTo(40);
  }

  @Test
  void keepsARefusalFailedAlthoughItsCauseIsLost() {
    stopReplication();
    commit(lostHome, tx -> tx.set(kept, "stock", 1));
    TransactionId id = keptHome.getDevice().transact(tx -> tx.set(kept, "stock", 2)).id();
    sync(keptHome);

    restore(salvage());

    assertThat(operator.getOutcomes()).containsEntry(id, Outcome.FAILED);
    assertThat(listInbox())
        .singleElement()
        .returns(ErrorCode.FAILED_BEFORE_RESTORE, entry -> entry.getVerdict().getError().getCode());
  }

  @Test
  void keepsTheCommitsOfAnAuthorWhoWasRevokedLater() {
    stopReplication();
    commit(keptHome, this::debitBoth);
    UpdateDeviceRequest revocation =
        UpdateDeviceRequest.newBuilder()
            .setSubject(keptHome.getPrincipal().subject())
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .build();
    cluster.call((node, principal) -> node.updateDevice(principal, revocation));

    restore(salvage());

    assertStocks(9);
    cluster.allowRevocation(revocation.getSubject());
    keptHome.getMonitor().allowRevocation();
    TransactionId id = keptHome.getDevice().transact(this::debitBoth).id();
    upload(keptHome);
    assertThat(
            cluster
                .call(
                    (node, principal) ->
                        node.findTransactions(
                            principal,
                            FindTransactionsRequest.newBuilder().setTransaction(id).build()))
                .getRecords(0)
                .getVerdict()
                .getError()
                .getCode())
        .isEqualTo(ErrorCode.DEVICE_REVOKED);
  }

  @Test
  void takesTheKeysOfAMissedSplitFromTheOldShard() {
    stopReplication();
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(
                SplitShardRequest.newBuilder()
                    .setShardId(LOST_SHARD_ID)
                    .setSplitKey(lost.placementKey())));
    simulation.runFor(10_000);
    assertThat(cluster.getMap().getShards(4).getHasHadLeader()).isTrue();
    commit(keptHome, this::debitBoth);

    restore(salvage());

    assertStocks(9);
  }

  @Test
  void replaysAllSurvivingCommitsOnAnEarlierBackup() {
    BackupOperator.Backup backup = createBackup();
    commit(lostHome, this::debitBoth);
    stopReplication();
    commit(keptHome, this::debitBoth);
    loseMajority();

    restore(TailOperator.salvageCluster(cluster, backup));

    assertStocks(8);
  }

  @Test
  void servesAnUnfinishedOverrideOfAnEarlierReleaseOnlyAfterASalvage() {
    long completeThrough =
        office.getDevice().findVerdict(commit(office, this::debitBoth)).getTimestamp();
    commit(keptHome, this::debitBoth);
    BackupOperator.Backup backup = createBackup();
    OverrideRecord unfinished =
        OverrideRecord.newBuilder().setCompleteThrough(completeThrough).build();
    backup
        .pages()
        .add(
            BackupFormat.encodePage(
                List.of(
                    BackupFormat.createEntryRecord(
                            ShardKeys.getOverrideKey(), unfinished.toByteString())
                        .setPlacementKey(lost.placementKey())
                        .build())));
    restoreBackup(backup);
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(10_000);
    ReadRequest read = ReadRequest.newBuilder().setPath("/lost").build();
    assertThatThrownBy(() -> cluster.call((node, principal) -> node.read(principal, read)))
        .hasMessageContaining("cluster salvage");
    assertThat(cluster.getReplicas())
        .filteredOn(replica -> replica.getShardId() == LOST_SHARD_ID)
        .noneMatch(ReplicaStatus::getServing);

    TailOperator.Salvaged salvaged = TailOperator.salvageCluster(cluster, /* base= */ null);
    restore(salvaged);

    assertThat(salvaged.plan().getCut()).isEqualTo(completeThrough);
    assertThat(salvaged.plan().sources())
        .extracting(SalvagePlan.Source::hasMajority)
        .containsExactly(true, false, true);
    assertStocks(8);
  }

  @Test
  void haltedNodesStayOutOfTheirGroupsAfterARestart() {
    TailOperator.Salvaged first = salvage();

    simulation.getNode(1).kill();
    cluster.repairNodes();
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(20_000);

    assertThat(getSurvivor().getWaitingFor()).contains("halted");
    assertThat(cluster.getReplicas()).noneMatch(ReplicaStatus::getServing);
    assertThat(TailOperator.salvageCluster(cluster, null).plan().getCut())
        .isGreaterThanOrEqualTo(first.plan().getCut());
  }

  @Test
  void servesOnlyAfterTheTailWhichAnInterruptedRestoreAppliesOnce() {
    stopReplication();
    commit(keptHome, this::debitBoth);
    commit(keptHome, this::debitBoth);
    TailOperator.Salvaged salvaged = salvage();
    replaceCluster();
    TailReplayer interrupted = operator.loadSnapshot(salvaged.backup());
    salvaged.tail().subList(0, salvaged.tail().size() - 1).forEach(interrupted::replayChunk);
    ReadRequest read = ReadRequest.newBuilder().setPath("/").build();
    assertThatThrownBy(() -> cluster.call((node, principal) -> node.read(principal, read)))
        .hasMessageContaining("once its restore has finished");

    fleet.restoreCluster(() -> operator.restoreSalvage(salvaged), simulation, cluster);

    assertStocks(8);
    assertThatThrownBy(() -> interrupted.replayChunk(salvaged.tail().getLast()))
        .hasMessageContaining("awaits no tail");
  }
}
