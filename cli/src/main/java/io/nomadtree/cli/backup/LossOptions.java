package io.nomadtree.cli.backup;

import io.nomadtree.server.restore.RestorePlan;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Whether a restore or a promotion goes on although its source lacks something. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class LossOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--accept-loss",
      description =
          "Go on without what the source lacks beside the tree at the cut, and list that.")
  private boolean acceptsLoss;

  boolean acceptsLoss() {
    return acceptsLoss;
  }

  /** Throws unless {@code losses} is empty or accepted. */
  void checkLosses(List<String> losses) throws IOException {
    if (!losses.isEmpty() && !acceptsLoss) {
      throw new IOException(
          RestorePlan.formatLosses(losses) + "; --accept-loss goes on without that");
    }
  }

  void printLosses(List<String> losses) {
    losses.forEach(loss -> spec.commandLine().getOut().println("Lost: " + loss + "."));
  }
}
