package io.nomadtree.server.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.nomadtree.server.runtime.Failures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last handler of a client's channel. It turns the decoded messages into one {@link HttpCall}
 * at a time, and stops reading while a message has to wait. Its one timer closes the connection if
 * that is idle, or if the client stalls. It is also the deadline of every request: a call for which
 * no byte has moved within the idle timeout ends. It runs on the event loop, except for the methods
 * of {@link ReplyBuffers.Reader}.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements ReplyBuffers.Reader {
  /** The user event that closes the connection after its present call. */
  static final Object DRAIN_EVENT = new Object();

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** One read loop can otherwise decode 14,000 pipelined requests, which take 5 MB of heap. */
  private static final int MAX_WAITING_MESSAGE_COUNT = 32;

  private final Channel channel;
  private final Consumer<HttpCall> callHandler;
  private final long stallTimeoutNanos;
  private final long idleTimeoutNanos;
  private final Queue<HttpObject> waitingMessages = new ArrayDeque<>(2);
  private @Nullable HttpCall call;
  private @Nullable Future<?> timer;
  private boolean isDelivering;
  private boolean isDraining;
  private boolean isClosing;
  private volatile boolean isWaitingForClient;
  private volatile long lastProgressNanos = System.nanoTime();

  /** With {@code usesTls}, the handshake must end within the stall timeout. */
  HttpConnection(
      Channel channel,
      Consumer<HttpCall> callHandler,
      long stallTimeoutMillis,
      long idleTimeoutMillis,
      boolean usesTls) {
    this.channel = channel;
    this.callHandler = callHandler;
    stallTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(stallTimeoutMillis);
    idleTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(idleTimeoutMillis);
    isWaitingForClient = usesTls;
  }

  Channel getChannel() {
    return channel;
  }

  boolean isDraining() {
    return isDraining;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    checkProgress();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    waitingMessages.add((HttpObject) message);
    deliverMessages();
    if (waitingMessages.size() > MAX_WAITING_MESSAGE_COUNT) {
      channel.config().setAutoRead(false);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    channel.config().setAutoRead(waitingMessages.isEmpty());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent && call == null) {
      setWaitingForClient(false);
    } else if (event == DRAIN_EVENT) {
      isDraining = true;
      if (call == null) {
        close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isClosing = true;
    if (timer != null) {
      timer.cancel(false);
    }
    deliverMessages();
    if (call != null) {
      call.handleClose();
    }
  }

  /** Devices lose their links all the time, so this is no warning. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Failures.escalateLinkageError(failure);
    LOGGER.debug("A connection failed", failure);
    abortConnection();
  }

  /** Passes on the waiting messages, as far as the present call can take them. */
  void deliverMessages() {
    if (isDelivering) {
      return;
    }
    isDelivering = true;
    try {
      while (true) {
        if (call != null && call.isFinished()) {
          isClosing |= isDraining || !call.isKeepAlive();
          call = null;
          if (isClosing) {
            close();
          }
        }
        HttpObject next = waitingMessages.peek();
        if (next == null || !(isClosing || call == null || call.acceptsContent())) {
          break;
        }
        deliverMessage(waitingMessages.remove());
      }
    } finally {
      isDelivering = false;
    }
    if (waitingMessages.isEmpty()) {
      channel.config().setAutoRead(true);
    }
  }

  private void deliverMessage(HttpObject message) {
    try {
      if (isClosing) {
        return;
      }
      recordProgress();
      if (message instanceof HttpRequest head) {
        startCall(head);
      } else if (call != null && message.decoderResult().isSuccess()) {
        call.handleContent((HttpContent) message);
      } else {
        abortConnection();
      }
    } catch (RuntimeException e) {
      LOGGER.error("A request failed", e);
      abortConnection();
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void startCall(HttpRequest head) {
    call = new HttpCall(this, head);
    if (head.decoderResult().isSuccess()) {
      callHandler.accept(call);
    } else {
      call.rejectHead(
          switch (head.decoderResult().cause()) {
            case TooLongHttpLineException _ -> 414;
            case TooLongHttpHeaderException _ -> 431;
            default -> 400;
          });
    }
  }

  /** While {@code isWaiting}, the stall timeout applies in place of the idle timeout. */
  void setWaitingForClient(boolean isWaiting) {
    if (isWaitingForClient != isWaiting) {
      recordProgress();
      isWaitingForClient = isWaiting;
    }
  }

  void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }

  @Override
  public long getStalledMillis() {
    return isWaitingForClient
        ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProgressNanos)
        : 0;
  }

  @Override
  public void abortConnection() {
    ConnectionTable.abortChannel(channel);
  }

  private void close() {
    isClosing = true;
    var _ = channel.close();
  }

  /** No timeout that begins after this call ends before the next one. */
  private void checkProgress() {
    long timeoutNanos = isWaitingForClient ? stallTimeoutNanos : idleTimeoutNanos;
    long remainingNanos = lastProgressNanos + timeoutNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      if (isWaitingForClient
          || call == null
          || !call.tryReplyWithTimeout(TimeUnit.NANOSECONDS.toMillis(timeoutNanos))) {
        abortConnection();
        return;
      }
      remainingNanos = timeoutNanos;
    }
    long delayNanos = Math.min(remainingNanos, Math.min(stallTimeoutNanos, idleTimeoutNanos));
    timer = channel.eventLoop().schedule(this::checkProgress, delayNanos, TimeUnit.NANOSECONDS);
  }
}
