package io.nomadtree.server.simulation;

import com.google.protobuf.ByteString;
import io.nomadtree.server.objectstore.ObjectNames;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * An object store outside the simulated cluster. A request takes effect after a random delay, also
 * if its process has ended by then, and its reply arrives after another.
 */
public final class MemoryObjectStore {
  private static final class PutCounter {
    final BiPredicate<String, ByteString> filter;
    int runningCount;
    int peakCount;

    PutCounter(BiPredicate<String, ByteString> filter) {
      this.filter = filter;
    }
  }

  private final Simulation simulation;
  private final NavigableMap<String, ByteString> objects = new TreeMap<>();
  private final NavigableMap<String, ByteString> deletedObjects = new TreeMap<>();
  private final List<PutCounter> putCounters = new ArrayList<>();
  private final List<ByteString> unfinishedWrites = new ArrayList<>();
  private boolean isDown;
  private int failurePercent;
  private int maxDelayMillis = 5;

  private final List<String> readNames = new ArrayList<>();

  private boolean hasVersioning;

  public MemoryObjectStore(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Returns a client whose replies reach {@code process} only while it runs. */
  public ObjectStore connect(SimulatedProcess process) {
    return new Client(process::runTask);
  }

  /** Returns a client that belongs to no node. */
  public ObjectStore connect() {
    return new Client(Runnable::run);
  }

  /** Returns the objects by name, which a test can change. */
  public NavigableMap<String, ByteString> getObjects() {
    return objects;
  }

  /** Returns what clients have deleted, by name. */
  public NavigableMap<String, ByteString> getDeletedObjects() {
    return deletedObjects;
  }

  /** Returns the content that killed writers have left, to which a test can add. */
  public List<ByteString> getUnfinishedWrites() {
    return unfinishedWrites;
  }

  /** Tracks the highest number of concurrent puts whose name and content meet {@code filter}. */
  public IntSupplier trackPeakPutCount(BiPredicate<String, ByteString> filter) {
    PutCounter counter = new PutCounter(filter);
    putCounters.add(counter);
    return () -> counter.peakCount;
  }

  /** Returns the name of each get so far. */
  public List<String> getReadNames() {
    return readNames;
  }

  /** While the store is down, each request fails without effect. */
  public void enableVersioning() {
    hasVersioning = true;
  }

  public void setDown(boolean value) {
    isDown = value;
  }

  /** Fails this share of the requests. Half of those take effect nevertheless. */
  public void setFailurePercent(int value) {
    failurePercent = value;
  }

  /** Sets the limit of each of the two delays. One in a hundred can be 50 times as long. */
  public void setMaxDelayMillis(int value) {
    maxDelayMillis = value;
  }

  private final class Client implements ObjectStore {
    private final Executor receiver;

    Client(Executor receiver) {
      this.receiver = receiver;
    }

    @Override
    public CompletableFuture<Void> putObject(String name, ByteString content) {
      ObjectNames.checkName(name);
      return sendPut(name, content, () -> objects.put(name, content)).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> putObjectIfAbsent(String name, ByteString content) {
      ObjectNames.checkName(name);
      return sendPut(name, content, () -> objects.putIfAbsent(name, content) == null);
    }

    @Override
    public CompletableFuture<Optional<ByteString>> getObject(String name) {
      ObjectNames.checkName(name);
      readNames.add(name);
      return sendRequest(() -> Optional.ofNullable(objects.get(name)));
    }

    @Override
    public CompletableFuture<Boolean> hasObject(String name) {
      ObjectNames.checkName(name);
      return sendRequest(() -> objects.containsKey(name));
    }

    @Override
    public CompletableFuture<List<String>> listDirectory(String directory) {
      ObjectNames.checkDirectory(directory);
      return sendRequest(
          () ->
              objects.subMap(directory, directory + Character.MAX_VALUE).keySet().stream()
                  .map(
                      name -> {
                        int index = name.indexOf('/', directory.length());
                        return index < 0 ? name : name.substring(0, index + 1);
                      })
                  .distinct()
                  .toList());
    }

    @Override
    public CompletableFuture<Void> deleteObject(String name) {
      ObjectNames.checkName(name);
      return sendRequest(
              () ->
                  objects.containsKey(name)
                      ? deletedObjects.putIfAbsent(name, objects.remove(name))
                      : null)
          .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> keepsVersions() {
      return CompletableFuture.completedFuture(hasVersioning);
    }

    @Override
    public CompletableFuture<Void> deleteUnfinishedWrites() {
      unfinishedWrites.clear();
      return CompletableFuture.completedFuture(null);
    }

    private <T> CompletableFuture<T> sendPut(String name, ByteString content, Supplier<T> action) {
      List<PutCounter> counters =
          putCounters.stream().filter(counter -> counter.filter.test(name, content)).toList();
      for (PutCounter counter : counters) {
        counter.peakCount = Math.max(counter.peakCount, ++counter.runningCount);
      }
      return sendRequest(action)
          .whenComplete((_, _) -> counters.forEach(counter -> counter.runningCount--));
    }

    private <T> CompletableFuture<T> sendRequest(Supplier<T> action) {
      CompletableFuture<T> reply = new CompletableFuture<>();
      simulation.scheduleMicros(
          () -> {
            Random random = simulation.getRandom();
            boolean isFailure = isDown || random.nextInt(100) < failurePercent;
            T result = isFailure && (isDown || random.nextBoolean()) ? null : action.get();
            Runnable completion =
                isFailure
                    ? () ->
                        reply.completeExceptionally(
                            Futures.createUnavailable("the object store does not answer"))
                    : () -> reply.complete(result);
            simulation.scheduleMicros(() -> receiver.execute(completion), drawDelayMicros());
          },
          drawDelayMicros());
      return reply;
    }

    private long drawDelayMicros() {
      Random random = simulation.getRandom();
      return random.nextLong(1 + 1000L * maxDelayMillis * (random.nextInt(100) == 0 ? 50 : 1));
    }
  }
}
