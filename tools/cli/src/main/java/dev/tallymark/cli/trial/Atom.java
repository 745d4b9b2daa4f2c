package dev.tallymark.cli.trial;

import dev.tallymark.cli.remote.Times;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.server.Json;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A fact, an answer, or a pattern of answers.
 *
 * @param values each a {@code String} or the 64 bits of another value; empty where any will do
 */
record Atom(Relation relation, List<Optional<Object>> values) {
  /** Tests mostly count from 0, and real times are decades later. */
  private static final long TEN_YEARS = 3_650L * 86_400_000;

  static Atom decode(Relation relation, byte[] values) {
    return new Atom(relation, Values.decode(values).stream().map(Optional::of).toList());
  }

  /** What a fact leaves out is empty, or zero. */
  Atom filled() {
    return new Atom(
        relation,
        IntStream.range(0, values.size())
            .mapToObj(
                i ->
                    values
                        .get(i)
                        .or(
                            () ->
                                Optional.of(
                                    relation.columns().get(i).type() == Type.SYMBOL
                                        ? ""
                                        : (Object) 0L)))
            .toList());
  }

  byte[] encode() {
    return Values.encode(values.stream().map(Optional::orElseThrow).toList());
  }

  String owner() {
    return (String) values.get(relation.indexOf(Column.Role.OWNER)).orElseThrow();
  }

  long clock() {
    return (Long) values.get(relation.indexOf(Column.Role.CLOCK)).orElseThrow();
  }

  boolean matches(Atom answer) {
    return relation.name().equals(answer.relation.name())
        && IntStream.range(0, values.size())
            .allMatch(i -> values.get(i).isEmpty() || values.get(i).equals(answer.values.get(i)));
  }

  /** As a test would write it. */
  @Override
  public String toString() {
    return IntStream.range(0, values.size())
        .mapToObj(
            i ->
                values
                    .get(i)
                    .map(value -> spell(value, relation.columns().get(i).type()))
                    .orElse("_"))
        .collect(Collectors.joining(", ", relation.name() + "(", ")"));
  }

  private static String spell(Object value, Type type) {
    return switch (type) {
      case SYMBOL -> Json.tree(value).toString();
      case NUMBER -> value.toString();
      case UNSIGNED -> Long.toUnsignedString((Long) value);
      case FLOAT -> Double.toString(Double.longBitsToDouble((Long) value));
      case TIME -> time((Long) value);
    };
  }

  static String time(long time) {
    return -TEN_YEARS < time && time < TEN_YEARS
        ? Times.exactly(time)
        : "\"" + Instant.ofEpochMilli(time) + "\"";
  }
}
