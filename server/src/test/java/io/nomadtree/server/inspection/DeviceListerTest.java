package io.nomadtree.server.inspection;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.proto.DeviceEntry;
import io.nomadtree.server.proto.DeviceRecord;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeviceListerTest {
  @Test
  void keepsTheThousandStoresThatSyncedLast() {
    DeviceEntry.Builder entry = DeviceEntry.newBuilder();
    for (long homeKey = 1; homeKey <= 1500; homeKey++) {
      entry.putStores(homeKey, DeviceRecord.newBuilder().setSyncedAt(homeKey).build());
    }

    assertThat(DeviceLister.removeOldStores(entry).getStoresMap())
        .containsOnlyKeys(LongStream.rangeClosed(501, 1500).boxed().toList());
  }
}
