package io.nomadtree.server.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.auth.OidcConfiguration;
import io.nomadtree.server.network.TlsFiles;
import io.nomadtree.server.runtime.JsonFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of node.json. Relative paths in the file are relative to its directory.
 *
 * @param member the address of a node that was added later, or null for one in {@code cluster}
 * @param addedNodes addresses that replace those of added nodes in the cluster map, or null
 * @param listenHost the address to bind, or null for this node's {@code host}
 * @param dataDirectory holds all durable state, and no logs or configuration
 * @param logFile null for standard error
 * @param tls null for plain connections, which only loopback allows
 * @param oidc null to accept only the cluster's own tokens
 * @param allowedOrigins the origins of web pages that may call the API; null for those on loopback
 * @param limits null for the defaults
 * @param tuning null for the defaults
 * @param archive null if the configuration does not mention one
 * @param awaitsRestore whether the cluster serves nothing until a backup is restored into it
 */
public record NodeConfiguration(
    int nodeId,
    ClusterLayout cluster,
    ClusterLayout.@Nullable Member member,
    @Nullable List<ClusterLayout.Member> addedNodes,
    @Nullable String listenHost,
    Path dataDirectory,
    @Nullable Path logFile,
    Path clusterKeyFile,
    @Nullable TlsFiles tls,
    @Nullable OidcConfiguration oidc,
    @Nullable List<String> allowedOrigins,
    @Nullable ApiLimits limits,
    @Nullable NodeTuning tuning,
    @Nullable ArchiveConfiguration archive,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsRestore) {

  public NodeConfiguration {
    if (cluster == null || dataDirectory == null || clusterKeyFile == null) {
      throw new IllegalArgumentException("cluster, dataDirectory and clusterKeyFile are required");
    }
    if (member == null) {
      cluster.findMember(nodeId);
    } else if (member.id() != nodeId || nodeId <= cluster.nodes().size()) {
      throw new IllegalArgumentException(
          "member.id=%d must equal nodeId=%d, and exceed the IDs in cluster.nodes"
              .formatted(member.id(), nodeId));
    }
    if (addedNodes != null
        && addedNodes.stream()
            .anyMatch(added -> added == null || added.id() <= cluster.nodes().size())) {
      throw new IllegalArgumentException(
          "each id in addedNodes must exceed the IDs in cluster.nodes");
    }
    if (logFile != null && logFile.normalize().startsWith(dataDirectory.normalize())) {
      throw new IllegalArgumentException(
          "logFile " + logFile + " must be outside dataDirectory " + dataDirectory);
    }
  }

  /** Returns the configuration in {@code file}, with absolute paths. */
  public static NodeConfiguration read(Path file) throws IOException {
    NodeConfiguration raw = JsonFiles.read(file, NodeConfiguration.class);
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    return new NodeConfiguration(
        raw.nodeId,
        raw.cluster,
        raw.member,
        raw.addedNodes,
        raw.listenHost,
        directory.resolve(raw.dataDirectory),
        raw.logFile == null ? null : directory.resolve(raw.logFile),
        directory.resolve(raw.clusterKeyFile),
        raw.tls == null ? null : raw.tls.resolvePaths(directory),
        raw.oidc,
        raw.allowedOrigins,
        raw.limits,
        raw.tuning,
        raw.archive == null ? null : raw.archive.resolvePaths(directory),
        raw.awaitsRestore);
  }

  public NodeConfiguration withArchive(@Nullable ArchiveConfiguration value) {
    return new NodeConfiguration(
        nodeId,
        cluster,
        member,
        addedNodes,
        listenHost,
        dataDirectory,
        logFile,
        clusterKeyFile,
        tls,
        oidc,
        allowedOrigins,
        limits,
        tuning,
        value,
        awaitsRestore);
  }

  public ClusterLayout.Member resolveMember() {
    return member != null ? member : cluster.findMember(nodeId);
  }

  /** Returns the address of an added node that the cluster map lists as {@code listed}. */
  ClusterLayout.Member resolveAddedNode(ClusterNode listed) {
    return Objects.requireNonNullElse(addedNodes, List.<ClusterLayout.Member>of()).stream()
        .filter(added -> added.id() == listed.getId())
        .findFirst()
        .orElseGet(() -> ClusterLayout.Member.of(listed));
  }

  public String formatUrl() {
    return resolveMember().formatUrl(tls != null);
  }

  public NodeTuning resolveTuning() {
    return Objects.requireNonNullElse(tuning, NodeTuning.DEFAULT);
  }

  /** Returns the address to bind, and refuses one beyond loopback without TLS. */
  InetAddress resolveListenAddress() throws IOException {
    String host = listenHost != null ? listenHost : resolveMember().host();
    InetAddress address;
    try {
      address = InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new IOException("cannot listen on " + host + ": the host name does not resolve", e);
    }
    if (tls == null && !address.isLoopbackAddress()) {
      throw new IOException(
          "refusing to listen on "
              + host
              + " without TLS; 'nomadtree cluster init' creates the certificates");
    }
    return address;
  }
}
