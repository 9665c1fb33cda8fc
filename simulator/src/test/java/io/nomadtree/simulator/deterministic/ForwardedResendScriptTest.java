package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
  void holdsAnEarlierChangeOfTheName(Work work) {
    BackupOperator.Backup backup = queueBehindMerge(work);
    TransactionId replacement = commit(office, this::replaceSurvivor);
    assertCommitted(forwarded);

    restoreAndSyncInOrder(backup, rep, office);

    assertWaitsFor(replacement, forwarded);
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
    share(
        tx -> {
          duplicate = tx.insert(acme, "current", Map.of());
          survivor = tx.insert(bolt, "current", Map.of());
          sibling = tx.insert(bolt, "notes", Map.of());
        });
    NodeId order = insertOnShard(1, west);
    sync(rep);
    forwarded =
        queue(
            tx -> {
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
