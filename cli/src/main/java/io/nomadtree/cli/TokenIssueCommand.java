package io.nomadtree.cli;

import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.auth.TokenIssuer;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.metrics.NodeMetrics;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "issue",
    description = "Sign a token with the cluster's key. A grant covers the subtree at its path.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class TokenIssueCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @ArgGroup(multiplicity = "1")
  private KeySource keySource;

  @Option(
      names = "--subject",
      required = true,
      paramLabel = "NAME",
      description = "The device or user, which is recorded as the author of its transactions.")
  private String subject;

  @Option(names = "--read", paramLabel = "PATH", description = "Allow reading. Repeatable.")
  private List<String> readPaths = new ArrayList<>();

  @Option(
      names = "--write",
      paramLabel = "PATH",
      description = "Allow reading and every operation. Repeatable.")
  private List<String> writePaths = new ArrayList<>();

  @Option(
      names = "--add",
      paramLabel = "PATH",
      description = "Allow reading and the add operation. Repeatable.")
  private List<String> addPaths = new ArrayList<>();

  @Option(names = "--admin", description = "Allow everything, including administrative requests.")
  private boolean isAdministrator;

  @Option(
      names = "--support",
      description = "Allow reading everything, and listing transactions and devices.")
  private boolean isSupport;

  @Option(
      names = "--role",
      paramLabel = "NAME",
      description = "A role that rules can name. Repeatable.")
  private List<String> roles = new ArrayList<>();

  @Option(
      names = "--lifetime",
      paramLabel = "DURATION",
      defaultValue = "30d",
      converter = DurationConverter.class,
      description = "A number with the unit s, m, h or d (default: ${DEFAULT-VALUE}).")
  private Duration lifetime;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Write the token to this file, with mode 0600, instead of printing it.")
  private @Nullable Path outputFile;

  static final class KeySource {
    @Option(
        names = {"--cluster", "--data-dir"},
        paramLabel = "DIR",
        description = "The cluster's directory.")
    @Nullable Path clusterDirectory;

    @Option(names = "--key-file", paramLabel = "FILE", description = "The file cluster.key.")
    Path keyFile;

    ClusterKey readKey() throws IOException {
      return ClusterKey.read(
          clusterDirectory != null
              ? ClusterDirectory.open(clusterDirectory).getKeyFile()
              : keyFile);
    }
  }

  @Override
  public Integer call() throws IOException {
    if (!isAdministrator
        && !isSupport
        && !subject.equals(NodeMetrics.SUBJECT)
        && readPaths.isEmpty()
        && writePaths.isEmpty()
        && addPaths.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), "give at least one of --read, --write, --add, --support and --admin");
    }
    Principal principal =
        new Principal(subject, isAdministrator, isSupport, readPaths, writePaths, addPaths, roles);
    String token = new TokenIssuer(keySource.readKey()).issueToken(principal, lifetime);
    if (outputFile == null) {
      spec.commandLine().getOut().println(token);
    } else {
      DurableFiles.writeSecretFile(outputFile, token + "\n");
    }
    return ExitCode.OK;
  }
}
