package dev.tallymark.server.http;

import dev.tallymark.engine.Values;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.server.Json;
import dev.tallymark.tally.Tally;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** The answers that a request's {@code relation} and {@code where} parameters ask for. */
record AnswerFilter(Optional<String> relation, List<Condition> conditions) {
  static final AnswerFilter ALL = new AnswerFilter(Optional.empty(), List.of());

  private static final int MAX_CONDITIONS = 32;
  private static final Pattern CONDITION = Pattern.compile("(?s)([^=!<>]+)(<=|>=|!=|=|<|>)(.*)");

  /** The rest of an operator such as == or a space after it, or the quotes around a string. */
  private static final Pattern NOT_ONLY_A_VALUE = Pattern.compile("(?s)[=<> ].*|[\"'“‘].*[\"'”’]");

  /** One column compared with a constant. */
  record Condition(int column, String operator, Term constant) {
    boolean holds(List<Object> row) {
      Object value = row.get(column);
      int order = compare(value);
      if (!operator.equals("=") && !operator.equals("!=") && comparesNaN(value)) {
        return false;
      }
      return switch (operator) {
        case "=" -> order == 0;
        case "!=" -> order != 0;
        case "<" -> order < 0;
        case "<=" -> order <= 0;
        case ">" -> order > 0;
        default -> order >= 0;
      };
    }

    /** As in a rule, NaN equals itself, and is neither less nor greater than anything. */
    private boolean comparesNaN(Object value) {
      return constant instanceof Term.Numeric(long bits, Type type)
          && type == Type.FLOAT
          && (Double.isNaN(Double.longBitsToDouble(bits))
              || Double.isNaN(Double.longBitsToDouble((Long) value)));
    }

    private int compare(Object value) {
      if (!(constant instanceof Term.Numeric(long bits, Type type))) {
        int[] wanted = ((Term.Symbol) constant).value().codePoints().toArray();
        // The rest of a long value cannot change the order.
        return Arrays.compare(
            ((String) value).codePoints().limit(wanted.length + 1).toArray(), wanted);
      }
      return switch (type) {
        case FLOAT ->
            Double.compare(Double.longBitsToDouble((Long) value), Double.longBitsToDouble(bits));
        case UNSIGNED -> Long.compareUnsigned((Long) value, bits);
        default -> Long.compare((Long) value, bits);
      };
    }
  }

  static boolean isAskedFor(Exchange exchange) {
    return exchange.query("relation").isPresent() || !exchange.queries("where").isEmpty();
  }

  static AnswerFilter of(Exchange exchange, List<Relation> outputs) {
    List<String> where = exchange.queries("where");
    Optional<String> name = exchange.query("relation");
    if (name.isEmpty() && where.isEmpty()) {
      return ALL;
    }
    if (where.size() > MAX_CONDITIONS) {
      throw new Problem(400, "Give `where` at most " + MAX_CONDITIONS + " times.");
    }
    Relation relation =
        name.isEmpty() && outputs.size() == 1
            ? outputs.getFirst()
            : RowValues.output(outputs, name.orElse(""));
    return new AnswerFilter(
        Optional.of(relation.name()),
        where.stream().map(it -> condition(relation, it, exchange.timeRule())).toList());
  }

  /** The subscription can use its index, if the first column must equal some value. */
  void narrow(Tally.Subscription subscription) {
    subscription.select(this::passes);
    firstValue().ifPresent(first -> subscription.narrow(relation.orElseThrow(), first));
  }

  Optional<Term> firstValue() {
    return conditions.stream()
        .filter(condition -> condition.column == 0 && condition.operator.equals("="))
        .map(Condition::constant)
        .findFirst();
  }

  /** Every event that is no answer passes. */
  boolean passes(Tally.Event event) {
    return !(event instanceof Tally.Answer answer) || passes(answer.relation(), answer.values());
  }

  private boolean passes(Relation output, byte[] values) {
    if (relation.isEmpty()) {
      return true;
    }
    if (!output.name().equals(relation.get())) {
      return false;
    }
    List<Object> row = Values.decode(values);
    return conditions.stream().allMatch(condition -> condition.holds(row));
  }

  static Condition condition(Relation relation, String text, TimeRule times) {
    Matcher parts = CONDITION.matcher(text);
    if (!parts.matches()) {
      throw new Problem(
          400, "`where` is a column, one of = != < <= > >=, and a value, as in `depot=d007`.");
    }
    int position = RowValues.column(relation, parts.group(1));
    Column column = relation.columns().get(position);
    // These two take any symbol, so that together they find one that does look like that.
    if (column.type() == Type.SYMBOL
        && !List.of("<=", ">=").contains(parts.group(2))
        && NOT_ONLY_A_VALUE.matcher(parts.group(3)).matches()) {
      throw new Problem(
          400,
          "`where` takes one of = != < <= > >=, and then the value with no quotes or space, as in `depot=d007`. To find a value that has them, or begins with one of those signs, give it once after >= and once after <=.");
    }
    Term constant = RowValues.parse(column, json(column.type(), parts.group(3)), times);
    return new Condition(position, parts.group(2), constant);
  }

  /** In a query, the plus sign of an exponent has often been read as a space. */
  private static JsonNode json(Type type, String text) {
    if (type == Type.SYMBOL) {
      return Json.tree(text);
    }
    if (type == Type.TIME) {
      return Json.tree(Times.withPlusSign(text));
    }
    if (text.matches("-?\\d{1,20}")) {
      return Json.tree(new BigInteger(text));
    }
    return Json.tree(
        text.matches("-?\\d{1,30}(\\.\\d{1,30})?([eE][-+ ]?\\d{1,3})?")
            ? new BigDecimal(text.replace(' ', '+'))
            : text.replace(' ', '+'));
  }
}
