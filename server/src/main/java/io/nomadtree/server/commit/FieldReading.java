package io.nomadtree.server.commit;

import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import java.util.function.Predicate;

/** The {@code actual} value of a field after the own operations that are {@code isEarlier}. */
record FieldReading(Cell cell, Value actual, Predicate<OwnOperation> isEarlier) {}
