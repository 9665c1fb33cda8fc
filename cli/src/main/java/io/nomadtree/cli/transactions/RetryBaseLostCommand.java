package io.nomadtree.cli.transactions;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "retry-base-lost",
    description = "After a restore, retry all work that failed with BASE_LOST, without consent.")
final class RetryBaseLostCommand extends ResolvingCommand {
  /** Small enough for a page to be answered within the client's timeout. */
  private static final int PAGE_SIZE = 200;

  @Override
  boolean resolveFailures() throws IOException, InterruptedException {
    long committedCount = 0;
    long previousCommittedCount;
    long remainingCount;

    // Work on one page can wait for work on a later one.
    do {
      previousCommittedCount = committedCount;
      remainingCount = 0;
      String after = null;
      do {
        JsonNode page =
            postAction(
                "retry-base-lost", Json.createObject().put("after", after).put("limit", PAGE_SIZE));
        committedCount += page.get("verdicts").size();
        remainingCount += page.get("remaining").size();
        after = page.get("nextAfter").textValue();
      } while (after != null);
    } while (remainingCount > 0 && committedCount > previousCommittedCount);

    getOutput()
        .printf(
            "Committed: %d. Still in the inbox with BASE_LOST: %d.%n",
            committedCount, remainingCount);
    return remainingCount == 0;
  }
}
