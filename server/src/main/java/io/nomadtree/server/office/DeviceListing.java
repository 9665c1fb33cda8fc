package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.inspection.DeviceLister;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.DeviceEntry;
import io.nomadtree.server.proto.DeviceList;
import io.nomadtree.server.proto.DeviceQuery;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.InspectionRequest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Lists the token subjects that have or had a pin, or are revoked. */
final class DeviceListing {
  private static final int DEFAULT_DEVICE_COUNT = 100;
  private static final int MAX_DEVICE_COUNT = 10_000;

  private DeviceListing() {}

  static ObjectNode listDevices(ClusterAccess caller, Arguments request) {
    ClusterAccess cluster = caller.forListing(request);
    cluster.checkSupportOrAdministrator();
    String subject = request.getText("subject", "");
    String after = request.getText("after", "");
    int maxCount = subject.isEmpty() ? request.getLimit(DEFAULT_DEVICE_COUNT, MAX_DEVICE_COUNT) : 1;
    // The two extra subjects are `after` itself and the one that shows that more follow.
    DeviceQuery.Builder query =
        DeviceQuery.newBuilder()
            .setFirstSubject(subject.isEmpty() ? after : subject)
            .setMaxCount(maxCount + 2);
    NavigableMap<String, DeviceEntry.Builder> entries =
        cluster
            .getCalls()
            .foldAll(
                InspectionRequest.newBuilder().setDevices(query),
                () -> new TreeMap<>(DeviceLister.SUBJECT_ORDER),
                (lowest, response) -> addEntries(response.getDevices(), maxCount + 2, lowest));
    entries.keySet().removeIf(listed -> !subject.isEmpty() && !listed.equals(subject));
    entries.remove(after);
    List<DeviceEntry.Builder> page = entries.values().stream().limit(maxCount).toList();
    cluster.reserveReplyMemory(
        page.stream().mapToLong(entry -> entry.build().getSerializedSize()).sum(), 0);
    ObjectNode reply = cluster.addMissingShards(Json.createObject());
    reply
        .putArray("devices")
        .addAll(page.stream().map(entry -> formatDevice(cluster, entry)).toList());
    return reply.put("nextAfter", entries.size() > maxCount ? page.getLast().getSubject() : null);
  }

  /** Keeps the first {@code maxCount} subjects in {@code entries}. */
  private static void addEntries(
      DeviceList list, int maxCount, NavigableMap<String, DeviceEntry.Builder> entries) {
    for (DeviceEntry entry : list.getDevicesList()) {
      DeviceLister.removeOldStores(
          entries
              .computeIfAbsent(entry.getSubject(), _ -> DeviceEntry.newBuilder())
              .mergeFrom(entry));
      if (entries.size() > maxCount) {
        entries.pollLastEntry();
      }
    }
  }

  private static ObjectNode formatDevice(ClusterAccess cluster, DeviceEntry.Builder entry) {
    Map<Long, DeviceRecord> recordsByHomeKey = new TreeMap<>(entry.getStoresMap());
    long lastSync =
        recordsByHomeKey.values().stream().mapToLong(DeviceLister::getLastSync).max().orElse(0);
    ObjectNode device =
        Json.createObject()
            .put("subject", entry.getSubject())
            .put("revoked", entry.getIsRevoked())
            .put("lastSyncTime", cluster.formatTime(lastSync));
    ArrayNode stores = device.putArray("stores");
    recordsByHomeKey.forEach(
        (homeKey, record) ->
            stores
                .addObject()
                .put("homeKey", HexFormat.of().toHexDigits(homeKey))
                .put("retired", DeviceLister.isRetired(record))
                .put("pin", Timestamps.format(record.getPin()))
                .put("pinTime", cluster.formatTime(record.getPin()))
                .put("lastSyncTime", cluster.formatTime(DeviceLister.getLastSync(record))));
    return device;
  }
}
