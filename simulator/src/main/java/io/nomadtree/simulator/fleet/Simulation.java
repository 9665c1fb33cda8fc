package io.nomadtree.simulator.fleet;

import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.HistoryFile;
import io.nomadtree.simulator.checker.PartitionedChecker;
import io.nomadtree.simulator.device.Auditor;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.plan.StormPlan;
import io.nomadtree.simulator.report.Report;
import io.nomadtree.simulator.report.StormAnalysis;
import io.nomadtree.simulator.report.StormResult;
import io.nomadtree.simulator.report.SyncLog;
import io.nomadtree.simulator.report.UploadSummary;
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
    HistoryFile history = workspace.register(HistoryFile.create(historyFile));
    DeviceFactory devices = testbed.createDeviceFactory(history);

    progress.startPhase("load", workload.tree().getAccountCount() + " accounts");
    Templates templates = new Templates(devices, new TreeLayout(workload.tree()), "template");
    new TreeLoader(workload, devices).loadSharedNodes(templates);
    boolean isRemote = options.remoteDevices() != null;
    fleet.loadRegions(testbed, isRemote);
    testbed.installRules(devices);

    runHook("afterLoad", options.hooks().afterLoad());

    OfficeCounts officeCounts = new OfficeCounts();
    try (PriceOffice office = new PriceOffice(workload, devices, templates, officeCounts);
        Auditor auditor = devices.openAuditor("auditor")) {
      replayHistory(fleet, office);
      runEarlierMornings(fleet, office);
      List<StormAnalysis> storms = new ArrayList<>();
      int roundCountBeforeStorm = 0;
      for (StormPlan plan : StormPlan.listStorms(workload)) {
        if (plan.index() > 0) {
          runNight(fleet, office, workload.storm().morningCount() + plan.index());
        }
        roundCountBeforeStorm = office.getWatermarks().size();
        storms.add(runStorm(plan, testbed, devices, fleet, office));
      }
      StormAnalysis analysis = storms.getLast();
      List<UploadSummary.FailedOrder> failedOrders =
          storms.stream().flatMap(storm -> storm.getFailedOrders().stream()).toList();

      progress.startPhase("audit", "reading snapshots and the inbox");
      long lowestStock = fleet.auditRegions(office.getWatermarks(), officeCounts);
      FinalAudit sharedAudit = new FinalAudit(workload, List.of(auditor), office.getWatermarks());
      sharedAudit.auditSharedNodes();
      Report.Audit audit =
          new Report.Audit(
              lowestStock,
              failedOrders.size(),
              sharedAudit.countOrdersInInbox(failedOrders),
              sharedAudit.hasExpectedRegions());
      // The report would be lost if the check ran out of disk space or heap.
      progress.print(audit.toString());
      int endRound = roundCountBeforeStorm;
      int firstMissedRound = workload.storm().followsEarlierSync() ? endRound - 1 : 0;
      LongToIntFunction getShardId = testbed.cluster().getShardMap()::getShardId;
      Report.Traffic traffic =
          analysis.measureTraffic(
              getShardId,
              step -> office.getRepricedShare(Math.max(step, firstMissedRound), endRound));

      progress.startPhase("check", "replaying the history on the model");
      if (isRemote) {
        progress.print(fleet.describeClockReadings());
      }
      List<Path> historyFiles = new ArrayList<>(fleet.fetchHistories(workspace));
      historyFiles.add(historyFile);
      CheckResult check =
          PartitionedChecker.checkFiles(
              historyFiles, workspace.resolve("exchange"), progress::print);
      return analysis.createReport(
          storms.subList(0, storms.size() - 1),
          check,
          audit,
          traffic,
          analysis.measureCommitGapMillis(getShardId),
          officeCounts.toMap(),
          progress.getSecondsByPhase());
    }
  }

  private StormAnalysis runStorm(
      StormPlan plan, Testbed testbed, DeviceFactory devices, Fleet fleet, PriceOffice office)
      throws IOException, InterruptedException {
    progress.startPhase("offlineWork", "filling the outboxes");
    fleet.prepareStorm(plan.index());

    runHook("beforeStorm", options.hooks().beforeStorm());
    StormObserver observer = plan.isLast() ? options.observer() : StormObserver.NONE;
    observer.prepareDevices(devices);
    Workload settings = plan.workload();
    progress.startPhase(plan.qualifyName("storm"), settings.storm().seconds() + " s of arrivals");
    Storm storm = new Storm(plan, testbed, devices, progress, observer);
    StormResult result = storm.run(fleet, office);
    observer.onOutcomes(result.outcomes());
    if (options.syncLogFile() != null) {
      SyncLog.write(options.syncLogFile(), settings, storm.getStartTime(), result.outcomes());
    }
    runHook("afterStorm", options.hooks().afterStorm());
    return new StormAnalysis(settings, result);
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
      fleet.runMorning();
      runNight(fleet, office, morning + 1);
    }
  }

  private void runNight(Fleet fleet, PriceOffice office, int morning) throws InterruptedException {
    progress.startPhase("history", "the back office works before morning " + morning);
    String period = "overnight-" + morning;
    runRound(fleet, office, new OfficeRound(period, workload.backOffice().overnight(), 0, 1));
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
