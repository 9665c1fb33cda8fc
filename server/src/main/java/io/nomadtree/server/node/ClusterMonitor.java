package io.nomadtree.server.node;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.OverviewRequest;
import io.nomadtree.protocol.OverviewResponse;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.protocol.TrafficSample;
import io.nomadtree.server.api.Endpoint;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.metrics.ApiMetrics;
import io.nomadtree.server.metrics.TrafficHistory;
import io.nomadtree.server.metrics.TrafficSamples;
import io.nomadtree.server.proto.MonitoringMessage;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.sync.NodeCore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Answers {@code POST /v1/cluster/overview} by asking every node directly, so it works without any
 * majority. It samples this node's traffic once a second. Its state is confined to its scheduler.
 */
final class ClusterMonitor implements Transport.Receiver {
  private static final long REPLY_TIMEOUT_MILLIS = 2000;

  /** Some nodes may not have sampled the newest second yet, so it is withheld. */
  private static final int WITHHELD_SECONDS = 1;

  private final class Call {
    final CompletableFuture<OverviewResponse> result = new CompletableFuture<>();
    final Set<Integer> pendingNodeIds = new HashSet<>();
    final Map<Integer, OverviewResponse> replies = new TreeMap<>();
    final int endSecond = getUnixSecond() - WITHHELD_SECONDS;
    final int firstSecond;

    Call(int seconds) {
      firstSecond = endSecond - seconds;
    }
  }

  private final NodeCore core;
  private final Environment environment;
  private final Transport transport;
  private final Scheduler scheduler;
  private final Map<Long, Call> callsById = new HashMap<>();
  private final TrafficHistory history = new TrafficHistory();

  ClusterMonitor(NodeCore core, Environment environment, Transport transport) {
    this.core = core;
    this.environment = environment;
    this.transport = transport;
    scheduler = environment.createScheduler("monitor");
  }

  /** Starts to sample {@code metrics}, and to answer other nodes. */
  void start(ApiMetrics metrics) {
    scheduler.execute(() -> sampleTraffic(metrics));
    transport.setReceiver(Transport.Channel.MONITORING, this);
  }

  List<Endpoint<?>> listEndpoints() {
    return List.of(
        new Endpoint<>(
            "/v1/cluster/overview", OverviewRequest.getDefaultInstance(), this::getOverview));
  }

  @Override
  public void onMessage(int senderNodeId, ByteString bytes) {
    scheduler.execute(
        () -> {
          MonitoringMessage message = Messages.parse(MonitoringMessage.parser(), bytes);
          Call call = callsById.get(message.getCallId());
          if (message.hasRequest()) {
            OverviewResponse reply = describeNode(message.getRequest());
            sendMessage(senderNodeId, message.toBuilder().setReply(reply));
          } else if (call != null) {
            call.replies.put(senderNodeId, message.getReply());
            stopWaitingFor(senderNodeId, call);
          }
        });
  }

  @Override
  public void onDisconnect(int peerNodeId) {
    scheduler.execute(() -> callsById.values().forEach(call -> stopWaitingFor(peerNodeId, call)));
  }

  private void sampleTraffic(ApiMetrics metrics) {
    history.addTotals(getUnixSecond(), metrics.readTotals());
    scheduler.schedule(
        () -> sampleTraffic(metrics), 1000 - core.getTime().estimateUnixMillis() % 1000);
  }

  private CompletableFuture<OverviewResponse> getOverview(
      Principal principal, OverviewRequest request) {
    principal.checkSupportOrAdministrator();
    long seconds = Integer.toUnsignedLong(request.getSeconds());
    if (seconds > TrafficHistory.MAX_SECONDS) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "seconds is %d; expected at most %d".formatted(seconds, TrafficHistory.MAX_SECONDS));
    }
    Call call = new Call(request.getSeconds());
    scheduler.execute(() -> startCall(call));
    return call.result;
  }

  private void startCall(Call call) {
    long callId = environment.nextRandomLong();
    callsById.put(callId, call);
    scheduler.schedule(
        () -> {
          callsById.remove(callId);
          finishCall(call);
        },
        REPLY_TIMEOUT_MILLIS);
    // A node can take until the timeout to reply, and has newer samples by then.
    int marginSeconds = WITHHELD_SECONDS + (int) (REPLY_TIMEOUT_MILLIS / 1000);
    OverviewRequest request =
        OverviewRequest.newBuilder()
            .setSeconds(call.endSecond - call.firstSecond + marginSeconds)
            .build();
    OverviewResponse ownReply = describeNode(request);
    int ownNodeId = ownReply.getStatuses(0).getNodeId();
    call.replies.put(ownNodeId, ownReply);
    for (ClusterNode node : core.getTopology().getMap().getNodesList()) {
      if (node.getId() != ownNodeId && node.getState() != ClusterNode.State.REMOVED) {
        call.pendingNodeIds.add(node.getId());
        sendMessage(
            node.getId(), MonitoringMessage.newBuilder().setCallId(callId).setRequest(request));
      }
    }
    stopWaitingFor(ownNodeId, call);
  }

  private void stopWaitingFor(int nodeId, Call call) {
    call.pendingNodeIds.remove(nodeId);
    if (call.pendingNodeIds.isEmpty()) {
      finishCall(call);
    }
  }

  private void finishCall(Call call) {
    if (call.result.isDone()) {
      return;
    }
    ClusterMap map = core.getTopology().getMap();
    OverviewResponse.Builder overview = OverviewResponse.newBuilder().setMap(map);
    List<TrafficSample> samples = new ArrayList<>();
    for (OverviewResponse reply : call.replies.values()) {
      overview.addAllStatuses(reply.getStatusesList());
      samples.addAll(reply.getSamplesList());
    }
    samples.removeIf(
        sample ->
            sample.getUnixSecond() < call.firstSecond || sample.getUnixSecond() >= call.endSecond);
    call.result.complete(overview.addAllSamples(TrafficSamples.sumBySecond(samples)).build());
  }

  private OverviewResponse describeNode(OverviewRequest request) {
    StatusResponse status = core.describeNode().toBuilder().clearMap().build();
    return OverviewResponse.newBuilder()
        .addStatuses(status)
        .addAllSamples(history.listSamples(request.getSeconds()))
        .build();
  }

  private void sendMessage(int nodeId, MonitoringMessage.Builder message) {
    transport.send(nodeId, Transport.Channel.MONITORING, message.build().toByteString());
  }

  private int getUnixSecond() {
    return (int) (core.getTime().estimateUnixMillis() / 1000);
  }
}
