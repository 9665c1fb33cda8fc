package io.nomadtree.cli.backup;

import io.nomadtree.cli.ClusterKeyOptions;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.cluster.ClusterStatus;
import io.nomadtree.server.proto.ReplicaSummary;
import io.nomadtree.server.recovery.Salvage;
import io.nomadtree.server.recovery.SalvagePlan;
import io.nomadtree.server.runtime.NativeLibraries;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree cluster salvage}. */
@Command(
    name = "salvage",
    description = {
      "Halt a cluster that has lost a shard's majority for good, and write what has survived as a"
          + " backup.",
      "Without --accept-data-loss, it only prints what would be lost."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class SalvageCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private ClusterKeyOptions keyOptions;
  @Mixin private TransferOptions transfer;

  @Parameters(paramLabel = "DIR", description = "The directory to write. It must be new or empty.")
  private Path outputDirectory;

  @Option(
      names = "--base",
      paramLabel = "DIR",
      description = "An earlier backup, for the case that the surviving replicas do not suffice.")
  private @Nullable Path baseDirectory;

  @Option(
      names = "--replicas-only",
      description =
          "Salvage although the archive or the last backup can have more than the replicas.")
  private boolean usesOnlyReplicas;

  @Option(
      names = "--accept-data-loss",
      description = "Halt the nodes for good, and give up the commits that only missing ones have.")
  private boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NativeLibraries.loadZstd();
    AdminClient client = new AdminClient(connection.resolve());
    ClusterKey key = keyOptions.readKey(connection);
    Map<Integer, String> urlsByNodeId = listRunningNodes(client);
    Salvage salvage =
        new Salvage(
            (nodeId, request) ->
                client.runSalvageStep(
                    Objects.requireNonNull(urlsByNodeId.get(nodeId)), key, request),
            List.copyOf(urlsByNodeId.keySet()));
    SalvagePlan preview = salvage.previewPlan();
    Manifest previewBase = selectBase(preview);
    if (!acceptsDataLoss) {
      printPlan(preview, previewBase);
      throw new IOException(
          "nothing has changed; to halt the cluster for good, confirm with --accept-data-loss");
    }
    try (BackupDirectory directory = new BackupDirectory(outputDirectory);
        TaskGroup tasks = new TaskGroup(transfer.getParallelism(urlsByNodeId.size()))) {
      SalvagePlan plan = salvage.haltNodes();
      Manifest base = selectBase(plan);
      printPlan(plan, base);
      SalvageWriter writer = new SalvageWriter(salvage, plan, directory, tasks);
      Manifest manifest =
          base == null
              ? writer.writeSnapshot()
              : writer.writeOnBase(base, Objects.requireNonNull(baseDirectory));
      spec.commandLine()
          .getOut()
          .printf(
              "Salvaged %s, to %s. Stop all nodes, and restore it into a new cluster.%n",
              manifest.formatSummary(), outputDirectory);
    }
    return ExitCode.OK;
  }

  /** Throws unless the cluster needs a salvage. */
  private Map<Integer, String> listRunningNodes(AdminClient client) throws IOException {
    ClusterStatus status = client.getStatusAfterLeaderChanges().checkHasAnswer();
    if (status.listGroups().stream().allMatch(shard -> shard.leaderNodeId() != null)) {
      throw new IOException("every shard has a leader, so 'nomadtree backup' works");
    }
    if (status.archive().location() != null && !usesOnlyReplicas) {
      throw new IOException(
          "the archive %s can have commits that no surviving replica has, so restore from it; if it is lost or behind, pass --replicas-only"
              .formatted(status.archive().location()));
    }
    Map<Integer, String> urlsByNodeId = new TreeMap<>();
    for (ClusterStatus.Node node : status.nodes()) {
      if (node.id() != null) {
        urlsByNodeId.put(node.id(), node.url());
      } else {
        spec.commandLine().getOut().printf("Without %s: %s%n", node.url(), node.error());
      }
    }
    return urlsByNodeId;
  }

  /** Returns null if the replicas give a later cut than the backup of {@code --base}. */
  private @Nullable Manifest selectBase(SalvagePlan plan) throws IOException {
    if (plan.isRestoring()) {
      throw new IOException("the cluster has not finished its restore; repeat that in a new one");
    }
    Manifest base = baseDirectory == null ? null : Manifest.read(baseDirectory);
    if (base == null) {
      if (!plan.hasSnapshot()) {
        throw new IOException(
            "some keys have no surviving replica that reaches into the retained history; give the last backup with --base");
      }
      if (plan.getLastBackup() > plan.getCut() && !usesOnlyReplicas) {
        throw new IOException(
            "the backup of %s has more than the replicas of some keys, so give it with --base; if it is lost, pass --replicas-only"
                .formatted(plan.toInstant(plan.getLastBackup())));
      }
      return null;
    }
    long timestamp = Timestamps.parse(base.timestamp());
    if (timestamp > plan.getEpochs().getSharedThrough(base.epoch())) {
      throw new IOException("backup " + baseDirectory + " is not of this cluster's history");
    }
    return plan.hasSnapshot() && plan.getCut() >= timestamp ? null : base;
  }

  private void printPlan(SalvagePlan plan, @Nullable Manifest base) {
    PrintWriter output = spec.commandLine().getOut();
    long cut = base == null ? plan.getCut() : Timestamps.parse(base.timestamp());
    output.printf(
        "The cut is timestamp %s (%s)%s.%n",
        Timestamps.format(cut), plan.toInstant(cut), base == null ? "" : ", that of the base");
    for (SalvagePlan.Source source : plan.sources()) {
      ReplicaSummary replica = source.replica();
      if (!source.hasMajority()) {
        Instant complete =
            plan.toInstant(replica == null ? cut : Math.max(cut, replica.getCompleteThrough()));
        output.printf(
            "Keys %016x to %016x can have lost commits after %s; %s.%n",
            source.range().firstKey(),
            source.range().lastKey(),
            complete,
            replica == null
                ? "no replica has survived"
                : "node %d has the best replica, of shard %d"
                    .formatted(replica.getNodeId(), replica.getShardId()));
      }
    }
  }
}
