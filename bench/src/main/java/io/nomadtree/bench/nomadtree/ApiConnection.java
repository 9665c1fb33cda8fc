package io.nomadtree.bench.nomadtree;

import static io.nomadtree.bench.workload.Checks.checkEqual;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.nomadtree.client.connection.HomeRouter;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.RegisterRequest;
import io.nomadtree.protocol.RegisterResponse;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.cluster.LocalCluster;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.SocketFactory;

/**
 * A client with one request in flight, and a keep-alive connection to each node that it uses. It
 * resends a request after UNAVAILABLE or OVERLOADED, as a device does, and throws on any other
 * error. One thread uses it at a time.
 */
final class ApiConnection {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  /** A complete reply to a sync. {@code byteCount} is the size of its HTTP body. */
  record SyncReply(List<Verdict> verdicts, List<ByteString> chunks, SyncEnd end, int byteCount) {}

  private interface Decoder<T> {
    T decode(byte[] body) throws IOException;
  }

  private final List<String> urls;
  private final List<HttpConnection> connections;
  private final int defaultNodeIndex;
  private final Map<String, Integer> nodeIndexesByAddress = new HashMap<>();
  private long retryCount;

  private ApiConnection(List<String> urls, int defaultNodeIndex, SocketFactory sockets) {
    this.urls = urls;
    connections = urls.stream().map(url -> new HttpConnection(url, sockets, TIMEOUT)).toList();
    this.defaultNodeIndex = defaultNodeIndex;
  }

  /** Returns {@code count} connections, assigned to the nodes round-robin. */
  static List<ApiConnection> createAll(LocalCluster cluster, int count) throws IOException {
    List<String> urls = cluster.getUrls();
    Path caFile = cluster.getEndpoint().caFile();
    SocketFactory sockets =
        caFile == null ? SocketFactory.getDefault() : AdminClient.createSocketFactory(caFile);
    return IntStream.range(0, count)
        .mapToObj(i -> new ApiConnection(urls, i % urls.size(), sockets))
        .toList();
  }

  long getRetryCount() {
    return retryCount;
  }

  RegisterResponse register(String token, RegisterRequest request) throws IOException {
    return post(
        defaultNodeIndex,
        "/v1/register",
        token,
        request.toByteArray(),
        RegisterResponse::parseFrom);
  }

  SyncReply sync(String token, SyncRequest request) throws IOException {
    return sync(token, request.toByteArray(), request.getTransactionsCount());
  }

  SyncReply sync(String token, byte[] request, int transactionCount) throws IOException {
    return sync(defaultNodeIndex, token, request, transactionCount);
  }

  /** Returns the node to which an SDK sends the store's next sync after {@code end}. */
  int findHomeNodeIndex(SyncEnd end) {
    int index =
        nodeIndexesByAddress.computeIfAbsent(
            end.getHomeAddress(), address -> HomeRouter.findUrlIndex(urls, address));
    return index >= 0 ? index : defaultNodeIndex;
  }

  SyncReply sync(int nodeIndex, String token, byte[] request, int transactionCount)
      throws IOException {
    SyncReply reply = post(nodeIndex, "/v1/sync", token, request, ApiConnection::decodeFrames);
    checkEqual("verdict count", transactionCount, reply.verdicts.size());
    return reply;
  }

  /** Uploads transactions that must all commit, and returns the last one's commit timestamp. */
  Snapshot commit(String token, SyncRequest.Builder request) throws IOException {
    List<Verdict> verdicts = sync(token, request.setSkipDownload(true).build()).verdicts;
    for (Verdict verdict : verdicts) {
      if (verdict.getStatus() != VerdictStatus.COMMITTED) {
        throw new IllegalStateException("expected a commit, but the verdict is " + verdict);
      }
    }
    return new Snapshot(verdicts.getLast().getTimestamp(), verdicts.getLast().getEpoch());
  }

  /** Returns a snapshot that covers every acknowledged commit. */
  Snapshot readCurrentSnapshot(String token) throws IOException {
    ReadResponse page = read(token, ReadRequest.newBuilder().setPath("/").setDepth(0));
    return new Snapshot(page.getTimestamp(), page.getEpoch());
  }

  /** Returns a whole subtree in pre-order. */
  List<Node> readSubtree(String token, NodeId root, long timestamp) throws IOException {
    ReadRequest.Builder request =
        ReadRequest.newBuilder().setNode(root.toBytes()).setTimestamp(timestamp);
    List<Node> nodes = new ArrayList<>();
    do {
      ReadResponse page = read(token, request);
      nodes.addAll(page.getNodesList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return nodes;
  }

  private ReadResponse read(String token, ReadRequest.Builder request) throws IOException {
    return post(
        defaultNodeIndex,
        "/v1/read",
        token,
        request.build().toByteArray(),
        ReadResponse::parseFrom);
  }

  private <T> T post(int nodeIndex, String path, String token, byte[] request, Decoder<T> decoder)
      throws IOException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        HttpConnection.Reply reply = connections.get(nodeIndex).post(path, token, request);
        if (!reply.isSuccessful()) {
          throw toException(ErrorDetail.parseFrom(reply.body()));
        }
        return decoder.decode(reply.body());
      } catch (NomadtreeException e) {
        boolean isTransient =
            e.getCode() == ErrorCode.UNAVAILABLE || e.getCode() == ErrorCode.OVERLOADED;
        if (!isTransient || System.nanoTime() > deadlineNanos) {
          throw e;
        }
        retryCount++;
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private static SyncReply decodeFrames(byte[] body) throws IOException {
    List<Verdict> verdicts = new ArrayList<>();
    List<ByteString> chunks = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(body);
    while (!input.isAtEnd()) {
      SyncFrame frame =
          input.readMessage(SyncFrame.parser(), ExtensionRegistryLite.getEmptyRegistry());
      if (frame.hasVerdicts()) {
        verdicts.addAll(frame.getVerdicts().getVerdictsList());
      } else if (frame.hasChunk()) {
        chunks.add(frame.getChunk());
      } else if (frame.hasError()) {
        throw toException(frame.getError());
      } else if (frame.hasEnd()) {
        return new SyncReply(verdicts, chunks, frame.getEnd(), body.length);
      }
    }
    throw new EOFException("the sync reply of " + body.length + " bytes has no end frame");
  }

  private static NomadtreeException toException(ErrorDetail error) {
    return new NomadtreeException(error.getCode(), error.getCode() + ": " + error.getMessage());
  }
}
