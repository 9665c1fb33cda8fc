package io.nomadtree.server.auth;

import com.google.protobuf.ByteString;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;

/**
 * What an administrator can end a token by.
 *
 * @param issuedMillis the Unix time of its issue, or 0 if it has none
 * @param signedText its header and payload. One token can have several valid signatures
 */
public record TokenIdentity(String subject, long issuedMillis, String signedText) {

  /** Does not verify {@code token}. Throws {@code MALFORMED} unless it is a JWT with a subject. */
  public static TokenIdentity parse(String token) {
    try {
      return of(token.strip(), SignedJWT.parse(token.strip()).getJWTClaimsSet());
    } catch (ParseException | RuntimeException e) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "the token is not a signed JWT with a subject", e);
    }
  }

  static TokenIdentity of(String token, JWTClaimsSet claims) throws ParseException {
    return new TokenIdentity(
        TokenClaims.checkSubject(claims.getSubject()),
        TokenClaims.getIssuedMillis(claims),
        token.substring(0, token.lastIndexOf('.')));
  }

  public ByteString computeFingerprint() {
    return ByteString.copyFrom(
        Hashes.createSha256().digest(signedText.getBytes(StandardCharsets.UTF_8)));
  }

  @Override
  public String toString() {
    return "token of " + subject;
  }
}
