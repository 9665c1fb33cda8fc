package io.nomadtree.importer;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.List;

/**
 * The node that an import creates and fills. Its ID is the only state of the import: the placement
 * key comes from {@link EarlierRuns#selectUnusedKey}, and the nonce is a hash of that key and the
 * input's fingerprint. A later run therefore recognizes whether the node belongs to its input, and
 * derives the same transaction IDs.
 */
final class NewTarget implements ImportTarget {
  private final ServerClient server;
  private final List<String> names;
  private final NodeId id;

  /** The commit timestamp of the node, or 0 if it did not exist. */
  private final long creationTimestamp;

  private final ReadResponse existing;

  /** Throws if {@code path} has no parent, or exists and was not imported from the same input. */
  NewTarget(ServerClient server, String path, long fingerprint, Report report) {
    this.server = server;
    names = TreePaths.parse(path);
    existing = readNode(server, names);
    if (existing.getNodesCount() == 0) {
      readParent(server, names);
      Hasher inputHasher = new Hasher().addLong(fingerprint);
      names.forEach(name -> inputHasher.addText(NodeNames.normalize(name)));
      long placementKey =
          new EarlierRuns(server)
              .selectUnusedKey(
                  inputHasher.computeLong(), key -> getCreationId(deriveId(key, fingerprint)));
      id = deriveId(placementKey, fingerprint);
      creationTimestamp = 0;
      return;
    }
    id = NodeId.of(existing.getNodes(0).getId());
    creationTimestamp = existing.getNodes(0).getValidFrom();
    if (!id.equals(deriveId(id.placementKey(), fingerprint))) {
      throw createExistsFailure(path);
    }
    report.reportNote(path, "resuming an earlier import of the same input");
  }

  @Override
  public NodeId getId() {
    return id;
  }

  @Override
  public ReadResponse getSnapshot() {
    return existing;
  }

  @Override
  public byte[] selectSeed(int wave, long homeShardKey) {
    return id.toByteArray();
  }

  @Override
  public NodeId resolveExistingNode(List<String> names) {
    throw new IllegalStateException(
        "a \"path\" in a parent or a reference needs --parts or --update");
  }

  /** Creates the node unless an earlier run did, and returns its commit timestamp. */
  @Override
  public long begin(Uploader uploader) throws InterruptedException {
    if (creationTimestamp != 0) {
      return creationTimestamp;
    }
    ReadResponse parent = readParent(server, names);
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(parent.getNodes(0).getId())
            .setName(NodeNames.normalize(names.getLast()))
            .setPlacementKey(id.placementKey());
    Transaction transaction =
        Transaction.newBuilder()
            .setId(getCreationId(id))
            .addOperations(Operation.newBuilder().setInsert(insert))
            .build();
    return commitCreation(uploader, names, transaction, parent.getTimestamp());
  }

  static IllegalArgumentException createExistsFailure(String path) {
    return new IllegalArgumentException(
        "--into "
            + path
            + " exists, and was not imported from these files and this mapping by this release;"
            + " restore the original input to resume, pass --update, or choose a new path");
  }

  /** Commits the {@code transaction} that creates the node at {@code names}. */
  static long commitCreation(
      Uploader uploader, List<String> names, Transaction transaction, long base)
      throws InterruptedException {
    Verdict verdict = uploader.upload(transaction, base);
    if (verdict.getStatus() != VerdictStatus.COMMITTED) {
      throw new IllegalStateException(
          "cannot create " + TreePaths.format(names) + ": " + Uploader.describeFailure(verdict));
    }
    return verdict.getTimestamp();
  }

  static ReadResponse readParent(ServerClient server, List<String> names) {
    List<String> parentNames = names.subList(0, names.size() - 1);
    ReadResponse parent = readNode(server, parentNames);
    if (parent.getNodesCount() == 0) {
      throw new IllegalArgumentException(
          "the parent of --into, " + TreePaths.format(parentNames) + ", does not exist");
    }
    return parent;
  }

  static ReadResponse readNode(ServerClient server, List<String> path) {
    return server.readPage(
        ReadRequest.newBuilder().setPath(TreePaths.format(path)).setDepth(0).build());
  }

  private static TransactionId getCreationId(NodeId node) {
    return TransactionIds.create(node.placementKey(), node.group());
  }

  private static NodeId deriveId(long placementKey, long fingerprint) {
    long nonce = new Hasher().addLong(placementKey).addLong(fingerprint).computeLong() | 1;
    return new NodeId(placementKey, nonce, 0);
  }
}
