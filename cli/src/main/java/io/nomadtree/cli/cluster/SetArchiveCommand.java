package io.nomadtree.cli.cluster;

import io.nomadtree.server.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "set-archive",
    description = "Turn the archive on or off, or move it, in the configuration of every node.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class SetArchiveCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory from 'cluster init' or 'cluster start'.")
  private Path directory;

  @ArgGroup(exclusive = false, multiplicity = "1")
  private ArchiveOptions archive;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    ClusterDirectory.open(directory)
        .setArchive(archive.getStoreLocation())
        .forEach(file -> output.printf("Changed %s%n", file));
    output.println(
        "Restart the nodes one at a time. First copy the changed files, with archive.key and any"
            + " s3-credentials.json beside them, to the nodes on other machines.");
    output.println(
        "Attachments stay in the former location. After the restarts, run 'nomadtree attachments"
            + " copy FORMER_LOCATION'.");
    return ExitCode.OK;
  }
}
