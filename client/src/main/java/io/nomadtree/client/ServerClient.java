package io.nomadtree.client;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.client.sync.AttachmentTransfer;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeParts;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.LocateRequest;
import io.nomadtree.protocol.LocateResponse;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.QueryMatch;
import io.nomadtree.protocol.QueryRequest;
import io.nomadtree.protocol.QueryResponse;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.StatusRequest;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Online requests: snapshot reads, and the administrator's queries. Each request fails over between
 * nodes, and throws {@code UNAVAILABLE} when its timeout expires. Thread-safe.
 */
public final class ServerClient implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** A request that is still in transit at this rate does not count as a silent node. */
  private static final int MIN_UPLOAD_BYTES_PER_MILLISECOND = 16;

  final AttachmentTransfer transfer;
  private final ClientOptions options;
  private final AtomicInteger urlIndex;
  private final Duration timeout;

  /** Creates a client that starts at a random node, with a timeout of 30 seconds a request. */
  public ServerClient(ClientOptions options) {
    this(options, new AtomicInteger(options.random().nextInt()), DEFAULT_TIMEOUT);
  }

  private ServerClient(ClientOptions options, AtomicInteger urlIndex, Duration timeout) {
    this.options = options;
    this.urlIndex = urlIndex;
    this.timeout = timeout;
    transfer = new AttachmentTransfer(options);
  }

  /** Returns a client that shares this one's connection. */
  public ServerClient withTimeout(Duration newTimeout) {
    return new ServerClient(options, urlIndex, newTimeout);
  }

  /** Reads one page. Pass its {@code next_page_token} for the next page of the same snapshot. */
  public ReadResponse readPage(ReadRequest request) {
    return send("/v1/read", request, ReadResponse.parser());
  }

  /** Reads all pages of a subtree, in pre-order. The list is empty if the target does not exist. */
  public List<Node> readSubtree(ReadRequest request) {
    ReadResponse page = readPage(request);
    List<Node> nodes = new ArrayList<>(page.getNodesList());
    while (!page.getNextPageToken().isEmpty()) {
      page = readPage(request.toBuilder().setPageToken(page.getNextPageToken()).build());
      nodes.addAll(page.getNodesList());
    }
    return NodeParts.joinParts(nodes);
  }

  /** Reads one page of the matches in a server index. {@link IndexCondition} builds the request. */
  public QueryResponse queryIndexPage(QueryRequest request) {
    return send("/v1/query", request, QueryResponse.parser());
  }

  /** Reads all matches at one snapshot, ordered by value. */
  public List<QueryMatch> queryIndex(QueryRequest request) {
    QueryResponse page = queryIndexPage(request);
    List<QueryMatch> matches = new ArrayList<>(page.getMatchesList());
    while (!page.getNextPageToken().isEmpty()) {
      page = queryIndexPage(request.toBuilder().setPageToken(page.getNextPageToken()).build());
      matches.addAll(page.getMatchesList());
    }
    return matches;
  }

  /** Returns the node that is at {@code path} now, or throws {@code NOT_FOUND}. */
  public NodeId resolvePath(String path) {
    ReadResponse page = readPage(ReadRequest.newBuilder().setPath(path).setDepth(0).build());
    if (page.getNodesCount() == 0) {
      throw new NomadtreeException(ErrorCode.NOT_FOUND, "path " + path + " does not exist");
    }
    return NodeId.of(page.getNodes(0).getId());
  }

  /**
   * Writes the content to {@code output}, and checks its hash. The timeout applies to each part. If
   * it throws, discard what it has written. {@code NOT_FOUND} means that the content has not been
   * uploaded yet, or has been erased.
   */
  public void downloadAttachment(Attachment attachment, OutputStream output) throws IOException {
    try {
      transfer.download(attachment, output, () -> createFailover(timeout));
    } catch (InterruptedException e) {
      throw reportInterrupt(e);
    }
  }

  /**
   * Uploads what the server lacks of an attachment of a JSON transaction. It fails after a timeout
   * without progress.
   */
  public void uploadAttachment(Attachment attachment, TransactionId transaction, Path file)
      throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      transfer.uploadFile(attachment, transaction, input, () -> createFailover(timeout));
    } catch (InterruptedException e) {
      throw reportInterrupt(e);
    }
  }

  /** Returns the ID of the shard that stores {@code node}. */
  public int locate(NodeId node) {
    LocateRequest request = LocateRequest.newBuilder().setNode(node.toBytes()).build();
    return send("/v1/locate", request, LocateResponse.parser()).getShardId();
  }

  /** Returns one page of matching transactions, by verdict timestamp. For administrators. */
  public FindTransactionsResponse findTransactionPage(FindTransactionsRequest request) {
    return send(
        "/v1/transactions/find",
        request.toBuilder().setWithDependencyRedirects(true).build(),
        FindTransactionsResponse.parser());
  }

  /** Returns all matching transactions, by verdict timestamp. For administrators. */
  public List<TransactionRecord> findTransactions(FindTransactionsRequest request) {
    FindTransactionsResponse page = findTransactionPage(request);
    List<TransactionRecord> records = new ArrayList<>(page.getRecordsList());
    while (page.getHasMore() && page.getRecordsCount() > 0) {
      long lastTimestamp = records.get(records.size() - 1).getVerdict().getTimestamp();
      FindTransactionsRequest.Builder next =
          request.getNewestFirst()
              ? request.toBuilder().setBeforeTimestamp(lastTimestamp)
              : request.toBuilder().setAfterTimestamp(lastTimestamp);
      page = findTransactionPage(next.build());
      records.addAll(page.getRecordsList());
    }
    return records;
  }

  /** Describes the replicas of the node that answers. For administrators. */
  public StatusResponse getStatus() {
    return send("/v1/status", StatusRequest.getDefaultInstance(), StatusResponse.parser());
  }

  @Override
  public void close() {
    options.connection().close();
  }

  Failover createFailover(Duration operationTimeout) {
    return new Failover(options, urlIndex, operationTimeout);
  }

  /** Posts an idempotent {@code request} to {@code path}, such as {@code /v1/read}. */
  public <T extends Message> T send(String path, Message request, Parser<T> replyParser) {
    long uploadMillis = request.getSerializedSize() / MIN_UPLOAD_BYTES_PER_MILLISECOND;
    Failover failover = createFailover(timeout);
    for (Call call = failover.createCall(); call != null; call = failover.createCall()) {
      try {
        return options
            .connection()
            .send(call.withUploadMillis(uploadMillis), path, request, replyParser);
      } catch (IOException | NomadtreeException e) {
        sleep(failover.recordFailure(e));
      }
    }
    throw new NomadtreeException(
        ErrorCode.UNAVAILABLE,
        "no node answered "
            + path
            + " within "
            + timeout.toMillis()
            + " ms; last failure: "
            + failover.getLastFailure());
  }

  private void sleep(long millis) {
    try {
      options.clock().sleep(millis);
    } catch (InterruptedException e) {
      throw reportInterrupt(e);
    }
  }

  private static NomadtreeException reportInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new NomadtreeException(ErrorCode.UNAVAILABLE, "the thread was interrupted", cause);
  }
}
