package io.nomadtree.server.node;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.AddNodeRequest;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.DrainNodeRequest;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.server.api.Endpoint;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.topology.Topology;
import java.util.List;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The administrator's requests that change the cluster map. Any node accepts them. */
record ClusterEndpoints(Topology topology) {
  private static final int MAX_REGISTRATION_ID_LENGTH = 64;
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterEndpoints.class);

  List<Endpoint<?>> listEndpoints() {
    return List.of(
        createEndpoint(
            "add-node",
            AddNodeRequest.getDefaultInstance(),
            (change, request) -> change.setAddNode(checkAddress(request))),
        createEndpoint(
            "drain", DrainNodeRequest.getDefaultInstance(), ClusterChange.Builder::setDrainNode),
        createEndpoint(
            "split", SplitShardRequest.getDefaultInstance(), ClusterChange.Builder::setSplitShard),
        createEndpoint(
            "configure",
            ClusterSettings.getDefaultInstance(),
            ClusterChange.Builder::setConfigure));
  }

  private <T extends Message> Endpoint<T> createEndpoint(
      String name,
      T prototype,
      BiFunction<ClusterChange.Builder, T, ClusterChange.Builder> setter) {
    return new Endpoint<>(
        "/v1/cluster/" + name,
        prototype,
        (principal, request) -> {
          if (!principal.isAdministrator()) {
            throw new NomadtreeException(
                ErrorCode.NOT_AUTHORIZED, name + " needs the administrator role");
          }
          ClusterChange change = setter.apply(ClusterChange.newBuilder(), request).build();
          LOGGER.info(
              "{} requests {}",
              principal.subject(),
              TextFormat.printer().emittingSingleLine(true).printToString(change));
          return topology.changeCluster(change);
        });
  }

  private static AddNodeRequest checkAddress(AddNodeRequest request) {
    try {
      var _ =
          new ClusterLayout.Member(
              0, request.getHost(), request.getApiPort(), request.getPeerPort(), request.getZone());
    } catch (IllegalArgumentException e) {
      throw new NomadtreeException(ErrorCode.MALFORMED, String.valueOf(e.getMessage()), e);
    }
    if (request.getApiPort() == request.getPeerPort()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "api_port and peer_port are both " + request.getApiPort());
    }
    if (request.getRegistrationId().length() > MAX_REGISTRATION_ID_LENGTH) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "registration_id has over " + MAX_REGISTRATION_ID_LENGTH + " characters");
    }
    return request;
  }
}
