package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebAssetsTest {
  private static final String PAGE = "<!doctype html>\n";
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static final EventLoopGroup EVENT_LOOPS = SocketTransport.createEventLoops(1);
  private static int port;

  @BeforeAll
  static void startServer() {
    WebAssets assets = new WebAssets("/web-assets/");
    Consumer<HttpCall> handler =
        call -> {
          if (!assets.handleRequest(call)) {
            call.setStatus(404).sendResponse(ByteString.EMPTY);
          }
        };
    Channel listener =
        SocketTransport.createBootstrap(EVENT_LOOPS)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpConnection(
                                channel, handler, 60_000, ApiServer.IDLE_TIMEOUT_MILLIS, false));
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @AfterAll
  static void stopServer() {
    CLIENT.shutdownNow();
    var _ = EVENT_LOOPS.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void servesPageWithStrictPolicy() throws Exception {
    var response = sendRequest(createRequest("/site/").header("Accept-Encoding", "br, gzip;q=0"));

    assertThat(response.body()).hasContent(PAGE);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("text/html");
    assertThat(response.headers().firstValue("Content-Security-Policy").orElseThrow())
        .startsWith("default-src 'none'")
        .doesNotContain("unsafe");
  }

  @Test
  void compressesAndRevalidates() throws Exception {
    var response = sendRequest(createRequest("/site/").header("Accept-Encoding", "gzip, br"));
    String etag = response.headers().firstValue("ETag").orElseThrow();

    assertThat(new GZIPInputStream(response.body())).hasContent(PAGE);
    assertThat(sendRequest(createRequest("/site/").header("If-None-Match", etag)).statusCode())
        .isEqualTo(304);
  }

  @Test
  void redirectsToTrailingSlash() throws Exception {
    assertThat(sendRequest(createRequest("/site")).headers().firstValue("Location"))
        .hasValue("/site/");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/assets.json", "/site/../assets.json", "/index.html.gz", "/v1/read"})
  void servesOnlyTheManifestsPaths(String path) throws Exception {
    assertThat(sendRequest(createRequest(path)).statusCode()).isEqualTo(404);
  }

  @Test
  void ignoresPost() throws Exception {
    var response = sendRequest(createRequest("/site/").POST(BodyPublishers.noBody()));

    assertThat(response.statusCode()).isEqualTo(404);
  }

  private static HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
  }

  private static HttpResponse<InputStream> sendRequest(HttpRequest.Builder request)
      throws Exception {
    return CLIENT.send(request.build(), BodyHandlers.ofInputStream());
  }
}
