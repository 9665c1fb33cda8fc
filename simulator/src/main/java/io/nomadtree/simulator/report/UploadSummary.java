package io.nomadtree.simulator.report;

import java.util.List;
import java.util.Set;

/**
 * What one device's offline work contained, and what became of it.
 *
 * @param fallbackOrderCount the committed orders in which an {@code otherwise} ran
 * @param forwardedOrderCount the committed orders that a merge forwarded
 * @param amendmentCount the committed changes to earlier orders
 * @param writtenPlacementKeys the partitions that its committed transactions wrote
 * @param editedFields a hash of the node and field of each leaf edit of an existing node
 */
public record UploadSummary(
    int operationCount,
    Tally orders,
    Tally otherTransactions,
    int fallbackOrderCount,
    int forwardedOrderCount,
    int amendmentCount,
    List<FailedOrder> failedOrders,
    Set<Long> writtenPlacementKeys,
    List<Long> editedFields) {

  /**
   * A refused or invalid order.
   *
   * @param transaction the serialized transaction, as it was sent
   * @param cause the failed guard and the conflicting operation's kind, or the error code
   */
  @SuppressWarnings("ArrayRecordComponent") // It is only serialized, and never compared.
  public record FailedOrder(byte[] transaction, String cause) {}
}
