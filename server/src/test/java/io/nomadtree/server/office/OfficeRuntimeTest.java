package io.nomadtree.server.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class OfficeRuntimeTest {
  @Test
  void givesARequestOneThreadWhileSyncsWait() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    assumeThat(coreCount).isGreaterThanOrEqualTo(4);
    AtomicBoolean hasSyncBacklog = new AtomicBoolean();
    OfficeRuntime runtime = OfficeRuntime.createSystem(hasSyncBacklog::get);
    assertThat(runtime.maxThreadCount().getAsInt()).isEqualTo(coreCount / 2);

    hasSyncBacklog.set(true);

    assertThat(runtime.maxThreadCount().getAsInt()).isOne();
  }
}
