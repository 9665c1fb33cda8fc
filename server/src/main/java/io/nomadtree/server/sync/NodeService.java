package io.nomadtree.server.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.LocateRequest;
import io.nomadtree.protocol.LocateResponse;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.RegisterRequest;
import io.nomadtree.protocol.RegisterResponse;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.UpdateDeviceResponse;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The API of one node, independent of HTTP. The methods are thread-safe, do not block, and check
 * authorization. A future completes on any thread, and fails with a {@code NomadtreeException}.
 */
public interface NodeService {
  /** The reply stream of a sync. */
  interface FrameSink {
    /** Completes when the sink can take another frame, and fails if the device is gone. */
    CompletableFuture<Void> send(SyncFrame frame);

    /** As {@link #send}, but the frame can wait for the next one, so that they share a write. */
    default CompletableFuture<Void> sendWithNext(SyncFrame frame) {
      return send(frame);
    }

    /**
     * Returns whether the download may buffer {@code chunks}, in place of those of the last call.
     */
    default boolean tryReserveChunks(List<ByteString> chunks) {
      return true;
    }

    /** Counts {@code byteCount} as the request's heap, or throws {@code OVERLOADED}. */
    default void reserveMemory(long byteCount) {}

    /** Call it after the last verdict. It completes once the download is admitted. */
    default CompletableFuture<Void> beginDownload() {
      return CompletableFuture.completedFuture(null);
    }
  }

  /** Returns the shard that owns {@code placementKey} in this node's cluster map. */
  int getShardId(long placementKey);

  /** Returns whether this node believes that it leads the shard. */
  boolean leadsShard(int shardId);

  CompletableFuture<RegisterResponse> register(Principal principal, RegisterRequest request);

  /** Sends all frames except an error frame, which the caller derives from a failure. */
  CompletableFuture<Void> sync(Principal principal, SyncInput input, FrameSink sink);

  CompletableFuture<ReadResponse> read(Principal principal, ReadRequest request);

  CompletableFuture<LocateResponse> locate(Principal principal, LocateRequest request);

  CompletableFuture<FindTransactionsResponse> findTransactions(
      Principal principal, FindTransactionsRequest request);

  /** Revokes, reinstates or retires a device on every shard. */
  CompletableFuture<UpdateDeviceResponse> updateDevice(
      Principal principal, UpdateDeviceRequest request);

  CompletableFuture<StatusResponse> getStatus(Principal principal);
}
