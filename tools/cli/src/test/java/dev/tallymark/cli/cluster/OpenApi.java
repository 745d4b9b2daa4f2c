package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Makes calls, and holds what is sent and what comes back to {@code docs/openapi.yaml}. */
final class OpenApi {
  private final JsonNode document;
  private final SchemaRegistry schemas =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private final Set<String> succeeded = new TreeSet<>();

  OpenApi() throws IOException {
    document = new YAMLMapper().readTree(Files.readString(Shell.HOME.resolve("docs/openapi.yaml")));
    forbidUndocumentedMembers(document);
  }

  /** Such as {@code GET /v1/seals/{id}}. */
  Set<String> operations() {
    var all = new TreeSet<String>();
    document
        .get("paths")
        .forEachEntry(
            (path, methods) ->
                methods
                    .propertyNames()
                    .forEach(method -> all.add(method.toUpperCase(Locale.ROOT) + " " + path)));
    return all;
  }

  Set<String> succeeded() {
    return succeeded;
  }

  Reply call(Node node, String method, String target, String body, int status) throws Exception {
    String[] parts = target.split("[?&]", -1);
    String name =
        operations().stream()
            .filter(one -> (method + " " + parts[0]).matches(one.replaceAll("\\{\\w+}", "[^/]+")))
            .findFirst()
            .orElseThrow();
    JsonNode operation = operation(name);
    assertThat(operation.path("parameters").findValuesAsString("name"))
        .as(name)
        .containsAll(Stream.of(parts).skip(1).map(pair -> pair.replaceAll("=.*", "")).toList());
    if (status < 400 && operation.at("/requestBody/content").has("application/json")) {
      check(
          operation.at("/requestBody/content/application~1json/schema"),
          Json.MAPPER.readTree(body),
          name);
    }
    Reply reply = node.insist(method, target, body).is(status);
    check(
        name,
        status,
        reply.response().headers().firstValue("Content-Type").orElse(""),
        reply.text());
    return reply;
  }

  void check(String name, int status, String contentType, String body) {
    JsonNode response =
        operation(name).get("responses").path(status == 401 ? "default" : Integer.toString(status));
    assertThat(response.isMissingNode())
        .as("%s gave %s, which is not listed", name, status)
        .isFalse();
    JsonNode content =
        (response.has("$ref")
                ? document.at(response.get("$ref").asString().substring(1))
                : response)
            .path("content");
    String type = contentType.replaceAll(";.*", "");
    if (content.isMissingNode()) {
      assertThat(body).as(name).isEmpty();
    } else if (!content.has("*/*")) {
      assertThat(content.propertyNames()).as(name).contains(type);
      if (type.matches(".*[/+]json")) {
        check(content.get(type).get("schema"), Json.MAPPER.readTree(body), name);
      }
    }
    if (status < 300) {
      succeeded.add(name);
    }
  }

  void check(String schema, JsonNode value) {
    check(document.at("/components/schemas").required(schema), value, schema);
  }

  private void check(JsonNode schema, JsonNode value, String what) {
    ObjectNode whole =
        ((ObjectNode) schema).deepCopy().set("components", document.get("components"));
    assertThat(schemas.getSchema(whole).validate(value)).as("%s: %s", what, value).isEmpty();
  }

  private JsonNode operation(String name) {
    String[] words = name.split(" ", 2);
    return document.get("paths").get(words[1]).get(words[0].toLowerCase(Locale.ROOT));
  }

  /** Clients must expect members to be added, so the document allows them. This test does not. */
  private static void forbidUndocumentedMembers(JsonNode json) {
    json.forEach(OpenApi::forbidUndocumentedMembers);
    if (json.has("properties")) {
      ((ObjectNode) json).put("additionalProperties", false);
    }
  }
}
