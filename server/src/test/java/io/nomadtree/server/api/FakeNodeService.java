package io.nomadtree.server.api;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.LocateRequest;
import io.nomadtree.protocol.LocateResponse;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.RegisterRequest;
import io.nomadtree.protocol.RegisterResponse;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.UpdateDeviceResponse;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.sync.NodeService;
import io.nomadtree.server.sync.SyncInput;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** A service whose syncs the test drives, and whose other methods each show one behavior. */
final class FakeNodeService implements NodeService {
  record SyncCall(
      Principal principal, SyncInput input, FrameSink sink, CompletableFuture<Void> result) {}

  final BlockingQueue<SyncCall> syncCalls = new LinkedBlockingQueue<>();
  volatile StatusResponse status = StatusResponse.getDefaultInstance();

  /** Each key has its own shard. */
  @Override
  public int getShardId(long placementKey) {
    return (int) placementKey;
  }

  @Override
  public boolean leadsShard(int shardId) {
    return false;
  }

  @Override
  public CompletableFuture<Void> sync(Principal principal, SyncInput input, FrameSink sink) {
    SyncCall call = new SyncCall(principal, input, sink, new CompletableFuture<>());
    syncCalls.add(call);
    return call.result;
  }

  /** Returns one node whose name is the requested path. */
  @Override
  public CompletableFuture<ReadResponse> read(Principal principal, ReadRequest request) {
    return CompletableFuture.supplyAsync(
        () ->
            ReadResponse.newBuilder()
                .addNodes(Node.newBuilder().setName(request.getPath()))
                .build());
  }

  /** Fails with the error code whose number is {@code max_record_count}. */
  @Override
  public CompletableFuture<FindTransactionsResponse> findTransactions(
      Principal principal, FindTransactionsRequest request) {
    return CompletableFuture.failedFuture(
        new NomadtreeException(ErrorCode.forNumber(request.getMaxRecordCount()), "requested"));
  }

  /** Throws like a bug would. */
  @Override
  public CompletableFuture<LocateResponse> locate(Principal principal, LocateRequest request) {
    throw new IllegalStateException("planted by the test");
  }

  @Override
  public CompletableFuture<RegisterResponse> register(
      Principal principal, RegisterRequest request) {
    return CompletableFuture.completedFuture(RegisterResponse.getDefaultInstance());
  }

  @Override
  public CompletableFuture<UpdateDeviceResponse> updateDevice(
      Principal principal, UpdateDeviceRequest request) {
    return CompletableFuture.completedFuture(UpdateDeviceResponse.getDefaultInstance());
  }

  @Override
  public CompletableFuture<StatusResponse> getStatus(Principal principal) {
    return CompletableFuture.completedFuture(status);
  }
}
