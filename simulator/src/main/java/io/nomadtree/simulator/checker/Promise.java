package io.nomadtree.simulator.checker;

/** What the system promises. docs/internals/checker.md lists the checks of each. */
public enum Promise {
  EXACTLY_ONCE("promise 1 (atomic, exactly once)"),
  SERIALIZABLE("promise 2 (serializable)"),
  JUSTIFIED_REFUSAL("promise 3 (justified refusals)"),
  WATERMARK("promise 4 (watermarks)"),
  DURABLE_ORDER("promise 5 (no lost or reordered commit)"),
  ACCESS_CONTROL("access control"),
  NO_UNSEEN_LOSS("no loss of unseen data");

  private final String title;

  Promise(String title) {
    this.title = title;
  }

  public String getTitle() {
    return title;
  }
}
