package io.nomadtree.cli.attachment;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Writes a downloaded attachment, so that the file appears only once it is whole. */
public final class OutputFile {
  /** Throws unless it has written the right content. */
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private OutputFile() {}

  public static void write(Path file, ContentWriter writer) throws IOException {
    Path directory = Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
    if (!Files.isDirectory(directory) || (Files.exists(file) && !Files.isRegularFile(file))) {
      throw new IOException("cannot write " + file + ": it is not a file in an existing directory");
    }
    Path temporaryFile = Files.createTempFile(directory, ".attachment-", ".partial");
    try {
      try (OutputStream output = Files.newOutputStream(temporaryFile)) {
        writer.writeContent(output);
      }
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
