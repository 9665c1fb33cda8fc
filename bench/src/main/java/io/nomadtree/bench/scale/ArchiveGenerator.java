package io.nomadtree.bench.scale;

import io.nomadtree.simulator.plan.Distribution;
import io.nomadtree.simulator.plan.RandomStream;
import io.nomadtree.simulator.plan.TextGenerator;
import io.nomadtree.simulator.workload.TreeSettings;
import io.nomadtree.simulator.workload.Workload;
import io.nomadtree.simulator.workload.WorkloadReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Writes Nordane's past business as parts for {@code nomadtree import}, in the tables of
 * bench/scale/mapping.json. A part holds consecutive territories of a workload's tree. Its bytes
 * depend only on the workload, its index and the size of an account, so any machine can write it.
 */
public final class ArchiveGenerator {
  private static final int TERRITORIES_PER_PART = 10;

  // The shares of an account's bytes, and the mean bytes of a row with its keys.
  private static final double VISIT_SHARE = 0.74;
  private static final int VISIT_BYTES = 2050;
  private static final double AGREEMENT_SHARE = 0.1;
  private static final int AGREEMENT_BYTES = 1060;
  private static final double ORDER_SHARE = 0.16;
  private static final int ORDER_LINE_BYTES = 175;

  private static final int MAX_LINES_PER_ORDER = 7;
  private static final LocalDate FIRST_DATE = LocalDate.of(2017, 1, 1);
  private static final int DAY_COUNT = 3650;

  private final Workload workload;
  private final TreeSettings tree;
  private final int meanAccountBytes;
  private final Distribution products;

  private interface RowWriter {
    void writeRows(StringBuilder rows, String keys, double accountBytes, RandomGenerator random);
  }

  ArchiveGenerator(Workload workload, int meanAccountBytes) {
    this.workload = workload;
    this.meanAccountBytes = meanAccountBytes;
    tree = workload.tree();
    products = Distribution.ofZipf(tree.productCount(), tree.productSkew());
  }

  /** Takes the workload, the mean bytes of an account, the output directory, and part indexes. */
  public static void main(String[] arguments) throws IOException {
    ArchiveGenerator generator =
        new ArchiveGenerator(
            WorkloadReader.readFiles(Path.of(arguments[0])), Integer.parseInt(arguments[1]));
    Arrays.stream(arguments, 3, arguments.length)
        .parallel()
        .forEach(index -> generator.writePart(Path.of(arguments[2]), Integer.parseInt(index)));
  }

  /** Returns the part's directory. */
  Path writePart(Path outputDirectory, int partIndex) {
    Path directory = outputDirectory.resolve("part-" + workload.seed() + "-" + partIndex);
    try {
      Files.createDirectories(directory);
      writeTable(directory, partIndex, "visits.csv", "date,note", ArchiveGenerator::writeVisits);
      writeTable(
          directory,
          partIndex,
          "agreements.csv",
          "product,discount,validUntil,terms",
          this::writeAgreements);
      writeTable(
          directory,
          partIndex,
          "order-lines.csv",
          "order,date,product,price,quantity,remark",
          this::writeOrderLines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return directory;
  }

  private void writeTable(
      Path directory, int partIndex, String file, String columns, RowWriter writer)
      throws IOException {
    RandomGenerator random =
        RandomStream.ARCHIVE.createRandom(
            workload.computeIdentitySeed() + file.hashCode(), partIndex);
    double weightSum =
        IntStream.range(0, tree.accountsPerTerritory()).mapToDouble(this::getWeight).sum();
    int firstTerritory = partIndex * TERRITORIES_PER_PART;
    int endTerritory = Math.min(firstTerritory + TERRITORIES_PER_PART, tree.territoryCount());
    try (OutputStream output = Files.newOutputStream(directory.resolve(file))) {
      String keyColumns = tree.hasRegions() ? "territory,account,region," : "territory,account,";
      output.write((keyColumns + columns + "\n").getBytes(StandardCharsets.UTF_8));
      StringBuilder rows = new StringBuilder();
      for (int territory = firstTerritory; territory < endTerritory; territory++) {
        for (int account = 0; account < tree.accountsPerTerritory(); account++) {
          double accountBytes =
              getWeight(account) / weightSum * tree.accountsPerTerritory() * meanAccountBytes;
          rows.setLength(0);
          String region = tree.hasRegions() ? "," + tree.getWarehouse(territory) : "";
          writer.writeRows(rows, territory + "," + account + region, accountBytes, random);
          output.write(rows.toString().getBytes(StandardCharsets.UTF_8));
        }
      }
    }
  }

  /** The accounts that the fleet visits most also have the longest history. */
  private double getWeight(int account) {
    return Math.pow(account + 1, -tree.accountSkew());
  }

  private static void writeVisits(
      StringBuilder rows, String keys, double accountBytes, RandomGenerator random) {
    for (int i = Distribution.roundRandomly(accountBytes * VISIT_SHARE / VISIT_BYTES, random);
        i > 0;
        i--) {
      appendRow(rows, keys, createDate(random), createText(2030, random));
    }
  }

  private void writeAgreements(
      StringBuilder rows, String keys, double accountBytes, RandomGenerator random) {
    for (int i =
            Distribution.roundRandomly(accountBytes * AGREEMENT_SHARE / AGREEMENT_BYTES, random);
        i > 0;
        i--) {
      appendRow(
          rows,
          keys,
          products.sampleIndex(random),
          BigDecimal.valueOf(random.nextInt(5, 300), 1),
          createDate(random),
          createText(1030, random));
    }
  }

  private void writeOrderLines(
      StringBuilder rows, String keys, double accountBytes, RandomGenerator random) {
    int remainingCount =
        Distribution.roundRandomly(accountBytes * ORDER_SHARE / ORDER_LINE_BYTES, random);
    for (int order = 1; remainingCount > 0; order++) {
      LocalDate date = createDate(random);
      int lineCount = Math.min(remainingCount, 1 + random.nextInt(MAX_LINES_PER_ORDER));
      remainingCount -= lineCount;
      for (int i = 0; i < lineCount; i++) {
        appendRow(
            rows,
            keys,
            order,
            date,
            products.sampleIndex(random),
            BigDecimal.valueOf(random.nextInt(100, 50_000), 2),
            random.nextInt(1, 11),
            createText(140, random));
      }
    }
  }

  /** No cell contains a comma, a quote or a line break. */
  private static void appendRow(StringBuilder rows, String keys, Object... cells) {
    rows.append(keys);
    for (Object cell : cells) {
      rows.append(',').append(cell);
    }
    rows.append('\n');
  }

  private static String createText(int meanLength, RandomGenerator random) {
    return TextGenerator.createText(meanLength / 2 + random.nextInt(meanLength + 1), random);
  }

  private static LocalDate createDate(RandomGenerator random) {
    return FIRST_DATE.plusDays(random.nextInt(DAY_COUNT));
  }
}
