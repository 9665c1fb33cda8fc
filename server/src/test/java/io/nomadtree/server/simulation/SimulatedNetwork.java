package io.nomadtree.server.simulation;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.Transport.Channel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** The links between nodes. Without faults, each channel of a link delivers in order, like TCP. */
public final class SimulatedNetwork {
  /**
   * What happens to each message.
   *
   * @param maxLatencyMillis of a usual message
   * @param maxReorderMillis the extra delay of a message that others can overtake, or of a
   *     duplicate
   */
  public record Conditions(
      int maxLatencyMillis,
      double lossRate,
      double duplicationRate,
      double reorderRate,
      int maxReorderMillis) {
    public static final Conditions HEALTHY = new Conditions(1, 0, 0, 0, 1);
  }

  private record Link(int senderNodeId, int targetNodeId) {}

  private record Connection(Link link, Channel channel) {}

  private final Simulation simulation;
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Map<Link, Long> lastSendMillisByLink = new HashMap<>();
  private final Map<Link, Integer> maxBytesByLink = new HashMap<>();
  private final Map<Connection, Long> lastArrivalMicros = new HashMap<>();
  private final Map<Channel, Long> messageCounts = new HashMap<>();
  private long minLatencyMicros;
  private Conditions conditions = Conditions.HEALTHY;
  private BiPredicate<Channel, ByteString> isDropped = (_, _) -> false;

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Adds {@code millis} to each message, as between regions. */
  public void setMinLatencyMillis(long millis) {
    minLatencyMicros = 1000 * millis;
  }

  public void setConditions(Conditions conditions) {
    this.conditions = conditions;
  }

  /** Silently drops what one node sends to another. The other direction stays as it is. */
  public void block(int senderNodeId, int targetNodeId) {
    blockedLinks.add(new Link(senderNodeId, targetNodeId));
  }

  /** As {@link #block}, but only for the messages above {@code maxBytes}. */
  public void limitMessageSize(int senderNodeId, int targetNodeId, int maxBytes) {
    maxBytesByLink.put(new Link(senderNodeId, targetNodeId), maxBytes);
  }

  /** Silently drops all later messages that match {@code filter}. */
  public void dropMessages(BiPredicate<Channel, ByteString> filter) {
    isDropped = filter;
  }

  /** Blocks both directions between a node and all others. */
  public void isolate(int nodeId) {
    for (SimulatedNode peer : simulation.getNodes()) {
      if (peer.getNodeId() != nodeId) {
        block(nodeId, peer.getNodeId());
        block(peer.getNodeId(), nodeId);
      }
    }
  }

  /** Removes all blocks. The conditions stay. */
  public void heal() {
    blockedLinks.clear();
    maxBytesByLink.clear();
  }

  /** Gives every peer the hint that {@code nodeId} has disconnected, whether it has or not. */
  public void closeConnections(int nodeId) {
    for (SimulatedNode peer : simulation.getNodes()) {
      if (peer.getNodeId() != nodeId) {
        sendDisconnect(new Link(nodeId, peer.getNodeId()));
      }
    }
  }

  public long getMessageCount(Channel channel) {
    return messageCounts.getOrDefault(channel, 0L);
  }

  public long getLastSendMillis(int senderNodeId, int targetNodeId) {
    return lastSendMillisByLink.getOrDefault(new Link(senderNodeId, targetNodeId), 0L);
  }

  void send(int senderNodeId, int targetNodeId, Channel channel, ByteString message) {
    simulation.addToTrace(message.hashCode());
    messageCounts.merge(channel, 1L, Long::sum);
    Link link = new Link(senderNodeId, targetNodeId);
    lastSendMillisByLink.put(link, simulation.getNowMillis());
    Random random = simulation.getRandom();
    if (targetNodeId > simulation.getNodes().size()
        || blockedLinks.contains(link)
        || message.size() > maxBytesByLink.getOrDefault(link, Integer.MAX_VALUE)
        || isDropped.test(channel, message)
        || random.nextDouble() < conditions.lossRate) {
      return;
    }
    SimulatedNode target = simulation.getNode(targetNodeId);
    if (!target.isRunning() && target.hasPower()) {
      sendDisconnect(new Link(targetNodeId, senderNodeId));
      return;
    }
    Consumer<SimulatedProcess> delivery =
        process -> process.receive(senderNodeId, channel, message);
    long delayMicros = drawOrderedDelayMicros(new Connection(link, channel));
    boolean isReordered = random.nextDouble() < conditions.reorderRate;
    deliver(link, delivery, delayMicros + (isReordered ? drawReorderDelayMicros() : 0));
    if (random.nextDouble() < conditions.duplicationRate) {
      deliver(link, delivery, delayMicros + drawReorderDelayMicros());
    }
  }

  private void sendDisconnect(Link link) {
    if (!blockedLinks.contains(link)) {
      deliver(
          link,
          process -> process.receiveDisconnect(link.senderNodeId),
          drawOrderedDelayMicros(new Connection(link, Channel.RAFT)));
    }
  }

  /** The message reaches whichever process runs when it arrives, also a later one. */
  private void deliver(Link link, Consumer<SimulatedProcess> delivery, long delayMicros) {
    simulation.scheduleMicros(
        () -> {
          SimulatedProcess process = simulation.getNode(link.targetNodeId).getProcess();
          if (process != null) {
            delivery.accept(process);
          }
        },
        delayMicros);
  }

  private long drawOrderedDelayMicros(Connection connection) {
    long nowMicros = simulation.getNowMicros();
    long latencyMicros =
        minLatencyMicros + simulation.getRandom().nextLong(conditions.maxLatencyMillis * 1000L);
    return lastArrivalMicros.merge(connection, nowMicros + latencyMicros, Math::max) - nowMicros;
  }

  private long drawReorderDelayMicros() {
    return simulation.getRandom().nextLong(conditions.maxReorderMillis * 1000L);
  }
}
