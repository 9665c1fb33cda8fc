package io.nomadtree.simulator.workload;

import static io.nomadtree.simulator.workload.Checks.checkAtLeast;

/**
 * Further devices that download the price list during the storm, and read it slowly or not at all.
 *
 * @param kilobitsPerSecond the rate at which each reads; 0 means that it stops at the first chunk
 * @param arrivalSeconds they connect evenly within this time, from the start of the storm
 */
public record ReaderSettings(int count, int kilobitsPerSecond, double arrivalSeconds) {
  public ReaderSettings {
    checkAtLeast("count", count, 1);
    checkAtLeast("kilobitsPerSecond", kilobitsPerSecond, 0);
    checkAtLeast("arrivalSeconds", arrivalSeconds, 0);
  }
}
