package io.nomadtree.server.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.shard.Epochs;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FeedCursorTest {
  @Test
  void rejectsTheRestartPointOfARejoinOnceALaterOneIsLower() {
    assertThatThrownBy(() -> FeedCursor.createStart(createRejoins(200, 100, 300), 200))
        .hasMessageContaining("\"from\": \"" + Timestamps.format(100) + "\"");
  }

  @Test
  void namesTheRestartPointAsACursorWithItsEpochs() {
    Epochs epochs = createRejoins(200, 100);

    assertThatThrownBy(() -> FeedCursor.createStart(epochs, 200))
        .hasMessageContaining("\"cursor\": \"" + new FeedCursor(3, 100).format(epochs) + "\"");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rejectsTheRestartPointOfARejoinThatEveryShardHasLost() {
    assertThatThrownBy(() -> FeedCursor.createStart(createRejoins(100), 200))
        .hasMessageContaining(Timestamps.format(100));
  }

  @Test
  void acceptsCurrentRestartPointsAndOtherTimestamps() {
    for (long timestamp : new long[] {0, 100, 199, 300}) {
      assertThat(FeedCursor.createStart(createRejoins(200, 100, 300), timestamp))
          .isEqualTo(new FeedCursor(4, timestamp));
    }
  }

  private static Epochs createRejoins(long... timestamps) {
    EpochState.Builder state = EpochState.newBuilder();
    for (int index = 0; index < timestamps.length; index++) {
      state.addOrigins(
          EpochOrigin.newBuilder()
              .setEpoch(index + 2)
              .setParentEpoch(index + 1)
              .setTimestamp(timestamps[index])
              .setIsForcedRejoin(true));
    }
    return new Epochs(state.build());
  }
}
