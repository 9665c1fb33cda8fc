package io.nomadtree.server.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.channel.Channel;
import io.nomadtree.server.proto.OneWayAck;
import io.nomadtree.server.proto.RelayMessage;
import io.nomadtree.server.proto.RelayedPayload;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Transport} that sends through a third node while the direct link to a peer loses
 * messages. A node acknowledges each peer that it has heard from, twice a second. Without such an
 * ack, the sender probes the peer through other nodes, and uses one that returns an ack. A peer
 * that is down returns none, so its route stays direct. An ack counts only if it covers the size of
 * the largest message sent, and probes are padded to that size. If no hop works in both directions,
 * each direction takes its own.
 */
@SuppressWarnings("EnumOrdinal") // The peer protocol's version covers the order of the channels.
public final class RelayTransport implements Transport {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayTransport.class);
  private static final Channel[] CHANNELS = Channel.values();
  private static final long TICK_MILLIS = 250;
  private static final int TICKS_PER_ACK = 2;

  /** How many relays are probed for one peer in one tick. */
  private static final int MAX_PROBED_RELAY_COUNT = 3;

  private final int nodeId;
  private final Environment environment;
  private final Transport direct;
  private final Scheduler scheduler;
  private final Map<Integer, PeerRoute> routesByNodeId = new ConcurrentHashMap<>();
  private final Map<Channel, Receiver> receivers = new ConcurrentSkipListMap<>();
  private long tickCount;

  private RelayTransport(int nodeId, Environment environment, Transport direct) {
    this.nodeId = nodeId;
    this.environment = environment;
    this.direct = direct;
    scheduler = environment.createScheduler("relay");
  }

  /** All other users of {@code direct} must go through the result. */
  public static RelayTransport start(int nodeId, Environment environment, Transport direct) {
    RelayTransport transport = new RelayTransport(nodeId, environment, direct);
    direct.setReceiver(Channel.RELAY, transport.new RelayReceiver());
    transport.scheduler.execute(transport::tick);
    return transport;
  }

  /** Returns how many peers this node reaches only through a relay. */
  public long countRelayedPeers() {
    return routesByNodeId.values().stream().filter(PeerRoute::isRelayed).count();
  }

  @Override
  public void send(int targetNodeId, Channel channel, ByteString message) {
    PeerRoute route = getRoute(targetNodeId);
    if (isAcknowledged(channel)) {
      route.recordSend(message.size());
    }
    int hopNodeId = route.getNextHopNodeId();
    if (hopNodeId == targetNodeId) {
      direct.send(targetNodeId, channel, message);
    } else {
      RelayedPayload.Builder payload =
          RelayedPayload.newBuilder().setChannel(channel.ordinal()).setMessage(message);
      sendVia(hopNodeId, targetNodeId, RelayMessage.newBuilder().setPayload(payload));
    }
  }

  @Override
  public void send(int targetNodeId, Channel channel, MessageLite message) {
    PeerRoute route = getRoute(targetNodeId);
    if (route.isRelayed() || !isAcknowledged(channel)) {
      send(targetNodeId, channel, message.toByteString());
    } else {
      route.recordSend(message.getSerializedSize());
      direct.send(targetNodeId, channel, message);
    }
  }

  @Override
  public void setReceiver(Channel channel, Receiver receiver) {
    receivers.put(channel, receiver);
    direct.setReceiver(
        channel,
        new Receiver() {
          @Override
          public void onMessage(int senderNodeId, ByteString message) {
            if (isAcknowledged(channel)) {
              getRoute(senderNodeId).recordReceipt(senderNodeId, message.size());
            }
            receiver.onMessage(senderNodeId, message);
          }

          @Override
          public void onDisconnect(int peerNodeId) {
            // The probes of a failed link keep failing, which says nothing about the peer.
            if (!getRoute(peerNodeId).isRelayed()) {
              receiver.onDisconnect(peerNodeId);
            }
          }
        });
  }

  /**
   * Clock readings go to every node in turn, and need only a majority. Their acks would be most of
   * the packets of a quiet cluster.
   */
  private static boolean isAcknowledged(Channel channel) {
    return channel != Channel.CLOCK;
  }

  private PeerRoute getRoute(int peerNodeId) {
    PeerRoute route = routesByNodeId.get(peerNodeId);
    return route != null ? route : routesByNodeId.computeIfAbsent(peerNodeId, PeerRoute::new);
  }

  private void sendVia(int hopNodeId, int targetNodeId, RelayMessage.Builder message) {
    direct.send(hopNodeId, Channel.RELAY, encodeMessage(targetNodeId, message));
  }

  private ByteString encodeMessage(int targetNodeId, RelayMessage.Builder message) {
    return message.setSourceNodeId(nodeId).setTargetNodeId(targetNodeId).build().toByteString();
  }

  private void tick() {
    scheduler.schedule(this::tick, TICK_MILLIS);
    tickCount++;
    List<PeerRoute> routes =
        routesByNodeId.values().stream().filter(route -> route.getPeerNodeId() != nodeId).toList();
    routes.forEach(this::updateRoute);
    List<PeerRoute> relays =
        routes.stream().filter(route -> !route.isRelayed() && !route.isSuspected()).toList();
    for (PeerRoute route : routes) {
      int hopNodeId = tickCount % TICKS_PER_ACK == 0 ? route.pollIncomingHopNodeId() : 0;
      if (hopNodeId != 0) {
        int byteCount = route.pollMaxReceivedBytes();
        direct.sendWithNext(
            hopNodeId,
            Channel.RELAY,
            encodeMessage(route.getPeerNodeId(), RelayMessage.newBuilder().setAck(byteCount)));
        sendOneWayAck(route, hopNodeId, byteCount);
      }
      sendProbes(route, relays);
    }
  }

  /** Repeats an ack on this node's own route, if that differs from the peer's. */
  private void sendOneWayAck(PeerRoute route, int incomingHopNodeId, int byteCount) {
    int hopNodeId = route.getNextHopNodeId();
    if (hopNodeId != incomingHopNodeId) {
      OneWayAck.Builder ack =
          OneWayAck.newBuilder()
              .setHopNodeId(incomingHopNodeId == route.getPeerNodeId() ? nodeId : incomingHopNodeId)
              .setByteCount(byteCount);
      sendVia(hopNodeId, route.getPeerNodeId(), RelayMessage.newBuilder().setOneWayAck(ack));
    }
  }

  private void updateRoute(PeerRoute route) {
    int peerNodeId = route.getPeerNodeId();
    int previousHopNodeId = route.getNextHopNodeId();
    if (route.updateNextHop()) {
      // The receivers then resend what the failed hop has lost.
      receivers.values().forEach(receiver -> receiver.onDisconnect(peerNodeId));
    }
    if (route.getNextHopNodeId() == previousHopNodeId) {
      return;
    }
    if (route.isRelayed()) {
      LOGGER.warn(
          "The link to node {} has failed; relaying through node {}",
          peerNodeId,
          route.getNextHopNodeId());
    } else {
      LOGGER.info("Sending to node {} directly again", peerNodeId);
    }
  }

  private void sendProbes(PeerRoute route, List<PeerRoute> relays) {
    int peerNodeId = route.getPeerNodeId();
    if (route.isSuspected() || route.isRelayed()) {
      sendProbe(route, peerNodeId);
    }
    if (route.isSuspected()) {
      long offset = environment.nextRandomLong();
      for (int i = 0; i < Math.min(relays.size(), MAX_PROBED_RELAY_COUNT); i++) {
        PeerRoute relay = relays.get(Math.floorMod(offset + i, relays.size()));
        sendProbe(route, relay.getPeerNodeId());
      }
    }
  }

  private void sendProbe(PeerRoute route, int hopNodeId) {
    ByteString padding = ByteString.copyFrom(new byte[route.getRequiredBytes(hopNodeId)]);
    sendVia(hopNodeId, route.getPeerNodeId(), RelayMessage.newBuilder().setProbe(padding));
  }

  private final class RelayReceiver implements Receiver {
    @Override
    public void onMessage(int hopNodeId, ByteString bytes) {
      RelayMessage message = Messages.parse(RelayMessage.parser(), bytes);
      if (message.getTargetNodeId() != nodeId) {
        direct.send(message.getTargetNodeId(), Channel.RELAY, bytes);
        return;
      }
      int sourceNodeId = message.getSourceNodeId();
      switch (message.getBodyCase()) {
        case PAYLOAD -> {
          getRoute(sourceNodeId).recordReceipt(hopNodeId, message.getPayload().getMessage().size());
          Receiver receiver = receivers.get(CHANNELS[message.getPayload().getChannel()]);
          if (receiver != null) {
            receiver.onMessage(sourceNodeId, message.getPayload().getMessage());
          }
        }
        case PROBE -> {
          int byteCount = message.getProbe().size();
          sendVia(hopNodeId, sourceNodeId, RelayMessage.newBuilder().setAck(byteCount));
          sendOneWayAck(getRoute(sourceNodeId), hopNodeId, byteCount);
        }
        case ONE_WAY_ACK -> {
          OneWayAck ack = message.getOneWayAck();
          scheduler.execute(
              () -> getRoute(sourceNodeId).recordOneWayAck(ack.getHopNodeId(), ack.getByteCount()));
        }
        case ACK ->
            scheduler.execute(() -> getRoute(sourceNodeId).recordAck(hopNodeId, message.getAck()));
        case BODY_NOT_SET -> {}
      }
    }

    @Override
    public void onDisconnect(int peerNodeId) {}
  }
}
