package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.GUARD_FALSE_AT_BASE;
import static io.nomadtree.protocol.GuardFailure.NAME_TAKEN;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;

import com.google.protobuf.ByteString;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that give a node another Unicode form of a sibling's name. */
class ForgedNameTest {
  private static final String NFC = "K\u00f6ln-S\u00fcd";
  private static final String NFD = "Ko\u0308ln-Su\u0308d";
  private static final String MIXED = "K\u00f6ln-Su\u0308d";

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @ParameterizedTest
  @CsvSource({"insert, true", "insert, false", "ensure, true", "move, true", "rename, false"})
  void reportsASiblingInTheOtherForm(String kind, boolean isStoredInNfd) {
    String name = isStoredInNfd ? NFC : NFD;
    ByteString movable = rep.commit(insert(BOLT, name)).getNodeId(0);
    office.commit(insert(ACME, isStoredInNfd ? NFD : NFC));

    rep.commit(
        switch (kind) {
          case "insert" -> insert(ACME, name);
          case "ensure" -> ensure(ACME, name);
          case "move" -> move(movable, ACME);
          default -> rename(ACME_CONTACT, name);
        });

    scenario.assertJudged(false);
  }

  @Test
  void acceptsARenameToAnotherFormOfTheOwnName() {
    rep.commit(rename(ACME_CONTACT, NFD));
    rep.commit(rename(ACME_CONTACT, NFC));

    scenario.assertPasses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requiresAForwardedEnsureToFindTheNameFree(boolean isRefused) {
    office.commit(merge(TERMS, BOLT));
    Upload sibling = office.commit(insert(BOLT, NFD));

    Upload forwarded = rep.send(ensure(TERMS, NFC));
    if (isRefused) {
      forwarded.refuse(NAME_TAKEN, sibling.getOperation(0));
    } else {
      forwarded
          .addRedirect(0, TERMS, BOLT)
          .addRedirect(0, getEnsuredId(TERMS, NFC), getEnsuredId(BOLT, NFC))
          .commit();
    }

    scenario.assertJudged(isRefused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsAMergeThatPutsTwoFormsSideBySide(boolean isRefused) {
    rep.commit(insert(TERMS, MIXED));
    Upload sibling = office.commit(insert(BOLT, NFC));
    Upload merge = rep.send(mergeWithChildren(TERMS, BOLT));

    if (isRefused) {
      merge.refuse(NAME_TAKEN, sibling.getOperation(0));
    } else {
      merge.commit();
    }

    scenario.assertJudged(isRefused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void letsOnlyItsHolderTakeAnotherFormOfAName(boolean keepsName) {
    Upload inserts = rep.commit(insert(BOLT, MIXED), insert(BOLT, "other"));

    rep.commit(rename(inserts.getNodeId(keepsName ? 0 : 1), NFC));

    scenario.assertJudged(keepsName);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void requiresFreeNamesBelowCombinedChildren(boolean isEnsured, boolean isRefused) {
    ByteString branch = rep.commit(insert(TERMS, "contact")).getNodeId(0);
    rep.commit(isEnsured ? ensure(branch, NFD) : insert(branch, NFD));
    Upload sibling = office.commit(insert(Scenario.BOLT_CONTACT, MIXED));

    decide(rep.send(mergeWithChildren(TERMS, BOLT)), isRefused ? sibling : null);

    scenario.assertJudged(isRefused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsARefusedMergeWhoseChildHasANamesake(boolean isRefused) {
    rep.commit(ensure(TERMS, NFD));
    Upload namesake = office.commit(ensure(BOLT, NFD));

    decide(rep.send(mergeWithChildren(TERMS, BOLT)), isRefused ? namesake : null);

    scenario.assertJudged(!isRefused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void letsAChildTakeAnotherFormOfTheMergedParentsName(boolean isRefused) {
    Upload duplicate = rep.commit(insert(BOLT, NFC));
    rep.commit(insert(duplicate.getNodeId(0), NFD));

    decide(rep.send(mergeWithChildren(duplicate.getNodeId(0), BOLT)), isRefused ? duplicate : null);

    scenario.assertJudged(!isRefused);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "rename", "move"})
  void reportsARefusalForAFormThatItsHolderHasGivenUp(String kind) {
    Upload sibling = office.commit(insert(BOLT, MIXED));
    ByteString holder = sibling.getNodeId(0);
    Upload release =
        office.commit(
            switch (kind) {
              case "delete" -> delete(holder);
              case "rename" -> rename(holder, "other");
              default -> move(holder, ACME);
            });

    decide(rep.send(insert(BOLT, NFC)), release);

    scenario.assertJudged(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsAHolderThatGotItsFormByARenameOrMove(boolean isMoved) {
    ByteString holder = office.commit(insert(isMoved ? ACME : BOLT, "other")).getNodeId(0);
    office.commit(rename(holder, MIXED));
    if (isMoved) {
      office.commit(move(holder, BOLT));
    }

    rep.commit(insert(BOLT, NFD));

    scenario.assertJudged(false);
  }

  /**
   * The Angstrom sign has the NFC form of the letter. The ligature is only compatible with "fi".
   */
  @ParameterizedTest
  @CsvSource({"\u212b, \u00c5, true", "\ufb01, fi, false", "K\u00f6ln, k\u00f6ln, false"})
  void refusesOnlyCanonicalEquivalents(String stored, String name, boolean isEquivalent) {
    Upload sibling = office.commit(insert(BOLT, stored));

    decide(rep.send(insert(BOLT, name)), sibling);

    scenario.assertJudged(isEquivalent);
  }

  @Test
  void reportsAMergeThatNamesAnUnrelatedChild() {
    rep.commit(insert(TERMS, NFD));
    office.commit(insert(BOLT, NFC));
    Upload unrelated = office.commit(insert(BOLT, "other"));

    decide(rep.send(mergeWithChildren(TERMS, BOLT)), unrelated);

    scenario.assertJudged(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsAnInvalidMergeOnlyIfItsBaseHadBothForms(boolean hasSeenSibling) {
    office.commit(insert(TERMS, NFD));
    rep.advanceBase();
    office.commit(insert(BOLT, NFC));
    if (hasSeenSibling) {
      rep.advanceBase();
    }

    rep.send(mergeWithChildren(TERMS, BOLT)).reject(GUARD_FALSE_AT_BASE, NAME_TAKEN);

    scenario.assertJudged(hasSeenSibling);
  }

  /** Refuses {@code upload} in the name of {@code cause}, or commits it if that is null. */
  private static void decide(Upload upload, Upload cause) {
    if (cause == null) {
      upload.commit();
    } else {
      upload.refuse(NAME_TAKEN, cause.getOperation(0));
    }
  }
}
