package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Resends with receipts of a former cluster key, which the holder of that key can also compute. */
final class ReplacedKeyScriptTest extends ScriptedTestBase {
  private BackupOperator.Backup backup;

  @BeforeEach
  void takeBackup() {
    restrictRepToWest();
    backup = createBackup();
  }

  /** A recorded history does not show a replaced key, so the checker expects all grants. */
  @AfterEach
  @Override
  void checkHistory() {
    CheckResult result = fleet.finish();
    assertThat(result.undecidedCount()).isZero();
    assertThat(result.violations())
        .hasSize((int) result.violationCount())
        .allSatisfy(
            violation ->
                assertThat(violation.message())
                    .contains("the token has no write grant", "expected {COMMITTED}"));
  }

  @Test
  void editKeepsTheGrantThatTheRestoredPinRecords() {
    TransactionId edit = commit(rep, tx -> tx.set(acme, "phone", "2"));
    assignTerritory("/east");
    restoreWithNewKey();

    assertCommitted(edit);
  }

  @Test
  void retryKeepsItsGrantOnAnAccountThatHasMoved() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    commit(clerk, tx -> tx.insert(acme, "order", Map.of()));
    sync(rep);
    NodeId order = findId("/west/acme/order");
    commit(rep, tx -> tx.set(order, "count", 3));
    commit(office, tx -> tx.move(acme, east));
    restoreWithNewKey();

    List.of(office, rep, rep, clerk, rep, rep).forEach(this::sync);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
    assertThat(readNumber("/east/acme/order", "count")).isEqualTo(3);
  }

  @Test
  void retirementEndsTheRecordedGrant() {
    commit(rep, tx -> tx.set(acme, "stock", 2));
    assignTerritory("/east");
    restoreWithNewKey();
    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder()
            .setSubject("west-rep")
            .setAction(UpdateDeviceRequest.Action.RETIRE)
            .build();
    cluster.call((node, operator) -> node.updateDevice(operator, request));

    sync(rep);

    assertThat(readNumber("/west/acme", "stock")).isEqualTo(10);
  }

  @Test
  void retriesGainNoGrantUntilTheTokenHasIt() {
    editUnderUnrecordedGrant();
    restoreWithNewKey();

    for (int i = 0; i < 3; i++) {
      share(tx -> tx.add(acme, "stock", 1));
    }
    assertThat(readNumber("/east/bolt", "stock")).isEqualTo(10);
    assertThat(rep.getDevice().getRefusals())
        .singleElement()
        .matches(entry -> entry.getTransaction().hasFirstAttempt());

    assignTerritory("/east");
    share(tx -> tx.add(bolt, "visits", 1));
    sync(rep);
    assertThat(readNumber("/east/bolt", "stock")).isEqualTo(2);
  }

  @Test
  void editKeepsAnUnrecordedGrantUnderTheSameKey() {
    TransactionId edit = editUnderUnrecordedGrant();
    restoreBackup(backup);

    assertCommitted(edit);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void editKeepsAnUnrecordedGrantUnderAnotherKey() {
    TransactionId edit = editUnderUnrecordedGrant();
    restoreWithNewKey();

    assertCommitted(edit);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void orderOfANewStoreKeepsItsGrantOnAnAccountThatHasMoved() {
    restrictRepToWest();
    TransactionId order = commit(rep, tx -> tx.insert(acme, "order", Map.of()));
    commit(office, tx -> tx.move(acme, east));
    restoreWithNewKey();
    sync(office);

    assertCommitted(order);
  }

  private TransactionId editUnderUnrecordedGrant() {
    assignTerritory("/east");
    TransactionId edit = commit(rep, tx -> tx.set(bolt, "stock", 2));
    assignTerritory("/west");
    return edit;
  }

  private void assignTerritory(String path) {
    rep.setPrincipal(new Principal("west-rep", false, List.of(), List.of(path), List.of()));
    sync(rep);
  }

  private void restoreWithNewKey() {
    restoreBackup(backup);
    cluster.replaceClusterKey();
  }

  private int readNumber(String path, String field) {
    sync(office);
    return office.getDevice().read(view -> view.getNode(path)).getDecimal(field).intValueExact();
  }
}
