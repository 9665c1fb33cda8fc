package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.Timestamps;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Iterator;
import java.util.stream.Stream;

/** The JSON stream of {@code /v1/watch}. */
final class WatchReader implements AutoCloseable {
  private final Stream<String> lines;
  private final Iterator<String> frames;

  /** Returns after the first frame, from which on changes are reported. */
  WatchReader(ApiCaller caller, String subscription) throws IOException, InterruptedException {
    String body = caller.expand("{'subscriptions':[" + subscription + "]}");
    HttpRequest request =
        caller.createRequest("/v1/watch").POST(HttpRequest.BodyPublishers.ofString(body)).build();
    lines = ApiCaller.HTTP.send(request, HttpResponse.BodyHandlers.ofLines()).body();
    frames = lines.iterator();
    assertThat(frames.next()).isEqualTo("{\"changed\":{}}");
  }

  /**
   * Returns the timestamp of the next change after {@code after}, or the code of the error that
   * ends the stream. It skips the frames that only report a gap.
   */
  String readChange(String after) {
    while (true) {
      JsonNode frame = ApiCaller.parse(frames.next());
      String timestamp = Timestamps.format(frame.at("/changed/timestamp").asLong());
      if (frame.has("error")) {
        assertThat(frames.hasNext()).isFalse();
        return frame.at("/error/code").textValue();
      } else if (timestamp.compareTo(after) > 0) {
        return timestamp;
      }
    }
  }

  @Override
  public void close() {
    lines.close();
  }
}
