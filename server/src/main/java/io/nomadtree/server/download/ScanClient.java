package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One scan of a download, from the node that accepted the sync. The leader only names the pages
 * that many devices get, and this node takes them from its {@link PageCache}.
 */
record ScanClient(ReadServices services, ShardMap.Shard shard, ScanRequest request) {
  /** Completes with a response that holds all of its chunks. */
  CompletableFuture<ScanResponse> scan() {
    return call(request).thenCompose(this::loadPages);
  }

  /**
   * As {@link #scan()}. The leader need not confirm its term if that is {@code confirmedTerm},
   * which was asked for after the sync began.
   */
  CompletableFuture<ScanResponse> scan(CompletableFuture<Long> confirmedTerm) {
    return call(request.toBuilder().setSkipsConfirmation(true).build())
        .thenCompose(
            response ->
                confirmedTerm.thenCompose(
                    term -> term == response.getTerm() ? loadPages(response) : scan()));
  }

  private CompletableFuture<ScanResponse> call(ScanRequest scan) {
    // A shard of the commit gets the scan in one packet with the finish, and a distant one at once.
    boolean isBatched = scan.getNeedsClock() && !scan.getSkipsConfirmation();
    return (isBatched
            ? services.scans().call(shard, scan)
            : services.router().call(shard, ShardRequest.newBuilder().setScan(scan)))
        .thenApply(ShardResponse::getScan);
  }

  private CompletableFuture<ScanResponse> loadPages(ScanResponse response) {
    if (response.getPageDigestsCount() == 0) {
      return CompletableFuture.completedFuture(response);
    }
    List<CompletableFuture<ByteString>> pages = new ArrayList<>();
    for (ByteString digest : response.getPageDigestsList()) {
      pages.add(services.pages().load(digest, () -> fetchPage(digest)));
    }
    return Futures.collect(pages)
        .thenCompose(
            chunks ->
                chunks.contains(ByteString.EMPTY)
                    ? call(request.toBuilder().clearAcceptsPageDigests().build())
                    : CompletableFuture.completedFuture(insertChunks(response, chunks.iterator())));
  }

  private CompletableFuture<ByteString> fetchPage(ByteString digest) {
    return services
        .router()
        .call(shard, ShardRequest.newBuilder().setReadPage(digest))
        .thenApply(ShardResponse::getPage);
  }

  private static ScanResponse insertChunks(ScanResponse response, Iterator<ByteString> chunks) {
    ScanResponse.Builder complete = response.toBuilder().clearPageDigests();
    for (int i = 0; i < complete.getChunksCount(); i++) {
      if (complete.getChunks(i).isEmpty()) {
        complete.setChunks(i, chunks.next());
      }
    }
    return complete.build();
  }
}
