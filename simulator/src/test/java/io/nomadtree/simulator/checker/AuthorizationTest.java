package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Operations.createLiveReference;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.repoint;
import static io.nomadtree.simulator.checker.Operations.resolve;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.ROOT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static io.nomadtree.simulator.checker.Scenario.createAcmeReplica;
import static io.nomadtree.simulator.checker.Scenario.createNode;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Subscription;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Grants, for a rep who may write /west and add to /terms. */
class AuthorizationTest {
  private static final Subscription ACME_ALONE =
      Subscription.newBuilder().setPath("/west/acme").setDepth(0).build();

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep =
      scenario.addDevice(
          Credentials.newBuilder()
              .setAuthor("rep")
              .addWritePaths("/west")
              .addAddPaths("/terms")
              .build());

  @Test
  void acceptsVerdictsThatFollowGrants() {
    rep.commit(insert(ACME, ""), add(TERMS, "uses", 1), expectEquals(TERMS, "days", null));
    rep.send(set(TERMS, "days", 90)).reject(ErrorCode.NOT_AUTHORIZED);
    rep.send(move(ACME, EAST)).reject(ErrorCode.NOT_AUTHORIZED);
    scenario.assertPasses();
  }

  @Test
  void reportsCommitWithoutGrant() {
    rep.commit(set(TERMS, "days", 90));
    scenario.assertViolates(Promise.ACCESS_CONTROL, "NOT_AUTHORIZED");
  }

  @Test
  void reportsErrorDespiteCurrentGrant() {
    rep.send(set(ACME, "phone", "2")).reject(ErrorCode.NOT_AUTHORIZED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @Test
  void requiresCommitOnReassignedAccount() {
    syncAcme();
    office.commit(move(ACME, EAST));
    rep.commit(insert(ACME_ORDERS, ""));
    scenario.assertPasses();

    rep.send(insert(ACME_ORDERS, "")).reject(ErrorCode.NOT_AUTHORIZED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @Test
  void reportsRenameThatOnlyCurrentPathOfFormerParentAllows() {
    Scenario.Device contactRep =
        scenario.addDevice(
            Credentials.newBuilder()
                .setAuthor("contact-rep")
                .addWritePaths("/west/acme/contact")
                .addWritePaths("/west/cole")
                .build());
    office.commit(move(ACME_CONTACT, EAST), rename(ACME, "cole"));
    contactRep.commit(rename(ACME_CONTACT, "other"));
    scenario.assertViolates(Promise.ACCESS_CONTROL, "NOT_AUTHORIZED");
  }

  @Test
  void reportsForwardingOutOfGrantsThroughMergeBelowTheBase() {
    office.commit(merge(ACME, BOLT));
    rep.advanceBase();
    rep.send(insert(ACME, "")).addRedirect(0, ACME, BOLT).commit();
    scenario.assertViolates(Promise.ACCESS_CONTROL, "NOT_AUTHORIZED");
  }

  @Test
  void requiresForwardingOutOfGrantsThroughMergeAboveThePinnedBase() {
    syncAcme();
    office.commit(merge(ACME, BOLT));
    rep.send(insert(ACME, "")).reject(ErrorCode.NOT_AUTHORIZED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @Test
  void acceptsWritesToOwnNodeThatWasForwardedOutOfGrants() {
    syncAcme();
    office.commit(merge(ACME, BOLT));
    Scenario.Upload order = rep.send(insert(ACME, "")).addRedirect(0, ACME, BOLT).commit();
    rep.commit(set(order.getNodeId(0), "status", "open"));
    scenario.assertPasses();
  }

  @Test
  void reportsErrorOnNodeThatSameTransactionInserted() {
    office.commit(merge(ACME, BOLT));
    ByteString order = scenario.getNextInsertedId(0);
    rep.send(insert(ACME, ""), insert(order, ""))
        .setOperationIndex(1)
        .reject(ErrorCode.NOT_AUTHORIZED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @Test
  void reportsErrorOnForwardedNodeThatPredecessorAimedIntoRecordedGrants() {
    syncAcme();
    office.commit(merge(ACME, BOLT));
    Scenario.Upload order = rep.send(insert(ACME, "")).addRedirect(0, ACME, BOLT).commit();
    rep.send(set(order.getNodeId(0), "status", "open")).reject(ErrorCode.NOT_AUTHORIZED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @Test
  void requiresRedactionOfUnreadableConflict() {
    CommittedOperation conflict =
        office.commit(repoint(BOLT, "partner", createLiveReference(ACME))).getOperation(0);
    rep.send(delete(ACME))
        .refuse(UNSEEN_CHANGE, conflict.toBuilder().clearKind().clearNode().clearAuthor().build());
    scenario.assertPasses();

    rep.advanceBase();
    conflict = office.commit(repoint(BOLT, "other", createLiveReference(ACME))).getOperation(0);
    rep.send(delete(ACME)).refuse(UNSEEN_CHANGE, conflict);
    scenario.assertViolates(Promise.ACCESS_CONTROL, "the conflict is outside the read grants");
  }

  @Test
  void acceptsScopeNarrowedToGrants() {
    rep.recorder.recordSyncStart(
        List.of(Subscription.newBuilder().setPath("/").setDepth(1).build()));
    rep.recorder.recordSyncEnd(
        SETUP_TIMESTAMP,
        Stream.of("/west", "/terms")
            .map(path -> Subscription.newBuilder().setPath(path).setDepth(0).build())
            .toList(),
        List.of(
            createNode(ROOT, ByteString.EMPTY, ""),
            createNode(WEST, ROOT, "west"),
            createNode(TERMS, ROOT, "terms")));
    scenario.assertPasses();
  }

  @Test
  void reportsScopeOutsideGrants() {
    rep.sync(
        Subscription.newBuilder().setPath("/east").setDepth(0).build(),
        SETUP_TIMESTAMP,
        List.of(createNode(ROOT, ByteString.EMPTY, ""), createNode(EAST, ROOT, "east")));
    scenario.assertViolates(Promise.ACCESS_CONTROL, "/east is outside");
  }

  @Test
  void reportsReadOutsideGrants() {
    rep.read(
        ReadRequest.newBuilder().setNode(BOLT_CONTACT),
        SETUP_TIMESTAMP,
        createNode(BOLT_CONTACT, BOLT, "contact"));
    scenario.assertViolates(Promise.ACCESS_CONTROL, "/east/bolt/contact");
  }

  @Test
  void reportsConflictThatWasMadeAfterNodeLeftGrants() {
    syncAcme();
    office.commit(move(ACME, EAST));
    CommittedOperation conflict = office.commit(set(ACME, "phone", "3")).getOperation(0);
    rep.send(set(ACME, "phone", "2")).refuse(GuardFailure.VALUE_CHANGED, conflict);
    scenario.assertViolates(Promise.ACCESS_CONTROL, "the conflict is outside the read grants");
  }

  @Test
  void requiresPrunedHistoryOnReassignedAccountIfPinHasEnded() {
    syncAcme();
    rep.recorder.allowError(ErrorCode.HISTORY_PRUNED);
    office.commit(move(ACME, EAST));
    rep.send(insert(ACME_ORDERS, "")).reject(ErrorCode.HISTORY_PRUNED);
    scenario.assertPasses();

    rep.send(insert(ACME_ORDERS, "")).reject(ErrorCode.NOT_AUTHORIZED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @Test
  void judgesReadByTokensThatWereInUseWhileItRan() {
    ReadRequest.Builder request = ReadRequest.newBuilder().setNode(Scenario.ACME_CONTACT);
    Node contact = createNode(Scenario.ACME_CONTACT, ACME, "contact");
    ReadRecorder running = rep.recorder.startRead(request.build());
    rep.recorder.recordCredentials(
        Credentials.newBuilder().setAuthor("rep").addReadPaths("/east").build());
    rep.sync(
        Subscription.newBuilder().setPath("/east").setDepth(0).build(),
        SETUP_TIMESTAMP,
        List.of(createNode(ROOT, ByteString.EMPTY, ""), createNode(EAST, ROOT, "east")));
    running.addPage(
        ReadResponse.newBuilder().setTimestamp(SETUP_TIMESTAMP).addNodes(contact).build());
    scenario.assertPasses();

    rep.read(request, SETUP_TIMESTAMP, contact);
    scenario.assertViolates(Promise.ACCESS_CONTROL, "/west/acme/contact");
  }

  @Test
  void judgesRedactionWithoutEffectsOfRefusedTransaction() {
    syncAcme();
    office.commit(move(ACME, EAST));
    CommittedOperation conflict = office.commit(set(ACME_CONTACT, "phone", "3")).getOperation(0);
    rep.send(move(ACME_CONTACT, WEST), set(ACME_CONTACT, "phone", "2"))
        .setOperationIndex(1)
        .refuse(
            GuardFailure.VALUE_CHANGED,
            conflict.toBuilder().clearKind().clearNode().clearAuthor().build());
    scenario.assertPasses();
  }

  @Test
  void judgesOwnNodeWhereItsAuthorAimedIt() {
    syncAcme();
    office.commit(merge(BOLT, ACME));
    rep.recorder.recordCredentials(
        Credentials.newBuilder().setAuthor("rep").addWritePaths("/east").build());
    Scenario.Upload order = rep.send(insert(BOLT, "")).addRedirect(0, BOLT, ACME).commit();
    rep.commit(set(order.getNodeId(0), "status", "open"));
    scenario.assertPasses();
  }

  @Test
  void reportsDownloadOfNodeThatMovedOutOfGrants() {
    office.commit(move(ACME, EAST));
    rep.recorder.recordDownload(
        scenario.getLastTimestamp(), Changes.newBuilder().addAllNodes(createAcmeReplica()).build());
    scenario.assertViolates(Promise.ACCESS_CONTROL, "/east/acme");
  }

  @Test
  void limitsWithdrawnGrantToNewWorkAndOwnPendingNodes() {
    syncAcme();
    rep.recorder.recordCredentials(Credentials.newBuilder().setAuthor("rep").build());
    ByteString order = rep.commit(insert(ACME_ORDERS, ""), add(ACME, "stock", -1)).getNodeId(0);
    rep.commit(set(order, "status", "open"));
    rep.send(delete(ACME_NOTE)).reject(ErrorCode.NOT_AUTHORIZED);
    scenario.assertPasses();

    rep.commit(set(ACME, "phone", "2"));
    scenario.assertViolates(Promise.ACCESS_CONTROL, "NOT_AUTHORIZED");
  }

  @Test
  void ownPendingDestinationGivesNoGrantOnTheMovedNode() {
    syncAcme();
    rep.recorder.recordCredentials(Credentials.newBuilder().setAuthor("rep").build());
    ByteString order = rep.commit(insert(ACME_ORDERS, "")).getNodeId(0);
    rep.commit(move(ACME_NOTE, order));
    scenario.assertViolates(Promise.ACCESS_CONTROL, "NOT_AUTHORIZED");
  }

  @Test
  void copyOfOwnMergeGivesNoGrantOnTheCopiedFields() {
    office.commit(set(ACME_ORDERS, "count", 3));
    rep.sync(
        ACME_ALONE,
        scenario.getLastTimestamp(),
        createAcmeReplica(createField("phone", "1"), createField("stock", 10)));
    rep.advanceBase();
    ByteString survivor = rep.commit(insert(WEST, "survivor")).getNodeId(0);
    rep.commit(Operations.mergeWithChildren(ACME, survivor));
    rep.recorder.recordCredentials(Credentials.newBuilder().setAuthor("rep").build());
    scenario.assertPasses();

    rep.commit(set(Scenario.getEnsuredId(survivor, "orders"), "count", 0));
    scenario.assertViolates(Promise.ACCESS_CONTROL, "NOT_AUTHORIZED");
  }

  @Test
  void reportsCommitUnderGrantThatWasWithdrawnBeforeBase() {
    syncAcme();
    rep.recorder.recordCredentials(
        Credentials.newBuilder().setAuthor("rep").addReadPaths("/west").build());
    syncAcme();
    office.commit(add(BOLT, "stock", 1));
    rep.sync(
        ACME_ALONE,
        scenario.getLastTimestamp(),
        createAcmeReplica(createField("phone", "1"), createField("stock", 10)));
    rep.advanceBase();
    rep.commit(insert(ACME_ORDERS, ""));
    scenario.assertViolates(Promise.ACCESS_CONTROL, "NOT_AUTHORIZED");
  }

  @Test
  void reportsResolveOfOtherSubjectsTransaction() {
    Scenario.Upload refused = scenario.refuseAfter(scenario.addDevice("manager"), office);
    rep.send(resolve(refused.transaction.getId())).reject(ErrorCode.NOT_FOUND);
    scenario.assertPasses();

    rep.commit(resolve(refused.transaction.getId()));
    scenario.assertViolates(Promise.SERIALIZABLE, "NOT_FOUND");
  }

  /** Has the server record the rep's grants. */
  private void syncAcme() {
    rep.sync(
        ACME_ALONE,
        SETUP_TIMESTAMP,
        createAcmeReplica(createField("phone", "1"), createField("stock", 10)));
  }
}
