package io.nomadtree.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.netty.buffer.Unpooled;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.node.Ports;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.SystemEnvironment;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.runtime.Transport.Channel;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TcpTransportTest {
  private static final String HOST = "127.0.0.1";
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral(HOST);
  private static final ByteString MESSAGE = ByteString.copyFromUtf8("message");

  private final ClusterKey key = ClusterKey.generate();
  private final List<TcpTransport> transports = new ArrayList<>();
  @AutoClose private final SystemEnvironment environment = new SystemEnvironment();
  private Map<Integer, InetSocketAddress> addresses;
  @TempDir Path directory;

  @Test
  void rejectsKeyOfAnotherCertificateAtStart() throws Exception {
    CertificateAuthority authority = new CertificateAuthority();
    TlsFiles own = createTlsFiles(authority, 1, HOST);
    Path otherKeyFile = createTlsFiles(authority, 2, HOST).keyFile();

    assertThatThrownBy(
            () ->
                startNode(1, key, new TlsFiles(own.certificateFile(), otherKeyFile, own.caFile())))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(
            "keyFile " + otherKeyFile + " is not the key of the first certificate");
  }

  private record Delivery(int senderNodeId, ByteString message) {}

  private record TestNode(
      TcpTransport transport,
      BlockingQueue<Delivery> deliveries,
      BlockingQueue<Integer> disconnects)
      implements Transport.Receiver {
    @Override
    public void onMessage(int senderNodeId, ByteString message) {
      deliveries.add(new Delivery(senderNodeId, message));
    }

    @Override
    public void onDisconnect(int peerNodeId) {
      disconnects.add(peerNodeId);
    }
  }

  @BeforeEach
  void assignAddresses() throws IOException {
    int port = Ports.findFreeBasePort(2);
    addresses =
        Map.of(
            1, new InetSocketAddress(LOOPBACK, port), 2, new InetSocketAddress(LOOPBACK, port + 1));
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(TcpTransport::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversSmallAndLargestMessagesInOrder(boolean usesTls) throws Exception {
    CertificateAuthority authority = new CertificateAuthority();
    TestNode sender = startNode(1, key, usesTls ? createTlsFiles(authority, 1, HOST) : null);
    TestNode receiver = startNode(2, key, usesTls ? createTlsFiles(authority, 2, HOST) : null);
    List<ByteString> messages = new ArrayList<>();
    for (int i = 0; i < 5_000; i++) {
      messages.add(ByteString.copyFromUtf8("x".repeat(i % 300)).concat(MESSAGE));
    }
    byte[] largest = new byte[TcpTransport.MAX_MESSAGE_BYTES];
    new Random(1).nextBytes(largest);
    messages.add(ByteString.copyFrom(largest));

    messages.forEach(message -> sender.transport.send(2, Channel.RAFT, message));

    for (ByteString message : messages) {
      assertThat(receiver.deliveries.take()).isEqualTo(new Delivery(1, message));
    }
  }

  @Test
  void deliversToItselfAndOnlyOnTheChannelOfTheMessage() throws Exception {
    TestNode node = startNode(1, key, null);
    node.transport.send(1, Channel.BULK, ByteString.copyFromUtf8("has no receiver"));
    node.transport.send(1, Channel.RAFT, MESSAGE);

    assertThat(node.deliveries.take()).isEqualTo(new Delivery(1, MESSAGE));
  }

  @Test
  void deliversAndHintsOnTheChannelOfASharedOrSeparateConnection() throws Exception {
    TestNode sender = startNode(1, key, null);
    TestNode receiver = startNode(2, key, null);
    TestNode commits =
        new TestNode(receiver.transport, new LinkedBlockingQueue<>(), new LinkedBlockingQueue<>());
    receiver.transport.setReceiver(Channel.COMMIT, commits);

    for (ByteString message : List.of(MESSAGE, ByteString.copyFrom(new byte[1 << 20]))) {
      sender.transport.send(2, Channel.COMMIT, message);
      assertThat(commits.deliveries.take()).isEqualTo(new Delivery(1, message));
    }
    sender.transport.close();

    assertThat(List.of(commits.disconnects.take(), commits.disconnects.take())).containsOnly(1);
    assertThat(receiver.deliveries).isEmpty();
  }

  @Test
  void hintsWhenPeerClosesAndReconnectsWhenItReturns() throws Exception {
    TestNode sender = startNode(1, key, null);
    TestNode receiver = startNode(2, key, null);
    sender.transport.send(2, Channel.RAFT, MESSAGE);
    receiver.deliveries.take();

    receiver.transport.close();
    assertThat(sender.disconnects.take()).isEqualTo(2);
    sender.transport.send(2, Channel.RAFT, ByteString.copyFromUtf8("refused"));
    assertThat(sender.disconnects.take()).isEqualTo(2);

    TestNode restarted = startNode(2, key, null);
    sender.transport.send(2, Channel.RAFT, MESSAGE);
    assertThat(restarted.deliveries.take()).isEqualTo(new Delivery(1, MESSAGE));
    sender.transport.close();
    assertThat(restarted.disconnects.take()).isEqualTo(1);
  }

  @Test
  void closesConnectionToSilentPeer() throws Exception {
    try (ServerSocket silentPeer = new ServerSocket()) {
      silentPeer.bind(addresses.get(2));
      TestNode sender = startNode(1, key, null);
      sender.transport.send(2, Channel.RAFT, MESSAGE);

      assertThat(sender.disconnects.take()).isEqualTo(2);
    }
  }

  @Test
  void closesConnectionToPeerThatFallsSilentAfterTheHandshake() throws Exception {
    try (ServerSocket peer = new ServerSocket()) {
      peer.bind(addresses.get(2));
      TestNode sender = startNode(1, key, null);
      sender.transport.send(2, Channel.RAFT, MESSAGE);
      try (Socket socket = peer.accept()) {
        InputStream input = socket.getInputStream();
        Hello hello = Hello.decode(Unpooled.wrappedBuffer(input.readNBytes(Hello.ENCODED_BYTES)));
        UUID nonce = UUID.randomUUID();
        socket.getOutputStream().write(Hello.encodeNonce(nonce));
        socket.getOutputStream().write(hello.computeProof(key, Hello.Side.ACCEPTOR, nonce));

        assertThat(input.readAllBytes()).endsWith(MESSAGE.toByteArray());
        assertThat(sender.disconnects.take()).isEqualTo(2);
      }
    }
  }

  /** The test is node 1. Node 2 reaches the process 7 at its address. */
  @ParameterizedTest
  @ValueSource(longs = {7, 8})
  void sendsOnAnAcceptedConnectionOnlyIfItIsFromTheProcessAtThePeersAddress(long connectorProcessId)
      throws Exception {
    try (ServerSocket peer = new ServerSocket()) {
      peer.bind(addresses.get(1));
      TestNode node = startNode(2, key, null);
      node.transport.send(1, Channel.RAFT, MESSAGE);
      try (Socket accepted = peer.accept();
          Socket opened = new Socket(LOOPBACK, addresses.get(2).getPort())) {
        completeHandshake(accepted, new Handshake(key, 1, new UUID(7, 1)));
        assertThat(readMessage(accepted)).isEqualTo(MESSAGE);
        Hello hello = new Hello(1, 2, Channel.RAFT, new UUID(connectorProcessId, 2));
        completeHandshake(opened, new Handshake(key, hello));
        new DataOutputStream(opened.getOutputStream())
            .writeInt(new MessageHeader(Channel.RAFT, 0).encode());
        node.deliveries.take();

        node.transport.send(1, Channel.RAFT, MESSAGE);

        assertThat(readMessage(connectorProcessId == 7 ? opened : accepted)).isEqualTo(MESSAGE);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversTheMessagesOfManyThreadsInBothDirections(boolean usesTls) throws Exception {
    CertificateAuthority authority = new CertificateAuthority();
    TestNode first = startNode(1, key, usesTls ? createTlsFiles(authority, 1, HOST) : null);
    TestNode second = startNode(2, key, usesTls ? createTlsFiles(authority, 2, HOST) : null);
    List<BytesValue> messages =
        IntStream.range(0, 2000)
            .mapToObj(i -> BytesValue.of(ByteString.copyFromUtf8((i + ",").repeat(i))))
            .toList();

    for (BytesValue message : messages) {
      environment.getCommitPool().execute(() -> first.transport.send(2, Channel.RAFT, message));
      environment.getBulkPool().execute(() -> second.transport.send(1, Channel.RAFT, message));
    }

    for (TestNode node : List.of(first, second)) {
      Set<BytesValue> missing = new HashSet<>(messages);
      while (!missing.isEmpty()) {
        assertThat(missing.remove(BytesValue.parseFrom(node.deliveries.take().message))).isTrue();
      }
      assertThat(node.disconnects).isEmpty();
    }
  }

  @Test
  void sendsADeferredMessageAlsoIfNoOtherFollows() throws Exception {
    TestNode sender = startNode(1, key, null);
    TestNode receiver = startNode(2, key, null);

    for (int i = 0; i < 2; i++) {
      sender.transport.sendWithNext(2, Channel.RAFT, MESSAGE);
      assertThat(receiver.deliveries.take()).isEqualTo(new Delivery(1, MESSAGE));
    }
  }

  private static void completeHandshake(Socket socket, Handshake handshake) throws IOException {
    while (true) {
      for (byte[] bytes = handshake.pollOutput(); bytes != null; bytes = handshake.pollOutput()) {
        socket.getOutputStream().write(bytes);
      }
      if (handshake.isComplete()) {
        return;
      }
      handshake.read(ByteBuffer.wrap(socket.getInputStream().readNBytes(1)));
    }
  }

  private static ByteString readMessage(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return ByteString.copyFrom(input.readNBytes(MessageHeader.decode(input.readInt()).length()));
  }

  @Test
  void rejectsNodeWithAnotherClusterKey() throws Exception {
    assertRejected(startNode(1, ClusterKey.generate(), null), startNode(2, key, null));
  }

  @Test
  void rejectsClientCertificateOfAnotherAuthority() throws Exception {
    TlsFiles trusted = createTlsFiles(new CertificateAuthority(), 2, HOST);
    TlsFiles foreign = createTlsFiles(new CertificateAuthority(), 1, HOST);
    TlsFiles sender = new TlsFiles(foreign.certificateFile(), foreign.keyFile(), trusted.caFile());

    assertRejected(startNode(1, key, sender), startNode(2, key, trusted));
  }

  @Test
  void rejectsServerCertificateForAnotherHost() throws Exception {
    CertificateAuthority authority = new CertificateAuthority();

    assertRejected(
        startNode(1, key, createTlsFiles(authority, 1, HOST)),
        startNode(2, key, createTlsFiles(authority, 2, "other.invalid")));
  }

  @Test
  void rejectsPlainConnectionToTlsNode() throws Exception {
    assertRejected(
        startNode(1, key, null),
        startNode(2, key, createTlsFiles(new CertificateAuthority(), 2, HOST)));
  }

  @Test
  void rejectsConnectorThatReturnsTheAcceptorsProof() throws Exception {
    TestNode receiver = startNode(2, key, null);
    try (Socket socket = new Socket(LOOPBACK, addresses.get(2).getPort())) {
      socket.getOutputStream().write(new Hello(1, 2, Channel.RAFT, UUID.randomUUID()).encode());
      socket.getInputStream().skipNBytes(Hello.NONCE_BYTES);
      byte[] proof = socket.getInputStream().readNBytes(Hello.PROOF_BYTES);
      ByteString.Output reply = ByteString.newOutput();
      DataOutputStream output = new DataOutputStream(reply);
      output.write(proof);
      output.writeInt(MESSAGE.size());
      MESSAGE.writeTo(output);
      reply.writeTo(socket.getOutputStream());

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(receiver.deliveries).isEmpty();
  }

  @Test
  void namesThePortThatIsInUse() throws Exception {
    startNode(1, key, null);

    assertThatThrownBy(() -> startNode(1, key, null))
        .hasMessageContaining("cannot listen on 127.0.0.1 port " + addresses.get(1).getPort());
  }

  private static void assertRejected(TestNode sender, TestNode receiver) throws Exception {
    sender.transport.send(2, Channel.RAFT, MESSAGE);

    assertThat(sender.disconnects.take()).isEqualTo(2);
    assertThat(receiver.deliveries).isEmpty();
  }

  private TestNode startNode(int nodeId, ClusterKey clusterKey, TlsFiles tls) throws IOException {
    TcpTransport transport =
        new TcpTransport(
            nodeId, addresses, clusterKey, tls, environment, NodeMemory.createUnlimited());
    transports.add(transport);
    TestNode node =
        new TestNode(transport, new LinkedBlockingQueue<>(), new LinkedBlockingQueue<>());
    transport.setReceiver(Channel.RAFT, node);
    transport.listen(addresses.get(nodeId));
    return node;
  }

  private TlsFiles createTlsFiles(CertificateAuthority authority, int nodeId, String host)
      throws IOException {
    TlsFiles files =
        new TlsFiles(Path.of("node.pem"), Path.of("node.key"), Path.of("ca.pem"))
            .resolvePaths(directory.resolve("node-" + nodeId));
    authority.writeNodeFiles(nodeId, host, files);
    return files;
  }
}
