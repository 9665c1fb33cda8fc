package io.nomadtree.server.node;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FoundClusterRequest;
import io.nomadtree.protocol.FoundClusterResponse;
import io.nomadtree.server.api.Endpoint;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.SalvageRequest;
import io.nomadtree.server.proto.SalvageResponse;
import io.nomadtree.server.recovery.SalvageService;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The requests that change a node, or read its data, while no shard serves. The node can then have
 * missed the ending of a token, so they also need a proof of the cluster key.
 */
record RepairEndpoints(SalvageService salvage, ClusterKey key) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairEndpoints.class);

  List<Endpoint<?>> listEndpoints() {
    return List.of(
        new Endpoint<>(
            "/v1/cluster/found", FoundClusterRequest.getDefaultInstance(), this::foundCluster),
        new Endpoint<>("/v1/salvage", SalvageRequest.getDefaultInstance(), this::runSalvageStep));
  }

  private CompletableFuture<FoundClusterResponse> foundCluster(
      Principal principal, FoundClusterRequest request) {
    authorize(principal, request.getKeyProof());
    LOGGER.info("{} founds the cluster", principal.subject());
    return salvage
        .topology()
        .foundCluster()
        .thenApply(_ -> FoundClusterResponse.getDefaultInstance());
  }

  private CompletableFuture<SalvageResponse> runSalvageStep(
      Principal principal, SalvageRequest request) {
    authorize(principal, request.getKeyProof());
    if (request.hasHalt()) {
      LOGGER.warn("{} halts this node for a salvage", principal.subject());
    }
    return salvage.handle(request);
  }

  private void authorize(Principal principal, ByteString keyProof) {
    if (!principal.isAdministrator()) {
      throw new NomadtreeException(
          ErrorCode.NOT_AUTHORIZED, "the request needs the administrator role");
    }
    if (!MessageDigest.isEqual(keyProof.toByteArray(), key.deriveProof().toByteArray())) {
      throw new NomadtreeException(
          ErrorCode.NOT_AUTHORIZED, "key_proof is not that of this node's cluster.key");
    }
  }
}
