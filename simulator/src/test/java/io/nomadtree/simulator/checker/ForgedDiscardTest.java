package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.min;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.ROOT;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forged commits at the boundaries of the rules for reverted fields and for own paths. */
class ForgedDiscardTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fieldMustHaveItsValueAtTheBase(boolean isForged) {
    office.commit(delete(ACME_NOTE), set(ACME, "phone", "2"));
    office.commit(set(ACME, "phone", isForged ? "3" : "1"));
    assertDelete(ACME, isForged);
  }

  @Test
  void reportsRefusalOverRevertedField() {
    Upload edit =
        office.commit(delete(ACME_NOTE), set(ACME, "phone", "2"), set(ACME, "phone", "1"));
    rep.send(delete(ACME)).refuse(UNSEEN_CHANGE, edit.getOperation(2));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED, unobserved 0}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fieldMustHaveOneValueAtBothBases(boolean revertsToBase) {
    office.commit(set(ACME, "phone", "2"));
    scenario.refuseAfter(office, rep);
    rep.download();
    office.commit(delete(ACME_NOTE), set(ACME, "phone", "3"));
    office.commit(set(ACME, "phone", revertsToBase ? "2" : "1"));
    assertDelete(ACME, true);
  }

  @Test
  void reportsRevertOfAnOwnEdit() {
    rep.commit(set(ACME, "phone", "2"));
    office.advanceBase();
    office.commit(set(ACME, "phone", "1"));
    assertDelete(ACME, true);
  }

  @Test
  void reportsAdditionThatCancelsAnOwnOne() {
    rep.commit(add(ACME, "stock", -4));
    office.commit(add(ACME, "stock", 4));
    assertDelete(ACME, true);
  }

  /** The office writes the stock of 10 before and after the rep's own operation. */
  @ParameterizedTest
  @CsvSource({
    "max, 15, 20, 15, false",
    "max, 15, 20, 10, true",
    "max, 15, 20, 20, true",
    "max, 5, 2, 10, false",
    "max, 5, 2, 5, true",
    "min, 5, 2, 5, false",
    "min, 5, 2, 10, true",
    "add, 5, 20, 15, false",
    "add, 5, 20, 25, true",
    "add, 5, 20, 10, true"
  })
  void fieldMustHaveTheResultOfOwnWorkOnItsValueAtTheBase(
      String kind, int operand, int earlierValue, int laterValue, boolean isForged) {
    office.commit(delete(ACME_NOTE), set(ACME, "stock", earlierValue));
    rep.commit(
        switch (kind) {
          case "max" -> max(ACME, "stock", operand);
          case "min" -> min(ACME, "stock", operand);
          default -> add(ACME, "stock", operand);
        });
    office.advanceBase();
    office.commit(set(ACME, "stock", laterValue));
    assertDelete(ACME, isForged);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 15})
  void reportsFieldThatAFailedAdditionWasToWrite(int value) {
    scenario.refuseAfter(office, rep, add(ACME, "stock", 5));
    office.commit(delete(ACME_NOTE), set(ACME, "stock", 20), set(ACME, "stock", value));
    assertDelete(ACME, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nameMustHaveItsValueAtTheBase(boolean isForged) {
    office.commit(delete(ACME_NOTE), rename(ACME_CONTACT, "former"));
    office.commit(rename(ACME_CONTACT, isForged ? "buyer" : "contact"));
    assertDelete(ACME, isForged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parentMustHaveItsValueAtTheBase(boolean isForged) {
    office.commit(delete(ACME_NOTE), move(ACME_CONTACT, TERMS));
    office.commit(move(ACME_CONTACT, isForged ? ACME_ORDERS : ACME));
    assertDelete(ACME, isForged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsRevertOfAnOwnChangeOfPosition(boolean isMove) {
    rep.commit(isMove ? move(ACME_CONTACT, TERMS) : rename(ACME_CONTACT, "buyer"));
    office.advanceBase();
    office.commit(isMove ? move(ACME_CONTACT, ACME) : rename(ACME_CONTACT, "contact"));
    assertDelete(ACME, true);
  }

  @Test
  void reportsAdditionThatCancelsAnOwnForwardedOne() {
    office.commit(merge(BOLT, ACME));
    rep.send(add(BOLT, "stock", -4)).addRedirect(0, BOLT, ACME).commit();
    office.commit(delete(ACME_NOTE), add(ACME, "stock", 4));
    assertDelete(ACME, true);
  }

  @Test
  void reportsRevertedFieldOfAReopenedNode() {
    office.commit(set(ACME_ORDERS, "count", 1));
    office.advanceBase();
    rep.advanceBase();
    office.commit(delete(ACME_ORDERS), ensure(ACME, "orders"), set(ACME_ORDERS, "count", 1));
    rep.commit(ensure(ACME, "orders"));
    office.commit(delete(ACME_NOTE));
    assertDelete(ACME, true);
  }

  @Test
  void reportsRetryOverRevertedField() {
    Upload edit = office.commit(set(ACME, "phone", "2"));
    Upload first = rep.send(delete(ACME)).refuse(UNSEEN_CHANGE, edit.getOperation(0));
    rep.advanceBase();
    office.commit(set(ACME, "phone", "3"), set(ACME, "phone", "2"));
    rep.retry(first).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteWithoutAHashListsNoNodeThatAPredecessorHasPlaced(boolean isForged) {
    rep.observeNothing();
    rep.commit(insert(isForged ? ACME : BOLT, "order"));
    assertDelete(ACME, isForged);
  }

  @Test
  void reportsOwnPathThatAMergeForwarded() {
    rep.observeNothing();
    office.commit(merge(BOLT, ACME));
    rep.send(insert(BOLT, "order")).addRedirect(0, BOLT, ACME).commit();
    assertDelete(ACME, true);
  }

  @Test
  void reportsOwnPathThatAFailedMoveLeft() {
    rep.observeNothing();
    ByteString order = rep.commit(insert(ACME, "order")).getNodeId(0);
    scenario.refuseAfter(office, rep, move(order, BOLT));
    assertDelete(ACME, true);
  }

  @Test
  void reportsOwnPathThatAnotherDeviceCompleted() {
    rep.observeNothing();
    ByteString order = rep.commit(insert(BOLT, "order")).getNodeId(0);
    office.advanceBase();
    office.commit(move(order, ACME));
    assertDelete(ACME, true);
  }

  @Test
  void reportsUnseenChildOfAnOwnPath() {
    rep.observeNothing();
    ByteString order = rep.commit(insert(ACME, "order")).getNodeId(0);
    office.advanceBase();
    office.commit(insert(order, "line"));
    assertDelete(ACME, true);
  }

  @Test
  void reportsUnlistedOwnPathOfADeleteWithAHash() {
    rep.commit(insert(ACME, "order"));
    office.commit(delete(ACME_NOTE));
    Transaction.Builder deletion = rep.save(delete(ACME)).toBuilder();
    deletion.getOperationsBuilder(0).getDeleteBuilder().clearObservedNodes();
    rep.send(deletion.build()).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteOfHiddenNodeDependsOnTheFailedDelete(boolean isForged) {
    Upload hiding = scenario.refuseAfter(office, rep, delete(ACME));
    if (isForged) {
      assertDelete(ACME_CONTACT, true);
    } else {
      rep.send(delete(ACME_CONTACT)).failWith(UNSEEN_CHANGE, hiding);
      scenario.assertPasses();
    }
  }

  @Test
  void reportsDependencyOfDisplayedDeleteOnUnrelatedDelete() {
    Upload unrelated = scenario.refuseAfter(office, rep, delete(BOLT));
    office.commit(delete(ACME_NOTE));
    rep.send(delete(ACME)).failWith(UNSEEN_CHANGE, unrelated);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED, unobserved 0}");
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

  private void assertDelete(ByteString nodeId, boolean isForged) {
    rep.send(delete(nodeId)).addUnobservedIndex(0).commit();
    if (isForged) {
      scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
    } else {
      scenario.assertPasses();
    }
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
