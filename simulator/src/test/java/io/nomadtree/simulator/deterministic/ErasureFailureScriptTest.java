package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.StoredErasure;
import org.junit.jupiter.api.Test;

/** Erasures whose steps fail. */
class ErasureFailureScriptTest extends ErasureTestBase {
  @Test
  void rewritesOthersWhileTheLateRemovalOfOneFails() {
    ErasureDocument.Builder document = operator.removeValues(bolt, "phone").toBuilder();
    // It is the first in each pass, and its author has no grants.
    document.getErasureBuilder().setId(1).clearGrants();
    sync(office);
    commit(office, tx -> tx.set(bolt, "phone", "late-phone"));
    StoredErasure failing = operator.register(document.build());

    StoredErasure other = operator.awaitRewrite(operator.erase(customer, "phone"));

    assertThat(operator.readReport(failing).getError()).contains("no write grant");
    assertThat(operator.readReport(other).getError()).isEmpty();
  }
}
