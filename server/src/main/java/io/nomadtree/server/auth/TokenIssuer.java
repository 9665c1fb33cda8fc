package io.nomadtree.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;

/** Signs tokens with the cluster's own key. Thread-safe. */
public final class TokenIssuer {
  /** The longest token that a node accepts, in characters. */
  public static final int MAX_TOKEN_LENGTH = 60_000;

  static final JWSHeader HEADER = new JWSHeader(JWSAlgorithm.HS256);

  private static final String ISSUER = "nomadtree";

  private final byte[] signingKey;

  public TokenIssuer(ClusterKey clusterKey) {
    signingKey = deriveSigningKey(clusterKey);
  }

  /** Returns a token, or throws {@link NomadtreeException} if {@code principal} is invalid. */
  public String issueToken(Principal principal, Duration lifetime) {
    Instant now = Instant.now();
    JWTClaimsSet claims =
        TokenClaims.toClaims(principal)
            .issuer(ISSUER)
            .claim(TokenClaims.ISSUED_MILLIS, now.toEpochMilli())
            .expirationTime(Date.from(now.plus(lifetime)))
            .build();
    SignedJWT jwt = new SignedJWT(HEADER, claims);
    try {
      jwt.sign(new MACSigner(signingKey));
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
    String token = jwt.serialize();
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the grants make a token of %d characters; the limit is %d"
              .formatted(token.length(), MAX_TOKEN_LENGTH));
    }
    return token;
  }

  static byte[] deriveSigningKey(ClusterKey clusterKey) {
    return clusterKey.deriveKey("token").toByteArray();
  }
}
