package io.nomadtree.server.auth;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.proto.TokenEndingList;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the tokens that administrators have ended, and of the subjects that they have
 * revoked. A token is accepted only by a copy that was requested within the last {@link
 * #LEASE_MILLIS}, so a change holds on every node that long after all shards have logged it.
 * Thread-safe.
 */
public final class EndedTokens {
  public static final long LEASE_MILLIS = 2000;

  /** Exceeds the lease by slack for the different rates of the nodes' monotonic clocks. */
  public static final long PROPAGATION_MILLIS = LEASE_MILLIS * 11 / 10;

  /** How long a request that must work without any shard waits for a current copy. */
  private static final long DIAGNOSTIC_TIMEOUT_MILLIS = 250;

  /** It also waits until this long after the node's start, for the copies of other nodes. */
  private static final long STARTUP_MILLIS = 1000;

  /**
   * @param requestMillis when its lease began
   */
  private record Copy(
      long requestMillis,
      TokenEndingList list,
      TokenEndingSet endings,
      Set<String> revokedSubjects) {

    static Copy createEmpty() {
      return new Copy(
          Long.MIN_VALUE, TokenEndingList.getDefaultInstance(), new TokenEndingSet(), Set.of());
    }

    /** Keeps the known endings, also if the answering shard lacks them. */
    Copy withList(long newRequestMillis, TokenEndingList received) {
      if (received.getDigest() == list.getDigest()) {
        return new Copy(
            newRequestMillis,
            list.toBuilder().setTimestamp(received.getTimestamp()).build(),
            endings,
            revokedSubjects);
      }
      TokenEndingSet merged = new TokenEndingSet();
      list.getEndingsList().forEach(merged::addEnding);
      received.getEndingsList().forEach(merged::addEnding);
      return new Copy(
          newRequestMillis,
          received.toBuilder().clearEndings().addAllEndings(merged.listEndings()).build(),
          merged,
          Set.copyOf(received.getRevokedSubjectsList()));
    }
  }

  private record Refresh(long requestMillis, CompletableFuture<Copy> result) {}

  private final LongFunction<CompletableFuture<TokenEndingList>> source;
  private final LongSupplier monotonicMillis;
  private final long startMillis;
  private volatile Copy copy = Copy.createEmpty();
  private @Nullable Refresh lastRefresh;

  /** {@code source} takes the digest of the known list, and answers with a linearizable read. */
  public EndedTokens(
      LongFunction<CompletableFuture<TokenEndingList>> source, LongSupplier monotonicMillis) {
    this.source = source;
    this.monotonicMillis = monotonicMillis;
    startMillis = monotonicMillis.getAsLong();
  }

  public static NomadtreeException createRevokedError(String subject) {
    return new NomadtreeException(
        ErrorCode.DEVICE_REVOKED, "device \"" + subject + "\" is revoked");
  }

  TokenEndingList getList() {
    return copy.list;
  }

  /** Takes a list from the disk or from another node, if it is newer. That gives no lease. */
  synchronized void adoptList(TokenEndingList list) {
    if (!hasLease() && list.getTimestamp() > copy.list.getTimestamp()) {
      copy = copy.withList(copy.requestMillis, list);
    }
  }

  boolean hasLease() {
    return copy.requestMillis > monotonicMillis.getAsLong() - LEASE_MILLIS;
  }

  /** Completes once a shard has answered. */
  CompletableFuture<?> refreshCopy() {
    return startRefresh(monotonicMillis.getAsLong());
  }

  /**
   * The future fails with {@code UNAUTHENTICATED} if {@code token} is ended, {@code DEVICE_REVOKED}
   * if its subject is revoked, and {@code UNAVAILABLE} if no shard answers, unless {@code use}
   * exempts it.
   */
  CompletableFuture<Void> checkToken(TokenIdentity token, TokenUse use) {
    long nowMillis = monotonicMillis.getAsLong();
    Copy known = copy;
    CompletableFuture<Copy> usable = CompletableFuture.completedFuture(known);
    if (known.requestMillis <= nowMillis - LEASE_MILLIS) {
      usable = startRefresh(nowMillis);
      if (use == TokenUse.DIAGNOSTIC) {
        long timeoutMillis =
            Math.max(DIAGNOSTIC_TIMEOUT_MILLIS, startMillis + STARTUP_MILLIS - nowMillis);
        usable =
            usable
                .exceptionally(_ -> known)
                .completeOnTimeout(known, timeoutMillis, TimeUnit.MILLISECONDS)
                .thenApply(_ -> copy);
      }
    } else if (known.requestMillis <= nowMillis - LEASE_MILLIS / 2) {
      var _ = startRefresh(nowMillis);
    }
    return usable.thenAccept(current -> checkCopy(token, use, current));
  }

  /** Throws what a node with {@code list} answers to a request with {@code token}. */
  public static void checkAccepted(TokenIdentity token, TokenEndingList list) {
    checkCopy(token, TokenUse.DEFAULT, Copy.createEmpty().withList(0, list));
  }

  private static void checkCopy(TokenIdentity token, TokenUse use, Copy current) {
    checkEndings(token, current);
    if (use != TokenUse.SYNC && current.revokedSubjects.contains(token.subject())) {
      throw createRevokedError(token.subject());
    }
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
              source
                  .apply(known.list.getDigest())
                  .thenApply(list -> installCopy(nowMillis, known, list)));
      lastRefresh = refresh;
    }
    return refresh.result;
  }

  private synchronized Copy installCopy(long requestMillis, Copy known, TokenEndingList list) {
    Copy received = known.withList(requestMillis, list);
    if (requestMillis > copy.requestMillis && !list.getAwaitsRestore()) {
      copy = received;
    }
    return received;
  }

  private static void checkEndings(TokenIdentity token, Copy current) {
    for (TokenEnding ending : current.endings.getEndings(token.subject())) {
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
