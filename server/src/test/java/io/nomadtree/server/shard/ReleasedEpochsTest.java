package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.proto.EpochState;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup at timestamp 100 is restored at 200. Releases up to 0.2.0 did not record the 200. */
class ReleasedEpochsTest {
  private final EpochOrigin.Builder origin =
      EpochOrigin.newBuilder().setEpoch(2).setParentEpoch(1).setTimestamp(100);

  @Test
  void rejectsATimestampThatThisReleaseHasLost() {
    assertRejectsLostTimestamp(origin.setFirstTimestamp(200));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rejectsATimestampThatAnEarlierReleaseHasLost() {
    assertRejectsLostTimestamp(origin);
  }

  private static void assertRejectsLostTimestamp(EpochOrigin.Builder origin) {
    Epochs epochs = new Epochs(EpochState.newBuilder().addOrigins(origin).build());
    assertThatThrownBy(() -> epochs.checkNotLost(150)).hasMessageContaining("a restore has lost");
  }
}
