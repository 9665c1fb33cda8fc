package io.nomadtree.server.cluster;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.AddNodeRequest;
import io.nomadtree.protocol.ChangeClusterResponse;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.DrainNodeRequest;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.FoundClusterRequest;
import io.nomadtree.protocol.FoundClusterResponse;
import io.nomadtree.protocol.OverviewRequest;
import io.nomadtree.protocol.OverviewResponse;
import io.nomadtree.protocol.SequenceRequest;
import io.nomadtree.protocol.SequenceResponse;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.StatusRequest;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.UpdateDeviceResponse;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.proto.SalvageRequest;
import io.nomadtree.server.proto.SalvageResponse;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/**
 * A blocking client for the operator's requests. An error reply throws {@link NomadtreeException},
 * and a failed connection {@link IOException}. Thread-safe.
 */
public final class AdminClient {
  private static final int STATUS_TIMEOUT_MILLIS = 3_000;
  private static final int UPDATE_TIMEOUT_MILLIS = 30_000;
  private static final Duration STATUS_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration LEADER_CHANGE_TIMEOUT = Duration.ofSeconds(10);
  private static final String MEDIA_TYPE = "application/x-protobuf";

  private final ClusterEndpoint endpoint;
  private final HttpConnector connector;

  public AdminClient(ClusterEndpoint endpoint) throws IOException {
    this.endpoint = endpoint;
    Path caFile = endpoint.caFile();
    connector =
        new HttpConnector(
            caFile == null ? null : createSocketFactory(caFile), InetAddress::getAllByName);
  }

  /**
   * Asks the endpoint's nodes concurrently, and then the others that their map lists. A node that
   * fails to answer is part of the result.
   */
  public ClusterStatus getClusterStatus() throws IOException {
    return getClusterStatus(_ -> false);
  }

  /**
   * As {@link #getClusterStatus()}, but asks again for up to 10 s while a shard has no leader. The
   * nodes answer at different times, so one round can miss a leadership that is being transferred.
   */
  public ClusterStatus getStatusAfterLeaderChanges() throws IOException {
    return awaitLeaders(this::getClusterStatus);
  }

  /**
   * As {@link #getStatusAfterLeaderChanges()}, but the cluster relays the answers of nodes that are
   * not in the endpoint and cannot be reached from here, as behind a load balancer.
   */
  public ClusterStatus getRelayedStatus() throws IOException {
    return awaitLeaders(this::askNodesAndRelay);
  }

  private interface StatusSource {
    ClusterStatus getStatus() throws IOException;
  }

  private ClusterStatus askNodesAndRelay() throws IOException {
    Map<String, CompletableFuture<StatusResponse>> replies = new LinkedHashMap<>();
    ClusterStatus status = getClusterStatus(replies, _ -> false);
    List<ClusterStatus.Node> unreachableNodes =
        status.nodes().stream()
            .filter(node -> node.id() == null && !endpoint.urls().contains(node.url()))
            .toList();
    if (unreachableNodes.isEmpty()) {
      return status;
    }
    for (StatusResponse relayed : listRelayedStatuses(status.findAnsweringUrl())) {
      for (ClusterStatus.Node node : unreachableNodes) {
        if (status.findMember(node).map(ClusterNode::getId).orElse(0) == relayed.getNodeId()) {
          replies.put(node.url(), CompletableFuture.completedFuture(relayed));
        }
      }
    }
    return mergeReplies(replies);
  }

  private List<StatusResponse> listRelayedStatuses(String url) throws IOException {
    String token = endpoint.readToken();
    try {
      return postRequest(
              url + "/v1/cluster/overview",
              token,
              OverviewRequest.getDefaultInstance(),
              OverviewResponse.parser())
          .getStatusesList();
    } catch (IOException | NomadtreeException _) {
      // The unreachable nodes keep their own errors.
      return List.of();
    }
  }

  private static ClusterStatus awaitLeaders(StatusSource source) throws IOException {
    ClusterStatus status = source.getStatus();
    long deadlineNanos = System.nanoTime() + LEADER_CHANGE_TIMEOUT.toNanos();
    while (status.hasAnswer()
        && !status.hasAllLeaders()
        && !status.awaitsFounding()
        && System.nanoTime() - deadlineNanos < 0) {
      Polling.sleep(STATUS_POLL_INTERVAL);
      status = source.getStatus();
    }
    return status;
  }

  /** Returns as soon as the answers so far satisfy {@code isSufficient}, despite a paused node. */
  ClusterStatus getClusterStatus(Predicate<ClusterStatus> isSufficient) throws IOException {
    return getClusterStatus(new LinkedHashMap<>(), isSufficient);
  }

  private ClusterStatus getClusterStatus(
      Map<String, CompletableFuture<StatusResponse>> replies, Predicate<ClusterStatus> isSufficient)
      throws IOException {
    ClusterStatus status = askNodes(endpoint.urls(), replies, isSufficient);
    return isSufficient.test(status)
        ? status
        : askNodes(status.listUnaskedUrls(), replies, isSufficient);
  }

  private ClusterStatus askNodes(
      List<String> urls,
      Map<String, CompletableFuture<StatusResponse>> replies,
      Predicate<ClusterStatus> isSufficient)
      throws IOException {
    String token = endpoint.readToken();
    for (String url : urls) {
      CompletableFuture<StatusResponse> reply = new CompletableFuture<>();
      replies.put(url, reply);
      Thread.startVirtualThread(
          () -> {
            try {
              reply.complete(getStatus(url, token));
            } catch (IOException | RuntimeException e) {
              reply.completeExceptionally(e);
            }
          });
    }
    while (true) {
      CompletableFuture<?>[] pendingReplies =
          replies.values().stream()
              .filter(reply -> !reply.isDone())
              .toArray(CompletableFuture[]::new);
      ClusterStatus status = mergeReplies(replies);
      if (pendingReplies.length == 0 || isSufficient.test(status)) {
        return status;
      }
      CompletableFuture.anyOf(pendingReplies).exceptionally(_ -> null).join();
    }
  }

  /** Sends {@code request} to a node that reports its status. Sending it again is harmless. */
  public UpdateDeviceResponse updateDevice(UpdateDeviceRequest request) throws IOException {
    return postWithSequence(
        "/v1/devices/update",
        SequenceRequest.Target.DEVICES,
        request.toBuilder()::setSequence,
        UpdateDeviceResponse.parser());
  }

  public ChangeClusterResponse addNode(AddNodeRequest request) throws IOException {
    return postToAnyNode("/v1/cluster/add-node", request, ChangeClusterResponse.parser());
  }

  public ChangeClusterResponse drainNode(DrainNodeRequest request) throws IOException {
    return postWithSequence(
        "/v1/cluster/drain",
        SequenceRequest.Target.CLUSTER,
        request.toBuilder()::setSequence,
        ChangeClusterResponse.parser());
  }

  public ChangeClusterResponse splitShard(SplitShardRequest request) throws IOException {
    return postToAnyNode("/v1/cluster/split", request, ChangeClusterResponse.parser());
  }

  public ChangeClusterResponse configureCluster(ClusterSettings request) throws IOException {
    return postWithSequence(
        "/v1/cluster/configure",
        SequenceRequest.Target.CLUSTER,
        request.toBuilder()::setSequence,
        ChangeClusterResponse.parser());
  }

  /**
   * Waits without a timeout for a status that satisfies {@code condition}. Throws if no node
   * answers.
   */
  public ClusterStatus awaitStatus(Predicate<ClusterStatus> condition) throws IOException {
    while (true) {
      ClusterStatus status = getClusterStatus(condition).checkHasAnswer();
      if (condition.test(status)) {
        return status;
      }
      Polling.sleep(STATUS_POLL_INTERVAL);
    }
  }

  /** A copy of the request that arrives after this call has failed undoes no later request. */
  private <T> T postWithSequence(
      String path,
      SequenceRequest.Target target,
      Function<String, Message.Builder> sequenceSetter,
      Parser<T> replyParser)
      throws IOException {
    SequenceRequest request = SequenceRequest.newBuilder().setTarget(target).build();
    return SequencedRequests.retryOnExpiry(
        () -> {
          String sequence =
              postToAnyNode("/v1/sequence", request, SequenceResponse.parser()).getSequence();
          return postToAnyNode(path, sequenceSetter.apply(sequence).build(), replyParser);
        });
  }

  private <T> T postToAnyNode(String path, Message request, Parser<T> replyParser)
      throws IOException {
    String url = getClusterStatus(ClusterStatus::hasAnswer).checkHasAnswer().findAnsweringUrl();
    return postRequest(url + path, endpoint.readToken(), request, replyParser);
  }

  /** Opens a request with the token and the trusted certificates, for any route of a node. */
  public HttpURLConnection openConnection(String url, int readTimeoutMillis) throws IOException {
    return openConnection(url, endpoint.readToken(), readTimeoutMillis);
  }

  /** Has the node at {@code url} start the first replicas of a new cluster. */
  public void foundCluster(String url, ClusterKey key) throws IOException {
    var _ =
        postRequest(
            url + "/v1/cluster/found",
            endpoint.readToken(),
            FoundClusterRequest.newBuilder().setKeyProof(key.deriveProof()).build(),
            FoundClusterResponse.parser());
  }

  public SalvageResponse runSalvageStep(String url, ClusterKey key, SalvageRequest.Builder request)
      throws IOException {
    return postRequest(
        url + "/v1/salvage",
        endpoint.readToken(),
        request.setKeyProof(key.deriveProof()).build(),
        SalvageResponse.parser());
  }

  /** Returns whether a node of this cluster answers at {@code url}. */
  boolean isAnswering(String url) throws IOException {
    String token = endpoint.readToken();
    try {
      getStatus(url, token);
      return true;
    } catch (IOException | NomadtreeException e) {
      return false;
    }
  }

  private StatusResponse getStatus(String url, String token) throws IOException {
    return postRequest(
        url + "/v1/status", token, StatusRequest.getDefaultInstance(), StatusResponse.parser());
  }

  private ClusterStatus mergeReplies(Map<String, CompletableFuture<StatusResponse>> replies) {
    List<ClusterStatus.Node> nodes = new ArrayList<>();
    List<StatusResponse> responses = new ArrayList<>();
    for (Map.Entry<String, CompletableFuture<StatusResponse>> entry : replies.entrySet()) {
      String url = entry.getKey();
      CompletableFuture<StatusResponse> reply = entry.getValue();
      nodes.add(
          switch (reply.state()) {
            case SUCCESS -> {
              responses.add(reply.resultNow());
              yield new ClusterStatus.Node(
                  url,
                  reply.resultNow().getNodeId(),
                  null,
                  reply.resultNow().getIsWarmingUp(),
                  reply.resultNow().getHasHungTask());
            }
            case FAILED -> new ClusterStatus.Node(url, Failures.describe(reply.exceptionNow()));
            case RUNNING, CANCELLED -> new ClusterStatus.Node(url, "no answer yet");
          });
    }
    return ClusterStatus.merge(nodes, responses);
  }

  private HttpURLConnection openConnection(String url, String token, int readTimeoutMillis)
      throws IOException {
    HttpURLConnection connection = connector.openConnection(URI.create(url));
    connection.setReadTimeout(readTimeoutMillis);
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    return connection;
  }

  private <T> T postRequest(String url, String token, Message request, Parser<T> replyParser)
      throws IOException {
    HttpURLConnection connection =
        openConnection(
            url,
            token,
            request instanceof StatusRequest ? STATUS_TIMEOUT_MILLIS : UPDATE_TIMEOUT_MILLIS);
    connection.setRequestProperty("Content-Type", MEDIA_TYPE);
    connection.setDoOutput(true);
    try (OutputStream output = connection.getOutputStream()) {
      request.writeTo(output);
    }
    int statusCode = connection.getResponseCode();
    boolean isSuccess = statusCode == HttpURLConnection.HTTP_OK;
    try (InputStream input =
        isSuccess ? connection.getInputStream() : connection.getErrorStream()) {
      if (input == null || !MEDIA_TYPE.equals(connection.getContentType())) {
        throw new IOException("HTTP status " + statusCode + " from a server that is not a node");
      }
      if (!isSuccess) {
        throw new NomadtreeException(ErrorDetail.parseFrom(input));
      }
      return replyParser.parseFrom(input);
    }
  }

  /** Returns sockets that trust only the PEM certificates in {@code caFile}. */
  public static SSLSocketFactory createSocketFactory(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("ca-" + trustStore.size(), authority);
      }
      TrustManagerFactory trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IOException(caFile + " is not a PEM certificate: " + Failures.describe(e), e);
    }
  }
}
