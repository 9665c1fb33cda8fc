package io.nomadtree.server.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.Label;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/**
 * The wall-clock time of one stage of a request, for the JDK Flight Recorder. It is off unless a
 * recording enables {@code nomadtree.Stage}, as bench/scale does: a sync has about 90 stages. See
 * journal/where-the-time-goes.md.
 */
@Name("nomadtree.Stage")
@Label("Stage of a request")
@Enabled(false)
@StackTrace(false)
public final class StageEvent extends Event {
  /** Stands for all stages while no recording has them, and is never committed. */
  private static final StageEvent DISABLED = new StageEvent("", "", 0);

  final String stage;

  /** The subject of the sync, or the kind of a call, or empty. */
  final String detail;

  /** 0 if the stage concerns no single shard. */
  final int shardId;

  private StageEvent(String stage, String detail, int shardId) {
    this.stage = stage;
    this.detail = detail;
    this.shardId = shardId;
  }

  /** Starts a stage of the sync of {@code subject}. */
  public static StageEvent start(String stage, String subject) {
    return start(stage, subject, 0);
  }

  /** Starts a stage of a shard's work, which serves any subject. */
  public static StageEvent start(String stage, int shardId) {
    return start(stage, "", shardId);
  }

  /** Starts a stage of a call to a shard. */
  public static StageEvent start(String stage, Enum<?> kind, int shardId) {
    return start(stage, kind.name(), shardId);
  }

  private static StageEvent start(String stage, String detail, int shardId) {
    if (!DISABLED.isEnabled()) {
      return DISABLED;
    }
    StageEvent event = new StageEvent(stage, detail, shardId);
    event.begin();
    return event;
  }

  /** Runs {@code task} as a stage of a shard's work. */
  public static <T> T measure(String stage, int shardId, Supplier<T> task) {
    StageEvent event = start(stage, shardId);
    try {
      return task.get();
    } finally {
      event.finish();
    }
  }

  public void finish() {
    if (this != DISABLED) {
      commit();
    }
  }

  /** Returns a future with the outcome of {@code result}, whose dependents run after the stage. */
  public <T> CompletableFuture<T> finishWith(CompletableFuture<T> result) {
    if (this == DISABLED) {
      return result;
    }
    // Unlike the future of whenComplete, it does not wrap an error.
    CompletableFuture<T> finished = new CompletableFuture<>();
    var _ =
        result.whenComplete(
            (value, error) -> {
              commit();
              if (error == null) {
                finished.complete(value);
              } else {
                finished.completeExceptionally(error);
              }
            });
    return finished;
  }
}
