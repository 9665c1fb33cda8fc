package io.nomadtree.server.cluster;

import io.nomadtree.protocol.ChangeClusterResponse;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.auth.OidcConfiguration;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.auth.TokenIssuer;
import io.nomadtree.server.cluster.ClusterManifest.NodeEntry;
import io.nomadtree.server.network.CertificateAuthority;
import io.nomadtree.server.network.TlsFiles;
import io.nomadtree.server.node.ArchiveConfiguration;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.ClusterLayout.Member;
import io.nomadtree.server.node.DirectoryLock;
import io.nomadtree.server.node.NodeConfiguration;
import io.nomadtree.server.node.NodeTuning;
import io.nomadtree.server.node.Ports;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.runtime.JsonFiles;
import io.nomadtree.server.topology.ClusterMaps;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory that describes one cluster. Each {@code node-ID} subdirectory holds all that its
 * node needs, so it can be copied to another machine.
 *
 * @param path absolute, without symbolic links
 */
public record ClusterDirectory(Path path) {
  private static final String MANIFEST_FILE = "cluster.json";
  private static final String TEMPLATE_FILE = "node-template.json";
  private static final String KEY_FILE = "cluster.key";
  private static final String TOKEN_FILE = "admin.token";
  private static final String CA_FILE = "ca.pem";
  private static final String CA_KEY_FILE = "ca.key";
  private static final Duration ADMINISTRATOR_TOKEN_LIFETIME = Duration.ofDays(365);

  public static boolean containsCluster(Path path) {
    return Files.exists(path.resolve(MANIFEST_FILE));
  }

  /** Returns the directory at {@code path}, which must hold a cluster. */
  public static ClusterDirectory open(Path path) throws IOException {
    if (!containsCluster(path)) {
      throw new IOException(path + " is not a cluster directory: it has no " + MANIFEST_FILE);
    }
    return new ClusterDirectory(path.toRealPath());
  }

  /** As the other method, for an empty cluster with new keys. */
  public static ClusterDirectory create(
      Path path,
      ClusterLayout layout,
      boolean usesTls,
      @Nullable OidcConfiguration oidc,
      NodeTuning tuning)
      throws IOException {
    return create(path, layout, usesTls, oidc, tuning, ClusterOrigin.EMPTY);
  }

  /** Writes the keys and the configuration of a new cluster. It never replaces an existing key. */
  public static ClusterDirectory create(
      Path path,
      ClusterLayout layout,
      boolean usesTls,
      @Nullable OidcConfiguration oidc,
      NodeTuning tuning,
      ClusterOrigin origin)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(Files.createDirectories(path).toRealPath());
    if (Files.exists(directory.getKeyFile())) {
      throw new IOException(path + " already has a " + KEY_FILE + "; choose an empty directory");
    }
    Path keyDirectory = origin.keyDirectory();
    ClusterKey key =
        keyDirectory == null
            ? ClusterKey.generate()
            : ClusterKey.read(keyDirectory.resolve(KEY_FILE));
    CertificateAuthority authority = usesTls ? createAuthority(keyDirectory) : null;
    key.write(directory.getKeyFile());
    if (authority != null) {
      authority.writeCertificate(path.resolve(CA_FILE));
      authority.writeKey(path.resolve(CA_KEY_FILE));
    }
    ArchiveFiles archiveFiles = new ArchiveFiles(directory.path);
    if (keyDirectory != null) {
      archiveFiles.copyKeyFrom(keyDirectory);
    }
    ArchiveConfiguration archive =
        ArchiveConfiguration.NONE.withStoreLocation(
            archiveFiles.prepareStore(origin.archive(), layout));
    List<NodeEntry> entries = new ArrayList<>();
    for (int nodeId : layout.listNodeIds()) {
      directory.writeNodeFiles(
          createConfiguration(
              layout,
              layout.findMember(nodeId),
              usesTls,
              oidc,
              null,
              null,
              tuning,
              archive,
              origin.awaitsRestore()),
          authority,
          directory.getConfigurationFile(nodeId));
      entries.add(NodeEntry.create(directory.readConfiguration(nodeId), 0));
    }
    directory.renewAdministratorToken();
    directory.writeManifest(new ClusterManifest(entries));
    return directory;
  }

  /** Returns the nodes' URLs with the administrator token. */
  public ClusterEndpoint readEndpoint() throws IOException {
    Path caFile = path.resolve(CA_FILE);
    return new ClusterEndpoint(
        readManifest().nodes().stream().map(NodeEntry::url).toList(),
        path.resolve(TOKEN_FILE),
        Files.exists(caFile) ? caFile : null);
  }

  public NodeConfiguration readConfiguration(int nodeId) throws IOException {
    return NodeConfiguration.read(getConfigurationFile(nodeId));
  }

  /**
   * Returns the configuration of the first node that has not been removed, or the copy of the last
   * one's if only joined nodes remain.
   */
  public NodeConfiguration readFirstConfiguration() throws IOException {
    return NodeConfiguration.read(findFirstConfigurationFile());
  }

  private Path findFirstConfigurationFile() throws IOException {
    List<Integer> nodeIds = readManifest().listNodeIds();
    return nodeIds.isEmpty()
        ? path.resolve(TEMPLATE_FILE)
        : getConfigurationFile(nodeIds.getFirst());
  }

  /**
   * Gives every node of this directory another archive, or none for null, and keeps its other
   * settings. Returns the configuration files.
   */
  public List<Path> setArchive(@Nullable ObjectStoreLocation requested) throws IOException {
    ObjectStoreLocation store =
        new ArchiveFiles(path).prepareStore(requested, readFirstConfiguration().cluster());
    return editArchive(archive -> archive.withStoreLocation(store));
  }

  /** Changes {@code archive} in the configuration of every node, and returns those files. */
  public List<Path> editArchive(UnaryOperator<ArchiveConfiguration> edit) throws IOException {
    List<Path> files =
        Stream.concat(
                readManifest().listNodeIds().stream().map(this::getConfigurationFile),
                Stream.of(path.resolve(TEMPLATE_FILE)))
            .filter(Files::exists)
            .toList();
    for (Path file : files) {
      new ArchiveFiles(path).copySecretsTo(Objects.requireNonNull(file.getParent()));
      NodeConfiguration configuration = JsonFiles.read(file, NodeConfiguration.class);
      JsonFiles.write(
          file,
          configuration.withArchive(
              edit.apply(
                  Objects.requireNonNullElse(configuration.archive(), ArchiveConfiguration.NONE))));
    }
    return files;
  }

  /** Keeps an active node in cluster.json, also if all of its nodes are leaving the cluster. */
  public void recordActiveNodes(ClusterStatus status) throws IOException {
    DirectoryLock.runLocked(
        path,
        () -> {
          ClusterManifest manifest = readManifest();
          ClusterManifest extended = manifest.addActiveNodes(status.mapActiveNodeUrls());
          if (!extended.equals(manifest)) {
            writeManifest(extended);
          }
          return this;
        });
  }

  /** Takes a removed node out of cluster.json, so that its subdirectory can be deleted. */
  void removeNode(int nodeId) throws IOException {
    DirectoryLock.runLocked(
        path,
        () -> {
          ClusterManifest manifest = readManifest();
          if (manifest.listNodeIds().equals(List.of(nodeId))) {
            DurableFiles.writePublicFile(
                path.resolve(TEMPLATE_FILE), Files.readString(getConfigurationFile(nodeId)));
          }
          writeManifest(manifest.removeEntry(nodeId));
          return this;
        });
  }

  /**
   * Registers a node with the running cluster, and writes its keys and its configuration. The node
   * has the settings of the first one.
   *
   * @param basePort the first of the host's 100 ports, or 0 for that of the founding nodes
   * @param configurationFile null for a new subdirectory, which cluster.json then lists
   */
  public NodeConfiguration addNode(
      String host, String zone, int basePort, @Nullable Path configurationFile) throws IOException {
    NodeConfiguration first = readFirstConfiguration();
    boolean usesTls = first.tls() != null;
    if (!usesTls && !InetAddress.getByName(host).isLoopbackAddress()) {
      throw new IOException("the cluster has no TLS, so it cannot have a node on host " + host);
    }
    CertificateAuthority authority = usesTls ? createAuthority(path) : null;
    Path registrationFile =
        configurationFile == null ? null : Path.of(configurationFile + ".registration");
    Member member =
        Member.of(
            registerNode(
                host,
                zone,
                basePort != 0 ? basePort : first.cluster().findMember(1).apiPort(),
                readOrCreateNonce(registrationFile)));
    ArchiveConfiguration archive =
        JsonFiles.read(findFirstConfigurationFile(), NodeConfiguration.class).archive();
    Path file = Objects.requireNonNullElse(configurationFile, getConfigurationFile(member.id()));
    writeNodeFiles(
        createConfiguration(
            first.cluster(),
            member,
            usesTls,
            first.oidc(),
            first.allowedOrigins(),
            first.limits(),
            first.resolveTuning(),
            configurationFile == null ? archive : new ArchiveFiles(path).resolveLocation(archive),
            /* awaitsRestore= */ false),
        authority,
        file);
    if (registrationFile != null) {
      Files.deleteIfExists(registrationFile);
    }
    NodeConfiguration written = NodeConfiguration.read(file);
    if (configurationFile == null) {
      editManifest(manifest -> manifest.putEntry(NodeEntry.create(written, 0)));
    }
    return written;
  }

  /**
   * {@code file} keeps the nonce until the join is complete, so that a rerun adds no second node.
   */
  private static String readOrCreateNonce(@Nullable Path file) throws IOException {
    String nonce = file != null && Files.exists(file) ? Files.readString(file) : "";
    if (nonce.isEmpty()) {
      nonce = UUID.randomUUID().toString();
      if (file != null) {
        DurableFiles.writePublicFile(file, nonce);
      }
    }
    return nonce;
  }

  /** Chooses the ports again if another registration has taken them since the map was read. */
  private ClusterNode registerNode(String host, String zone, int basePort, String nonce)
      throws IOException {
    AdminClient client = new AdminClient(readEndpoint());
    ClusterMap map = client.getClusterStatus().checkHasMap();
    // A rerun with other options is another registration.
    String registrationId =
        UUID.nameUUIDFromBytes(
                String.join("\n", nonce, host, zone, Integer.toString(basePort))
                    .getBytes(StandardCharsets.UTF_8))
            .toString();
    for (ClusterNode node : map.getNodesList()) {
      if (node.getRegistrationId().equals(registrationId)
          && node.getState() == ClusterNode.State.JOINING) {
        return node;
      }
    }
    while (true) {
      ChangeClusterResponse response =
          client.addNode(
              Ports.assignNextPorts(map, host, basePort, path)
                  .setZone(zone)
                  .setRegistrationId(registrationId)
                  .build());
      map = response.getMap();
      ClusterNode node = ClusterMaps.getNode(map, response.getNewId());
      String owner = node.getRegistrationId();
      if (owner.isEmpty() || owner.equals(registrationId)) {
        return node;
      }
    }
  }

  public Path getKeyFile() {
    return path.resolve(KEY_FILE);
  }

  public Path getNodeDirectory(int nodeId) {
    return path.resolve("node-" + nodeId);
  }

  public Path getConfigurationFile(int nodeId) {
    return getNodeDirectory(nodeId).resolve("node.json");
  }

  void renewAdministratorToken() throws IOException {
    String token =
        new TokenIssuer(ClusterKey.read(getKeyFile()))
            .issueToken(Principal.createAdministrator("admin"), ADMINISTRATOR_TOKEN_LIFETIME);
    DurableFiles.writeSecretFile(path.resolve(TOKEN_FILE), token + "\n");
  }

  ClusterManifest readManifest() throws IOException {
    return JsonFiles.read(path.resolve(MANIFEST_FILE), ClusterManifest.class);
  }

  void writeManifest(ClusterManifest manifest) throws IOException {
    JsonFiles.write(path.resolve(MANIFEST_FILE), manifest);
  }

  private static CertificateAuthority createAuthority(@Nullable Path keyDirectory)
      throws IOException {
    return keyDirectory == null
        ? new CertificateAuthority()
        : new CertificateAuthority(
            keyDirectory.resolve(CA_FILE), keyDirectory.resolve(CA_KEY_FILE));
  }

  private void editManifest(UnaryOperator<ClusterManifest> edit) throws IOException {
    DirectoryLock.runLocked(
        path,
        () -> {
          writeManifest(edit.apply(readManifest()));
          return this;
        });
  }

  /** Its paths are relative to the node's directory. */
  // NullAway does not read the annotation of a nested type from another module's class file.
  @SuppressWarnings("NullAway")
  private static NodeConfiguration createConfiguration(
      ClusterLayout layout,
      Member member,
      boolean usesTls,
      @Nullable OidcConfiguration oidc,
      @Nullable List<String> allowedOrigins,
      @Nullable ApiLimits limits,
      NodeTuning tuning,
      @Nullable ArchiveConfiguration archive,
      boolean awaitsRestore) {
    return new NodeConfiguration(
        member.id(),
        layout,
        member.id() > layout.nodes().size() ? member : null,
        null,
        null,
        Path.of("data"),
        Path.of("node.log"),
        Path.of(KEY_FILE),
        usesTls ? new TlsFiles(Path.of("node.pem"), Path.of("node.key"), Path.of(CA_FILE)) : null,
        oidc,
        allowedOrigins,
        limits,
        tuning,
        archive,
        awaitsRestore);
  }

  private void writeNodeFiles(
      NodeConfiguration configuration,
      @Nullable CertificateAuthority authority,
      Path configurationFile)
      throws IOException {
    Path nodeDirectory = Objects.requireNonNull(configurationFile.toAbsolutePath().getParent());
    ClusterKey.read(getKeyFile()).write(nodeDirectory.resolve(KEY_FILE));
    new ArchiveFiles(path).copySecretsTo(nodeDirectory);
    TlsFiles tls = configuration.tls();
    if (authority != null && tls != null) {
      authority.writeNodeFiles(
          configuration.nodeId(),
          configuration.resolveMember().host(),
          tls.resolvePaths(nodeDirectory));
    }
    JsonFiles.write(configurationFile, configuration);
  }
}
