package io.nomadtree.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.runtime.NodeMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedLogTest {
  private static final int SEGMENT_BYTES = 1000;
  private static final int KEY_COUNT = 40;

  private final Random random = new Random(1);
  private Map<Integer, byte[]> expectedValues = new HashMap<>();
  @TempDir Path directory;
  private SegmentedLog log;

  @BeforeEach
  void openLog() {
    log = new SegmentedLog(directory, SEGMENT_BYTES, Runnable::run, NodeMemory.createUnlimited());
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void keepsOldValuesInBoundedSpace() throws IOException {
    for (int key = 0; key < KEY_COUNT; key++) {
      commitValue(key, 100);
    }
    for (int i = 0; i < 500; i++) {
      commitValue(0, 200);
    }
    assertThat(listFiles("")).hasSizeLessThan(20);
    checkValues();
    reopenLog();
    checkValues();
  }

  @Test
  void removesASegmentThatOnlyASmallValueHolds() throws IOException {
    commitValue(0, 1);
    Path firstFile = listFiles(".log").getFirst();
    commitValue(1, SEGMENT_BYTES);
    for (int key = 1; key < 10; key++) {
      commitValue(key, SEGMENT_BYTES);
    }

    assertThat(firstFile).doesNotExist();
    reopenLog();
    checkValues();
  }

  /** A crash leaves any mixture of the bytes from before and after the last write. */
  @Test
  void recoversTheStateBeforeOrAfterATornCommit() throws IOException {
    int overwriteCount = 0;
    for (int i = 0; i < 600; i++) {
      Map<Integer, byte[]> previousValues = new HashMap<>(expectedValues);
      List<Path> files = listFiles(".log");
      byte[] before = Files.readAllBytes(files.getLast());
      byte[] previousMarker = Files.readAllBytes(getMarkerFile());
      commitRandomBatch();
      // After a change of the files, the commit may be known to be durable.
      if (files.equals(listFiles(".log")) && random.nextInt(10) == 0) {
        byte[] after = Files.readAllBytes(files.getLast());
        overwriteCount += before.length == after.length ? 1 : 0;
        byte[] torn = after.clone();
        int offset = Arrays.mismatch(before, after) + random.nextInt(100);
        for (int j = offset; j < Math.min(torn.length, offset + 50); j++) {
          torn[j] = j < before.length ? before[j] : 0;
        }
        Files.write(files.getLast(), torn);
        Files.write(getMarkerFile(), previousMarker);
        expectedValues = Arrays.equals(torn, after) ? expectedValues : previousValues;
        reopenLog();
        assertThat(log.hasLostCommits()).isFalse();
      }
      checkValues();
    }
    assertThat(overwriteCount).as("torn commits in recycled files").isPositive();
  }

  @Test
  void overwritesAFilledFileBeforeAnySegmentIsRemoved() throws IOException {
    for (int key = 0; key < 3; key++) {
      commitValue(key, 100);
    }
    Path filledFile = listFiles(".log").getLast();
    commitValue(3, 100);

    assertThat(filledFile).hasSize(SEGMENT_BYTES);
    assertThat(listFiles(".log")).hasSize(2).endsWith(filledFile);
    reopenLog();
    checkValues();
  }

  @Test
  void appendsIfNoFileCanBeFilled() throws IOException {
    Files.createDirectories(directory.resolve("zeros/blocked"));
    for (int key = 0; key < KEY_COUNT; key++) {
      commitValue(key, 100);
    }

    reopenLog();
    checkValues();
  }

  @Test
  void reportsALossAndKeepsTheSegmentIfIntactRecordsFollowTheDamage() throws IOException {
    log.close();
    log = new SegmentedLog(directory, 1 << 20, Runnable::run, NodeMemory.createUnlimited());
    for (int key = 0; key < 4; key++) {
      commitValue(key, 100);
    }
    Path segment = listFiles(".log").getLast();
    byte[] content = Files.readAllBytes(segment);
    Arrays.fill(content, 0, 150, (byte) 0);
    Files.write(segment, content);

    reopenLog();
    reopenLog();

    assertThat(log.hasLostCommits()).isTrue();
    assertThat(listFiles(".damaged").getFirst()).hasBinaryContent(content);
    commitValue(0, 100);
    assertThat(log.hasLostCommits()).isFalse();
  }

  /** After a reboot no sync marker exists, so only the log can report the loss. */
  @Test
  void keepsOrReportsACompletedCommitWhoseRecordIsTheLastAndIsDamaged() throws IOException {
    commitValue(1, 1);
    byte[] value = commitValue(2, 500);
    log.close();
    DiskFaults.corruptFile(DiskFaults.trimLastSegment(directory));

    openLog();

    assertThat(log.hasLostCommits() || Arrays.equals(log.get(new byte[] {2}), value))
        .as("the last commit is readable or reported as lost")
        .isTrue();
  }

  @Test
  void reportsTheLossOfTheLastSegmentUntilTheNextCommit() throws IOException {
    fillThreeSegments();
    Files.delete(listFiles(".log").getLast());

    reopenLog();
    reopenLog();

    assertThat(log.hasLostCommits()).isTrue();
    commitValue(2, 1);
    reopenLog();
    assertThat(log.hasLostCommits()).isFalse();
  }

  @Test
  void reportsNoLossIfOnlyTheEndMarkerIsTorn() throws IOException {
    fillThreeSegments();
    byte[] marker = Files.readAllBytes(getMarkerFile());
    marker[0] = 1;
    Files.write(getMarkerFile(), marker);

    reopenLog();

    assertThat(log.hasLostCommits()).isFalse();
    checkValues();
  }

  @Test
  void dropsATruncatedRecord() throws IOException {
    commitValue(1, 100);
    commitValue(2, 100);
    DiskFaults.truncateFile(listFiles(".log").getLast(), 3);
    expectedValues.remove(2);
    reopenLog();
    checkValues();
  }

  @Test
  void neverRevivesTheRecordsAfterADamagedOne() throws IOException {
    byte[] value = commitValue(1, 500);
    commitValue(2, 10);
    DiskFaults.corruptFile(listFiles(".log").getLast());
    reopenLog();

    WriteBatch sameBatch = new WriteBatch();
    sameBatch.put(new byte[] {1}, value);
    log.commit(sameBatch);
    expectedValues.remove(2);
    reopenLog();
    checkValues();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reportsAMissingSegment(int segmentIndex) throws IOException {
    fillThreeSegments();
    Files.delete(listFiles(".log").get(segmentIndex));
    assertThatThrownBy(this::reopenLog).isInstanceOf(CorruptionException.class);
  }

  @Test
  void reportsATruncatedEarlierSegment() throws IOException {
    fillThreeSegments();
    DiskFaults.truncateFile(listFiles(".log").get(1), 1);
    assertThatThrownBy(this::reopenLog).isInstanceOf(CorruptionException.class);
  }

  @Test
  void reportsACorruptValueNowAndAfterARestart() throws IOException {
    fillThreeSegments();
    DiskFaults.corruptFile(listFiles(".log").getFirst());
    assertThatThrownBy(() -> log.get(new byte[] {0})).isInstanceOf(CorruptionException.class);
    assertThatThrownBy(this::reopenLog).isInstanceOf(CorruptionException.class);
  }

  private Path getMarkerFile() {
    return directory.resolve(LogEndMarker.FILE_NAME);
  }

  private void fillThreeSegments() {
    for (int key = 0; key < 3; key++) {
      commitValue(key, SEGMENT_BYTES);
    }
  }

  private byte[] commitValue(int key, int byteCount) {
    WriteBatch batch = new WriteBatch();
    addPut(batch, key, byteCount);
    log.commit(batch);
    return expectedValues.get(key);
  }

  private void commitRandomBatch() {
    WriteBatch batch = new WriteBatch();
    for (int i = random.nextInt(4); i > 0; i--) {
      int key = random.nextInt(1 + random.nextInt(KEY_COUNT));
      if (random.nextInt(4) == 0) {
        batch.delete(new byte[] {(byte) key});
        expectedValues.remove(key);
      } else {
        addPut(batch, key, random.nextInt(100));
      }
    }
    log.commit(batch);
  }

  private void addPut(WriteBatch batch, int key, int byteCount) {
    byte[] value = new byte[byteCount];
    random.nextBytes(value);
    batch.put(new byte[] {(byte) key}, value);
    expectedValues.put(key, value);
  }

  private void checkValues() {
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(log.get(new byte[] {(byte) key})).isEqualTo(expectedValues.get(key));
    }
  }

  private void reopenLog() {
    closeLog();
    openLog();
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
