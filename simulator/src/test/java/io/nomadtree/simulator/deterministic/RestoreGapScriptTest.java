package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of restores. */
class RestoreGapScriptTest extends ScriptedTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void insertCommitsBehindALaterDeleteOfItsParent() {
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.insert(acme, "4711", Map.of()));
    commit(rep, tx -> tx.move(tx.resolve("/west/acme/4711"), bolt));
    sync(office);
    commit(office, tx -> tx.delete(acme));

    restoreAndSync(backup);

    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void additionCommitsBehindALaterMaximum() {
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(acme, "stock", 5));
    commit(office, tx -> tx.max(acme, "stock", 12));

    restoreAndSync(backup);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(15);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void dismissalWaitsForItsRefusal() {
    BackupOperator.Backup backup = createBackup();
    TransactionId refused = queueRefused(_ -> {});
    sync(rep);
    office.getDevice().dismiss(refused, rep.getDevice().getRefusals());
    sync(office);

    restoreAndSync(backup);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void revocationAfterTheBackupSurvives() {
    Principal reader = new Principal("reader", false, List.of("/"), List.of(), List.of());
    BackupOperator.Backup backup = createBackup();
    UpdateDeviceRequest revocation =
        UpdateDeviceRequest.newBuilder()
            .setSubject(reader.subject())
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .build();
    cluster.call((node, operator) -> node.updateDevice(operator, revocation));

    restoreAndSync(backup);

    assertThatThrownBy(
            () ->
                cluster.call(
                    (node, _) -> node.read(reader, ReadRequest.newBuilder().setPath("/").build())))
        .hasMessageContaining("revoked");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void additionIsNotForwardedByALaterMerge() {
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(acme, "stock", 0));
    sync(office);
    commit(office, tx -> tx.merge(acme, east));

    restoreAndSync(backup);

    assertThat(getNode("/east").fields()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resendDoesNotUndoAPendingMoveThatHadSeenIt() {
    restoreWithPendingRepetition(tx -> tx.move(acme, east), tx -> tx.move(acme, west));

    assertThat(findId("/east/acme")).isEqualTo(acme);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resendDoesNotUndoAPendingRenameThatHadSeenIt() {
    restoreWithPendingRepetition(tx -> tx.rename(acme, "apex"), tx -> tx.rename(acme, "acme"));

    assertThat(findId("/west/apex")).isEqualTo(acme);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resendDoesNotOverwriteTheRetryOfAPendingEditThatHadSeenIt() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    commit(rep, tx -> tx.set(acme, "phone", "3"));
    sync(clerk);
    commit(clerk, tx -> tx.set(acme, "phone", "2"));
    sync(warehouse);
    warehouse.getDevice().transact(tx -> tx.set(acme, "phone", "3"));

    restoreBackup(backup);
    List.of(warehouse, office, warehouse, rep, clerk, rep).forEach(this::sync);

    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("3");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resendCommitsBehindAPendingEditThatHadSeenIt() {
    restoreWithPendingRepetition(
        tx -> tx.set(acme, "phone", "2"), tx -> tx.set(acme, "phone", "1"));

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  /**
   * A change and its reversal are lost. A device that saw both repeats the change, and returns
   * first.
   */
  private void restoreWithPendingRepetition(
      Consumer<TransactionBuilder> change, Consumer<TransactionBuilder> reversal) {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    share(change);
    commit(rep, reversal);
    sync(warehouse);
    warehouse.getDevice().transact(change);
    restoreBackup(backup);
    List.of(warehouse, office, rep, office, rep).forEach(this::sync);
  }

  private void restoreAndSync(BackupOperator.Backup backup) {
    restoreBackup(backup);
    List.of(office, rep, office, rep).forEach(this::sync);
  }
}
