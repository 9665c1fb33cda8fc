package io.nomadtree.cli.bulk;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.TreePaths;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.security.SecureRandom;
import java.util.List;

/**
 * The node that all parts of a data set are added to, by any number of processes, and a snapshot of
 * the nodes that existed when this process started. Thread-safe.
 */
final class SharedTarget {

  private final ServerClient server;
  private final ReadResponse snapshot;
  private final PathResolver paths;

  /** Creates the node with {@code ensure} if it is missing, so concurrent processes agree on it. */
  SharedTarget(ServerClient server, String path, Uploader.Settings settings, Report report)
      throws InterruptedException {
    this.server = server;
    List<String> names = TreePaths.parse(path);
    ReadResponse existing = NewTarget.readNode(server, names);
    if (existing.getNodesCount() == 0) {
      ensureNode(names, new Uploader(settings, existing.getEpoch(), report));
      existing = NewTarget.readNode(server, names);
    }
    if (existing.getNodesCount() == 0) {
      throw new IllegalStateException("--into " + path + " was deleted during the import");
    }
    snapshot = existing;
    paths = new PathResolver(server, snapshot.getTimestamp());
  }

  /** Returns the target of the part {@code name}, whose files have {@code fingerprint}. */
  ImportTarget createPart(String name, long fingerprint) {
    return new Part(name, fingerprint);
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

  /**
   * One part. Its first transaction changes nothing: the ID derives from the part's name, and the
   * content from everything that determines the plan. The cluster keeps verdicts for ever and
   * rejects an ID with other content, so a name is bound to one plan. Not thread-safe.
   */
  private final class Part implements ImportTarget {
    private final String name;
    private final Hasher planHasher;

    Part(String name, long fingerprint) {
      this.name = name;
      planHasher = new Hasher().addLong(fingerprint);
    }

    @Override
    public NodeId getId() {
      return NodeId.of(snapshot.getNodes(0).getId());
    }

    @Override
    public int getEpoch() {
      return snapshot.getEpoch();
    }

    /** An ensured node has the same ID after a deletion, but another {@code valid_from}. */
    @Override
    public byte[] getSeed() {
      return new Hasher()
          .addBytes(getId().toByteArray())
          .addLong(snapshot.getNodes(0).getValidFrom())
          .addText(name)
          .computeBytes();
    }

    @Override
    public NodeId resolveExistingNode(List<String> names) {
      NodeId node = paths.findNode(names);
      planHasher.addBytes(node == null ? new byte[0] : node.toByteArray());
      return BadRowException.requireNode(node, names);
    }

    @Override
    public long begin(Uploader uploader) throws InterruptedException {
      long bits = new Hasher().addBytes(getSeed()).computeLong();
      long homeKey = Placement.NEAR.createKey(getId().placementKey(), bits);
      Expect.Builder expect =
          Expect.newBuilder()
              .setNode(getId().toBytes())
              .setField("import-" + Long.toHexString(planHasher.computeLong()))
              .setEquals(Values.ABSENT);
      Transaction claim =
          Transaction.newBuilder()
              .setId(TransactionIds.create(homeKey | 1, bits | 1))
              .addOperations(Operation.newBuilder().setExpect(expect))
              .build();
      // The target's shard has served the snapshot, so a new verdict's timestamp is above it.
      Verdict verdict = uploader.upload(claim, 0);
      if (verdict.getError().getCode() == ErrorCode.ID_REUSED) {
        throw new IllegalArgumentException(
            "a part with this name was imported from other files, with another mapping, or while"
                + " its \"path\" keys selected other nodes; restore the original input to resume,"
                + " or rename the directory if it holds other rows");
      }
      if (verdict.getStatus() != VerdictStatus.COMMITTED) {
        throw new IllegalStateException(Uploader.describeFailure(verdict));
      }
      return verdict.getTimestamp();
    }
  }
}
