package io.nomadtree.integration.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of one command that ran in the test's process. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  public static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Returns the standard output. */
  public String assertSuccess() {
    assertThat(errorOutput).isEmpty();
    assertThat(exitCode).isZero();
    return output;
  }

  /** Returns the standard output. */
  public String assertFailure(int expectedExitCode, String expectedMessage) {
    assertThat(errorOutput).startsWith("nomadtree: ").contains(expectedMessage).hasLineCount(1);
    assertThat(exitCode).isEqualTo(expectedExitCode);
    return output;
  }
}
