package io.nomadtree.server.node;

import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.replication.ReplicatedLog;
import io.nomadtree.server.runtime.SystemEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link WarmUp} beside a node, with the CPU that the node's real work leaves. */
final class WarmUpRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpRunner.class);
  private static final int BUSY_UPLOADS_PER_SECOND = 10;

  private static final int SYNC_COUNT_BEFORE_LISTENING = 300;
  private static final long MAX_SAMPLING_SECONDS_BEFORE_LISTENING = 10;

  /** A longer recovery must show in the status. */
  private static final long MAX_RECOVERY_SECONDS_BEFORE_LISTENING = 20;

  /** After a restart of all nodes, the waiting devices arrive within this time. */
  private static final long LEADER_DELAY_SECONDS = 3;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Node node;
  private final SystemEnvironment environment;
  private final int timeoutSeconds;
  private final WarmUp warmUp;
  private final long startNanos = System.nanoTime();

  WarmUpRunner(
      Node node,
      NodeConfiguration configuration,
      SystemEnvironment environment,
      int timeoutSeconds) {
    this.node = node;
    this.environment = environment;
    this.timeoutSeconds = timeoutSeconds;
    warmUp =
        new WarmUp(
            configuration.dataDirectory().resolve(".warm-up"),
            configuration.tls() != null,
            () -> node.hasSyncBacklog() || isRecovering() || expectsBacklog(),
            () -> getElapsedSeconds() >= timeoutSeconds || isBusy());
  }

  /**
   * Returns when the node should accept requests. A device leaves a closed port at once, whereas
   * the first syncs of a new JVM take about a second. But a node that leads is needed regardless.
   */
  void start() {
    LOGGER.info("Warming up for at most {} s", timeoutSeconds);
    Thread.ofPlatform().daemon().name("warm-up").start(this::runWarmUp);
    while (isRecovering() && canDelayListening(MAX_RECOVERY_SECONDS_BEFORE_LISTENING)) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    long endSeconds = getElapsedSeconds() + MAX_SAMPLING_SECONDS_BEFORE_LISTENING;
    while (warmUp.getSyncCount() < SYNC_COUNT_BEFORE_LISTENING && canDelayListening(endSeconds)) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private boolean canDelayListening(long endSeconds) {
    List<ReplicaStatus> replicas = listReplicas();
    return environment.isWarmingUp()
        && getElapsedSeconds() < endSeconds
        && !replicas.isEmpty()
        && replicas.stream().noneMatch(ReplicaStatus::getServing);
  }

  private void runWarmUp() {
    try {
      warmUp.run().ifPresent(cause -> LOGGER.warn("The warm-up is incomplete: {}", cause));
      LOGGER.info(
          "The warm-up ended after {} s, with {} sample syncs and {} commits",
          getElapsedSeconds(),
          warmUp.getSyncCount(),
          warmUp.getCommitCount());
    } finally {
      environment.setWarmingUp(false);
    }
  }

  /** The scratch nodes' start cannot pause, and would take the cores of the first real syncs. */
  private boolean expectsBacklog() {
    return getElapsedSeconds() < LEADER_DELAY_SECONDS
        && listReplicas().stream()
            .anyMatch(replica -> replica.getServing() || replica.getLeaderNodeId() == 0);
  }

  private boolean isRecovering() {
    return listReplicas().stream()
        .anyMatch(replica -> replica.getWaitingFor().equals(ReplicatedLog.RECOVERY_WAIT));
  }

  /** Real uploads then warm the node up. */
  private boolean isBusy() {
    return listReplicas().stream().mapToInt(ReplicaStatus::getUploadsPerSecond).sum()
        >= BUSY_UPLOADS_PER_SECOND;
  }

  private List<ReplicaStatus> listReplicas() {
    return node.getStatus().getReplicasList();
  }

  private long getElapsedSeconds() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
  }
}
