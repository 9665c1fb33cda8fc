package io.nomadtree.integration.device;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.server.json.Json;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The line protocol without a cluster. */
class DeviceProcessTest {
  private static final String PENDING_REQUEST = "{\"command\":\"pending\"}";

  @AutoClose
  private final JsonDevice device =
      new JsonDevice(Device.open(new MemoryStore(), ClientOptions.of(List.of(), "")), "");

  @Test
  void repliesWithTheDocumentedTreeAndExactDecimals() {
    JsonNode reply =
        device.execute(
            JsonDevice.formatTransaction(
                "{'op':'insert','parent':'/','name':'é','as':'a','fields':{'big':9007199254740993,'price':10.50,'sum':0.1,'none':null,'exp':1e3}}",
                "{'op':'add','node':'$a','field':'sum','delta':0.2}",
                "{'op':'insert','parent':'/é','as':'b','fields':{'to':{'ref':'$a','pinned':true}}}"));

    String expected =
        """
        {"id":"%1$s","name":"é","validFrom":null,"validTo":null,\
        "fields":{"big":9007199254740993,"exp":1000,"price":10.50,"sum":0.3},\
        "children":[{"id":"%2$s","name":null,"validFrom":null,"validTo":null,\
        "fields":{"to":{"ref":"%1$s","pinned":true}},"children":[]}]}\
        """
            .formatted(reply.at("/nodes/a").asText(), reply.at("/nodes/b").asText());
    assertThat(Json.format(device.read("/é"))).isEqualTo(expected);
    assertThat(device.read("/missing").isNull()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          not json                                                 | not valid JSON
          {'command':'pending'} {}                                 | not valid JSON
          {'command':'read','node':'/','node':'/'}                 | Duplicate field
          []                                                       | expected an object
          {}                                                       | "command" is missing
          {'command':'fly'}                                        | unknown command "fly"
          {'command':'sync','timeout':1}                           | unknown key "timeout"
          {'command':'sync','timeoutMillis':-1}                    | "timeoutMillis" is -1
          {'command':'subscribe','paths':['west']}                 | must start with /
          {'command':'subscribe','paths':'/west'}                  | expected an array
          {'command':'read','node':'west'}                         | node ID "west"
          {'command':'read','node':'/','at':'yesterday'}           | "at" is "yesterday"; expected a timestamp
          {'command':'readPage','pageToken':'*'}                   | "pageToken"
          {'command':'transact','operations':[]}                   | no operations
          {'command':'dismiss','transaction':'7'}                  | transaction ID "7"
          """)
  void rejectsABadRequest(String request, String expectedMessage) {
    assertThat(device.send(request).at("/error/message").asText()).contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'op':'add','node':'$a','field':'n','delta':-1,'minimum':0}   | unknown key "minimum"
          {'op':'add','node':'$a','field':'n','delta':-1,'min':0}       | would break its bound
          {'op':'add','node':'$a','field':'n','delta':'1'}              | expected a number
          {'op':'add','node':'$a','field':'n','delta':1e999999999}      | more than 100 characters
          {'op':'set','node':'$a','field':'n'}                          | "value" is missing
          {'op':'set','node':'$a','field':'n','value':[1]}              | of type array
          {'op':'set','node':'$b','field':'n','value':1}                | label "$b"
          {'op':'set','node':'/a/b','field':'n','value':1}              | path /a/b does not exist
          {'op':'insert','parent':'/','name':'a'}                       | already has a child
          {'op':'insert','parent':'/','as':'a'}                         | used twice
          {'op':'insert','parent':'/','placement':'far'}                | unknown placement
          {'op':'expect','node':'$a','field':'n','equals':null,'min':1} | excludes
          {'op':'delete','node':'/'}                                    | root cannot be deleted
          """)
  void rejectsABadOperationAndChangesNothing(String operation, String expectedMessage) {
    JsonNode reply =
        device.send(
            JsonDevice.formatTransaction(
                "{'op':'insert','parent':'/','name':'a','as':'a'}", operation));

    assertThat(reply.at("/error/message").asText())
        .startsWith("operation 1: ")
        .contains(expectedMessage);
    assertThat(device.getChildNames("/")).isEmpty();
    assertThat(device.execute(PENDING_REQUEST).get("pending")).isEmpty();
  }

  @Test
  void continuesAfterBlankInvalidAndOversizedLines() {
    String input =
        "\r\n{\"command\":\"\u00ff\"}\n" + " ".repeat(65 << 20) + "{}\n" + PENDING_REQUEST;

    assertThat(device.sendBytes(input.getBytes(ISO_8859_1)).lines())
        .satisfiesExactly(
            reply -> assertThat(reply).contains("MALFORMED", "UTF-8"),
            reply -> assertThat(reply).contains("LIMIT_EXCEEDED"),
            reply -> assertThat(reply).isEqualTo("{\"pending\":[]}"));
  }

  @Test
  void acceptsAByteOrderMark() {
    assertThat(device.sendBytes(("\ufeff" + PENDING_REQUEST + "\r\n").getBytes(UTF_8)))
        .isEqualTo("{\"pending\":[]}\n");
  }
}
