package io.nomadtree.server.replication;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's executor and clock, on the group's scheduler. MicroRaft accepts only whole seconds
 * for its heartbeats, so its time runs {@link #TIME_SCALE} times faster than real time.
 */
final class RaftTimers implements RaftNodeExecutor, InstantSource {
  static final int TIME_SCALE = 10;
  static final long HEARTBEAT_PERIOD_MILLIS = 100;
  static final long HEARTBEAT_TIMEOUT_MILLIS = 1800;
  static final long ELECTION_TIMEOUT_MILLIS = 300;

  private static final long MIN_PRE_VOTE_TIMEOUT_MILLIS = 20;

  /** Failed elections double the timeout, so that they also succeed with a slow disk. */
  private static final int MAX_ELECTION_BACKOFF_EXPONENT = 4;

  /** MicroRaft counts its back-off in rounds of 250 ms of its own time. */
  private static final int BACKOFF_ROUNDS_PER_TICK = 4;

  private final Environment environment;
  private final Scheduler scheduler;
  private final Runnable onElectionTimeout;
  private final long startMillis;
  private long originMillis;
  private Scheduler.@Nullable Timer electionTimer;
  private @Nullable Runnable heartbeatTask;
  private @Nullable Runnable backoffTask;
  private boolean isClockPaused;
  private long pauseMillis;
  private int electionCount;
  private boolean isStopped;

  RaftTimers(Environment environment, Scheduler scheduler, Runnable onElectionTimeout) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.onElectionTimeout = onElectionTimeout;
    startMillis = environment.getMonotonicMillis();
    // MicroRaft starts as if it had received a heartbeat at time 0.
    originMillis = startMillis - HEARTBEAT_TIMEOUT_MILLIS;
  }

  Clock createClock() {
    return withZone(ZoneOffset.UTC);
  }

  @Override
  public long millis() {
    return ((isClockPaused ? pauseMillis : environment.getMonotonicMillis()) - originMillis)
        * TIME_SCALE;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  /** Advances the clock, so that a follower considers its leader failed. */
  void expireHeartbeatTimeout() {
    originMillis -= HEARTBEAT_TIMEOUT_MILLIS;
  }

  void pauseClock() {
    isClockPaused = true;
    pauseMillis = environment.getMonotonicMillis();
  }

  /** Only {@code elapsedMillis} of the pause count toward MicroRaft's timeouts. */
  void resumeClock(long elapsedMillis) {
    isClockPaused = false;
    originMillis += environment.getMonotonicMillis() - pauseMillis - elapsedMillis;
  }

  /** Runs MicroRaft's periodic tasks. Call it once in each heartbeat period. */
  void runPeriodicTasks() {
    for (int i = 0; i < BACKOFF_ROUNDS_PER_TICK && backoffTask != null; i++) {
      Runnable task = backoffTask;
      backoffTask = null;
      execute(task);
    }
    execute(Objects.requireNonNull(heartbeatTask));
  }

  void resetElectionBackoff() {
    electionCount = 0;
  }

  void stop() {
    isStopped = true;
  }

  /** Runs {@code task} at once, because MicroRaft is only ever called on the scheduler. */
  @Override
  public void execute(Runnable task) {
    if (!isStopped) {
      task.run();
    }
  }

  @Override
  public void submit(Runnable task) {
    scheduler.execute(() -> execute(task));
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long delayMillis = unit.toMillis(delay) / TIME_SCALE;
    switch (task) {
      case HeartbeatTask _ -> heartbeatTask = task;
      case LeaderBackoffResetTask _ -> backoffTask = task;
      case LeaderElectionTimeoutTask _ -> {
        int exponent = Math.min(electionCount++, MAX_ELECTION_BACKOFF_EXPONENT);
        replaceElectionTimer(onElectionTimeout, addJitter(delayMillis << exponent));
      }
      case PreVoteTimeoutTask _ -> {
        // The other replicas of a new group start a moment later, and miss the first requests.
        long ageMillis = environment.getMonotonicMillis() - startMillis;
        replaceElectionTimer(
            task, addJitter(Math.min(delayMillis, MIN_PRE_VOTE_TIMEOUT_MILLIS + ageMillis / 4)));
      }
      default -> scheduleTask(task, addJitter(delayMillis));
    }
  }

  /** MicroRaft never cancels a timer, so that of an earlier election would end the current one. */
  private void replaceElectionTimer(Runnable task, long delayMillis) {
    if (electionTimer != null) {
      electionTimer.cancel();
    }
    electionTimer = scheduleTask(task, delayMillis);
  }

  /** {@code delayMillis} is in real time. */
  Scheduler.Timer scheduleTask(Runnable task, long delayMillis) {
    return scheduler.schedule(() -> execute(task), delayMillis);
  }

  /** Varies the delay by up to a quarter, so that followers rarely campaign at the same time. */
  private long addJitter(long delayMillis) {
    return delayMillis + environment.nextRandomLong() % (delayMillis / 4 + 1);
  }
}
