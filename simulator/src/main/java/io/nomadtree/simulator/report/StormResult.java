package io.nomadtree.simulator.report;

import java.util.List;

/** What was observed from the start of the storm until the last sync ended. */
public record StormResult(
    List<DeviceOutcome> outcomes,
    List<InjectedFault> faults,
    Report.Readers readers,
    Report.Feed feed,
    double serverCpuSeconds,
    double deviceCpuSeconds) {}
