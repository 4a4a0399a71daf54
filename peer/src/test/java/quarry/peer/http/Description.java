package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The OpenAPI description, read strictly: a field that it does not mention is an error. */
final class Description {
  private static final JsonNode API =
      JsonMapper.shared().readTree(Resources.class.getResourceAsStream("openapi.json"));

  private Description() {}

  /** Each as {@link #signature} writes it. */
  static List<String> operations() {
    List<String> operations = new ArrayList<>();
    for (var path : API.get("paths").properties()) {
      for (var method : path.getValue().properties()) {
        List<String> query =
            method
                .getValue()
                .path("parameters")
                .valueStream()
                .map(Description::follow)
                .filter(parameter -> parameter.get("in").asString().equals("query"))
                .map(parameter -> parameter.get("name").asString())
                .toList();
        operations.add(signature(method.getKey(), path.getKey(), query));
      }
    }
    return operations;
  }

  static String signature(String method, String path, List<String> query) {
    return method.toUpperCase(Locale.ROOT) + " " + path + " " + query;
  }

  static void check(Route route, int status, JsonNode body) {
    JsonNode responses =
        API.get("paths")
            .get(route.path())
            .get(route.method().toLowerCase(Locale.ROOT))
            .get("responses");
    JsonNode response = responses.get(responses.has("" + status) ? "" + status : "default");
    check(follow(response).get("content").get("application/json").get("schema"), body);
  }

  private static void check(JsonNode reference, JsonNode value) {
    JsonNode schema = follow(reference);
    if (schema.has("enum")) {
      assertThat(schema.get("enum").values()).contains(value);
    }
    if (!schema.has("type")) {
      return;
    }
    String type = value.getNodeType().name().toLowerCase(Locale.ROOT);
    assertThat(schema.get("type").toString())
        .as("the type of %s", value)
        .containsAnyOf(type, value.isIntegralNumber() ? "integer" : type);
    if (value.isArray()) {
      value.forEach(item -> check(schema.get("items"), item));
    } else if (value.isObject()) {
      schema
          .path("required")
          .forEach(name -> assertThat(value.propertyNames()).contains(name.asString()));
      value.forEachEntry((name, member) -> {
        JsonNode described =
            schema.has("properties")
                ? schema.get("properties").get(name)
                : schema.get("additionalProperties");
        assertThat(described).as("the description of %s", name).isNotNull();
        check(described, member);
      });
    }
  }

  private static JsonNode follow(JsonNode node) {
    return node.has("$ref") ? API.requiredAt(node.get("$ref").asString().substring(1)) : node;
  }
}
