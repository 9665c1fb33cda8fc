package io.nomadtree.server.validation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Claims;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "The claim of such work equals that of a commit",
      withExceptions = AssertionError.class)
  void workThatWaitedWithATimestampBelowItsBaseHasNoOutcomes() {
    Verdict waiting =
        Verdict.newBuilder()
            .setStatus(VerdictStatus.INVALID)
            .setTimestamp(120)
            .setClaim(Claim.getDefaultInstance())
            .setStamp(Stamp.newBuilder().setOrigin(150))
            .build();
    Claim claim = requireNonNull(Claims.findClaim(Transaction.getDefaultInstance(), waiting));
    Stamp stamp = Stamp.newBuilder().setOrigin(claim.getOrigin()).build();

    assertThat(new RecoveredWork(claim, stamp, 150, 100, false, false, false).hasClaimedOutcomes())
        .isFalse();
  }
}
