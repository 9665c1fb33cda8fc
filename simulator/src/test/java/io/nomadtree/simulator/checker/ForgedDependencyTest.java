package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.NODE_ENDED;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.TERMS;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forged parts of a verdict on which its retry depends. */
class ForgedDependencyTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @ParameterizedTest
  @ValueSource(strings = {"correct", "missing", "committed", "dependsOn", "otherStore", "claim"})
  void verdictListsEachFailedCreator(String variant) {
    Upload rival = office.commit(delete(TERMS));
    Upload foreign = refuseOrder(scenario.addDevice("other"), "4710", rival);
    Upload committed = rep.commit(insert(BOLT, "4711"));
    Upload first = refuseOrder(rep, "4712", rival);
    Upload second = refuseOrder(rep, "4713", rival);
    Upload refund = rep.send(insert(first.getNodeId(1), "a"), insert(second.getNodeId(1), "a"));
    List<Upload> dependencies =
        switch (variant) {
          case "missing" -> List.of();
          case "committed" -> List.of(second, committed);
          case "dependsOn" -> List.of(second, first);
          case "otherStore" -> List.of(second, foreign);
          default -> List.of(second);
        };
    dependencies.forEach(upload -> refund.verdict.addOtherDependencies(upload.transaction.getId()));
    if (variant.equals("claim")) {
      refund.markViewLost();
    }

    refund.failWith(NODE_MISSING, first);

    scenario.assertJudged(variant.equals("correct"));
  }

  @ParameterizedTest
  @EnumSource(names = {"BASE_LOST", "FAILED_BEFORE_RESTORE", "AMENDMENT_REFUSED", "HISTORY_PRUNED"})
  void errorCodeExcusesNoClaimWithoutARestore(ErrorCode code) {
    Upload order = rep.send(insert(ACME, "4711"));
    order.markViewLost();

    order.reject(code);

    scenario.assertJudged(false);
  }

  private static Upload refuseOrder(Scenario.Device author, String name, Upload rival) {
    return author
        .send(insert(TERMS, name), insert(ACME, name))
        .refuse(NODE_ENDED, rival.getOperation(0));
  }
}
