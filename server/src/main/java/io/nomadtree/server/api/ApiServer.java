package io.nomadtree.server.api;

import io.nomadtree.server.auth.TokenIssuer;
import io.nomadtree.server.auth.TokenVerifier;
import io.nomadtree.server.metrics.NodeMetrics;
import io.nomadtree.server.network.ListenException;
import io.nomadtree.server.network.TlsFiles;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.sync.NodeService;
import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.ServerSSLOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link NodeService} over HTTP/1.1, as docs/reference/protocol.md describes. */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiServer.class);
  private static final int IDLE_TIMEOUT_SECONDS = 120;
  private static final int ACCEPT_BACKLOG = 4_096;
  private static final int MAX_HEADER_BYTES = TokenIssuer.MAX_TOKEN_LENGTH + 4_096;
  private static final long PERMIT_EXPIRY_INTERVAL_MILLIS = 250;
  private static final long DESCRIPTOR_COUNT_INTERVAL_MILLIS = 1_000;

  /** Holds the longest path, 128 names of 255 bytes, with every byte percent-encoded. */
  private static final int MAX_REQUEST_LINE_BYTES = 128 << 10;

  private static final int MAX_BODY_PART_BYTES = 64 << 10;

  private final int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
  private final CompletableFuture<Void> listening = new CompletableFuture<>();
  private final Vertx vertx;
  private final ExecutorService codecPool;
  private final ApiLimits limits;
  private final RequestRouter router;
  private final NodeMetrics metrics = new NodeMetrics();
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();

  /** Creates a server for {@code service} and for further routes of the node. */
  public ApiServer(
      NodeService service, Routes routes, TokenVerifier tokenVerifier, ApiLimits limits) {
    this.limits = limits;
    ConnectionTable connections = new ConnectionTable(limits.maxConnections());
    vertx =
        Vertx.builder()
            .withTransport(
                SocketTransport.createTransport(
                    () ->
                        new AcceptQueue(
                            connections, limits.maxConnections(), threadCount, listening)))
            .with(
                new VertxOptions()
                    .setEventLoopPoolSize(threadCount)
                    .setFileSystemOptions(
                        new FileSystemOptions()
                            .setFileCachingEnabled(false)
                            .setClassPathResolvingEnabled(false)))
            .build();
    vertx.exceptionHandler(ApiServer::reportUnhandledFailure);
    codecPool = startCodecPool(threadCount + 1);
    Admission admission =
        new Admission(limits, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    admission.exportGauges(metrics);
    vertx.setPeriodic(PERMIT_EXPIRY_INTERVAL_MILLIS, _ -> admission.applyTimeouts());
    DescriptorBudget descriptors = DescriptorBudget.createForProcess(limits.maxConnections());
    Runnable limitUpdate =
        () -> {
          int limit = descriptors.computeConnectionLimit(connections::countConnections);
          connections.setLimit(limit);
          admission.setConnectionLimit(limit);
        };
    limitUpdate.run();
    vertx.setPeriodic(DESCRIPTOR_COUNT_INTERVAL_MILLIS, _ -> codecPool.execute(limitUpdate));
    router =
        new RequestRouter(
            service,
            routes,
            new Exchange.Resources(
                tokenVerifier, admission, connections, limits, codecPool, metrics));
  }

  /** Returns what {@code GET /metrics} serves. */
  public NodeMetrics getMetrics() {
    return metrics;
  }

  /** Accepts connections on {@code address}, which must have a port, on all event loops. */
  public void listen(InetSocketAddress address, @Nullable TlsFiles tls) throws IOException {
    HttpServerOptions options = createOptions(address, tls);
    try {
      awaitResult(
          vertx.deployVerticle(
              () -> new Listener(options), new DeploymentOptions().setInstances(threadCount)));
      listening.complete(null);
    } catch (CompletionException e) {
      throw new ListenException(address, e);
    }
  }

  /** Has new connections use the current content of {@code tls}. */
  public void loadTlsFiles(TlsFiles tls) throws IOException {
    ServerSSLOptions options = createTlsOptions(tls).getSslOptions();
    for (HttpServer server : servers) {
      awaitResult(server.updateSSLOptions(options));
    }
  }

  /** Stops accepting requests, and gives those in progress up to {@code timeout} to end. */
  public void drainRequests(Duration timeout) {
    awaitResult(
        Future.join(
            servers.stream()
                .map(server -> server.shutdown(timeout.toMillis(), TimeUnit.MILLISECONDS))
                .toList()));
  }

  @Override
  public void close() {
    awaitResult(vertx.close());
    codecPool.shutdown();
  }

  private static void reportUnhandledFailure(Throwable failure) {
    Failures.escalateLinkageError(failure);
    LOGGER.error("A task of an event loop failed", failure);
  }

  /** A thread that a download's task started would inherit that thread's nice value. */
  private static ExecutorService startCodecPool(int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("codec-", 1).factory());
    pool.prestartAllCoreThreads();
    return pool;
  }

  private HttpServerOptions createOptions(InetSocketAddress address, @Nullable TlsFiles tls)
      throws IOException {
    return (tls == null ? new HttpServerOptions() : createTlsOptions(tls))
        .setHost(address.getAddress().getHostAddress())
        .setPort(address.getPort())
        .setTcpNoDelay(true)
        .setReuseAddress(true)
        .setAcceptBacklog(ACCEPT_BACKLOG)
        .setIdleTimeout(IDLE_TIMEOUT_SECONDS)
        .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
        .setMaxHeaderSize(MAX_HEADER_BYTES)
        .setMaxChunkSize(MAX_BODY_PART_BYTES)
        .setHttp2ClearTextEnabled(false)
        .setPerFrameWebSocketCompressionSupported(false)
        .setPerMessageWebSocketCompressionSupported(false);
  }

  private HttpServerOptions createTlsOptions(TlsFiles tls) throws IOException {
    HttpServerOptions options =
        new HttpServerOptions()
            .setSsl(true)
            .setSslHandshakeTimeout(limits.stallTimeoutMillis())
            .setSslHandshakeTimeoutUnit(TimeUnit.MILLISECONDS)
            .setKeyCertOptions(
                new PemKeyCertOptions()
                    .setCertValue(Buffer.buffer(Files.readAllBytes(tls.certificateFile())))
                    .setKeyValue(Buffer.buffer(Files.readAllBytes(tls.keyFile()))));
    // BoringSSL's handshake takes a fraction of the CPU of the JDK's.
    if (OpenSSLEngineOptions.isAvailable()) {
      options.setSslEngineOptions(new OpenSSLEngineOptions());
    }
    return options;
  }

  private static void awaitResult(Future<?> future) {
    future.toCompletionStage().toCompletableFuture().join();
  }

  /** Serves the connections of one event loop. */
  private final class Listener implements Deployable {
    private final HttpServerOptions options;

    Listener(HttpServerOptions options) {
      this.options = options;
    }

    @Override
    public Future<?> deploy(Context context) {
      HttpServer server =
          vertx
              .createHttpServer(options)
              .exceptionHandler(Listener::logConnectionFailure)
              .connectionHandler(
                  connection -> connection.exceptionHandler(Listener::logConnectionFailure))
              .requestHandler(request -> router.routeRequest(context, request));
      servers.add(server);
      return server.listen();
    }

    /** Devices lose their links all the time, so this is no warning. */
    private static void logConnectionFailure(Throwable failure) {
      Failures.escalateLinkageError(failure);
      LOGGER.debug("A connection failed", failure);
    }
  }
}
