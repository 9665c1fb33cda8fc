package io.nomadtree.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.auth.ClusterKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncryptedObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore openEmptyStore() throws IOException {
    return ObjectStoreLocation.ofDirectory(directory)
        .openStore(ClusterKey.generate(), Runnable::run);
  }

  @Test
  void storesNeitherPlaintextNorEqualCiphertexts() throws IOException {
    store.putObject("a", SECOND).join();
    String stored = Files.readString(directory.resolve("a"), StandardCharsets.ISO_8859_1);
    store.putObject("a", SECOND).join();
    assertThat(stored)
        .doesNotContain("second")
        .isNotEqualTo(Files.readString(directory.resolve("a"), StandardCharsets.ISO_8859_1));
  }

  @Test
  void detectsEachChangedByteAndEachTruncation() throws IOException {
    store.putObject("a", FIRST).join();
    Path file = directory.resolve("a");
    byte[] intact = Files.readAllBytes(file);
    for (int i = 0; i < intact.length; i++) {
      byte[] changed = intact.clone();
      changed[i] ^= 1;
      Files.write(file, changed);
      assertDamaged("a");
      Files.write(file, Arrays.copyOf(intact, i));
      assertDamaged("a");
    }
  }

  @Test
  void detectsObjectUnderAnotherName() throws IOException {
    store.putObject("a", FIRST).join();
    Files.copy(directory.resolve("a"), directory.resolve("b"));
    assertDamaged("b");
  }

  @Test
  void namesAnotherKeyAsCause() throws IOException {
    ObjectStores.probeStore(store).join();
    try (ObjectStore other = openEmptyStore()) {
      assertThatThrownBy(ObjectStores.probeStore(other)::join)
          .hasMessageContaining("was encrypted with another archive key");
    }
  }

  private void assertDamaged(String name) {
    assertThatThrownBy(store.getObject(name)::join)
        .hasCauseInstanceOf(DamagedObjectException.class)
        .hasMessageContaining("object " + name);
  }
}
