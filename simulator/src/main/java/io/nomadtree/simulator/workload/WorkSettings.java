package io.nomadtree.simulator.workload;

import static io.nomadtree.simulator.workload.Checks.checkAtLeast;
import static io.nomadtree.simulator.workload.Checks.checkAtMost;
import static io.nomadtree.simulator.workload.Checks.checkShare;
import static io.nomadtree.simulator.workload.Checks.checkWeights;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * What a rep does while offline.
 *
 * @param operationsPerDevice a rep stops after the transaction that reaches this count
 * @param operationCountSigma if not 0, that count is log-normal with this sigma and the same mean
 * @param chainLength the transactions in a dependent chain: a new account, then orders for it
 * @param contestedEditShare the share of leaf edits whose field another rep also edits
 * @param useOtherwise whether stock and credit checks have a fallback
 * @param useStockBounds if false, orders subtract from stock without a guard
 */
public record WorkSettings(
    int operationsPerDevice,
    double operationCountSigma,
    Mix mix,
    int minLinesPerOrder,
    int maxLinesPerOrder,
    int chainLength,
    double contestedEditShare,
    CreditCheck creditCheck,
    boolean useOtherwise,
    boolean useStockBounds) {

  public WorkSettings {
    checkAtLeast("operationsPerDevice", operationsPerDevice, 0);
    checkAtLeast("operationCountSigma", operationCountSigma, 0);
    checkAtLeast("minLinesPerOrder", minLinesPerOrder, 1);
    checkAtMost("minLinesPerOrder", minLinesPerOrder, "maxLinesPerOrder", maxLinesPerOrder);
    checkAtLeast("chainLength", chainLength, 1);
    checkShare("contestedEditShare", contestedEditShare);
  }

  /** The weights of a rep's activities. */
  public record Mix(double order, double visit, double edit, double chain, double amendment) {
    public Mix {
      checkWeights("mix", List.of(order, visit, edit, chain, amendment), Double::doubleValue);
    }
  }

  /** How an order finds out that its account is on hold. */
  public enum CreditCheck {
    /** Expects the account's hold flag to be false. A merge of the account refuses the order. */
    @JsonProperty("expect")
    EXPECT,
    /** Subtracts the total from the account's credit, with a bound. A merge forwards it. */
    @JsonProperty("boundedAdd")
    BOUNDED_ADD
  }
}
