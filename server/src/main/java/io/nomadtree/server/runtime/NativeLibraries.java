package io.nomadtree.server.runtime;

import com.github.luben.zstd.util.Native;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Loads native libraries that are extracted from a jar, and leaves no copy behind for a kill to
 * leak.
 */
public final class NativeLibraries {
  private NativeLibraries() {}

  /** Extracts one library and loads it. */
  public interface Loader {
    void loadFrom(String directory) throws Exception;
  }

  /**
   * Loads zstd now. Otherwise a static initializer loads it at its first use, and the JVM never
   * repeats an initializer that has failed.
   */
  public static void loadZstd() {
    loadLibrary("zstd", directory -> Native.load(new File(directory)));
  }

  /** Runs {@code loader} with a new temporary directory, and deletes that. */
  public static void loadLibrary(String name, Loader loader) {
    try {
      Path directory = Files.createTempDirectory("nomadtree-library-");
      try {
        loader.loadFrom(directory.toString());
      } finally {
        // A file system can refuse to delete a mapped file, which is no reason to fail.
        for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
          boolean _ = file.delete();
        }
        boolean _ = directory.toFile().delete();
      }
    } catch (Exception | UnsatisfiedLinkError e) {
      throw new IllegalStateException(
          "cannot load the native library of %s; java.io.tmpdir=%s must be writable and not mounted noexec: %s"
              .formatted(name, System.getProperty("java.io.tmpdir"), e.getMessage()),
          e);
    }
  }
}
