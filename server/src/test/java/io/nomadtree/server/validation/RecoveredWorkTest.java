package io.nomadtree.server.validation;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Stamp;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveredWorkTest {
  @ParameterizedTest
  @CsvSource({
    "200, 200, false, true",
    "200, 150, false, false",
    "200, 200, true, false",
    "0, 150, false, false"
  })
  void onlyTheClaimOfARealCommitHasItsOutcomes(
      long timestamp, long origin, boolean hasUnknownFallbacks, boolean expected) {
    Claim claim =
        Claim.newBuilder()
            .setTimestamp(timestamp)
            .setHasUnknownFallbacks(hasUnknownFallbacks)
            .build();
    Stamp stamp = Stamp.newBuilder().setOrigin(origin).build();

    assertThat(new RecoveredWork(claim, stamp, 150, 100, false, false, false).hasClaimedOutcomes())
        .isEqualTo(expected);
  }
}
