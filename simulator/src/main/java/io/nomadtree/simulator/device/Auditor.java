package io.nomadtree.simulator.device;

import io.nomadtree.client.ServerClient;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.simulator.checker.DeviceRecorder;
import io.nomadtree.simulator.checker.ReadRecorder;
import java.util.List;
import java.util.function.Consumer;

/** A client whose snapshot reads are recorded for the checker. Thread-safe. */
public final class Auditor implements AutoCloseable {
  private static final int INBOX_PAGE_SIZE = 1_000;

  private final ServerClient client;
  private final DeviceRecorder recorder;

  Auditor(ServerClient client, DeviceRecorder recorder) {
    this.client = client;
    this.recorder = recorder;
  }

  /** Reads all pages of {@code request}, and passes the nodes on in pre-order. */
  public void readSubtree(ReadRequest request, Consumer<Node> consumer) {
    readPages(request, recorder.startRead(request), consumer);
  }

  /** As {@link #readSubtree}, but the history gets only the digest, so the order is not checked. */
  public void readDigest(ReadRequest request) {
    readPages(request, recorder.startDigestRead(request), _ -> {});
  }

  private void readPages(ReadRequest request, ReadRecorder read, Consumer<Node> consumer) {
    ReadRequest pageRequest = request;
    do {
      ReadResponse page = client.readPage(pageRequest);
      read.addPage(page);
      page.getNodesList().forEach(consumer);
      pageRequest = ReadRequest.newBuilder().setPageToken(page.getNextPageToken()).build();
    } while (!pageRequest.getPageToken().isEmpty());
  }

  /** Returns the children of {@code path}. The read is not recorded. */
  public List<Node> listChildren(String path) {
    return client.readSubtree(ReadRequest.newBuilder().setPath(path).setDepth(1).build()).stream()
        .skip(1)
        .toList();
  }

  /** Returns the refused and invalid transactions that nobody has resolved. */
  public List<TransactionRecord> readInbox() {
    return client.findTransactions(
        FindTransactionsRequest.newBuilder()
            .setUnresolvedOnly(true)
            .setMaxRecordCount(INBOX_PAGE_SIZE)
            .build());
  }

  @Override
  public void close() {
    client.close();
  }
}
