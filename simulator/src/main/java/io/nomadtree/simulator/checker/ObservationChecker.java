package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.simulator.checker.Findings.Counter;
import io.nomadtree.simulator.checker.Grants.Permission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Compares replicas, reads and downloads with the model, which is at their timestamp.
 *
 * @param lastCommitTimestamp a snapshot at or above it is final
 */
record ObservationChecker(
    ModelTree tree,
    Erasures erasures,
    FreshnessChecker freshness,
    Findings findings,
    long lastCommitTimestamp) {

  void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.Replica replica -> checkReplica(replica);
      case Observation.Read read -> checkRead(read);
      case Observation.Download download -> checkDownload(download);
    }
  }

  /** Checks the {@code valid_to} of each node of {@code read}, after the whole replay. */
  void checkEndTimestamps(Observation.Read read) {
    for (Node received : read.event().getNodesList()) {
      ModelNode node = tree.findNode(received.getId());
      Predicate<PositionVersion> endsInterval =
          version ->
              version.kind() == PositionVersion.Kind.END
                  && version.position().validFrom() == received.getValidFrom();
      if (node != null
          && received.getValidTo() != 0
          && node.streamVersions()
              .filter(endsInterval)
              .noneMatch(version -> version.write().getTimestamp() == received.getValidTo())) {
        findings.reportAt(
            received.getValidTo(),
            Promise.SERIALIZABLE,
            "%s: %s did not end at valid_to=%s"
                .formatted(
                    describe(read), node, Identifiers.formatTimestamp(received.getValidTo())));
      }
    }
  }

  private void checkReplica(Observation.Replica replica) {
    findings.addCount(Counter.REPLICAS, 1);
    ReplicaEvent event = replica.event();
    Selection selection = Selection.ofReplica(tree, event.getScopeList());
    for (Subscription subscription : event.getScopeList()) {
      if (!canRead(replica, Identifiers.splitPath(subscription.getPath()))) {
        findings.report(
            Promise.ACCESS_CONTROL,
            describe(replica) + ": " + subscription.getPath() + " is outside the read grants");
      }
    }
    checkScopeIsComplete(replica, selection);
    checkContent(replica, selection, event.getDigest(), event.getNodesList());
    freshness.addSnapshot(
        describe(replica), selection, replica.timestamp(), replica.startTimeNanos());
  }

  /** Checks that the scope has every node that the device requested and may read. */
  private void checkScopeIsComplete(Observation.Replica replica, Selection selection) {
    List<Subscription> scope = replica.event().getScopeList();
    if (scope.equals(replica.subscriptions())) {
      return;
    }
    Predicate<Grants> isComplete =
        grants -> {
          List<Subscription> union = new ArrayList<>(scope);
          replica.subscriptions().forEach(requested -> union.addAll(grants.narrow(requested)));
          return Selection.ofReplica(tree, union).computeDigest() == selection.computeDigest();
        };
    if (replica.grants().stream().noneMatch(isComplete)) {
      report(replica, Promise.WATERMARK, "its scope omits nodes that it requested and may read");
    }
  }

  private void checkRead(Observation.Read read) {
    findings.addCount(Counter.SNAPSHOT_READS, 1);
    ReadEvent event = read.event();
    ReadRequest request = event.getRequest();
    if (request.hasTimestamp() && request.getTimestamp() != read.timestamp()) {
      report(
          read,
          Promise.SERIALIZABLE,
          "it requested timestamp " + Identifiers.formatTimestamp(request.getTimestamp()));
    }
    Selection selection = Selection.ofRead(tree, request);
    ModelNode top = selection.findTop();
    if (top != null && !canRead(read, top.getPath())) {
      if (event.getNodeCount() > 0) {
        report(read, Promise.ACCESS_CONTROL, top + " is outside the read grants");
      }
      return;
    }
    if (checkContent(read, selection, event.getDigest(), event.getNodesList())
        && event.getNodesCount() > 0
        && !listIds(event.getNodesList()).equals(listIds(selection.listNodes()))
        && !hasErasedName(selection.listNodes(), read.timestamp())) {
      report(read, Promise.SERIALIZABLE, "the nodes are not in pre-order by name and ID");
    }
    freshness.addSnapshot(describe(read), selection, read.timestamp(), read.startTimeNanos());
  }

  /** Compares the digests, and returns whether they are equal. */
  private boolean checkContent(
      Observation observation, Selection selection, long digest, List<Node> nodes) {
    boolean isFinal = observation.timestamp() >= lastCommitTimestamp;
    if (isFinal && selection.coversWholeTree()) {
      findings.addCount(Counter.FINAL_SNAPSHOTS, 1);
    }
    long expectedDigest = selection.computeDigest();
    if (erasures.hasErasureAbove(observation.timestamp())) {
      if (isEqualUpToErasures(observation, selection.listNodes(), digest, nodes)) {
        checkErasedValues(observation, selection.listNodes(), digest, nodes);
        return true;
      }
    } else if (digest == expectedDigest) {
      return true;
    }
    NodeDifference difference =
        (nodes.isEmpty()
                ? Optional.<NodeDifference>empty()
                : NodeDifference.find(tree, selection.listNodes(), nodes))
            .orElse(
                new NodeDifference(
                    "the digest is %016x; expected %016x".formatted(digest, expectedDigest),
                    false));
    Promise finalPromise = difference.isLostWrite() ? Promise.DURABLE_ORDER : Promise.EXACTLY_ONCE;
    report(observation, isFinal ? finalPromise : Promise.SERIALIZABLE, difference.description());
    return false;
  }

  /** An erasure changes a name, and with it the order of a read. */
  private boolean hasErasedName(List<Node> nodes, long timestamp) {
    List<Node> redacted = erasures.redactNodes(nodes, timestamp, Long.MAX_VALUE);
    return IntStream.range(0, nodes.size())
        .anyMatch(index -> !nodes.get(index).getName().equals(redacted.get(index).getName()));
  }

  /** While the history is rewritten, each node can still have its erased values. */
  private boolean isEqualUpToErasures(
      Observation observation, List<Node> expected, long digest, List<Node> nodes) {
    long timestamp = observation.timestamp();
    if (!nodes.isEmpty()) {
      return hashRedacted(nodes, timestamp, Long.MAX_VALUE)
              == hashRedacted(expected, timestamp, Long.MAX_VALUE)
          && hasOnlyWrittenValues(nodes, expected);
    }
    return digest == ReplicaDigest.hashNodes(expected)
        || digest == hashRedacted(expected, timestamp, Long.MAX_VALUE);
  }

  /** Returns whether each field of {@code nodes} is as expected, and each name too, or its ID. */
  private static boolean hasOnlyWrittenValues(List<Node> nodes, List<Node> expected) {
    Map<ByteString, Node> expectedById = new HashMap<>();
    expected.forEach(node -> expectedById.put(node.getId(), node));
    for (Node node : nodes) {
      Node original = expectedById.getOrDefault(node.getId(), Node.getDefaultInstance());
      if ((!node.getName().equals(original.getName())
              && !node.getName().equals(Identifiers.formatNodeId(node.getId())))
          || !hashFields(original).containsAll(hashFields(node))) {
        return false;
      }
    }
    return true;
  }

  private static Set<Long> hashFields(Node node) {
    return node.getFieldsList().stream()
        .map(field -> ReplicaDigest.hashField(node.getId(), field.getName(), field.getValue()))
        .collect(Collectors.toSet());
  }

  private void checkErasedValues(
      Observation observation, List<Node> expected, long digest, List<Node> nodes) {
    if (observation instanceof Observation.Read read) {
      List<Node> received = nodes.isEmpty() ? expected : nodes;
      if (digest == ReplicaDigest.hashNodes(received)
          && digest != hashRedacted(received, read.timestamp(), read.event().getStartTimeNanos())) {
        report(read, Promise.SERIALIZABLE, "it has an erased value");
      }
    }
  }

  private long hashRedacted(List<Node> nodes, long timestamp, long timeNanos) {
    return ReplicaDigest.hashNodes(erasures.redactNodes(nodes, timestamp, timeNanos));
  }

  private void checkDownload(Observation.Download download) {
    Changes changes = download.event().getChanges();
    findings.addCount(
        Counter.DOWNLOADED_NODES, changes.getNodesCount() + changes.getUpdatesCount());
    for (Node node : changes.getNodesList()) {
      checkDownloadedNode(download, node.getId(), node.getFieldsCount() > 0);
    }
    for (NodeUpdate update : changes.getUpdatesList()) {
      checkDownloadedNode(download, update.getId(), update.getFieldsCount() > 0);
    }
  }

  private void checkDownloadedNode(
      Observation.Download download, ByteString id, boolean hasFields) {
    ModelNode node = tree.findNode(id);
    if (node == null || !node.getPosition().isLive()) {
      report(
          download, Promise.SERIALIZABLE, "node " + Identifiers.formatNodeId(id) + " is not live");
      return;
    }
    List<String> path = node.getPath();
    if (!canRead(download, path)
        && (hasFields
            || download.grants().stream().noneMatch(grants -> grants.leadsToGrant(path)))) {
      report(download, Promise.ACCESS_CONTROL, node + " is outside the read grants");
    }
  }

  private void report(Observation observation, Promise promise, String message) {
    findings.reportAt(observation.timestamp(), promise, describe(observation) + ": " + message);
  }

  private static boolean canRead(Observation observation, List<String> path) {
    return observation.grants().stream().anyMatch(grants -> grants.allows(Permission.READ, path));
  }

  private static List<ByteString> listIds(List<Node> nodes) {
    return nodes.stream().map(Node::getId).toList();
  }

  private static String describe(Observation observation) {
    return "the %s of %s at %s"
        .formatted(
            observation.getClass().getSimpleName().toLowerCase(Locale.ROOT),
            observation.deviceName(),
            Identifiers.formatTimestamp(observation.timestamp()));
  }
}
