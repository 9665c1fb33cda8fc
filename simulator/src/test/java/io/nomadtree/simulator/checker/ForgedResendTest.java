package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.GUARD_FAILURE_UNSPECIFIED;
import static io.nomadtree.protocol.GuardFailure.NODE_ENDED;
import static io.nomadtree.protocol.GuardFailure.POSITION_CHANGED;
import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.createLiveReference;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.ROOT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forged verdicts of resends. Without {@code isForged}, the verdict is correct. */
class ForgedResendTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private final Scenario.Device warehouse = scenario.addDevice("warehouse");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void setCannotUndoSuccessor(boolean isForged) {
    assertMustFail(
        resendBehindSuccessor(set(ACME, "phone", "2"), set(ACME, "phone", "1")),
        VALUE_CHANGED,
        isForged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveCannotUndoSuccessor(boolean isForged) {
    assertMustFail(
        resendBehindSuccessor(move(ACME, EAST), move(ACME, WEST)), POSITION_CHANGED, isForged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renameCannotUndoSuccessor(boolean isForged) {
    assertMustFail(
        resendBehindSuccessor(rename(ACME, "apex"), rename(ACME, "acme")),
        POSITION_CHANGED,
        isForged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void additionCannotChangeSetOfSuccessor(boolean isForged) {
    assertMustFail(
        resendBehindSuccessor(set(ACME, "stock", 5), add(ACME, "stock", 5)),
        VALUE_CHANGED,
        isForged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void maximumCannotChangeAdditionOfSuccessor(boolean isForged) {
    assertMustFail(
        resendBehindSuccessor(add(ACME, "stock", -5), max(ACME, "stock", 10)),
        VALUE_CHANGED,
        isForged);
  }

  @Test
  void reportsFailureOfAdditionBehindAdditionOfSuccessor() {
    rejectResend(
        resendBehindSuccessor(add(ACME, "stock", -5), add(ACME, "stock", 5)), VALUE_CHANGED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "BASE_LOST");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void additionCannotFollowLaterMerge(boolean isForged) {
    Upload resend = resendBehindLaterWrite(add(ACME, "stock", 0), merge(ACME, BOLT));
    if (isForged) {
      resend.addRedirect(0, ACME, BOLT).commit();
      scenario.assertViolates(Promise.SERIALIZABLE, "expected");
    } else {
      resend.verdict.addSupersededIndexes(0);
      resend.commit();
      scenario.assertPasses();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void referenceCannotFollowLaterMerge(boolean isForged) {
    Upload resend =
        resendBehindLaterWrite(
            set(TERMS, "customer", createLiveReference(ACME)), merge(ACME, BOLT));
    if (isForged) {
      resend.addRedirect(0, ACME, BOLT).commit();
      scenario.assertViolates(Promise.SERIALIZABLE, "expected");
    } else {
      resend.commit();
      scenario.assertPasses();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forwardedAdditionCannotPassItsOriginalTarget(boolean isForged) {
    office.commit(set(BOLT, "stock", 5), merge(ACME, BOLT));
    long backupTimestamp = scenario.getLastTimestamp();
    Upload first = rep.send(add(ACME, "stock", 0)).addRedirect(0, ACME, BOLT).signReceipt();
    first.verdict.getReceiptBuilder().addEndedNodes(ACME);
    first.commit();
    office.advanceBase();
    Upload later = office.send(merge(BOLT, TERMS)).signReceipt().commit();
    scenario.restoreBackup(backupTimestamp);
    office.resend(later).commit();
    Upload resend = rep.resend(first);
    assertMustFail(isForged ? resend.addRedirect(0, ACME, TERMS) : resend, NODE_ENDED, isForged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlySignedResendKeepsItsGrants(boolean isSigned) {
    Scenario.Device westRep =
        scenario.addDevice(
            Credentials.newBuilder().setAuthor("west").addWritePaths("/west").build());
    office.commit(move(BOLT, WEST));
    westRep.advanceBase();
    Upload first = westRep.send(set(BOLT, "phone", "2")).signReceipt().commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Receipt.Builder receipt = first.verdict.getReceipt().toBuilder();

    westRep
        .resend(first.transaction, (isSigned ? receipt : receipt.clearSignature()).build())
        .commit();

    if (isSigned) {
      scenario.assertPasses();
    } else {
      scenario.assertViolates(Promise.SERIALIZABLE, "BASE_LOST");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editBehindRecomputedResendNeedsEquality(boolean isForged) {
    Upload first = rep.send(set(ACME, "stock", 5)).signReceipt().commit();
    Transaction pending = rep.save(set(ACME, "stock", 0));
    Upload later = office.send(add(ACME, "stock", 3)).signReceipt().commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.resend(later).commit();
    Upload resend = rep.resend(first);
    resend.verdict.addRecomputedIndexes(0);
    resend.commit();
    if (isForged) {
      rep.send(pending).commit();
      scenario.assertViolates(Promise.SERIALIZABLE, "VALUE_CHANGED");
    } else {
      scenario.assertPasses();
    }
  }

  @Test
  void reportsCommitThatClaimsToBeSuperseded() {
    Upload first = rep.send(set(ACME, "stock", 5)).signReceipt().commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload resend = rep.resend(first);
    resend.verdict.addSupersededIndexes(0);
    resend.commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "superseded 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteIgnoresOnlyLaterWritesOfAnEndedInterval(boolean isReopened) {
    Upload first = rep.send(delete(ACME_ORDERS)).signReceipt().commit();
    office.advanceBase();
    Upload later = office.commit(ensure(ACME, "orders"), set(ACME_ORDERS, "note", null));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Receipt unsigned =
        Receipt.newBuilder().setEpoch(1).setTimestamp(later.verdict.getTimestamp()).build();
    office.resend(later.transaction, unsigned).commit();
    if (isReopened) {
      warehouse.advanceBase();
      warehouse.commit(delete(ACME_ORDERS), ensure(ACME, "orders"));
    }

    rep.resend(first).commit();

    if (isReopened) {
      scenario.assertPasses();
    } else {
      scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
    }
  }

  @Test
  void reportsEnsureThatFollowsLaterMerge() {
    resendBehindLaterWrite(ensure(ACME, "orders"), merge(ACME, BOLT))
        .addRedirect(0, ACME, BOLT)
        .addRedirect(0, ACME_ORDERS, getEnsuredId(BOLT, "orders"))
        .commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "expected");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void insertWaitsForTheMergeThatForwardedIt(boolean isForged) {
    office.commit(merge(ACME, BOLT));
    Upload first = rep.send(insert(ACME, "order")).addRedirect(0, ACME, BOLT).signReceipt();
    first.verdict.getReceiptBuilder().addEndedNodes(ACME);
    first.commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    assertMustFail(rep.resend(first), GUARD_FAILURE_UNSPECIFIED, isForged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeRequiresOriginalNamesakes(boolean isForged) {
    Upload first = rep.send(mergeWithChildren(ACME, BOLT)).signReceipt();
    first
        .verdict
        .getReceiptBuilder()
        .addNamesakesBuilder()
        .setFrom(ACME_CONTACT)
        .setTo(BOLT_CONTACT);
    first.commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.advanceBase();
    office.commit(insert(BOLT, "orders"));
    assertMustFail(rep.resend(first), UNSEEN_CHANGE, isForged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abbreviatedHashCoversText(boolean isForged) {
    office.commit(set(TERMS, "text", "current"));
    Operation.Builder operation = delete(TERMS).toBuilder();
    operation
        .getDeleteBuilder()
        .addObservedNodes(TERMS)
        .setObservedHash(hashAbbreviatedTerms(isForged ? "outdated" : "current"));
    rep.observeNothing();
    rep.commit(operation.build());
    assertThat(scenario.check().violations())
        .filteredOn(violation -> violation.promise() == Promise.SERIALIZABLE)
        .hasSize(isForged ? 1 : 0);
  }

  /**
   * A pending repetition of {@code change} has seen {@code reversal}, and commits before its
   * resend.
   */
  private Upload resendBehindSuccessor(Operation change, Operation reversal) {
    office.send(change).signReceipt().commit();
    rep.advanceBase();
    Upload first = rep.send(reversal).signReceipt().commit();
    warehouse.advanceBase();
    Transaction pending = warehouse.save(change);
    scenario.restoreBackup(SETUP_TIMESTAMP);
    warehouse.send(pending).commit();
    return rep.resend(first);
  }

  private Upload resendBehindLaterWrite(Operation earlier, Operation later) {
    Upload first = rep.send(earlier).signReceipt().commit();
    office.advanceBase();
    Upload second = office.send(later).signReceipt().commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.resend(second).commit();
    return rep.resend(first);
  }

  private void assertMustFail(Upload resend, GuardFailure failure, boolean isForged) {
    if (isForged) {
      resend.commit();
      scenario.assertViolates(Promise.SERIALIZABLE, failure.name());
    } else {
      rejectResend(resend, failure);
      scenario.assertPasses();
    }
  }

  private static void rejectResend(Upload resend, GuardFailure failure) {
    if (resend.transaction.getBase() > SETUP_TIMESTAMP) {
      resend.setEffectiveBase(0);
    }
    resend.reject(ErrorCode.BASE_LOST, failure);
  }

  /** Encodes /terms with the field "text" as the contract does. {@code text} is ASCII. */
  private static ByteString hashAbbreviatedTerms(String text) {
    ByteBuffer value = ByteBuffer.allocate(64).put((byte) Value.TEXT_FIELD_NUMBER);
    value.putInt(text.length()).put(text.getBytes(UTF_8));
    ByteBuffer facts = ByteBuffer.allocate(128).put(TERMS.toByteArray()).put((byte) 1);
    facts.put(ROOT.toByteArray()).putInt(5).put("terms".getBytes(UTF_8));
    facts.putInt(1).putInt(4).put("text".getBytes(UTF_8));
    return hashBytes(facts.put((byte) 255).put(hashBytes(value).toByteArray()));
  }

  private static ByteString hashBytes(ByteBuffer buffer) {
    return ByteString.copyFrom(
        Identifiers.computeSha256(ByteString.copyFrom(buffer.flip())), 0, 16);
  }
}
