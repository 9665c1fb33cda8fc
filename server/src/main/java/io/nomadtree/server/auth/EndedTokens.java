package io.nomadtree.server.auth;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.proto.TokenEndingList;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the tokens that administrators have ended. A token is accepted only by a copy
 * that was requested within the last {@link #LEASE_MILLIS}, so an ending holds on every node that
 * long after all shards have logged it. Thread-safe.
 */
public final class EndedTokens {
  public static final long LEASE_MILLIS = 2000;

  /** How long a request that must work without any shard waits for a current copy. */
  private static final long DIAGNOSTIC_TIMEOUT_MILLIS = 250;

  private record Copy(
      long requestMillis, long digest, Map<String, List<TokenEnding>> endingsBySubject) {}

  private record Refresh(long requestMillis, CompletableFuture<Copy> result) {}

  private final LongFunction<CompletableFuture<TokenEndingList>> source;
  private final LongSupplier monotonicMillis;
  private volatile Copy copy = new Copy(Long.MIN_VALUE, 0, Map.of());
  private @Nullable Refresh lastRefresh;

  /** {@code source} takes the digest of the known list, and answers with a linearizable read. */
  public EndedTokens(
      LongFunction<CompletableFuture<TokenEndingList>> source, LongSupplier monotonicMillis) {
    this.source = source;
    this.monotonicMillis = monotonicMillis;
  }

  /**
   * The future fails with {@code UNAUTHENTICATED} if {@code token} is ended.
   *
   * @param isDiagnostic whether the last copy suffices while no shard answers. Otherwise the future
   *     then fails with {@code UNAVAILABLE}
   */
  CompletableFuture<Void> checkToken(TokenIdentity token, boolean isDiagnostic) {
    long nowMillis = monotonicMillis.getAsLong();
    Copy known = copy;
    CompletableFuture<Copy> usable = CompletableFuture.completedFuture(known);
    if (known.requestMillis <= nowMillis - LEASE_MILLIS) {
      usable = startRefresh(nowMillis);
      if (isDiagnostic) {
        usable =
            usable
                .exceptionally(_ -> known)
                .completeOnTimeout(known, DIAGNOSTIC_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      }
    } else if (known.requestMillis <= nowMillis - LEASE_MILLIS / 2) {
      var _ = startRefresh(nowMillis);
    }
    return usable.thenAccept(current -> checkEndings(token, current));
  }

  private synchronized CompletableFuture<Copy> startRefresh(long nowMillis) {
    Refresh refresh = lastRefresh;
    if (refresh == null
        || refresh.requestMillis <= nowMillis - LEASE_MILLIS / 2
        || refresh.result.isDone()) {
      Copy known = copy;
      refresh =
          new Refresh(
              nowMillis,
              source.apply(known.digest).thenApply(list -> installCopy(nowMillis, known, list)));
      lastRefresh = refresh;
    }
    return refresh.result;
  }

  private synchronized Copy installCopy(long requestMillis, Copy known, TokenEndingList list) {
    Copy received =
        new Copy(
            requestMillis,
            list.getDigest(),
            list.getDigest() == known.digest
                ? known.endingsBySubject
                : list.getEndingsList().stream()
                    .collect(Collectors.groupingBy(TokenEnding::getSubject)));
    if (requestMillis > copy.requestMillis && !list.getAwaitsRestore()) {
      copy = received;
    }
    return received;
  }

  private static void checkEndings(TokenIdentity token, Copy current) {
    for (TokenEnding ending : current.endingsBySubject.getOrDefault(token.subject(), List.of())) {
      if (ending.hasFingerprint()) {
        if (ending.getFingerprint().equals(token.computeFingerprint())) {
          throw new NomadtreeException(
              ErrorCode.UNAUTHENTICATED, "an administrator has ended this token");
        }
      } else if (token.issuedMillis() < ending.getIssuedBeforeMillis()) {
        throw new NomadtreeException(
            ErrorCode.UNAUTHENTICATED,
            "an administrator has ended the tokens of \"%s\" that were issued before %s"
                .formatted(token.subject(), Instant.ofEpochMilli(ending.getIssuedBeforeMillis())));
      }
    }
  }
}
