package io.nomadtree.simulator.fleet;

import io.nomadtree.simulator.control.ControlChannel;
import io.nomadtree.simulator.control.Message;
import io.nomadtree.simulator.device.Auditor;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.plan.Region;
import io.nomadtree.simulator.plan.StormPlan;
import io.nomadtree.simulator.wholesale.BackOffice;
import io.nomadtree.simulator.wholesale.OfficeRound;
import io.nomadtree.simulator.wholesale.Templates;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.wholesale.TreeLoader;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs the loaders, reps, back office and auditor of one region. One thread calls the methods. */
final class RegionDriver implements AutoCloseable {
  private final Workload workload;
  private final Region region;
  private final DeviceFactory devices;
  private final ControlChannel coordinator;
  private final RepGroup reps;
  private final BackOffice office;

  /** Loads the region. The shared nodes must be loaded. */
  RegionDriver(
      Workload workload,
      int processIndex,
      DeviceFactory devices,
      ControlChannel coordinator,
      Path storeDirectory)
      throws InterruptedException {
    this.workload = workload;
    this.devices = devices;
    this.coordinator = coordinator;
    region = new Region(processIndex, workload.fleet().processCount());
    Templates templates =
        new Templates(devices, new TreeLayout(workload.tree()), region.qualifyName("template"));
    new TreeLoader(workload, devices).loadRegion(region, templates);
    reps = new RepGroup(workload, processIndex, devices, templates, storeDirectory);
    office = new BackOffice(workload, region, devices, templates);
  }

  void runPhase(Message phase) throws IOException, InterruptedException {
    switch (phase) {
      case Message.GoOffline(int step) -> reps.goOffline(step);
      case Message.RunRound(OfficeRound round) -> office.runRound(round);
      case Message.RunMorning() -> reps.runMorning();
      case Message.PrepareStorm(int stormIndex) -> reps.prepareStorm(getStorm(stormIndex));
      case Message.StartStorm(int stormIndex, int delayMillis) ->
          runStorm(getStorm(stormIndex), System.nanoTime() + delayMillis * 1_000_000L);
      case Message.ApplyReplies() -> reps.applyReplies(coordinator);
      case Message.Audit(List<Long> pastTimestamps) -> auditRegion(pastTimestamps);
      default -> throw new IOException("unexpected " + phase.getClass().getSimpleName());
    }
  }

  @Override
  public void close() {
    reps.close();
    office.close();
  }

  private StormPlan getStorm(int index) {
    return StormPlan.listStorms(workload).get(index);
  }

  private void runStorm(StormPlan storm, long startNanos) throws InterruptedException {
    Parallel.runAll(
        List.of(
            () -> reps.runStorm(startNanos, coordinator),
            () -> Storm.runOfficeRounds(storm, startNanos, office::runRound)));
  }

  private void auditRegion(List<Long> pastTimestamps) throws IOException, InterruptedException {
    List<Auditor> auditors =
        new TreeLayout(workload.tree())
            .listOfficePrincipals(region, TreeLoader.LOADER_COUNT).stream()
                .map(principal -> devices.openAuditor("auditor-" + principal.subject(), principal))
                .toList();
    try {
      long lowestStock = new FinalAudit(workload, auditors, pastTimestamps).auditRegion(region);
      coordinator.send(new Message.Audited(lowestStock, office.getCounts().toMap()));
    } finally {
      auditors.forEach(Auditor::close);
    }
  }
}
