package io.nomadtree.server.commit;

import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.proto.UploadResponse;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Tells the syncs on this node about the decisions of its coordinators, while those are being sent
 * to the participants. A sync then sends its scans with them. One for each node; thread-safe.
 */
public final class DecisionListeners {
  private final Map<Long, Consumer<UploadResponse>> listenersById = new ConcurrentHashMap<>();
  private final AtomicLong nextId;

  /** {@code firstId} is random, so that an upload of another process matches no listener. */
  public DecisionListeners(long firstId) {
    nextId = new AtomicLong(firstId);
  }

  /**
   * Returns the {@code listener_id} for an upload. The listener is called at most once, on the
   * shard's scheduler. Its verdicts are final, but must not be acknowledged before the response.
   */
  public long addListener(Consumer<UploadResponse> listener) {
    long id = nextId.getAndIncrement() << 1 | 1;
    listenersById.put(id, listener);
    return id;
  }

  public void removeListener(long id) {
    listenersById.remove(id);
  }

  void notifyListener(UploadRequest request, UploadResponse response) {
    Consumer<UploadResponse> listener = listenersById.remove(request.getListenerId());
    if (listener != null) {
      listener.accept(response);
    }
  }
}
