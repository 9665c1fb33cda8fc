package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import io.nomadtree.client.query.ChildIndex;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The default store: SQLite databases in a directory. The main one holds the outbox. Downloaded
 * data is in others, so that it can be erased, and rebuilt after damage, by deleting files. Only
 * one instance, in one process, can have a directory open.
 */
public final class SqliteStore implements DeviceStore {
  static final String FILE_NAME = "device.sqlite";
  private static final String SUBJECT_PREFIX = "subject-";
  private static final String UNKNOWN_SUBJECT = "(unknown)";

  /** It puts each later revision above the unknown one of an unreadable replica. */
  private static final long REVISION_GAP = 1L << 32;

  private final Path directory;
  private final SpaceReserve reserve;
  private final SqliteDatabase main;
  private final SqlitePages mainPages;
  private final MainSchema schema;
  private final SqliteOutbox outbox;
  private final ReplicaFiles replicas;
  private final StagedDownload download;
  private final SqliteIndexes indexes = new SqliteIndexes();
  private StateRow current = StateRow.INITIAL;
  private boolean isVerified;

  private SqliteStore(Path directory, SpaceReserve reserve) {
    this.directory = directory;
    this.reserve = reserve;
    main = MainSchema.openDatabase(directory.resolve(FILE_NAME));
    mainPages = new SqlitePages(directory.resolve(FILE_NAME));
    main.setReadCheck(mainPages::checkReadable);
    schema = new MainSchema(directory, main);
    outbox = new SqliteOutbox(main);
    replicas = new ReplicaFiles(directory, main);
    download = new StagedDownload(directory);
    try {
      loadContent();
    } catch (RuntimeException e) {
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

  private void loadContent() {
    // SQLite silently drops all commits from a damaged frame of its log on, so none stays there.
    main.setPragma("wal_autocheckpoint = 1");
    boolean isDatabaseLost = schema.upgradeFormat(replicas);
    boolean hasLostPage = schema.recoverLostTables(mainPages, outbox, replicas);
    schema.rebuildDamagedTables();
    DeviceState identity = schema.loadIdentity();
    StateRow mainRow = StateRow.find(main);
    current = mainRow != null ? mainRow : current;
    loadDownloadedData();
    boolean isEndLost = false;
    if (mainRow == null || current.outboxEnd().getSequence() == 0) {
      OutboxEnd end = outbox.readEnd();
      isEndLost = end == null;
      current = current.advanceOutboxEnd(end != null ? end : RecoveredRows.scanEnd(mainPages));
    }
    hasLostPage |=
        outbox.rebuildDamagedTables(
            mainPages, readState().getCoveredSequence(), current.outboxEnd().getSequence());
    if (mainRow == null) {
      boolean needsCopy = identity == null && !isDatabaseLost;
      current = current.withState(recoverState(needsCopy ? schema.findIdentityCopy() : identity));
    }
    if (readState().getUnverifiedSequence() == StateRow.UNKNOWN_SEQUENCE) {
      // The replica had no checksums either. It stays readable until a download replaces it.
      deleteStagedChunks();
      current =
          current.withState(
              readState().toBuilder()
                  .clearCursor()
                  .setUnverifiedSequence(current.outboxEnd().getSequence())
                  .build());
    }
    OutboxRepair repair =
        OutboxRepair.find(
            this,
            current.outboxEnd(),
            isDatabaseLost || isEndLost || (hasLostPage && mainRow == null));
    if (repair != null) {
      commitMain(
          createNextRow(repair.state(), repair.entries()),
          () -> outbox.replaceTail(repair.entries()));
    } else if (mainRow == null || identity == null) {
      commitMain(current.createNext(readState()), () -> {});
    }
    outbox.addMissingChecksums();
    schema.createMarker();
    mainPages.deleteRepairFiles();
    if (isDatabaseLost) {
      throw new StoreException(
          StoreException.Kind.DAMAGED,
          directory.resolve(FILE_NAME)
              + " is empty or missing, so its unsent transactions and its subscriptions are lost;"
              + " open the store again to continue without them",
          null);
    }
  }

  /** Derives the metadata from the replica's older copy, {@code identity} and the outbox. */
  private DeviceState recoverState(@Nullable DeviceState identity) {
    DeviceState.Builder state = readState().toBuilder().clearUnresolvedSequences();
    if (identity != null) {
      state.clearSubscriptions().clearLastSubject().mergeFrom(identity);
    } else if (state.getSubject().isEmpty() && schema.hasFileWithPrefix(SUBJECT_PREFIX)) {
      // A subject that adopted this store would no longer open its own.
      state.setSubject(UNKNOWN_SUBJECT);
    }
    for (OutboxEntry entry : readEntries(1, Integer.MAX_VALUE)) {
      Verdict verdict = entry.verdict();
      state.setHomeKey(entry.transaction().getId().getHomeKey());
      if (verdict != null && replicas.findDatabase() == null) {
        state.setCoveredSequence(entry.sequence()).setServerEpoch(verdict.getEpoch());
      }
      if (verdict != null && verdict.getStatus() != VerdictStatus.COMMITTED) {
        // The next sync removes those that are resolved.
        state.addUnresolvedSequences(entry.sequence());
      }
    }
    return state.build();
  }

  /** Selects the newest metadata, and drops the downloaded data that does not belong to it. */
  private void loadDownloadedData() {
    StateRow replicaRow = replicas.load();
    StateRow downloadRow = download.load();
    for (StateRow row : new @Nullable StateRow[] {replicaRow, downloadRow}) {
      current = row != null && row.revision() > current.revision() ? row : current;
    }
    DeviceState.Builder state = current.state().toBuilder();
    if (replicaRow != null) {
      restoreScope(state, replicaRow.state());
    }
    if (replicaRow == null
        ? !state.getCursor().isEmpty() || state.getScopeCount() > 0
        : replicaRow.state().getWatermark() != state.getWatermark()) {
      replicas.select(ReplicaFiles.NO_FILE);
      state.clearCursor().clearScope().clearResumeToken();
    }
    if (downloadRow == null
        || !downloadRow.state().getResumeToken().equals(state.getResumeToken())) {
      download.delete();
      state.clearResumeToken();
    }
    if (replicas.hasUnreadableFile()) {
      // The failure can be temporary, so the file stays until a whole download replaces it.
      current = new StateRow(current.revision() + REVISION_GAP, state.build(), current.outboxEnd());
    } else {
      current = current.withState(state.build());
      deleteObsoleteReplicas();
    }
  }

  /** Has an effect only if {@code state} was written while the replica was unreadable. */
  private static void restoreScope(DeviceState.Builder state, DeviceState replicaState) {
    if (state.getScopeCount() == 0
        && replicaState.getScopeCount() > 0
        && state.getCursor().isEmpty()
        && state.getEpoch() == replicaState.getEpoch()
        && state.getWatermark() <= replicaState.getWatermark()) {
      state
          .addAllScope(replicaState.getScopeList())
          .setWatermark(replicaState.getWatermark())
          .setTimeCorrections(replicaState.getTimeCorrections());
    }
  }

  @Override
  public DeviceStore openSubjectStore(String subject) {
    String name =
        SUBJECT_PREFIX + okio.ByteString.encodeUtf8(subject).sha256().substring(0, 16).hex();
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
  public @Nullable Snapshot findSnapshot(String key) {
    return readDatabase(database -> new SqliteSnapshots(database).find(key));
  }

  @Override
  public void putSnapshot(String key, Supplier<@Nullable ByteString> serializer) {
    ByteString content = replicas.hasOwnFile() ? serializer.get() : null;
    if (content != null) {
      readDatabase(database -> new SqliteSnapshots(database).tryPut(key, content));
    }
  }

  @Override
  public void verifyReplica() {
    SqliteDatabase database = replicas.findDatabase();
    if (!isVerified && database != null) {
      SqliteReplica replica = new SqliteReplica(database);
      try {
        if (replica.isIntact()) {
          replica.addMissingChecksums();
        } else {
          requestWholeDownload();
        }
      } catch (StoreException e) {
        if (!ReplicaFiles.isDamage(e)) {
          throw e;
        }
        requestWholeDownload();
      }
    }
    isVerified = true;
  }

  @Override
  public AttachmentStorage findAttachmentStorage() {
    return new AttachmentFiles(directory.resolve("attachments"), reserve);
  }

  @Override
  public boolean hasUnreadableReplica() {
    return replicas.hasUnreadableFile();
  }

  @Override
  public DeviceState readState() {
    return current.state();
  }

  @Override
  public List<OutboxEntry> readEntries(long firstSequence, int maxCount) {
    List<OutboxEntry> entries = new ArrayList<>();
    for (long sequence = firstSequence; entries.size() < maxCount; ) {
      List<OutboxEntry> page =
          outbox.readEntries(
              sequence, current.outboxEnd().getSequence(), maxCount - entries.size());
      if (page.isEmpty()) {
        break;
      }
      sequence = page.get(page.size() - 1).sequence() + 1;
      // A covered entry that has lost its verdict must not appear as pending.
      page.removeIf(
          entry -> entry.verdict() == null && entry.sequence() <= readState().getCoveredSequence());
      entries.addAll(page);
    }
    return entries;
  }

  @Override
  public @Nullable OutboxEntry findEntry(long nonce) {
    return outbox.findEntry(nonce);
  }

  /** A repair leaves the former pages in the file, and SQLite does not reuse them. */
  @Override
  public List<OutboxEntry> readReplacedEntries() {
    mainPages.acceptBadSectors();
    return RecoveredRows.listAllEntries(mainPages);
  }

  @Override
  public void writeEntries(DeviceState state, List<OutboxEntry> entries) {
    StateRow next = createNextRow(state, entries);
    Runnable write = () -> commitMain(next, () -> outbox.writeEntries(entries));
    if (next.outboxEnd().equals(current.outboxEnd())) {
      reserve.runWrite(write);
      return;
    }
    try {
      reserve.runSave(write);
    } catch (StoreException e) {
      if (!main.hasCommitInDoubt()) {
        throw e;
      }
      List<TransactionId> ids = new ArrayList<>();
      entries.forEach(entry -> ids.add(entry.transaction().getId()));
      throw new SaveOutcomeUnknownException(ids, e);
    }
  }

  @Override
  public void deleteEntries(List<Long> sequences) {
    writeMain(
        readState(), () -> sequences.forEach(sequence -> outbox.deleteEntries(sequence, sequence)));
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
    if (download.exists()) {
      download.delete();
    }
    maintainReplica();
  }

  private void maintainReplica() {
    try {
      if (replicas.isSparse()) {
        // A compaction can change the row IDs that the loaded indexes refer to.
        indexes.clear();
        replicas.compact();
      }
      indexes.refresh(Objects.requireNonNull(replicas.findDatabase()));
    } catch (StoreException e) {
      // The download is durable. The next query reports a failure that affects it.
    }
  }

  /** It deletes the files first, so that it works on a full disk. */
  @Override
  public void eraseReplica(DeviceState state) {
    indexes.clear();
    download.delete();
    replicas.select(ReplicaFiles.NO_FILE);
    current = current.withState(state);
    replicas.deleteOtherFiles();
    replaceReplica(state, ReplicaFiles.NO_FILE);
  }

  @Override
  public void purgeFiles() {
    replicas.deleteOtherFiles();
    SqliteDatabase database = replicas.findDatabase();
    if (database != null) {
      indexes.deleteAll(database);
      new SqliteSnapshots(database).deleteAll();
      database.purgeFile();
    }
    main.purgeFile();
    // An earlier process can have been killed between a deletion and its sync.
    StoreFiles.syncDirectory(directory);
  }

  @Override
  public void close() {
    try (mainPages;
        main;
        replicas) {
      download.close();
    }
  }

  private StateRow createNextRow(DeviceState state, List<OutboxEntry> entries) {
    StateRow next = current.createNext(state);
    for (OutboxEntry entry : entries) {
      long nonce = entry.transaction().getId().getNonce();
      next = next.advanceOutboxEnd(SqliteOutbox.createEnd(entry.sequence(), nonce));
    }
    return next;
  }

  private void writeMain(DeviceState state, Runnable changes) {
    reserve.runWrite(() -> commitMain(current.createNext(state), changes));
  }

  private void commitMain(StateRow next, Runnable changes) {
    schema.commitState(next, changes);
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
      if (ReplicaFiles.isDamage(e)) {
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
    current = current.withState(readState().toBuilder().clearResumeToken().build());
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
      throw ReplicaFiles.isDamage(e) ? reportDamage(e) : e;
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
}
