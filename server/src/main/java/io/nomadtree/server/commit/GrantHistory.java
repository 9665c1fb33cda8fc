package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.DeviceRecordOrBuilder;
import io.nomadtree.server.proto.RecordedGrants;
import io.nomadtree.server.proto.UploadRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maintains which bases each {@link RecordedGrants} of a device covers.
 *
 * <p>A download selects its watermark after the home shard has recorded its grants. A clone of the
 * store, or a delayed request, can record other grants with a {@code since} below that watermark.
 * The download's cursor names its grants and watermark, so the next request corrects the record.
 */
public final class GrantHistory {
  /** Exceeds the time from recording a download's grants to selecting its watermark. */
  private static final long MAX_WATERMARK_DELAY = Timestamps.fromDurationMillis(600_000);

  /** Up to this count, entries below the pin stay until the horizon passes them, for a clone. */
  private static final int MAX_RETAINED_ENTRY_COUNT = 16;

  private GrantHistory() {}

  /** Returns the highest base that the entry at {@code index} covers. */
  static long getLastBase(List<RecordedGrants> entries, int index) {
    return index + 1 == entries.size()
        ? Long.MAX_VALUE
        : Math.max(entries.get(index + 1).getSince(), entries.get(index).getProvenThrough());
  }

  /** Without a commit between two syncs, several sets of grants cover the same watermark. */
  public static List<RecordedGrants> listCoveringEntries(DeviceRecord device, long base) {
    List<RecordedGrants> entries = device.getGrantsList();
    List<RecordedGrants> covering = new ArrayList<>(1);
    for (int index = 0; index < entries.size(); index++) {
      if (base >= entries.get(index).getSince() && base <= getLastBase(entries, index)) {
        covering.add(entries.get(index));
      }
    }
    return covering;
  }

  /** Returns one serialized {@code GrantSet}, or null if all {@code entries} have ended. */
  public static @Nullable ByteString uniteGrants(List<RecordedGrants> entries) {
    ByteString union = null;
    for (RecordedGrants entry : entries) {
      if (!entry.getIsEnded()) {
        // Concatenated messages parse as their union.
        union = union == null ? entry.getGrants() : union.concat(entry.getGrants());
      }
    }
    return union;
  }

  /**
   * Returns {@code device}, in which the grants of the request's cursor cover its watermark. The
   * cursor also restores its pin, which a clone can have advanced.
   */
  static DeviceRecord applyCursor(DeviceRecord device, UploadRequest request) {
    List<RecordedGrants> entries = device.getGrantsList();
    long watermark = request.getCursorWatermark();
    long pin = request.getCursorPin() != 0 ? request.getCursorPin() : watermark;
    if (entries.size() == 1 && device.getPin() <= pin) {
      return device;
    }
    for (int index = entries.size() - 1; index >= 0; index--) {
      RecordedGrants entry = entries.get(index);
      if (!entry.getIsEnded()
          && entry.getSince() <= watermark
          && request.getCursorRegistration()
              == Grants.hashRegistration(
                  request.getSubject(), request.getHomeKey(), entry.getGrants())) {
        DeviceRecord.Builder covering = device.toBuilder().setPin(Math.min(device.getPin(), pin));
        if (watermark > getLastBase(entries, index)) {
          covering.setGrants(index, entry.toBuilder().setProvenThrough(watermark));
        }
        return covering.build();
      }
    }
    return device;
  }

  /** Makes the request's grants cover the bases from {@code since} on, unless they are recorded. */
  static void recordGrants(DeviceRecord.Builder device, UploadRequest request, long since) {
    List<RecordedGrants> entries = device.getGrantsList();
    // A delayed duplicate must not restore grants that a later request has replaced.
    boolean isDelayed =
        !entries.isEmpty() && request.getKnownPast() < entries.getLast().getReplacedPreviousAt();
    for (int index = entries.size() - 1; index >= 0; index--) {
      RecordedGrants entry = entries.get(index);
      if ((isDelayed || index == entries.size() - 1)
          && !entry.getIsEnded()
          && entry.getGrants().equals(request.getGrants())) {
        return;
      }
    }
    device.addGrants(
        RecordedGrants.newBuilder()
            .setSince(since)
            .setGrants(request.getGrants())
            .setReplacedPreviousAt(entries.isEmpty() ? 0 : request.getKnownPast()));
  }

  /** Returns the grants of the store's last sync, with or without a download. */
  public static RecordedGrants getNewestGrants(DeviceRecordOrBuilder device) {
    RecordedGrants downloaded = device.getGrantsList().getLast();
    return device.hasLastSyncGrants()
            && (downloaded.getIsEnded()
                || getArrival(device.getLastSyncGrants()) > getArrival(downloaded))
        ? device.getLastSyncGrants()
        : downloaded;
  }

  /** Returns the timestamp at which the store first presented {@code entry}. */
  public static long getArrival(RecordedGrants entry) {
    return Math.max(entry.getSince(), entry.getReplacedPreviousAt());
  }

  /** Makes the request's grants the result of {@link #getNewestGrants}. */
  static void recordSyncGrants(DeviceRecord.Builder device, UploadRequest request, long clock) {
    RecordedGrants newest = getNewestGrants(device);
    if (!newest.getIsEnded() && !newest.getGrants().equals(request.getGrants())) {
      long since = Math.max(Math.max(clock, request.getKnownPast()), getArrival(newest) + 1);
      device.setLastSyncGrants(
          RecordedGrants.newBuilder().setSince(since).setGrants(request.getGrants()));
    }
  }

  /** Removes the leading entries that no cursor can extend to the pin of {@code device}. */
  static void removeEntriesBelowPin(DeviceRecord.Builder device, long horizon) {
    while (device.getGrantsCount() > 1
        && (device.getGrantsCount() > MAX_RETAINED_ENTRY_COUNT
            || getLastBase(device.getGrantsList(), 0) < horizon)
        && getLastBase(device.getGrantsList(), 0) < device.getPin()
        && device.getGrants(1).getReplacedPreviousAt() + MAX_WATERMARK_DELAY < device.getPin()) {
      device.removeGrants(0);
    }
  }
}
