package io.nomadtree.server.metrics;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.archive.ArchiveGate;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.download.PageCache;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.FileStorageEngine;
import io.nomadtree.server.time.ClusterTime;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** All Prometheus metrics of one node, as docs/operations/operations.md lists them. Thread-safe. */
public final class NodeMetrics {
  /** A token with this subject can read the metrics, and needs no grant. */
  public static final String SUBJECT = "metrics";

  public static final String MEDIA_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final ApiMetrics api = new ApiMetrics(registry);

  public ApiMetrics getApi() {
    return api;
  }

  /** Adds the metrics of the node's replicas, clock, disk and JVM. */
  public void addProcess(
      Supplier<List<ReplicaStatus>> replicas,
      IntSupplier groupCount,
      ClusterTime time,
      Path dataDirectory) {
    registry.register(new ReplicaMetrics(replicas, groupCount, time));
    addClock(time);
    File directory = dataDirectory.toFile();
    addGauge(
        "nomadtree_disk_available_bytes",
        "The usable space on the file system of the data directory.",
        directory::getUsableSpace);
    addGauge(
        "nomadtree_disk_size_bytes",
        "The size of the file system of the data directory.",
        directory::getTotalSpace);
    addGauge(
        "nomadtree_quarantined_stores",
        "The stores in the quarantine of the data directory.",
        () -> FileStorageEngine.countQuarantinedStores(dataDirectory));
    JvmMetrics.builder().register(registry);
  }

  /** Adds the gauges of faults that the cluster compensates for, but an operator has to repair. */
  public void addDegradation(IntSupplier logLatencyMillis, LongSupplier relayedPeerCount) {
    addGauge(
        "nomadtree_log_latency_seconds",
        "How long recent writes to the Raft log took to become durable.",
        () -> Unit.millisToSeconds(logLatencyMillis.getAsInt()));
    addGauge(
        "nomadtree_relayed_peers",
        "The peers that this node reaches only through another node.",
        () -> (double) relayedPeerCount.getAsLong());
  }

  private void addClock(ClusterTime time) {
    addGauge(
        "nomadtree_clock_error_seconds",
        "How far the wall clock of this node is ahead of the time of the cluster.",
        () -> Unit.millisToSeconds(time.getClockErrorMillis()));
    addGauge(
        "nomadtree_clock_confirmed",
        "1 if a majority of the clocks has confirmed the time, and none contradicts it.",
        () -> time.findConfirmedMillis().isPresent() ? 1 : 0);
    addGauge(
        "nomadtree_clock_timestamp_lead_seconds",
        "How far the highest timestamp is ahead of the time of the cluster.",
        () -> Unit.millisToSeconds(time.getLeadMillis()));
    addGauge(
        "nomadtree_clock_corrections",
        "How often the dates of timestamps have been corrected.",
        () -> (double) time.getTimeline().getVersion());
  }

  public void addArchive(ArchiveGate gate) {
    addGauge(
        "nomadtree_archive_configured",
        "1 if this node has an archive.",
        () -> gate.hasArchive() ? 1 : 0);
    CounterWithCallback.builder()
        .name("nomadtree_unarchived_replies_total")
        .help("Replies that were sent or failed because the archive had not caught up.")
        .callback(callback -> callback.call((double) gate.getUnarchivedReplyCount()))
        .register(registry);
  }

  /**
   * Adds the counts of the traffic within the cluster.
   *
   * @param calls by shard ID and kind
   */
  public void addTraffic(
      Supplier<Map<Integer, Map<String, Long>>> calls,
      ToLongFunction<Transport.Channel> getMessageCount) {
    CounterWithCallback.builder()
        .name("nomadtree_calls_total")
        .help("Calls that this node has served as the leader of a shard, its own included.")
        .labelNames("shard", "kind")
        .callback(
            callback -> {
              for (Map.Entry<Integer, Map<String, Long>> shard : calls.get().entrySet()) {
                shard
                    .getValue()
                    .forEach(
                        (kind, count) ->
                            callback.call((double) count, shard.getKey().toString(), kind));
              }
            })
        .register(registry);
    CounterWithCallback.builder()
        .name("nomadtree_peer_messages_total")
        .help("Messages that this node has sent to other nodes.")
        .labelNames("channel")
        .callback(
            callback -> {
              for (Transport.Channel channel : Transport.Channel.values()) {
                callback.call(
                    (double) getMessageCount.applyAsLong(channel),
                    channel.name().toLowerCase(Locale.ROOT));
              }
            })
        .register(registry);
  }

  /** Adds the counts of what happens to the download pages that devices share. */
  public void addPageCache(PageCache pages) {
    CounterWithCallback.builder()
        .name("nomadtree_shared_pages_total")
        .help("Events of the download pages that many devices need.")
        .labelNames("event")
        .callback(
            callback -> {
              for (PageCache.Event event : PageCache.Event.values()) {
                callback.call(
                    (double) pages.getEventCount(event), event.name().toLowerCase(Locale.ROOT));
              }
            })
        .register(registry);
  }

  /** As {@link #addGauge}, for a value that only grows. */
  public void addCounter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }

  /** Exports {@code value}, which each scrape reads on any thread. */
  public void addGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }

  /** Returns the current values as {@link #MEDIA_TYPE}, if {@code principal} may read them. */
  public ByteString scrape(Principal principal) {
    if (!principal.isAdministrator() && !principal.subject().equals(SUBJECT)) {
      throw new NomadtreeException(
          ErrorCode.NOT_AUTHORIZED,
          "the metrics need the administrator role or the subject \"" + SUBJECT + "\"");
    }
    ByteString.Output output = ByteString.newOutput();
    try {
      PrometheusTextFormatWriter.create().write(output, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteString();
  }
}
