package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chunks of an unfinished download, in a database that exists only while there are some. */
final class StagedDownload implements AutoCloseable {
  private static final String FILE_NAME = "download.sqlite";

  private final Path directory;
  private @Nullable SqliteDatabase database;

  StagedDownload(Path directory) {
    this.directory = directory;
  }

  /** Opens the database that an earlier instance left, and returns its row, or null. */
  @Nullable StateRow load() {
    if (!Files.exists(directory.resolve(FILE_NAME))) {
      return null;
    }
    try {
      database = new SqliteDatabase(directory.resolve(FILE_NAME));
      return StateRow.find(database);
    } catch (StoreException e) {
      delete();
      return null;
    }
  }

  boolean exists() {
    return database != null;
  }

  void append(StateRow row, List<ByteString> chunks) {
    boolean isNew = database == null;
    SqliteDatabase current =
        database != null ? database : new SqliteDatabase(directory.resolve(FILE_NAME));
    database = current;
    row.commit(
        current,
        () -> {
          if (isNew) {
            StateRow.TABLE.createIfAbsent(current);
            current.update("CREATE TABLE chunks (id INTEGER PRIMARY KEY, chunk BLOB NOT NULL)");
          }
          current.updateAll(
              "INSERT INTO chunks (chunk) VALUES (?)",
              chunks,
              chunk -> new Object[] {Checksums.encodeValue(Checksums.NO_KEY, chunk.toByteArray())});
        });
  }

  /** Returns the staged chunks, each read on access, followed by {@code lastChunks}. */
  List<ByteString> listChunks(List<ByteString> lastChunks) {
    SqliteDatabase current = database;
    if (current == null) {
      return lastChunks;
    }
    List<Long> ids = current.query("SELECT id FROM chunks ORDER BY 1", row -> row.getLong(1));
    if (!current.isIntact("chunks")) {
      throw new StoreException(StoreException.Kind.DAMAGED, FILE_NAME + " is damaged", null);
    }
    return new AbstractList<>() {
      @Override
      public ByteString get(int index) {
        return index < ids.size()
            ? readChunk(current, ids.get(index))
            : lastChunks.get(index - ids.size());
      }

      @Override
      public int size() {
        return ids.size() + lastChunks.size();
      }
    };
  }

  void delete() {
    close();
    StoreFiles.deleteFiles(directory, name -> name.startsWith(FILE_NAME));
  }

  @Override
  public void close() {
    SqliteDatabase current = database;
    database = null;
    if (current != null) {
      current.close();
    }
  }

  private static ByteString readChunk(SqliteDatabase database, long id) {
    return UnsafeByteOperations.unsafeWrap(
        database
            .query(
                "SELECT chunk FROM chunks WHERE id = ?",
                row -> Checksums.decodeValue(Checksums.NO_KEY, row.getBytes(1)),
                id)
            .get(0));
  }
}
