package dev.tallymark.oracle;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A program and all that a fleet is fed while it runs.
 *
 * @param statics the rows of each static relation
 * @param history facts and closes in an order that depots would accept: a fact is above its
 *     stream's close unless it is a repeat. No stream need be closed for ever by the end.
 */
public record Case(
    String schema,
    Map<String, List<List<Object>>> statics,
    List<String> depots,
    String program,
    long since,
    List<Event> history) {

  public List<Fact> facts() {
    return Event.facts(history);
  }

  /** Each output's rows once the history is over and everything is closed for ever. */
  public Map<String, Set<List<Object>>> model() {
    return oracle().model(facts(), Event.horizon(history));
  }

  public Oracle oracle() {
    return new Oracle(schema, statics, program, since);
  }

  public Case withProgram(String text) {
    return new Case(schema, statics, depots, text, since, history);
  }

  public Case withStatics(Map<String, List<List<Object>>> tables) {
    return new Case(schema, tables, depots, program, since, history);
  }

  public Case withHistory(List<Event> events) {
    return new Case(schema, statics, depots, program, since, events);
  }

  @Override
  public String toString() {
    String events = history.stream().map(Event::toString).collect(Collectors.joining("\n  "));
    return "%s\nsince %d, depots %s, %s\n  %s".formatted(program, since, depots, statics, events);
  }
}
