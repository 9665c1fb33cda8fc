package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore loses a commit whose reply the rep never got. Work that saw it returns first. */
class LostReplyScriptTest extends ScriptedTestBase {
  private BackupOperator.Backup backup;

  @BeforeEach
  void createFirstBackup() {
    backup = createBackup();
  }

  @Test
  void countThatObservedTheSaleWaitsForIt() {
    commitWithoutReply(tx -> tx.add(acme, "stock", -1));
    commit(office, tx -> tx.set(acme, "stock", 40));

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(40);
    assertInboxIsEmpty();
  }

  @Test
  void editThatRevertedTheWriteWaitsForIt() {
    commitWithoutReply(tx -> tx.set(acme, "stock", 5));
    commit(office, tx -> tx.set(acme, "stock", 10));

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(10);
    assertInboxIsEmpty();
  }

  @Test
  void deleteThatObservedTheOrderWaitsForIt() {
    TransactionId order = commitWithoutReply(tx -> tx.insert(acme, "4711", Map.of()));
    commit(office, tx -> tx.delete(acme));

    restoreAndSyncInOrder(backup, office, rep);

    assertCommitted(order);
    assertThat(findId("/west/acme")).isNull();
    assertInboxIsEmpty();
  }

  /** The original order gives 40. The result is that of a sale that first arrives now. */
  @Test
  void saleCommitsOnceAfterAWriteThatObservedNothing() {
    commitWithoutReply(tx -> tx.add(acme, "stock", -1));
    commit(office, tx -> tx.max(acme, "stock", 40));

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(39);
    assertInboxIsEmpty();
  }

  private TransactionId commitWithoutReply(Consumer<TransactionBuilder> body) {
    TransactionId id = queue(body);
    SimulatedDevice copy = fleet.addClone(rep);
    List.of(copy, office).forEach(this::sync);
    assertThat(copy.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    return id;
  }
}
