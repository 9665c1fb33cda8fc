package io.nomadtree.server;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.nomadtree.server.runtime.Environment;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.nomadtree.server");

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.nomadtree.server.(*)..").should().beFreeOfCycles().check(CLASSES);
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
