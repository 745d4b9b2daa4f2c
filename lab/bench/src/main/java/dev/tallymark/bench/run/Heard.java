package dev.tallymark.bench.run;

import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * An answer as it came to a subscriber.
 *
 * @param link the connection
 * @param seal the id of its evidence, or empty
 * @param need the latest time that its label names
 * @param depots that its label names: {@code all}, or names with commas between
 * @param row its values with spaces between
 */
public record Heard(
    long arrival, String link, String seal, OptionalLong need, String depots, String row) {
  static Heard of(long arrival, String link, JsonNode answer) {
    JsonNode needs = answer.get("seal").get("needs");
    return new Heard(
        arrival,
        link,
        answer.get("seal").get("id").asString(""),
        needs.valueStream().mapToLong(need -> need.get("through").asLong()).max(),
        needs
            .valueStream()
            .map(need -> need.get("depots"))
            .flatMap(depots -> depots.isArray() ? depots.valueStream() : Stream.of(depots))
            .map(JsonNode::asString)
            .distinct()
            .collect(Collectors.joining(",")),
        answer.get("row").valueStream().map(JsonNode::asString).collect(Collectors.joining(" ")));
  }
}
