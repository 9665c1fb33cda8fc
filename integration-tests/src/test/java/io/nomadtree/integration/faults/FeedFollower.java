package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.simulator.checker.HistoryFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads the feed close to its end, where commits are still in progress. Not thread-safe. */
final class FeedFollower {
  private final OfficeClient client;
  private final String token;
  private final List<String> deliveredVerdicts = new ArrayList<>();
  private String cursor;

  /** Creates a consumer at the first event. {@code token} is an administrator's. */
  FeedFollower(OfficeClient client, String token) throws Exception {
    this.client = client;
    this.token = token;
    cursor =
        client
            .call(token, "/v1/consumers/create", "{\"name\":\"follower\"}")
            .get("cursor")
            .textValue();
  }

  /** Reads and acknowledges one page, and returns whether more follow. */
  boolean readPage() throws Exception {
    JsonNode page = client.call(token, "/v1/feed?limit=2000&cursor=" + cursor, null);
    for (JsonNode event : page.get("events")) {
      deliveredVerdicts.add(
          String.join(
              " ",
              event.get("timestamp").textValue(),
              event.get("transaction").textValue(),
              event.get("status").textValue()));
    }
    cursor = page.get("cursor").textValue();
    client.call(
        token,
        "/v1/consumers/acknowledge",
        "{\"name\":\"follower\",\"cursor\":\"" + cursor + "\"}");
    return page.get("hasMore").booleanValue();
  }

  /**
   * Asserts that the feed had exactly the verdicts that the devices received, in order, and returns
   * their count.
   */
  int checkDelivery(Path historyFile) throws Exception {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = readPage();
    }
    SortedMap<Long, String> expected = new TreeMap<>();
    HistoryFile.readEvents(
        historyFile,
        event -> {
          for (Verdict verdict : event.getVerdicts().getVerdictsList()) {
            expected.put(
                verdict.getTimestamp(),
                String.join(
                    " ",
                    Timestamps.format(verdict.getTimestamp()),
                    TransactionIds.format(verdict.getTransaction()),
                    verdict.getStatus().name().toLowerCase(Locale.ROOT)));
          }
        });
    assertThat(deliveredVerdicts).isEqualTo(List.copyOf(expected.values()));
    return deliveredVerdicts.size();
  }
}
