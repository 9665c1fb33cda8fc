package io.nomadtree.client.connection;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.WatchRequest;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Sends single requests, and blocks the calling thread. Retries and failover are the caller's job.
 * Implementations are thread-safe.
 *
 * <p>Both request methods throw {@link IOException} if the link fails or a timeout of the {@link
 * Call} expires, and {@link io.nomadtree.core.NomadtreeException} (or its subclass {@link
 * RetryAfterException}) if the reply has an error status. A failure before the request is sent is a
 * {@link java.net.ConnectException}.
 */
public interface Connection extends AutoCloseable {
  /**
   * Sends {@code request}, and passes each frame to {@code frameConsumer} on the calling thread,
   * error frames included, until the stream stops. An exception of {@code frameConsumer} aborts the
   * request and propagates.
   */
  void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer) throws IOException;

  /** Sends a request with a single reply to {@code path}, such as {@code /v1/read}. */
  <T extends Message> T send(Call call, String path, Message request, Parser<T> replyParser)
      throws IOException;

  /** Prepares a request for live updates, which the first read sends. */
  default WatchCall watch(Call call, WatchRequest request) {
    throw new UnsupportedOperationException(getClass().getName() + " has no live updates");
  }

  /** Closes idle sockets. A later request opens new ones. */
  @Override
  void close();
}
