package io.nomadtree.server.auth;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jwt.JWTClaimsSet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.text.ParseException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import javax.crypto.Mac;

/**
 * Checks the signatures of the tokens from {@link TokenIssuer}. They all have the same header, so
 * there is no header to parse and no algorithm or key to select, which is most of what a general
 * JWT processor spends. Thread-safe.
 */
final class ClusterTokens {
  private static final String PREFIX = TokenIssuer.HEADER.toBase64URL() + ".";

  /** It is faster than the JSON parser of the JWT library. */
  private static final ObjectReader CLAIMS_READER = new ObjectMapper().readerFor(Map.class);

  private final Hmac hmac;

  ClusterTokens(ClusterKey clusterKey) {
    hmac = new Hmac(TokenIssuer.deriveSigningKey(clusterKey));
  }

  static boolean hasClusterHeader(String token) {
    return token.startsWith(PREFIX);
  }

  /** Returns the claims of a token that {@link #hasClusterHeader}. It does not check the expiry. */
  JWTClaimsSet verifySignature(String token) throws BadJWSException, ParseException {
    int signedLength = token.lastIndexOf('.');
    // Any other character becomes a question mark, which no signed token contains.
    byte[] bytes = token.getBytes(StandardCharsets.US_ASCII);
    Mac mac = hmac.createMac();
    mac.update(bytes, 0, Math.min(signedLength, bytes.length));
    byte[] expected = Base64.getUrlEncoder().withoutPadding().encode(mac.doFinal());
    byte[] actual = token.substring(signedLength + 1).getBytes(StandardCharsets.US_ASCII);
    if (!MessageDigest.isEqual(expected, actual)) {
      throw new BadJWSException("invalid signature");
    }
    byte[] payload =
        Base64.getUrlDecoder().decode(Arrays.copyOfRange(bytes, PREFIX.length(), signedLength));
    try {
      return JWTClaimsSet.parse(CLAIMS_READER.<Map<String, Object>>readValue(payload));
    } catch (IOException e) {
      throw new BadJWSException("the payload is not a JSON object", e);
    }
  }
}
