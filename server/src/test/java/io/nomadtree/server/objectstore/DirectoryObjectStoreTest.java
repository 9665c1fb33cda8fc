package io.nomadtree.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchService;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore openEmptyStore() {
    return new DirectoryObjectStore(directory);
  }

  @Test
  void isUnavailableWhileItsMountIsGone(@TempDir Path mountPoint) throws Exception {
    assumeTrue(runCommand("mount", "-t", "tmpfs", "tmpfs", mountPoint.toString()), "needs root");
    try (ObjectStore mounted = new DirectoryObjectStore(mountPoint)) {
      assertThat(mounted.listDirectory("").join()).isEmpty();
      assertThat(runCommand("umount", mountPoint.toString())).isTrue();

      assertThatThrownBy(mounted.putObject("a", FIRST)::join)
          .hasMessageContaining("no longer mounted");
    }
  }

  private static boolean runCommand(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor() == 0;
  }

  @Test
  void hidesFileOfInterruptedWrite() throws IOException {
    Files.createFile(Files.createDirectory(directory.resolve("a")).resolve(".1.partial"));
    assertThat(store.listDirectory("").join()).isEmpty();
    assertThat(store.listDirectory("a/").join()).isEmpty();
  }

  @Test
  void deletesFileOfInterruptedWrite() throws Exception {
    try (WatchService watcher = directory.getFileSystem().newWatchService()) {
      directory.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
      store.putObject("a/b/c", FIRST).join();
      // The write's first file, as a kill would leave it.
      Files.createFile(directory.resolve((Path) watcher.take().pollEvents().getFirst().context()));
    }

    store.deleteUnfinishedWrites().join();

    assertThat(directory.toFile().list()).containsExactly("a");
    assertThat(store.getObject("a/b/c").join()).contains(FIRST);
  }

  @Test
  void repeatsWriteWhoseTemporaryFileIsDeleted() throws Exception {
    ByteString content = ByteString.copyFrom(new byte[32 << 20]);
    try (WatchService watcher = directory.getFileSystem().newWatchService()) {
      directory.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
      CompletableFuture<Boolean> write = store.putObjectIfAbsent("a/b", content);
      watcher.take();

      store.deleteUnfinishedWrites().join();

      assertThat(write.join()).isTrue();
    }
    assertThat(store.getObject("a/b").join()).contains(content);
  }

  @Test
  void removesDirectoriesWithTheirLastObject() {
    store.putObject("a/b/c", FIRST).join();
    store.deleteObject("a/b/c").join();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void failsProbeIfTheStoreIgnoresTheCondition() {
    try (ObjectStore unconditional =
        new BlockingObjectStore("unconditional") {
          @Override
          boolean write(String name, ByteString content, boolean onlyIfAbsent) {
            store.putObject(name, content).join();
            return true;
          }

          @Override
          Optional<ByteString> read(String name) {
            return store.getObject(name).join();
          }

          @Override
          boolean exists(String name) {
            return false;
          }

          @Override
          List<String> list(String name) {
            return store.listDirectory(name).join();
          }

          @Override
          void delete(String name) {
            store.deleteObject(name).join();
          }
        }) {
      assertThatThrownBy(ObjectStores.probeStore(unconditional)::join)
          .hasMessageContaining("ignores If-None-Match");
    }
  }

  @Test
  void isUnavailableWithoutTopDirectory() throws IOException {
    Files.delete(directory);
    for (CompletableFuture<?> request :
        List.of(store.putObject("a/b", FIRST), store.getObject("a"), store.listDirectory(""))) {
      assertThatThrownBy(request::join).hasMessageContaining("the directory does not exist");
    }
    assertThat(directory).doesNotExist();
  }

  @Test
  void keepsSymbolicLinkWhenItDeletesBelowIt(@TempDir Path otherDirectory) throws IOException {
    Files.createSymbolicLink(directory.resolve("bases"), otherDirectory);
    store.putObject("bases/1/base", FIRST).join();
    store.putObject("bases/2/base", SECOND).join();

    store.deleteObject("bases/1/base").join();

    assertThat(store.getObject("bases/2/base").join()).contains(SECOND);
    store.deleteObject("bases/2/base").join();
    assertThat(directory.resolve("bases")).isSymbolicLink();
  }

  @Test
  void isUnavailableBelowSymbolicLinkWithoutTarget() throws IOException {
    Files.createSymbolicLink(directory.resolve("erasures"), directory.resolve(".unmounted"));

    for (CompletableFuture<?> request :
        List.of(
            store.getObject("erasures/1"),
            store.listDirectory("erasures/"),
            store.deleteObject("erasures/1"))) {
      assertThatThrownBy(request::join).hasMessageContaining("has no target");
    }
  }

  /** A process can be killed between a change and its sync, so a repeated request syncs too. */
  @Test
  void syncsDirectoriesForDeleteAndForAdoptedObject() throws IOException {
    store.putObject("a/b/1", FIRST).join();
    store.putObject("a/c/1", FIRST).join();
    List<Path> syncedPaths = new CopyOnWriteArrayList<>();
    try (ObjectStore recording =
        new DirectoryObjectStore(
            directory, new MountGuard(/* recordFile= */ null), syncedPaths::add)) {
      recording.syncObject("a/b/1").join();
      assertThat(syncedPaths)
          .containsExactly(directory.resolve("a/b"), directory.resolve("a"), directory);

      for (int attempt = 0; attempt < 2; attempt++) {
        syncedPaths.clear();
        recording.deleteObject("a/b/1").join();
        assertThat(syncedPaths).endsWith(directory.resolve("a"));
      }
    }
  }
}
