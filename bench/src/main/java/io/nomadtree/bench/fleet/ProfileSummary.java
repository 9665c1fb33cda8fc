package io.nomadtree.bench.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Attributes each sample of a profile to the innermost class of the server on its stack. */
final class ProfileSummary {
  private static final Pattern SERVER_CLASS =
      Pattern.compile(".*io/nomadtree/server/((?!proto/|storage/Messages)\\w+/(?!proto/)\\w+)");
  private static final Pattern THREAD = Pattern.compile("\\[(\\D*)");

  private final Counters samples = new Counters();

  /** Reads collapsed stacks that start with their thread. It skips the JIT compiler's. */
  ProfileSummary(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      lines.filter(line -> !line.contains("CompileBroker")).forEach(this::addStack);
    }
  }

  /** Returns the share of each package, or of each thread without a class of the server. */
  Map<String, Double> getSharesByPackage() {
    return getShares().groupValues("", name -> name.replaceFirst("/.*", ""));
  }

  Map<String, Double> getSharesByClass() {
    return getShares().groupValues("", name -> name);
  }

  private Counters getShares() {
    return new Counters().addAll(samples, 1 / samples.sumValues(""));
  }

  private void addStack(String line) {
    Matcher serverClass = SERVER_CLASS.matcher(line);
    Matcher thread = THREAD.matcher(line);
    String owner =
        serverClass.lookingAt()
            ? serverClass.group(1)
            : "[" + (thread.lookingAt() ? thread.group(1).replace(" tid=", "") : "") + "]";
    samples.addValue(owner, Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
  }
}
