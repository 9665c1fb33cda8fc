package io.nomadtree.android;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads the ELF headers of the native libraries that an app gets with the packaged jar. */
final class NativeLibraryIT {
  private static final int MACHINE_OFFSET = 0x12;
  private static final int SEGMENT_TABLE_OFFSET = 0x20;
  private static final int SEGMENT_COUNT_OFFSET = 0x38;
  private static final int SEGMENT_HEADER_BYTES = 0x38;
  private static final int SEGMENT_ALIGNMENT_OFFSET = 0x30;
  private static final int LOADED_SEGMENT = 1;

  /** Android 15 runs on 64-bit devices with pages of this size. */
  private static final long PAGE_BYTES = 16 << 10;

  @ParameterizedTest
  @CsvSource({
    "armeabi-v7a, 40, false",
    "arm64-v8a, 183, true",
    "x86, 3, false",
    "x86_64, 62, true"
  })
  void hasBothLibrariesForEachAbi(String abi, short machine, boolean is64Bit) throws IOException {
    try (InputStream sqlite = getClass().getResourceAsStream("/lib/" + abi + "/libsqlitejdbc.so");
        ZipFile zstdArchive = new ZipFile(System.getProperty("zstdArchive"))) {
      ZipEntry zstd =
          zstdArchive.stream()
              .filter(entry -> entry.getName().startsWith("jni/" + abi + "/libzstd-jni"))
              .findFirst()
              .orElseThrow();
      checkLibrary(sqlite, machine, is64Bit);
      checkLibrary(zstdArchive.getInputStream(zstd), machine, is64Bit);
    }
  }

  private static void checkLibrary(InputStream input, short machine, boolean is64Bit)
      throws IOException {
    ByteBuffer elf = ByteBuffer.wrap(input.readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
    assertThat(elf.getShort(MACHINE_OFFSET)).isEqualTo(machine);
    for (int i = 0; is64Bit && i < elf.getShort(SEGMENT_COUNT_OFFSET); i++) {
      int header = (int) elf.getLong(SEGMENT_TABLE_OFFSET) + i * SEGMENT_HEADER_BYTES;
      if (elf.getInt(header) == LOADED_SEGMENT) {
        assertThat(elf.getLong(header + SEGMENT_ALIGNMENT_OFFSET))
            .isGreaterThanOrEqualTo(PAGE_BYTES);
      }
    }
  }
}
