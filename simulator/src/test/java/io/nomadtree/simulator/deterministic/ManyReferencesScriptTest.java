package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.FactSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A delete or merge reads only the references that decide it. */
class ManyReferencesScriptTest extends ScriptedTestBase {
  private static final int REFERENCE_COUNT = 2500;

  private final List<NodeId> targets = new ArrayList<>();
  private NodeId terms;
  private NodeId orders;

  /** The facts of the terms travel between two nodes. */
  @BeforeEach
  void insertTerms() {
    terms = insertOnShard(2, east);
    orders = insertOnShard(3, west);
    commit(
        office,
        tx ->
            List.of("payment", "tax")
                .forEach(name -> targets.add(tx.insert(terms, name, Map.of()))));
    rep = addDeviceOnShard(1);
    rep.getDevice().subscribe("/east");
    sync(rep);
  }

  @Test
  void readsNoSeenReferenceForTheHashOfADelete() {
    insertOrders();
    sync(rep);
    queue(tx -> tx.set(terms, "state", "withdrawn"));
    commit(office, tx -> tx.set(targets.getFirst(), "days", 30));
    commit(office, tx -> tx.set(targets.getFirst(), "days", null));
    TransactionId delete = queue(tx -> tx.delete(terms));

    assertThat(countSentReferences(() -> assertCommitted(delete))).isZero();
    assertThat(getVerdict(delete).getUnobservedIndexesList()).isEmpty();
  }

  @Test
  void readsOnlyTheNewestReferencesForARefusal() {
    TransactionId insert = insertOrders();
    TransactionId delete = queue(tx -> tx.delete(terms));

    assertThat(countSentReferences(() -> assertRefused(delete, GuardFailure.UNSEEN_CHANGE, insert)))
        .isLessThan(REFERENCE_COUNT);
  }

  @Test
  void refusesADeleteForAReferenceBehindManyEndedOnes() {
    TransactionId reference = insertReferenceBehindEndedOnes();

    assertRefused(queue(tx -> tx.delete(terms)), GuardFailure.UNSEEN_CHANGE, reference);
  }

  @Test
  void refusesAMergeForAReferenceBehindManyEndedOnes() {
    NodeId payment = targets.getFirst();
    TransactionId reference = insertReferenceBehindEndedOnes();

    assertRefused(
        queue(tx -> tx.mergeWithChildren(payment, bolt)), GuardFailure.UNSEEN_CHANGE, reference);
  }

  @Test
  void commitsADeleteAfterManyEndedReferences() {
    insertOrders();
    commit(office, tx -> tx.delete(orders));

    assertCommitted(queue(tx -> tx.delete(terms)));
  }

  private TransactionId insertReferenceBehindEndedOnes() {
    TransactionId reference =
        commit(office, tx -> tx.set(acme, "terms", NodeReference.live(targets.getFirst())));
    insertOrders();
    commit(office, tx -> tx.delete(orders));
    return reference;
  }

  private TransactionId insertOrders() {
    Map<String, NodeReference> fields =
        Map.of(
            "payment", NodeReference.live(targets.getFirst()),
            "tax", NodeReference.live(targets.getLast()));
    return commit(
        office,
        tx -> {
          for (int index = 0; index < REFERENCE_COUNT; index++) {
            tx.insert(orders, "", fields);
          }
        });
  }

  private int countSentReferences(Runnable action) {
    List<FactSet> answers =
        cluster.getTraffic().record(action).stream()
            .map(message -> message.rpc().getResponse().getPrepare().getFacts())
            .filter(facts -> facts.getSubtreesCount() > 0)
            .toList();
    assertThat(answers).isNotEmpty();
    return answers.stream()
        .flatMap(facts -> facts.getSubtreesList().stream())
        .mapToInt(subtree -> subtree.getReferencesCount())
        .sum();
  }
}
