package io.nomadtree.server.auth;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.AuthorPin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The verified claims of a token. A grant is an absolute path and covers that subtree.
 *
 * @param subject the device or user; it is recorded as the author of its transactions
 * @param isAdministrator may read and write everything, and use the administrative API
 * @param isSupport may read everything, and list transactions, devices and the cluster's overview
 * @param readPaths may be downloaded, read and used in guards
 * @param writePaths allow every operation, and reading
 * @param addPaths allow {@code add}, and reading
 * @param roles select the rules that apply to its transactions
 * @param isDelegate an administrator who resolves another subject's work with that subject's grants
 *     and roles. No token has this claim
 * @param writeNodes the tops of the subtrees that a delegate's operations may also write. An
 *     unnamed node has no path
 * @param authorPin set for a delegate if the author's pin has covered the base of the work
 */
public record Principal(
    String subject,
    boolean isAdministrator,
    boolean isSupport,
    List<String> readPaths,
    List<String> writePaths,
    List<String> addPaths,
    List<String> roles,
    boolean isDelegate,
    List<NodeId> writeNodes,
    @Nullable AuthorPin authorPin) {
  public Principal {
    readPaths = isSupport ? List.of("/") : readPaths;
  }

  /** Creates the principal of a token. */
  public Principal(
      String subject,
      boolean isAdministrator,
      boolean isSupport,
      List<String> readPaths,
      List<String> writePaths,
      List<String> addPaths,
      List<String> roles) {
    this(
        subject,
        isAdministrator,
        isSupport,
        readPaths,
        writePaths,
        addPaths,
        roles,
        false,
        List.of(),
        null);
  }

  /** Creates a principal without the support role, and without roles for rules. */
  public Principal(
      String subject,
      boolean isAdministrator,
      List<String> readPaths,
      List<String> writePaths,
      List<String> addPaths) {
    this(subject, isAdministrator, false, readPaths, writePaths, addPaths, List.of());
  }

  public Principal withRoles(List<String> newRoles) {
    return new Principal(
        subject,
        isAdministrator,
        isSupport,
        readPaths,
        writePaths,
        addPaths,
        newRoles,
        isDelegate,
        writeNodes,
        authorPin);
  }

  /** Throws {@code NOT_AUTHORIZED} without the support role and the administrator role. */
  public void checkSupportOrAdministrator() {
    if (!isSupport && !isAdministrator) {
      throw new NomadtreeException(
          ErrorCode.NOT_AUTHORIZED, "the request needs the administrator role or the support role");
    }
  }

  /** Returns {@code subject}, or throws {@code MALFORMED} if no token can have it. */
  public static String checkSubject(String subject) {
    return TokenClaims.checkSubject(subject);
  }

  public static Principal createAdministrator(String subject) {
    return new Principal(subject, true, List.of(), List.of(), List.of());
  }
}
