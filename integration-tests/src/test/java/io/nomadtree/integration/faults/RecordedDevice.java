package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.Device;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.client.connection.OkHttpConnection;
import io.nomadtree.client.connection.RetryAfterException;
import io.nomadtree.client.state.SavedTransaction;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.checker.DeviceRecorder;
import io.nomadtree.simulator.checker.HistoryRecorder;
import io.nomadtree.simulator.checker.ReadRecorder;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.store.StoreDigests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * A device of the real SDK whose requests, verdicts, downloads, replicas and reads are recorded for
 * the checker, on a link that a test can break. One thread at a time may sync it.
 */
final class RecordedDevice implements AutoCloseable {
  /** Sees each frame before the SDK does. An IOException drops the frame and the connection. */
  interface FrameListener {
    void onFrame(SyncFrame frame) throws Exception;
  }

  private final DeviceStore store;
  private final DeviceRecorder recorder;
  private final Connection connection = new RecordingConnection();
  private final Device device;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicInteger throttledRequestCount = new AtomicInteger();
  private volatile List<String> urls;
  private volatile String token;
  private volatile FrameListener frameListener = _ -> {};

  /** Creates a device that is called {@code name} in the history. */
  RecordedDevice(
      String name,
      DeviceStore store,
      HistoryRecorder history,
      Principal principal,
      String token,
      List<String> urls) {
    this.store = store;
    this.token = token;
    this.urls = urls;
    recorder = history.openDevice(name, DeviceFactory.toCredentials(principal));
    device =
        Device.open(
            store, ClientOptions.of(() -> this.urls, () -> this.token).withConnection(connection));
  }

  /** Returns the SDK's device, for everything but syncs and online reads. */
  Device getSdk() {
    return device;
  }

  DeviceRecorder getRecorder() {
    return recorder;
  }

  int getRequestCount() {
    return requestCount.get();
  }

  /** Returns how many sync requests got an error with Retry-After. */
  int getThrottledRequestCount() {
    return throttledRequestCount.get();
  }

  void setUrls(List<String> value) {
    urls = value;
  }

  void setToken(Principal principal, String value) {
    recorder.recordCredentials(DeviceFactory.toCredentials(principal));
    token = value;
  }

  void setFrameListener(FrameListener listener) {
    frameListener = listener;
  }

  SavedTransaction transact(Consumer<TransactionBuilder> body) {
    return device.transact(body);
  }

  /** Replaces the subscriptions, and syncs. */
  List<Verdict> sync(String... paths) {
    device.subscribe(paths);
    return sync();
  }

  /** Returns the verdicts of a sync that has to complete. */
  List<Verdict> sync() {
    return requireComplete(attemptSync(Conditions.TIMEOUT));
  }

  /** Returns the verdicts of an upload without a download, which has to complete. */
  List<Verdict> upload() {
    return requireComplete(device.upload(Conditions.TIMEOUT));
  }

  /** Syncs a new transaction, which has to commit. */
  Verdict commit(Consumer<TransactionBuilder> body) {
    TransactionId id = transact(body).id();
    sync();
    Verdict verdict = device.findVerdict(id);
    assertThat(verdict.getStatus()).as("%s", verdict).isEqualTo(VerdictStatus.COMMITTED);
    return verdict;
  }

  /** Syncs, and returns the parts of the download. */
  List<Changes> collectDownload() {
    List<Changes> parts = new ArrayList<>();
    setFrameListener(
        frame -> {
          if (frame.hasChunk()) {
            parts.add(Chunks.decode(frame.getChunk()));
          }
        });
    sync();
    setFrameListener(_ -> {});
    return parts;
  }

  SyncResult attemptSync(Duration timeout) {
    recorder.recordSyncStart(device.getSubscriptions());
    SyncResult result = device.sync(timeout);
    if (result.isComplete()) {
      List<Node> nodes = new ArrayList<>();
      Node emptyRoot = Node.newBuilder().setId(NodeId.ROOT.toBytes()).build();
      collectSubtree(Objects.requireNonNullElse(store.findNode(NodeId.ROOT), emptyRoot), nodes);
      recorder.recordSyncEnd(result.watermark(), store.readState().getScopeList(), nodes);
    }
    return result;
  }

  /** Records what the store holds now, so that a partly applied download is a violation. */
  void recordReplica() {
    DeviceState state = store.readState();
    recorder.recordReplica(
        state.getWatermark(), state.getScopeList(), StoreDigests.computeDigest(store));
  }

  /** Adds a new ID and the current base to a transaction that bypasses the SDK's checks. */
  Transaction completeTransaction(Transaction.Builder transaction) {
    DeviceState state = store.readState();
    return transaction
        .setId(TransactionIds.create(state.getHomeKey(), ThreadLocalRandom.current().nextLong()))
        .setBase(state.getWatermark())
        .setEpoch(state.getEpoch())
        .build();
  }

  /** Returns a request that uploads {@code transactions} and downloads nothing. */
  SyncRequest createUploadRequest(List<Transaction> transactions) {
    return SyncRequest.newBuilder()
        .setProtocolVersion(Limits.PROTOCOL_VERSION)
        .setHomeKey(store.readState().getHomeKey())
        .addAllTransactions(transactions)
        .setSkipDownload(true)
        .build();
  }

  /** Sends {@code request} once, past the SDK's store, and returns its verdicts. Thread-safe. */
  List<Verdict> sendRequest(String url, SyncRequest request) throws IOException {
    long timeoutMillis = Conditions.TIMEOUT.toMillis();
    List<Verdict> verdicts = new ArrayList<>();
    connection.sync(
        new Call(url, token, timeoutMillis, timeoutMillis),
        request,
        frame -> {
          if (frame.hasError()) {
            throw new NomadtreeException(frame.getError());
          }
          verdicts.addAll(frame.getVerdicts().getVerdictsList());
        });
    return verdicts;
  }

  /** Reads all pages of a snapshot from the server. */
  List<Node> readSnapshot(ReadRequest.Builder request) {
    ServerClient server = device.getServer().withTimeout(Conditions.TIMEOUT);
    ReadRecorder read = recorder.startRead(request.build());
    List<Node> nodes = new ArrayList<>();
    do {
      ReadResponse page = server.readPage(request.build());
      read.addPage(page);
      nodes.addAll(page.getNodesList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return nodes;
  }

  /** Returns a number of the local view. */
  BigDecimal readDecimal(String path, String field) {
    return device.read(reader -> reader.getNode(path).getDecimal(field));
  }

  /** Returns whether the local view has a node at {@code path}. */
  boolean hasNode(String path) {
    return device.read(reader -> reader.findNode(path) != null);
  }

  @Override
  public void close() {
    device.close();
  }

  private void collectSubtree(Node top, List<Node> nodes) {
    nodes.add(top);
    store.getChildren(NodeId.of(top.getId())).forEach(child -> collectSubtree(child, nodes));
  }

  private static List<Verdict> requireComplete(SyncResult result) {
    assertThat(result.isComplete()).as("sync completed; %s", result.lastFailure()).isTrue();
    return result.verdicts();
  }

  private final class RecordingConnection implements Connection {
    private final Connection delegate = new OkHttpConnection();

    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
        throws IOException {
      recorder.recordRequest(request);
      requestCount.incrementAndGet();
      List<ByteString> chunks = new ArrayList<>();
      try {
        delegate.sync(
            call,
            request,
            frame -> {
              recordFrame(frame, chunks);
              notifyListener(frame);
              frameConsumer.accept(frame);
            });
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } catch (RetryAfterException e) {
        throttledRequestCount.incrementAndGet();
        throw e;
      }
    }

    /** A verdict counts as acknowledged even if the listener then drops it. */
    private void recordFrame(SyncFrame frame, List<ByteString> chunks) {
      if (frame.hasVerdicts()) {
        recorder.recordVerdicts(frame.getVerdicts());
      } else if (frame.hasChunk()) {
        chunks.add(frame.getChunk());
      } else if (frame.hasEnd()) {
        long watermark = frame.getEnd().getWatermark();
        chunks.forEach(chunk -> recorder.recordDownload(watermark, Chunks.decode(chunk)));
      }
    }

    private void notifyListener(SyncFrame frame) {
      try {
        frameListener.onFrame(frame);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (Exception e) {
        throw new AssertionError("the frame listener failed", e);
      }
    }

    @Override
    public <T extends Message> T send(Call call, String path, Message request, Parser<T> parser)
        throws IOException {
      return delegate.send(call, path, request, parser);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
