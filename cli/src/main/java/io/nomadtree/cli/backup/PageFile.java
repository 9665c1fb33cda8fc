package io.nomadtree.cli.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.nomadtree.core.Hashes;
import io.nomadtree.server.proto.BackupPage;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;

/** One data file of a backup: compressed {@link BackupPage}s, each after its length as a varint. */
record PageFile(String name, long byteCount, String sha256) {
  /** Writes a new file. For one thread at a time. */
  static final class Writer implements AutoCloseable {
    private final String name;
    private final FileChannel channel;
    private final MessageDigest digest = Hashes.createSha256();
    private final CodedOutputStream output;

    Writer(Path directory, String name) throws IOException {
      this.name = name;
      channel = DurableFiles.createSecretFile(directory.resolve(name));
      output =
          CodedOutputStream.newInstance(
              new DigestOutputStream(Channels.newOutputStream(channel), digest));
    }

    /** Returns the size of the file. */
    long appendPage(ByteString compressedPage) throws IOException {
      if (!compressedPage.isEmpty()) {
        output.writeBytesNoTag(compressedPage);
        output.flush();
      }
      return channel.position();
    }

    /** Makes the content durable. */
    PageFile finishFile() throws IOException {
      channel.force(true);
      return new PageFile(name, channel.position(), HexFormat.of().formatHex(digest.digest()));
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  /** Throws unless the file in {@code directory} has the recorded size and checksum. */
  void verifyContent(Path directory) throws IOException {
    readVerified(directory, input -> input.transferTo(OutputStream.nullOutputStream()));
  }

  /**
   * Passes each compressed page to {@code consumer}, and then throws as {@link #verifyContent}
   * does.
   */
  void readPages(Path directory, PageConsumer consumer) throws IOException {
    readVerified(
        directory,
        input -> {
          CodedInputStream pages = CodedInputStream.newInstance(input);
          while (!pages.isAtEnd()) {
            consumer.accept(pages.readBytes());
          }
        });
  }

  interface PageConsumer {
    void accept(ByteString compressedPage) throws IOException;
  }

  private interface StreamReader {
    void read(InputStream input) throws IOException;
  }

  private void readVerified(Path directory, StreamReader reader) throws IOException {
    Manifest.checkPresent(directory, name);
    Path file = directory.resolve(name);
    if (Files.size(file) < byteCount) {
      throw new IOException(
          "backup %s is incomplete: %s has %d of %d bytes"
              .formatted(directory, name, Files.size(file), byteCount));
    }
    MessageDigest digest = Hashes.createSha256();
    try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
      reader.read(input);
    }
    if (!HexFormat.of().formatHex(digest.digest()).equals(sha256)) {
      throw Manifest.createCorruptionError(directory, name);
    }
  }
}
