package io.nomadtree.cli;

import com.fasterxml.jackson.databind.JsonNode;
import picocli.CommandLine.Model.CommandSpec;

/** Tells the user that a change has taken effect, but that a restore would lose it. */
public final class ArchiveWarning {
  private ArchiveWarning() {}

  /** Prints the warning if {@code reply} has {@code "archived": false}. */
  public static void printIfUnarchived(CommandSpec spec, JsonNode reply) {
    if (!reply.path("archived").asBoolean(true)) {
      printWarning(spec);
    }
  }

  public static void printWarning(CommandSpec spec) {
    spec.commandLine()
        .getErr()
        .println(
            "warning: the archive does not hold this change yet; see 'nomadtree cluster status'");
  }
}
