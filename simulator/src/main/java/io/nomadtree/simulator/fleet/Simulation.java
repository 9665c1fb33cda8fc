package io.nomadtree.simulator.fleet;

import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.HistoryFile;
import io.nomadtree.simulator.checker.PartitionedChecker;
import io.nomadtree.simulator.device.Auditor;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.report.Report;
import io.nomadtree.simulator.report.StormAnalysis;
import io.nomadtree.simulator.report.StormResult;
import io.nomadtree.simulator.report.SyncLog;
import io.nomadtree.simulator.wholesale.OfficeCounts;
import io.nomadtree.simulator.wholesale.OfficeRound;
import io.nomadtree.simulator.wholesale.PriceOffice;
import io.nomadtree.simulator.wholesale.Templates;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.wholesale.TreeLoader;
import io.nomadtree.simulator.workload.BackOfficeSettings;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator of one run: it loads the tree, replays the history while devices go offline, runs
 * the storm, reads the result back and checks everything that was recorded.
 */
public final class Simulation {
  private final Workload workload;
  private final SimulationOptions options;
  private final Workspace workspace;
  private final Progress progress;

  private Simulation(
      Workload workload, SimulationOptions options, Workspace workspace, Progress progress) {
    this.workload = workload;
    this.options = options;
    this.workspace = workspace;
    this.progress = progress;
  }

  /** Runs {@code workload}. The processes that it starts end before it returns or throws. */
  public static Report run(Workload workload, SimulationOptions options, PrintWriter progressOutput)
      throws IOException, InterruptedException {
    try (Workspace workspace = Workspace.create(options.workDirectory())) {
      return new Simulation(workload, options, workspace, new Progress(progressOutput)).runPhases();
    }
  }

  private Report runPhases() throws IOException, InterruptedException {
    Testbed testbed = openTestbed();
    Fleet fleet = startFleet();
    Path historyFile = workspace.resolve("coordinator.history");
    HistoryFile history =
        workspace.register(
            DeviceProcess.createHistory(historyFile, options.getClockUncertaintyMillis()));
    DeviceFactory devices = testbed.createDeviceFactory(history);

    progress.startPhase("load", workload.tree().getAccountCount() + " accounts");
    Templates templates = new Templates(devices, new TreeLayout(workload.tree()), "template");
    new TreeLoader(workload, devices).loadSharedNodes(templates);
    fleet.loadRegions(testbed, options.getClockUncertaintyMillis());
    testbed.installRules(devices);

    runHook("afterLoad", options.hooks().afterLoad());

    OfficeCounts officeCounts = new OfficeCounts();
    try (PriceOffice office = new PriceOffice(workload, devices, templates, officeCounts);
        Auditor auditor = devices.openAuditor("auditor")) {
      replayHistory(fleet, office);
      runEarlierMornings(fleet, office);
      progress.startPhase("offlineWork", "filling " + workload.fleet().deviceCount() + " outboxes");
      fleet.workOffline(true);

      runHook("beforeStorm", options.hooks().beforeStorm());
      options.observer().prepareDevices(devices);
      progress.startPhase("storm", workload.storm().seconds() + " s of arrivals");
      Storm storm = new Storm(testbed, devices, progress, options.observer());
      StormResult result = storm.run(fleet, office);
      options.observer().onOutcomes(result.outcomes());
      if (options.syncLogFile() != null) {
        SyncLog.write(options.syncLogFile(), workload, storm.getStartTime(), result.outcomes());
      }
      runHook("afterStorm", options.hooks().afterStorm());
      StormAnalysis analysis = new StormAnalysis(workload, result);

      progress.startPhase("audit", "reading snapshots and the inbox");
      long lowestStock = fleet.auditRegions(office.getWatermarks(), officeCounts);
      FinalAudit sharedAudit = new FinalAudit(workload, List.of(auditor), office.getWatermarks());
      sharedAudit.auditSharedNodes();
      Report.Audit audit =
          new Report.Audit(
              lowestStock,
              analysis.getFailedOrders().size(),
              sharedAudit.countOrdersInInbox(analysis.getFailedOrders()),
              sharedAudit.hasExpectedRegions());
      int roundCountBeforeStorm =
          workload.backOffice().historyStepCount() + workload.storm().morningCount();
      int firstMissedRound = workload.storm().morningCount() > 1 ? roundCountBeforeStorm - 1 : 0;
      LongToIntFunction getShardId = testbed.cluster().getShardMap()::getShardId;
      Report.Traffic traffic =
          analysis.measureTraffic(
              getShardId,
              step ->
                  office.getRepricedShare(Math.max(step, firstMissedRound), roundCountBeforeStorm));

      progress.startPhase("check", "replaying the history on the model");
      List<Path> historyFiles = new ArrayList<>(fleet.fetchHistories(workspace));
      historyFiles.add(historyFile);
      CheckResult check =
          PartitionedChecker.checkFiles(
              historyFiles, workspace.resolve("exchange"), progress::print);
      return analysis.createReport(
          check,
          audit,
          traffic,
          analysis.measureCommitGapMillis(getShardId),
          officeCounts.toMap(),
          progress.getSecondsByPhase());
    }
  }

  private void runHook(String phase, @Nullable String command)
      throws IOException, InterruptedException {
    if (command == null) {
      return;
    }
    progress.startPhase(phase, "running " + command);
    Process process = new ProcessBuilder("sh", "-c", command).inheritIO().start();
    workspace.register(process::destroy);
    int exitCode = process.waitFor();
    if (exitCode != 0) {
      throw new IOException("the command \"" + command + "\" exited with " + exitCode);
    }
  }

  private Testbed openTestbed() throws IOException {
    Path clusterDirectory = options.clusterDirectory();
    if (clusterDirectory != null) {
      return Testbed.open(workload, clusterDirectory);
    }
    progress.print(
        "%d nodes with %d shards"
            .formatted(workload.cluster().nodeCount(), workload.cluster().shardCount()));
    return Testbed.start(workload, workspace);
  }

  private Fleet startFleet() throws IOException, InterruptedException {
    DeviceProcessLauncher launcher = new DeviceProcessLauncher(workload, workspace, progress);
    SimulationOptions.RemoteDevices remote = options.remoteDevices();
    return new Fleet(
        remote == null ? launcher.startLocalProcesses() : launcher.awaitRemoteProcesses(remote));
  }

  private void runEarlierMornings(Fleet fleet, PriceOffice office) throws InterruptedException {
    for (int morning = 1; morning < workload.storm().morningCount(); morning++) {
      progress.startPhase("earlierMornings", "the fleet works and syncs for morning " + morning);
      fleet.workOffline(false);
      fleet.syncAll();
      String period = "overnight-" + (morning + 1);
      runRound(fleet, office, new OfficeRound(period, workload.backOffice().overnight(), 0, 1));
    }
  }

  private void replayHistory(Fleet fleet, PriceOffice office) throws InterruptedException {
    BackOfficeSettings settings = workload.backOffice();
    List<OfficeRound> rounds = OfficeRound.listHistoryRounds(workload);
    for (int step = 0; step < rounds.size(); step++) {
      String hour = "hour " + settings.historyHours() * step / settings.historyStepCount();
      progress.startPhase("lastSyncs", "devices go offline at " + hour);
      fleet.goOffline(step);
      progress.startPhase("history", "the back office works from " + hour);
      runRound(fleet, office, rounds.get(step));
    }
  }

  private static void runRound(Fleet fleet, PriceOffice office, OfficeRound round)
      throws InterruptedException {
    Parallel.runAll(List.of(() -> office.runRound(round), () -> fleet.runRound(round)));
  }
}
