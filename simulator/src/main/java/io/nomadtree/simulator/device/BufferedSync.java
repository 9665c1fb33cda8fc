package io.nomadtree.simulator.device;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.sync.SyncLoop;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sync of the real SDK whose first reply waits in a buffer, so that storing the verdicts and
 * applying the download take no CPU while the servers are measured. Not thread-safe.
 */
public final class BufferedSync {
  private final SyncSession session;
  private final ClientOptions options;
  private final List<SyncFrame> frames = new ArrayList<>();
  private @Nullable Exception failure;
  private boolean hasSentRequest;

  /** Sends the session's first request, if its reply can complete the sync. */
  BufferedSync(SyncSession session, ClientOptions options) {
    this.session = session;
    this.options = options;
    SyncSession.Request request = session.createNextRequest();
    if (request != null
        && request.message() instanceof SyncRequest syncRequest
        && !syncRequest.getSkipDownload()
        && syncRequest.getResumeToken().isEmpty()) {
      hasSentRequest = true;
      try {
        options.connection().sync(request.call(), syncRequest, frames::add);
      } catch (IOException | NomadtreeException e) {
        failure = e;
      }
    }
  }

  /** Returns whether the buffer has every verdict and the whole download. */
  public boolean hasCompleteReply() {
    return failure == null && !frames.isEmpty() && frames.getLast().hasEnd();
  }

  /** Passes the buffered reply to the SDK, and sends the further requests that it needs. */
  SyncResult finishSession() throws InterruptedException {
    if (hasSentRequest) {
      options.clock().sleep(deliverReply());
    }
    SyncLoop.run(session, options);
    return session.getResult();
  }

  /** Returns the milliseconds to wait before the next request. */
  private long deliverReply() {
    try {
      frames.forEach(session::onFrame);
    } catch (NomadtreeException e) {
      return session.onFailure(e);
    }
    return failure == null ? session.onReplyEnd() : session.onFailure(failure);
  }
}
