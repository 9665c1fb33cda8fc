package io.nomadtree.server.erasure;

import io.nomadtree.server.inspection.DeviceLister;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.LaggingStores;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Lists the stores of one shard that can have erased values. It can run on any thread. */
record StoreLister(KeyValueStore store, KeyRange range) {
  private static final int MAX_LISTED_COUNT = 100;

  /** Returns the stores that have not acknowledged {@code revision}. */
  LaggingStores listLaggingStores(long revision) {
    LaggingStores.Builder result = LaggingStores.newBuilder();
    List<LaggingStores.Store> listed = new ArrayList<>();
    byte[] prefix = ShardKeys.getDevicePrefix();
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        long homeKey = ShardKeys.getHomeKeyOfDevice(cursor.getKey());
        DeviceRecord device = cursor.parseValue(DeviceRecord.parser());
        if (!range.contains(homeKey) || device.getErasureRevision() >= revision) {
          continue;
        }
        boolean isRetired = DeviceLister.isRetired(device);
        if (isRetired) {
          result.setRetiredCount(result.getRetiredCount() + 1);
        } else {
          result.setCount(result.getCount() + 1);
        }
        listed.add(
            LaggingStores.Store.newBuilder()
                .setSubject(ShardKeys.getSubject(cursor.getKey()))
                .setHomeKey(homeKey)
                .setSyncedAt(DeviceLister.getLastSync(device))
                .setIsRetired(isRetired)
                .setRegisteredAt(device.getGrants(0).getSince())
                .build());
        if (listed.size() == 10 * MAX_LISTED_COUNT) {
          listed = new ArrayList<>(selectNewest(listed));
        }
      }
    }
    return result.addAllStores(selectNewest(listed)).build();
  }

  /** Returns the newest of the retired {@code stores}, and the newest of the others. */
  static List<LaggingStores.Store> selectNewest(List<LaggingStores.Store> stores) {
    return Stream.of(false, true)
        .flatMap(
            isRetired ->
                stores.stream()
                    .filter(each -> each.getIsRetired() == isRetired)
                    .sorted(Comparator.comparingLong(each -> -each.getRegisteredAt()))
                    .limit(MAX_LISTED_COUNT))
        .toList();
  }

  /**
   * Returns the stores that were known during {@code erasure}, and whose record a restore has lost.
   */
  LaggingStores listLostStores(StoredErasure erasure) {
    LaggingStores.Builder result = LaggingStores.newBuilder();
    Messages.parse(LaggingStores.parser(), erasure.getNewestStores()).getStoresList().stream()
        .filter(each -> range.contains(each.getHomeKey()))
        .filter(
            each -> store.get(ShardKeys.getDeviceKey(each.getSubject(), each.getHomeKey())) == null)
        .forEach(result::addStores);
    return result.build();
  }
}
