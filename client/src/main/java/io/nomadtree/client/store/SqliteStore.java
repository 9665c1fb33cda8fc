package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import io.nomadtree.client.query.ChildIndex;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The default store: SQLite databases in a directory. The main one holds the outbox. Downloaded
 * data is in others, so that it can be erased, and rebuilt after damage, by deleting files. Only
 * one instance, in one process, can have a directory open.
 */
public final class SqliteStore implements DeviceStore {
  static final String FILE_NAME = "device.sqlite";
  private static final int FORMAT_VERSION = 2;

  private final Path directory;
  private final SpaceReserve reserve;
  private final SqliteDatabase main;
  private final ReplicaFiles replicas;
  private final StagedDownload download;
  private final SqliteIndexes indexes = new SqliteIndexes();
  private StateRow current;
  private boolean isVerified;

  private SqliteStore(Path directory, SpaceReserve reserve) {
    this.directory = directory;
    this.reserve = reserve;
    main = new SqliteDatabase(directory.resolve(FILE_NAME));
    replicas = new ReplicaFiles(directory, main);
    download = new StagedDownload(directory);
    try {
      main.runTransaction(this::upgradeFormat);
      current = StateRow.read(main);
      loadDownloadedData();
    } catch (StoreException e) {
      close();
      throw e;
    }
  }

  /** Opens the store in {@code directory}, and creates both if necessary, for the owner alone. */
  public static SqliteStore open(Path directory) {
    return open(directory, new SpaceReserve(directory.resolve("reserve")));
  }

  private static SqliteStore open(Path directory, SpaceReserve reserve) {
    SqliteStore[] opened = new SqliteStore[1];
    reserve.runWrite(
        () -> {
          StoreFiles.createDirectory(directory);
          opened[0] = new SqliteStore(directory, reserve);
        });
    reserve.tryRefill();
    return opened[0];
  }

  private void upgradeFormat() {
    int version = main.query("PRAGMA user_version", row -> row.getInt(1)).get(0);
    if (version < 0 || version > FORMAT_VERSION) {
      throw new StoreException(
          "store "
              + directory
              + " has format version "
              + version
              + "; this SDK reads versions 1 to "
              + FORMAT_VERSION,
          null);
    }
    if (version == 0) {
      StateRow.createTable(main);
      main.update(
          "CREATE TABLE outbox (sequence INTEGER PRIMARY KEY, nonce INTEGER NOT NULL UNIQUE,"
              + " verdict BLOB, payload BLOB NOT NULL)");
    }
    if (version < FORMAT_VERSION) {
      ReplicaFiles.createTable(main, version == 0 ? ReplicaFiles.NO_FILE : ReplicaFiles.MAIN_FILE);
      main.setPragma("user_version = " + FORMAT_VERSION);
    }
  }

  /** Selects the newest metadata, and drops the downloaded data that does not belong to it. */
  private void loadDownloadedData() {
    boolean isReplicaValid = replicas.load();
    SqliteDatabase replica = replicas.findDatabase();
    StateRow replicaRow = replica == null ? null : StateRow.read(replica);
    StateRow downloadRow = download.load();
    for (StateRow row : new @Nullable StateRow[] {replicaRow, downloadRow}) {
      current = row != null && row.revision() > current.revision() ? row : current;
    }
    DeviceState.Builder state = current.state().toBuilder();
    if (!isReplicaValid
        || (replicaRow != null && replicaRow.state().getWatermark() != state.getWatermark())) {
      replicas.select(ReplicaFiles.NO_FILE);
      state.clearCursor().clearScope().clearResumeToken();
    }
    if (downloadRow == null
        || !downloadRow.state().getResumeToken().equals(state.getResumeToken())) {
      download.delete();
      state.clearResumeToken();
    }
    current = new StateRow(current.revision(), state.build());
    deleteObsoleteReplicas();
  }

  @Override
  public DeviceStore openSubjectStore(String subject) {
    String name = "subject-" + okio.ByteString.encodeUtf8(subject).sha256().substring(0, 16).hex();
    return open(directory.resolve(name), reserve);
  }

  @Override
  public @Nullable Node findNode(NodeId id) {
    return readReplica(replica -> replica.findNode(id));
  }

  @Override
  public @Nullable Node findChild(NodeId parent, String name) {
    return readReplica(replica -> replica.findChild(parent, name));
  }

  @Override
  public List<Node> getChildren(NodeId parent) {
    List<Node> children = readReplica(replica -> replica.getChildren(parent));
    return children != null ? children : List.of();
  }

  @Override
  public ChildIndex getIndex(NodeId parent, List<String> fields) {
    ChildIndex index = readDatabase(database -> indexes.getIndex(database, parent, fields));
    return index != null ? index : ChildIndex.EMPTY;
  }

  @Override
  public void verifyReplica() {
    SqliteDatabase database = replicas.findDatabase();
    if (!isVerified && database != null && !new SqliteReplica(database).isIntact()) {
      requestWholeDownload();
    }
    isVerified = true;
  }

  @Override
  public DeviceState readState() {
    return current.state();
  }

  @Override
  public List<OutboxEntry> readEntries(long firstSequence, int maxCount) {
    return main.query(
        "SELECT sequence, payload, verdict FROM outbox WHERE sequence >= ? ORDER BY 1 LIMIT ?",
        SqliteStore::parseEntry,
        firstSequence,
        maxCount);
  }

  @Override
  public @Nullable OutboxEntry findEntry(long nonce) {
    return main.queryFirst(
        "SELECT sequence, payload, verdict FROM outbox WHERE nonce = ?",
        SqliteStore::parseEntry,
        nonce);
  }

  @Override
  public void writeEntries(DeviceState state, List<OutboxEntry> entries) {
    writeMain(
        state,
        () ->
            main.updateAll(
                "INSERT INTO outbox VALUES (?, ?, ?, ?)"
                    + " ON CONFLICT (sequence) DO UPDATE SET verdict = excluded.verdict",
                entries,
                SqliteStore::toRow));
  }

  @Override
  public void deleteEntries(List<Long> sequences) {
    writeMain(
        readState(),
        () ->
            main.updateAll(
                "DELETE FROM outbox WHERE sequence = ?",
                sequences,
                sequence -> new Object[] {sequence}));
  }

  @Override
  public void stageChunks(DeviceState state, List<ByteString> chunks) {
    writeDownload(
        () -> {
          StateRow next = current.createNext(state);
          download.append(next, chunks);
          current = next;
        });
  }

  @Override
  public void discardStagedChunks(DeviceState state) {
    deleteStagedChunks();
    writeMain(state, () -> {});
  }

  @Override
  public void applyDownload(DeviceState state, List<ByteString> lastChunks, boolean clearsReplica) {
    writeDownload(
        () -> {
          List<ByteString> chunks = download.listChunks(lastChunks);
          SqliteDatabase database = replicas.findDatabase();
          StateRow next = current.createNext(state);
          if (clearsReplica || database == null) {
            replicas.createFile(next, chunks);
            replaceReplica(state, next.revision());
          } else {
            next.commit(database, () -> new SqliteReplica(database).applyChunks(chunks, false));
            current = next;
          }
        });
    refreshIndexes();
    if (download.exists()) {
      download.delete();
    }
  }

  private void refreshIndexes() {
    try {
      indexes.refresh(Objects.requireNonNull(replicas.findDatabase()));
    } catch (StoreException e) {
      // The download is durable. The next query meets the failure again, and reports it.
    }
  }

  /** It deletes the files first, so that it works on a full disk. */
  @Override
  public void eraseReplica(DeviceState state) {
    indexes.clear();
    download.delete();
    replicas.select(ReplicaFiles.NO_FILE);
    current = new StateRow(current.revision(), state);
    replicas.deleteOtherFiles();
    replaceReplica(state, ReplicaFiles.NO_FILE);
  }

  @Override
  public void close() {
    try (main;
        replicas) {
      download.close();
    }
  }

  private void writeMain(DeviceState state, Runnable changes) {
    StateRow next = current.createNext(state);
    reserve.runWrite(() -> next.commit(main, changes));
    current = next;
  }

  /** Runs a write of downloaded data. If it fails, the space of the whole download is freed. */
  private void writeDownload(Runnable write) {
    try {
      reserve.refill();
      write.run();
    } catch (StoreException e) {
      indexes.clear();
      deleteStagedChunks();
      replicas.deleteOtherFiles();
      SqliteDatabase database = replicas.findDatabase();
      if (e.getKind() == StoreException.Kind.DAMAGED) {
        throw reportDamage(e);
      } else if (database == null) {
        requestWholeDownload();
      } else {
        reserve.tryWrite(database::trimLog);
        reserve.tryRefill();
      }
      throw e;
    }
  }

  private void replaceReplica(DeviceState state, long number) {
    writeMain(state, () -> replicas.recordNumber(number));
    replicas.select(number);
    isVerified = true;
    deleteObsoleteReplicas();
    reserve.tryRefill();
  }

  private void deleteObsoleteReplicas() {
    replicas.deleteOtherFiles();
    // If the space does not suffice, the next open or reset tries again.
    reserve.tryWrite(replicas::eraseFromMainFile);
  }

  /** Opening a store does the same if the file is missing, so this needs no write. */
  private void deleteStagedChunks() {
    download.delete();
    current = new StateRow(current.revision(), readState().toBuilder().clearResumeToken().build());
  }

  /** Returns null if the replica is empty. */
  private <T> @Nullable T readReplica(Function<SqliteReplica, @Nullable T> query) {
    return readDatabase(database -> query.apply(new SqliteReplica(database)));
  }

  private <T> @Nullable T readDatabase(Function<SqliteDatabase, @Nullable T> query) {
    SqliteDatabase database = replicas.findDatabase();
    try {
      return database == null ? null : query.apply(database);
    } catch (StoreException e) {
      throw e.getKind() == StoreException.Kind.DAMAGED ? reportDamage(e) : e;
    }
  }

  private StoreException reportDamage(StoreException cause) {
    requestWholeDownload();
    return new StoreException(
        StoreException.Kind.REPLICA_DAMAGED,
        "the replica is damaged, and the next sync rebuilds it: " + cause.getMessage(),
        cause);
  }

  /** The undamaged nodes stay readable meanwhile, so that a device without a network can work. */
  private void requestWholeDownload() {
    if (!readState().getCursor().isEmpty()) {
      discardStagedChunks(readState().toBuilder().clearCursor().clearResumeToken().build());
    }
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
