package io.nomadtree.integration.faults;

import com.google.protobuf.ByteString;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.network.MessageHeader;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.ClusterLayout.Member;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/**
 * A loopback TCP proxy for all connections between the nodes of one cluster, which partitions them
 * and drops chosen messages. The nodes run unchanged production code. Thread-safe.
 */
final class PeerProxy implements Closeable {
  /** The hello starts with four integers: magic, connector, acceptor and channel. */
  private static final int HELLO_BYTES = 32;

  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = ClusterKey.KEY_BYTES;

  /** Drops the messages that match, until it is closed. */
  final class DropRule implements AutoCloseable {
    private final Predicate<PeerMessage> filter;
    private final List<PeerMessage> droppedMessages = new CopyOnWriteArrayList<>();

    private DropRule(Predicate<PeerMessage> filter) {
      this.filter = filter;
    }

    List<PeerMessage> getDroppedMessages() {
      return droppedMessages;
    }

    @Override
    public void close() {
      rules.remove(this);
    }
  }

  private final Map<Integer, ServerSocket> listenersByNodeId = new HashMap<>();
  private final List<DropRule> rules = new CopyOnWriteArrayList<>();
  private volatile Set<Integer> isolatedNodeIds = Set.of();

  PeerProxy(ClusterLayout layout) throws IOException {
    for (Member member : layout.nodes()) {
      ServerSocket listener = new ServerSocket(0, 0, InetAddress.getByName(member.host()));
      listenersByNodeId.put(member.id(), listener);
      startThread(
          () -> {
            while (!listener.isClosed()) {
              Socket connector = listener.accept();
              startThread(() -> forwardConnection(connector, member));
            }
          });
    }
  }

  /** Returns {@code layout} with the proxy's ports for all nodes but {@code nodeId}. */
  ClusterLayout redirectPeers(ClusterLayout layout, int nodeId) {
    List<Member> members = new ArrayList<>();
    for (Member member : layout.nodes()) {
      int peerPort =
          member.id() == nodeId
              ? member.peerPort()
              : listenersByNodeId.get(member.id()).getLocalPort();
      members.add(new Member(member.id(), member.host(), member.apiPort(), peerPort, null));
    }
    return new ClusterLayout(
        layout.id(), layout.shardCount(), layout.replicaCount(), members, layout.copysets());
  }

  DropRule dropMessages(Predicate<PeerMessage> filter) {
    DropRule rule = new DropRule(filter);
    rules.add(rule);
    return rule;
  }

  /** Silently discards all bytes between {@code nodeIds} and the other nodes. */
  void isolateNodes(Integer... nodeIds) {
    isolatedNodeIds = Set.of(nodeIds);
  }

  void healPartition() {
    isolatedNodeIds = Set.of();
  }

  /** Stops listening. Open connections end with their nodes. */
  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listenersByNodeId.values()) {
      listener.close();
    }
  }

  private void forwardConnection(Socket connector, Member target) throws IOException {
    try (connector;
        Socket acceptor = new Socket(target.host(), target.peerPort())) {
      connector.setTcpNoDelay(true);
      acceptor.setTcpNoDelay(true);
      DataInputStream input =
          new DataInputStream(new BufferedInputStream(connector.getInputStream()));
      OutputStream output = acceptor.getOutputStream();
      byte[] hello = readBytes(input, HELLO_BYTES);
      int senderNodeId = ByteBuffer.wrap(hello).getInt(Integer.BYTES);
      startThread(() -> forwardReplies(acceptor, connector, target.id(), senderNodeId));
      output.write(hello);
      output.write(readBytes(input, PROOF_BYTES));
      forwardMessages(input, output, senderNodeId, target.id());
    }
  }

  private void forwardReplies(
      Socket acceptor, Socket connector, int senderNodeId, int receiverNodeId) throws IOException {
    try (connector) {
      DataInputStream input =
          new DataInputStream(new BufferedInputStream(acceptor.getInputStream()));
      byte[] nonceAndProof = readBytes(input, NONCE_BYTES + PROOF_BYTES);
      if (areConnected(senderNodeId, receiverNodeId)) {
        connector.getOutputStream().write(nonceAndProof);
        forwardMessages(input, connector.getOutputStream(), senderNodeId, receiverNodeId);
      } else {
        input.transferTo(OutputStream.nullOutputStream());
      }
    }
  }

  private void forwardMessages(
      DataInputStream input, OutputStream output, int senderNodeId, int receiverNodeId)
      throws IOException {
    DataOutputStream messages = new DataOutputStream(new BufferedOutputStream(output));
    while (true) {
      int headerBits = input.readInt();
      if (headerBits != MessageHeader.KEEP_ALIVE_BITS) {
        MessageHeader header = MessageHeader.decode(headerBits);
        byte[] bytes = readBytes(input, header.length());
        if (isDelivered(
            new PeerMessage(
                senderNodeId, receiverNodeId, header.channel(), ByteString.copyFrom(bytes)))) {
          messages.writeInt(headerBits);
          messages.write(bytes);
        }
      } else if (areConnected(senderNodeId, receiverNodeId)) {
        messages.writeInt(headerBits);
      }
      messages.flush();
    }
  }

  private boolean isDelivered(PeerMessage message) {
    for (DropRule rule : rules) {
      if (rule.filter.test(message)) {
        rule.droppedMessages.add(message);
        return false;
      }
    }
    return areConnected(message.senderNodeId(), message.receiverNodeId());
  }

  private boolean areConnected(int nodeId, int otherNodeId) {
    Set<Integer> isolated = isolatedNodeIds;
    return isolated.contains(nodeId) == isolated.contains(otherNodeId);
  }

  private static byte[] readBytes(DataInputStream input, int count) throws IOException {
    byte[] bytes = new byte[count];
    input.readFully(bytes);
    return bytes;
  }

  private interface SocketTask {
    void run() throws IOException;
  }

  private static void startThread(SocketTask task) {
    Thread.ofPlatform()
        .daemon()
        .name("peer-proxy")
        .start(
            () -> {
              try {
                task.run();
              } catch (IOException expected) {
                // One socket has closed, and the task has closed the other.
              }
            });
  }
}
