package io.nomadtree.importer;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An existing node that an input updates, and the snapshot that the input is compared with. It
 * keeps no state in the cluster: each run computes what is left to change.
 *
 * <p>The ID of an inserted node consists of the seed's bits and the index of its operation. So the
 * seed covers all that determines the order of the inserts. Otherwise a run after a restore could
 * give the ID of one row to another, and resent work would commit under the wrong node.
 */
final class UpdateTarget implements ImportTarget {
  private final ServerClient server;
  private final ReadResponse snapshot;
  private final PathResolver paths;
  private final Updater.Options options;
  private final Hasher insertHasher = new Hasher();
  private final ResendOrder resendOrder;
  private final ReadResponse resendStatus;
  private boolean hasDrafts;
  private @Nullable Updater updater;

  UpdateTarget(
      ServerClient server,
      String path,
      long fingerprint,
      Updater.Options options,
      ResendOrder resendOrder) {
    // This read is first, so that the snapshot has the resends that it counts as finished.
    resendStatus =
        server.readPage(
            ReadRequest.newBuilder()
                .setPath(path)
                .setDepth(0)
                .setChecksResends(!resendOrder.precedesResends())
                .build());
    this.resendOrder = resendOrder;
    this.server = server;
    this.options = options;
    snapshot = NewTarget.readNode(server, TreePaths.parse(path));
    if (snapshot.getNodesCount() == 0) {
      throw new IllegalArgumentException(
          "--into " + path + " does not exist; import it without --update first");
    }
    paths = new PathResolver(server, snapshot.getTimestamp());
    insertHasher.addLong(fingerprint);
  }

  @Override
  public NodeId getId() {
    return NodeId.of(snapshot.getNodes(0).getId());
  }

  @Override
  public ReadResponse getSnapshot() {
    return snapshot;
  }

  @Override
  public void recordDraft(PlannedNode parent, String name, List<Field> fields) {
    hasDrafts = true;
    insertHasher
        .addText("draft")
        .addBytes(parent.existingId().toByteArray())
        .addLong(parent.index())
        .addText(name)
        .addLong(fields.size());
    fields.forEach(field -> insertHasher.addBytes(field.toByteArray()));
  }

  @Override
  public void recordLink(long sourceIndex, Field field, long targetIndex) {
    insertHasher
        .addText("link")
        .addLong(sourceIndex)
        .addBytes(field.toByteArray())
        .addLong(targetIndex);
  }

  /** The planner opens the first batch of an update after its last draft and link. */
  @Override
  public byte[] selectSeed(int wave, long homeShardKey) {
    // In a later wave, batch 0 has no verdict after a run that has used the IDs of other batches.
    if (!hasDrafts || wave > 0) {
      return deriveSeed(new SecureRandom().nextLong());
    }
    return deriveSeed(
        new EarlierRuns(server)
            .selectUnusedKey(
                insertHasher.computeLong(),
                key -> Batcher.deriveTransactionId(deriveSeed(key), 0, homeShardKey)));
  }

  /** A later run detects a used seed only by the verdict of batch 0. */
  @Override
  public boolean needsFirstVerdict() {
    return hasDrafts;
  }

  private static byte[] deriveSeed(long key) {
    return new Hasher().addLong(key).computeBytes();
  }

  @Override
  public NodeId resolveExistingNode(List<String> names) {
    return BadRowException.requireNode(paths.findNode(names), names);
  }

  @Override
  public Updater createUpdater(PlanStore store, Batcher batcher, Report report) {
    updater =
        new Updater(
            new SnapshotIndex(server, snapshot.getTimestamp(), store), batcher, report, options);
    return updater;
  }

  @Override
  public void checkPlan() {
    Objects.requireNonNull(updater).checkDeletionLimit();
    Updater.Counts counts = updater.getCounts();
    if (counts.changedFieldCount() + counts.deletedCount() > 0) {
      resendOrder.checkUpdate(resendStatus);
    }
  }

  @Override
  public long begin(Uploader uploader) {
    return snapshot.getTimestamp();
  }

  @Override
  public String getAdviceAfterBadRows() {
    return options.deletesMissing()
        ? "correct the input"
        : ImportTarget.super.getAdviceAfterBadRows();
  }

  @Override
  public String getAdviceAfterRefusal() {
    return "run the same command again";
  }
}
