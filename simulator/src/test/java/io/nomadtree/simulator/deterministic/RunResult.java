package io.nomadtree.simulator.deterministic;

import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.HistoryEvent;
import java.util.List;
import java.util.Map;

/**
 * The outcome of one simulated run.
 *
 * @param counts the checker's counts and those of {@link Coverage}
 */
record RunResult(
    CheckResult check, List<HistoryEvent> events, Map<String, Long> counts, long traceHash) {}
