package io.nomadtree.server.api;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request and its response. If the response begins before the body has been read, the rest
 * of the body is dropped: closing instead would reset the connection while the client still writes,
 * and it would never read the error. It runs on the event loop, except for the getters.
 */
final class HttpCall {
  private static final long MAX_BODY_BYTES = 2L * Limits.MAX_REQUEST_BYTES;

  private final HttpConnection connection;
  private final Channel channel;
  private final HttpRequest request;
  private final String path;
  private final HttpResponse response;
  private final CompletableFuture<Void> bodyEnd = new CompletableFuture<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private @Nullable Consumer<ByteBuf> bodyReceiver;
  private @Nullable Function<NomadtreeException, ByteString> timeoutReply;
  private long bodyByteCount;
  private boolean isKeepAlive;
  private boolean isContinueDue;
  private boolean hasMoreContent = true;
  private boolean isResponseStarted;
  private boolean isResponseWritten;

  HttpCall(HttpConnection connection, HttpRequest request) {
    this.connection = connection;
    this.request = request;
    channel = connection.getChannel();
    path = parsePath(request.uri());
    isKeepAlive = HttpUtil.isKeepAlive(request);
    isContinueDue = HttpUtil.is100ContinueExpected(request);
    boolean isHttp10 = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    response =
        new DefaultHttpResponse(
            isHttp10 && request.decoderResult().isSuccess()
                ? HttpVersion.HTTP_1_0
                : HttpVersion.HTTP_1_1,
            HttpResponseStatus.OK);
  }

  static NomadtreeException createClosedError() {
    return new NomadtreeException(ErrorCode.UNAVAILABLE, "the client's connection is closed");
  }

  /** A proxy can send the target as an absolute URL. */
  private static String parsePath(String uri) {
    int queryIndex = uri.indexOf('?');
    String target = queryIndex < 0 ? uri : uri.substring(0, queryIndex);
    return target.startsWith("/") ? target : target.replaceFirst("^https?://[^/]*/?", "/");
  }

  HttpConnection getConnection() {
    return connection;
  }

  EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  HttpMethod getMethod() {
    return request.method();
  }

  String getUri() {
    return request.uri();
  }

  /** Returns the path without the query. It is not decoded. */
  String getPath() {
    return path;
  }

  @Nullable String getHeader(CharSequence name) {
    return request.headers().get(name);
  }

  /**
   * Completes when the socket has taken the whole response. It fails if the socket closes or the
   * call times out before.
   */
  CompletableFuture<Void> getCompletion() {
    return completion;
  }

  /**
   * Passes the parts of the body to {@code receiver}, which must not keep them. The result fails if
   * that throws, or if the connection closes.
   */
  CompletableFuture<Void> readBody(Consumer<ByteBuf> receiver) {
    if (!bodyEnd.isDone()) {
      bodyReceiver = receiver;
      if (isContinueDue) {
        isContinueDue = false;
        var _ =
            channel.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
      connection.setWaitingForClient(true);
      connection.deliverMessages();
    }
    return bodyEnd;
  }

  HttpCall setStatus(int statusCode) {
    response.setStatus(HttpResponseStatus.valueOf(statusCode));
    return this;
  }

  HttpCall setResponseHeader(CharSequence name, CharSequence value) {
    response.headers().set(name, value);
    return this;
  }

  boolean isResponseStarted() {
    return isResponseStarted;
  }

  /** Sends the whole response. */
  void sendResponse(ByteString body) {
    startResponse(body.size());
    endResponse(body);
  }

  /** Queues the head. {@code contentLength} is negative if it is unknown. */
  void startResponse(long contentLength) {
    isResponseStarted = true;
    bodyReceiver = null;
    if (isContinueDue) {
      // It is unknown whether the client will send the body.
      hasMoreContent = false;
      isKeepAlive = false;
    }
    if (contentLength < 0 && response.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      isKeepAlive = false;
    } else if (contentLength < 0) {
      HttpUtil.setTransferEncodingChunked(response, true);
    } else if (!response.status().equals(HttpResponseStatus.NOT_MODIFIED)) {
      response.headers().set(HttpHeaderNames.CONTENT_LENGTH, Long.toString(contentLength));
    }
    isKeepAlive &= !connection.isDraining();
    HttpUtil.setKeepAlive(response, isKeepAlive);
    var _ = channel.write(response, channel.voidPromise());
  }

  /** Queues a part of the body until the next {@link #flush}. */
  ChannelFuture writeContent(ByteString content) {
    return channel.write(new DefaultHttpContent(copyToBuffer(content)));
  }

  void flush() {
    channel.flush();
  }

  /** Sends the last part of the body, and all that is queued. */
  void endResponse(ByteString content) {
    connection.setWaitingForClient(true);
    var _ =
        channel
            .writeAndFlush(new DefaultLastHttpContent(copyToBuffer(content)))
            .addListener(write -> finishResponse(write.isSuccess()));
    connection.deliverMessages();
  }

  /** Answers a request whose head is invalid. The decoder drops all further input. */
  void rejectHead(int statusCode) {
    hasMoreContent = false;
    isKeepAlive = false;
    setStatus(statusCode).sendResponse(ByteString.EMPTY);
  }

  boolean acceptsContent() {
    return hasMoreContent && (bodyReceiver != null || isResponseStarted);
  }

  boolean isFinished() {
    return isResponseWritten && !hasMoreContent;
  }

  boolean isKeepAlive() {
    return isKeepAlive;
  }

  void handleContent(HttpContent content) {
    hasMoreContent = !(content instanceof LastHttpContent);
    bodyByteCount += content.content().readableBytes();
    if (bodyByteCount > MAX_BODY_BYTES) {
      connection.abortConnection();
    } else if (bodyReceiver != null) {
      try {
        bodyReceiver.accept(content.content());
        if (!hasMoreContent) {
          stopReceiving();
          bodyEnd.complete(null);
        }
      } catch (NomadtreeException e) {
        stopReceiving();
        bodyEnd.completeExceptionally(e);
      }
    }
  }

  /** {@code createReply} sets the status and the headers for an error, and returns the body. */
  void setTimeoutReply(Function<NomadtreeException, ByteString> createReply) {
    timeoutReply = createReply;
  }

  /**
   * Ends the call as a closed connection does, and tells the client why. Returns false, and does
   * nothing, if no reply is possible.
   */
  boolean tryReplyWithTimeout(long timeoutMillis) {
    if (isResponseStarted || timeoutReply == null) {
      return false;
    }
    NomadtreeException error =
        new NomadtreeException(
            ErrorCode.UNAVAILABLE,
            "%s %s has made no progress for %d ms; a write can still take effect"
                .formatted(getMethod(), path, timeoutMillis));
    // The handler can still run, so the connection takes no further request.
    isKeepAlive = false;
    ByteString body = timeoutReply.apply(error);
    failCall(error);
    sendResponse(body);
    return true;
  }

  void handleClose() {
    failCall(createClosedError());
  }

  private void failCall(NomadtreeException error) {
    bodyReceiver = null;
    completion.completeExceptionally(error);
    bodyEnd.completeExceptionally(error);
  }

  private void stopReceiving() {
    bodyReceiver = null;
    connection.setWaitingForClient(false);
  }

  private void finishResponse(boolean isWritten) {
    if (!isWritten) {
      connection.abortConnection();
      handleClose();
      return;
    }
    isResponseWritten = true;
    connection.setWaitingForClient(false);
    completion.complete(null);
    connection.deliverMessages();
  }

  private ByteBuf copyToBuffer(ByteString content) {
    int size = content.size();
    if (size == 0 || getMethod().equals(HttpMethod.HEAD)) {
      return Unpooled.EMPTY_BUFFER;
    }
    ByteBuf buffer = channel.alloc().directBuffer(size, size);
    content.copyTo(buffer.internalNioBuffer(0, size));
    return buffer.writerIndex(size);
  }
}
