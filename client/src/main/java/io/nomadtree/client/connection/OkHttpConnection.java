package io.nomadtree.client.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.WatchFrame;
import io.nomadtree.protocol.WatchRequest;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import okhttp3.ConnectionPool;
import okhttp3.HttpUrl;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;

/**
 * Binary requests over HTTP/1.1, which needs no reader thread for each socket. Each instance has
 * its own sockets, and all share OkHttp's timeout and cleanup threads. Thread-safe.
 */
public final class OkHttpConnection implements Connection {
  private static final String PROTOBUF_TYPE = "application/x-protobuf";
  private static final MediaType MEDIA_TYPE = MediaType.get(PROTOBUF_TYPE);
  private static final int MIN_COMPRESSED_BYTES = 1024;
  private static final int COMPRESSION_LEVEL = 1;
  private static final long ASSUMED_ROUND_TRIP_MILLIS = 50;

  /** Two and a half heartbeat intervals. It applies after the first frame. */
  private static final long WATCH_IDLE_TIMEOUT_MILLIS = 75_000;

  private static final OkHttpClient SHARED_CLIENT =
      new OkHttpClient.Builder()
          .protocols(List.of(Protocol.HTTP_1_1))
          .followRedirects(false)
          .fastFallback(false)
          .addNetworkInterceptor(new NoDelayInterceptor())
          .build();

  private final OkHttpClient client;
  private final AtomicLong roundTripMillis = new AtomicLong(ASSUMED_ROUND_TRIP_MILLIS);

  /** Creates a connection that trusts the platform's certificate authorities. */
  public OkHttpConnection() {
    this(SHARED_CLIENT.newBuilder());
  }

  private OkHttpConnection(OkHttpClient.Builder builder) {
    client = builder.connectionPool(new ConnectionPool()).build();
  }

  /** Creates a connection that trusts only the PEM certificates in {@code caFile}. */
  public static OkHttpConnection createTrusting(Path caFile) {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore keyStore = KeyStore.getInstance(KeyStore.getDefaultType());
      keyStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        keyStore.setCertificateEntry("ca-" + keyStore.size(), certificate);
      }
      if (keyStore.size() == 0) {
        throw new GeneralSecurityException("the file has no certificate");
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(keyStore);
      TrustManager[] trustManagers = factory.getTrustManagers();
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers, null);
      return new OkHttpConnection(
          SHARED_CLIENT
              .newBuilder()
              .sslSocketFactory(context.getSocketFactory(), (X509TrustManager) trustManagers[0]));
    } catch (IOException | GeneralSecurityException e) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "cannot load CA file " + caFile + ": " + e, e);
    }
  }

  @Override
  public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
      throws IOException {
    SyncRequest timedRequest =
        request.toBuilder()
            .setTimeoutMillis((int) Math.min(call.timeoutMillis(), Integer.MAX_VALUE))
            .build();
    okhttp3.Call httpCall = createCall(call, "/v1/sync", timedRequest);
    FailureWatch watch = startFailureWatch(call, httpCall);
    try (Response response = execute(httpCall)) {
      CallSocket.setReadTimeout(response, call.idleTimeoutMillis());
      readStream(
          response,
          SyncFrame.parser(),
          frame -> {
            long announcedMillis = Integer.toUnsignedLong(frame.getQueued().getNextFrameMillis());
            CallSocket.setReadTimeout(response, call.idleTimeoutMillis() + announcedMillis);
            // A queue is a sign of overload, to which a probe would add.
            if (frame.hasQueued()) {
              watch.close();
            }
            frameConsumer.accept(frame);
          });
    } catch (IOException e) {
      throw watch.hasNodeFailed()
          ? new IOException("the next node reports that this one has failed", e)
          : e;
    } finally {
      watch.close();
    }
  }

  /** A link that is known to be slow gets no probes. */
  private FailureWatch startFailureWatch(Call call, okhttp3.Call httpCall) {
    CallSocket socket = Objects.requireNonNull(httpCall.request().tag(CallSocket.class));
    FailureWatch watch = new FailureWatch(httpCall, socket::isConnected);
    HttpUrl url = httpCall.request().url();
    HttpUrl nextUrl = call.nextUrl() == null ? null : HttpUrl.parse(call.nextUrl());
    if (nextUrl != null
        && call.idleTimeoutMillis() + call.uploadMillis() <= Failover.MIN_IDLE_TIMEOUT_MILLIS) {
      watch.start(
          () ->
              createProbe(
                  nextUrl
                      .newBuilder()
                      .addPathSegment("peer-failure")
                      .addQueryParameter("address", url.host() + ":" + url.port())),
          FailureWatch.DELAY_MILLIS + 2 * roundTripMillis.get());
    }
    return watch;
  }

  @Override
  public <T extends Message> T send(Call call, String path, Message request, Parser<T> replyParser)
      throws IOException {
    try (Response response = execute(createCall(call, path, request))) {
      return replyParser.parseFrom(response.body().bytes());
    }
  }

  @Override
  public WatchCall watch(Call call, WatchRequest request) {
    okhttp3.Call httpCall = createCall(call, "/v1/watch", request);
    httpCall.timeout().clearTimeout();
    return new WatchCall() {
      @Override
      public void readFrames(Consumer<WatchFrame> frameConsumer) throws IOException {
        try (Response response = execute(httpCall)) {
          readStream(
              response,
              WatchFrame.parser(),
              frame -> {
                CallSocket.setReadTimeout(response, WATCH_IDLE_TIMEOUT_MILLIS);
                frameConsumer.accept(frame);
              });
        }
      }

      @Override
      public void cancel() {
        httpCall.cancel();
      }
    };
  }

  @Override
  public void close() {
    client.connectionPool().evictAll();
  }

  private static <T extends Message> void readStream(
      Response response, Parser<T> parser, Consumer<T> frameConsumer) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(response.body().byteStream());
    while (!input.isAtEnd()) {
      frameConsumer.accept(input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry()));
      input.resetSizeCounter();
    }
  }

  private okhttp3.Call createCall(Call call, String path, Message message) {
    CallSocket socket = new CallSocket();
    OkHttpClient.Builder builder = client.newBuilder().addNetworkInterceptor(socket);
    Request.Builder request = createRequest(call, path, message).tag(CallSocket.class, socket);
    long replyTimeoutMillis =
        Math.min(call.idleTimeoutMillis() + call.uploadMillis(), Integer.MAX_VALUE);
    HttpUrl nextUrl = call.nextUrl() == null ? null : HttpUrl.parse(call.nextUrl());
    if (nextUrl != null) {
      ConnectionRace race =
          new ConnectionRace(
              () -> createProbe(nextUrl.newBuilder().addPathSegment("health")), roundTripMillis);
      builder.eventListener(race);
      request.tag(ConnectionRace.class, race);
    }
    return builder
        .callTimeout(Math.min(call.timeoutMillis(), Integer.MAX_VALUE), MILLISECONDS)
        .connectTimeout(call.connectTimeoutMillis(), MILLISECONDS)
        .readTimeout(replyTimeoutMillis, MILLISECONDS)
        .writeTimeout(replyTimeoutMillis, MILLISECONDS)
        .build()
        .newCall(request.build());
  }

  private okhttp3.Call createProbe(HttpUrl.Builder url) {
    return client.newCall(new Request.Builder().url(url.build()).build());
  }

  /** Returns a successful binary response, which the caller closes. */
  private static Response execute(okhttp3.Call call) throws IOException {
    Response response;
    try {
      response = call.execute();
    } catch (IOException e) {
      ConnectionRace race = call.request().tag(ConnectionRace.class);
      throw race != null && race.isLost()
          ? new ConnectException("the next node accepted a connection sooner")
          : Objects.requireNonNull(call.request().tag(CallSocket.class)).classifyFailure(e);
    }
    if (response.code() == 200 && isProtobuf(response)) {
      return response;
    }
    try (response) {
      throw parseError(response);
    }
  }

  private static Request.Builder createRequest(Call call, String path, Message message) {
    HttpUrl baseUrl = HttpUrl.parse(call.url());
    if (baseUrl == null) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "URL \"" + call.url() + "\" is not an http or https URL");
    }
    if (!call.token().chars().allMatch(character -> character > ' ' && character < 0x7f)) {
      throw new NomadtreeException(
          ErrorCode.UNAUTHENTICATED, "token has white space or characters outside ASCII");
    }
    Request.Builder request =
        new Request.Builder()
            .url(baseUrl.newBuilder().addPathSegments(path.substring(1)).build())
            .header("Authorization", "Bearer " + call.token());
    byte[] body = message.toByteArray();
    if (body.length >= MIN_COMPRESSED_BYTES) {
      body = Zstd.compress(body, COMPRESSION_LEVEL);
      request.header("Content-Encoding", "zstd");
    }
    return request.post(RequestBody.create(body, MEDIA_TYPE));
  }

  private static NomadtreeException parseError(Response response) throws IOException {
    ErrorDetail detail =
        isProtobuf(response)
            ? ErrorDetail.parseFrom(response.body().bytes())
            : describeForeignReply(response.code());
    String retryAfter = response.header("Retry-After");
    return retryAfter != null && retryAfter.matches("[0-9]{1,9}")
        ? new RetryAfterException(detail, Long.parseLong(retryAfter) * 1000)
        : new NomadtreeException(detail);
  }

  /**
   * A reply from a proxy or a captive portal is transient, unless it rejects the request's form.
   */
  private static ErrorDetail describeForeignReply(int status) {
    ErrorDetail.Builder detail = ErrorDetail.newBuilder();
    switch (status) {
      case 413 ->
          detail
              .setCode(ErrorCode.LIMIT_EXCEEDED)
              .setMessage("HTTP status 413: the request exceeds the size limit of a proxy");
      case 400, 431 ->
          detail
              .setCode(ErrorCode.MALFORMED)
              .setMessage(
                  "HTTP status "
                      + status
                      + ": a proxy rejected the request; the token may exceed its header limit");
      default ->
          detail
              .setCode(ErrorCode.UNAVAILABLE)
              .setMessage("HTTP status " + status + " without a nomadtree reply");
    }
    return detail.build();
  }

  private static boolean isProtobuf(Response response) {
    String contentType = response.header("Content-Type");
    return contentType != null && contentType.startsWith(PROTOBUF_TYPE);
  }
}
