package io.nomadtree.simulator.wholesale;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.workload.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** The one online user who maintains the price list. One thread at a time calls the methods. */
public final class PriceOffice implements AutoCloseable {
  private static final int MAX_PRICES_PER_TRANSACTION = 100_000;

  private final Workload workload;
  private final TreeLayout layout;
  private final OfficeDevice device;
  private final OfficeCounts counts;
  private final List<Long> watermarks = new ArrayList<>();
  private final List<List<Integer>> repricedProductsByRound = new ArrayList<>();

  public PriceOffice(
      Workload workload, DeviceFactory devices, Templates templates, OfficeCounts counts) {
    this.workload = workload;
    this.counts = counts;
    layout = new TreeLayout(workload.tree());
    device = new OfficeDevice(devices, "catalog", layout.getOfficePrincipal("catalog"), templates);
  }

  /** Returns when every repricing of {@code round} has its verdict. */
  public void runRound(OfficeRound round) {
    watermarks.add(device.download(List.of(TreeLayout.subscribeToSubtree(layout.getPricesPath()))));
    List<Integer> repricedProducts = round.listRepricedProducts(workload);
    repricedProducts.stream()
        .gather(Gatherers.windowFixed(MAX_PRICES_PER_TRANSACTION))
        .forEach(
            products ->
                device.queue(
                    "pricesChanged",
                    products.size(),
                    transaction ->
                        products.forEach(product -> raisePrice(transaction, layout, product))));
    device.upload((kind, count) -> counts.addCount(round.period(), kind, count));
    repricedProductsByRound.add(repricedProducts);
  }

  /** Returns a watermark from the start of each round so far. */
  public List<Long> getWatermarks() {
    return List.copyOf(watermarks);
  }

  /**
   * Returns the share of the prices that the rounds from {@code first} below {@code end} changed.
   */
  public double getRepricedShare(int first, int end) {
    long changedCount =
        repricedProductsByRound.subList(first, end).stream()
            .flatMap(List::stream)
            .distinct()
            .count();
    return (double) changedCount / workload.tree().productCount();
  }

  @Override
  public void close() {
    device.close();
  }

  public static void raisePrice(TransactionBuilder transaction, TreeLayout layout, int index) {
    TreeNode product = transaction.snapshot().getNode(layout.getProductPath(index));
    BigDecimal increase = BigDecimal.valueOf(1 + index % 97, 2);
    transaction.set(
        product.id(),
        TreeLayout.PRICE,
        SalesModel.getNumber(product, TreeLayout.PRICE).add(increase));
  }
}
