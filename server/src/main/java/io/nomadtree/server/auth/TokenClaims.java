package io.nomadtree.server.auth;

import com.nimbusds.jwt.JWTClaimsSet;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The mapping between a {@link Principal} and JWT claims, for cluster and OIDC tokens alike. */
final class TokenClaims {
  private static final String ADMINISTRATOR = "nomadtree_admin";
  private static final String SUPPORT = "nomadtree_support";
  private static final String READ = "nomadtree_read";
  private static final String WRITE = "nomadtree_write";
  private static final String ADD = "nomadtree_add";
  private static final String ROLES = "nomadtree_roles";

  /** The claim {@code iat} has whole seconds, which do not order a token and its replacement. */
  static final String ISSUED_MILLIS = "nomadtree_issued";

  private TokenClaims() {}

  /** Throws {@link NomadtreeException} if the subject or a path is invalid. */
  static JWTClaimsSet.Builder toClaims(Principal principal) {
    JWTClaimsSet.Builder claims =
        new JWTClaimsSet.Builder().subject(checkSubject(principal.subject()));
    if (principal.isAdministrator()) {
      claims.claim(ADMINISTRATOR, true);
    }
    if (principal.isSupport()) {
      claims.claim(SUPPORT, true);
    }
    addPaths(claims, READ, principal.readPaths());
    addPaths(claims, WRITE, principal.writePaths());
    addPaths(claims, ADD, principal.addPaths());
    if (!principal.roles().isEmpty()) {
      claims.claim(ROLES, principal.roles());
    }
    return claims;
  }

  /** Throws {@link NomadtreeException} if the subject or a path is invalid. */
  static Principal toPrincipal(JWTClaimsSet claims) throws ParseException {
    return new Principal(
        checkSubject(claims.getSubject()),
        Boolean.TRUE.equals(claims.getBooleanClaim(ADMINISTRATOR)),
        Boolean.TRUE.equals(claims.getBooleanClaim(SUPPORT)),
        normalizePaths(claims.getStringListClaim(READ)),
        normalizePaths(claims.getStringListClaim(WRITE)),
        normalizePaths(claims.getStringListClaim(ADD)),
        Stream.ofNullable(claims.getStringListClaim(ROLES))
            .flatMap(List::stream)
            .map(String::valueOf)
            .toList());
  }

  /** Returns the Unix time of the token's issue, or 0 if it has none. */
  static long getIssuedMillis(JWTClaimsSet claims) throws ParseException {
    Long millis = claims.getLongClaim(ISSUED_MILLIS);
    if (millis != null) {
      return millis;
    }
    return claims.getIssueTime() == null ? 0 : claims.getIssueTime().toInstant().toEpochMilli();
  }

  private static void addPaths(JWTClaimsSet.Builder claims, String name, List<String> paths) {
    if (!paths.isEmpty()) {
      claims.claim(name, normalizePaths(paths));
    }
  }

  private static List<String> normalizePaths(@Nullable List<@Nullable String> paths) {
    if (paths == null) {
      return List.of();
    }
    List<String> normalizedPaths = new ArrayList<>();
    for (String path : paths) {
      normalizedPaths.add(TreePaths.normalize(String.valueOf(path)));
    }
    return List.copyOf(normalizedPaths);
  }

  static String checkSubject(@Nullable String subject) {
    if (subject == null
        || subject.isEmpty()
        || subject.getBytes(StandardCharsets.UTF_8).length > Limits.MAX_NAME_BYTES
        || hasControlCharacter(subject)) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "subject must have 1 to " + Limits.MAX_NAME_BYTES + " bytes and no control character");
    }
    return subject;
  }

  private static boolean hasControlCharacter(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isISOControl(text.charAt(i))) {
        return true;
      }
    }
    return false;
  }
}
