package io.nomadtree.server.storage;

import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.runtime.NodeMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LogStore} that appends each commit to a sequence of files, and keeps the location of
 * each value in the heap. A commit writes and syncs its record, and then the {@link LogEndMarker}.
 *
 * <p>Only the oldest segment is ever removed, once it holds no live value, so a delete need not be
 * kept. If old values hold back too much space, commits copy them forward. A new segment overwrites
 * one of the {@link SpareFiles}.
 *
 * <p>Recovery verifies every record. It drops the last segment's records from the first damaged one
 * on, as after a torn write, and treats any other loss as corruption. If the marker or an intact
 * record follows the damage, it reports the loss and keeps a copy of the segment, which is named
 * after the position of the damage.
 */
final class SegmentedLog implements LogStore {
  private static final String SEGMENT_SUFFIX = ".log";
  private static final String SPARE_SUFFIX = ".spare";
  static final String DAMAGED_SUFFIX = ".damaged";
  private static final int POSITION_DIGITS = 19;
  private static final int HEAP_BYTES_PER_KEY = 128;

  /**
   * A spare file is prepared once this fraction of a segment is written, so not for an idle log.
   */
  private static final int REPLENISH_DIVISOR = 32;

  /** The log can span twice its live bytes and this many segments before values are copied. */
  private static final int SLACK_SEGMENT_COUNT = 4;

  /** So are those of an oldest segment that is emptier than this fraction, as for an idle group. */
  private static final int SPARSE_DIVISOR = 32;

  /** Keys that end in a counter collide in the usual hash code, whose multiplier is only 31. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Key(byte[] bytes) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
      int hash = 0;
      for (byte value : bytes) {
        hash = 257 * hash + Byte.toUnsignedInt(value);
      }
      return hash;
    }
  }

  private record Location(LogSegment segment, long position, int length, int checksum) {}

  private final Path directory;
  private final long segmentBytes;
  private final SpareFiles spareFiles;
  private final LogEndMarker endMarker;
  private final NodeMemory.Charge indexCharge;

  /** Oldest first. The committing thread changes it under {@code this}. */
  private final Deque<LogSegment> segments = new ArrayDeque<>();

  /** In log order. The committing thread changes it under {@code this}. */
  private final SequencedMap<Key, Location> locationsByKey = new LinkedHashMap<>();

  /** Holds the record of the current commit, unless that is larger. */
  private final ByteBuffer encodeBuffer = ByteBuffer.allocateDirect(1 << 20);

  private long liveBytes;
  private boolean hasReplenishedForSegment;

  /**
   * Recovers the log in {@code directory}, which must exist.
   *
   * @param segmentBytes the size from which a segment takes no further commit
   * @param fillExecutor prepares spare files, which blocks
   */
  SegmentedLog(Path directory, long segmentBytes, Executor fillExecutor, NodeMemory memory) {
    indexCharge = memory.new Charge();
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    try {
      spareFiles = new SpareFiles(directory, listFiles(SPARE_SUFFIX), segmentBytes, fillExecutor);
      endMarker = new LogEndMarker(directory);
    } catch (IOException e) {
      throw createFailure(e);
    }
    try {
      recover();
    } catch (IOException | CorruptionException e) {
      close();
      throw e instanceof CorruptionException corruption ? corruption : createFailure(e);
    }
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    Location location = locationsByKey.get(new Key(key));
    return location == null ? null : readValue(location);
  }

  @Override
  public void commit(WriteBatch batch) {
    try {
      LogSegment segment = selectSegment();
      LogSegment firstNeeded =
          locationsByKey.isEmpty() ? segment : locationsByKey.firstEntry().getValue().segment;
      WriteBatch operations = copyOldestValues(2 * LogRecord.computeOperationBytes(batch));
      operations.addAll(batch);
      LogRecord record = LogRecord.encode(operations, firstNeeded.getStartPosition(), encodeBuffer);
      segment.append(record);
      endMarker.writePosition(segment.getEndPosition());
      indexLastRecord(segment, record);
      while (segments.getFirst().getStartPosition() < record.getFirstPosition()) {
        removeFirstSegment();
      }
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Copies the live values to a new file, and deletes all others. */
  @Override
  public void purgeDeleted() {
    try {
      spareFiles.deleteRecycledFiles();
      long firstPosition = addSegment(segments.getLast().getEndPosition()).getStartPosition();
      while (segments.getFirst().getStartPosition() < firstPosition) {
        // A commit removes the segments that the previous ones have emptied.
        commit(copyValuesBefore(firstPosition, segmentBytes / 2));
        spareFiles.deleteRecycledFiles();
      }
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  @Override
  public synchronized boolean hasLostCommits() {
    return Files.exists(getFile(segments.getLast().getEndPosition(), DAMAGED_SUFFIX));
  }

  @Override
  public synchronized void close() {
    spareFiles.close();
    try {
      endMarker.close();
      for (LogSegment segment : segments) {
        segment.close();
      }
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Leaves the last segment when it is full, or when its file would grow and a spare is ready. */
  private LogSegment selectSegment() throws IOException {
    LogSegment last = segments.getLast();
    long usedBytes = last.getEndPosition() - last.getStartPosition();
    if (usedBytes >= segmentBytes
        || (usedBytes > 0 && last.isAtEndOfFile() && !spareFiles.isEmpty())) {
      hasReplenishedForSegment = false;
      return addSegment(last.getEndPosition());
    }
    if (usedBytes > segmentBytes / REPLENISH_DIVISOR && !hasReplenishedForSegment) {
      hasReplenishedForSegment = true;
      spareFiles.replenish();
    }
    return last;
  }

  private void recover() throws IOException {
    long firstNeededPosition = 0;
    for (Path file : listFiles(SEGMENT_SUFFIX)) {
      long startPosition = Long.parseLong(file.getFileName().toString(), 0, POSITION_DIGITS, 10);
      if (!segments.isEmpty() && segments.getLast().getEndPosition() != startPosition) {
        throw createCorruption("lacks the record at", segments.getLast().getEndPosition());
      }
      LogSegment segment = new LogSegment(file, startPosition);
      segments.add(segment);
      for (LogRecord record = segment.recoverNextRecord();
          record != null;
          record = segment.recoverNextRecord()) {
        indexLastRecord(segment, record);
        firstNeededPosition = record.getFirstPosition();
      }
    }
    if (segments.isEmpty()) {
      addSegment(0);
    }
    if (segments.getFirst().getStartPosition() > firstNeededPosition) {
      throw createCorruption("lacks the segment at", firstNeededPosition);
    }
    long endPosition = segments.getLast().getEndPosition();
    if (endMarker.readPosition() > endPosition || hasRecordAfterDamage()) {
      copyLastSegment();
      // Otherwise the next recovery would replace the copy with the truncated segment.
      endMarker.writePosition(endPosition);
    }
    segments.getLast().truncateTail();
    DurableFiles.syncDirectory(directory);
  }

  private boolean hasRecordAfterDamage() throws IOException {
    long[] startPositions = segments.stream().mapToLong(LogSegment::getStartPosition).toArray();
    return segments
        .getLast()
        .hasRecordAfterDamage(position -> Arrays.binarySearch(startPositions, position) >= 0);
  }

  private void copyLastSegment() throws IOException {
    LogSegment last = segments.getLast();
    Path copy = getFile(last.getEndPosition(), DAMAGED_SUFFIX);
    Files.copy(
        getFile(last.getStartPosition(), SEGMENT_SUFFIX),
        copy,
        StandardCopyOption.REPLACE_EXISTING);
    try (FileChannel channel = FileChannel.open(copy, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
    DurableFiles.syncDirectory(directory);
  }

  private synchronized void indexLastRecord(LogSegment segment, LogRecord record) {
    long recordPosition = segment.getEndPosition() - record.getLength();
    record.forEachOperation(
        operation -> {
          Key key = new Key(operation.key());
          Location previous = locationsByKey.remove(key);
          if (previous != null) {
            addLiveBytes(previous.segment, -computeStoredBytes(key, previous));
          }
          ByteBuffer value = operation.value();
          if (value != null) {
            long position = recordPosition + value.position();
            Location location =
                new Location(segment, position, value.remaining(), computeChecksum(value));
            locationsByKey.put(key, location);
            addLiveBytes(segment, computeStoredBytes(key, location));
          }
        });
    indexCharge.setBytes((long) HEAP_BYTES_PER_KEY * locationsByKey.size());
  }

  private void addLiveBytes(LogSegment segment, long byteCount) {
    liveBytes += byteCount;
    segment.liveBytes += byteCount;
  }

  /** Returns puts of about {@code maxBytes} of the values that make the log too long, if any. */
  private WriteBatch copyOldestValues(long maxBytes) {
    long minPosition =
        segments.getLast().getEndPosition() - 2 * liveBytes - SLACK_SEGMENT_COUNT * segmentBytes;
    LogSegment oldest = segments.getFirst();
    if (segments.size() > SLACK_SEGMENT_COUNT && oldest.liveBytes < segmentBytes / SPARSE_DIVISOR) {
      minPosition = Math.max(minPosition, oldest.getEndPosition());
    }
    return copyValuesBefore(minPosition, maxBytes);
  }

  private WriteBatch copyValuesBefore(long minPosition, long maxBytes) {
    WriteBatch copies = new WriteBatch();
    long byteCount = 0;
    for (Map.Entry<Key, Location> entry : locationsByKey.entrySet()) {
      if (entry.getValue().position >= minPosition || byteCount >= maxBytes) {
        break;
      }
      copies.put(entry.getKey().bytes, readValue(entry.getValue()));
      byteCount += computeStoredBytes(entry.getKey(), entry.getValue());
    }
    return copies;
  }

  private byte[] readValue(Location location) {
    try {
      byte[] value = location.segment.read(location.position, location.length);
      if (computeChecksum(ByteBuffer.wrap(value)) != location.checksum) {
        throw createCorruption("has a wrong checksum at", location.position);
      }
      return value;
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  private LogSegment addSegment(long startPosition) throws IOException {
    Path file = getFile(startPosition, SEGMENT_SUFFIX);
    spareFiles.moveFileTo(file);
    LogSegment segment = new LogSegment(file, startPosition);
    synchronized (this) {
      segments.add(segment);
    }
    DurableFiles.syncDirectory(directory);
    return segment;
  }

  /** Syncs the directory each time, because recovery would take a gap for corruption. */
  private void removeFirstSegment() throws IOException {
    LogSegment segment;
    synchronized (this) {
      segment = segments.remove();
    }
    segment.close();
    spareFiles.recycleFile(
        getFile(segment.getStartPosition(), SEGMENT_SUFFIX),
        getFile(segment.getStartPosition(), SPARE_SUFFIX));
    DurableFiles.syncDirectory(directory);
  }

  private Path getFile(long startPosition, String suffix) {
    return directory.resolve(
        String.format(Locale.ROOT, "%0" + POSITION_DIGITS + "d%s", startPosition, suffix));
  }

  private List<Path> listFiles(String suffix) throws IOException {
    String pattern = "[0-8][0-9]{" + (POSITION_DIGITS - 1) + "}\\" + suffix;
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().matches(pattern)).sorted().toList();
    }
  }

  private static long computeStoredBytes(Key key, Location location) {
    return (long) LogRecord.OPERATION_HEADER_BYTES + key.bytes.length + location.length;
  }

  private static int computeChecksum(ByteBuffer value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value.duplicate());
    return (int) checksum.getValue();
  }

  private CorruptionException createCorruption(String defect, long position) {
    return new CorruptionException(
        "The log %s is corrupt: it %s position=%d".formatted(directory, defect, position), null);
  }

  private StorageException createFailure(Exception cause) {
    return new StorageException("The log " + directory + " failed: " + cause, cause);
  }
}
