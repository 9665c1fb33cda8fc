package io.nomadtree.server.node;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.QueryRequest;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.api.ApiServer;
import io.nomadtree.server.api.CorsPolicy;
import io.nomadtree.server.api.Endpoint;
import io.nomadtree.server.api.Routes;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.auth.EndedTokens;
import io.nomadtree.server.auth.TokenEndingReplicator;
import io.nomadtree.server.auth.TokenVerifier;
import io.nomadtree.server.inspection.TokenEndingSource;
import io.nomadtree.server.live.WatchService;
import io.nomadtree.server.network.CertificateMonitor;
import io.nomadtree.server.network.TcpTransport;
import io.nomadtree.server.network.TlsFiles;
import io.nomadtree.server.objectstore.MountGuard;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.office.AttachmentRoutes;
import io.nomadtree.server.office.BackOffice;
import io.nomadtree.server.office.OfficeRuntime;
import io.nomadtree.server.recovery.SalvageService;
import io.nomadtree.server.relay.RelayTransport;
import io.nomadtree.server.replication.RaftReplication;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.SystemEnvironment;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.storage.FileStorageEngine;
import io.nomadtree.server.storage.SyncMarker;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.server.topology.ClusterVersions;
import io.nomadtree.server.topology.NodeResources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running node: it creates the components and connects them. Closing it shortens the pause that
 * clients see, but no durability depends on it.
 */
final class Node implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);
  private static final long HANDOVER_TIMEOUT_SECONDS = 5;

  private final NodeConfiguration configuration;

  /** Run from the last added to the first. */
  private final Deque<AutoCloseable> shutdownSteps = new ArrayDeque<>();

  private volatile Supplier<StatusResponse> statusSource = StatusResponse::getDefaultInstance;

  private volatile IntSupplier syncCountSource = () -> 0;

  private Node(NodeConfiguration configuration) {
    this.configuration = configuration;
  }

  static Node start(
      NodeConfiguration configuration,
      SystemEnvironment environment,
      Supplier<SyncMarker> openMarker,
      boolean foundsCluster)
      throws IOException {
    return start(configuration, environment, openMarker, foundsCluster, _ -> {});
  }

  /**
   * Returns when the node accepts requests. Its replicas can still be recovering. The node closes
   * {@code environment}.
   *
   * @param beforeListening runs once the replicas have started, and can delay the first request
   */
  static Node start(
      NodeConfiguration configuration,
      SystemEnvironment environment,
      Supplier<SyncMarker> openMarker,
      boolean foundsCluster,
      Consumer<Node> beforeListening)
      throws IOException {
    Node node = new Node(configuration);
    try {
      node.startComponents(environment, openMarker, foundsCluster, beforeListening);
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      environment.close();
      throw e;
    }
  }

  StatusResponse getStatus() {
    return statusSource.get();
  }

  /** With more than two syncs in progress for each core, some are waiting for one. */
  boolean hasSyncBacklog() {
    return syncCountSource.getAsInt() > 2 * Runtime.getRuntime().availableProcessors();
  }

  /** Finishes the requests in progress, hands over the leaderships, and closes the storage. */
  @Override
  public synchronized void close() {
    while (!shutdownSteps.isEmpty()) {
      try {
        shutdownSteps.removeLast().close();
      } catch (Exception e) {
        LOGGER.warn("A shutdown step failed", e);
      }
    }
  }

  private void startComponents(
      SystemEnvironment environment,
      Supplier<SyncMarker> openMarker,
      boolean foundsCluster,
      Consumer<Node> beforeListening)
      throws IOException {
    int nodeId = configuration.nodeId();
    ClusterLayout layout = configuration.cluster();
    ClusterLayout.Member member = configuration.resolveMember();
    NodeTuning tuning = configuration.resolveTuning();
    InetAddress listenAddress = configuration.resolveListenAddress();
    ClusterKey key = ClusterKey.read(configuration.clusterKeyFile());
    TlsFiles tls = configuration.tls();
    CertificateMonitor certificates =
        tls == null ? null : new CertificateMonitor(tls, InstantSource.system());

    closeAtShutdown(
        DataDirectory.open(configuration.dataDirectory(), layout, nodeId, LOCK_TIMEOUT));
    NodeMemory memory =
        new NodeMemory(Runtime.getRuntime().maxMemory(), environment.createScheduler("memory"));
    FileStorageEngine storage =
        closeAtShutdown(
            new FileStorageEngine(
                configuration.dataDirectory(),
                tuning.computeStorageMemoryBytes(),
                ShardKeys::isIdKey,
                memory));
    shutdownSteps.add(environment);
    ArchiveLocations archiveLocations =
        closeAtShutdown(
            new ArchiveLocations(
                configuration.dataDirectory(),
                nodeId,
                configuration.archive() == null
                    ? null
                    : configuration.archive().getStoreLocation()));
    ArchiveSettings archive = openArchive(environment, archiveLocations.getMountGuard());
    TcpTransport connections =
        closeAtShutdown(
            new TcpTransport(
                nodeId,
                layout.listPeerAddresses(),
                key.deriveKey("peers of " + layout.formatIdentity()),
                tls,
                environment,
                memory));
    connections.listen(new InetSocketAddress(listenAddress, member.peerPort()));
    RelayTransport transport = RelayTransport.start(nodeId, environment, connections);

    RaftReplication replication =
        new RaftReplication(
            nodeId,
            environment,
            transport,
            storage,
            openMarker.get(),
            tuning.createReplicationOptions(),
            memory);
    NodeCore service =
        new NodeCore(
            new NodeResources(
                member.toNode().toBuilder()
                    .setMaxClusterVersion(ClusterVersions.MAX_VERSION)
                    .build(),
                layout.createFoundingMap(),
                foundsCluster,
                environment,
                memory,
                transport,
                storage,
                replication,
                map -> addPeers(connections, map)),
            key.deriveKey("service").toByteArray(),
            tuning
                .createSettings()
                .withRestoreTarget(configuration.awaitsRestore())
                .withArchive(archive));
    shutdownSteps.add(
        () ->
            service
                .getTopology()
                .stop()
                .thenCompose(_ -> replication.stop())
                .get(HANDOVER_TIMEOUT_SECONDS, TimeUnit.SECONDS));

    statusSource = service::describeNode;
    WatchService watches =
        new WatchService(
            service.getReadServices().router(), service.getNotices(), environment, memory);
    ClusterMonitor monitor = new ClusterMonitor(service, environment, transport);
    SalvageService salvage =
        new SalvageService(nodeId, replication, service.getTopology(), environment.getBulkPool());
    AttachmentRoutes attachments =
        new AttachmentRoutes(
            service,
            service.getReadServices(),
            openAttachmentStore(archiveLocations.getMountGuard()));
    ApiServer api =
        closeAtShutdown(
            new ApiServer(
                service,
                new Routes(
                    Stream.of(
                            new OperatorEndpoints(service).listEndpoints(),
                            List.<Endpoint<?>>of(
                                new Endpoint<>(
                                    "/v1/query",
                                    QueryRequest.getDefaultInstance(),
                                    service::queryIndex)),
                            new RepairEndpoints(salvage, key).listEndpoints(),
                            new ClusterEndpoints(service.getTopology()).listEndpoints(),
                            attachments.listEndpoints(),
                            monitor.listEndpoints())
                        .flatMap(List::stream)
                        .toList(),
                    new BackOffice(
                            OfficeRuntime.createSystem(this::hasSyncBacklog),
                            service,
                            service.getReadServices(),
                            service.getNotices(),
                            service.getArchiveGate())
                        .listEndpoints(),
                    attachments.listByteEndpoints(),
                    watches::watch,
                    address ->
                        createFailureCheck(service.getTopology().getMap(), replication, address),
                    new CorsPolicy(configuration.allowedOrigins())),
                new TokenVerifier(
                    key,
                    configuration.oidc(),
                    () -> Instant.ofEpochMilli(service.getTime().estimateUnixMillis()),
                    startEndedTokens(service, environment, transport),
                    memory),
                Objects.requireNonNullElseGet(configuration.limits(), ApiLimits::createDefault),
                memory));
    api.getMetrics()
        .addProcess(
            service.getTopology()::describeReplicas,
            () -> service.getTopology().getMap().getShardsCount(),
            service.getTime(),
            configuration.dataDirectory());
    api.getMetrics()
        .addCounter(
            "nomadtree_storage_block_reads",
            "Blocks that the stores have read from their files, also through the page cache.",
            storage::countBlockReads);
    api.getMetrics().addDegradation(replication::getLogLatencyMillis, transport::countRelayedPeers);
    api.getMetrics().addArchive(service.getArchiveGate());
    api.getMetrics().addPageCache(service.getReadServices().pages());
    api.getMetrics().addTraffic(service.getTopology()::countCalls, connections::getMessageCount);
    monitor.start(api.getMetrics().getApi());
    syncCountSource = api::countSyncs;
    beforeListening.accept(this);
    api.listen(new InetSocketAddress(listenAddress, member.apiPort()), tls);
    shutdownSteps.add(() -> api.drainRequests(DRAIN_TIMEOUT));
    shutdownSteps.add(watches::close);
    // A configuration that does not mention the archive does not end it.
    if (configuration.archive() != null) {
      archiveLocations.start(service.getCurrentArchive());
    }
    if (certificates != null) {
      monitorCertificates(certificates, connections, api);
    }
  }

  private static BooleanSupplier createFailureCheck(
      ClusterMap map, RaftReplication replication, String address) {
    for (ClusterNode peer : map.getNodesList()) {
      if (peer.getState() != ClusterNode.State.REMOVED
          && address.equalsIgnoreCase(peer.getHost() + ":" + peer.getApiPort())) {
        return () -> replication.watchPeer(peer.getId());
      }
    }
    return () -> false;
  }

  private void monitorCertificates(CertificateMonitor monitor, TcpTransport peers, ApiServer api) {
    api.getMetrics()
        .addGauge(
            "nomadtree_certificate_expiry_timestamp_seconds",
            "When the certificate of this node, or one of its issuers, expires.",
            () -> (double) monitor.getExpiryTime().getEpochSecond());
    closeAtShutdown(monitor)
        .start(
            files -> {
              // The transport is first, because it checks that the key matches.
              peers.loadTlsFiles(files);
              api.loadTlsFiles(files);
            });
  }

  private ArchiveSettings openArchive(SystemEnvironment environment, MountGuard mountGuard)
      throws IOException {
    ArchiveConfiguration archive = configuration.archive();
    ArchiveSettings settings =
        archive == null
            ? ArchiveSettings.UNCONFIGURED
            : archive.openSettings(environment.getBulkPool(), mountGuard);
    ObjectStore store = settings.store();
    if (store != null) {
      shutdownSteps.add(store);
    }
    return settings;
  }

  /** It has threads of its own, so that no attachment delays the archive or a download. */
  private @Nullable ObjectStore openAttachmentStore(MountGuard mountGuard) throws IOException {
    ArchiveConfiguration archive = configuration.archive();
    ObjectStore store =
        archive == null
            ? null
            : archive.openSettings(Thread::startVirtualThread, mountGuard).store();
    return store == null ? null : closeAtShutdown(store);
  }

  /** The addresses of the founding nodes come from this node's configuration. */
  private void addPeers(TcpTransport transport, ClusterMap map) {
    map.getNodesList().stream()
        .skip(configuration.cluster().nodes().size())
        .forEach(
            peer ->
                transport.setPeerAddress(
                    peer.getId(), configuration.resolveAddedNode(peer).getPeerAddress()));
  }

  private EndedTokens startEndedTokens(
      NodeCore service, SystemEnvironment environment, RelayTransport transport) {
    EndedTokens tokens =
        new EndedTokens(
            new TokenEndingSource(service.getReadServices().router())::readEndings,
            environment::getMonotonicMillis);
    Supplier<List<Integer>> peerNodeIds =
        () ->
            service.getTopology().getMap().getNodesList().stream()
                .filter(
                    peer ->
                        peer.getId() != configuration.nodeId()
                            && peer.getState() != ClusterNode.State.REMOVED)
                .map(ClusterNode::getId)
                .toList();
    closeAtShutdown(
            new TokenEndingReplicator(
                tokens, configuration.dataDirectory(), transport, peerNodeIds))
        .start();
    return tokens;
  }

  private <T extends AutoCloseable> T closeAtShutdown(T component) {
    shutdownSteps.add(component);
    return component;
  }
}
