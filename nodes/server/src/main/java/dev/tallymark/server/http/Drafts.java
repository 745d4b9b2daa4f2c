package dev.tallymark.server.http;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Time;
import dev.tallymark.server.CompilingExaminer;
import dev.tallymark.server.Json;
import dev.tallymark.server.StartupCost;
import dev.tallymark.tally.answers.GivenRows;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What can be said of a program without deploying it. This is slow, so it is for any thread. Each
 * call polls as it works, and is cancelled by a poll that throws.
 */
final class Drafts {
  private static final List<String> MEMBERS = List.of("source", "facts", "since", "through");

  /** Only long defaults can make the facts of one request take this much. */
  private static final long MAX_FACTS_BYTES = 8 << 20;

  private final Genesis genesis;
  private final Schema schema;

  Drafts(Genesis genesis) {
    this.genesis = genesis.snapshot();
    schema = this.genesis.schema();
  }

  ObjectNode analysis(Source source, Runnable poll) {
    Result<Examiner.Accepted> result =
        CompilingExaminer.compile(genesis, source, StartPoint.BEGINNING, poll)
            .then(Examiner.Accepted::asNew);
    ObjectNode json = Json.object().put("accepted", result.value().isPresent());
    json.set("diagnostics", CompilingExaminer.json(result.diagnostics()));
    if (result.value().isPresent()) {
      json.setAll(result.value().get().analysis());
      json.set(
          "relations",
          relations(LateUnions.asWritten(Language.check(schema, source).orElseThrow())));
    }
    return json;
  }

  /** Those that have rules, with what the rules read. */
  private static ArrayNode relations(Program program) {
    var reads = new LinkedHashMap<String, Set<String>>();
    program.outputs().forEach(output -> reads.put(output, new LinkedHashSet<>()));
    for (Rule rule : program.rules()) {
      Set<String> read = reads.computeIfAbsent(rule.head().relation(), _ -> new LinkedHashSet<>());
      Literals.atoms(rule.body()).forEach(atom -> read.add(atom.relation()));
    }
    ArrayNode json = Json.MAPPER.createArrayNode();
    reads.forEach(
        (name, read) ->
            json.add(SchemaJson.relation(program.relation(name)).set("reads", Json.tree(read))));
    return json;
  }

  /** The text that a trial is to run. */
  static String sourceOf(JsonNode request) {
    if (!request.path("source").isString() || !MEMBERS.containsAll(request.propertyNames())) {
      throw new Problem(
          400, "A trial takes `source`, and may have `facts`, `since` and `through`.");
    }
    return request.get("source").stringValue();
  }

  /** {@code source} is the request's, with its imports. */
  String trial(Source source, JsonNode request, TimeRule times, Runnable poll) {
    long since = time(request, "since", Time.NEVER, times);
    long through = time(request, "through", Time.FOR_EVER, times);
    List<Trial.Fact> facts = facts(request.path("facts"), times);
    Plan plan = plan(source, since, poll);
    if (plan.ticks() && through == Time.FOR_EVER) {
      throw new Problem(
          400,
          "The program uses `tick`, which never ends. Say how far the depots have closed, with `through`.");
    }
    TrialPeriods.Planned planned =
        new TrialPeriods(genesis, schema, source, genesis.knownStatics().revisions(), poll)
            .of(plan, facts, since, through);
    return text(
        Trial.run(
            planned.periods(),
            plan.outputs(),
            new GivenRows(planned.keys()),
            genesis.statics(),
            facts,
            through,
            poll));
  }

  /** A trial refuses what the fleet would. */
  private Plan plan(Source source, long since, Runnable poll) {
    Result<Plan> plan =
        CompilingExaminer.compile(genesis, source, StartPoint.BEGINNING, poll)
            .then(Examiner.Accepted::asNew)
            .then(
                _ ->
                    new CompileBudget(CompileBudget.STEPS, poll)
                        .limit(
                            source,
                            () ->
                                Language.check(schema, source)
                                    .then(rules -> Compiler.forGivenFacts(rules, since))))
            .then(
                new StartupCost(genesis, source, new CompileBudget(StartupCost.STEPS, poll))
                    ::check);
    return accepted(plan);
  }

  static <T> T accepted(Result<T> result) {
    return result
        .value()
        .orElseThrow(
            () ->
                new Problem(422, Diagnostics.render(result.diagnostics()))
                    .with("diagnostics", CompilingExaminer.json(result.diagnostics())));
  }

  private static long time(JsonNode request, String member, long usual, TimeRule times) {
    OptionalLong time =
        request.has(member) ? Times.of(request.get(member), member, times) : OptionalLong.of(usual);
    if (time.isEmpty() || (time.getAsLong() != usual && !Times.isClock(time.getAsLong()))) {
      throw new Problem(
          400, "`" + member + "` must be " + Times.FORMS + ", within 2^53 ms of 1970.");
    }
    return time.getAsLong();
  }

  private List<Trial.Fact> facts(JsonNode byStream, TimeRule times) {
    if (!byStream.isMissingNode() && !byStream.isObject()) {
      throw new Problem(400, "`facts` is an object, with a list of facts for each stream.");
    }
    var facts = new ArrayList<Trial.Fact>();
    long bytes = 0;
    for (var entry : byStream.properties()) {
      int number = schema.streamNumber(entry.getKey());
      if (number < 0 || !entry.getValue().isArray()) {
        throw new Problem(
            400,
            "Each member of `facts` is a stream's name with a list of facts. GET /v1/schema names them.");
      }
      for (int line = 0; line < entry.getValue().size(); line++) {
        byte[] values =
            parse(schema.streams().get(number), entry.getValue().get(line), line, times);
        bytes += values.length;
        if (bytes > MAX_FACTS_BYTES) {
          throw new Problem(
              413,
              "With their defaults the facts would take over %d MiB. Give fewer."
                  .formatted(MAX_FACTS_BYTES >> 20));
        }
        facts.add(new Trial.Fact(number, values));
      }
    }
    return facts;
  }

  /** As its own depot would. */
  private byte[] parse(Relation stream, JsonNode fact, int line, TimeRule times) {
    JsonNode owner = fact.path(stream.columns().get(stream.indexOf(Column.Role.OWNER)).name());
    try {
      return new FactParser(
              stream, schema.layout(stream), owner.isString() ? owner.stringValue() : "", times)
          .parse(CharBuffer.wrap(fact.toString().toCharArray()), line);
    } catch (Problem problem) {
      throw new Problem(400, "In `" + stream.name() + "`: " + problem.getMessage())
          .with("stream", stream.name())
          .with("line", line);
    }
  }

  private String text(Trial.Outcome outcome) {
    var text = new JsonText();
    JsonGenerator json = text.json().writeStartObject().writeArrayPropertyStart("answers");
    for (Trial.Answer answer : outcome.answers()) {
      json.writeStartObject()
          .writeStringProperty("relation", answer.relation().name())
          .writeName("row");
      text.row(answer.relation(), answer.tuple().values());
      if (answer.catchUp()) {
        json.writeBooleanProperty("catch_up", true);
      }
      json.writeArrayPropertyStart("needs");
      answer.tuple().need().parts().forEach(part -> Events.need(json, schema, part));
      json.writeEndArray().writeEndObject();
    }
    json.writeEndArray().writeNumberProperty("undefined_results", outcome.undefinedResults());
    outcome.stopped().ifPresent(reason -> json.writeStringProperty("stopped", reason));
    json.writeEndObject();
    return text.finish();
  }
}
