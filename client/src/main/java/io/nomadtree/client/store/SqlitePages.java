package io.nomadtree.client.store;

import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a damaged database file without SQLite. Closing any descriptor of a file releases the
 * process's locks on it, so an instance is closed only while the database is closed.
 */
final class SqlitePages implements AutoCloseable {
  interface RowConsumer {
    /** An {@link IOException} skips the row. */
    void accept(long rowId, List<@Nullable Object> columns) throws IOException;
  }

  private static final byte[] MAGIC = "SQLite format 3".getBytes(StandardCharsets.US_ASCII);

  /** SQLite's default, which no release has changed. */
  private static final int PAGE_BYTES = 4096;

  private static final int FILE_HEADER_BYTES = 100;
  private static final byte TABLE_LEAF_TYPE = 13;
  private static final int[] BYTE_COUNTS_BY_TYPE = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0};
  private static final int INTEGER_ONE_TYPE = 9;
  private static final int LEAF_HEADER_BYTES = 8;
  private static final int FIRST_BLOB_TYPE = 12;

  /**
   * An empty file, created when reads first fail widely, and deleted by the next successful open.
   */
  private static final String OUTAGE_MARKER_NAME = "read-outage";

  private static final String COPY_NAME = "repaired.sqlite";

  /** A longer failure counts as bad sectors, however many pages it affects. */
  private static final long MAX_OUTAGE_MILLIS = 10 * 60_000;

  private final Path path;
  private @Nullable RandomAccessFile file;

  /** It identifies {@link #file}, which the repair of another process can replace. */
  private @Nullable Object fileKey;

  private boolean hasCheckedAllPages;

  SqlitePages(Path path) {
    this.path = path;
  }

  /**
   * Writes a header and an empty schema, and pads a truncated last page. The other pages stay, and
   * are not free, so SQLite does not overwrite them. The database must be closed. It throws while a
   * failure to read that page counts as temporary.
   */
  void resetFirstPage(int userVersion) {
    if (!isReadable(0) && !hasOutageExpired()) {
      throw new StoreException("cannot read " + path, null);
    }
    try {
      lockFile();
      // A single page would be that of a new database.
      long pageCount = Math.max(2, (getFile().length() + PAGE_BYTES - 1) / PAGE_BYTES);
      getFile().setLength(pageCount * PAGE_BYTES);
      getFile().seek(0);
      getFile().write(createFirstPage(userVersion));
      getFile().getFD().sync();
    } catch (IOException e) {
      throw new StoreException(StoreException.Kind.NO_SPACE, "cannot repair " + path + ": " + e, e);
    }
  }

  /**
   * As {@link #resetFirstPage}, in a copy that replaces the file, for a sector that a write has not
   * repaired. It throws unless all other pages are readable, because the copy would lose them.
   */
  void moveToCopy(int userVersion) {
    Path copy = path.resolveSibling(COPY_NAME);
    try {
      lockFile();
      try (FileOutputStream output = new FileOutputStream(copy.toFile())) {
        output.write(createFirstPage(userVersion));
        for (long start = PAGE_BYTES, end = readFileSize(); start < end; start += PAGE_BYTES) {
          output.write(readOnce(start, PAGE_BYTES).array());
        }
        output.getFD().sync();
        Files.move(copy, path, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(copy);
      }
    } catch (IOException e) {
      throw new StoreException(StoreException.Kind.NO_SPACE, "cannot copy " + path + ": " + e, e);
    }
    StoreFiles.syncDirectory(Objects.requireNonNull(path.toAbsolutePath().getParent()));
  }

  /** Another process can have repaired and opened the file. Closing it releases this lock. */
  private void lockFile() throws IOException {
    if (getFile().getChannel().tryLock() == null || !Objects.equals(fileKey, readFileKey())) {
      throw new StoreException("store " + path + " is already open in another process", null);
    }
  }

  private @Nullable Object readFileKey() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private static byte[] createFirstPage(int userVersion) {
    // The offsets are those of https://sqlite.org/fileformat.html. The page count 0 is unknown.
    ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES).put(MAGIC).put((byte) 0);
    page.putChar((char) PAGE_BYTES)
        .put(/* WAL, and fixed sizes */ new byte[] {2, 2, 0, 64, 32, 32});
    page.putInt(44, /* schema format */ 4).putInt(56, /* UTF-8 */ 1).putInt(60, userVersion);
    page.putInt(68, /* application ID */ userVersion);
    page.put(FILE_HEADER_BYTES, TABLE_LEAF_TYPE).putChar(FILE_HEADER_BYTES + 5, (char) PAGE_BYTES);
    return page.array();
  }

  /**
   * Throws if reads fail too widely for bad sectors: that of the first page, which the open has
   * read or written, or those of more than a quarter of all pages. The latter counts as temporary
   * for {@link #MAX_OUTAGE_MILLIS}.
   */
  void checkReadable() {
    long pageCount = hasCheckedAllPages ? 0 : readFileSize() / PAGE_BYTES;
    long failureCount = LongStream.range(0, pageCount).filter(index -> !isReadable(index)).count();
    if (!isReadable(0) || (failureCount > Math.max(2, pageCount / 4) && !hasOutageExpired())) {
      throw new StoreException("cannot read " + path, null);
    }
    hasCheckedAllPages = true;
  }

  /** Skips the count of unreadable pages, because those that an earlier repair left stay so. */
  void acceptBadSectors() {
    hasCheckedAllPages = true;
  }

  /** A kill during {@link #moveToCopy} leaves a copy of the outbox. */
  void deleteRepairFiles() {
    path.resolveSibling(OUTAGE_MARKER_NAME).toFile().delete();
    path.resolveSibling(COPY_NAME).toFile().delete();
  }

  /** Creates the marker if it is missing. */
  private boolean hasOutageExpired() {
    Path marker = path.resolveSibling(OUTAGE_MARKER_NAME);
    try {
      marker.toFile().createNewFile();
      long startMillis = Files.getLastModifiedTime(marker).toMillis();
      return Math.abs(System.currentTimeMillis() - startMillis) > MAX_OUTAGE_MILLIS;
    } catch (IOException e) {
      return false;
    }
  }

  /** {@code File.length} would report a failure as an empty file, which has no rows to recover. */
  private long readFileSize() {
    try {
      return Files.size(path);
    } catch (IOException e) {
      throw new StoreException("cannot read the size of " + path + ": " + e, e);
    }
  }

  private boolean isReadable(long pageIndex) {
    try {
      readOnce(pageIndex * PAGE_BYTES, PAGE_BYTES);
      return true;
    } catch (IOException e) {
      return e instanceof EOFException;
    }
  }

  /**
   * Reports each row, whether or not a table leads to its page. A column is null, a {@code Long} or
   * a {@code byte[]}. A row can be damaged, deleted or repeated.
   */
  void forEachRow(RowConsumer consumer) {
    long fileSize = readFileSize();
    for (long start = PAGE_BYTES; start < fileSize; start += PAGE_BYTES) {
      try {
        ByteBuffer page = readBytes(start, PAGE_BYTES);
        byte[] bytes = new byte[PAGE_BYTES];
        page.get(bytes);
        // The page's type and cell count can be damaged, so its cell pointers decide.
        for (int offset = LEAF_HEADER_BYTES;
            offset < PAGE_BYTES
                && page.getChar(offset) > offset
                && page.getChar(offset) < PAGE_BYTES;
            offset += Character.BYTES) {
          readCell(bytes, page.getChar(offset), fileSize, consumer);
        }
      } catch (IOException e) {
        // The pages after a bad sector can be readable.
      }
    }
  }

  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new StoreException("cannot close " + path + ": " + e, e);
    }
  }

  private void readCell(byte[] page, int offset, long fileSize, RowConsumer consumer) {
    try {
      ByteBuffer cell = ByteBuffer.wrap(page, offset, page.length - offset);
      long size = readVarint(cell);
      long rowId = readVarint(cell);
      if (size <= 0 || size > Math.min(fileSize, Integer.MAX_VALUE)) {
        return;
      }
      byte[] row = readPayload(cell, (int) size, page.length);
      ByteBuffer header = ByteBuffer.wrap(row);
      long headerSize = readVarint(header);
      if (headerSize <= 0 || headerSize > Math.min(size, PAGE_BYTES)) {
        return;
      }
      ByteBuffer body = ByteBuffer.wrap(row, (int) headerSize, (int) (size - headerSize));
      List<@Nullable Object> columns = new ArrayList<>();
      while (header.position() < headerSize) {
        columns.add(readColumn(readVarint(header), body));
      }
      if (!body.hasRemaining()) {
        consumer.accept(rowId, columns);
      }
    } catch (IOException | BufferUnderflowException e) {
      // It is damaged, or no cell of a table's leaf.
    }
  }

  private static @Nullable Object readColumn(long type, ByteBuffer body) throws IOException {
    long byteCount =
        type >= 0 && type < FIRST_BLOB_TYPE
            ? BYTE_COUNTS_BY_TYPE[(int) type]
            : (type - FIRST_BLOB_TYPE) / 2;
    if (byteCount < 0 || byteCount > body.remaining()) {
      throw new IOException("a column exceeds its row");
    }
    byte[] bytes = new byte[(int) byteCount];
    body.get(bytes);
    if (type == 0 || type >= FIRST_BLOB_TYPE) {
      return type == 0 ? null : bytes;
    }
    return byteCount > 0 ? new BigInteger(bytes).longValue() : type == INTEGER_ONE_TYPE ? 1L : 0L;
  }

  /** Joins the bytes in {@code cell} and in its overflow pages, by SQLite's rule for the split. */
  private byte[] readPayload(ByteBuffer cell, int size, int pageSize) throws IOException {
    int maxLocalSize = pageSize - 35;
    int minLocalSize = (pageSize - 12) * 32 / 255 - 23;
    int overflowSize = pageSize - Integer.BYTES;
    int localSize =
        size <= maxLocalSize ? size : minLocalSize + (size - minLocalSize) % overflowSize;
    int offset = localSize <= maxLocalSize ? localSize : minLocalSize;
    byte[] payload = new byte[size];
    cell.get(payload, 0, offset);
    for (long pageNumber = offset < size ? cell.getInt() : 0;
        offset < size;
        offset += overflowSize) {
      ByteBuffer page = readBytes((pageNumber - 1) * pageSize, pageSize);
      pageNumber = page.getInt();
      page.get(payload, offset, Math.min(overflowSize, size - offset));
    }
    return payload;
  }

  /** No size or row ID of a store needs the ninth byte, which has eight bits. */
  private static long readVarint(ByteBuffer input) {
    long value = 0;
    byte next;
    do {
      next = input.get();
      value = (value << 7) | (next & 0x7F);
    } while (next < 0);
    return value;
  }

  private ByteBuffer readBytes(long offset, int byteCount) throws IOException {
    try {
      return readOnce(offset, byteCount);
    } catch (IOException e) {
      checkReadable();
      return readOnce(offset, byteCount);
    }
  }

  private ByteBuffer readOnce(long offset, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    getFile().seek(offset);
    getFile().readFully(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private RandomAccessFile getFile() throws IOException {
    if (file == null) {
      fileKey = readFileKey();
      file = new RandomAccessFile(path.toFile(), "rw");
    }
    return file;
  }
}
