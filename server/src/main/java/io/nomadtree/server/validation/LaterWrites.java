package io.nomadtree.server.validation;

import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import java.util.List;

/** Tells the rules which facts come from work that had committed after the current resend. */
public record LaterWrites(ResendOrder order) {
  /** Returns whether a later write has replaced the effect of an addition to {@code cell}. */
  public boolean supersedesAddition(Cell cell) {
    return order.locateFieldWrite(cell, OperationKind.ADD) == ResendOrder.Position.SUPERSEDED;
  }

  /** Returns the {@code headers} that are from the backup or from earlier resends. */
  public List<Header> listEarlierHeaders(List<Header> headers) {
    return headers.stream()
        .filter(header -> order.resend.getRelation(header.writer()) == Resend.Relation.EARLIER)
        .toList();
  }

  /** Returns whether all {@code headers} are ordered, and one is of a later move or rename. */
  public boolean includesRelocation(List<Header> headers) {
    Resend resend = order.resend;
    return headers.stream().allMatch(header -> resend.getRelation(header.writer()).isOrdered())
        && headers.stream()
            .anyMatch(
                header ->
                    !header.isCreation()
                        && !header.isTombstone()
                        && resend.isLater(header.writer()));
  }
}
