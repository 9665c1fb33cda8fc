package io.nomadtree.client.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a damaged database file without SQLite. Closing any descriptor of a file releases the
 * process's locks on it, so an instance is closed only while the database is closed.
 */
final class SqlitePages implements AutoCloseable {
  interface RowConsumer {
    /** An {@link IOException} skips the row. */
    void accept(long rowId, byte[] lastColumn) throws IOException;
  }

  private static final byte[] MAGIC = "SQLite format 3".getBytes(StandardCharsets.US_ASCII);
  private static final int PAGE_SIZE_OFFSET = 16;
  private static final int PAGE_COUNT_OFFSET = 28;
  private static final int LEAF_HEADER_BYTES = 8;
  private static final int FIRST_BLOB_TYPE = 12;

  private final Path path;
  private @Nullable RandomAccessFile file;

  SqlitePages(Path path) {
    this.path = path;
  }

  /** Extends the file with zeros to the size in its header, and returns whether it was shorter. */
  boolean tryRestoreSize() {
    try {
      long size = (long) readPageSize() * readBytes(PAGE_COUNT_OFFSET, Integer.BYTES).getInt();
      if (size <= getFile().length()
          || !Objects.equals(readBytes(0, MAGIC.length), ByteBuffer.wrap(MAGIC))) {
        return false;
      }
      getFile().setLength(size);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Reports each row of {@code columnCount} columns that ends with a blob, whether or not a table
   * leads to its page. A row can be damaged, deleted or repeated.
   */
  void forEachRow(int columnCount, RowConsumer consumer) {
    int pageSize;
    try {
      pageSize = readPageSize();
    } catch (IOException e) {
      throw new StoreException("cannot read " + path + ": " + e, e);
    }
    for (long start = pageSize; start < path.toFile().length(); start += pageSize) {
      try {
        ByteBuffer page = readBytes(start, pageSize);
        byte[] bytes = new byte[pageSize];
        page.get(bytes);
        // The page's type and cell count can be damaged, so its cell pointers decide.
        for (int offset = LEAF_HEADER_BYTES;
            offset < pageSize && page.getChar(offset) > offset && page.getChar(offset) < pageSize;
            offset += Character.BYTES) {
          readCell(bytes, page.getChar(offset), columnCount, consumer);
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

  private void readCell(byte[] page, int offset, int columnCount, RowConsumer consumer) {
    try {
      ByteBuffer cell = ByteBuffer.wrap(page, offset, page.length - offset);
      long size = readVarint(cell);
      long rowId = readVarint(cell);
      if (size <= 0 || size > Math.min(getFile().length(), Integer.MAX_VALUE)) {
        return;
      }
      byte[] row = readPayload(cell, (int) size, page.length);
      ByteBuffer header = ByteBuffer.wrap(row);
      long headerSize = readVarint(header);
      long lastType = 0;
      for (int index = 0; index < columnCount; index++) {
        lastType = readVarint(header);
      }
      long blobSize = (lastType - FIRST_BLOB_TYPE) / 2;
      if (header.position() == headerSize && blobSize > 0 && blobSize < size) {
        consumer.accept(rowId, Arrays.copyOfRange(row, (int) (size - blobSize), row.length));
      }
    } catch (IOException | BufferUnderflowException e) {
      // It is damaged, or no cell of a table's leaf.
    }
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

  private int readPageSize() throws IOException {
    return readBytes(PAGE_SIZE_OFFSET, Character.BYTES).getChar();
  }

  private ByteBuffer readBytes(long offset, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    getFile().seek(offset);
    getFile().readFully(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private RandomAccessFile getFile() throws IOException {
    if (file == null) {
      file = new RandomAccessFile(path.toFile(), "rw");
    }
    return file;
  }
}
