package io.nomadtree.integration.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoCommandTest {
  @Test
  @Timeout(300)
  void narratesEachStepAndPassesTheCheck() {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);

    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute("demo");

    assertThat(exitCode).as(output::toString).isZero();
    assertThat(output.toString())
        .containsSubsequence(
            "kill -9 on node",
            "refused (VALUE_CHANGED) by the set of rep-0",
            "The retry commits",
            "before the storm: 0 orders, balance 0",
            "Now: 200 orders",
            "PASSED: 0 violations");
  }
}
