package io.nomadtree.server.objectstore;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MountGuardTest {
  private Path directory;
  private Path archive;

  @BeforeEach
  void createDirectories(@TempDir Path temporary) throws IOException {
    directory = temporary.toRealPath();
    archive = Files.createDirectories(directory.resolve("share/archive"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"share", "share/archive"})
  void missesTheMountOfAnEarlierProcess(String mountPoint) throws IOException {
    startProcess(directory.resolve(mountPoint)).checkMounted(archive);

    assertThatThrownBy(() -> startProcess(directory.getRoot()).checkMounted(archive))
        .hasMessageContaining(directory.resolve(mountPoint) + " is no longer mounted");

    startProcess(directory.resolve(mountPoint)).checkMounted(archive);
  }

  @Test
  void acceptsTheEndOfAMountThatAlsoHadTheRecord() throws IOException {
    startProcess(directory).checkMounted(archive);

    assertThatCode(() -> startProcess(directory.getRoot()).checkMounted(archive))
        .doesNotThrowAnyException();
  }

  private MountGuard startProcess(Path mountPoint) {
    return new MountGuard(
        directory.resolve("record"), path -> path.startsWith(mountPoint) ? mountPoint : "root");
  }
}
