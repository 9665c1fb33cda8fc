package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forged grants of work that was pending at a restore, for a rep who may write /west. */
class ForgedPinnedBaseTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep =
      scenario.addDevice(Credentials.newBuilder().setAuthor("rep").addWritePaths("/west").build());

  @ParameterizedTest
  @ValueSource(strings = {"unchanged", "changed", "otherWork", "notIssued"})
  void onlyUnchangedRetryIsAuthorizedAtItsPinnedBase(String variant) {
    Upload first = failFirstAttempt(variant.equals("notIssued") ? 0 : SETUP_TIMESTAMP);
    Scenario.Device newcomer = scenario.addDevice("newcomer");
    newcomer.advanceBase();
    newcomer.commit(set(ACME, "phone", "2"), move(ACME, EAST));
    rep.advanceBase();
    Transaction.Builder attempt =
        (variant.equals("otherWork") ? rep.save(set(ACME, "phone", "3")) : rep.saveRetry(first))
            .toBuilder();
    if (variant.equals("changed")) {
      attempt.getOperationsBuilder(1).getSetBuilder().getValueBuilder().setText("4");
    }

    Upload upload = rep.resend(attempt.build(), createReceipt(first.transaction, SETUP_TIMESTAMP));
    upload.verdict.clearReceipt();
    upload.commit();

    if (variant.equals("unchanged")) {
      scenario.assertPasses();
    } else {
      assertThat(scenario.check().violations())
          .anyMatch(violation -> violation.promise() == Promise.ACCESS_CONTROL);
    }
  }

  @Test
  void reportsPinnedBaseThatIsNotTheBaseOfTheAttempt() {
    failFirstAttempt(SETUP_TIMESTAMP - 1);
    scenario.assertViolates(Promise.DURABLE_ORDER, "pinned_base");
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "missing", "unpinned"})
  void failedRetryKeepsItsReceipt(String variant) {
    Upload first = failFirstAttempt(SETUP_TIMESTAMP);
    rep.advanceBase();
    Upload retry = rep.resend(rep.saveRetry(first), first.verdict.getReceipt());
    switch (variant) {
      case "missing" -> retry.verdict.clearReceipt();
      case "unpinned" -> retry.verdict.setReceipt(createReceipt(first.transaction, 0));
      default -> {}
    }

    retry.setOperationIndex(1).reject(ErrorCode.GUARD_FALSE_AT_BASE, VALUE_CHANGED);

    assertThat(scenario.check().violations()).hasSize(variant.equals("correct") ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"signed", "unsigned", "aboveBase"})
  void onlySignedResendUpToTheLostBaseGivesAGrant(String variant) {
    scenario.addDevice("clerk").commit(set(TERMS, "days", 30));
    rep.advanceBase();
    Upload entry = office.send(move(BOLT, WEST)).signReceipt().commit();
    if (!variant.equals("aboveBase")) {
      rep.advanceBase();
    }
    rep.observeNothing();
    Transaction order = rep.save(Operations.insert(BOLT, "order"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Receipt.Builder receipt = entry.verdict.getReceipt().toBuilder();
    if (variant.equals("unsigned")) {
      receipt.clearSignature();
    }
    office.resend(entry.transaction, receipt.build()).commit();
    Scenario.Device newcomer = scenario.addDevice("newcomer");
    newcomer.advanceBase();
    newcomer.commit(move(BOLT, EAST));

    rep.send(order).commit();

    if (variant.equals("signed")) {
      scenario.assertPasses();
    } else {
      scenario.assertViolates(Promise.SERIALIZABLE, "BASE_LOST");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pinnedReceiptKeepsItsBasesThroughASecondRestore(boolean isForged) {
    Upload first = failFirstAttempt(SETUP_TIMESTAMP);
    long backupTimestamp = scenario.getLastTimestamp();
    scenario.addDevice("newcomer").commit(set(TERMS, "days", 30));
    rep.advanceBase();
    Transaction retry = rep.saveRetry(first);
    scenario.restoreBackup(backupTimestamp);
    Upload upload = rep.resend(retry, first.verdict.getReceipt());
    if (isForged) {
      upload.verdict.setReceipt(createReceipt(retry, SETUP_TIMESTAMP));
    }

    upload.setOperationIndex(1).setEffectiveBase(0).reject(ErrorCode.BASE_LOST, VALUE_CHANGED);

    if (isForged) {
      assertThat(scenario.check().formatSummary()).contains("has a receipt with pending_base");
    } else {
      scenario.assertPasses();
    }
  }

  private Upload failFirstAttempt(long pinnedBase) {
    office.commit(set(ACME, "phone", "2"));
    rep.advanceBase();
    Transaction edit = rep.save(set(ACME, "phone", "3"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload first = rep.send(edit).setEffectiveBase(0);
    first.verdict.setReceipt(createReceipt(edit, pinnedBase));
    return first.reject(ErrorCode.BASE_LOST, VALUE_CHANGED);
  }

  private static Receipt createReceipt(Transaction pending, long pinnedBase) {
    return Receipt.newBuilder()
        .setPendingBase(pending.getBase())
        .setPinnedBase(pinnedBase)
        .setPinnedBaseSignature(ByteString.copyFromUtf8(pinnedBase == 0 ? "" : "signature"))
        .build();
  }
}
