package io.nomadtree.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.WatchFrame;
import io.nomadtree.protocol.WatchRequest;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The OpenAPI description of a node. It cannot drift from the routes: the resource {@code
 * openapi.json} decides which parameters a {@link JsonEndpoint} accepts, and the entries of the
 * protobuf routes are generated from their message types. Thread-safe.
 */
final class ApiDescription {
  private final ObjectNode resource;
  private final List<Endpoint<?>> endpoints;
  private @Nullable String text;

  ApiDescription(List<Endpoint<?>> endpoints) {
    this.endpoints = endpoints;
    try (InputStream input = ApiDescription.class.getResourceAsStream("openapi.json")) {
      resource = (ObjectNode) Json.parse(input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the decoder for a route such as {@code GET /v1/tree}, which must be described. */
  JsonParameters getParameters(String route) {
    String[] parts = route.split(" ", 2);
    JsonNode operation =
        resource.required("paths").required(parts[1]).required(parts[0].toLowerCase(Locale.ROOT));
    if (operation.has("requestBody") && !operation.has("parameters")) {
      return new JsonParameters(
          operation.requiredAt("/requestBody/content/application~1json/schema"));
    }
    ObjectNode schema = Json.createObject();
    for (JsonNode parameter : operation.path("parameters")) {
      String name = parameter.get("name").textValue();
      schema.withObjectProperty("properties").set(name, parameter.get("schema"));
      if (parameter.path("required").asBoolean()) {
        schema.withArrayProperty("required").add(name);
      }
    }
    return new JsonParameters(schema);
  }

  /** Builds the document on first use, to keep that out of a node's start. */
  synchronized String getDocument() {
    if (text == null) {
      text = formatDocument();
    }
    return text;
  }

  private String formatDocument() {
    ObjectNode document = resource.deepCopy();
    for (Endpoint<?> endpoint : endpoints) {
      // The resource names the reply's type where it does not follow from the request's.
      Descriptor request = endpoint.prototype().getDescriptorForType();
      String responseName =
          resource
              .path("paths")
              .path(endpoint.path())
              .at("/post/x-response-message")
              .asText(request.getName().replaceFirst("Request$", "Response"));
      addOperation(
          document,
          endpoint.path(),
          request,
          request.getFile().findMessageTypeByName(responseName));
    }
    addOperation(document, "/v1/sync", SyncRequest.getDescriptor(), SyncFrame.getDescriptor());
    addOperation(document, "/v1/watch", WatchRequest.getDescriptor(), WatchFrame.getDescriptor());
    return Json.format(document);
  }

  private static void addOperation(
      ObjectNode document, String path, Descriptor request, @Nullable Descriptor response) {
    ObjectNode schemas = document.withObject("/components/schemas");
    ObjectNode operation =
        document.withObjectProperty("paths").withObjectProperty(path).withObjectProperty("post");
    operation.put("operationId", request.getName().replaceFirst("Request$", ""));
    addContent(operation.putObject("requestBody").put("required", true), request, schemas);
    ObjectNode responses = operation.putObject("responses");
    addContent(responses.putObject("200").put("description", "Success"), response, schemas);
    responses.putObject("default").put("$ref", "#/components/responses/Error");
  }

  private static void addContent(ObjectNode body, @Nullable Descriptor type, ObjectNode schemas) {
    ObjectNode content = body.putObject("content");
    content.putObject(BodyFormat.BINARY.getMediaType());
    ObjectNode json = content.putObject(BodyFormat.JSON.getMediaType());
    if (type != null) {
      json.set("schema", describeMessage(type, schemas));
    }
  }

  /** Adds the schema of protobuf's JSON mapping to {@code schemas}, and returns a reference. */
  private static ObjectNode describeMessage(Descriptor type, ObjectNode schemas) {
    if (!schemas.has(type.getFullName())) {
      ObjectNode properties =
          schemas
              .putObject(type.getFullName())
              .put("type", "object")
              .put("additionalProperties", false)
              .putObject("properties");
      for (FieldDescriptor field : type.getFields()) {
        properties.set(field.getJsonName(), describeField(field, schemas));
      }
    }
    return Json.createObject().put("$ref", "#/components/schemas/" + type.getFullName());
  }

  private static ObjectNode describeField(FieldDescriptor field, ObjectNode schemas) {
    if (field.isMapField()) {
      FieldDescriptor value = field.getMessageType().findFieldByName("value");
      return createSchema("object").set("additionalProperties", describeField(value, schemas));
    }
    ObjectNode element =
        switch (field.getJavaType()) {
          case INT -> createSchema("integer");
          case LONG -> createSchema("string").put("pattern", "^-?[0-9]+$");
          case FLOAT, DOUBLE -> createSchema("number");
          case BOOLEAN -> createSchema("boolean");
          case STRING -> createSchema("string");
          case BYTE_STRING -> createSchema("string").put("contentEncoding", "base64");
          case ENUM -> {
            ObjectNode schema = createSchema("string");
            ArrayNode names = schema.putArray("enum");
            field.getEnumType().getValues().forEach(value -> names.add(value.getName()));
            yield schema;
          }
          case MESSAGE -> describeMessage(field.getMessageType(), schemas);
        };
    return field.isRepeated() ? createSchema("array").set("items", element) : element;
  }

  private static ObjectNode createSchema(String type) {
    return Json.createObject().put("type", type);
  }
}
