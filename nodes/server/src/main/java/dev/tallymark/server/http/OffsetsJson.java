package dev.tallymark.server.http;

import dev.tallymark.depot.SourceOffset;
import dev.tallymark.depot.SourceStep;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A source's offsets as the HTTP interface has them. */
final class OffsetsJson {
  /** Room to name every offset that a depot can keep. */
  static final int MAX_BYTES = 8 << 20;

  private OffsetsJson() {}

  static SourceStep step(JsonNode json) {
    if (json.isEmpty()
        || !List.of("after", "before", "reached").containsAll(json.propertyNames())) {
      throw new Problem(
          400,
          "With `?offsets=true` the first line has `after`, `before` or `reached`, and nothing else.");
    }
    return new SourceStep(
        read(json.path("after")), read(json.path("before")), read(json.path("reached")), List.of());
  }

  static Map<String, SourceOffset> read(JsonNode json) {
    return read(json, false);
  }

  private static Map<String, SourceOffset> read(JsonNode json, boolean mayRemove) {
    if (!json.isObject() && !json.isMissingNode()) {
      throw malformed();
    }
    var offsets = new TreeMap<String, SourceOffset>();
    for (var one : json.properties()) {
      if (!isName(one.getKey())) {
        throw malformed();
      }
      boolean removed = mayRemove && one.getValue().isNull();
      offsets.put(
          one.getKey(), removed ? new SourceOffset("", -1, 0, Time.NEVER) : offset(one.getValue()));
    }
    return offsets;
  }

  /** A null removes its partition. */
  static Map<String, SourceOffset> readChange(JsonNode json) {
    return read(json, true);
  }

  private static SourceOffset offset(JsonNode json) {
    var offset =
        new SourceOffset(
            json.path("topic_id").stringValueOpt().filter(OffsetsJson::isName).orElse(""),
            whole(json.path("epoch"), -1),
            whole(json.path("offset"), -1),
            whole(json.path("mark"), Time.NEVER),
            json.has("trail")
                ? json.path("trail")
                    .stringValueOpt()
                    .filter(OffsetsJson::isName)
                    .orElseThrow(OffsetsJson::malformed)
                : "");
    if (offset.topicId().isEmpty()
        || offset.offset() < 0
        || !List.of("topic_id", "epoch", "offset", "mark", "trail")
            .containsAll(json.propertyNames())) {
      throw malformed();
    }
    return offset;
  }

  private static long whole(JsonNode json, long ifMissing) {
    if (json.isMissingNode()) {
      return ifMissing;
    }
    if (!json.isIntegralNumber() || !json.canConvertToLong()) {
      throw malformed();
    }
    return json.longValue();
  }

  /** Whether it has no control character, and no half of a character. */
  static boolean isName(String text) {
    return text.codePoints().noneMatch(c -> c < ' ' || Character.getType(c) == Character.SURROGATE);
  }

  static ObjectNode write(Map<String, SourceOffset> offsets) {
    ObjectNode all = Json.object();
    offsets.forEach(
        (partition, offset) -> {
          ObjectNode one =
              all.putObject(partition)
                  .put("topic_id", offset.topicId())
                  .put("epoch", offset.epoch())
                  .put("offset", offset.offset());
          if (offset.mark() != Time.NEVER) {
            one.put("mark", offset.mark());
          }
          if (!offset.trail().isEmpty()) {
            one.put("trail", offset.trail());
          }
        });
    return all;
  }

  private static Problem malformed() {
    return new Problem(
        400,
        "Offsets are an object with a member for each partition. That has a `topic_id`, an `offset` from 0, and perhaps an `epoch` and a `mark`, which are integers, and a `trail`, which is a string. Nothing was done.");
  }
}
