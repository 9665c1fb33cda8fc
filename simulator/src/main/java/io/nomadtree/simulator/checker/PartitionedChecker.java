package io.nomadtree.simulator.checker;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a history that is too large for one heap. Each file is a part: it checks its own
 * transactions, replicas and reads on a model of the nodes that they use, to which it applies the
 * commits of the other parts. It passes exactly the histories that {@link HistoryChecker} passes.
 *
 * <p>That holds by induction over the timestamps. Up to the first wrong verdict, each model is
 * right for its nodes, so the part of that verdict reports it.
 */
public final class PartitionedChecker {
  /** The heap that a part's check needs for each byte of its file and its foreign commits. */
  private static final int HEAP_BYTES_PER_FILE_BYTE = 9;

  private final List<Path> files;
  private final Path exchangeDirectory;
  private final Consumer<String> progress;

  private interface PartTask<T> {
    T run(int part) throws IOException;
  }

  private PartitionedChecker(List<Path> files, Path exchangeDirectory, Consumer<String> progress) {
    this.files = files;
    this.exchangeDirectory = exchangeDirectory;
    this.progress = progress;
  }

  /**
   * Checks the files of all processes of one run. If they cannot be checked separately, it tells
   * {@code progress} why, and checks them together.
   *
   * @param exchangeDirectory is created, and keeps the commits that the parts exchange
   */
  public static CheckResult checkFiles(
      List<Path> files, Path exchangeDirectory, Consumer<String> progress) throws IOException {
    try {
      return new PartitionedChecker(files, Files.createDirectories(exchangeDirectory), progress)
          .checkParts();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private CheckResult checkParts() throws IOException {
    List<PartSummary> summaries =
        runTasks("summarized", part -> PartSummary.summarizeFile(files.get(part)));
    String cause = findIndivisibleCause(summaries);
    if (cause != null) {
      progress.accept("checking all files together, because the history has " + cause);
      return HistoryChecker.checkFiles(files);
    }
    List<CheckResult> results = new ArrayList<>(List.of(checkTimestamps(summaries)));
    PartPlan plan = new PartPlan(summaries);
    var _ = runTasks("exported", part -> exportCommits(part, plan));
    results.addAll(runTasks("checked", this::checkPart));
    return CheckResult.combine(results);
  }

  /** A store's chain, its pin and the tokens of its subject must be in one part. */
  private static @Nullable String findIndivisibleCause(List<PartSummary> parts) {
    Set<String> uploadingSubjects = new HashSet<>();
    parts.forEach(part -> uploadingSubjects.addAll(part.uploadingSubjects));
    Set<String> deviceNames = new HashSet<>();
    Set<Long> homeKeys = new HashSet<>();
    Set<String> subjects = new HashSet<>();
    for (PartSummary part : parts) {
      if (part.getIndivisibleCause() != null) {
        return part.getIndivisibleCause();
      }
      if (!part.deviceNames.stream().allMatch(deviceNames::add)
          || !part.homeKeys.stream().allMatch(homeKeys::add)
          || !part.subjects.stream().filter(uploadingSubjects::contains).allMatch(subjects::add)) {
        return "a device, store or uploading subject in several files";
      }
    }
    return null;
  }

  private static CheckResult checkTimestamps(List<PartSummary> parts) {
    long[] timestamps =
        parts.stream()
            .flatMapToLong(part -> part.takeVerdictTimestamps().sorted().distinct())
            .sorted()
            .toArray();
    Findings findings = new Findings();
    for (int index = 1; index < timestamps.length; index++) {
      if (timestamps[index] == timestamps[index - 1]) {
        findings.report(
            Promise.EXACTLY_ONCE,
            "two verdicts have the timestamp " + Identifiers.formatTimestamp(timestamps[index]));
      }
    }
    return findings.createResult();
  }

  /** Writes one file for each part, and returns the number of commits in all of them. */
  private long exportCommits(int part, PartPlan plan) throws IOException {
    HistoryIndex history = readPart(part).loadLastEpoch();
    List<OutputStream> outputs = new ArrayList<>();
    long exportedCount = 0;
    try {
      for (int destination = 0; destination < files.size(); destination++) {
        outputs.add(
            new BufferedOutputStream(Files.newOutputStream(getExchangeFile(part, destination))));
      }
      for (TransactionEntry commit :
          history.getTransactions().stream()
              .flatMap(List::stream)
              .filter(TransactionEntry::isCommitted)
              .toList()) {
        for (Map.Entry<Integer, ForeignCommit> projection :
            ForeignCommits.projectCommit(commit, part, plan).entrySet()) {
          projection.getValue().writeDelimitedTo(outputs.get(projection.getKey()));
          exportedCount++;
        }
      }
    } finally {
      for (OutputStream output : outputs) {
        output.close();
      }
    }
    return exportedCount;
  }

  private CheckResult checkPart(int part) throws IOException {
    return readPart(part).runChecks(ForeignCommits.readCommits(listImportedFiles(part)));
  }

  private HistoryChecker readPart(int part) throws IOException {
    return HistoryChecker.readFiles(List.of(files.get(part)), _ -> {});
  }

  private List<Path> listImportedFiles(int part) {
    return IntStream.range(0, files.size())
        .mapToObj(source -> getExchangeFile(source, part))
        .toList();
  }

  private Path getExchangeFile(int source, int destination) {
    return exchangeDirectory.resolve(source + "-to-" + destination + ".commits");
  }

  /** Runs {@code task} for each part, on as many threads as the cores and the heap allow. */
  private <T> List<T> runTasks(String verb, PartTask<T> task) {
    long maxPartBytes =
        IntStream.range(0, files.size()).mapToLong(this::measurePartBytes).max().orElse(0);
    Runtime runtime = Runtime.getRuntime();
    int threadCount =
        Math.clamp(
            runtime.maxMemory() / (1 + maxPartBytes * HEAP_BYTES_PER_FILE_BYTE),
            1,
            runtime.availableProcessors());
    AtomicInteger doneCount = new AtomicInteger();
    return IntStream.range(0, files.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                threadCount,
                part -> {
                  try {
                    T result = Objects.requireNonNull(task.run(part));
                    progress.accept(
                        "%s %d of %d parts"
                            .formatted(verb, doneCount.incrementAndGet(), files.size()));
                    return result;
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }))
        .toList();
  }

  /** A file that has not been exported yet counts as empty. */
  private long measurePartBytes(int part) {
    return files.get(part).toFile().length()
        + listImportedFiles(part).stream().mapToLong(file -> file.toFile().length()).sum();
  }
}
