package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.BOLT;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An own addition to an ensured node that the view lacks excuses no loss of another addition. */
class UndisplayedAdditionTest {
  private static final ByteString POINTS = Scenario.getEnsuredId(BOLT, "points");

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @BeforeEach
  void commitAdditions() {
    office.commit(ensure(BOLT, "points"), add(POINTS, "count", 7));
    scenario.refuseAfter(office, rep, ensure(BOLT, "points"));
    rep.commit(add(POINTS, "count", 3));
    scenario.assertPasses();
  }

  @Test
  void rejectsASetOfTheSum() {
    rep.commit(ensure(BOLT, "points"), set(POINTS, "count", 2));
    scenario.assertLoses("count");
  }

  @Test
  void rejectsADeleteOfTheSum() {
    rep.commit(delete(POINTS));
    scenario.assertLoses("count");
  }
}
