package io.nomadtree.simulator.fleet;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.simulator.device.Auditor;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.plan.RandomStream;
import io.nomadtree.simulator.plan.Region;
import io.nomadtree.simulator.report.UploadSummary.FailedOrder;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads the tree and the inbox back after the storm. The coordinator and the regions together read
 * every node, and the checker verifies each read.
 *
 * @param auditors each runs one read at a time
 * @param pastTimestamps those at which some of the subtrees are read too
 */
record FinalAudit(Workload workload, List<Auditor> auditors, List<Long> pastTimestamps) {
  /** Reads the warehouses and territories of {@code region}, and returns the lowest stock. */
  long auditRegion(Region region) throws InterruptedException {
    TreeLayout layout = new TreeLayout(workload.tree());
    RandomGenerator random = RandomStream.FINAL_READS.createRandom(workload.seed(), region.index());
    List<ReadRequest> reads = new ArrayList<>();
    for (int warehouse : region.listIndexes(workload.tree().warehouseCount())) {
      addReads(TreeLayout.subscribeToSubtree(layout.getWarehousePath(warehouse)), 1, random, reads);
    }
    List<ReadRequest> territoryReads = new ArrayList<>();
    for (int territory : region.listIndexes(workload.tree().territoryCount())) {
      addReads(
          layout.subscribeToTerritory(territory),
          workload.storm().pastReadShare(),
          random,
          territoryReads);
    }
    // The nodes of all current territories would double the history.
    Parallel.distribute(
        territoryReads,
        auditors,
        (auditor, request) -> {
          if (request.hasTimestamp()) {
            auditor.readSubtree(request, _ -> {});
          } else {
            auditor.readDigest(request);
          }
        });
    LongAccumulator lowestStock = new LongAccumulator(Math::min, workload.tree().initialStock());
    Parallel.distribute(
        reads,
        auditors,
        (auditor, request) ->
            auditor.readSubtree(request, node -> accumulateStock(node, lowestStock)));
    return lowestStock.get();
  }

  /** Reads the nodes outside the regions. */
  void auditSharedNodes() throws InterruptedException {
    TreeLayout layout = new TreeLayout(workload.tree());
    RandomGenerator random = RandomStream.FINAL_READS.createRandom(workload.seed(), -1);
    List<ReadRequest> reads = new ArrayList<>();
    reads.add(ReadRequest.newBuilder().setPath(layout.getRootPath()).setDepth(1).build());
    if (workload.tree().hasRegions()) {
      reads.add(ReadRequest.newBuilder().setPath(layout.getRegionsPath()).setDepth(2).build());
    }
    addReads(TreeLayout.subscribeToSubtree(layout.getPricesPath()), 1, random, reads);
    addReads(TreeLayout.subscribeToSubtree(layout.getKeyAccountsPath()), 1, random, reads);
    Parallel.distribute(reads, auditors, (auditor, read) -> auditor.readSubtree(read, _ -> {}));
  }

  /**
   * Returns whether the tree has exactly the loaded warehouses and territories, so that the regions
   * have read all of it. A recorded read of them would need every region's model.
   */
  boolean hasExpectedRegions() {
    TreeLayout layout = new TreeLayout(workload.tree());
    return hasNodes(
            workload.tree().warehouseCount(), layout::getStockPath, TreeLayout::getWarehouseName)
        && hasNodes(
            workload.tree().territoryCount(),
            layout::getTerritoriesPath,
            TreeLayout::getTerritoryName);
  }

  /** Returns how many of {@code failedOrders} are in the inbox with the bytes that were sent. */
  long countOrdersInInbox(List<FailedOrder> failedOrders) {
    Set<ByteString> inbox =
        auditors.getFirst().readInbox().stream()
            .map(record -> record.getTransaction().toByteString())
            .collect(Collectors.toSet());
    return failedOrders.stream()
        .filter(order -> inbox.contains(ByteString.copyFrom(order.transaction())))
        .count();
  }

  /** Returns whether the parents of {@code count} nodes have exactly those children. */
  private boolean hasNodes(
      int count, IntFunction<String> getParentPath, IntFunction<String> getName) {
    return IntStream.range(0, count)
        .boxed()
        .collect(Collectors.groupingBy(getParentPath::apply))
        .entrySet()
        .stream()
        .allMatch(
            siblings ->
                auditors.getFirst().listChildren(siblings.getKey()).stream()
                    .map(Node::getName)
                    .toList()
                    .equals(siblings.getValue().stream().map(getName::apply).sorted().toList()));
  }

  /** Adds a current read of {@code subtree}, and a past one with {@code pastProbability}. */
  private void addReads(
      Subscription subtree,
      double pastProbability,
      RandomGenerator random,
      List<ReadRequest> reads) {
    ReadRequest.Builder read = ReadRequest.newBuilder().setPath(subtree.getPath());
    if (subtree.hasDepth()) {
      read.setDepth(subtree.getDepth());
    }
    reads.add(read.build());
    if (random.nextDouble() < pastProbability) {
      reads.add(
          read.setTimestamp(pastTimestamps.get(random.nextInt(pastTimestamps.size()))).build());
    }
  }

  private static void accumulateStock(Node node, LongAccumulator lowestStock) {
    for (Field field : node.getFieldsList()) {
      if (field.getName().equals(TreeLayout.AVAILABLE)) {
        lowestStock.accumulate(Values.toNumber(field.getValue()).longValueExact());
      }
    }
  }
}
