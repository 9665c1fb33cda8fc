package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** After a restore, a merge of /west/acme forwards a reference to its contact by that name. */
class ForgedNameLookupTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @CartesianTest
  void lookupWaitsOnlyForAChangeOfItsOwnName(
      @Values(strings = {"rename", "move", "delete", "sibling"}) String change,
      @Values(booleans = {false, true}) boolean waits) {
    ByteString buyer = office.commit(insert(BOLT, "buyer")).getNodeId(0);
    long cut = mergeAcme(BOLT);
    Upload lost = addForwarding(rep.send(createReference()), BOLT_CONTACT).commit();
    office.advanceBase();
    boolean isSibling = change.equals("sibling");
    Upload later =
        isSibling
            ? office.commit(rename(buyer, "owner"))
            : office.commit(createChange(change), insert(BOLT, "contact"));
    scenario.restoreBackup(cut);
    Upload successor = office.resend(later).commit();

    Upload resend = rep.resend(lost);
    if (waits) {
      resend.waitFor(successor.getOperation(0), 0);
    } else {
      addForwarding(resend, isSibling ? BOLT_CONTACT : successor.getNodeId(1)).commit();
    }

    scenario.assertJudged(waits != isSibling);
  }

  @CartesianTest
  void changeOfTheHolderWaitsForALaterLookup(
      @Values(strings = {"rename", "move"}) String change,
      @Values(booleans = {false, true}) boolean waits) {
    long cut = mergeAcme(BOLT);
    // It keeps the holder, so that the claim of the lookup does not hold that back.
    Upload lost =
        office.commit(
            change.equals("rename") ? rename(BOLT_CONTACT, "contact") : move(BOLT_CONTACT, BOLT));
    Upload later = addForwarding(rep.send(createReference()), BOLT_CONTACT).commit();
    scenario.restoreBackup(cut);
    Upload successor = addForwarding(rep.resend(later), BOLT_CONTACT).commit();

    Upload resend = office.resend(lost);
    if (waits) {
      resend.waitFor(successor.getOperation(0), 0);
    } else {
      resend.commit();
    }

    scenario.assertJudged(waits);
  }

  @Test
  void reportsALookupThatReachesAnotherNodeThanItsClaim() {
    long cut = mergeAcme(BOLT);
    Upload lost = office.commit(createChange("rename"), insert(BOLT, "contact"));
    Upload later = addForwarding(rep.send(createReference()), lost.getNodeId(1)).commit();
    scenario.restoreBackup(cut);

    addForwarding(rep.resend(later), BOLT_CONTACT).commit();

    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_ENDED");
  }

  @CartesianTest
  void lookupWaitsOnlyIfItsClaimedTargetIsARival(
      @Values(booleans = {false, true}) boolean isSibling,
      @Values(booleans = {false, true}) boolean waits) {
    ByteString buyer = office.commit(insert(isSibling ? BOLT : TERMS, "buyer")).getNodeId(0);
    long cut = mergeAcme(BOLT);
    office.commit(createChange("rename"), rename(buyer, "contact"), move(buyer, BOLT));
    Upload lost = addForwarding(rep.send(createReference()), buyer).commit();
    scenario.restoreBackup(cut);

    Upload resend = rep.resend(lost);
    if (waits) {
      resend.reject(ErrorCode.BASE_LOST, GuardFailure.NODE_ENDED);
    } else {
      addForwarding(resend, BOLT_CONTACT).commit();
    }

    scenario.assertJudged(waits == isSibling);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lookupWaitsForTheDeleteOfASurvivorThatWasEnsuredAgain(boolean waits) {
    ByteString survivor = office.commit(ensure(EAST, "survivor")).getNodeId(0);
    long cut = scenario.getLastTimestamp();
    rep.advanceBase();
    Upload lost = rep.commit(createReference());
    office.advanceBase();
    Upload later = office.commit(delete(survivor));
    scenario.restoreBackup(cut);
    Upload successor = office.resend(later).commit();
    office.advanceBase();
    office.commit(ensure(EAST, "survivor"), ensure(survivor, "contact"));
    mergeAcme(survivor);

    Upload resend = rep.resend(lost);
    if (waits) {
      resend.waitFor(successor.getOperation(0), 0);
    } else {
      addForwarding(resend, getEnsuredId(survivor, "contact")).commit();
    }

    scenario.assertJudged(waits);
  }

  @Test
  void lookupWithoutAHolderCanNameTheDeleteOfItsSurvivor() {
    ByteString survivor = office.commit(ensure(EAST, "survivor")).getNodeId(0);
    long cut = scenario.getLastTimestamp();
    rep.advanceBase();
    Upload lost = rep.commit(createReference());
    office.advanceBase();
    Upload later = office.commit(delete(survivor));
    scenario.restoreBackup(cut);
    Upload successor = office.resend(later).commit();
    office.advanceBase();
    office.commit(ensure(EAST, "survivor"));
    mergeAcme(survivor);

    rep.resend(lost).waitFor(successor.getOperation(0), 0);

    scenario.assertPasses();
  }

  private long mergeAcme(ByteString survivor) {
    office.advanceBase();
    office.commit(merge(ACME, survivor));
    office.advanceBase();
    return scenario.getLastTimestamp();
  }

  /** It writes no fact of the contact, so only the lookup relates it to that node. */
  private static Operation createReference() {
    return Operations.repoint(TERMS, "contact", Operations.createLiveReference(ACME_CONTACT));
  }

  private static Upload addForwarding(Upload upload, ByteString target) {
    return upload.addRedirect(0, ACME_CONTACT, target);
  }

  private static Operation createChange(String change) {
    return switch (change) {
      case "rename" -> rename(BOLT_CONTACT, "former");
      case "move" -> move(BOLT_CONTACT, TERMS);
      default -> delete(BOLT_CONTACT);
    };
  }
}
