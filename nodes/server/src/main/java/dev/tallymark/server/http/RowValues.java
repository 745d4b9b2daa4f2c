package dev.tallymark.server.http;

import dev.tallymark.engine.Values;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.server.Json;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/** The values of an answer's columns, as a client names them in a request and reads them. */
final class RowValues {
  private RowValues() {}

  static Relation output(List<Relation> outputs, String name) {
    List<String> names = outputs.stream().map(Relation::name).toList();
    if (!names.contains(name)) {
      throw new Problem(
          400, "`relation` must be an output of the program: " + String.join(", ", names) + ".");
    }
    return outputs.get(names.indexOf(name));
  }

  static int column(Relation relation, String name) {
    List<String> names = relation.columns().stream().map(Column::name).toList();
    if (!names.contains(name)) {
      throw new Problem(
          400,
          "`%s` has no such column. It has: %s."
              .formatted(relation.name(), String.join(", ", names)));
    }
    return names.indexOf(name);
  }

  static Term parse(Column column, JsonNode json, TimeRule times) {
    Optional<Term> value =
        column.type() == Type.SYMBOL
            ? json.stringValueOpt()
                .filter(StandardCharsets.UTF_8.newEncoder()::canEncode)
                .map(Term.Symbol::new)
            : number(column, json, times).stream()
                .<Term>mapToObj(bits -> new Term.Numeric(bits, column.type()))
                .findFirst();
    return value.orElseThrow(
        () ->
            new Problem(
                400,
                "`%s` must be %s."
                    .formatted(
                        column.name(),
                        column.type() == Type.TIME
                            ? Times.FORMS
                            : "a " + column.type().name().toLowerCase(Locale.ROOT))));
  }

  static JsonNode json(Term value) {
    if (!(value instanceof Term.Numeric(long bits, Type type))) {
      return Json.tree(((Term.Symbol) value).value());
    }
    return switch (type) {
      case FLOAT -> Json.tree(Double.longBitsToDouble(bits));
      case UNSIGNED -> Json.tree(new BigInteger(Long.toUnsignedString(bits)));
      default -> Json.tree(bits);
    };
  }

  private static OptionalLong number(Column column, JsonNode json, TimeRule times) {
    Type type = column.type();
    if (type == Type.TIME) {
      return Times.of(json, column.name(), times);
    }
    if (type == Type.FLOAT) {
      // JSON has no infinities, so an answer spells them.
      boolean infinite = List.of("Infinity", "-Infinity").contains(json.asString(""));
      return json.isNumber() || infinite
          ? OptionalLong.of(Values.bits(Double.parseDouble(json.asString())))
          : OptionalLong.empty();
    }
    if (type == Type.UNSIGNED) {
      return json.isIntegralNumber()
              && json.bigIntegerValue().signum() >= 0
              && json.bigIntegerValue().bitLength() <= Long.SIZE
          ? OptionalLong.of(json.bigIntegerValue().longValue())
          : OptionalLong.empty();
    }
    return json.isIntegralNumber() ? json.longValueOpt() : OptionalLong.empty();
  }
}
