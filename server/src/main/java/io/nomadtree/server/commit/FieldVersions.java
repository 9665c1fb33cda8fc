package io.nomadtree.server.commit;

import io.nomadtree.core.Values;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.shard.FieldFact;
import io.nomadtree.server.shard.TextDigests;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.validation.MissingFact;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the versions of a field in the overlay and the read set, or requests the next page. */
record FieldVersions(WorkingTree tree, ReadSet facts, ReadRequests needs) {
  private static final int PAGE_GROWTH_FACTOR = 16;

  /** As {@link WorkingTree#findVersion}. */
  @Nullable FieldVersion findVersion(FieldState field, int age) {
    List<FieldVersion> written = field.written;
    int writeCount = written == null ? 0 : written.size();
    if (written != null && age < writeCount) {
      return written.get(writeCount - 1 - age);
    }
    int storedAge = age - writeCount;
    FieldVersion version = findStoredVersion(field, NodeHistory.LATEST, storedAge);
    if (version != null
        && storedAge < field.fullValueCount
        && TextDigests.isDigest(version.value())) {
      field.stored = null;
      throw requestVersion(field, storedAge);
    }
    return version;
  }

  /** Only the newest version at a past {@code timestamp} can be asked for. */
  @Nullable FieldVersion findStoredVersion(FieldState field, long timestamp, int age) {
    InsertedFields initialFields = field.owner.initialFields;
    if (initialFields != null) {
      return age == 0 ? createInitialVersion(field, initialFields.findValue(field.name)) : null;
    }
    FieldFact page =
        timestamp == NodeHistory.LATEST
            ? field.stored
            : getPastField(new Query.PastField(new Cell(field.node, field.name), timestamp));
    if (page != null && age < page.versions().size()) {
      return page.versions().get(age);
    }
    if (page != null && page.initialValue() != null) {
      return age == page.versions().size()
          ? createInitialVersion(field, page.initialValue())
          : null;
    }
    throw requestVersion(field, age);
  }

  private MissingFact requestVersion(FieldState field, int age) {
    needs.addField(field, age == 0 ? 1 : PAGE_GROWTH_FACTOR * age, NodeHistory.LATEST);
    return new MissingFact();
  }

  private FieldFact getPastField(Query.PastField past) {
    return WorkingTree.require(facts.pastFields, past, () -> needs.addQuery(past));
  }

  private @Nullable FieldVersion createInitialVersion(FieldState field, Value value) {
    return Values.isAbsent(value)
        ? null
        : new FieldVersion(tree.getHeader(field.node).creator(), value, Values.ABSENT);
  }
}
