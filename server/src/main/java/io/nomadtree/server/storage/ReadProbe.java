package io.nomadtree.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one block each second, past the page cache, so that a follower also knows the latency of
 * its disk's reads. Linux unlinks the file as it is opened. Thread-safe.
 */
final class ReadProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadProbe.class);
  private static final int BLOCK_BYTES = 4096;
  private static final long INTERVAL_MILLIS = 1000;
  private static final int SAMPLE_COUNT = 5;

  private @Nullable FileChannel channel;
  private volatile int latencyMillis;

  ReadProbe(Path directory) {
    Path file = directory.resolve("read-probe");
    try {
      // The compiler's warning about this class cannot be suppressed.
      OpenOption direct =
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      FileChannel opened = FileChannel.open(file, CREATE, READ, WRITE, DELETE_ON_CLOSE, direct);
      channel = opened;
      Thread.ofPlatform().daemon().name("read-probe").start(() -> measureReads(opened));
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
      var _ = file.toFile().delete();
      reportFailure(e);
    }
  }

  /**
   * Returns the minimum of the last five reads, so that a stall does not count, or 0 if unknown.
   */
  int getLatencyMillis() {
    return latencyMillis;
  }

  void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void measureReads(FileChannel opened) {
    ByteBuffer block = ByteBuffer.allocateDirect(2 * BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES);
    // A file system can store a block of zeros as a hole.
    byte[] content = new byte[BLOCK_BYTES];
    ThreadLocalRandom.current().nextBytes(content);
    int[] samplesMillis = new int[SAMPLE_COUNT];
    try {
      opened.write(block.put(0, content), 0);
      for (int index = 0; ; index = (index + 1) % SAMPLE_COUNT) {
        Thread.sleep(INTERVAL_MILLIS);
        long startNanos = System.nanoTime();
        opened.read(block.clear(), 0);
        samplesMillis[index] = (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        latencyMillis = Arrays.stream(samplesMillis).min().orElseThrow();
      }
    } catch (ClosedChannelException | InterruptedException _) {
      latencyMillis = 0;
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  private void reportFailure(Exception cause) {
    latencyMillis = 0;
    LOGGER.info("The latency of disk reads is not measured: {}", cause.toString());
  }
}
