package io.nomadtree.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
  private final SilenceDetector first = new SilenceDetector();
  private final SilenceDetector second = new SilenceDetector();

  @Test
  void keepsAWorkingConnectionWithFewKeepAlives() {
    Random random = new Random(1);
    int keepAliveCount = 0;
    for (int tick = 0; tick < 1000; tick++) {
      for (SilenceDetector side : List.of(first, second)) {
        assertThat(side.checkTimeout(/* isAuthenticated= */ true)).isFalse();
        boolean hasMessage = side.equals(first) && random.nextInt(20) == 0;
        if (hasMessage || side.isKeepAliveDue()) {
          keepAliveCount += hasMessage ? 0 : 1;
          side.recordWrite(hasMessage);
          (side.equals(first) ? second : first).recordRead(hasMessage);
        }
      }
    }

    assertThat(keepAliveCount).isLessThan(250);
  }

  @Test
  void failsSoonerAfterAnUnansweredMessage() {
    first.recordWrite(/* hasMessageBytes= */ true);
    second.recordWrite(/* hasMessageBytes= */ false);

    assertThat(List.of(countTicksUntilTimeout(first), countTicksUntilTimeout(second)))
        .containsExactly(6, 14);
  }

  private static int countTicksUntilTimeout(SilenceDetector detector) {
    int tickCount = 1;
    while (!detector.checkTimeout(/* isAuthenticated= */ true)) {
      tickCount++;
    }
    return tickCount;
  }
}
