package dev.tallymark.server.http;

import dev.tallymark.analyzer.privacy.BlindedTests;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.InferenceAccount;
import dev.tallymark.node.fleet.ReadRights;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The fingerprint of the fleet's blinding key, and the operator's caps on disclosures. */
record BlindingCalls(Supervisor<Tally> supervisor, Bodies bodies) {
  private static final int MAX_BODY_BYTES = 1 << 10;
  private static final Pattern FINGERPRINT = Pattern.compile("[0-9a-f]{16}");

  void get(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    ProgramCalls.current(session, () -> reply(session));
  }

  void putCap(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BODY_BYTES,
        body ->
            propose(
                exchange,
                body.has("guesses")
                    ? new Change.CapDisclosures(guesser(body), values(body, "guesses"))
                    : new Change.CapDisclosures(scope(body), values(body, "values")),
                "The fleet has as many caps as it can hold. Remove one."));
  }

  void putKey(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BODY_BYTES,
        body ->
            propose(
                exchange,
                new Change.RecordBlindingKey(fingerprint(body)),
                "The fleet has another blinding key, and that cannot be changed."));
  }

  private void propose(Exchange exchange, Change change, String refusal) {
    var session = new Session<>(exchange, supervisor);
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(change, done),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> reply(session);
            case UNKNOWN -> throw Problem.noQuorum();
            case REFUSED -> throw new Problem(409, refusal);
          }
        });
  }

  private static void reply(Session<Tally> session) {
    Blinding blinding = session.ask(machines -> machines.catalog().current().blinding());
    ReadRights rights = session.exchange().reads().rights();
    Map<String, Deployment> programs = ProgramCalls.programs(session);
    Predicate<String> isWithheld =
        name -> programs.get(name) instanceof Deployment program && !rights.mayRead(program);
    ObjectNode json = Json.object().putNull("fingerprint");
    blinding
        .fingerprint()
        .ifPresent(key -> json.put("fingerprint", HexFormat.of().toHexDigits(key)));
    ArrayNode caps = json.putArray("caps");
    blinding
        .caps()
        .forEach(
            (scope, cap) -> {
              if (DisclosureCap.guesserOf(scope).orElse(null) instanceof String author) {
                json.withArrayProperty("guesses")
                    .addObject()
                    .put("author", author)
                    .put("guesses", cap.limit())
                    .put("made", cap.drawn());
                return;
              }
              if (DisclosureCap.questionedOf(scope).isPresent()
                  || DisclosureCap.programOf(scope).filter(isWithheld).isPresent()) {
                return;
              }
              ObjectNode one = caps.addObject();
              DisclosureCap.programOf(scope).ifPresent(name -> one.put("program", name));
              DisclosureCap.authorOf(scope).ifPresent(name -> one.put("author", name));
              one.put("values", cap.limit()).put("drawn", cap.drawn());
              DisclosureCap.programOf(scope)
                  .map(name -> blinding.caps().get(DisclosureCap.ofQuestionsAbout(name)))
                  .ifPresent(asked -> one.put("drawn_by_questions", asked.drawn()));
            });
    for (InferenceAccount account : blinding.inferences().values()) {
      if (isWithheld.test(account.program())) {
        continue;
      }
      json.withArrayProperty("accounts")
          .addObject()
          .put("program", account.program())
          .put("author", account.author())
          .set("blinded_tests", json(account.tests()));
    }
    session.exchange().reply(200, json);
  }

  static ObjectNode json(BlindedTests tests) {
    return Json.object()
        .put("can_learn", tests.canLearn())
        .put("takes_apart", tests.takesApart())
        .put("open_values", tests.openValues())
        .put("constants", tests.constants());
  }

  private static String guesser(JsonNode body) {
    if (!List.of("author", "guesses").containsAll(body.propertyNames())) {
      throw new Problem(400, "A limit on guesses has `author` and `guesses`, and nothing else.");
    }
    return DisclosureCap.ofGuesses(name(body, "author"));
  }

  private static String scope(JsonNode body) {
    // A misspelt member must not turn a cap on one program into a cap on the whole fleet.
    if (!List.of("program", "author", "values").containsAll(body.propertyNames())
        || (body.has("program") && body.has("author"))) {
      throw new Problem(400, "A cap has `values`, and either `program`, `author` or neither.");
    }
    return body.has("program")
        ? DisclosureCap.ofProgram(name(body, "program"))
        : body.has("author") ? DisclosureCap.ofAuthor(name(body, "author")) : DisclosureCap.FLEET;
  }

  private static String name(JsonNode body, String member) {
    return body.path(member)
        .stringValueOpt()
        .filter(name -> !name.isEmpty())
        .orElseThrow(() -> new Problem(400, "`" + member + "` must be a name."));
  }

  private static OptionalLong values(JsonNode body, String member) {
    JsonNode value = body.path(member);
    if (value.isNull()) {
      return OptionalLong.empty();
    }
    if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < 0) {
      throw new Problem(
          400, "`" + member + "` must be a whole number from 0 up, or null to lift it.");
    }
    return OptionalLong.of(value.longValue());
  }

  private static long fingerprint(JsonNode body) {
    return body.path("fingerprint")
        .stringValueOpt()
        .filter(FINGERPRINT.asMatchPredicate())
        .map(HexFormat::fromHexDigitsToLong)
        .orElseThrow(() -> new Problem(400, "`fingerprint` must be 16 hexadecimal digits."));
  }
}
