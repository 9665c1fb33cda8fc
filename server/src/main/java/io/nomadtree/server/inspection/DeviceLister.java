package io.nomadtree.server.inspection;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.DeviceEntry;
import io.nomadtree.server.proto.DeviceList;
import io.nomadtree.server.proto.DeviceQuery;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Lists the devices that one shard knows. It can run on any thread. */
public final class DeviceLister {
  /** The order of subjects in a shard's keys. */
  public static final Comparator<String> SUBJECT_ORDER =
      Comparator.comparing(
          ByteString::copyFromUtf8,
          Comparator.comparingInt(ByteString::size)
              .thenComparing(ByteString.unsignedLexicographicalComparator()));

  /** A token can create any number of stores. */
  private static final int MAX_STORES_PER_SUBJECT = 1000;

  private DeviceLister() {}

  public static long getLastSync(DeviceRecord record) {
    return Math.max(record.getUpdatedAt(), record.getSyncedAt());
  }

  /** Returns whether the store's pin has been ended, and it has not downloaded since. */
  public static boolean isRetired(DeviceRecord record) {
    return record.getGrantsList().getLast().getIsEnded();
  }

  /** Keeps the stores of {@code entry} that synced last. */
  public static DeviceEntry.Builder removeOldStores(DeviceEntry.Builder entry) {
    entry.getStoresMap().entrySet().stream()
        .sorted(Comparator.comparingLong(store -> -getLastSync(store.getValue())))
        .skip(MAX_STORES_PER_SUBJECT)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(entry::removeStores);
    return entry;
  }

  /** Returns at least the first subjects of the query that are revoked or have a store here. */
  static DeviceList listDevices(KeyValueStore store, KeyRange range, DeviceQuery query) {
    Map<String, DeviceEntry.Builder> entries = new LinkedHashMap<>();
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(ShardKeys.getDevicePrefix(query.getFirstSubject()));
          cursor.isWithin(ShardKeys.getDevicePrefix()) && entries.size() <= query.getMaxCount();
          cursor.next()) {
        byte[] key = cursor.getKey();
        long homeKey = ShardKeys.getHomeKeyOfDevice(key);
        DeviceRecord record = cursor.parseValue(DeviceRecord.parser());
        if (range.contains(homeKey)
            && (query.getAwaitedEpoch() == 0
                || isAwaited(store, ShardKeys.getSubject(key), record, query))) {
          DeviceEntry.Builder entry =
              entries.computeIfAbsent(ShardKeys.getSubject(key), DeviceLister::createEntry);
          entry.putStores(homeKey, removeGrants(record));
          if (entry.getStoresCount() == 2 * MAX_STORES_PER_SUBJECT) {
            removeOldStores(entry);
          }
        }
      }
    }
    DeviceList.Builder list =
        query.getAwaitedEpoch() == 0
            ? listRevocations(store, query).toBuilder()
            : DeviceList.newBuilder();
    entries.values().forEach(entry -> list.addDevices(removeOldStores(entry)));
    return list.build();
  }

  private static boolean isAwaited(
      KeyValueStore store, String subject, DeviceRecord record, DeviceQuery query) {
    if (record.getResentEpoch() == query.getAwaitedEpoch()
        || getLastSync(record) < query.getSyncedAfter()
        || isRetired(record)) {
      return false;
    }
    return store.get(ShardKeys.getRevocationKey(subject)) == null
        && record.getGrantsList().stream()
            .map(recorded -> Messages.parse(GrantSet.parser(), recorded.getGrants()))
            .anyMatch(
                grants ->
                    grants.getAdministrator()
                        || grants.getWritePathsCount() + grants.getAddPathsCount() > 0);
  }

  static DeviceList listRevocations(KeyValueStore store, DeviceQuery query) {
    DeviceList.Builder list = DeviceList.newBuilder();
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(ShardKeys.getRevocationKey(query.getFirstSubject()));
          cursor.isWithin(ShardKeys.getRevocationPrefix())
              && list.getDevicesCount() < query.getMaxCount();
          cursor.next()) {
        list.addDevices(createEntry(ShardKeys.getSubject(cursor.getKey())).setIsRevoked(true));
      }
    }
    return list.build();
  }

  /** Keeps what {@link #isRetired} reads. A retired store gets pin 0, as its own has ended. */
  private static DeviceRecord removeGrants(DeviceRecord record) {
    return record.toBuilder()
        .setPin(isRetired(record) ? 0 : record.getPin())
        .clearGrants()
        .addGrants(record.getGrantsList().getLast().toBuilder().clearGrants())
        .build();
  }

  private static DeviceEntry.Builder createEntry(String subject) {
    return DeviceEntry.newBuilder().setSubject(subject);
  }
}
