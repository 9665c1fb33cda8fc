package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.integration.commands.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore refuses a damaged backup before it contacts a cluster. */
class DamagedBackupTest {
  @TempDir Path backup;
  private Path manifest;
  private Path pages;

  @BeforeEach
  void extractBackup() throws IOException {
    FormatFixtures.extract("backup-1", backup);
    manifest = backup.resolve("manifest.json");
    pages = backup.resolve("00004-tree.pages");
    assertThat(verifyBackup().assertSuccess()).startsWith("Verified timestamp ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest.json", "manifest.sha256", "00004-tree.pages"})
  void refusesMissingFile(String name) throws IOException {
    Files.delete(backup.resolve(name));

    verifyBackup().assertFailure(1, "is incomplete: it has no " + name);
  }

  @Test
  void refusesTruncatedFile() throws IOException {
    Files.write(pages, Arrays.copyOf(Files.readAllBytes(pages), 100));

    verifyBackup().assertFailure(1, "is incomplete: 00004-tree.pages has 100 of ");
  }

  @Test
  void refusesFlippedBit() throws IOException {
    byte[] content = Files.readAllBytes(pages);
    content[content.length / 2] ^= 1;
    Files.write(pages, content);

    verifyBackup().assertFailure(1, "is corrupt: 00004-tree.pages");
  }

  @Test
  void refusesChangedManifest() throws IOException {
    Files.writeString(
        manifest, Files.readString(manifest).replace("\"epoch\" : 1", "\"epoch\" : 3"));

    verifyBackup().assertFailure(1, "is corrupt: manifest.json");
  }

  @Test
  void refusesNewerFormat() throws IOException {
    Files.writeString(manifest, "{\"formatVersion\": 7, \"volumes\": []}");

    verifyBackup().assertFailure(1, "has format version 7; this release reads versions 1 to 6");
  }

  private CommandResult verifyBackup() {
    return CommandResult.runCommand("restore", backup, "--verify-only");
  }
}
