package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.ErrorCode.GUARD_FALSE_AT_BASE;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forged verdicts after a restore, for work with a receipt, or whose view had a lost verdict. */
class ForgedLostVerdictTest {
  private static final long BASE = 100;

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  /** The cut is 10. A receipt lowers the assumed commit to its timestamp, and never raises it. */
  @ParameterizedTest
  @CsvSource({
    "20, 20, true",
    "20, 21, false",
    "20, 11, false",
    "20, 101, false",
    "500, 101, true",
    "500, 500, false",
    "5, 11, true",
    "5, 5, false",
    "0, 101, true",
    "0, 11, false"
  })
  void derivesTheClaimFromTheReceipt(long receiptTimestamp, long claimed, boolean isCorrect) {
    Transaction sale = saveSaleOnLostBase();

    sendWithReceipt(sale, receiptTimestamp, claimed).commit();

    scenario.assertJudged(isCorrect);
  }

  /** The restock has the origin 30, so it followed a sale with a receipt of 20, but not of 40. */
  @ParameterizedTest
  @CsvSource({"20, true, true", "20, false, false", "40, true, false", "40, false, true"})
  void requiresAWaitOnlyBehindWorkAboveTheReceipt(
      long receiptTimestamp, boolean waits, boolean isCorrect) {
    Transaction sale = saveSaleOnLostBase();
    Scenario.Device clerk = scenario.addDevice("clerk");
    Upload restock = clerk.send(max(ACME, "stock", 20)).setTimestamp(30).commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload successor = clerk.resend(restock).commit();

    Upload resend = sendWithReceipt(sale, receiptTimestamp, receiptTimestamp);
    if (waits) {
      resend.waitFor(successor.getOperation(0), 0);
    } else {
      resend.commit();
    }

    scenario.assertJudged(isCorrect);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void countsAViewAsLostOnlyIfItHadTheResendsVerdict(boolean hadVerdict, boolean isMarkedLost) {
    Upload sale = rep.commit(add(ACME, "stock", -5));
    if (hadVerdict) {
      rep.receiveVerdicts();
    }
    Transaction order = rep.save(insert(ACME, "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.resend(sale).commit();

    Upload upload = rep.send(order);
    (isMarkedLost ? upload.markViewLost() : upload).commit();

    scenario.assertJudged(hadVerdict == isMarkedLost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAViewAsLostBehindACommitThatIsRefusedThroughACopy(boolean isMarkedLost) {
    Scenario.Device clone = rep.createClone("clone");
    Upload edit = rep.commit(set(ACME, "phone", "2"));
    rep.receiveVerdicts();
    Transaction order = rep.save(insert(ACME, "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.advanceBase();
    Upload rival = office.commit(set(ACME, "phone", "3"));
    Upload refused = clone.send(edit.transaction).refuse(VALUE_CHANGED, rival.getOperation(0));
    rep.resend(edit);
    rep.recorder.recordVerdicts(VerdictBatch.newBuilder().addVerdicts(refused.verdict).build());

    Upload upload = rep.send(order);
    (isMarkedLost ? upload.markViewLost() : upload).commit();

    scenario.assertJudged(isMarkedLost);
  }

  @ParameterizedTest
  @CsvSource({"committed, true", "waiting, false", "invalid, false"})
  void acceptsNoFailureForALostViewAlone(String outcome, boolean isCorrect) {
    Upload first = rep.commit(add(ACME, "stock", -5));
    rep.receiveVerdicts();
    Transaction second = rep.save(set(ACME, "phone", "3"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.resend(first).commit();

    Upload upload = rep.send(second).markViewLost();
    switch (outcome) {
      case "committed" -> upload.commit();
      case "waiting" -> upload.reject(BASE_LOST, VALUE_CHANGED);
      default -> upload.reject(GUARD_FALSE_AT_BASE, VALUE_CHANGED);
    }

    scenario.assertJudged(isCorrect);
  }

  private Transaction saveSaleOnLostBase() {
    office.send(set(TERMS, "days", 30)).setTimestamp(BASE).commit();
    rep.advanceBase();
    Transaction sale = rep.save(add(ACME, "stock", -5)).toBuilder().setBase(BASE).build();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    return sale;
  }

  private Upload sendWithReceipt(Transaction sale, long receiptTimestamp, long claimed) {
    return rep.sendWithReceipt(sale, receiptTimestamp)
        .setClaim(Claim.newBuilder().setTimestamp(claimed).build(), BASE);
  }
}
