package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A merge forwards the rep's work from acme/current to bolt/current, which the office replaces. */
class ForwardedResendScriptTest extends ScriptedTestBase {
  enum Work {
    INSERT,
    ENSURE,
    ADD,
    MOVE,
    REFERENCE
  }

  private NodeId duplicate;
  private NodeId survivor;
  private NodeId sibling;
  private NodeId order;
  private TransactionId forwarded;

  @ParameterizedTest
  @EnumSource
  void waitsBehindALaterChangeOfTheName(Work work) {
    BackupOperator.Backup backup = queueBehindMerge(work);
    assertCommitted(forwarded);
    sync(office);
    TransactionId replacement = commit(office, this::replaceSurvivor);

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(forwarded, replacement);
  }

  @ParameterizedTest
  @EnumSource
  void followsAnEarlierChangeOfTheName(Work work) {
    BackupOperator.Backup backup = queueBehindMerge(work);
    commit(office, this::replaceSurvivor);
    assertCommitted(forwarded);
    List<String> expectedResults = listResults();

    restoreAndSyncInOrder(backup, rep);
    assertWaits(forwarded, GuardFailure.NODE_ENDED);
    syncInOrder(office, rep);

    assertInboxIsEmpty();
    assertThat(listResults()).isEqualTo(expectedResults);
  }

  @ParameterizedTest
  @EnumSource
  void holdsAnEarlierChangeOfTheNameIfItsClaimLacksTheRedirect(Work work) {
    BackupOperator.Backup backup = queueBehindMerge(work, /* otherRedirectCount= */ 256);
    TransactionId replacement = commit(office, this::replaceSurvivor);
    assertCommitted(forwarded);

    restoreAndSyncInOrder(backup, rep, office);

    assertWaitsFor(replacement, forwarded);
  }

  @Test
  @ExpectedToFail(
      value = "A claimed target under another parent is no rival",
      withExceptions = AssertionError.class)
  void followsAnEarlierMoveOfANewHolderIntoTheSurvivor() {
    share(tx -> tx.insert(west, "current", Map.of()));
    NodeId holder = rep.getDevice().read(view -> view.findNode("/west/current").id());
    BackupOperator.Backup backup = queueBehindMerge(Work.INSERT);
    commit(
        office,
        tx -> {
          tx.rename(survivor, "2026");
          tx.move(holder, bolt);
        });
    assertCommitted(forwarded);

    restoreAndSyncInOrder(backup, rep, office, rep);

    assertThat(findId("/east/bolt/current/4711")).isNotNull();
    assertThat(findId("/east/bolt/current")).isEqualTo(holder);
  }

  @Test
  void ensureAdoptsTheChildThatAnEarlierRenameHasGivenItsName() {
    share(tx -> sibling = tx.insert(bolt, "notes", Map.of()));
    forwarded = queue(tx -> tx.add(tx.ensure(acme, "totals"), "count", 1));
    commit(office, tx -> tx.merge(acme, bolt));
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.rename(sibling, "totals"));
    assertCommitted(forwarded);

    restoreAndSyncInOrder(backup, rep, office);

    assertInboxIsEmpty();
    assertThat(findId("/east/bolt/totals")).isEqualTo(sibling);
    assertThat(getNumber("/east/bolt/totals", "count")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void followsANewMergeOfItsFirstTarget(Work work) {
    BackupOperator.Backup backup = queueBehindMerge(work);
    assertCommitted(forwarded);
    restoreAndSyncInOrder(backup, office);
    commit(office, tx -> tx.insert(west, "current", Map.of()));
    commit(office, tx -> tx.merge(bolt, west));

    syncInOrder(rep, office);

    assertInboxIsEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void commitsAtTheFirstSurvivorWithoutALostSecondMerge(Work work) {
    share(tx -> tx.insert(west, "current", Map.of()));
    BackupOperator.Backup backup = queueBehindMerge(work);
    commit(office, tx -> tx.merge(bolt, west));
    assertCommitted(forwarded);

    restoreAndSyncInOrder(backup, rep);

    assertThat(listInbox()).isEmpty();
  }

  @Test
  void ensureCreatesItsChildWithoutTheLostInsertThatItHadAdopted() {
    forwarded = queue(tx -> tx.add(tx.ensure(acme, "totals"), "count", 1));
    commit(office, tx -> tx.merge(acme, bolt));
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.insert(bolt, "totals", Map.of()));
    assertCommitted(forwarded);

    restoreAndSyncInOrder(backup, rep);

    assertThat(listInbox()).isEmpty();
  }

  /** Returns what each kind of {@link Work} writes at the holder of the name. */
  private List<String> listResults() {
    TreeNode moved = rep.getDevice().read(view -> view.getNode(order));
    return List.of(
        String.valueOf(findId("/east/bolt/current/4711")),
        String.valueOf(findId("/east/bolt/current/totals")),
        getNode("/east/bolt/current").fields().toString(),
        moved.parent() + " " + moved.fields());
  }

  @Test
  void passesAChangeOfAnotherName() {
    BackupOperator.Backup backup = queueBehindMerge(Work.INSERT);
    assertCommitted(forwarded);
    sync(office);
    commit(office, tx -> tx.rename(sibling, "former"));

    restoreAndSyncInOrder(backup, office, rep);

    assertInboxIsEmpty();
  }

  @Test
  void waitsIfASuccessorHasEndedALiveNodeOnItsPath() {
    NodeId target = shareEnsured(east, "survivor");
    BackupOperator.Backup backup = createBackup();
    TransactionId addition = commit(rep, tx -> tx.add(contact, "count", 1));
    TransactionId delete = commit(rep, tx -> tx.delete(target));
    restoreAndSyncInOrder(backup, office);
    commit(office, tx -> tx.merge(acme, target));
    syncInOrder(rep, office);

    commit(office, tx -> tx.ensure(tx.ensure(east, "survivor"), "contact"));
    fleet.awaitServerRetries();

    assertWaitsFor(addition, delete);
  }

  private BackupOperator.Backup queueBehindMerge(Work work) {
    return queueBehindMerge(work, /* otherRedirectCount= */ 0);
  }

  private BackupOperator.Backup queueBehindMerge(Work work, int otherRedirectCount) {
    share(
        tx -> {
          duplicate = tx.insert(acme, "current", Map.of());
          survivor = tx.insert(bolt, "current", Map.of());
          sibling = tx.insert(bolt, "notes", Map.of());
        });
    order = insertOnShard(1, west);
    sync(rep);
    forwarded =
        queue(
            tx -> {
              for (int count = 0; count < otherRedirectCount; count++) {
                tx.add(acme, "visits", 1);
              }
              switch (work) {
                case INSERT -> tx.insert(duplicate, "4711", Map.of());
                case ENSURE -> tx.ensure(duplicate, "totals");
                case ADD -> tx.add(duplicate, "count", 1);
                case MOVE -> tx.move(order, duplicate);
                case REFERENCE ->
                    tx.set(order, "year", new NodeReference(duplicate, /* isPinned= */ false));
              }
            });
    commit(office, tx -> tx.merge(acme, bolt));
    return createBackup();
  }

  private void replaceSurvivor(TransactionBuilder tx) {
    tx.rename(survivor, "2026");
    tx.insert(bolt, "current", Map.of());
  }
}
