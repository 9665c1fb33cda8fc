package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shard 2 is down, and has only an ancestor of the nodes of a move. */
class OutageAfterRejoinScriptTest extends ForcedRejoinTestBase {
  @Test
  void movesWithoutShardOfAncestor() {
    assertMoveCommitsDuringOutage();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void movesWithoutShardOfAncestorAfterForcedRejoin() {
    loseMajorityAndOverride();
    fleet.drainAll();

    assertMoveCommitsDuringOutage();
  }

  private void assertMoveCommitsDuringOutage() {
    NodeId territory = insertNamed(office, 3, insertNamed(2, "territories"), "north");
    NodeId account = insertNamed(office, 3, territory, "account");
    NodeId order = insertNamed(office, 3, territory, "order");
    SimulatedDevice seller = addSeller(3);
    seller.setPrincipal(
        new Principal(
            seller.getPrincipal().subject(),
            false,
            List.of(),
            List.of("/territories/north"),
            List.of()));
    sync(seller);
    TransactionId id = seller.getDevice().transact(tx -> tx.move(order, account)).id();

    cluster.setRaftFilter((_, message) -> message.getGroupId() != 2);
    seller.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runFor(30_000);
    cluster.setRaftFilter((_, _) -> true);

    assertThat(seller.getDevice().findVerdict(id))
        .isNotNull()
        .returns(VerdictStatus.COMMITTED, Verdict::getStatus);
  }
}
