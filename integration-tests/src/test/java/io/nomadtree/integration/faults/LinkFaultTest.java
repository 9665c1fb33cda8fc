package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.TIMEOUT;
import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static io.nomadtree.integration.faults.FaultTestBase.assertAllCommitted;
import static io.nomadtree.integration.faults.FaultTestBase.assertFailsWith;
import static io.nomadtree.integration.faults.FaultTestBase.startTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.OkHttpConnection;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.auth.OidcConfiguration;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.NodeTuning;
import io.nomadtree.server.runtime.JsonFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Slow links, proxies and rejected tokens, against one cluster with TLS that all tests share. */
@Execution(ExecutionMode.CONCURRENT)
final class LinkFaultTest {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final int PROXY_LIMIT_BYTES = 256 << 10;
  private static final String ISSUER = "https://login.invalid";

  /** This node has no identity provider, so it rejects tokens that the others accept. */
  private static final int MISCONFIGURED_NODE_ID = 3;

  @TempDir static Path directory;

  /** The identity provider, and a reverse proxy of node 1 that limits the request size. */
  private static HttpServer webServer;

  private static RSAKey providerKey;
  private static LocalCluster cluster;
  private static SSLSocketFactory socketFactory;

  @BeforeAll
  static void startCluster() throws Exception {
    providerKey = new RSAKeyGenerator(2048).keyID("current").generate();
    webServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webServer.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    byte[] keys = new JWKSet(providerKey).toString().getBytes(StandardCharsets.UTF_8);
    webServer.createContext("/keys", exchange -> sendReply(exchange, 200, keys));
    webServer.createContext("/v1/", LinkFaultTest::forwardRequest);
    webServer.start();

    ClusterLayout layout = FaultTestBase.createLayout(3);
    OidcConfiguration oidc =
        new OidcConfiguration(URI.create(getWebServerUrl() + "/keys"), ISSUER, "orders");
    ClusterDirectory files =
        ClusterDirectory.create(
            directory.resolve("cluster"), layout, true, oidc, NodeTuning.DEFAULT);
    for (int nodeId : layout.listNodeIds()) {
      Path file = files.getConfigurationFile(nodeId);
      ObjectNode configuration = JsonFiles.read(file, ObjectNode.class);
      if (nodeId == MISCONFIGURED_NODE_ID) {
        configuration.remove("oidc");
      }
      ApiLimits limits = new ApiLimits(0, 0, 0, 0, 0, 0, (int) STALL_TIMEOUT.toMillis(), 0);
      JsonFiles.write(file, configuration.putPOJO("limits", limits));
    }
    cluster = LocalCluster.start(files.path(), LocalClusterOptions.createDefault());
    cluster.awaitHealthy();
    socketFactory = createSocketFactory(cluster.getEndpoint().caFile());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    webServer.stop(0);
    cluster.close();
  }

  /** The upload takes 12.5 s, which is longer than the default estimate allows. */
  @Test
  void commitsLargeTransactionOnSlowLinkWithWhatAnEarlierProcessLearned() throws Exception {
    Path store = directory.resolve("slow-link");
    try (ShapedLink link = new ShapedLink(cluster.getUrl(1))) {
      try (Device device = Device.open(store, createOptions(link.getUrl()))) {
        assertThat(device.sync(TIMEOUT).isComplete()).isTrue();
        insertRandomText(device, 100_000);
        link.uploadRate = 64;
        assertThat(device.sync(Duration.ofSeconds(5)).verdicts()).isEmpty();
      }
      try (Device restarted = Device.open(store, createOptions(link.getUrl()))) {
        int connectionCount = link.getConnectionCount();

        assertAllCommitted(restarted.sync(TIMEOUT).verdicts(), 1);
        assertThat(link.getConnectionCount()).isEqualTo(connectionCount + 1);
      }
    }
  }

  @Test
  void keepsSlowReaderOfLargeDownloadConnected() throws Exception {
    try (ShapedLink link = new ShapedLink(cluster.getUrl(2));
        Device office = openDevice(createOptions(cluster.getUrl(2)));
        Device reader = openDevice(createOptions(link.getUrl()))) {
      office.transact(
          transaction -> {
            NodeId catalog = transaction.insert(NodeId.ROOT, "catalog", Map.of());
            for (int i = 0; i < 800; i++) {
              transaction.insert(catalog, "", Map.of("text", createRandomText(10_000)));
            }
          });
      assertAllCommitted(office.upload(TIMEOUT).verdicts(), 1);
      reader.subscribe("/catalog");
      link.downloadRate = 250;

      Future<SyncResult> sync = startTask(() -> reader.sync(TIMEOUT));
      Thread.sleep(STALL_TIMEOUT.plusSeconds(5));
      link.downloadRate = 0;

      assertThat(sync.get().isComplete()).isTrue();
      assertThat(link.getConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void dividesUploadThatProxyRejectsAndNamesTheLimitForOneTransaction() throws Exception {
    try (Device device = openDevice(createOptions(getWebServerUrl()))) {
      for (int i = 0; i < 40; i++) {
        insertRandomText(device, 50_000);
      }
      assertAllCommitted(device.sync(TIMEOUT).verdicts(), 40);

      insertRandomText(device, 2 * PROXY_LIMIT_BYTES);
      insertRandomText(device, 10);

      assertThat(device.sync(TIMEOUT).verdicts())
          .extracting(Verdict::getStatus)
          .containsExactly(VerdictStatus.INVALID, VerdictStatus.COMMITTED);
      TransactionRecord refusal = device.getRefusals().getFirst();
      assertThat(refusal.getVerdict().getError().getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
      assertThat(refusal.getTransaction().getOperationsCount()).isEqualTo(1);
    }
  }

  @Test
  void asksProxyNotToBufferStreams() throws Exception {
    for (String path : List.of("/v1/sync", "/v1/watch")) {
      HttpsURLConnection request = openRequest(path, cluster.getAdministratorToken());
      request.setRequestProperty("Content-Type", "application/json");
      request.setDoOutput(true);
      String body = path.equals("/v1/sync") ? "{\"protocolVersion\":1,\"homeKey\":\"1\"}" : "{}";
      request.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));

      assertThat(request.getHeaderField("X-Accel-Buffering")).as(path).isEqualTo("no");
      request.disconnect();
    }
  }

  @Test
  void acceptsHandshakeThatTakesOverTenSeconds() throws Exception {
    URI url = URI.create(cluster.getUrl(1));
    try (SSLSocket socket = (SSLSocket) socketFactory.createSocket(url.getHost(), url.getPort())) {
      Thread.sleep(Duration.ofMillis(10_500));
      socket.startHandshake();

      assertThat(socket.getSession().isValid()).isTrue();
    }
  }

  @Test
  void readsTheLongestPathFromTheRequestLine() throws Exception {
    String path = URLEncoder.encode(("/" + "語".repeat(85)).repeat(128), StandardCharsets.UTF_8);

    HttpsURLConnection request =
        openRequest("/v1/nodes?node=" + path, cluster.getAdministratorToken());

    assertThat(request.getResponseCode()).isEqualTo(200);
  }

  @Test
  void rejectsEveryTokenOfRetiredKeyAsUnauthenticated() throws Exception {
    RSAKey retiredKey = new RSAKeyGenerator(2048).keyID("retired").generate();
    for (Duration lifetime : List.of(Duration.ofHours(-1), Duration.ofHours(1))) {
      for (int i = 0; i < 4; i++) {
        assertThat(openRequest("/v1/inbox", signToken(retiredKey, lifetime)).getResponseCode())
            .as("request %d with a lifetime of %s", i, lifetime)
            .isEqualTo(401);
      }
    }
  }

  @Test
  void syncsAlthoughOneNodeRejectsTheToken() throws Exception {
    String token = signToken(providerKey, Duration.ofHours(1));
    List<String> urls = new CopyOnWriteArrayList<>(List.of(cluster.getUrl(MISCONFIGURED_NODE_ID)));
    try (Device device = openDevice(createOptions(() -> urls, () -> token))) {
      assertFailsWith(ErrorCode.UNAUTHENTICATED, () -> device.sync(TIMEOUT));
      urls.addAll(List.of(cluster.getUrl(1), cluster.getUrl(2)));
      // One of the rotations starts at the misconfigured node, whichever index the SDK has drawn.
      for (int i = 0; i < urls.size(); i++) {
        urls.add(urls.removeFirst());

        assertThat(device.sync(TIMEOUT).isComplete()).isTrue();
      }
    }
  }

  @Test
  void continuesLiveSyncAfterTheTokenWasRejected() throws Exception {
    AtomicReference<String> token = new AtomicReference<>("expired");
    CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
    try (Device device = openDevice(createOptions(cluster::getUrls, token::get));
        var _ = device.startLiveSync(failure::complete)) {
      assertThat(failure.get()).hasMessageContaining("token");

      token.set(cluster.getAdministratorToken());
      insertRandomText(device, 10);

      waitUntil("the save is uploaded", () -> device.getPendingTransactions().isEmpty());
    }
  }

  private static Device openDevice(ClientOptions options) {
    return Device.open(new MemoryStore(), options);
  }

  private static ClientOptions createOptions(String url) throws IOException {
    String token = cluster.getAdministratorToken();
    return createOptions(() -> List.of(url), () -> token);
  }

  private static ClientOptions createOptions(Supplier<List<String>> urls, Supplier<String> tokens) {
    return ClientOptions.of(urls, tokens)
        .withConnection(OkHttpConnection.createTrusting(cluster.getEndpoint().caFile()));
  }

  private static void insertRandomText(Device device, int compressedBytes) {
    String text = createRandomText(compressedBytes);
    device.transact(
        transaction ->
            transaction.insert(NodeId.ROOT, UUID.randomUUID().toString(), Map.of("text", text)));
  }

  private static String createRandomText(int compressedBytes) {
    byte[] bytes = new byte[compressedBytes];
    ThreadLocalRandom.current().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static String signToken(RSAKey key, Duration remainingLifetime) throws JOSEException {
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
            new JWTClaimsSet.Builder()
                .issuer(ISSUER)
                .audience("orders")
                .subject("rep")
                .issueTime(Date.from(Instant.now().minus(Duration.ofDays(1))))
                .expirationTime(Date.from(Instant.now().plus(remainingLifetime)))
                .build());
    jwt.sign(new RSASSASigner(key));
    return jwt.serialize();
  }

  private static HttpsURLConnection openRequest(String target, String token) throws IOException {
    HttpsURLConnection request =
        (HttpsURLConnection) URI.create(cluster.getUrl(1) + target).toURL().openConnection();
    request.setSSLSocketFactory(socketFactory);
    request.setRequestProperty("Authorization", "Bearer " + token);
    return request;
  }

  private static void forwardRequest(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (body.length > PROXY_LIMIT_BYTES) {
      sendReply(exchange, 413, "<h1>Too large</h1>".getBytes(StandardCharsets.UTF_8));
      return;
    }
    HttpsURLConnection request = openRequest(exchange.getRequestURI().getPath(), "");
    for (String name : List.of("Authorization", "Content-Type", "Content-Encoding")) {
      if (exchange.getRequestHeaders().containsKey(name)) {
        request.setRequestProperty(name, exchange.getRequestHeaders().getFirst(name));
      }
    }
    request.setDoOutput(true);
    request.getOutputStream().write(body);
    exchange.getResponseHeaders().add("Content-Type", request.getContentType());
    sendReply(exchange, 200, request.getInputStream().readAllBytes());
  }

  private static void sendReply(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static String getWebServerUrl() {
    return "http://127.0.0.1:" + webServer.getAddress().getPort();
  }

  private static SSLSocketFactory createSocketFactory(Path caFile) throws Exception {
    KeyStore keyStore = KeyStore.getInstance(KeyStore.getDefaultType());
    keyStore.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      keyStore.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(keyStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }
}
