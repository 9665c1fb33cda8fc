package io.nomadtree.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.sync.SyncInput;
import java.util.Set;

/**
 * Keeps a token that has the support role and no grant to write from changing anything. It may use
 * only the routes that are known to read, so a new route is closed to it.
 */
final class SupportRole {
  /** A sync without transactions, and the position of a consumer, only record what was read. */
  private static final Set<String> READING_POST_PATHS =
      Set.of(
          "/v1/archive/wait",
          "/v1/attachments/download",
          "/v1/cluster/overview",
          "/v1/consumers/acknowledge",
          "/v1/locate",
          "/v1/query",
          "/v1/read",
          "/v1/register",
          "/v1/sync",
          "/v1/watch");

  private SupportRole() {}

  static void checkRoute(Principal principal, HttpMethod method, String path) {
    if (method.equals(HttpMethod.POST) && !READING_POST_PATHS.contains(path)) {
      checkWrite(principal, "use " + path);
    }
  }

  static void checkSync(Principal principal, SyncInput input) {
    if (!input.transactions().isEmpty() || !input.request().getTransactionDigest().isEmpty()) {
      checkWrite(principal, "send transactions");
    }
  }

  private static void checkWrite(Principal principal, String action) {
    if (principal.isSupport()
        && !principal.isAdministrator()
        && principal.writePaths().isEmpty()
        && principal.addPaths().isEmpty()) {
      throw new NomadtreeException(ErrorCode.NOT_AUTHORIZED, "the support role cannot " + action);
    }
  }
}
