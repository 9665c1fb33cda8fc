package io.nomadtree.server.node;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SequenceRequest;
import io.nomadtree.protocol.SequenceResponse;
import io.nomadtree.protocol.StatusRequest;
import io.nomadtree.protocol.WaitForArchiveRequest;
import io.nomadtree.protocol.WaitForArchiveResponse;
import io.nomadtree.server.api.Endpoint;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.rpc.ClientSequences;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.server.topology.ClusterMaps;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The administrative requests that concern nodes and shards rather than the tree. */
record OperatorEndpoints(NodeCore service) {
  List<Endpoint<?>> listEndpoints() {
    return List.of(
        new Endpoint<>("/v1/backup", BackupRequest.getDefaultInstance(), service::runBackupStep),
        new Endpoint<>(
            "/v1/status",
            StatusRequest.getDefaultInstance(),
            (principal, _) -> service.getStatus(principal)),
        new Endpoint<>(
            "/v1/archive/wait",
            WaitForArchiveRequest.getDefaultInstance(),
            (_, _) -> waitForArchive()),
        new Endpoint<>("/v1/sequence", SequenceRequest.getDefaultInstance(), this::issueSequence));
  }

  private CompletableFuture<WaitForArchiveResponse> waitForArchive() {
    WaitForArchiveResponse.Builder response = WaitForArchiveResponse.newBuilder();
    return service
        .getArchiveGate()
        .holdReplyForAllWrites(response::setArchived)
        .thenApply(_ -> response.build());
  }

  private CompletableFuture<SequenceResponse> issueSequence(
      Principal principal, SequenceRequest request) {
    SequenceRequest.Target target = request.getTarget();
    if (target != SequenceRequest.Target.CONSUMERS && !principal.isAdministrator()) {
      throw new NomadtreeException(
          ErrorCode.NOT_AUTHORIZED, "each target but CONSUMERS needs the administrator role");
    }
    ShardRouter router = service.getReadServices().router();
    List<Integer> groupIds =
        switch (target) {
          case DEVICES -> router.getShardMap().shards().stream().map(ShardMap.Shard::id).toList();
          case CONSUMERS -> List.of(router.getShardId(NodeId.ROOT));
          case CLUSTER -> List.of(ClusterMaps.METADATA_GROUP_ID);
          case TARGET_UNSPECIFIED, UNRECOGNIZED ->
              throw new NomadtreeException(
                  ErrorCode.MALFORMED, "target must be DEVICES, CONSUMERS or CLUSTER");
        };
    return ClientSequences.issueSequence(router, groupIds)
        .thenApply(sequence -> SequenceResponse.newBuilder().setSequence(sequence).build());
  }
}
