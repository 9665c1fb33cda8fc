package io.nomadtree.importer;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.TreePaths;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The node that all parts of a data set are added to, by any number of processes, and a snapshot of
 * the nodes that existed when this process started. Thread-safe.
 */
final class SharedTarget {
  private static final String DELETED_MESSAGE =
      "--into was deleted during the import; run the same command again";

  private static final long NO_PLAN_HASH = 0;

  private final ServerClient server;
  private final List<String> targetNames;
  private final ReadResponse snapshot;
  private final EarlierRuns earlierRuns;
  private final Map<Long, PathResolver> resolversByTimestamp = new ConcurrentHashMap<>();

  /** Creates the node with {@code ensure} if it is missing, so concurrent processes agree on it. */
  SharedTarget(ServerClient server, String path, Uploader.Settings settings, Report report)
      throws InterruptedException {
    this.server = server;
    targetNames = TreePaths.parse(path);
    ReadResponse existing = readTarget();
    if (existing.getNodesCount() == 0) {
      ensureNode(targetNames, new Uploader(settings, existing.getEpoch(), report));
      existing = readTarget();
    }
    if (existing.getNodesCount() == 0) {
      throw new IllegalStateException("--into " + path + " was deleted during the import");
    }
    snapshot = existing;
    earlierRuns = new EarlierRuns(server);
  }

  private ReadResponse readTarget() {
    return server.readPage(
        ReadRequest.newBuilder()
            .setPath(TreePaths.format(targetNames))
            .setDepth(0)
            .setCountsCreations(true)
            .build());
  }

  /** Returns the target of the part {@code name}, whose files have {@code fingerprint}. */
  ImportTarget createPart(String name, long fingerprint) {
    return new Part(name, fingerprint).restorePathSnapshot();
  }

  /**
   * Returns the target of an input that has the node to itself. Throws if the node has content,
   * unless an earlier run of this input has claimed it.
   */
  ImportTarget createOnlyPart(long fingerprint, Uploader.Settings settings, Report report)
      throws InterruptedException {
    // No directory has this name, and other input has another.
    String name = "/" + fingerprint;
    ReadRequest.Builder request = ReadRequest.newBuilder().setNode(snapshot.getNodes(0).getId());
    if (snapshot.getNodes(0).getFieldsCount() > 0 || SnapshotIndex.hasChildren(server, request)) {
      recordStart(new Uploader(settings, snapshot.getEpoch(), report), name, /* isEmpty= */ false);
      return new Part(name, fingerprint);
    }
    return new Part(name, fingerprint) {
      @Override
      public long begin(Uploader uploader) throws InterruptedException {
        recordStart(uploader, name, /* isEmpty= */ true);
        return super.begin(uploader);
      }
    };
  }

  /**
   * Throws unless this or an earlier run of the input {@code name} has found the node empty. Only
   * an administrator can read a claim without making it, so the runs append to a sequence of
   * claims.
   */
  private void recordStart(Uploader uploader, String name, boolean isEmpty)
      throws InterruptedException {
    for (int index = 0; ; index++) {
      Part marker = new Part(name + "/" + index, 0);
      Verdict verdict = marker.claimName(uploader, isEmpty ? 1 : 0);
      boolean hasOtherContent = verdict.getError().getCode() == ErrorCode.ID_REUSED;
      if (!hasOtherContent && verdict.getStatus() != VerdictStatus.COMMITTED) {
        throw new IllegalStateException(Uploader.describeFailure(verdict));
      }
      boolean wasEmpty = isEmpty != hasOtherContent;
      if (wasEmpty) {
        return;
      }
      if (!isEmpty && verdict.getTimestamp() > snapshot.getTimestamp()) {
        throw NewTarget.createExistsFailure(TreePaths.format(targetNames));
      }
    }
  }

  private void ensureNode(List<String> names, Uploader uploader) throws InterruptedException {
    ReadResponse parent = NewTarget.readParent(server, names);
    SecureRandom random = new SecureRandom();
    Ensure.Builder ensure =
        Ensure.newBuilder()
            .setParent(parent.getNodes(0).getId())
            .setName(NodeNames.normalize(names.getLast()));
    Transaction transaction =
        Transaction.newBuilder()
            .setId(TransactionIds.create(random.nextLong() | 1, random.nextLong() | 1))
            .addOperations(Operation.newBuilder().setEnsure(ensure))
            .build();
    NewTarget.commitCreation(uploader, names, transaction, parent.getTimestamp());
  }

  private PathResolver getResolver(long timestamp) {
    return resolversByTimestamp.computeIfAbsent(
        timestamp, _ -> new PathResolver(server, timestamp));
  }

  /** Returns whether the snapshot at {@code timestamp} is retained, and has the target's path. */
  private boolean hasTargetAt(long timestamp) {
    ReadRequest.Builder request =
        ReadRequest.newBuilder().setPath(TreePaths.format(targetNames)).setDepth(0);
    try {
      return server.readPage(request.setTimestamp(timestamp).build()).getNodesList().stream()
          .anyMatch(node -> node.getId().equals(snapshot.getNodes(0).getId()));
    } catch (NomadtreeException e) {
      if (e.getCode() == ErrorCode.HISTORY_PRUNED) {
        return false;
      }
      throw e;
    }
  }

  /**
   * One part. Its first transaction changes nothing: the ID derives from the part's name, and the
   * content from everything that determines the plan. The cluster keeps verdicts for ever and
   * rejects an ID with other content, so a name is bound to one plan.
   *
   * <p>If the plan depends on paths, another such transaction precedes the claim. Its base is the
   * snapshot of the paths, which later runs reuse. Not thread-safe.
   */
  private class Part implements ImportTarget {
    private final String name;
    private final long fingerprint;

    /** It is final before the first batch opens, because only rows resolve paths. */
    private long inputHash;

    private PathResolver paths = getResolver(snapshot.getTimestamp());
    private boolean dependsOnPaths;

    Part(String name, long fingerprint) {
      this.name = name;
      this.fingerprint = fingerprint;
      inputHash = fingerprint;
    }

    private long computePlanHash() {
      return new Hasher().addLong(inputHash).addLong(snapshot.getCreationCount()).computeLong();
    }

    /** Resolves paths in the snapshot that an earlier run has recorded, and returns this part. */
    Part restorePathSnapshot() {
      OptionalLong timestamp = earlierRuns.findBase(createSnapshotRecord().getId());
      if (timestamp.isPresent() && hasTargetAt(timestamp.getAsLong())) {
        paths = getResolver(timestamp.getAsLong());
      }
      return this;
    }

    /**
     * Only an ensured node can be recreated. A later run would derive other IDs for the new one,
     * and insert the rows that had reached it a second time.
     */
    @Override
    public List<Operation> listGuards() {
      Operation.Builder guard = createPlanGuard(NO_PLAN_HASH).toBuilder();
      guard.getExpectBuilder().setValidFrom(getValidFrom());
      return getId().isEnsured() ? List.of(guard.build()) : List.of();
    }

    @Override
    public String getAdviceAfterRefusal() {
      return isDeleted() ? DELETED_MESSAGE : ImportTarget.super.getAdviceAfterRefusal();
    }

    @Override
    public String getAdviceAfterBadRows() {
      return paths.getTimestamp() == snapshot.getTimestamp()
          ? ImportTarget.super.getAdviceAfterBadRows()
          : "an earlier run began this part at timestamp %s, when its \"path\" keys may have selected other nodes; pass --skip-bad-rows to resume it"
              .formatted(Timestamps.format(paths.getTimestamp()));
    }

    @Override
    public NodeId getId() {
      return NodeId.of(snapshot.getNodes(0).getId());
    }

    @Override
    public ReadResponse getSnapshot() {
      return snapshot;
    }

    /**
     * A restore can lose the claim. Another plan with the same seed would then give the ID of one
     * row to another, because an ID has the index of its insert. The hash has the target's creation
     * count and not its {@code valid_from}, which changes if a lost creation is repeated.
     */
    @Override
    public byte[] selectSeed(int wave, long homeShardKey) {
      return new Hasher()
          .addBytes(getId().toByteArray())
          .addText(name)
          .addLong(computePlanHash())
          .computeBytes();
    }

    private long getValidFrom() {
      return snapshot.getNodes(0).getValidFrom();
    }

    /** An ensured node has the same ID after a deletion, but another {@code valid_from}. */
    private byte[] deriveSeed() {
      return new Hasher()
          .addBytes(getId().toByteArray())
          .addLong(getValidFrom())
          .addText(name)
          .computeBytes();
    }

    /** A missing node and an ensured one give the same plan, so a part can resume. */
    @Override
    public @Nullable NodeId findInsertedNode(List<String> start, List<String> names) {
      NodeId node = paths.findDescendant(start.isEmpty() ? targetNames : start, names);
      if (node == null || node.isEnsured()) {
        return null;
      }
      addToPlanHash(start, names, node);
      return node;
    }

    @Override
    public NodeId resolveExistingNode(List<String> names) {
      NodeId node = paths.findNode(names);
      addToPlanHash(List.of(), names, node);
      return BadRowException.requireNode(node, names);
    }

    private void addToPlanHash(
        List<String> start, List<String> names, @Nullable NodeId selectedNode) {
      dependsOnPaths = true;
      Hasher hasher = new Hasher().addLong(inputHash).addLong(start.size());
      start.forEach(hasher::addText);
      names.forEach(hasher::addText);
      inputHash =
          hasher
              .addBytes(selectedNode == null ? new byte[0] : selectedNode.toByteArray())
              .computeLong();
    }

    @Override
    public long begin(Uploader uploader) throws InterruptedException {
      if (dependsOnPaths) {
        // Any verdict stores the base, and ID_REUSED keeps that of the first run.
        uploader.upload(createSnapshotRecord(), paths.getTimestamp());
      }
      Verdict verdict = claimName(uploader, computePlanHash());
      if (verdict.getError().getCode() == ErrorCode.ID_REUSED) {
        throw new IllegalArgumentException(
            "a part with this name was imported from other files, with another mapping or release,"
                + " while its \"path\" keys selected other nodes, or while --into was deleted;"
                + " restore the original input to resume, or rename the directory if it holds other rows");
      }
      if (verdict.getStatus() != VerdictStatus.COMMITTED) {
        throw new IllegalStateException(Uploader.describeFailure(verdict));
      }
      if (isDeleted()) {
        throw new IllegalStateException(DELETED_MESSAGE);
      }
      return verdict.getTimestamp();
    }

    /** Returns whether the target has ended since the snapshot, even if it is live again. */
    private boolean isDeleted() {
      ReadResponse current =
          server.readPage(ReadRequest.newBuilder().setNode(getId().toBytes()).setDepth(0).build());
      return current.getNodesCount() == 0 || current.getNodes(0).getValidFrom() != getValidFrom();
    }

    private Verdict claimName(Uploader uploader, long planHash) throws InterruptedException {
      Transaction claim = createClaim(new Hasher().addBytes(deriveSeed()), planHash);
      return uploader.uploadOrRetry(claim, 0, snapshot.getTimestamp());
    }

    private Transaction createSnapshotRecord() {
      return createClaim(new Hasher().addBytes(deriveSeed()).addLong(fingerprint), NO_PLAN_HASH);
    }

    private Transaction createClaim(Hasher idHasher, long planHash) {
      long bits = idHasher.computeLong();
      long homeKey = Placement.NEAR.createKey(getId().placementKey(), bits);
      return Transaction.newBuilder()
          .setId(TransactionIds.create(homeKey | 1, bits | 1))
          .addOperations(createPlanGuard(planHash))
          .build();
    }

    private Operation createPlanGuard(long planHash) {
      return NodeContent.createExpect(
          getId(), "import-" + Long.toHexString(planHash), Values.ABSENT);
    }
  }
}
