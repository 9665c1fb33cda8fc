package io.nomadtree.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadReaderTest {
  private static final Path BENCHMARK_DIRECTORY = Path.of("../bench/workloads");

  @Test
  void mergesObjectsWithDefaultsAndReplacesLists() {
    Workload workload =
        Workloads.parse(
            "{'backOffice': {'storm': {'mergedShare': 0.5}},"
                + " 'fleet': {'offline': [{'hours': 5, 'weight': 1}]}}");

    assertThat(workload.backOffice().storm().mergedShare()).isEqualTo(0.5);
    assertThat(workload.backOffice().historyHours()).isEqualTo(72);
    assertThat(workload.fleet().offline()).containsExactly(new FleetSettings.OfflineDuration(5, 1));
  }

  @Test
  void laterFileOverridesAnEarlierOne() throws IOException {
    Workload workload =
        WorkloadReader.readFiles(
            BENCHMARK_DIRECTORY.resolve("nordane.json"),
            BENCHMARK_DIRECTORY.resolve("overrides/60-seconds.json"));

    assertThat(workload.storm().seconds()).isEqualTo(60);
    assertThat(workload.storm().pastReadShare()).isEqualTo(0.05);
    assertThat(workload.fleet().deviceCount()).isEqualTo(30_000);
  }

  @Test
  void acceptsByteOrderMark() {
    assertThat(Workloads.parse("\uFEFF{'seed': 7}").seed()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'fleet': {'devices': 3}}                 | fleet.devices is not a setting; expected one of [concurrentResendShare, deviceCount,
          {'fleet': {'deviceCount': 0}}             | in fleet, deviceCount is 0; expected at least 1
          {'fleet': {'deviceCount': 'many'}}        | fleet.deviceCount is many; expected an integer
          {'fleet': {'deviceCount': 1.5}}           | fleet.deviceCount is 1.5; expected an integer
          {'fleet': {'deviceCount': null}}          | fleet.deviceCount is missing or has the wrong type
          {'fleet': {'deviceCount': 40000}}         | in fleet, processCount is 1; expected at least 3
          {'fleet': {'offline': [{'hours': 1}]}}    | fleet.offline[0].weight is missing
          {'fleet': {'offline': [null]}}            | fleet.offline[0] is missing
          {'fleet': {'links': []}}                  | in fleet, links has no positive weight
          {'fleet': 3}                              | fleet is missing or has the wrong type
          {'work': {'creditCheck': 'none'}}         | work.creditCheck is none; expected one of ["expect","boundedAdd"]
          {'work': {'contestedEditShare': 2}}       | contestedEditShare is 2.0; expected a share from 0 to 1
          {'backOffice': {'historyHours': 24}}      | hours in fleet.offline is 48; expected at most backOffice.historyHours (24)
          {'storm': {'faults': [{'atSeconds': 1, 'action': 'kill', 'target': 'node', 'id': 4, 'durationSeconds': 1}]}} | id in storm.faults is 4; expected at most nodeCount (3)
          {'seed': 1, 'seed': 2}                    | line 1: Duplicate field
          {'seed': 1                                | line 1: Unexpected end-of-input
          {} {}                                     | Trailing token
          []                                        | expected a JSON object
          ``                                        | expected a JSON object
          """)
  void namesTheSettingInAnError(String json, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workloads.parse(json))
        .withMessageStartingWith("workload test.json: ")
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nordane", "smoke", "back-office", "back-office-plain"})
  void readsBenchmarkWorkload(String name) throws IOException {
    assertThat(readBenchmark(name).work().operationsPerDevice()).isEqualTo(200);
  }

  @Test
  void plainBackOfficeWorkloadHasTheSameLoad() throws IOException {
    Workload full = readBenchmark("back-office");
    Workload plain = readBenchmark("back-office-plain");

    assertThat(plain.work().useOtherwise() || plain.backOffice().useMerge()).isFalse();
    assertThat(plain)
        .usingRecursiveComparison()
        .ignoringFields("work.useOtherwise", "backOffice.useMerge")
        .isEqualTo(full);
  }

  private static Workload readBenchmark(String name) throws IOException {
    return WorkloadReader.readFiles(BENCHMARK_DIRECTORY.resolve(name + ".json"));
  }
}
