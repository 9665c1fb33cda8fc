package io.nomadtree.server;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.LruCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final String SERVER_PACKAGE = "io.nomadtree.server";
  private static final Pattern CODE_SPAN = Pattern.compile("`(\\w+)`");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(SERVER_PACKAGE);

  @Test
  void packagesDependOnlyOnThoseThatTheManualListsAfterThem() throws IOException {
    List<String> packageNames = readDocumentedPackageNames();
    assertThat(CLASSES.getPackage(SERVER_PACKAGE).getSubpackages())
        .map(JavaPackage::getRelativeName)
        .filteredOn(name -> !name.equals("proto"))
        .containsExactlyInAnyOrderElementsOf(packageNames);

    List<String> patterns =
        packageNames.stream().map(name -> SERVER_PACKAGE + "." + name + "..").toList();
    for (int index = 1; index < patterns.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage(patterns.get(index))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(patterns.subList(0, index).toArray(String[]::new))
          .check(CLASSES);
    }
  }

  /** Returns the names in the first column of the table of packages, in their order. */
  private static List<String> readDocumentedPackageNames() throws IOException {
    return Files.readAllLines(Path.of("../docs/internals/architecture.md")).stream()
        .dropWhile(line -> !line.startsWith("| Package |"))
        .takeWhile(line -> line.startsWith("|"))
        .flatMap(line -> CODE_SPAN.matcher(line.substring(0, line.indexOf('|', 1))).results())
        .map(match -> match.group(1))
        .toList();
  }

  @Test
  void onlyReplicationUsesMicroRaft() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..server.replication..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.microraft..")
        .check(CLASSES);
  }

  @Test
  void validationKnowsNeitherTheCommitProtocolNorTheNetwork() {
    noClasses()
        .that()
        .resideInAPackage("..validation..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("..commit..", "..rpc..", "..replication..")
        .check(CLASSES);
  }

  /** The exceptions last for one evaluation, resize themselves, or have a small fixed size. */
  @Test
  void cachesComeFromTheAccountOfTheHeap() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(NodeMemory|PredecessorLoader|ValueCache|WarmUpGate)")
        .should()
        .callConstructor(LruCache.class, long.class)
        .orShould()
        .callMethod(Runtime.class, "maxMemory")
        .check(CLASSES.that(DescribedPredicate.not(resideInAPackage("..server.node.."))));
  }

  @Test
  void onlyTheClusterTimeReadsTheWallClock() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..server.time..")
        .should()
        .callMethod(Environment.class, "getWallClockMillis")
        .check(CLASSES);
  }

  @Test
  void protocolClassesGetTimeAndThreadsFromTheirEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "..archive..",
            "..retry..",
            "..migration..",
            "..backup..",
            "..commit..",
            "..download..",
            "..inspection..",
            "..live..",
            "..replication..",
            "..retention..",
            "..rpc..",
            "..shard..",
            "..split..",
            "..sync..",
            "..server.time..",
            "..topology..",
            "..tree..",
            "..validation..")
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Executors.class)
        .check(CLASSES);
  }
}
