package io.nomadtree.simulator.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Checks a history against the promises, on a sequential model that shares no code with the server
 * or the SDK. docs/internals/checker.md lists the checks. The result is deterministic for one
 * history.
 *
 * <p>The history must hold every transaction that the cluster ever received.
 */
public final class HistoryChecker {
  /** For each device, its events in each recorder. A restarted device has several. */
  private final Map<String, List<List<HistoryEvent>>> eventsByDevice = new TreeMap<>();

  private final Epochs epochs = new Epochs();
  private final Erasures erasures = new Erasures();

  private HistoryChecker() {}

  /** Checks the events of one recorder, in the order of recording. */
  public static CheckResult check(List<HistoryEvent> events) {
    HistoryChecker checker = new HistoryChecker();
    events.forEach(checker.createCollector());
    return checker.runChecks(List.of());
  }

  /** Checks the files of all processes of one run, in any order. */
  public static CheckResult checkFiles(List<Path> files) throws IOException {
    return readFiles(files, _ -> {}).runChecks(List.of());
  }

  /**
   * Returns the paths of the nodes that are live after the last commit in {@code events}, and that
   * no snapshot read at or after that commit covers. It needs the model of the whole tree.
   */
  public static List<String> listUnreadNodes(List<HistoryEvent> events) {
    HistoryChecker checker = new HistoryChecker();
    events.forEach(checker.createCollector());
    Replay replay = new Replay(checker.loadLastEpoch(), new Findings());
    replay.run(List.of());
    return replay.listUnreadNodes();
  }

  /** Returns a checker with the events of {@code files}, which it also passes to the listener. */
  static HistoryChecker readFiles(List<Path> files, Consumer<HistoryEvent> listener)
      throws IOException {
    HistoryChecker checker = new HistoryChecker();
    for (Path file : files) {
      HistoryFile.readEvents(file, checker.createCollector().andThen(listener));
    }
    return checker;
  }

  /** Returns a consumer for the events of one recorder. */
  private Consumer<HistoryEvent> createCollector() {
    Map<String, List<HistoryEvent>> lists = new HashMap<>();
    return event -> {
      epochs.addEvent(event);
      erasures.addEvent(event);
      if (event.hasCredentials()) {
        // The device can have run in another recorder since its last event in this one.
        lists.remove(event.getDevice());
      }
      lists.computeIfAbsent(event.getDevice(), this::addEventList).add(event);
    };
  }

  private List<HistoryEvent> addEventList(String deviceName) {
    List<HistoryEvent> events = new ArrayList<>();
    eventsByDevice.computeIfAbsent(deviceName, _ -> new ArrayList<>()).add(events);
    return events;
  }

  /** Returns the index of the last epoch, and checks nothing. The checker is then empty. */
  HistoryIndex loadLastEpoch() {
    return loadEpoch(epochs.listEpochs().getLast(), new Findings());
  }

  /**
   * Runs all checks. The checker is then empty.
   *
   * @param foreignCommits for a part of a history, the commits that its model needs from the others
   */
  CheckResult runChecks(List<TransactionEntry> foreignCommits) {
    Findings findings = new Findings();
    List<Integer> usedEpochs = epochs.listEpochs();
    findings.addCount(Findings.Counter.RESTORES, usedEpochs.size() - 1);
    for (int epoch : usedEpochs) {
      findings.beginEpoch();
      new Replay(loadEpoch(epoch, findings), findings).run(foreignCommits);
    }
    return findings.createResult();
  }

  private HistoryIndex loadEpoch(int epoch, Findings findings) {
    HistoryIndex history = new HistoryIndex(epochs, epoch, erasures);
    boolean isLast = epoch == epochs.listEpochs().getLast();
    eventsByDevice.forEach(
        (deviceName, lists) -> {
          lists.sort(Comparator.comparingLong(events -> events.getFirst().getTimeNanos()));
          DeviceLoader loader = new DeviceLoader(history, findings, deviceName);
          lists.forEach(events -> events.forEach(loader::addEvent));
          if (isLast) {
            // The model needs the memory.
            lists.clear();
          }
        });
    history.addServerRetries();
    history.redactLateWork(findings);
    return history;
  }
}
