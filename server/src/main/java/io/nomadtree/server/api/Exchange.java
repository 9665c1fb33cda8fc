package io.nomadtree.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.WatchRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.auth.TokenUse;
import io.nomadtree.server.auth.TokenVerifier;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.metrics.ApiMetrics;
import io.nomadtree.server.metrics.NodeMetrics;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Cancellation;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.runtime.HeapRegions;
import io.nomadtree.server.sync.NodeService;
import io.nomadtree.server.sync.SyncInput;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One API request, from its headers to the last byte of its reply: authenticate, admit, read the
 * body, decode it, call the service, reply. It is created and started on the event loop.
 */
final class Exchange {
  /** The routes with which an operator examines and repairs a cluster whose shards are down. */
  private static final Pattern DIAGNOSTIC_PATHS =
      Pattern.compile("/metrics|/v1/(status|salvage|cluster/(overview|found))");

  private static final Set<String> ATTACHMENT_DOWNLOAD_PATHS =
      Set.of("/v1/attachments/download", "/v1/attachments/content");

  private static final String BEARER_PREFIX = "Bearer ";
  private static final int MAX_UNCOUNTED_REPLY_BYTES = 32 << 10;

  /** What all exchanges of a node share. {@code codecPool} takes work off the event loops. */
  record Resources(
      TokenVerifier tokenVerifier,
      Admission admission,
      ConnectionTable connections,
      ApiLimits limits,
      Executor codecPool,
      NodeMetrics metrics) {}

  /** A request whose token is valid and whose body is buffered. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Upload(
      Principal principal, Admission.Ticket ticket, RequestDecoder decoder, byte[] body) {}

  private final Resources resources;
  private final HttpCall call;
  private final EventLoop eventLoop;
  private final ReplyWriter writer;
  private BodyFormat replyFormat;
  private Admission.@Nullable Ticket ticket;

  Exchange(Resources resources, HttpCall call) {
    this.resources = resources;
    this.call = call;
    eventLoop = call.getEventLoop();
    replyFormat =
        BodyFormat.findByContentType(call.getHeader(HttpHeaderNames.CONTENT_TYPE))
            .orElse(BodyFormat.JSON);
    writer = new ReplyWriter(call);
    call.setTimeoutReply(this::createErrorReply);
    call.setResponseHeader(HttpHeaderNames.CONTENT_TYPE, replyFormat.getMediaType());
  }

  <T extends Message> void serveEndpoint(Endpoint<T> endpoint) {
    serveRequest(
        upload ->
            decodeUpload(
                    upload,
                    (body, reserver) ->
                        upload.decoder.decodeBody(body, endpoint.prototype(), reserver))
                .thenCompose(
                    message -> {
                      beginReply(upload, Arrays.hashCode(upload.body));
                      return endpoint.handler().apply(upload.principal, message);
                    })
                .thenApply(
                    reply ->
                        reserveReply(
                            upload,
                            reply,
                            2 * HeapRegions.estimateArrayBytes(reply.getSerializedSize())))
                .thenApplyAsync(replyFormat::encodeMessage, resources.codecPool)
                .thenCompose(
                    body ->
                        writer.writeLastPart(
                            reserveReply(
                                upload, body, HeapRegions.estimateArrayBytes(body.size())))));
  }

  private void beginReply(Upload upload, long clientId) {
    allowEviction(upload, clientId);
    if (ATTACHMENT_DOWNLOAD_PATHS.contains(call.getPath())) {
      upload.ticket.beginAttachmentDownload(call.getConnection()::abortConnection);
    }
  }

  private void allowEviction(Upload upload, long clientId) {
    upload.ticket.allowEviction(call.getConnection(), clientId);
  }

  /** Returns {@code reply}, or throws if there is no room for {@code byteCount} bytes. */
  private static <T> T reserveReply(Upload upload, T reply, long byteCount) {
    if (!upload.ticket.tryReserveBuffer(byteCount, MAX_UNCOUNTED_REPLY_BYTES)) {
      throw new NomadtreeException(
          ErrorCode.OVERLOADED,
          "the node has no memory for a reply of "
              + byteCount
              + " bytes, because others wait for slow readers");
    }
    return reply;
  }

  void serveSync(NodeService service) {
    disableProxyBuffering();
    serveRequest(
        () -> {
          resources.admission.checkSyncCapacity();
          return createDecoder();
        },
        upload -> streamSync(service, upload));
  }

  void serveMetrics() {
    var _ =
        continueOnEventLoop(authenticateRequest())
            .thenApplyAsync(resources.metrics::scrape, resources.codecPool)
            .thenComposeAsync(
                text -> {
                  call.setResponseHeader(HttpHeaderNames.CONTENT_TYPE, NodeMetrics.MEDIA_TYPE);
                  return writer.writeLastPart(text);
                },
                eventLoop)
            .exceptionallyComposeAsync(this::writeError, eventLoop);
  }

  /** The stream keeps its ticket, so it counts toward its subject's concurrent requests. */
  void serveWatch(WatchHandler handler) {
    disableProxyBuffering();
    serveRequest(
        upload -> {
          String token = getToken();
          WatchStream stream =
              new WatchStream(
                  replyFormat, writer, () -> resources.tokenVerifier.verifyToken(token));
          return decodeUpload(
                  upload,
                  (body, reserver) ->
                      upload.decoder.decodeBody(body, WatchRequest.getDefaultInstance(), reserver))
              .thenCompose(
                  message -> {
                    upload.ticket.beginStream();
                    return stream.run(handler, upload.principal, message);
                  });
        });
  }

  /** Ignores Content-Type, which {@code curl -d} sets to that of a form. */
  void serveJson(JsonEndpoint endpoint, JsonParameters parameters) {
    replyFormat = BodyFormat.JSON;
    call.setResponseHeader(HttpHeaderNames.CONTENT_TYPE, replyFormat.getMediaType())
        .setResponseHeader(HttpHeaderNames.CACHE_CONTROL, "no-store");
    String query = call.getMethod().equals(HttpMethod.GET) ? call.getUri() : null;
    serveRequest(
        () -> new RequestDecoder(BodyFormat.JSON, false),
        upload ->
            decodeUpload(
                    upload,
                    (body, reserver) ->
                        query != null
                            ? parameters.decodeQuery(query)
                            : parameters.decodeBody(body, reserver))
                .thenComposeAsync(
                    arguments -> writeJsonReply(endpoint, upload, arguments),
                    Thread::startVirtualThread));
  }

  private CompletableFuture<Void> writeJsonReply(
      JsonEndpoint endpoint, Upload upload, Arguments arguments) {
    Cancellation cancellation = new Cancellation();
    var _ =
        call.getCompletion()
            .exceptionally(
                failure -> {
                  cancellation.cancelRequest(Failures.describe(failure));
                  return null;
                });
    JsonNode reply =
        endpoint
            .handler()
            .handle(upload.principal, arguments, upload.ticket::reserveReplyMemory, cancellation);
    upload.ticket.beginReplyTransfer(call.getConnection()::abortConnection);
    JsonReplyStream stream = new JsonReplyStream(writer, upload.ticket);
    return streamReply(() -> stream.writeReply(reply), stream::isStarted);
  }

  /** Ignores Content-Type, and reports an error in JSON. */
  void serveBytes(ByteEndpoint endpoint, JsonParameters parameters) {
    replyFormat = BodyFormat.JSON;
    call.setResponseHeader(HttpHeaderNames.CONTENT_TYPE, endpoint.mediaType())
        .setResponseHeader("X-Content-Type-Options", "nosniff")
        .setResponseHeader(HttpHeaderNames.CACHE_CONTROL, "no-store");
    String query = call.getUri();
    serveRequest(
        () -> new RequestDecoder(BodyFormat.JSON, false),
        upload ->
            Futures.composeOn(
                Thread::startVirtualThread,
                () -> writeByteReply(endpoint, upload, parameters.decodeQuery(query))));
  }

  private CompletableFuture<Void> writeByteReply(
      ByteEndpoint endpoint, Upload upload, Arguments query) {
    AtomicBoolean isStarted = new AtomicBoolean();
    beginReply(upload, call.getUri().hashCode());
    ByteEndpoint.PartStream parts =
        maxPartBytes -> {
          Consumer<ByteString> sender =
              part -> {
                isStarted.set(true);
                writer.writePart(part).join();
              };
          return reserveReply(upload, sender, HeapRegions.estimateArrayBytes(maxPartBytes));
        };
    ByteString body = UnsafeByteOperations.unsafeWrap(upload.body);
    return streamReply(
        () -> writer.writeLastPart(endpoint.handler().handle(upload.principal, query, body, parts)),
        isStarted::get);
  }

  private CompletableFuture<Void> streamReply(
      Supplier<CompletableFuture<Void>> replyWriter, BooleanSupplier isStarted) {
    try {
      return replyWriter.get();
    } catch (RuntimeException e) {
      if (!isStarted.getAsBoolean()) {
        throw e;
      }
      if (!writer.isClosed()) {
        var _ = recordError(e);
        // Without the last chunk, the client cannot take the reply for a complete one.
        call.getConnection().abortConnection();
      }
      return CompletableFuture.completedFuture(null);
    }
  }

  void rejectRequest(NomadtreeException error) {
    var _ = writeError(error);
  }

  private void serveRequest(Function<Upload, CompletableFuture<Void>> handler) {
    serveRequest(this::createDecoder, handler);
  }

  private RequestDecoder createDecoder() {
    return RequestDecoder.fromHeaders(
        call.getHeader(HttpHeaderNames.CONTENT_TYPE),
        call.getHeader(HttpHeaderNames.CONTENT_ENCODING));
  }

  /** By default nginx holds back frames until it has filled a buffer. */
  private void disableProxyBuffering() {
    call.setResponseHeader("X-Accel-Buffering", "no");
  }

  private void serveRequest(
      Supplier<RequestDecoder> decoderSupplier, Function<Upload, CompletableFuture<Void>> handler) {
    var _ =
        continueOnEventLoop(authenticateRequest())
            .thenCompose(principal -> readUpload(principal, decoderSupplier))
            .thenCompose(handler)
            .exceptionallyComposeAsync(this::writeError, eventLoop)
            .whenComplete((_, _) -> releaseTicket());
  }

  private CompletableFuture<Principal> authenticateRequest() {
    String header = call.getHeader(HttpHeaderNames.AUTHORIZATION);
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return CompletableFuture.failedFuture(
          new NomadtreeException(
              ErrorCode.UNAUTHENTICATED, "the header \"Authorization: Bearer TOKEN\" is missing"));
    }
    return resources.tokenVerifier.verifyToken(getToken(), getTokenUse(call.getPath()));
  }

  private static TokenUse getTokenUse(String path) {
    if (path.equals("/v1/sync")) {
      return TokenUse.SYNC;
    }
    return DIAGNOSTIC_PATHS.matcher(path).matches() ? TokenUse.DIAGNOSTIC : TokenUse.DEFAULT;
  }

  private String getToken() {
    return Objects.requireNonNull(call.getHeader(HttpHeaderNames.AUTHORIZATION))
        .substring(BEARER_PREFIX.length())
        .strip();
  }

  private CompletableFuture<Upload> readUpload(
      Principal principal, Supplier<RequestDecoder> decoderSupplier) {
    SupportRole.checkRoute(principal, call.getMethod(), call.getPath());
    Admission.Ticket admitted = resources.admission.admitRequest(principal);
    ticket = admitted;
    resources.connections.beginRequest(call.getConnection().getChannel());
    if (isAttachmentUpload()) {
      admitted.beginAttachmentUpload(
          BodyReader.getMaxSize(call), call.getConnection()::abortConnection);
    }
    RequestDecoder decoder = decoderSupplier.get();
    return continueOnEventLoop(admitted.getStart())
        .thenCompose(_ -> BodyReader.readBody(call, admitted::reserveMemory))
        .thenApply(
            body -> {
              admitted.endBody(body.length);
              return new Upload(principal, admitted, decoder, body);
            });
  }

  private boolean isAttachmentUpload() {
    return call.getPath().equals("/v1/attachments/upload")
        || (call.getPath().equals("/v1/attachments/content")
            && call.getMethod().equals(HttpMethod.POST));
  }

  private <T> CompletableFuture<T> decodeUpload(
      Upload upload, BiFunction<byte[], LongConsumer, T> decoder) {
    if (writer.isClosed()) {
      throw HttpCall.createClosedError();
    }
    return CompletableFuture.supplyAsync(
        () -> decoder.apply(upload.body, upload.ticket::reserveMemory),
        upload.decoder.isQuickToDecode(upload.body) ? Runnable::run : resources.codecPool);
  }

  private CompletableFuture<Void> streamSync(NodeService service, Upload upload) {
    ApiMetrics.SyncMeter meter = resources.metrics.getApi().startSync();
    FrameStream stream =
        new FrameStream(
            replyFormat,
            writer,
            resources.codecPool,
            statusSender ->
                new SyncPermits(
                    resources.admission,
                    upload.ticket,
                    eventLoop,
                    writer.getCompletion(),
                    statusSender),
            meter);
    return CompletableFuture.completedFuture(upload)
        .thenCompose(this::decodeSync)
        .thenCompose(input -> admitSync(service, upload, input, stream.getPermits()))
        .thenCompose(input -> service.sync(upload.principal, input, stream))
        .whenComplete((_, _) -> stream.getPermits().releaseWorkPermit())
        .thenCompose(_ -> stream.endStream())
        .exceptionallyCompose(
            failure ->
                stream.cancelIfEmpty()
                    ? CompletableFuture.failedFuture(failure)
                    : stream.endStream(recordError(failure)))
        .whenComplete(
            (_, failure) -> {
              stream.getPermits().releaseAll();
              meter.recordEnd(failure == null);
            });
  }

  /** A queued sync holds only its undecoded body, which is much smaller than the message. */
  private CompletableFuture<SyncInput> admitSync(
      NodeService service, Upload upload, SyncInput input, SyncPermits permits) {
    SupportRole.checkSync(upload.principal, input);
    allowEviction(upload, input.request().getHomeKey());
    input.transactions().forEach(work -> upload.ticket.countOperations(work.operationCount()));
    CompletableFuture<Void> wait = permits.beginUpload(input, service, upload.body.length);
    return wait == null
        ? CompletableFuture.completedFuture(input)
        : wait.thenCompose(_ -> decodeSync(upload));
  }

  private CompletableFuture<SyncInput> decodeSync(Upload upload) {
    return decodeUpload(upload, upload.decoder::decodeSync);
  }

  /** Runs on the event loop, before any part of the reply is written. */
  private CompletableFuture<Void> writeError(Throwable failure) {
    if (writer.isClosed()) {
      var _ = recordError(failure);
      return writer.getCompletion();
    }
    return writer.writeLastPart(createErrorReply(failure));
  }

  /** Sets the status and the headers, and returns the body. */
  private ByteString createErrorReply(Throwable failure) {
    ErrorDetail error = recordError(failure);
    call.setResponseHeader(HttpHeaderNames.CONTENT_TYPE, replyFormat.getMediaType());
    HttpErrors.setStatus(call, error.getCode(), failure);
    return replyFormat.encodeMessage(error);
  }

  private ErrorDetail recordError(Throwable failure) {
    ErrorDetail error = HttpErrors.toDetail(failure);
    resources.metrics.getApi().recordError(error.getCode());
    return error;
  }

  private void releaseTicket() {
    if (ticket != null) {
      ticket.release();
      resources.connections.endRequest(call.getConnection().getChannel());
    }
  }

  /** Must be called on the event loop. It saves the task if {@code future} is already complete. */
  private <T> CompletableFuture<T> continueOnEventLoop(CompletableFuture<T> future) {
    return future.isDone() ? future : future.whenCompleteAsync((_, _) -> {}, eventLoop);
  }
}
