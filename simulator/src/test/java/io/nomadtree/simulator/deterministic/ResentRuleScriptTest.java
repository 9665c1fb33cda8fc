package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rules meet a state that the original order never had, because the office resends first. */
final class ResentRuleScriptTest extends ScriptedTestBase {
  private BackupOperator.Backup backup;

  @BeforeEach
  void takeBackupWithRules() {
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        getVerdict(queue(tx -> tx.set(acme, "phone", "2"))),
        "{'path':'/**','fields':{'stock':{'min':0}}},"
            + "{'path':'/west/*/closed','exceptRoles':'admin','allow':{}},"
            + "{'path':'/west/frozen/*','exceptRoles':'admin','allow':{}},"
            + "{'path':'/west/*/sealed','exceptRoles':'admin','sealed':true},"
            + "{'path':'/east/**','exceptRoles':'admin','sealed':true}");
    rep = addDevice(new Principal("sales-rep", false, List.of(), List.of("/"), List.of()));
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    backup = createBackup();
  }

  @Test
  void setCommitsIfItsTransactionAddsEnough() {
    assertCommitted(resendSetBehindOrder(tx -> tx.add(acme, "stock", 10)));
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(7);
  }

  @Test
  void setCommitsIfItsTransactionReplacesIt() {
    assertCommitted(resendSetBehindOrder(tx -> tx.set(acme, "stock", 15)));
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(7);
  }

  @Test
  void boundHoldsIfTheTransactionAddsTooLittle() {
    assertInvalid(resendSetBehindOrder(tx -> tx.add(acme, "stock", 1)), ErrorCode.RULE_VIOLATED);
  }

  @Test
  void boundHoldsIfTheTransactionAddsToOtherFields() {
    TransactionId id =
        resendSetBehindOrder(
            tx -> {
              tx.add(acme, "visits", 10);
              tx.add(contact, "stock", 10);
            });

    assertInvalid(id, ErrorCode.RULE_VIOLATED);
  }

  @Test
  void boundHoldsIfTheAdditionRunsItsFallback() {
    TransactionId id =
        resendSetBehindOrder(
            tx -> {
              NodeId order = tx.insert(acme, "order", Map.of());
              tx.add(acme, "stock", -1, Bounds.atLeast(0), Fallback.set(order, "status", "late"));
            });

    assertInvalid(id, ErrorCode.RULE_VIOLATED);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void setCommitsWithTheAdditionThatNeedsItsTransaction() {
    commit(
        rep,
        tx -> {
          tx.set(acme, "stock", 5);
          tx.insert(acme, "count", Map.of());
        });
    NodeId count = getNode("/west/acme/count").id();
    commit(
        rep,
        tx -> {
          tx.add(acme, "stock", 10);
          tx.insert(count, "correction", Map.of());
        });
    commit(office, tx -> tx.add(acme, "stock", -8));

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(7);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void moveCommitsAfterItsDestinationWasArchived() {
    NodeId lead = shareEnsured(west, "lead");
    TransactionId move = commit(rep, tx -> tx.move(tx.insert(lead, "note", Map.of()), acme));
    commit(office, tx -> tx.move(acme, east));

    restoreAndSyncInOrder(backup, office);

    assertCommitted(move);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void setCommitsIfItsTransactionAddsEnoughInTwoOperations() {
    assertCommitted(
        resendSetBehindOrder(
            tx -> {
              tx.add(acme, "stock", 1);
              tx.add(acme, "stock", 9);
            }));
  }

  @ParameterizedTest
  @ValueSource(strings = {"closed", "sealed"})
  void moveCommitsAfterALaterRenameToARestrictedName(String name) {
    NodeId lead = shareEnsured(west, "lead");
    TransactionId move = commit(rep, tx -> tx.move(contact, lead));
    sync(office);
    commit(office, tx -> tx.rename(contact, name));

    restoreAndSyncInOrder(backup, office);

    assertCommitted(move);
    assertThat(getNode("/west/lead/" + name).id()).isEqualTo(contact);
  }

  @Test
  void moveCommitsIfASupersededRenameHadLiftedItsRestriction() {
    share(tx -> tx.insert(west, "lead", Map.of()));
    NodeId lead = findId("/west/lead");
    commit(office, tx -> tx.rename(contact, "closed"));
    backup = createBackup();
    share(tx -> tx.rename(contact, "open"));
    TransactionId move = commit(rep, tx -> tx.move(contact, lead));
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    commit(
        clerk,
        tx -> {
          tx.rename(contact, "done");
          tx.rename(lead, "frozen");
        });

    restoreAndSyncInOrder(backup, clerk, office);

    assertCommitted(move);
    assertThat(getNode("/west/frozen/done").id()).isEqualTo(contact);
  }

  @Test
  void renameCommitsAfterItsNodeWasArchived() {
    assertCommitted(resendRenameBehindMove());
    assertThat(getNode("/east/acme-ltd").id()).isEqualTo(acme);
  }

  @Test
  void sealHoldsForARenameIfItsNodeWasMovedSinceTheRestore() {
    TransactionId rename = resendRenameBehindMove();
    commit(office, tx -> tx.move(acme, bolt));

    assertInvalid(rename, ErrorCode.RULE_VIOLATED);
  }

  /** Returns a rename that the rep's next sync resends, after a later move of its node to /east. */
  private TransactionId resendRenameBehindMove() {
    TransactionId rename = commit(rep, tx -> tx.rename(acme, "acme-ltd"));
    sync(office);
    commit(office, tx -> tx.move(acme, east));
    restoreAndSyncInOrder(backup, office);
    return rename;
  }

  /**
   * Returns a transaction that sets the stock to 5 and runs {@code body}. An addition of 10 and one
   * of -8 had followed it, and only the second is back when the rep next syncs.
   */
  private TransactionId resendSetBehindOrder(Consumer<TransactionBuilder> body) {
    TransactionId id =
        commit(
            rep,
            tx -> {
              tx.set(acme, "stock", 5);
              body.accept(tx);
            });
    commit(addDevice(Principal.createAdministrator("buyer")), tx -> tx.add(acme, "stock", 10));
    commit(office, tx -> tx.add(acme, "stock", -8));
    restoreAndSyncInOrder(backup, office);
    return id;
  }
}
