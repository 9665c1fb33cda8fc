package io.nomadtree.client.query;

import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;

/**
 * One group of a {@link TotalsQuery}. Its decimals have no trailing fraction zeros.
 *
 * @param key one value for each group field. A reference is a live one
 * @param sums by name. A node adds nothing to a sum for which it lacks a number
 * @param invalidCount the nodes in which a summed field has a value that is not a number
 */
public record TotalsGroup(
    List<Value> key, int count, Map<String, BigDecimal> sums, int invalidCount) {}
