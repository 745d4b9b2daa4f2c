package dev.tallymark.cli.remote;

import dev.tallymark.analyzer.privacy.BlindedTests;
import dev.tallymark.server.Json;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Puts together what the schema, the running programs and the depots' ledgers say about residency.
 */
final class ResidencyReport {
  private static final List<String> COUNTS = List.of("values", "tuples", "bytes");

  private final ObjectNode json = Json.object();
  private final SortedMap<String, ObjectNode> programs = new TreeMap<>();
  private final SortedMap<String, ObjectNode> authors = new TreeMap<>();
  private final SortedMap<String, ObjectNode> depots = new TreeMap<>();

  /**
   * Takes the replies to {@code GET /v1/schema}, {@code /v1/blinding} and {@code /v1/retention}.
   */
  ResidencyReport(JsonNode schema, JsonNode blinding, JsonNode retention) {
    ArrayNode streams = json.putArray("streams");
    for (JsonNode stream :
        Stream.of("streams", "references")
            .flatMap(kind -> schema.path(kind).valueStream())
            .toList()) {
      if (!stream.path("late").asBoolean(false)) {
        ObjectNode one = streams.addObject().put("name", stream.path("name").asString());
        one.set("private", columnsOf(stream, "private"::equals));
        one.set("blinded", columnsOf(stream, "blinded"::equals));
        one.set("open", columnsOf(stream, role -> !List.of("private", "blinded").contains(role)));
        one.set("offsite_ms", stream.has("offsite_ms") ? stream.get("offsite_ms") : one.nullNode());
      }
    }
    json.set("answers_kept_ms", retention.path("answers_ms"));
    json.set("caps", blinding.path("caps"));
    json.putArray("unanswered");
    for (JsonNode account : blinding.path("accounts")) {
      addTests(entry(programs, account.path("program").asString()), account);
      addTests(entry(authors, account.path("author").asString()), account);
    }
  }

  private static void addTests(ObjectNode sum, JsonNode account) {
    BlindedTests tests = testsOf(sum).plus(testsOf(account));
    sum.putObject("blinded_tests")
        .put("can_learn", tests.canLearn())
        .put("takes_apart", tests.takesApart())
        .put("open_values", tests.openValues())
        .put("constants", tests.constants());
  }

  private static BlindedTests testsOf(JsonNode entry) {
    JsonNode tests = entry.path("blinded_tests");
    return new BlindedTests(
        tests.path("constants").asLong(0),
        tests.path("open_values").asBoolean(false),
        tests.path("takes_apart").asBoolean(false));
  }

  /** Takes the reply to {@code GET /v1/programs/NAME}. */
  void addProgram(JsonNode program) {
    ObjectNode one = entry(programs, program.path("name").asString()).put("running", true);
    one.put("learns", program.path("learns").asString(""));
    ArrayNode leaves = one.putArray("leaves");
    for (JsonNode export : program.path("leaves")) {
      List<JsonNode> tokens = export.path("tokens").valueStream().toList();
      ObjectNode sent = leaves.addObject().put("relation", export.path("relation").asString());
      sent.putArray("clear")
          .addAll(export.path("columns").valueStream().filter(it -> !tokens.contains(it)).toList());
      sent.putArray("tokens").addAll(tokens);
    }
    one.putArray("offsite").addAll(program.path("offsite").valueStream().toList());
    one.putArray("kept")
        .addAll(program.path("state").valueStream().filter(ResidencyReport::isOffsite).toList());
  }

  /** Takes the reply to {@code GET /v1/disclosures}. */
  void addLedger(JsonNode ledger) {
    ObjectNode depot = entry(depots, ledger.path("depot").asString());
    for (JsonNode account : ledger.path("accounts")) {
      for (ObjectNode sum :
          List.of(
              depot,
              entry(programs, account.path("program").asString()),
              entry(authors, account.path("author").asString()))) {
        COUNTS.forEach(
            count -> sum.put(count, sum.path(count).asLong() + account.path(count).asLong()));
      }
    }
  }

  void addUnanswered(String depot) {
    json.withArrayProperty("unanswered").add(depot);
  }

  ObjectNode json() {
    json.putObject("programs").setAll(programs);
    json.putObject("authors").setAll(authors);
    json.putObject("depots").setAll(depots);
    return json;
  }

  private static boolean isOffsite(JsonNode kept) {
    return !kept.path("where").asString().startsWith("at each depot");
  }

  private static ObjectNode entry(Map<String, ObjectNode> entries, String name) {
    return entries.computeIfAbsent(
        name, _ -> Json.object().put("values", 0L).put("tuples", 0L).put("bytes", 0L));
  }

  private static JsonNode columnsOf(JsonNode stream, Predicate<String> role) {
    return Json.tree(
        stream
            .path("columns")
            .valueStream()
            .filter(column -> role.test(column.path("role").asString()))
            .map(column -> column.path("name").asString())
            .toList());
  }
}
