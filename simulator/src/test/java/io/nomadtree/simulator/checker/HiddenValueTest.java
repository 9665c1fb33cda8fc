package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;

import org.junit.jupiter.api.Test;

/** Losses behind an own delete or merge, which the check of displayed views must not excuse. */
class HiddenValueTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void unrelatedDeleteDoesNotExcuseAValueThatOnlyAnEarlierViewDisplayed() {
    var pending = rep.save(delete(TERMS));
    office.commit(set(ACME, "phone", "3"));
    rep.download();
    office.commit(set(ACME, "phone", "1"));
    rep.send(pending).commit();
    rep.commit(set(ACME, "phone", "2"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void reportsDeleteOfUncarriedNodesThatAFailedMergeWasToSave() {
    rep.evictEast();
    scenario.refuseAfter(office, rep, mergeWithChildren(BOLT, WEST));
    rep.commit(delete(EAST));
    scenario.assertLoses("discards");
  }

  @Test
  void reportsSecondDeleteOfAnEnsuredNodeThatAnotherDeviceHasReopened() {
    rep.commit(delete(ACME_ORDERS));
    office.advanceBase();
    office.commit(ensure(ACME, "orders"));
    rep.commit(delete(ACME_ORDERS));
    scenario.assertLoses("discards");
  }

  @Test
  void reportsDeleteByIdOfAnOrderThatAPendingDeleteHid() {
    var pending = rep.save(delete(WEST));
    office.commit(insert(ACME_CONTACT, "order"));
    rep.download();
    office.commit(move(ACME, EAST));
    rep.send(pending).commit();
    rep.commit(delete(ACME_CONTACT));
    scenario.assertLoses("discards the existence");
  }

  @Test
  void ownWriteDoesNotShowALaterRemovalOfAnUncarriedField() {
    rep.evictEast();
    rep.commit(set(BOLT, "phone", "2"));
    office.advanceBase();
    office.commit(set(BOLT, "phone", null));
    rep.commit(set(BOLT, "phone", "4"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void reportsDeleteByIdOfARescuedNodeWithAnUnseenField() {
    var pending = rep.save(delete(WEST));
    office.commit(move(ACME, EAST), set(ACME, "phone", "3"));
    rep.send(pending).commit();
    rep.commit(delete(ACME));
    scenario.assertLoses("discards");
  }

  @Test
  void fieldThatOnlyAnInsertWroteCountsAsWritten() {
    var reference = Operations.createField("terms", Operations.createLiveReference(TERMS));
    office.commit(insert(WEST, "account", reference));
    rep.commit(delete(TERMS));
    scenario.assertLoses("ends the target of");
  }

  @Test
  void fieldThatOnlyAMergeCopiedCountsAsWritten() {
    office.commit(set(ACME_ORDERS, "count", 3), mergeWithChildren(ACME, BOLT));
    rep.commit(ensure(BOLT, "orders"), set(Scenario.getEnsuredId(BOLT, "orders"), "count", 0));
    scenario.assertLoses("overwrites");
  }
}
