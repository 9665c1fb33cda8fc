package io.nomadtree.server.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.shard.Epochs;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
  @Test
  void rejectsTheRestartPointOfARestoreOnceALaterOneIsLower() {
    assertThatThrownBy(() -> FeedCursor.createStart(createRestores(200, 100, 300), 200))
        .hasMessageContaining("\"from\": \"" + Timestamps.format(100) + "\"");
  }

  @Test
  void namesTheRestartPointAsACursorWithItsEpochs() {
    Epochs epochs = createRestores(200, 100);

    assertThatThrownBy(() -> FeedCursor.createStart(epochs, 200))
        .hasMessageContaining("\"cursor\": \"" + new FeedCursor(3, 100).format(epochs) + "\"");
  }

  @Test
  void endsACursorWithTheFirstEpochAfterAnyNumberOfEpochs() {
    Epochs epochs = createRestores(30, 10, 20, 40, 50, 60, 70, 80, 90, 100);

    assertThat(new FeedCursor(11, 110).format(epochs))
        .hasSize(233)
        .endsWith(".00000001-" + Timestamps.format(10));
  }

  @Test
  void acceptsCurrentRestartPointsAndOtherTimestamps() {
    for (long timestamp : new long[] {0, 100, 199, 300}) {
      assertThat(FeedCursor.createStart(createRestores(200, 100, 300), timestamp))
          .isEqualTo(new FeedCursor(4, timestamp));
    }
  }

  private static Epochs createRestores(long... timestamps) {
    EpochState.Builder state = EpochState.newBuilder();
    for (int index = 0; index < timestamps.length; index++) {
      state.addOrigins(
          EpochOrigin.newBuilder()
              .setEpoch(index + 2)
              .setParentEpoch(index + 1)
              .setTimestamp(timestamps[index]));
    }
    return new Epochs(state.build());
  }
}
