package io.nomadtree.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.ArchiveSegment;
import io.nomadtree.server.proto.ArchivedSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ArchiveFormatTest {
  private static final ArchiveEntry ENTRY =
      ArchiveEntry.newBuilder()
          .setTimestamp(7)
          .setSettings(ArchivedSettings.newBuilder().addRevokedSubjects("rep"))
          .build();
  private static final ArchiveSegment EMPTY_SEGMENT =
      ArchiveSegment.newBuilder().setEpoch(-2).setShardId(3).setFirstPosition(100_001).build();
  private static final String NAME = "epoch-4294967294/segments/3/0000000001/000000000100001";
  private static final ByteString CONTENT =
      ArchiveFormat.encodeSegment(EMPTY_SEGMENT, List.of(ENTRY.toByteArray()));

  @Test
  void decodesCopiedEntries() {
    assertThat(ArchiveFormat.decodeSegment(NAME, CONTENT))
        .isEqualTo(EMPTY_SEGMENT.toBuilder().addEntries(ENTRY).build());
  }

  @Test
  void detectsEachChangedByteAndEachTruncation() {
    for (int i = 0; i < CONTENT.size(); i++) {
      byte[] changed = CONTENT.toByteArray();
      changed[i] ^= 1;
      for (ByteString damaged : List.of(ByteString.copyFrom(changed), CONTENT.substring(0, i))) {
        assertThatThrownBy(() -> ArchiveFormat.decodeSegment(NAME, damaged))
            .hasMessageContaining(NAME + " is damaged");
      }
    }
  }

  @Test
  void refusesAnObjectUnderAnotherName() {
    assertThatThrownBy(
            () -> ArchiveFormat.decodeSegment(ArchiveNames.getSegmentName(-2, 3, 1), CONTENT))
        .hasMessageContaining("it has the content of " + NAME);
  }

  @Test
  void refusesAnUnknownKindOfEntry() {
    ByteString content =
        ArchiveFormat.encodeSegment(
            EMPTY_SEGMENT.toBuilder().addEntries(ENTRY.toBuilder().clearKind()).build());

    assertThatThrownBy(() -> ArchiveFormat.decodeSegment(NAME, content))
        .hasMessageContaining("needs a later release");
  }

  @Test
  void parsesTheNumbersInNames() {
    assertThat(ArchiveNames.parseNumber(NAME)).isEqualTo(100_001);
    assertThat(ArchiveNames.parseNumber(ArchiveNames.getSegmentDirectory(1, 12))).isEqualTo(12);
    assertThat(ArchiveNames.parseEpochDirectory(ArchiveNames.getEpochDirectory(-2))).hasValue(-2);
    assertThat(ArchiveNames.parseEpochDirectory("lost+found/")).isEmpty();
  }
}
