package io.nomadtree.server.topology;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.server.proto.NodeReport;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replica of the metadata group. Each entry is a whole cluster map, and the leader runs the
 * {@link Controller}.
 */
final class MetadataReplica extends GroupReplica {
  private static final byte[] MAP_KEY = {1};
  private static final long RECENT_MILLIS = Controller.REPORT_TIMEOUT_TICKS * Topology.TICK_MILLIS;

  private record ReceivedReport(NodeReport report, long millis) {}

  private final ClusterMap foundingMap;
  private final Topology topology;
  private final Environment environment;
  private final Map<Integer, ReceivedReport> reportsByNodeId = new TreeMap<>();
  private ClusterMap map;
  private @Nullable Controller controller;

  MetadataReplica(Context context, NodeResources node, Topology topology) {
    super(context);
    foundingMap = node.foundingMap();
    environment = node.environment();
    this.topology = topology;
    map = foundingMap;
  }

  /** Any thread can call it. */
  void addReport(NodeReport report) {
    getContext()
        .scheduler()
        .execute(
            () -> {
              reportsByNodeId.put(
                  report.getNode().getId(),
                  new ReceivedReport(report, environment.getMonotonicMillis()));
              if (controller != null) {
                controller.addReport(report);
              }
            });
  }

  @Override
  public void load(KeyValueStore store) {
    map =
        Objects.requireNonNullElse(Messages.load(ClusterMap.parser(), store, MAP_KEY), foundingMap);
    topology.publish(map, /* isLeader= */ false);
  }

  @Override
  public void apply(ByteString entry, WriteBatch batch) {
    batch.put(MAP_KEY, entry.toByteArray());
    map = Messages.parse(ClusterMap.parser(), entry);
    topology.publish(map, controller != null);
  }

  @Override
  protected void beginTerm(long term) {
    controller =
        new Controller(
            map,
            next -> getLog().append(term, next.toByteString()),
            getContext().scheduler(),
            topology);
    controller.start(
        reportsByNodeId.values().stream()
            .filter(received -> environment.getMonotonicMillis() - received.millis <= RECENT_MILLIS)
            .map(ReceivedReport::report)
            .toList());
  }

  @Override
  protected void endTerm() {
    Objects.requireNonNull(controller).close();
    controller = null;
  }

  @Override
  protected CompletableFuture<ShardResponse> serve(ShardRequest request) {
    return Objects.requireNonNull(controller)
        .change(request.getChangeCluster())
        .thenApply(response -> ShardResponse.newBuilder().setChangeCluster(response).build());
  }
}
