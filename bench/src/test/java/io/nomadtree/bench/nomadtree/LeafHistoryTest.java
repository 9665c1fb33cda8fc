package io.nomadtree.bench.nomadtree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.ObservedHash;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeafHistoryTest {
  private final LeafHistory history = new LeafHistory(10);

  /** Returns an upload whose transaction {@code i} writes {@code prefix + i} to one leaf. */
  private static Workload.Upload createUpload(String prefix) {
    Workload.Upload upload = Workload.createUpload(0);
    Arrays.fill(upload.leafIds(), 1);
    Arrays.setAll(upload.leafValues(), index -> prefix + index);
    return upload;
  }

  private static ByteString computeHash(String text) {
    return ObservedHash.ofValue(Values.ofText(text));
  }

  private void recordUpload(String prefix, long firstTimestamp, VerdictStatus status)
      throws IOException {
    List<Verdict> verdicts =
        IntStream.range(0, Workload.TRANSACTIONS_PER_UPLOAD)
            .mapToObj(
                i ->
                    Verdict.newBuilder().setStatus(status).setTimestamp(firstTimestamp + i).build())
            .toList();
    SyncEnd end = SyncEnd.newBuilder().setWatermark(verdicts.getLast().getTimestamp()).build();
    history.recordUpload(
        createUpload(prefix), () -> new ApiConnection.SyncReply(verdicts, List.of(), end, 0));
  }

  @Test
  void observesTheCommittedValueAtTheBaseOrTheOwnEarlierWrite() throws IOException {
    recordUpload("first", 100, VerdictStatus.COMMITTED);
    recordUpload("second", 200, VerdictStatus.REFUSED);
    Workload.Upload upload = createUpload("own");

    assertThat(history.getObservedHash(upload, 0, 99))
        .isEqualTo(computeHash(LeafHistory.INITIAL_TEXT));
    assertThat(history.getObservedHash(upload, 0, 103)).isEqualTo(computeHash("first3"));
    assertThat(history.getObservedHash(upload, 0, 300)).isEqualTo(computeHash("first24"));
    assertThat(history.getObservedHash(upload, 2, 300)).isEqualTo(computeHash("own1"));
  }
}
