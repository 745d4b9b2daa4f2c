package dev.tallymark.server.http;

import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.server.Json;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/**
 * One reply of {@code GET /v1/programs/{name}/rows?current=true}. All pages of a reading have the
 * tuples that hold at the first one's {@code through}.
 */
final class CurrentPage {
  /** A page ends after so many steps, however few tuples have passed the filter. */
  private static final int MAX_STEPS = 200;

  private final Session<Tally> session;
  private final Schema schema;
  private final Deployment program;
  private final Relation state;
  private final AnswerFilter filter;
  private final int limit;
  private final List<Tally.Answer> tuples = new ArrayList<>();
  private Optional<String> after;
  private long bytes;
  private long heapBytes;
  private int steps;
  private boolean isBadCursor;

  CurrentPage(Session<Tally> session, Schema schema, Deployment program) {
    this.session = session;
    this.schema = schema;
    this.program = program;
    Exchange exchange = session.exchange();
    state = stateAskedFor(exchange, session.ask(machines -> machines.role().outputs(program)));
    filter = AnswerFilter.of(exchange, List.of(state));
    limit = AnswerPage.limitOf(exchange);
    after = exchange.query("after");
  }

  static boolean isAskedFor(Exchange exchange) {
    String current = exchange.query("current").orElse("false");
    if (!List.of("true", "false").contains(current)) {
      throw new Problem(400, "`current` can only be `true` or `false`.");
    }
    return current.equals("true");
  }

  /** With its own columns. */
  private static Relation stateAskedFor(Exchange exchange, List<Relation> outputs) {
    List<Relation> states = outputs.stream().filter(StateOutput::is).toList();
    Optional<Relation> named = exchange.query("relation").map(it -> RowValues.output(outputs, it));
    if (states.isEmpty() || named.filter(one -> !StateOutput.is(one)).isPresent()) {
      throw new Problem(400, "Only an output that is a `.state` has current rows.");
    }
    return StateOutput.tuplesOf(
        named.orElseGet(
            () -> states.size() == 1 ? states.getFirst() : RowValues.output(states, "")));
  }

  void read() {
    session.exchange().requireAccess();
    List<Object> first = filter.firstValue().stream().map(CurrentPage::valueOf).toList();
    var query = new Tally.CurrentQuery(state.name(), first, after, limit - tuples.size());
    session.<Optional<Tally.Current>>await(
        (machines, done) -> {
          try {
            machines.role().current(program, query, done);
          } catch (IllegalArgumentException _) {
            isBadCursor = true;
            done.accept(Optional.empty());
          }
        },
        step -> take(step.orElseThrow(this::refusal)));
  }

  private Problem refusal() {
    return isBadCursor
        ? new Problem(
            400,
            "`after` must be the `next` of an earlier page of this state's current rows, whose progress has not expired. Leave it out to begin again.")
        : Problem.unavailable("it has not come as far as the first page had");
  }

  private static Object valueOf(Term constant) {
    return constant instanceof Term.Symbol(String text)
        ? text
        : (Object) ((Term.Numeric) constant).bits();
  }

  private void take(Tally.Current step) {
    for (Tally.Answer tuple : step.tuples()) {
      if (filter.passes(tuple)) {
        tuples.add(tuple);
        bytes += tuple.values().length + JsonText.nameBytes(state);
        heapBytes += Events.heapBytes(tuple);
      }
    }
    session.exchange().holdForReply(heapBytes);
    after = Optional.of(step.next());
    if (step.more()
        && tuples.size() < limit
        && bytes < AnswerPage.MAX_BYTES
        && ++steps < MAX_STEPS) {
      session.exchange().later(this::read);
      return;
    }
    ObjectNode rest = Json.object().put("origin", program.origin());
    rest.putObject("outputs").set(state.name(), AskJson.columns(state));
    rest.put("more", step.more()).put("next", step.next());
    new ListingExtent(
            step.through(), step.writtenOff(), step.suspended(), ListingExtent.isCutOff(session))
        .addTo(rest);
    LongText.reply(session.exchange(), text -> write(text, rest));
  }

  private void write(JsonText text, ObjectNode rest) {
    long since = program.startPoint().since().orElse(0);
    text.raw("{\"answers\":[");
    for (int i = 0; i < tuples.size(); i++) {
      Events.object(text.raw(i == 0 ? "" : ","), schema, since, tuples.get(i));
    }
    text.raw("],").raw(rest.toString().substring(1)).raw("\n");
  }
}
