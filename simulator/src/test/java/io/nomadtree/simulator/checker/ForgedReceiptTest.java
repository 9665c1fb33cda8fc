package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forged receipts. Without {@code isForged}, the history is correct. */
class ForgedReceiptTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @ParameterizedTest
  @ValueSource(strings = {"correct", "missing", "otherTarget", "emptyTarget", "additional"})
  void receiptListsRedirects(String variant) {
    office.commit(merge(ACME, BOLT));
    Upload first = rep.send(insert(ACME, "order")).addRedirect(0, ACME, BOLT).signReceipt();
    Receipt.Builder receipt = first.verdict.getReceiptBuilder().addEndedNodes(ACME);
    switch (variant) {
      case "missing" -> receipt.clearRedirects();
      case "otherTarget" -> receipt.getRedirectsBuilder(0).setTo(EAST);
      case "emptyTarget" -> receipt.getRedirectsBuilder(0).clearTo();
      case "additional" -> receipt.addRedirectsBuilder().setFrom(WEST).setTo(EAST);
      default -> {}
    }
    first.commit();
    assertResult(!variant.equals("correct"), "wrong redirects");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptListsReopenedNode(boolean isForged) {
    office.commit(delete(ACME_ORDERS));
    commitSigned(
        ensure(ACME, "orders"),
        receipt -> {
          if (!isForged) {
            receipt.addEndedNodes(ACME_ORDERS);
          }
        });
    assertResult(isForged, "wrong ended_nodes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "missing", "otherName"})
  void receiptOfForwardedEnsureListsEndedNamesake(String variant) {
    ByteString namesake = Scenario.getEnsuredId(EAST, "orders");
    ByteString other = Scenario.getEnsuredId(EAST, "notes");
    office.commit(ensure(EAST, "orders"), ensure(EAST, "notes"), delete(namesake), delete(other));
    ByteString inserted = office.commit(insert(EAST, "orders"), merge(TERMS, EAST)).getNodeId(0);
    Upload first =
        rep.send(ensure(TERMS, "orders"))
            .addRedirect(0, TERMS, EAST)
            .addRedirect(0, Scenario.getEnsuredId(TERMS, "orders"), inserted)
            .signReceipt();
    Receipt.Builder receipt = first.verdict.getReceiptBuilder().addEndedNodes(TERMS);
    switch (variant) {
      case "correct" -> receipt.addEndedNodes(namesake);
      case "otherName" -> receipt.addEndedNodes(namesake).addEndedNodes(other);
      default -> {}
    }
    first.commit();
    assertResult(!variant.equals("correct"), "wrong ended_nodes");
  }

  @Test
  void reportsFormerNodeThatIsStillInTheSubtree() {
    commitSigned(delete(ACME), receipt -> receipt.addFormerNodes(ACME_CONTACT));
    assertResult(true, "wrong former_nodes");
  }

  @Test
  void reportsEndedNodeThatTheCommitDidNotUse() {
    office.commit(delete(TERMS));
    commitSigned(insert(ACME, "order"), receipt -> receipt.addEndedNodes(TERMS));
    assertResult(true, "wrong ended_nodes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptListsNamesakes(boolean isForged) {
    commitSigned(
        mergeWithChildren(ACME, BOLT),
        receipt -> {
          if (!isForged) {
            receipt.addNamesakesBuilder().setFrom(ACME_CONTACT).setTo(BOLT_CONTACT);
          }
        });
    assertResult(isForged, "wrong namesakes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptSaysThatRepeatedDeleteDiscardedNothing(boolean isForged) {
    office.commit(delete(TERMS));
    commitSigned(
        delete(TERMS),
        receipt -> {
          receipt.addEndedNodes(TERMS);
          if (!isForged) {
            receipt.addDiscardsBuilder();
          }
        });
    assertResult(isForged, "wrong discards");
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "missing", "empty", "observed"})
  void receiptHasHashOfUnobservedDiscard(String variant) {
    office.commit(delete(ACME_NOTE));
    office.advanceBase();
    ByteString actualHash = getObservedHash(office.save(delete(ACME)));
    Upload first = rep.send(delete(ACME)).signReceipt();
    Receipt.Builder receipt = first.verdict.getReceiptBuilder();
    switch (variant) {
      case "correct" -> receipt.addDiscardsBuilder().setHash(actualHash);
      case "empty" -> receipt.addDiscardsBuilder();
      case "observed" -> receipt.addDiscardsBuilder().setHash(getObservedHash(first.transaction));
      default -> {}
    }
    first.commit();
    assertResult(!variant.equals("correct"), "wrong discards");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendCannotAlterItsReceipt(boolean isSigned) {
    Upload first = rep.send(delete(TERMS)).signReceipt().commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.advanceBase();
    office.commit(set(TERMS, "days", 30));
    office.advanceBase();
    Receipt.Builder receipt = first.verdict.getReceipt().toBuilder();
    receipt.addDiscardsBuilder().setHash(getObservedHash(office.save(delete(TERMS))));

    rep.resend(first.transaction, (isSigned ? receipt : receipt.clearSignature()).build()).commit();

    assertResult(true, isSigned ? "no commit of the same work" : "unsigned receipt with more");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptBelongsToItsWork(boolean isForged) {
    Upload first = office.send(set(ACME, "phone", "2")).signReceipt().commit();
    Transaction other = rep.save(set(ACME, "phone", "2"));
    scenario.restoreBackup(SETUP_TIMESTAMP);

    (isForged ? rep.resend(other, first.verdict.getReceipt()) : office.resend(first)).commit();

    assertResult(isForged, "no commit of the same work");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30})
  void failedSuccessorGetsItsBase(int pendingBase) {
    office.send(set(ACME, "phone", "2")).signReceipt().commit();
    rep.advanceBase();
    Transaction pending = rep.save(set(ACME, "phone", "3"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload attempt = rep.send(pending);
    attempt.verdict.getReceiptBuilder().setPendingBase(pendingBase);

    attempt.setEffectiveBase(0).reject(ErrorCode.BASE_LOST, VALUE_CHANGED);

    assertResult(pendingBase != pending.getBase(), "pending_base");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerNodeMustHaveLeftTheName(boolean isForged) {
    office.commit(delete(ACME_CONTACT), delete(ACME_NOTE));
    rep.advanceBase();
    commitSigned(
        insert(ACME, "contact"),
        receipt -> receipt.addFormerNodes(isForged ? ACME_NOTE : ACME_CONTACT));
    assertResult(isForged, "wrong former_nodes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerNodeMustHaveLeftTheSubtree(boolean isForged) {
    office.commit(delete(ACME_CONTACT), delete(BOLT_CONTACT));
    rep.advanceBase();
    commitSigned(
        delete(ACME), receipt -> receipt.addFormerNodes(isForged ? BOLT_CONTACT : ACME_CONTACT));
    assertResult(isForged, "wrong former_nodes");
  }

  private void commitSigned(Operation operation, Consumer<Receipt.Builder> completeReceipt) {
    Upload first = rep.send(operation).signReceipt();
    completeReceipt.accept(first.verdict.getReceiptBuilder());
    first.commit();
  }

  private static ByteString getObservedHash(Transaction deletion) {
    return deletion.getOperations(0).getDelete().getObservedHash();
  }

  private void assertResult(boolean isForged, String messagePart) {
    if (isForged) {
      scenario.assertViolates(Promise.DURABLE_ORDER, messagePart);
    } else {
      scenario.assertPasses();
    }
  }
}
