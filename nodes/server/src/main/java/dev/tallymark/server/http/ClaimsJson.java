package dev.tallymark.server.http;

import dev.tallymark.depot.SourceClaim;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Sources' claims on streams, as the HTTP interface has them. */
final class ClaimsJson {
  private ClaimsJson() {}

  /** A null removes its claim. */
  static Map<String, SourceClaim> readChange(JsonNode json) {
    var malformed =
        new Problem(
            400,
            "`claims` is an object whose members each name a stream, or are null. Nothing was done.");
    if (!json.isObject() && !json.isMissingNode()) {
      throw malformed;
    }
    var claims = new TreeMap<String, SourceClaim>();
    for (var one : json.properties()) {
      if (!OffsetsJson.isName(one.getKey())
          || !(one.getValue().isNull() || isName(one.getValue()))) {
        throw malformed;
      }
      claims.put(
          one.getKey(),
          new SourceClaim(one.getValue().isNull() ? "" : one.getValue().stringValue(), Time.NEVER));
    }
    return claims;
  }

  static List<String> readNames(JsonNode json) {
    if (!json.isMissingNode()
        && !(json.isArray() && json.valueStream().allMatch(ClaimsJson::isName))) {
      throw new Problem(400, "`claims` must list claims by name. Nothing was done.");
    }
    return json.valueStream().map(JsonNode::stringValue).toList();
  }

  private static boolean isName(JsonNode json) {
    return json.isString() && OffsetsJson.isName(json.stringValue());
  }
}
