package io.nomadtree.simulator.plan;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The share of one device process: consecutive territories, warehouses and devices. Few of its
 * transactions touch another region, so the checker can check its history separately.
 */
public record Region(int index, int regionCount) {
  public static final Region WHOLE_TREE = new Region(0, 1);

  /** Returns the region's share of the indexes below {@code totalCount}. */
  public List<Integer> listIndexes(int totalCount) {
    return IntStream.range(getStart(index, totalCount), getStart(index + 1, totalCount))
        .boxed()
        .toList();
  }

  public boolean containsIndex(int itemIndex, int totalCount) {
    return itemIndex >= getStart(index, totalCount) && itemIndex < getStart(index + 1, totalCount);
  }

  /** Returns {@code name} with a suffix that no other region has. */
  public String qualifyName(String name) {
    return name + "-in-region-" + index;
  }

  private int getStart(int regionIndex, int totalCount) {
    return (int) ((long) regionIndex * totalCount / regionCount);
  }
}
