package io.nomadtree.server.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.nomadtree.server.auth.TokenIssuer;
import io.nomadtree.server.auth.TokenVerifier;
import io.nomadtree.server.metrics.NodeMetrics;
import io.nomadtree.server.network.ListenException;
import io.nomadtree.server.network.TlsFiles;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.sync.NodeService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves a {@link NodeService} over HTTP/1.1, as docs/reference/protocol.md describes. */
public final class ApiServer implements AutoCloseable {
  private static final int MAX_HEADER_BYTES = TokenIssuer.MAX_TOKEN_LENGTH + 4_096;
  static final long IDLE_TIMEOUT_MILLIS = 120_000;

  private static final long PERMIT_EXPIRY_INTERVAL_MILLIS = 250;
  private static final long DESCRIPTOR_COUNT_INTERVAL_MILLIS = 1_000;

  /** Holds the longest path, 128 names of 255 bytes, with every byte percent-encoded. */
  private static final int MAX_REQUEST_LINE_BYTES = 128 << 10;

  private static final int USUAL_HEADER_BYTES = 1 << 10;
  private static final int MAX_BODY_PART_BYTES = 64 << 10;

  private final int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
  private final EventLoopGroup eventLoops = SocketTransport.createEventLoops(threadCount);
  private final HttpDecoderConfig decoderConfiguration =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
          .setMaxHeaderSize(MAX_HEADER_BYTES)
          .setMaxChunkSize(MAX_BODY_PART_BYTES)
          .setInitialBufferSize(USUAL_HEADER_BYTES);
  private final ExecutorService codecPool;
  private final ApiLimits limits;
  private final long idleTimeoutMillis;
  private final Admission admission;
  private final ConnectionTable connections;
  private final ConnectionMemory connectionMemory;
  private final RequestRouter router;
  private final NodeMetrics metrics = new NodeMetrics();
  private volatile @Nullable SslContext tlsContext;
  private volatile @Nullable Channel listener;

  /** Creates a server for {@code service} and for further routes of the node. */
  public ApiServer(
      NodeService service,
      Routes routes,
      TokenVerifier tokenVerifier,
      ApiLimits limits,
      NodeMemory memory) {
    this(service, routes, tokenVerifier, limits, memory, IDLE_TIMEOUT_MILLIS);
  }

  ApiServer(
      NodeService service,
      Routes routes,
      TokenVerifier tokenVerifier,
      ApiLimits limits,
      NodeMemory memory,
      long idleTimeoutMillis) {
    this.limits = limits;
    this.idleTimeoutMillis = idleTimeoutMillis;
    connections = new ConnectionTable(limits.maxConnections());
    connectionMemory = new ConnectionMemory(memory);
    codecPool = startCodecPool(threadCount + 1);
    admission =
        new Admission(limits, memory, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    admission.exportGauges(metrics);
    runPeriodically(admission::applyTimeouts, PERMIT_EXPIRY_INTERVAL_MILLIS);
    DescriptorBudget descriptors = DescriptorBudget.createForProcess(limits.maxConnections());
    Runnable limitUpdate =
        () -> {
          int limit =
              Math.min(
                  descriptors.computeConnectionLimit(connections::countConnections),
                  connectionMemory.chargeConnections(connections.countConnections()));
          connections.setLimit(limit);
          admission.setConnectionLimit(limit);
        };
    limitUpdate.run();
    runPeriodically(() -> codecPool.execute(limitUpdate), DESCRIPTOR_COUNT_INTERVAL_MILLIS);
    router =
        new RequestRouter(
            service,
            routes,
            new Exchange.Resources(
                tokenVerifier, admission, connections, limits, codecPool, metrics));
  }

  /** Returns the syncs that work or wait for their turn, without those that only send a page. */
  public int countSyncs() {
    return admission.getWorkQueue().countUnfinished();
  }

  /** Returns what {@code GET /metrics} serves. */
  public NodeMetrics getMetrics() {
    return metrics;
  }

  /** Accepts connections on {@code address}, which must have a port, on all event loops. */
  public void listen(InetSocketAddress address, @Nullable TlsFiles tls) throws IOException {
    if (tls != null) {
      loadTlsFiles(tls);
    }
    ChannelFuture binding =
        SocketTransport.createBootstrap(eventLoops)
            .handler(new AcceptQueue(connections, limits.maxConnections(), threadCount))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new ListenException(address, binding.cause());
    }
    listener = binding.channel();
  }

  /** Has new connections use the current content of {@code tls}. */
  public void loadTlsFiles(TlsFiles tls) throws IOException {
    tlsContext = tls.createApiContext();
  }

  /** Stops accepting requests, and gives those in progress up to {@code timeout} to end. */
  public void drainRequests(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    if (listener != null) {
      var _ = listener.close().awaitUninterruptibly();
    }
    List<Channel> channels = connections.listChannels();
    channels.forEach(
        channel -> channel.pipeline().fireUserEventTriggered(HttpConnection.DRAIN_EVENT));
    for (Channel channel : channels) {
      Future<?> closure = channel.closeFuture();
      if (!closure.awaitUninterruptibly(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        ConnectionTable.abortChannel(channel);
      }
    }
  }

  @Override
  public void close() {
    var _ = eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    codecPool.shutdown();
  }

  private void addHandlers(Channel channel) {
    SslContext tls = tlsContext;
    if (tls != null) {
      SslHandler handler = tls.newHandler(channel.alloc());
      // HttpConnection has the timer.
      handler.setHandshakeTimeoutMillis(0);
      channel.pipeline().addLast("tls", handler);
    }
    connectionMemory.addDecoder(channel.pipeline(), new HttpRequestDecoder(decoderConfiguration));
    channel
        .pipeline()
        .addLast("encoder", new HttpResponseEncoder())
        .addLast(
            "connection",
            new HttpConnection(
                channel,
                router::routeRequest,
                limits.stallTimeoutMillis(),
                idleTimeoutMillis,
                tls != null));
  }

  private void runPeriodically(Runnable task, long intervalMillis) {
    var _ =
        eventLoops.scheduleWithFixedDelay(
            task, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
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
}
