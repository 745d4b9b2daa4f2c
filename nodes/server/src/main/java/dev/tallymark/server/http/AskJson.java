package dev.tallymark.server.http;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.server.Json;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.question.Ask;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What {@code ask} says besides its answers. */
final class AskJson {
  private AskJson() {}

  static ObjectNode question(Ask ask, Source linked) {
    ObjectNode json =
        Json.object()
            .put("start", FleetJson.time(ask.covered().start()))
            .put("since", FleetJson.time(ask.covered().firstFact()))
            .put("through", FleetJson.time(ask.through()))
            .put("rules", digestOfImports(linked));
    ObjectNode outputs = json.putObject("outputs");
    ask.outputs().forEach(output -> outputs.set(output.name(), columns(output)));
    return json;
  }

  /** By this a client that asks again, after a node was lost, knows that it asks the same. */
  private static String digestOfImports(Source linked) {
    String texts =
        new LinkedText(linked.text())
            .imported().keySet().stream()
                .map(one -> one.name() + "\0" + one.text())
                .collect(Collectors.joining("\0"));
    return UUID.nameUUIDFromBytes(texts.getBytes(StandardCharsets.UTF_8)).toString();
  }

  /**
   * For the last line. It has no member if there is nothing to tell, and null for what is unknown.
   */
  static ObjectNode caveats(Ask ask, boolean withWarnings) {
    ObjectNode json = Json.object();
    if (withWarnings && !ask.warnings().isEmpty()) {
      json.set("warnings", Json.tree(ask.warnings()));
    }
    putCount(json, "undefined_results", ask.undefinedResults());
    return json;
  }

  static void putCount(ObjectNode json, String name, OptionalLong count) {
    if (count.isEmpty()) {
      json.putNull(name);
    } else if (count.getAsLong() > 0) {
      json.put(name, count.getAsLong());
    }
  }

  static ArrayNode columns(Relation relation) {
    ArrayNode columns = Json.MAPPER.createArrayNode();
    relation
        .columns()
        .forEach(
            column ->
                columns
                    .addObject()
                    .put("name", column.name())
                    .put("type", column.type().name().toLowerCase(Locale.ROOT)));
    if (StateOutput.is(relation)) {
      ((ObjectNode) columns.get(columns.size() - 1)).put("role", StateOutput.CHANGE);
    }
    return columns;
  }

  static ObjectNode progress(long through, long answers, Optional<Tally.Usage> usage) {
    ObjectNode json = Json.object().put("through", FleetJson.time(through)).put("answers", answers);
    usage
        .map(known -> UsageJson.of(known).at("/meters/backfill"))
        .filter(backfill -> !backfill.isMissingNode())
        .ifPresent(backfill -> json.set("backfill", backfill));
    return json;
  }
}
