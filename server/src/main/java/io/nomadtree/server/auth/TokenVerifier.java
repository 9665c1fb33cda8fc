package io.nomadtree.server.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.JWTProcessor;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.runtime.NodeMemory;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Turns bearer tokens into principals. Thread-safe and non-blocking: an OIDC token is verified on a
 * virtual thread, because the provider's keys may have to be fetched, and is then cached. The
 * expiry is checked on every use.
 */
public final class TokenVerifier {
  private static final int CACHE_HEAP_DIVISOR = 40;

  /** The token, and the grants that are parsed from it. */
  private static final int HEAP_BYTES_PER_CHARACTER = 2;

  /** Bounds how long a cached token outlives the removal of its key from the provider. */
  private static final Duration CACHE_DURATION = Duration.ofMinutes(10);

  private record VerifiedToken(Principal principal, Instant expiry, TokenIdentity identity) {}

  private interface SignatureCheck {
    JWTClaimsSet getVerifiedClaims() throws BadJOSEException, JOSEException, ParseException;
  }

  private final InstantSource clock;
  private final ClusterTokens clusterTokens;
  private final KeyRetriever keyRetriever;
  private final @Nullable EndedTokens endedTokens;
  private final @Nullable JWTProcessor<SecurityContext> oidcProcessor;
  private final Cache<String, VerifiedToken> cache;

  /** Creates a verifier outside a cluster, which knows of no ended token. */
  public TokenVerifier(
      ClusterKey clusterKey, @Nullable OidcConfiguration oidc, InstantSource clock) {
    this(clusterKey, oidc, clock, null, NodeMemory.createUnlimited());
  }

  public TokenVerifier(
      ClusterKey clusterKey,
      @Nullable OidcConfiguration oidc,
      InstantSource clock,
      @Nullable EndedTokens endedTokens,
      NodeMemory memory) {
    cache =
        Caffeine.newBuilder()
            .maximumWeight(memory.getHeapBytes() / CACHE_HEAP_DIVISOR)
            .weigher((String token, VerifiedToken _) -> HEAP_BYTES_PER_CHARACTER * token.length())
            .expireAfterWrite(CACHE_DURATION)
            .executor(Runnable::run)
            .build();
    memory.addCache(cache);
    this.endedTokens = endedTokens;
    this.clock = clock;
    clusterTokens = new ClusterTokens(clusterKey);
    keyRetriever = new KeyRetriever(clock);
    oidcProcessor = oidc == null ? null : createOidcProcessor(oidc, keyRetriever, clock);
  }

  /**
   * Returns the principal of {@code token}. The future fails with {@code UNAUTHENTICATED} or {@code
   * DEVICE_REVOKED}, or with {@code UNAVAILABLE} if the provider's keys or the ended tokens cannot
   * be fetched.
   */
  public CompletableFuture<Principal> verifyToken(String token) {
    return verifyToken(token, TokenUse.DEFAULT);
  }

  public CompletableFuture<Principal> verifyToken(String token, TokenUse use) {
    return verifyClaims(token)
        .thenCompose(
            verified ->
                endedTokens == null
                    ? CompletableFuture.completedFuture(verified.principal)
                    : endedTokens
                        .checkToken(verified.identity, use)
                        .thenApply(_ -> verified.principal));
  }

  private CompletableFuture<VerifiedToken> verifyClaims(String token) {
    try {
      if (ClusterTokens.hasClusterHeader(token)) {
        return CompletableFuture.completedFuture(
            checkExpiry(verify(token, () -> clusterTokens.verifySignature(token))));
      }
      VerifiedToken cached = cache.getIfPresent(token);
      if (cached != null) {
        return CompletableFuture.completedFuture(checkExpiry(cached));
      }
      SignedJWT jwt = parseToken(token);
      JWTProcessor<SecurityContext> processor = oidcProcessor;
      if (processor == null) {
        throw new NomadtreeException(
            ErrorCode.UNAUTHENTICATED,
            "token is not valid for this cluster: it has no identity provider, and the token's header is not its own");
      }
      return CompletableFuture.supplyAsync(
          () -> {
            VerifiedToken verified = verify(token, () -> processOidcToken(processor, jwt));
            cache.put(token, verified);
            return checkExpiry(verified);
          },
          Thread::startVirtualThread);

    } catch (NomadtreeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * A token with an unknown key makes the library fetch the keys, at most twice in 30 s. Past that
   * rate, the outcome is open only if the key can be newer than the last fetch.
   */
  private JWTClaimsSet processOidcToken(JWTProcessor<SecurityContext> processor, SignedJWT jwt)
      throws BadJOSEException, JOSEException, ParseException {
    Date expiry = jwt.getJWTClaimsSet().getExpirationTime();
    if (expiry != null && !clock.instant().isBefore(expiry.toInstant())) {
      throw new BadJOSEException("Expired at " + expiry.toInstant());
    }
    // The library converts a number to text, and rounds a large one. The SDKs read no such subject.
    if (jwt.getPayload().toJSONObject().get("sub") instanceof Number) {
      throw new BadJOSEException("the claim sub must be a JSON string, not a number");
    }
    try {
      return processor.process(jwt, null);
    } catch (RateLimitReachedException e) {
      Date issueTime = jwt.getJWTClaimsSet().getIssueTime();
      if (issueTime != null && keyRetriever.hasKeysFromAfter(issueTime.toInstant())) {
        throw new BadJOSEException("the provider no longer publishes the token's key", e);
      }
      throw e;
    }
  }

  private static SignedJWT parseToken(String token) {
    try {
      return SignedJWT.parse(token);
    } catch (ParseException | RuntimeException e) {
      throw new NomadtreeException(ErrorCode.UNAUTHENTICATED, "token is not a signed JWT", e);
    }
  }

  private static VerifiedToken verify(String token, SignatureCheck check) {
    try {
      JWTClaimsSet claims = check.getVerifiedClaims();
      return new VerifiedToken(
          TokenClaims.toPrincipal(claims),
          claims.getExpirationTime().toInstant(),
          TokenIdentity.of(token, claims));

    } catch (KeySourceException e) {
      throw new NomadtreeException(
          ErrorCode.UNAVAILABLE, "cannot fetch the identity provider's keys: " + e.getMessage(), e);
    } catch (BadJOSEException | JOSEException | ParseException | RuntimeException e) {
      throw new NomadtreeException(
          ErrorCode.UNAUTHENTICATED, "token is not valid for this cluster: " + e.getMessage(), e);
    }
  }

  private VerifiedToken checkExpiry(VerifiedToken token) {
    if (!clock.instant().isBefore(token.expiry)) {
      throw new NomadtreeException(ErrorCode.UNAUTHENTICATED, "token expired at " + token.expiry);
    }
    return token;
  }

  private static JWTProcessor<SecurityContext> createOidcProcessor(
      OidcConfiguration oidc, KeyRetriever retriever, InstantSource clock) {
    try {
      JWKSource<SecurityContext> keys =
          JWKSourceBuilder.create(oidc.jwksUrl().toURL(), retriever).outageTolerant(true).build();
      // During an outage the library answers from its last keys, which can lack a newer one.
      JWKSource<SecurityContext> checkedKeys =
          (selector, context) -> {
            List<JWK> matches = keys.get(selector, context);
            if (matches.isEmpty() && retriever.isFailing()) {
              throw new KeySourceException(
                  "the keys of the last successful fetch lack the token's");
            }
            return matches;
          };
      return createProcessor(checkedKeys, oidc, clock);
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static JWTProcessor<SecurityContext> createProcessor(
      JWKSource<SecurityContext> keys, OidcConfiguration oidc, InstantSource clock) {
    DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    // Providers label access tokens "JWT", "at+jwt" or not at all; the audience identifies them.
    processor.setJWSTypeVerifier((_, _) -> {});
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            oidc.audience(),
            new JWTClaimsSet.Builder().issuer(oidc.issuer()).build(),
            Set.of("sub", "exp")) {
          @Override
          protected Date currentTime() {
            return Date.from(clock.instant());
          }
        });
    return processor;
  }
}
