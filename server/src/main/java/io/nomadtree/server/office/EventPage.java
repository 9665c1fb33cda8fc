package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.json.Json;
import java.util.ArrayList;
import java.util.List;

/**
 * The formatted events of the first {@code coveredCount} transactions of a list.
 *
 * @param texts each writes one or more events, with commas between them
 * @param isFull whether it has reached a limit, so that no further event may follow
 */
record EventPage(List<Json.TextWriter> texts, int eventCount, int coveredCount, boolean isFull) {
  static final EventPage EMPTY = new EventPage(List.of(), 0, 0, false);

  /** {@code next} is that of the transactions which follow this page's list. */
  EventPage appendPage(EventPage next) {
    if (isFull) {
      return this;
    }
    List<Json.TextWriter> allTexts = new ArrayList<>(texts);
    allTexts.addAll(next.texts);
    return new EventPage(
        allTexts, eventCount + next.eventCount, coveredCount + next.coveredCount, next.isFull);
  }

  /** Returns a value for {@link Json#write}. */
  JsonNode toArray() {
    return Json.createRawValue(
        output -> {
          output.write('[');
          for (int index = 0; index < texts.size(); index++) {
            if (index > 0) {
              output.write(',');
            }
            texts.get(index).writeText(output);
          }
          output.write(']');
        });
  }
}
