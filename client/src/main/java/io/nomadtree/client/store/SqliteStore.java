package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The default store: one SQLite database in a directory. Each write is one SQLite transaction with
 * one sync of the write-ahead log. Only one instance, in one process, can have a directory open.
 */
public final class SqliteStore implements DeviceStore {
  static final String FILE_NAME = "device.sqlite";
  private static final int FORMAT_VERSION = 1;

  private final SqliteDatabase database;
  private final SqliteReplica replica;
  private DeviceState state = DeviceState.getDefaultInstance();

  private SqliteStore(SqliteDatabase database) {
    this.database = database;
    this.replica = new SqliteReplica(database);
  }

  /** Opens the store in {@code directory}, and creates both if necessary, for the owner alone. */
  public static SqliteStore open(Path directory) {
    try {
      if (!Files.isDirectory(directory)) {
        createDirectory(directory.toAbsolutePath());
      }
    } catch (IOException e) {
      throw new StoreException("cannot create store directory " + directory + ": " + e, e);
    }
    SqliteStore store = new SqliteStore(new SqliteDatabase(directory.resolve(FILE_NAME)));
    try {
      store.database.runTransaction(() -> store.initialize(directory));
    } catch (StoreException e) {
      store.close();
      throw e;
    }
    return store;
  }

  /** SQLite syncs the directory of its files, but not that directory's entry in its parent. */
  private static void createDirectory(Path directory) throws IOException {
    List<Path> changedParents = new ArrayList<>();
    for (Path path = directory;
        path.getParent() != null && !Files.exists(path);
        path = path.getParent()) {
      changedParents.add(path.getParent());
    }
    Files.createDirectories(directory);
    if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      for (Path parent : changedParents) {
        try (FileChannel channel = FileChannel.open(parent)) {
          channel.force(true);
        }
      }
    }
  }

  private void initialize(Path directory) {
    int version = database.query("PRAGMA user_version", row -> row.getInt(1)).get(0);
    if (version == 0) {
      database.update("CREATE TABLE state (id INTEGER PRIMARY KEY, state BLOB NOT NULL)");
      database.update(
          "CREATE TABLE outbox (sequence INTEGER PRIMARY KEY, nonce INTEGER NOT NULL UNIQUE,"
              + " verdict BLOB, payload BLOB NOT NULL)");
      database.update("CREATE TABLE staged_chunks (id INTEGER PRIMARY KEY, chunk BLOB NOT NULL)");
      replica.createTable();
      database.setPragma("user_version = " + FORMAT_VERSION);
    } else if (version != FORMAT_VERSION) {
      throw new StoreException(
          "store "
              + directory
              + " has format version "
              + version
              + "; this SDK reads version "
              + FORMAT_VERSION,
          null);
    }
    DeviceState storedState =
        database.queryFirst(
            "SELECT state FROM state", row -> DeviceState.parseFrom(row.getBytes(1)));
    state = storedState != null ? storedState : state;
  }

  @Override
  public @Nullable Node findNode(NodeId id) {
    return replica.findNode(id);
  }

  @Override
  public @Nullable Node findChild(NodeId parent, String name) {
    return replica.findChild(parent, name);
  }

  @Override
  public List<Node> getChildren(NodeId parent) {
    return replica.getChildren(parent);
  }

  @Override
  public DeviceState readState() {
    return state;
  }

  @Override
  public List<OutboxEntry> readEntries(long firstSequence, int maxCount) {
    return database.query(
        "SELECT sequence, payload, verdict FROM outbox WHERE sequence >= ? ORDER BY 1 LIMIT ?",
        SqliteStore::parseEntry,
        firstSequence,
        maxCount);
  }

  @Override
  public @Nullable OutboxEntry findEntry(long nonce) {
    return database.queryFirst(
        "SELECT sequence, payload, verdict FROM outbox WHERE nonce = ?",
        SqliteStore::parseEntry,
        nonce);
  }

  @Override
  public void writeEntries(DeviceState newState, List<OutboxEntry> entries) {
    write(
        newState,
        () ->
            database.updateAll(
                "INSERT INTO outbox VALUES (?, ?, ?, ?)"
                    + " ON CONFLICT (sequence) DO UPDATE SET verdict = excluded.verdict",
                entries,
                SqliteStore::toRow));
  }

  @Override
  public void deleteEntries(List<Long> sequences) {
    write(
        state,
        () ->
            database.updateAll(
                "DELETE FROM outbox WHERE sequence = ?",
                sequences,
                sequence -> new Object[] {sequence}));
  }

  @Override
  public void stageChunks(DeviceState newState, List<ByteString> chunks) {
    write(
        newState,
        () ->
            database.updateAll(
                "INSERT INTO staged_chunks (chunk) VALUES (?)",
                chunks,
                chunk -> new Object[] {chunk.toByteArray()}));
  }

  @Override
  public void discardStagedChunks(DeviceState newState) {
    write(newState, this::deleteStagedChunks);
  }

  @Override
  public void applyDownload(
      DeviceState newState, List<ByteString> lastChunks, boolean clearsReplica) {
    write(
        newState,
        () -> {
          replica.applyChunks(listChunks(lastChunks), clearsReplica);
          deleteStagedChunks();
        });
  }

  @Override
  public void close() {
    database.close();
  }

  private void write(DeviceState newState, Runnable changes) {
    database.runTransaction(
        () -> {
          changes.run();
          if (!newState.equals(state)) {
            database.update("INSERT OR REPLACE INTO state VALUES (0, ?)", newState.toByteArray());
          }
        });
    state = newState;
  }

  private void deleteStagedChunks() {
    database.update("DELETE FROM staged_chunks WHERE id > 0");
  }

  /** Returns the staged chunks, each read on access, followed by {@code lastChunks}. */
  private List<ByteString> listChunks(List<ByteString> lastChunks) {
    List<Long> ids =
        database.query("SELECT id FROM staged_chunks ORDER BY 1", row -> row.getLong(1));
    return new AbstractList<>() {
      @Override
      public ByteString get(int index) {
        return index < ids.size() ? readChunk(ids.get(index)) : lastChunks.get(index - ids.size());
      }

      @Override
      public int size() {
        return ids.size() + lastChunks.size();
      }
    };
  }

  private ByteString readChunk(long id) {
    return UnsafeByteOperations.unsafeWrap(
        database
            .query("SELECT chunk FROM staged_chunks WHERE id = ?", row -> row.getBytes(1), id)
            .get(0));
  }

  private static @Nullable Object[] toRow(OutboxEntry entry) {
    Verdict verdict = entry.verdict();
    return new @Nullable Object[] {
      entry.sequence(),
      entry.transaction().getId().getNonce(),
      verdict == null ? null : verdict.toByteArray(),
      entry.transaction().toByteArray()
    };
  }

  private static OutboxEntry parseEntry(ResultSet row) throws SQLException, IOException {
    byte[] verdict = row.getBytes(3);
    return new OutboxEntry(
        row.getLong(1),
        Transaction.parseFrom(row.getBytes(2)),
        verdict == null ? null : Verdict.parseFrom(verdict));
  }
}
