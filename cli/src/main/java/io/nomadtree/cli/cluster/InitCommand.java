package io.nomadtree.cli.cluster;

import io.nomadtree.server.auth.OidcConfiguration;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.NodeTuning;
import io.nomadtree.server.node.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = "Create the keys, certificates and configuration for several machines.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class InitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Receives one subdirectory for each node, and the administrator's files.")
  private Path directory;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The name or IP address of each node, as devices and peers reach it.")
  private List<String> hosts;

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "ZONE",
      description = "The zone of each host. A shard's replicas spread over the zones.")
  private List<String> zones = new ArrayList<>();

  @Mixin private LayoutOptions layoutOptions;

  @ArgGroup(exclusive = false, multiplicity = "1")
  private ArchiveOptions archive;

  @ArgGroup(exclusive = false)
  private @Nullable OidcOptions oidc;

  static final class OidcOptions {
    @Option(
        names = "--oidc-jwks-url",
        required = true,
        paramLabel = "URL",
        description = "Also accept tokens that a key from this URL has signed.")
    URI jwksUrl;

    @Option(
        names = "--oidc-issuer",
        required = true,
        paramLabel = "ISSUER",
        description = "The issuer of those tokens.")
    String issuer;

    @Option(
        names = "--oidc-audience",
        required = true,
        paramLabel = "AUDIENCE",
        description = "The audience that those tokens must name.")
    String audience;
  }

  @Override
  public Integer call() throws IOException {
    ClusterLayout layout =
        Ports.createLayout(
            hosts.stream().map(String::strip).toList(),
            layoutOptions.basePort,
            layoutOptions.shardCount,
            layoutOptions.replicaCount);
    ClusterDirectory created =
        ClusterDirectory.create(
            directory,
            zones.isEmpty() ? layout : layout.withZones(zones.stream().map(String::strip).toList()),
            true,
            oidc == null ? null : new OidcConfiguration(oidc.jwksUrl, oidc.issuer, oidc.audience),
            NodeTuning.ofRetention(layoutOptions.retention),
            layoutOptions.getOrigin().withArchive(archive.getStoreLocation()));
    PrintWriter output = spec.commandLine().getOut();
    layout.nodes().forEach(member -> printDeployment(output, created, member));
    output.printf(
        "Once all nodes run, run once: nomadtree cluster found --cluster %s%n", directory);
    output.printf("Keep %s private: its keys give full access to the cluster.%n", directory);
    return ExitCode.OK;
  }

  static void printDeployment(
      PrintWriter output, ClusterDirectory cluster, ClusterLayout.Member member) {
    output.printf(
        "Copy %s to %s, and run there: nomadtree server --config %s%n",
        cluster.getNodeDirectory(member.id()),
        member.host(),
        cluster.path().relativize(cluster.getConfigurationFile(member.id())));
  }
}
