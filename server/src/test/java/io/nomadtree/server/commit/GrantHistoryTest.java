package io.nomadtree.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.UploadRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GrantHistoryTest {
  private static final long HOME_KEY = 7;

  private final DeviceRecord.Builder device = DeviceRecord.newBuilder();

  @BeforeEach
  void replaceGrants() {
    recordGrants("west", 10, 10);
    recordGrants("east", 20, 20);
  }

  @Test
  void ignoresDelayedDuplicateWithReplacedGrants() {
    recordGrants("west", 10, 30);
    assertThat(listGrants()).containsExactly("west", "east");
  }

  @Test
  void recordsReplacedGrantsOfLaterRequest() {
    recordGrants("west", 30, 30);
    assertThat(listGrants()).containsExactly("west", "east", "west");
  }

  @Test
  void recordsUnknownGrantsOfDelayedRequest() {
    recordGrants("north", 15, 30);
    assertThat(listGrants()).containsExactly("west", "east", "north");
  }

  @Test
  void extendsOnlyTheGrantsThatTheCursorNames() {
    assertThat(getLastBaseAfterCursor("rep", "west", 25)).isEqualTo(25);
    assertThat(getLastBaseAfterCursor("rep", "west", 15)).isEqualTo(20);
    assertThat(getLastBaseAfterCursor("rep", "east", 25)).isEqualTo(20);
    assertThat(getLastBaseAfterCursor("other-rep", "west", 25)).isEqualTo(20);
  }

  @Test
  void removesReplacedGrantsOnlyOnceNoCursorCanReachThePin() {
    GrantHistory.removeEntriesBelowPin(device.setPin(25), Long.MAX_VALUE);
    assertThat(listGrants()).containsExactly("west", "east");

    GrantHistory.removeEntriesBelowPin(
        device.setPin(Timestamps.fromDurationMillis(3_600_000)), Long.MAX_VALUE);
    assertThat(listGrants()).containsExactly("east");
  }

  private void recordGrants(String grants, long knownPast, long since) {
    UploadRequest request =
        UploadRequest.newBuilder()
            .setGrants(ByteString.copyFromUtf8(grants))
            .setKnownPast(knownPast)
            .build();
    GrantHistory.recordGrants(device, request, since);
  }

  private long getLastBaseAfterCursor(String cursorSubject, String grants, long watermark) {
    UploadRequest request =
        UploadRequest.newBuilder()
            .setSubject("rep")
            .setHomeKey(HOME_KEY)
            .setCursorRegistration(
                Grants.hashRegistration(cursorSubject, HOME_KEY, ByteString.copyFromUtf8(grants)))
            .setCursorWatermark(watermark)
            .build();
    return GrantHistory.getLastBase(
        GrantHistory.applyCursor(device.build(), request).getGrantsList(), 0);
  }

  private List<String> listGrants() {
    return device.getGrantsList().stream().map(entry -> entry.getGrants().toStringUtf8()).toList();
  }
}
