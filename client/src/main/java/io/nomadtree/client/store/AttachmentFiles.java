package io.nomadtree.client.store;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import okio.BufferedSource;
import okio.Okio;
import org.jspecify.annotations.Nullable;

/**
 * Attachments as the files {@code KEY.content} and {@code KEY.record}. They are outside the main
 * database, whose repair reads every page. It uses no FileChannel, which an interrupt would fail.
 */
final class AttachmentFiles implements AttachmentStorage {
  private static final int BUFFER_BYTES = 256 << 10;

  private final Path directory;
  private final SpaceReserve reserve;

  AttachmentFiles(Path directory, SpaceReserve reserve) {
    this.directory = directory;
    this.reserve = reserve;
  }

  @Override
  public List<String> listKeys() {
    Set<String> keys = new TreeSet<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        if (name.matches("[0-9a-z-]+\\.(content|record|partial)")) {
          keys.add(name.substring(0, name.indexOf('.')));
        }
      }
    } catch (NoSuchFileException e) {
      // The first attachment creates the directory.
    } catch (IOException | DirectoryIteratorException e) {
      throw createReadException(directory.toFile(), e);
    }
    return new ArrayList<>(keys);
  }

  @Override
  public void writeContent(String key, InputStream content) {
    // An attachment must not take the space of later orders.
    reserve.refill();
    StoreFiles.createDirectory(directory);
    File file = getFile(key, "content");
    byte[] buffer = new byte[BUFFER_BYTES];
    try (FileOutputStream output = new FileOutputStream(file)) {
      for (int count; (count = content.read(buffer)) >= 0; ) {
        output.write(buffer, 0, count);
      }
      output.getFD().sync();
    } catch (IOException e) {
      throw new StoreException(StoreException.Kind.NO_SPACE, "cannot write " + file + ": " + e, e);
    }
    StoreFiles.syncDirectory(directory);
  }

  @Override
  public byte[] readContent(String key, int offset, int byteCount) {
    File file = getFile(key, "content");
    try (RandomAccessFile input = new RandomAccessFile(file, "r")) {
      byte[] content = new byte[(int) Math.max(0, Math.min(byteCount, input.length() - offset))];
      input.seek(offset);
      input.readFully(content);
      return content;
    } catch (IOException e) {
      throw createReadException(file, e);
    }
  }

  /** The record of an upload is small, and leads to the release of its content. */
  @Override
  public void writeRecord(String key, LocalAttachment record) {
    reserve.runWrite(() -> replaceRecord(key, record));
  }

  private void replaceRecord(String key, LocalAttachment record) {
    File file = getFile(key, "partial");
    try {
      try (FileOutputStream output = new FileOutputStream(file)) {
        output.write(Checksums.encodeValue(Checksums.NO_KEY, record.toByteArray()));
        output.getFD().sync();
      }
      Files.move(file.toPath(), getFile(key, "record").toPath(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new StoreException(StoreException.Kind.NO_SPACE, "cannot write " + file + ": " + e, e);
    }
    StoreFiles.syncDirectory(directory);
  }

  @Override
  public @Nullable LocalAttachment readRecord(String key) {
    File file = getFile(key, "record");
    try (BufferedSource input = Okio.buffer(Okio.source(file))) {
      byte[] value = input.readByteArray();
      if (!Checksums.hasChecksum(value)) {
        throw new IOException("the record has no checksum");
      }
      return LocalAttachment.parseFrom(Checksums.decodeValue(Checksums.NO_KEY, value));
    } catch (IOException e) {
      if (Files.notExists(file.toPath())) {
        return null;
      }
      throw createReadException(file, e);
    }
  }

  /** The record is first, because one without content would report a damaged attachment. */
  @Override
  public void deleteAttachment(String key) {
    for (String extension : List.of("record", "partial", "content")) {
      File file = getFile(key, extension);
      try {
        Files.deleteIfExists(file.toPath());
      } catch (IOException e) {
        throw new StoreException("cannot delete " + file + ": " + e, e);
      }
    }
    if (!Files.notExists(directory)) {
      StoreFiles.syncDirectory(directory);
    }
  }

  private static StoreException createReadException(File file, Exception cause) {
    return new StoreException(
        StoreException.Kind.DAMAGED, "cannot read " + file + ": " + cause, cause);
  }

  private File getFile(String key, String extension) {
    return directory.resolve(key + "." + extension).toFile();
  }
}
