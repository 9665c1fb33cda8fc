package io.nomadtree.cli.cluster;

import io.nomadtree.cli.backup.PromoteCommand;
import io.nomadtree.cli.backup.SalvageCommand;
import io.nomadtree.cli.backup.StandbyCommand;
import io.nomadtree.cli.office.TrafficCommand;
import picocli.CommandLine.Command;

/** The group of {@code nomadtree cluster} commands. */
@Command(
    name = "cluster",
    description = "Create, start, inspect, resize and stop a cluster.",
    subcommands = {
      StartCommand.class,
      StatusCommand.class,
      TrafficCommand.class,
      StopCommand.class,
      InitCommand.class,
      FoundCommand.class,
      AddNodeCommand.class,
      DrainCommand.class,
      SplitCommand.class,
      ConfigureCommand.class,
      UpgradeCommand.class,
      SetArchiveCommand.class,
      SalvageCommand.class,
      StandbyCommand.class,
      PromoteCommand.class,
    })
public final class ClusterCommand {}
