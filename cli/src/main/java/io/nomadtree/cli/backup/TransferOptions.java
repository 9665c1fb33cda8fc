package io.nomadtree.cli.backup;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that backup and restore share. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class TransferOptions {
  private static final int MAX_PARALLELISM = 256;
  private static final int MIN_DEFAULT_PARALLELISM = 8;
  private static final int FILES_PER_NODE = 4;
  private static final long HEAP_BYTES_PER_FILE = 32 << 20;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description =
          "The number of pages transferred at a time (default: 4 for each node, at least 8).")
  private @Nullable Integer parallelism;

  /** {@code nodeCount} is the number of the cluster's nodes that the command knows. */
  int getParallelism(int nodeCount) {
    if (parallelism == null) {
      long heapLimit = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FILE;
      long count = Math.min((long) FILES_PER_NODE * nodeCount, heapLimit);
      return Math.clamp(count, MIN_DEFAULT_PARALLELISM, MAX_PARALLELISM);
    }
    if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
      throw new ParameterException(
          spec.commandLine(),
          "--parallelism=" + parallelism + " must be from 1 to " + MAX_PARALLELISM);
    }
    return parallelism;
  }
}
