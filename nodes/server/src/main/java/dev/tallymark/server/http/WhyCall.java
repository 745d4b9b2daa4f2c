package dev.tallymark.server.http;

import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.why.Explanation;
import dev.tallymark.tally.why.Reason;
import dev.tallymark.tally.why.Why;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code POST /v1/programs/{name}/why}: why a row is an answer, or is not. */
final class WhyCall {
  private static final int MAX_BODY_BYTES = 256 << 10;
  private static final long MAX_SECONDS = 120;

  private final Supervisor<Tally> supervisor;
  private final Bodies bodies;
  private final QuestionThreads threads;

  WhyCall(Supervisor<Tally> supervisor, Bodies bodies, QuestionThreads threads) {
    this.supervisor = supervisor;
    this.bodies = bodies;
    this.threads = threads;
  }

  void post(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BODY_BYTES,
        body -> {
          if (!body.path("relation").isString()
              || !body.path("row").isObject()
              || body.size() != 2) {
            throw new Problem(
                400,
                "Send {\"relation\": NAME, \"row\": {COLUMN: VALUE, ...}}. The row may leave columns out.");
          }
          Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
          ProgramCalls.findCurrent(session, program -> start(session, program, body));
        });
  }

  private void start(Session<Tally> session, Deployment program, JsonNode body) {
    Exchange exchange = session.exchange();
    TimeRule times = exchange.timeRule();
    threads.start(
        session,
        steps -> {
          ObjectNode reply = explain(exchange, steps, program, body, times);
          exchange.later(
              () -> {
                exchange.requireAccess();
                LongText.reply(exchange, text -> text.tree(reply).raw("\n"));
              });
        },
        problem -> {
          throw problem;
        });
    exchange.deadline(
        MAX_SECONDS * 1_000,
        () -> {
          throw Problem.unavailable(
              "no explanation was found in %d s; a row with more columns takes less"
                  .formatted(MAX_SECONDS));
        });
  }

  private static ObjectNode explain(
      Exchange exchange,
      QuestionThreads.Steps steps,
      Deployment program,
      JsonNode body,
      TimeRule times) {
    var why = new Why(steps, program);
    Relation output = RowValues.output(why.outputs(), body.required("relation").stringValue());
    var row = new TreeMap<Integer, Term>();
    body.required("row")
        .forEachEntry(
            (name, value) -> {
              int column = RowValues.column(output, name);
              row.put(column, RowValues.parse(output.columns().get(column), value, times));
            });
    SortedMap<String, Integer> guesses = why.guesses();
    if (!guesses.isEmpty()) {
      exchange.later(() -> exchange.remarks().set("guesses", Json.tree(guesses)));
    }
    ObjectNode json = json(why.explain(output, row));
    List<String> writtenOff =
        steps.fleet().sites().values().stream()
            .filter(Site::isWrittenOff)
            .map(Site::depot)
            .toList();
    return writtenOff.isEmpty() ? json : json.set("written_off", Json.tree(writtenOff));
  }

  private static ObjectNode json(Explanation explanation) {
    ObjectNode json = Json.object().put("verdict", word(explanation.verdict()));
    ArrayNode facts = json.putArray("facts");
    explanation.facts().forEach(fact -> facts.add(json(fact.row())));
    json.set("awaits", Json.tree(explanation.awaits()));
    ArrayNode tree = json.putArray("tree");
    explanation.tree().forEach(reason -> tree.add(json(reason)));
    explanation.tooLate().forEach(fact -> json.withArrayProperty("too_late").add(json(fact)));
    json.put("version", explanation.version());
    flag(json, "more", explanation.more());
    flag(json, "incomplete", explanation.isIncomplete());
    if (!explanation.unreachable().isEmpty()) {
      json.set("unreached", Json.tree(explanation.unreachable()));
      json.set("unreachable", json.get("unreached"));
    }
    if (explanation.covered().start() != Time.NEVER) {
      json.put("start", explanation.covered().start());
    }
    if (explanation.covered().firstFact() > 0) {
      json.put("since", explanation.covered().firstFact());
    }
    return json;
  }

  private static ObjectNode json(Reason reason) {
    ObjectNode json = Json.object().put("kind", word(reason.kind()));
    reason.relation().ifPresent(relation -> json.put("relation", relation));
    json.set("row", json(reason.row()));
    List<String> times =
        reason.row().entrySet().stream()
            .filter(column -> column.getValue().type() == Type.TIME)
            .map(Map.Entry::getKey)
            .toList();
    if (!times.isEmpty()) {
      json.set("times", Json.tree(times));
    }
    reason.text().ifPresent(text -> json.put("text", text));
    reason.value().ifPresent(value -> json.set("value", RowValues.json(value)));
    if (!reason.awaits().isEmpty()) {
      json.set("needs", Json.tree(reason.awaits()));
    }
    flag(json, "more", reason.isSampled());
    flag(json, "incomplete", reason.isIncomplete());
    reason.because().forEach(child -> json.withArrayProperty("because").add(json(child)));
    return json;
  }

  private static ObjectNode json(Map<String, Term> row) {
    ObjectNode json = Json.object();
    row.forEach((column, value) -> json.set(column, RowValues.json(value)));
    return json;
  }

  private static void flag(ObjectNode json, String name, boolean isSet) {
    if (isSet) {
      json.put(name, true);
    }
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
