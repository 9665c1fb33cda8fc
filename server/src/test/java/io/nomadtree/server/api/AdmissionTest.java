package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.api.Admission.Ticket;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final Principal REP = new Principal("a", false, List.of(), List.of(), List.of());
  private static final Principal OTHER = new Principal("b", false, List.of(), List.of(), List.of());
  private static final Principal ADMINISTRATOR = Principal.createAdministrator("admin");

  private long nowMillis;
  private final Admission admission =
      new Admission(new ApiLimits(1, 2, 3_600_000, 16, 10, 3, 0, 0), () -> nowMillis);

  @Test
  void admitsTheLargestReplyBesideSmallOnesButNoSecondOne() {
    admission.admitRequest(ADMINISTRATOR).reserveReplyMemory(1 << 20);
    Ticket largest = admission.admitRequest(ADMINISTRATOR);
    largest.reserveReplyMemory(Long.MAX_VALUE);

    Ticket rejected = admission.admitRequest(ADMINISTRATOR);
    assertThatThrownBy(() -> rejected.reserveReplyMemory(Long.MAX_VALUE))
        .hasMessageContaining("replies hold three eighths of the node's 16 MB");
    rejected.release();

    largest.release();
    admission.admitRequest(ADMINISTRATOR).reserveReplyMemory(Long.MAX_VALUE);
  }

  @Test
  void repliesKeepNoDownloadOut() {
    assertThatThrownBy(
            () -> {
              while (true) {
                admission.admitRequest(ADMINISTRATOR).reserveReplyMemory(1 << 20);
              }
            })
        .hasMessageContaining("16 MB");

    Ticket sync = admission.admitRequest(REP);
    sync.reserveMemory(1 << 20);
    assertThat(sync.acquireDownloadPermit()).isCompleted();
  }

  @Test
  void limitsRateOfEachSubject() {
    for (int i = 0; i < 10; i++) {
      admission.admitRequest(REP).release();
    }

    assertThatThrownBy(() -> admission.admitRequest(REP))
        .hasMessage("subject \"a\" exceeds the limit of 10 requests per second");
    assertThatCode(() -> admission.admitRequest(OTHER)).doesNotThrowAnyException();
    nowMillis += 100;
    assertThatCode(() -> admission.admitRequest(REP)).doesNotThrowAnyException();
    assertThatThrownBy(() -> admission.admitRequest(REP)).hasMessageContaining("per second");
  }

  @Test
  void limitsConcurrentRequestsOfEachSubject() {
    Ticket first = admission.admitRequest(REP);
    admission.admitRequest(REP);
    admission.admitRequest(REP);

    assertThatThrownBy(() -> admission.admitRequest(REP)).hasMessageContaining("3 concurrent");
    first.release();
    assertThatCode(() -> admission.admitRequest(REP)).doesNotThrowAnyException();
  }

  @Test
  void limitsStreamsToThreeQuartersOfConnections() {
    Admission limited = new Admission(new ApiLimits(0, 0, 0, 0, 0, 0, 0, 4), () -> nowMillis);
    List<Ticket> streams = List.of(1, 2, 3).stream().map(_ -> limited.admitRequest(REP)).toList();
    streams.forEach(Ticket::beginStream);
    Ticket rejected = limited.admitRequest(OTHER);

    assertThatThrownBy(rejected::beginStream).hasMessageContaining("3 live-update streams");
    rejected.release();
    assertThat(limited.admitRequest(OTHER).acquireUploadPermit()).isCompleted();
    streams.getFirst().release();
    assertThatCode(limited.admitRequest(OTHER)::beginStream).doesNotThrowAnyException();
    assertThatThrownBy(limited.admitRequest(OTHER)::beginStream)
        .hasMessageContaining("3 live-update streams");
  }

  @Test
  void keepsMemoryForSmallRequestsAndReturnsItOnRelease() {
    Ticket large = admission.admitRequest(ADMINISTRATOR);
    large.reserveMemory(14 << 20);
    Ticket rejected = admission.admitRequest(ADMINISTRATOR);

    assertThatThrownBy(() -> rejected.reserveMemory(2 << 20)).hasMessageContaining("16 MB");
    rejected.release();
    assertThatCode(() -> admission.admitRequest(REP).reserveMemory(1 << 20))
        .doesNotThrowAnyException();
    large.release();
    assertThatCode(() -> admission.admitRequest(REP).reserveMemory(13 << 20))
        .doesNotThrowAnyException();
  }

  @Test
  void queuesSyncsInOrderAndRejectsPastTheQueue() {
    List<Ticket> tickets =
        List.of(1, 2, 3, 4).stream().map(_ -> admission.admitRequest(ADMINISTRATOR)).toList();
    List<CompletableFuture<Void>> permits =
        tickets.stream().map(Ticket::acquireUploadPermit).toList();
    assertThat(permits.get(0)).isCompleted();
    assertThat(permits.get(3)).isCompletedExceptionally();

    tickets.get(3).release();
    assertThat(permits.get(1)).isNotDone();
    tickets.get(0).release();
    assertThat(permits.get(1)).isCompleted();
    assertThat(permits.get(2)).isNotDone();
  }

  @Test
  void keepsHalfOfTheMemoryFromDownloads() {
    Ticket download = admission.admitRequest(ADMINISTRATOR);
    download.reserveMemory(8 << 20);
    assertThat(download.acquireDownloadPermit()).isCompleted();
    Ticket upload = admission.admitRequest(REP);
    upload.reserveMemory(1 << 20);

    assertThat(upload.acquireUploadPermit()).isCompleted();
    assertThat(upload.acquireDownloadPermit().exceptionNow())
        .hasMessageContaining("half of the node's 16 MB");

    upload.release();
    download.release();
    Ticket next = admission.admitRequest(REP);
    next.reserveMemory(8 << 20);
    assertThat(next.acquireDownloadPermit()).isCompleted();
  }
}
