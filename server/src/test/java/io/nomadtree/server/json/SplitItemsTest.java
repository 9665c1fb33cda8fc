package io.nomadtree.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class SplitItemsTest {
  private static final String PAGE =
      """
      {"lostAfter":"7","events":[{"events":[[],1.50,0.00000000000000000001],"name":"é"},{}],"shards":[1],"hasMore":true}""";

  private final StringWriter lines = new StringWriter();

  @Test
  void writesEachItemAsAnExactAsciiLine() throws IOException {
    JsonNode members = splitItems(PAGE);

    JsonNode first = Json.parse(PAGE.getBytes(UTF_8)).at("/events/0");
    assertThat(lines.toString()).isEqualTo(Json.formatAscii(first) + "\n{}\n").contains("1.50,");
    assertThat(Json.format(members))
        .isEqualTo("{\"lostAfter\":\"7\",\"shards\":[1],\"hasMore\":true}");
  }

  @Test
  void rejectsEachTruncatedReply() {
    for (int length = 0; length < PAGE.length(); length++) {
      String prefix = PAGE.substring(0, length);
      assertThatThrownBy(() -> splitItems(prefix), prefix).isInstanceOf(IOException.class);
    }
  }

  private JsonNode splitItems(String text) throws IOException {
    return Json.splitItems(new ByteArrayInputStream(text.getBytes(UTF_8)), "events", lines);
  }
}
