package io.nomadtree.server.sync;

import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.UpdateDeviceResponse;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.ClientSequences;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.concurrent.CompletableFuture;

/**
 * Applies {@code request} on every shard. A concurrent revocation and reinstatement can reach the
 * shards in different orders, so each repeats its writes until it reads one state on all shards.
 */
record DeviceUpdater(ShardRouter router, UpdateDeviceRequest request) {
  private static final int MAX_ATTEMPT_COUNT = 20;

  CompletableFuture<UpdateDeviceResponse> updateShards() {
    return updateShards(MAX_ATTEMPT_COUNT);
  }

  private CompletableFuture<UpdateDeviceResponse> updateShards(int remainingAttemptCount) {
    if (remainingAttemptCount == 0) {
      return CompletableFuture.failedFuture(
          Futures.createUnavailable(
              "subject \"%s\" is revoked on some shards only, because of concurrent requests; repeat this one"
                  .formatted(request.getSubject())));
    }
    return router
        .callAll(ClientSequences.createRequest(request.getSequence()).setUpdateDevice(request))
        .thenCompose(_ -> checkAgreement())
        .thenCompose(
            hasAgreement ->
                hasAgreement
                    ? CompletableFuture.completedFuture(UpdateDeviceResponse.getDefaultInstance())
                    : updateShards(remainingAttemptCount - 1));
  }

  private CompletableFuture<Boolean> checkAgreement() {
    if (request.getAction() == UpdateDeviceRequest.Action.RETIRE) {
      return CompletableFuture.completedFuture(true);
    }
    // Only an empty list has the digest 0.
    InspectionRequest.Builder inspection = InspectionRequest.newBuilder().setTokenEndings(0);
    return router
        .callAll(ShardRequest.newBuilder().setInspection(inspection))
        .thenApply(
            responses ->
                responses.stream()
                        .map(response -> response.getInspection().getTokenEndings())
                        .map(list -> list.getRevokedSubjectsList().contains(request.getSubject()))
                        .distinct()
                        .count()
                    == 1);
  }
}
