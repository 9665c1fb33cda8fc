package io.nomadtree.simulator.checker;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The history of one process, in its own file. Thread-safe. Each event reaches the operating system
 * before its method returns, so the file survives {@code kill -9}, but not a power loss.
 */
public final class HistoryFile extends HistoryRecorder implements Closeable {
  /** Of an event that no reading of the reference clock follows. It precedes no other event. */
  private static final long UNBOUNDED_NANOS = Long.MAX_VALUE / 4;

  private final Path file;
  private final OutputStream output;
  private final @Nullable ReferenceClock referenceClock;

  /** With a reference clock: its latest reading, plus 1 for each use since. */
  private final AtomicLong lowerBoundNanos = new AtomicLong(Long.MIN_VALUE);

  /** The lower bound through which the file has an upper bound. */
  private long boundedNanos = Long.MIN_VALUE;

  /** The {@link System#nanoTime} of the machine that all files of a run refer to. */
  public interface ReferenceClock {
    /** Returns a value that the clock had during this call. */
    long readNanos() throws IOException, InterruptedException;
  }

  private HistoryFile(Path file, @Nullable ReferenceClock referenceClock) throws IOException {
    this.file = file;
    // Unlike a FileChannel, a FileOutputStream is not closed by an interrupt of one writer.
    this.output = new FileOutputStream(Files.createFile(file).toFile());
    this.referenceClock = referenceClock;
  }

  /**
   * Creates {@code file} on the machine of the run's reference clock. Events are ordered exactly,
   * by {@link System#nanoTime}, which reads one clock in all processes of a Linux machine.
   */
  public static HistoryFile create(Path file) throws IOException {
    return new HistoryFile(file, null);
  }

  /**
   * Creates {@code file} on another machine, whose own clocks are never read. An event lies between
   * the last reading of {@code referenceClock} that arrived before it, and the first that was
   * requested after it. Call {@link #measureTime} for each reading.
   */
  public static HistoryFile create(Path file, ReferenceClock referenceClock)
      throws IOException, InterruptedException {
    long startNanos = referenceClock.readNanos();
    HistoryFile history = new HistoryFile(file, referenceClock);
    history.lowerBoundNanos.set(startNanos);
    return history;
  }

  /**
   * Reads the reference clock, which gives the earlier events an upper bound, and the later ones a
   * lower bound. One thread at a time may call it.
   */
  public void measureTime() throws IOException, InterruptedException {
    long earlierNanos = lowerBoundNanos.get();
    long referenceNanos = Objects.requireNonNull(referenceClock).readNanos();
    if (earlierNanos > boundedNanos) {
      writeEvent(
          HistoryEvent.newBuilder()
              .setTimeNanos(earlierNanos)
              .setReferenceNanos(referenceNanos)
              .build());
    }
    // Without an event during the reading, the next reading has nothing to bound.
    boundedNanos =
        lowerBoundNanos.getAndAccumulate(referenceNanos, Math::max) == earlierNanos
            ? referenceNanos
            : earlierNanos;
  }

  /** Reads the events of {@code file}. It skips a last event that a killed process truncated. */
  public static void readEvents(Path file, Consumer<HistoryEvent> consumer) throws IOException {
    Queue<HistoryEvent> unbounded = new ArrayDeque<>();
    readStoredEvents(
        file,
        event -> {
          if (event.hasReferenceNanos()) {
            while (!unbounded.isEmpty()
                && unbounded.element().getTimeNanos() <= event.getTimeNanos()) {
              HistoryEvent earlier = unbounded.remove();
              long uncertaintyNanos = event.getReferenceNanos() - earlier.getTimeNanos();
              consumer.accept(earlier.toBuilder().setUncertaintyNanos(uncertaintyNanos).build());
            }
          } else if (event.getUncertaintyNanos() == UNBOUNDED_NANOS) {
            unbounded.add(event);
          } else {
            consumer.accept(event);
          }
        });
    unbounded.forEach(consumer);
  }

  private static void readStoredEvents(Path file, Consumer<HistoryEvent> consumer)
      throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file), 1 << 20)) {
      for (int firstByte = input.read(); firstByte >= 0; firstByte = input.read()) {
        if (firstByte >= 0x80 && input.available() < Integer.BYTES) {
          return;
        }
        int byteCount = CodedInputStream.readRawVarint32(firstByte, input);
        byte[] bytes = input.readNBytes(byteCount);
        if (bytes.length < byteCount) {
          return;
        }
        consumer.accept(HistoryEvent.parseFrom(bytes));
      }
    }
  }

  @Override
  long readTimeNanos() {
    return referenceClock == null ? System.nanoTime() : lowerBoundNanos.incrementAndGet();
  }

  @Override
  void append(HistoryEvent.Builder builder) {
    long uncertaintyNanos = referenceClock == null ? 0 : UNBOUNDED_NANOS;
    writeEvent(builder.setTimeNanos(readTimeNanos()).setUncertaintyNanos(uncertaintyNanos).build());
  }

  private void writeEvent(HistoryEvent event) {
    byte[] bytes = new byte[CodedOutputStream.computeMessageSizeNoTag(event)];
    try {
      CodedOutputStream.newInstance(bytes).writeMessageNoTag(event);
      synchronized (this) {
        output.write(bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write history file " + file, e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
