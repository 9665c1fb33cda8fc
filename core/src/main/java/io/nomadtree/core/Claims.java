package io.nomadtree.core;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives claims from verdicts, also from those that releases before 0.4.0 have stored. */
public final class Claims {
  private static final int MAX_REDIRECT_COUNT = 256;

  private Claims() {}

  /** Returns those of {@code redirects} that a claim holds. */
  public static List<Redirect> limitRedirects(List<Redirect> redirects) {
    return redirects.subList(0, Math.min(redirects.size(), MAX_REDIRECT_COUNT));
  }

  /** Returns whether {@code verdict} has left recovered work in the inbox. */
  public static boolean isWaiting(Verdict verdict) {
    return (verdict.getStatus() == VerdictStatus.INVALID && verdict.hasClaim())
        || (verdict.getStatus() != VerdictStatus.COMMITTED && verdict.hasReceipt())
        || verdict.getError().getCode() == ErrorCode.BASE_LOST;
  }

  /**
   * Returns what an upload of {@code transaction} presents once a restore has lost its {@code
   * verdict}, or null if that is a failure of work that was not recovered.
   */
  public static @Nullable Claim findClaim(Transaction transaction, Verdict verdict) {
    Claim.Builder claim = getStoredClaim(transaction, verdict).toBuilder();
    long origin = verdict.getStamp().getOrigin();
    // The clocks of a restored cluster can be behind the lost commits. The claim must then precede
    // whatever has followed the work in any epoch, and the origin follow whatever has preceded it.
    if (claim.getTimestamp() != 0) {
      claim.setTimestamp(Math.min(claim.getTimestamp(), verdict.getTimestamp()));
    } else if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      claim
          .setTimestamp(verdict.getTimestamp())
          .clearFallbackIndexes()
          .addAllFallbackIndexes(verdict.getFallbackIndexesList())
          .addAllRedirects(limitRedirects(verdict.getRedirectsList()));
    } else if (origin > verdict.getTimestamp()) {
      claim.setTimestamp(verdict.getTimestamp());
    } else {
      return isWaiting(verdict) ? claim.build() : null;
    }
    return claim.setOrigin(origin > claim.getTimestamp() ? origin : 0).build();
  }

  /** Returns the claim with which {@code transaction} got {@code verdict}, or an empty one. */
  public static Claim getStoredClaim(Transaction transaction, Verdict verdict) {
    return verdict.hasReceipt() ? convertReceipt(transaction, verdict) : verdict.getClaim();
  }

  private static Claim convertReceipt(Transaction transaction, Verdict verdict) {
    return Claim.newBuilder()
        .setTimestamp(verdict.getReceipt().getTimestamp())
        .addAllFallbackIndexes(
            verdict.getStatus() == VerdictStatus.COMMITTED
                ? verdict.getFallbackIndexesList()
                : listFallbackIndexes(transaction, verdict.getReceipt()))
        .build();
  }

  /** Returns the operations of {@code transaction} that {@code receipt} lists as fallbacks. */
  public static List<Integer> listFallbackIndexes(Transaction transaction, Receipt receipt) {
    // The indexes of a receipt do not count the resolve that begins a retry.
    int offset = transaction.hasFirstAttempt() ? 1 : 0;
    return receipt.getFallbackIndexesList().stream()
        .map(index -> index + offset)
        .collect(Collectors.toList());
  }
}
