package io.nomadtree.server.tree;

import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Turns the field writes of one log entry into versions. Each version holds its absolute value, so
 * a read at any timestamp is one seek. A write usually builds on the value that the coordinator
 * read. Writes under a shared lock can arrive out of timestamp order, though, so a relative write
 * to a field that has changed since then recomputes the few versions that follow it.
 */
final class FieldWriter {
  private final List<EncodedFieldWrite> writes = new ArrayList<>();
  private final Map<Cell, List<EncodedFieldWrite>> contendedWrites = new LinkedHashMap<>();
  private final HotState hotState;
  private final long batchNumber;

  FieldWriter(HotState hotState, long batchNumber) {
    this.hotState = hotState;
    this.batchNumber = batchNumber;
  }

  void add(EncodedFieldWrite write) {
    writes.add(write);
  }

  void writeTo(KeyValueStore store, WriteBatch batch) {
    // Each loop touches one table, so that its cache misses overlap.
    for (EncodedFieldWrite write : writes) {
      if (write.isRelative()
          && !hotState.cellWrites.isUnchangedSince(write.getCell(), write.getBatchNumber())) {
        contendedWrites.putIfAbsent(write.getCell(), new ArrayList<>(1));
      }
    }
    hotState.recordFieldWrites(writes, batchNumber);
    for (EncodedFieldWrite write : writes) {
      List<EncodedFieldWrite> contended =
          contendedWrites.isEmpty() ? null : contendedWrites.get(write.getCell());
      if (contended != null) {
        contended.add(write);
      } else {
        byte[] version = write.encodeVersion();
        batch.put(write.createKey(), version);
        hotState.recentVersions.add(write.getCell(), version, batchNumber);
        hotState.updateNewestVersion(write.getCell(), version);
      }
    }
    contendedWrites.forEach((cell, pending) -> writeContended(cell, pending, store, batch));
  }

  private void writeContended(
      Cell cell, List<EncodedFieldWrite> pending, KeyValueStore store, WriteBatch batch) {
    byte[] prefix = TreeKeys.createFieldPrefix(cell.node()).addText(cell.name()).build();
    // An absolute write holds the field exclusively, so no later version exists.
    Deque<FieldVersion> stored =
        pending.getFirst().isRelative()
            ? findVersionsFrom(pending.getFirst(), store, prefix)
            : new ArrayDeque<>(0);
    byte[] newest = {};
    for (FieldVersion version : merge(pending, stored)) {
      newest = version.toStored().toByteArray();
      batch.put(TreeKeys.appendVersion(new KeyBuilder(prefix), version.writer()), newest);
      hotState.recentVersions.add(cell, newest, batchNumber);
    }
    hotState.updateNewestVersion(cell, newest);
  }

  /**
   * Returns the last version before {@code write} and all later ones, oldest first. It can return
   * none if the field is as the coordinator read it.
   */
  private Deque<FieldVersion> findVersionsFrom(
      EncodedFieldWrite write, KeyValueStore store, byte[] prefix) {
    Writer writer = write.parseWriter();
    NavigableMap<Writer, FieldVersion> recent =
        hotState.recentVersions.list(write.getCell(), write.getBatchNumber());
    Writer previous = recent == null ? null : recent.lowerKey(writer);
    if (recent != null && (previous != null || recent.isEmpty())) {
      return new ArrayDeque<>((previous == null ? recent : recent.tailMap(previous)).values());
    }
    Deque<FieldVersion> versions = new ArrayDeque<>(2);
    try (RangeCursor cursor = RangeCursor.openWithinPrefix(store)) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        versions.addFirst(FieldVersion.of(cursor.parseValue(StoredFieldVersion.parser())));
        if (writer.isAfter(versions.getFirst().writer())) {
          break;
        }
      }
    }
    return versions;
  }

  /** Returns the versions of {@code writes} and the recomputed later ones, oldest first. */
  private static List<FieldVersion> merge(
      List<EncodedFieldWrite> writes, Deque<FieldVersion> stored) {
    List<FieldVersion> versions = new ArrayList<>(writes.size());
    EncodedFieldWrite first = writes.getFirst();
    Value value = first.parsePreviousValue();
    if (!stored.isEmpty() && first.parseWriter().isAfter(stored.getFirst().writer())) {
      FieldVersion previous = stored.removeFirst();
      value = first.isInIntervalOf(previous.writer()) ? previous.value() : value;
    }
    for (EncodedFieldWrite write : writes) {
      Writer writer = write.parseWriter();
      while (!stored.isEmpty() && writer.isAfter(stored.getFirst().writer())) {
        versions.add(stored.removeFirst().rebase(value));
        value = versions.getLast().value();
      }
      boolean wasRecreated =
          !versions.isEmpty() && !write.isInIntervalOf(versions.getLast().writer());
      Value operand = Messages.parse(Value.parser(), write.getOperand());
      versions.add(FieldVersion.create(writer, wasRecreated ? Values.ABSENT : value, operand));
      value = versions.getLast().value();
    }
    for (FieldVersion later : stored) {
      versions.add(later.rebase(versions.getLast().value()));
    }
    return versions;
  }
}
