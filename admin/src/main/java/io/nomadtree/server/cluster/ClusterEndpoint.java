package io.nomadtree.server.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to reach a cluster.
 *
 * @param urls the base URLs of the nodes, without a trailing slash
 * @param tokenFile holds one bearer token
 * @param caFile the PEM certificates to trust, or null for the platform's trust store
 */
public record ClusterEndpoint(List<String> urls, Path tokenFile, @Nullable Path caFile) {
  /** Reads the current content of {@code tokenFile}, so a replaced token takes effect. */
  public String readToken() throws IOException {
    String token = new String(Files.readAllBytes(tokenFile), StandardCharsets.UTF_8).strip();
    if (!token.matches("[\\w.~+/=-]+")) {
      throw new IOException("token file " + tokenFile + " does not hold exactly one token");
    }
    return token;
  }
}
