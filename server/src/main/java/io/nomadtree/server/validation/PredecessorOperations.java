package io.nomadtree.server.validation;

import io.nomadtree.core.codec.DecodedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operations of one stored predecessor, without their values. Its lists are in queue order. */
final class PredecessorOperations {
  private final List<OwnOperation> operations;
  private @Nullable List<OwnOperation> divergentOperations;
  private @Nullable Map<Fact, List<OwnOperation>> operationsByFact;

  PredecessorOperations(ChainLink link, DecodedTransaction transaction) {
    operations =
        IntStream.range(0, transaction.operations().size())
            .mapToObj(index -> OwnOperation.create(link, transaction, index))
            .toList();
  }

  List<OwnOperation> getAll() {
    return operations;
  }

  List<OwnOperation> listDivergent() {
    if (divergentOperations == null) {
      divergentOperations = operations.stream().filter(OwnOperation::isDivergent).toList();
    }
    return divergentOperations;
  }

  List<OwnOperation> listByFact(Fact fact) {
    if (operationsByFact == null) {
      operationsByFact = new HashMap<>();
      for (OwnOperation own : operations) {
        for (Fact named : own.listNamedFacts()) {
          operationsByFact.computeIfAbsent(named, _ -> new ArrayList<>(1)).add(own);
        }
      }
    }
    return operationsByFact.getOrDefault(fact, List.of());
  }
}
