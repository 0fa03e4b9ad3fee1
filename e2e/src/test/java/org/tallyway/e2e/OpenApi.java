package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.sandbox.cluster.LocalNode;

/** docs/openapi.yaml, and a JSON Schema validator over it. */
final class OpenApi {
  private static final String NAME = "https://tallyway.invalid/openapi.json";
  private static final JsonNode SPEC = read();
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDialect(
          Dialects.getOpenApi31(), builder -> builder.schemas(Map.of(NAME, SPEC.toString())));

  /** One method on one path. */
  record Operation(String method, String path) {
    private String pointer() {
      return "/paths/" + path.replace("/", "~1") + "/" + method.toLowerCase(Locale.ROOT);
    }

    private JsonNode at(String field) {
      return SPEC.at(pointer() + "/" + field);
    }

    /** The statuses that a request with the right token may get. */
    List<Integer> statuses() {
      return at("description").asText().contains("409")
          ? List.of(200, 400, 404, 409, 429, 503)
          : List.of(200, 400, 404, 429, 503);
    }

    private Stream<JsonNode> parameters() {
      return at("parameters")
          .valueStream()
          .map(each -> each.has("$ref") ? SPEC.at(target(each)) : each);
    }

    Stream<String> queryNames() {
      return parameters()
          .filter(each -> each.path("in").asText().equals("query"))
          .map(each -> each.path("name").asText());
    }

    String id() {
      return at("operationId").asText();
    }

    boolean servedBy(Role role) {
      return at("tags").valueStream().anyMatch(tag -> tag.asText().equals(role.label()));
    }

    /** The token that opens it on this node; empty if it is public. */
    String tokenOn(LocalNode node) {
      return at("security")
          .valueStream()
          .map(scheme -> Token.valueOf(scheme.fieldNames().next().toUpperCase(Locale.ROOT)))
          // A route that two roles serve takes each one's own token.
          .sorted(Comparator.comparing(kind -> !kind.label().equals(node.node().role().label())))
          .map(kind -> Tokens.read(node.files().token(kind)).newest())
          .findFirst()
          .orElse("");
    }

    /** Whether a route for the transport takes this token too, as the node's own party's. */
    boolean alsoTakes(String token, LocalNode node) {
      return at("security").valueStream().anyMatch(scheme -> scheme.has(Token.FETCH.label()))
          && Tokens.read(node.files().token(Token.ADMIN)).accepts(token);
    }

    /** The routes that it stands for: one, or one for each value of a listed path parameter. */
    Stream<String> routes() {
      List<String> listed =
          parameters()
              .filter(each -> each.path("in").asText().equals("path"))
              .flatMap(each -> each.at("/schema/enum").valueStream())
              .map(JsonNode::asText)
              .toList();
      String route = withoutNames(toString());
      return listed.isEmpty()
          ? Stream.of(route)
          : listed.stream().map(value -> route.replace("{}", value));
    }

    /** The path and query, with the example of each parameter that has one. */
    String examplePath() {
      String filled = path;
      var query = new StringJoiner("&", "?", "").setEmptyValue("");
      for (JsonNode parameter : parameters().filter(each -> each.has("example")).toList()) {
        String name = parameter.path("name").asText();
        String example = parameter.path("example").asText();
        filled = filled.replace("{" + name + "}", example);
        if (parameter.path("in").asText().equals("query")) {
          query.add(name + "=" + example);
        }
      }
      return filled + query;
    }

    /** Empty unless it takes JSON. */
    byte[] exampleBody() {
      return at("requestBody/content/application~1json/example").toString().getBytes(UTF_8);
    }

    void checkRequest(byte[] body) {
      check(pointer() + "/requestBody/content/application~1json/schema", new String(body, UTF_8));
    }

    void checkReply(Web.Reply reply) {
      String response =
          at("responses").has("" + reply.status())
              ? pointer() + "/responses/" + reply.status()
              : target(at("responses/default"));
      String content =
          response + "/content/" + reply.type().replaceFirst(";.*", "").replace("/", "~1");
      assertThat(SPEC.at(content).isObject()).as("%s may answer %s", this, reply).isTrue();
      check(content + "/schema", reply.body());
    }

    private void check(String schema, String json) {
      if (!SPEC.at(schema).isMissingNode()) {
        assertThat(
                SCHEMAS
                    .getSchema(SchemaLocation.of(NAME + "#" + schema))
                    .validate(json, InputFormat.JSON))
            .as("%s: %.2000s", this, json)
            .isEmpty();
      }
    }

    @Override
    public String toString() {
      return method + " " + path;
    }
  }

  private OpenApi() {}

  /** In the order of the file. */
  static List<Operation> operations(Role role) {
    return SPEC.path("paths").properties().stream()
        .flatMap(
            path ->
                path.getValue().properties().stream()
                    .map(
                        method ->
                            new Operation(method.getKey().toUpperCase(Locale.ROOT), path.getKey())))
        .filter(operation -> operation.servedBy(role))
        .toList();
  }

  /** A route with its parameters' names left out. */
  static String withoutNames(String route) {
    return route.replaceAll("\\{\\w+}", "{}");
  }

  private static String target(JsonNode reference) {
    return reference.path("$ref").asText().substring(1);
  }

  /** Clients must allow new fields in a reply, but here an undocumented one is a fault. */
  private static JsonNode read() {
    try {
      JsonNode spec = new YAMLMapper().readTree(Cluster.ROOT.resolve("docs/openapi.yaml").toFile());
      spec.at("/components/schemas")
          .valueStream()
          .filter(schema -> schema.has("properties"))
          .forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
      return spec;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
