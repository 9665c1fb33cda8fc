package io.nomadtree.cli.bulk;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.ReadResponse;
import java.security.SecureRandom;
import java.util.List;

/**
 * An existing node that an input updates, and the snapshot that the input is compared with. It
 * keeps no state in the cluster: each run computes what is left to change.
 */
final class UpdateTarget implements ImportTarget {
  private final ServerClient server;
  private final ReadResponse snapshot;
  private final PathResolver paths;
  private final boolean deletesMissing;
  private final byte[] seed = new byte[16];

  UpdateTarget(ServerClient server, String path, boolean deletesMissing) {
    this.server = server;
    this.deletesMissing = deletesMissing;
    snapshot = NewTarget.readNode(server, TreePaths.parse(path));
    if (snapshot.getNodesCount() == 0) {
      throw new IllegalArgumentException(
          "--into " + path + " does not exist; import it without --update first");
    }
    paths = new PathResolver(server, snapshot.getTimestamp());
    new SecureRandom().nextBytes(seed);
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
  public byte[] getSeed() {
    return seed;
  }

  @Override
  public NodeId resolveExistingNode(List<String> names) {
    return BadRowException.requireNode(paths.findNode(names), names);
  }

  @Override
  public Updater createUpdater(PlanStore store, Batcher batcher, Report report) {
    return new Updater(
        new SnapshotIndex(server, snapshot.getTimestamp(), store), batcher, report, deletesMissing);
  }

  @Override
  public long begin(Uploader uploader) {
    return snapshot.getTimestamp();
  }

  @Override
  public String getAdviceAfterRefusal() {
    return "run the same command again";
  }
}
