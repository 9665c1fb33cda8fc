package io.nomadtree.bench.scale;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;

/** Divides the nodes' CPU samples by the resource that they serve. */
final class CpuProfile {
  /** The first that matches a stack has its samples. */
  private static final List<Map.Entry<String, Pattern>> CATEGORIES =
      List.of(
          Map.entry("JIT", Pattern.compile("CompileBroker")),
          Map.entry("GC", Pattern.compile("^\\[(GC Thread|G1 )")),
          Map.entry("TLS", Pattern.compile("sun/security/ssl|SSL_|handler/ssl/SslHandler\\.wrap")),
          Map.entry(
              "sockets",
              Pattern.compile(
                  "Socket(Dispatcher|ChannelImpl|Impl)|[eE][pP]oll_?[wW]ait|sock_|tcp_")),
          Map.entry("files", Pattern.compile("pread|pwrite|f(data)?sync|ext4_|FileChannelImpl")),
          Map.entry("waking threads", Pattern.compile("futex|Unsafe\\.(un)?park|eventfd|EventFD")));

  private final Map<String, Long> countsByCategory = new TreeMap<>();

  /** Adds a gzipped file of collapsed stacks, each of which starts with its thread. */
  void addFile(Path file) throws IOException {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
      reader
          .lines()
          .forEach(
              line ->
                  countsByCategory.merge(
                      findCategory(line),
                      Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)),
                      Long::sum));
    }
  }

  String formatShares() {
    double total = countsByCategory.values().stream().mapToLong(Long::longValue).sum();
    return countsByCategory.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(entry -> "%s %.0f%%".formatted(entry.getKey(), 100 * entry.getValue() / total))
        .collect(Collectors.joining(", "));
  }

  private static String findCategory(String stack) {
    return CATEGORIES.stream()
        .filter(category -> category.getValue().matcher(stack).find())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse("computing");
  }
}
