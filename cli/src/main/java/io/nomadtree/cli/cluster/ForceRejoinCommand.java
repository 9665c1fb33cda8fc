package io.nomadtree.cli.cluster;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.cluster.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "force-rejoin",
    description = {
      "Let a shard's replicas stop waiting for nodes that will never return.",
      "Commits that only those nodes hold are lost, although they were acknowledged."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ForceRejoinCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--shard",
      required = true,
      paramLabel = "ID",
      description = "The shard, or 0 for the metadata group.")
  private int shardId;

  @Option(names = "--accept-data-loss", description = "Confirm the possible loss. Required.")
  private boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException {
    if (!acceptsDataLoss) {
      throw new ParameterException(
          spec.commandLine(),
          "force-rejoin can lose acknowledged commits; confirm with --accept-data-loss");
    }
    AdminClient client = new AdminClient(connection.resolve());
    ClusterStatus status = client.getStatusAfterLeaderChanges().checkHasAnswer();
    checkShardWithoutLeader(status);
    boolean hasChanged = false;
    for (ClusterStatus.Node node : status.nodes()) {
      if (node.id() != null && client.forceRejoin(node.url(), shardId)) {
        spec.commandLine().getOut().printf("Node %d now votes in shard %d.%n", node.id(), shardId);
        hasChanged = true;
      }
    }
    if (!hasChanged) {
      throw new IOException("no reachable replica of shard " + shardId + " waits to rejoin");
    }
    return ExitCode.OK;
  }

  private void checkShardWithoutLeader(ClusterStatus status) throws IOException {
    List<ClusterStatus.Shard> shards = status.shards();
    if (shardId < 0 || shardId > shards.size()) {
      throw new IOException("--shard=" + shardId + " must be from 0 to " + shards.size());
    }
    if (status.findLeader(shardId).isPresent()) {
      throw new IOException("shard " + shardId + " has a leader, and needs no override");
    }
  }
}
