package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.nomadtree.server.api.Admission.Ticket;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final Principal REP = new Principal("a", false, List.of(), List.of(), List.of());
  private static final Principal OTHER = new Principal("b", false, List.of(), List.of(), List.of());
  private static final Principal ADMINISTRATOR = Principal.createAdministrator("admin");

  private final List<Ticket> disconnectedTickets = new ArrayList<>();
  private long nowMillis;
  private final Admission admission =
      new Admission(
          new ApiLimits(1, 2, 3_600_000, 16, 10, 3, 0, 0),
          NodeMemory.createUnlimited(),
          () -> nowMillis);

  @Test
  void smallBuffersStayWithinTheMemoryOfDownloads() {
    ApiLimits limits = new ApiLimits(0, 0, 0, 0, 0, 0, 0, 0);
    Admission defaultAdmission =
        new Admission(limits, NodeMemory.createUnlimited(), () -> nowMillis);
    int bufferBytes = SyncPermits.MAX_UNCOUNTED_BUFFER_BYTES;
    long totalBytes = 0;
    for (int index = 0; index < limits.maxConcurrentSyncs(); index++) {
      Ticket ticket = defaultAdmission.admitRequest(ADMINISTRATOR);
      totalBytes += ticket.tryReserveBuffer(bufferBytes, bufferBytes) ? bufferBytes : 0;
    }

    assertThat(totalBytes >> 20).isLessThanOrEqualTo(limits.maxRequestMemoryMegabytes() / 2);
  }

  @Test
  void smallHeapLimitsRequestsToTheirShareButAdmitsALargerOneAlone() {
    NodeMemory memory = new NodeMemory(320 << 20, Runnable::run);
    Admission small = new Admission(ApiLimits.createDefault(), memory, () -> nowMillis);
    Ticket large = small.admitRequest(ADMINISTRATOR);
    Ticket second = small.admitRequest(ADMINISTRATOR);
    Ticket usual = small.admitRequest(REP);

    large.reserveMemory(100 << 20);
    assertThatThrownBy(() -> second.reserveMemory(10 << 20)).hasMessageContaining("of 64 MB");
    second.release();
    usual.reserveMemory(1 << 20);

    assertThat(memory.getChargedBytes()).isEqualTo(101 << 20);
    large.release();
    usual.release();
    assertThat(memory.getChargedBytes()).isZero();
  }

  @Test
  void rejectsARequestThatWouldExhaustTheHeapAlone() {
    NodeMemory memory = new NodeMemory(256 << 20, Runnable::run);
    Ticket ticket =
        new Admission(ApiLimits.createDefault(), memory, () -> nowMillis).admitRequest(REP);

    assertThatThrownBy(() -> ticket.reserveMemory(150 << 20))
        .hasMessage("the request needs a heap of at least 301 MB, and the node has 256 MB");
    assertThat(memory.getChargedBytes()).isZero();
  }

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
    assertThatCode(sync::beginDownload).doesNotThrowAnyException();
  }

  @Test
  void readersOfAttachmentsHaveAShareForEachSubject() {
    Admission large =
        new Admission(ApiLimits.createDefault(), NodeMemory.createUnlimited(), () -> nowMillis);

    List<Ticket> first = fillAttachmentBuffers(large, "first");
    assertThat(first).hasSize(16);
    for (int index = 0; index < 4; index++) {
      assertThat(fillAttachmentBuffers(large, "rep-" + index)).hasSize(4);
    }
    assertThat(disconnectedTickets).isEmpty();

    large.admitRequest(ADMINISTRATOR).reserveReplyMemory(Long.MAX_VALUE);
    assertThat(large.admitRequest(REP).tryReserveBuffer(32 << 20, 0)).isTrue();
    first.forEach(Ticket::release);
    assertThat(fillAttachmentBuffers(large, "last")).hasSize(4);
  }

  @Test
  void slowReadersOfFiveSubjectsYieldUntilEachSubjectHasOneAttachmentBuffer() {
    Admission large =
        new Admission(ApiLimits.createDefault(), NodeMemory.createUnlimited(), () -> nowMillis);
    List<List<Ticket>> ticketsBySubject =
        IntStream.range(0, 5)
            .mapToObj(index -> fillAttachmentBuffers(large, "slow-" + index))
            .toList();

    assertThat(fillAttachmentBuffers(large, "sixth")).hasSize(4);
    assertThat(disconnectedTickets)
        .isEqualTo(ticketsBySubject.getFirst().subList(12, 16).reversed());
    for (int index = 6; index < 32; index++) {
      assertThat(fillAttachmentBuffers(large, "rep-" + index)).isNotEmpty();
    }

    assertThat(fillAttachmentBuffers(large, "last")).isEmpty();
    assertThat(ticketsBySubject)
        .map(List::getFirst)
        .doesNotContainAnyElementsOf(disconnectedTickets);
  }

  @Test
  void evictsAStalledReaderOfAnAttachmentForAnotherSubject() {
    Ticket stalled = admission.admitRequest(REP);
    AtomicBoolean isAborted = new AtomicBoolean();
    stalled.allowEviction(
        new ReplyBuffers.Reader() {
          @Override
          public long getStalledMillis() {
            return nowMillis;
          }

          @Override
          public void abortConnection() {
            isAborted.set(true);
          }
        },
        1);
    stalled.beginAttachmentDownload(() -> {});
    assertThat(stalled.tryReserveBuffer(4 << 20, 0)).isTrue();
    Ticket other = admission.admitRequest(OTHER);
    other.beginAttachmentDownload(() -> {});
    assertThat(other.tryReserveBuffer(1 << 20, 0)).isFalse();

    nowMillis += 5000;

    assertThat(other.tryReserveBuffer(1 << 20, 0)).isTrue();
    assertThat(isAborted).isTrue();
  }

  /** Returns the tickets that got a buffer of 4 MiB. */
  private List<Ticket> fillAttachmentBuffers(Admission admission, String subject) {
    List<Ticket> tickets = new ArrayList<>();
    while (true) {
      Ticket ticket =
          admission.admitRequest(new Principal(subject, false, List.of(), List.of(), List.of()));
      ticket.beginAttachmentDownload(
          () -> {
            disconnectedTickets.add(ticket);
            ticket.release();
          });
      if (!ticket.tryReserveBuffer(4 << 20, 0)) {
        ticket.release();
        return tickets;
      }
      tickets.add(ticket);
    }
  }

  @Test
  void attachmentsLeaveTheMemoryAndThePermitsToSyncs() {
    Ticket first = admission.admitRequest(ADMINISTRATOR);
    first.beginAttachmentUpload(1 << 20, () -> {});
    Ticket rejected = admission.admitRequest(REP);
    assertThatThrownBy(() -> rejected.beginAttachmentUpload(1 << 20, () -> {}))
        .hasMessageContaining("other attachments");
    rejected.release();
    first.release();
    admission.admitRequest(REP).beginAttachmentUpload(1000, () -> {});

    admission.getWorkQueue().requestPermit(SyncClass.PAGE);

    assertThatThrownBy(() -> admission.admitRequest(REP).beginAttachmentUpload(1000, () -> {}))
        .hasMessageContaining("syncs are waiting");
  }

  @Test
  void slowAttachmentUploadsCountHalfAndThenYieldNewestFirst() {
    Admission large =
        new Admission(ApiLimits.createDefault(), NodeMemory.createUnlimited(), () -> nowMillis);
    List<Ticket> uploads = new ArrayList<>();
    for (int index = 0; index < 17; index++) {
      assertThat(disconnectedTickets).isEmpty();
      Ticket upload = large.admitRequest(createRep("rep-" + index));
      upload.beginAttachmentUpload(4 << 20, () -> disconnectedTickets.add(upload));
      uploads.add(upload);
      nowMillis += 5000;
    }

    assertThat(disconnectedTickets).containsExactly(uploads.get(15));
  }

  @Test
  void slowReadersOfRepliesYieldAllButAThird() {
    List<Ticket> readers = new ArrayList<>();
    for (Principal principal : List.of(REP, REP, REP, OTHER, createRep("c"), createRep("d"))) {
      Ticket reader = admission.admitRequest(principal);
      reader.reserveReplyMemory(1 << 20);
      reader.beginReplyTransfer(() -> disconnectedTickets.add(reader));
      readers.add(reader);
    }
    Ticket office = admission.admitRequest(ADMINISTRATOR);
    assertThatThrownBy(() -> office.reserveReplyMemory(1000)).hasMessageContaining("replies hold");

    nowMillis += 5000;
    office.reserveReplyMemory(Long.MAX_VALUE);

    assertThat(disconnectedTickets)
        .containsExactly(readers.get(2), readers.get(1), readers.get(5), readers.get(4));
    assertThatThrownBy(() -> admission.admitRequest(ADMINISTRATOR).reserveReplyMemory(1000))
        .hasMessageContaining("replies hold");
  }

  @Test
  void serializedReplyHoldsOnlyItsText() {
    NodeMemory memory = NodeMemory.createUnlimited();
    Admission large = new Admission(ApiLimits.createDefault(), memory, () -> nowMillis);
    Ticket reader = large.admitRequest(REP);
    reader.reserveReplyMemory(100 << 20);
    assertThat(reader.setReplyBacklog(51 << 20)).isFalse();
    assertThat(reader.setReplyBacklog(5 << 20)).isTrue();

    reader.shrinkReply(5 << 20);

    assertThat(memory.getChargedBytes()).isEqualTo(5 << 20);
    Ticket office = large.admitRequest(ADMINISTRATOR);
    office.reserveReplyMemory(Long.MAX_VALUE);
    office.release();
    reader.release();
    assertThat(memory.getChargedBytes()).isZero();
  }

  private static Principal createRep(String subject) {
    return new Principal(subject, false, List.of(), List.of(), List.of());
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
  void runsTheExpensiveRequestsOfOneSubjectFourAtATimeOnAQuietNode() {
    Admission defaults =
        new Admission(ApiLimits.createDefault(), NodeMemory.createUnlimited(), () -> nowMillis);
    List<Ticket> flood = IntStream.range(0, 48).mapToObj(_ -> defaults.admitRequest(REP)).toList();
    assertThat(countStarted(flood)).isEqualTo(4);

    for (int index = 0; index < 47; index++) {
      flood.get(index).reserveMemory(100 << 20);
      flood.get(index).release();
      assertThat(countStarted(flood)).isEqualTo(Math.min(48, index + 5));
      assertThat(defaults.admitRequest(ADMINISTRATOR).getStart()).isDone();
    }
    assertThat(defaults.admitRequest(OTHER).getStart()).isDone();
  }

  @Test
  void pacesConcurrentUploadsWhileDevicesSyncButNoSequentialOnes() {
    Admission defaults = createAdmissionWithDevices();
    List<Ticket> flood = IntStream.range(0, 48).mapToObj(_ -> defaults.admitRequest(REP)).toList();

    for (int endedCount = 0; nowMillis < 10_000; nowMillis += 250) {
      Ticket sequential = defaults.admitRequest(OTHER);
      assertThat(sequential.getStart()).isDone();
      sequential.countOperations(100_000);
      sequential.release();
      defaults.applyTimeouts();
      for (; endedCount < countStarted(flood); endedCount++) {
        flood.get(endedCount).countOperations(4096);
        flood.get(endedCount).release();
      }
    }

    // Each takes half a second of the budget.
    assertThat(countStarted(flood)).isBetween(20L, 24L);
  }

  @Test
  void runsTheCheapRequestsOfOneSubjectConcurrently() {
    Admission defaults =
        new Admission(ApiLimits.createDefault(), NodeMemory.createUnlimited(), () -> nowMillis);
    List<Ticket> burst = IntStream.range(0, 48).mapToObj(_ -> defaults.admitRequest(REP)).toList();

    for (Ticket ticket : burst.subList(0, 5)) {
      ticket.reserveMemory(10_000);
      ticket.release();
    }

    assertThat(countStarted(burst)).isGreaterThan(16);
  }

  @Test
  void startsARequestBesideALongPollOnceTheDebtIsRepaid() {
    Admission defaults = createAdmissionWithDevices();
    Ticket expensive = defaults.admitRequest(REP);
    expensive.reserveMemory(400 << 20);
    expensive.release();
    assertThat(defaults.admitRequest(REP).getStart()).isDone();
    Ticket waiting = defaults.admitRequest(REP);
    assertThat(waiting.getStart()).isNotDone();

    nowMillis += 2250;
    defaults.applyTimeouts();

    assertThat(waiting.getStart()).isDone();
  }

  private Admission createAdmissionWithDevices() {
    Admission defaults =
        new Admission(ApiLimits.createDefault(), NodeMemory.createUnlimited(), () -> nowMillis);
    for (int i = 0; i < 10; i++) {
      defaults
          .admitRequest(new Principal("device-" + i, false, List.of(), List.of(), List.of()))
          .release();
    }
    return defaults;
  }

  private static long countStarted(List<Ticket> tickets) {
    return tickets.stream().filter(ticket -> ticket.getStart().isDone()).count();
  }

  @Test
  void limitsStreamsToThreeQuartersOfConnections() {
    Admission limited =
        new Admission(
            new ApiLimits(0, 0, 0, 0, 0, 0, 0, 4), NodeMemory.createUnlimited(), () -> nowMillis);
    List<Ticket> streams = List.of(1, 2, 3).stream().map(_ -> limited.admitRequest(REP)).toList();
    streams.forEach(Ticket::beginStream);
    Ticket rejected = limited.admitRequest(OTHER);

    assertThatThrownBy(rejected::beginStream).hasMessageContaining("3 live-update streams");
    rejected.release();
    assertThatCode(limited::checkSyncCapacity).doesNotThrowAnyException();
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
  void rejectsSyncsPastTheQueueWithSpacedTimesToReturn() {
    for (int i = 0; i < 3; i++) {
      admission.checkSyncCapacity();
      admission.getWorkQueue().requestPermit(SyncClass.PAGE);
    }

    List<Integer> delays =
        IntStream.range(0, 500)
            .mapToObj(
                _ ->
                    catchThrowableOfType(QueueFullException.class, admission::checkSyncCapacity)
                        .getRetryAfterSeconds())
            .toList();

    assertThat(delays).isSorted().startsWith(1).endsWith(5);
  }

  @Test
  void limitsQueuedBodiesToThreeEighthsOfTheMemory() {
    Ticket queued = admission.admitRequest(ADMINISTRATOR);
    queued.reserveMemory(13 << 20);
    queued.enterQueue(6 << 20);
    Ticket rejected = admission.admitRequest(ADMINISTRATOR);
    rejected.reserveMemory(7 << 20);

    assertThatThrownBy(() -> rejected.enterQueue(1)).hasMessageContaining("queue is full");
    rejected.release();
    queued.leaveQueue();
    assertThatCode(() -> admission.admitRequest(REP).enterQueue(1)).doesNotThrowAnyException();
  }

  @Test
  void admitsADownloadAboveHalfOfTheMemoryBesideUsualOnes() {
    Ticket large = admission.admitRequest(ADMINISTRATOR);
    large.reserveMemory(10 << 20);
    Ticket usual = admission.admitRequest(REP);
    usual.reserveMemory(1 << 20);

    assertThatCode(large::beginDownload).doesNotThrowAnyException();
    assertThatCode(usual::beginDownload).doesNotThrowAnyException();
  }

  @Test
  void keepsHalfOfTheMemoryFromDownloads() {
    Ticket download = admission.admitRequest(ADMINISTRATOR);
    download.reserveMemory(8 << 20);
    download.beginDownload();
    Ticket upload = admission.admitRequest(REP);
    upload.reserveMemory(1 << 20);

    assertThatThrownBy(upload::beginDownload).hasMessageContaining("half of the node's 16 MB");

    upload.release();
    download.release();
    Ticket next = admission.admitRequest(REP);
    next.reserveMemory(8 << 20);
    assertThatCode(next::beginDownload).doesNotThrowAnyException();
  }
}
