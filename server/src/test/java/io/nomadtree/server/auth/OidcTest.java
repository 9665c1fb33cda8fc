package io.nomadtree.server.auth;

import static io.nomadtree.server.auth.TokenVerifierTest.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.runtime.NodeMemory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Verifies tokens against a mock identity provider on loopback. */
@Timeout(60)
class OidcTest {
  private static final String ISSUER = "https://login.invalid";
  private static final String AUDIENCE = "orders";
  private static final RSAKey KEY = generateKey("first");

  private final ClusterKey clusterKey = ClusterKey.generate();
  private volatile CompletableFuture<JWKSet> publishedKeys =
      CompletableFuture.completedFuture(new JWKSet(KEY));
  private HttpServer provider;
  private TokenVerifier verifier;
  private volatile Duration clusterClockOffset = Duration.ZERO;

  private final TokenEndingList.Builder endings = TokenEndingList.newBuilder();

  @BeforeEach
  void startProvider() throws Exception {
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext(
        "/keys",
        exchange -> {
          byte[] body = publishedKeys.join().toString().getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    provider.start();
    URI url = URI.create("http://localhost:" + provider.getAddress().getPort() + "/keys");
    verifier =
        new TokenVerifier(
            clusterKey,
            new OidcConfiguration(url, ISSUER, AUDIENCE),
            () -> Instant.now().plus(clusterClockOffset),
            new EndedTokens(_ -> CompletableFuture.completedFuture(endings.build()), () -> 0),
            NodeMemory.createUnlimited());
  }

  @AfterEach
  void stopProvider() {
    provider.stop(0);
  }

  @Test
  void checksValidityByTheClusterTime() throws Exception {
    for (int offsetHours : List.of(-1, 1)) {
      clusterClockOffset = Duration.ofHours(offsetHours);
      Instant now = Instant.now().plus(clusterClockOffset);
      JWTClaimsSet.Builder claims =
          createClaims()
              .notBeforeTime(Date.from(now))
              .expirationTime(Date.from(now.plus(Duration.ofMinutes(15))));

      assertThat(verifier.verifyToken(signToken(KEY, claims)).get().subject()).isEqualTo("rep-1");
      assertClaimsRejected(
          claims.notBeforeTime(Date.from(now.plus(Duration.ofMinutes(10)))), "before use time");
    }
  }

  @Test
  void returnsWithoutBlockingWhileKeysAreFetched() throws Exception {
    publishedKeys = new CompletableFuture<>();

    CompletableFuture<Principal> principal = verifier.verifyToken(signToken(KEY, createClaims()));

    assertThat(principal).isNotDone();
    publishedKeys.complete(new JWKSet(KEY));
    assertThat(principal.get())
        .isEqualTo(new Principal("rep-1", false, List.of(), List.of("/west"), List.of()));
  }

  @Test
  void acceptsRotatedKeyAndStillTheClustersOwnTokens() throws Exception {
    verifier.verifyToken(signToken(KEY, createClaims())).get();
    RSAKey rotatedKey = generateKey("second");
    publishedKeys = CompletableFuture.completedFuture(new JWKSet(rotatedKey));
    Principal administrator = Principal.createAdministrator("admin");
    String clusterToken = new TokenIssuer(clusterKey).issueToken(administrator, Duration.ofDays(1));

    assertThat(verifier.verifyToken(signToken(rotatedKey, createClaims())).get().subject())
        .isEqualTo("rep-1");
    assertThat(verifier.verifyToken(clusterToken)).isCompletedWithValue(administrator);
  }

  @Test
  void rejectsEndedTokensByIssueTimeAndByFingerprint() throws Exception {
    Instant cutoff = Instant.ofEpochSecond(Instant.now().getEpochSecond());
    JWTClaimsSet.Builder current = createClaims().issueTime(Date.from(cutoff));
    String accepted = signToken(KEY, current);
    String lost = signToken(KEY, current.jwtID("lost"));
    endings
        .setDigest(1)
        .addEndings(
            TokenEnding.newBuilder()
                .setSubject("rep-1")
                .setIssuedBeforeMillis(cutoff.toEpochMilli()))
        .addEndings(
            TokenEnding.newBuilder()
                .setSubject("rep-1")
                .setFingerprint(TokenIdentity.parse(lost).computeFingerprint()));

    assertThat(verifier.verifyToken(accepted).get().subject()).isEqualTo("rep-1");
    assertClaimsRejected(
        createClaims().issueTime(Date.from(cutoff.minusSeconds(1))), "issued before");
    assertClaimsRejected(createClaims(), "issued before");
    assertRejected(verifier, lost, ErrorCode.UNAUTHENTICATED, "ended this token");

    // The second use finds the token in the cache.
    assertRejected(verifier, lost, ErrorCode.UNAUTHENTICATED, "ended this token");
  }

  @Test
  void rejectsWrongClaims() throws Exception {
    assertClaimsRejected(createClaims().issuer("https://other.invalid"), "iss");
    assertClaimsRejected(createClaims().audience("payroll"), "aud");
    assertClaimsRejected(createClaims().expirationTime(null), "exp");
    assertClaimsRejected(createClaims().expirationTime(Date.from(Instant.EPOCH)), "Expired");
    assertClaimsRejected(createClaims().claim("nomadtree_read", List.of("west")), "path \"west\"");
    assertClaimsRejected(createClaims().claim("nomadtree_admin", "true"), "nomadtree_admin");
  }

  @Test
  void rejectsOtherKeyAndPublicKeyUsedAsHmacSecret() throws Exception {
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), createClaims().build());
    jwt.sign(new MACSigner(KEY.toPublicKey().getEncoded()));

    assertRejected(verifier, jwt.serialize(), ErrorCode.UNAUTHENTICATED, "signature");
    assertRejected(
        verifier,
        signToken(generateKey("first"), createClaims()),
        ErrorCode.UNAUTHENTICATED,
        "signature");
  }

  @Test
  void rejectsNumericSubject() throws Exception {
    Map<String, Object> claims = createClaims().build().toJSONObject();
    claims.put("sub", 17);
    JWSObject token =
        new JWSObject(
            SignedJWT.parse(signToken(KEY, createClaims())).getHeader(), new Payload(claims));
    token.sign(new RSASSASigner(KEY));

    assertRejected(verifier, token.serialize(), ErrorCode.UNAUTHENTICATED, "must be a JSON string");
  }

  @Test
  void reportsProviderOutageAsTransient() throws Exception {
    publishedKeys = CompletableFuture.failedFuture(new IllegalStateException("outage"));

    assertRejected(verifier, signToken(KEY, createClaims()), ErrorCode.UNAVAILABLE, "cannot fetch");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAnUnknownKeyAsTransientDuringAnOutage(boolean servesErrorPage) throws Exception {
    verifier.verifyToken(signToken(KEY, createClaims())).get();
    provider.removeContext("/keys");
    provider.createContext(
        "/keys",
        exchange -> {
          exchange.sendResponseHeaders(servesErrorPage ? 200 : 503, 0);
          exchange.getResponseBody().write("<html>".getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });

    String rotated = signToken(generateKey("second"), createClaims());
    assertRejected(verifier, rotated, ErrorCode.UNAVAILABLE, "cannot fetch");
    assertThat(
            verifier.verifyToken(signToken(KEY, createClaims().jwtID("uncached"))).get().subject())
        .isEqualTo("rep-1");
  }

  @Test
  void refusesPlainJwksUrlBeyondLoopback() {
    URI url = URI.create("http://login.invalid/keys");

    assertThatThrownBy(() -> new OidcConfiguration(url, ISSUER, AUDIENCE))
        .hasMessageContaining("must be an https URL");
  }

  private void assertClaimsRejected(JWTClaimsSet.Builder claims, String reason) throws Exception {
    assertRejected(verifier, signToken(KEY, claims), ErrorCode.UNAUTHENTICATED, reason);
  }

  private static JWTClaimsSet.Builder createClaims() {
    return new JWTClaimsSet.Builder()
        .issuer(ISSUER)
        .audience(AUDIENCE)
        .subject("rep-1")
        .expirationTime(Date.from(Instant.now().plus(Duration.ofHours(1))))
        .claim("nomadtree_write", List.of("/west/"));
  }

  private static String signToken(RSAKey key, JWTClaimsSet.Builder claims) throws JOSEException {
    JWSHeader header =
        new JWSHeader.Builder(JWSAlgorithm.RS256)
            .type(new JOSEObjectType("at+jwt"))
            .keyID(key.getKeyID())
            .build();
    SignedJWT jwt = new SignedJWT(header, claims.build());
    jwt.sign(new RSASSASigner(key));
    return jwt.serialize();
  }

  private static RSAKey generateKey(String keyId) {
    try {
      return new RSAKeyGenerator(2048).keyID(keyId).generate();
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
  }
}
