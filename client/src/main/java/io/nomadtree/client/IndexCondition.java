package io.nomadtree.client;

import io.nomadtree.protocol.QueryRequest;
import org.jspecify.annotations.Nullable;

/**
 * Builds the request for {@link ServerClient#queryIndex}. The values are those that {@link
 * TransactionBuilder#set} takes.
 */
public final class IndexCondition {
  private IndexCondition() {}

  /** Selects the nodes whose field has one of {@code values}. */
  public static QueryRequest.Builder equalTo(String index, Object... values) {
    QueryRequest.Builder request = QueryRequest.newBuilder().setIndex(index);
    for (Object value : values) {
      request.addEquals(FieldValues.toValue(value));
    }
    return request;
  }

  /** The bounds are inclusive. Both are numbers or both are texts, and one can be null. */
  public static QueryRequest.Builder between(
      String index, @Nullable Object min, @Nullable Object max) {
    QueryRequest.Builder request = QueryRequest.newBuilder().setIndex(index);
    if (min != null) {
      request.setMin(FieldValues.toValue(min));
    }
    return max == null ? request : request.setMax(FieldValues.toValue(max));
  }

  public static QueryRequest.Builder startingWith(String index, String prefix) {
    return QueryRequest.newBuilder().setIndex(index).setPrefix(prefix);
  }
}
