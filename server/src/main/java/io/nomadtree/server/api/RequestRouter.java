package io.nomadtree.server.api;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.sync.NodeService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Dispatches requests by method and path, and answers the probes. Thread-safe. */
final class RequestRouter {
  private static final Principal PROBE_PRINCIPAL = Principal.createAdministrator("readiness-probe");

  private final WebAssets webAssets = new WebAssets(WebAssets.RESOURCE_DIRECTORY);
  private final NodeService service;
  private final Exchange.Resources resources;
  private final Routes routes;
  private final ApiDescription description;
  private final Map<String, Consumer<Exchange>> handlersByRoute = new HashMap<>();

  RequestRouter(NodeService service, Routes routes, Exchange.Resources resources) {
    this.service = service;
    this.resources = resources;
    this.routes = routes;
    List<Endpoint<?>> endpoints =
        Stream.concat(Endpoint.listEndpoints(service).stream(), routes.endpoints().stream())
            .toList();
    description = new ApiDescription(endpoints);
    addRoute("POST /v1/sync", exchange -> exchange.serveSync(service));
    addRoute("POST /v1/watch", exchange -> exchange.serveWatch(routes.watchHandler()));
    addRoute("GET /metrics", Exchange::serveMetrics);
    for (Endpoint<?> endpoint : endpoints) {
      addRoute("POST " + endpoint.path(), exchange -> exchange.serveEndpoint(endpoint));
    }
    for (JsonEndpoint endpoint : routes.jsonEndpoints()) {
      JsonParameters parameters = description.getParameters(endpoint.route());
      addRoute(endpoint.route(), exchange -> exchange.serveJson(endpoint, parameters));
    }
    for (ByteEndpoint endpoint : routes.byteEndpoints()) {
      JsonParameters parameters = description.getParameters(endpoint.route());
      addRoute(endpoint.route(), exchange -> exchange.serveBytes(endpoint, parameters));
    }
  }

  /** Must be called on the event loop of {@code call}. */
  void routeRequest(HttpCall call) {
    if (routes.cors().handleRequest(call)) {
      return;
    }
    String path = call.getPath();
    boolean isGet = call.getMethod().equals(HttpMethod.GET);
    boolean isGetOrHead = isGet || call.getMethod().equals(HttpMethod.HEAD);
    if (isGetOrHead && path.equals("/health")) {
      answerProbe(call, true);
    } else if (isGetOrHead && path.equals("/ready")) {
      var _ =
          service
              .getStatus(PROBE_PRINCIPAL)
              .whenCompleteAsync(
                  (status, failure) -> answerProbe(call, failure == null && isReady(status)),
                  call.getEventLoop());
    } else if (isGet && path.equals(PeerFailureProbe.PATH)) {
      PeerFailureProbe.handleRequest(call, routes.failureDetector());
    } else if (isGet && path.equals("/openapi.json")) {
      call.setResponseHeader(HttpHeaderNames.CONTENT_TYPE, BodyFormat.JSON.getMediaType())
          .sendResponse(ByteString.copyFromUtf8(description.getDocument()));
    } else if (!webAssets.handleRequest(call)) {
      startExchange(new Exchange(resources, call), call.getMethod().name() + " " + path);
    }
  }

  private void addRoute(String route, Consumer<Exchange> handler) {
    if (handlersByRoute.put(route, handler) != null) {
      throw new IllegalArgumentException("route " + route + " has two handlers");
    }
  }

  private void startExchange(Exchange exchange, String route) {
    Consumer<Exchange> handler = handlersByRoute.get(route);
    if (handler != null) {
      handler.accept(exchange);
    } else {
      exchange.rejectRequest(
          new NomadtreeException(
              ErrorCode.NOT_FOUND, "no endpoint " + route + "; GET /openapi.json lists them"));
    }
  }

  /**
   * Returns whether each replica of this node votes, knows a leader, awaits no restore and has not
   * stopped. A node that warms up or has a hung task is ready only if it leads, so that a serving
   * cluster always has a ready node.
   */
  private static boolean isReady(StatusResponse status) {
    if ((status.getIsWarmingUp() || status.getHasHungTask())
        && status.getReplicasList().stream().noneMatch(ReplicaStatus::getServing)) {
      return false;
    }
    // The founding map does not say which replicas a node with an empty disk has had since.
    if (status.getReplicasCount() == 0 && status.getMap().getVersion() == 0) {
      return false;
    }
    // A removed founder has stopped the replicas of a second cluster.
    if (status.getReplicasCount() == 0
        && !status.hasMetadataReplica()
        && status.getMap().getShardsList().stream()
            .anyMatch(shard -> shard.getVoterNodeIdsList().contains(status.getNodeId()))) {
      return false;
    }
    // Requests do not need a leader of the metadata group.
    ReplicaStatus metadata = status.getMetadataReplica();
    if (!metadata.getIsTransitional() && !metadata.getWaitingFor().isEmpty()) {
      return false;
    }
    return status.getReplicasList().stream()
        .filter(replica -> !replica.getIsTransitional())
        .allMatch(
            replica ->
                replica.getLeaderNodeId() != 0
                    && replica.getWaitingFor().isEmpty()
                    && !replica.getAwaitsRestore()
                    && !replica.getHasStopped());
  }

  private static void answerProbe(HttpCall call, boolean isSuccess) {
    call.setStatus(isSuccess ? 200 : 503)
        .setResponseHeader(HttpHeaderNames.CONTENT_TYPE, "text/plain")
        .sendResponse(ByteString.copyFromUtf8(isSuccess ? "ok\n" : "not ready\n"));
  }
}
