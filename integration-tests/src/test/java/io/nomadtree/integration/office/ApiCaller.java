package io.nomadtree.integration.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls one node as curl would, and checks every reply, and the body of every successful request,
 * against the OpenAPI description that the node serves. Texts write double quotes as single ones,
 * and the test's top-level path as a tilde. Thread-safe.
 *
 * @param resendTimeout for this long it resends a request that gets the status 503, as the protocol
 *     tells clients to. A busy machine can delay a healthy leader enough for that reply
 */
@SuppressWarnings("AnnotateFormatMethod")
record ApiCaller(String url, String token, String topPath, Duration resendTimeout) {
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static final Map<String, Schema> SCHEMAS = new ConcurrentHashMap<>();

  ApiCaller(String url, String token, String topPath) {
    this(url, token, topPath, Duration.ofSeconds(30));
  }

  ApiCaller withoutResends() {
    return new ApiCaller(url, token, topPath, Duration.ZERO);
  }

  /** Throws {@link NomadtreeException} for an error reply. */
  JsonNode get(String pathAndQuery, Object... arguments) {
    String target = expand(pathAndQuery.formatted(arguments));
    return send(createRequest(target).build(), null);
  }

  /** Returns the items of all pages. Any page can be short, as when it has taken over 1 s. */
  JsonNode getAllPages(String itemsKey, String pathAndQuery, Object... arguments) {
    JsonNode page = get(pathAndQuery, arguments);
    ArrayNode items = page.withArrayProperty(itemsKey);
    String path = pathAndQuery.substring(0, pathAndQuery.indexOf('?'));
    while (page.hasNonNull("nextPageToken")) {
      page = get("%s?pageToken=%s", path, page.get("nextPageToken").textValue());
      items.addAll(page.withArrayProperty(itemsKey));
    }
    return items;
  }

  JsonNode post(String path, String body, Object... arguments) {
    String text = expand(body.formatted(arguments));
    return send(createRequest(path).POST(HttpRequest.BodyPublishers.ofString(text)).build(), text);
  }

  JsonNode transact(String key, String... operations) {
    return post(
        "/v1/transact",
        "{'idempotencyKey':'~%s','operations':[%s]}",
        key,
        String.join(",", operations));
  }

  /** Returns the commit timestamp. */
  String commit(String... operations) {
    JsonNode verdict = transact(UUID.randomUUID().toString(), operations);
    assertThat(verdict.get("status").textValue()).as("%s", verdict).isEqualTo("committed");
    return verdict.get("commitTimestamp").textValue();
  }

  /** Returns the rules as {@code GET /v1/rules} does. */
  JsonNode setRules(String rules) {
    ObjectNode reply = (ObjectNode) post("/v1/rules/set", "{'rules':[%s]}", rules);
    assertThat(reply.remove("archived").booleanValue()).isTrue();
    return reply;
  }

  String fetchSequence(String target) {
    return post("/v1/sequence", "{'target':'%s'}", target).get("sequence").asText();
  }

  void deleteConsumer(String name) {
    post("/v1/consumers/delete", "{'name':'%s','sequence':'%s'}", name, fetchSequence("CONSUMERS"));
  }

  void reinstateSubject(String subject) {
    post(
        "/v1/devices/update",
        "{'subject':'%s','action':'REINSTATE','sequence':'%s'}",
        subject,
        fetchSequence("DEVICES"));
  }

  String getId(String path) {
    return get("/v1/tree?node=%s&depth=0", path).requiredAt("/node/id").textValue();
  }

  HttpRequest.Builder createRequest(String target) {
    return HttpRequest.newBuilder(URI.create(url + target))
        .timeout(Duration.ofSeconds(90))
        .header("Authorization", "Bearer " + token)
        .header("Content-Type", "application/json");
  }

  String expand(String text) {
    return text.replace('\'', '"').replace("~", topPath);
  }

  /** Returns one line for each item, with the values at {@code pointers}. */
  List<String> summarize(JsonNode items, String... pointers) {
    return items
        .valueStream()
        .map(
            item ->
                Stream.of(pointers)
                    .map(item::at)
                    .map(value -> value.isValueNode() ? value.asText() : value.toString())
                    .collect(Collectors.joining(" "))
                    .replace('"', '\'')
                    .replace(topPath, "~")
                    .replaceAll("\\([0-9a-f]{40}\\)", "(ID)")
                    .strip())
        .toList();
  }

  JsonNode getDescription() {
    return parse(
        exchange(HttpRequest.newBuilder(URI.create(url + "/openapi.json")).build()).body());
  }

  static HttpResponse<String> exchange(HttpRequest request) {
    try {
      return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException | InterruptedException e) {
      throw new NomadtreeException(ErrorCode.UNAVAILABLE, e.toString(), e);
    }
  }

  static JsonNode parse(String text) {
    try {
      return Json.parse(text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode send(HttpRequest request, @Nullable String body) {
    Instant deadline = Instant.now().plus(resendTimeout);
    HttpResponse<String> response = exchange(request);
    while (response.statusCode() == 503 && Instant.now().isBefore(deadline)) {
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      response = exchange(request);
    }
    JsonNode reply = parse(response.body());
    if (response.statusCode() != 200) {
      checkSchema("/components/responses/Error", reply);
      throw new NomadtreeException(
          ErrorCode.valueOf(reply.get("code").textValue()),
          reply.get("code").textValue() + ": " + reply.get("message").textValue());
    }
    String operation =
        "/paths/%s/%s"
            .formatted(
                request.uri().getPath().replace("/", "~1"),
                request.method().toLowerCase(Locale.ROOT));
    checkSchema(operation + "/responses/200", reply);
    if (body != null) {
      checkSchema(operation + "/requestBody", parse(body));
    }
    return reply;
  }

  private void checkSchema(String pointer, JsonNode value) {
    assertThat(SCHEMAS.computeIfAbsent(pointer, this::loadSchema).validate(value))
        .as("differences from %s", pointer)
        .isEmpty();
  }

  private Schema loadSchema(String pointer) {
    JsonNode description = getDescription();
    ObjectNode schema =
        (ObjectNode) description.requiredAt(pointer + "/content/application~1json/schema");
    schema = schema.deepCopy().set("$defs", description.requiredAt("/components/schemas"));
    return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
        .getSchema(parse(Json.format(schema).replace("#/components/schemas/", "#/$defs/")));
  }
}
