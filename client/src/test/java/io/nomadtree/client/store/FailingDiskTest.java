package io.nomadtree.client.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Transaction;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another process uses a store, while strace fails its system calls from some call on. */
@Tag("slow")
class FailingDiskTest {
  private static final int ENTRY_COUNT = 600;
  private static final int PAGE_BYTES = 4096;
  private static final DeviceState STATE =
      DeviceState.newBuilder().setHomeKey(7).setSubject("ana").build();

  @TempDir Path directory;

  /** Opens the store, and saves as many entries as the second argument says. */
  static final class Saver {
    private Saver() {}

    public static void main(String[] arguments) {
      System.out.println("started");
      try (SqliteStore store = SqliteStore.open(Path.of(arguments[0]))) {
        for (int index = 1; index <= Integer.parseInt(arguments[1]); index++) {
          store.writeEntries(STATE, List.of(createEntry(ENTRY_COUNT + index)));
          System.out.println("saved");
        }
      } catch (SaveOutcomeUnknownException e) {
        System.out.println("failed\nunknown " + e.getTransactionIds().get(0).getNonce());
      } catch (StoreException e) {
        System.out.println("failed");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 8})
  void readsThatFailDuringOneOpenLoseNothing(int firstFailedRead) throws Exception {
    List<OutboxEntry> expected = saveEntries();

    List<String> output =
        runSaver(
            0,
            SqliteStore.FILE_NAME,
            "--inject=pread64:error=EIO:when=" + firstFailedRead + "+",
            "--inject=read:error=EIO");

    try (SqliteStore store = SqliteStore.open(directory)) {
      assertThat(store.readEntries(1, Integer.MAX_VALUE)).isEqualTo(expected);
      assertThat(store.readState().getSubject()).isEqualTo("ana");
    }
    assertThat(output).contains("failed");
  }

  @Test
  void opensOnceManyPagesHaveFailedForOverTenMinutes() throws Exception {
    List<OutboxEntry> expected = saveEntries();
    Path file = directory.resolve(SqliteStore.FILE_NAME);
    byte[] content = Files.readAllBytes(file);
    // The damage to the outbox's root page starts the count, which reads each page in turn.
    Arrays.fill(content, 3 * PAGE_BYTES, 4 * PAGE_BYTES, (byte) 0);
    Files.write(file, content);
    String injection = "--inject=read:error=EIO:when=2.." + content.length / PAGE_BYTES / 2;
    assertThat(runSaver(1, SqliteStore.FILE_NAME, injection)).contains("failed");
    Path marker = backdateOutageMarker();

    assertThat(runSaver(1, SqliteStore.FILE_NAME, injection)).contains("saved");

    assertThat(marker).doesNotExist();
    try (SqliteStore store = SqliteStore.open(directory)) {
      assertThat(store.readEntries(1, ENTRY_COUNT)).isEqualTo(expected);
    }
  }

  @Test
  void keepsAReplicaWhoseReadsFailDuringOneOpen() throws Exception {
    DeviceState synced = STATE.toBuilder().setCursor(ByteString.copyFromUtf8("cursor")).build();
    try (SqliteStore store = SqliteStore.open(directory)) {
      store.applyDownload(synced, List.of(), /* clearsReplica= */ true);
    }
    // An open without failures must keep the file, or getReplicaFile throws.
    SqliteStore.open(directory).close();
    Path replicaFile = getReplicaFile();

    // Only a failure that begins with the fourth read is treated as damage.
    runSaver(0, replicaFile.getFileName().toString(), "--inject=pread64:error=EIO:when=4+");

    try (SqliteStore store = SqliteStore.open(directory)) {
      assertThat(replicaFile).exists();
      assertThat(store.readState().getCursor()).isEqualTo(synced.getCursor());
    }
  }

  /** The injection ends where the repair writes the page, as a disk then remaps its sector. */
  @Test
  void opensOnceTheFirstPageHasFailedForOverTenMinutes() throws Exception {
    List<OutboxEntry> expected = saveEntries();
    String injection = "--inject=read,pread64:error=EIO:when=1";
    assertThat(runSaver(1, SqliteStore.FILE_NAME, injection)).contains("failed");
    backdateOutageMarker();

    assertThat(runSaver(1, SqliteStore.FILE_NAME, injection)).contains("saved");

    try (SqliteStore store = SqliteStore.open(directory)) {
      assertThat(store.readEntries(1, ENTRY_COUNT)).isEqualTo(expected);
    }
  }

  /** SQLite's second read is that of the rewritten header. */
  @Test
  void opensIfTheFirstPageStillFailsAfterItsRewrite() throws Exception {
    List<OutboxEntry> expected = saveEntries();
    Path file = directory.resolve(SqliteStore.FILE_NAME);
    Object formerInode = Files.getAttribute(file, "unix:ino");
    String[] injections = {
      "--inject=read:error=EIO:when=1", "--inject=pread64:error=EIO:when=1..2"
    };
    runSaver(1, SqliteStore.FILE_NAME, injections);
    backdateOutageMarker();

    assertThat(runSaver(1, SqliteStore.FILE_NAME, injections)).contains("saved");

    assertThat(Files.getAttribute(file, "unix:ino")).isNotEqualTo(formerInode);
    try (SqliteStore store = SqliteStore.open(directory)) {
      assertThat(store.readEntries(1, ENTRY_COUNT)).isEqualTo(expected);
    }
  }

  @Test
  void opensBesideAReplicaWhoseFirstPageFails() throws Exception {
    try (SqliteStore store = SqliteStore.open(directory)) {
      store.applyDownload(STATE, List.of(), /* clearsReplica= */ true);
    }
    String fileName = getReplicaFile().getFileName().toString();

    assertThat(runSaver(1, fileName, "--inject=pread64:error=EIO")).contains("saved");
  }

  @Test
  void keepsBothTheReplicaAndASaveMadeWithoutIt() throws IOException {
    DeviceState.Builder synced =
        STATE.toBuilder()
            .setCursor(ByteString.copyFromUtf8("cursor"))
            .addScope(Subscription.getDefaultInstance());
    try (SqliteStore store = SqliteStore.open(directory)) {
      // Only the replica's file has the state of the later downloads.
      for (int watermark = 1; watermark <= 9; watermark++) {
        store.applyDownload(synced.setWatermark(watermark).build(), List.of(), watermark == 1);
      }
    }
    Path replicaFile = getReplicaFile();
    byte[] content = Files.readAllBytes(replicaFile);
    Files.write(replicaFile, new byte[content.length]);
    try (SqliteStore store = SqliteStore.open(directory)) {
      assertThat(store.readState().getScopeList()).isEmpty();
      store.writeEntries(
          store.readState().toBuilder().setLastSubject("ben").build(), List.of(createEntry(1)));
    }
    assertThat(replicaFile).exists();
    Files.write(replicaFile, content);

    try (SqliteStore store = SqliteStore.open(directory)) {
      assertThat(store.readState().getScopeList()).isEqualTo(synced.getScopeList());
      assertThat(store.readState().getWatermark()).isEqualTo(9);
      assertThat(store.readState().getLastSubject()).isEqualTo("ben");
      assertThat(store.readEntries(1, 2)).containsExactly(createEntry(1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void aSaveWhoseSyncFailsIsNotQueued(int firstFailedSync) throws Exception {
    saveEntries();

    List<String> output =
        runSaver(
            10,
            SqliteStore.FILE_NAME + "-wal",
            "--inject=fsync,fdatasync:error=EIO:when=" + firstFailedSync + "+");

    assertThat(output).contains("failed");
    try (SqliteStore store = SqliteStore.open(directory)) {
      assertThat(store.readEntries(ENTRY_COUNT + 1, Integer.MAX_VALUE))
          .hasSize((int) output.stream().filter(line -> line.equals("saved")).count());
    }
  }

  @Test
  void aSaveThatTheDiskCannotUndoReportsItsId() throws Exception {
    saveEntries();

    List<String> output =
        runSaver(10, SqliteStore.FILE_NAME + "-wal", "--inject=fsync,fdatasync:error=EIO:when=6+");

    long savedCount = output.stream().filter(line -> line.equals("saved")).count();
    assertThat(output).contains("unknown " + (ENTRY_COUNT + savedCount + 1));
  }

  @Test
  void aSaveOnAFullDiskIsAnOrdinaryFailure() throws Exception {
    saveEntries();

    List<String> output =
        runSaver(10, SqliteStore.FILE_NAME + "-wal", "--inject=pwrite64:error=ENOSPC:when=30+");

    assertThat(output).contains("saved").endsWith("failed");
  }

  private Path backdateOutageMarker() throws IOException {
    Path marker = directory.resolve("read-outage");
    long startMillis = Files.getLastModifiedTime(marker).toMillis() - 11 * 60_000;
    Files.setLastModifiedTime(marker, FileTime.fromMillis(startMillis));
    return marker;
  }

  private Path getReplicaFile() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, ReplicaFiles.PREFIX + "*.sqlite")) {
      return files.iterator().next();
    }
  }

  private static OutboxEntry createEntry(long sequence) {
    return new OutboxEntry(
        sequence, Transaction.newBuilder().setId(TransactionIds.create(7, sequence)).build(), null);
  }

  private List<OutboxEntry> saveEntries() {
    List<OutboxEntry> entries =
        LongStream.rangeClosed(1, ENTRY_COUNT).mapToObj(FailingDiskTest::createEntry).toList();
    try (SqliteStore store = SqliteStore.open(directory)) {
      store.writeEntries(STATE, entries);
    }
    return entries;
  }

  private List<String> runSaver(int saveCount, String fileName, String... injections)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("strace", "--follow-forks", "--output=/dev/null"));
    command.add("--trace-path=" + directory.toRealPath().resolve(fileName));
    command.addAll(List.of(injections));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Saver.class.getName(),
            directory.toString(),
            String.valueOf(saveCount)));
    Process process;
    try {
      process = new ProcessBuilder(command).redirectErrorStream(true).start();
    } catch (IOException commandNotFound) {
      return abort("install the package strace");
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    process.waitFor();
    assumeTrue(!output.contains("ptrace"), "strace may not trace a process");
    assertThat(output).contains("started");
    return output.lines().toList();
  }
}
