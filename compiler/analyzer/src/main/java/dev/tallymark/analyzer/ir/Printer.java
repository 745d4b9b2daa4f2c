package dev.tallymark.analyzer.ir;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.PinnedZone;
import dev.tallymark.language.core.PinnedZones;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes terms, literals and rules in the language's own syntax. */
public final class Printer {
  private static final int ATOMIC = 12;
  private static final int UNARY = 10;

  private record Unit(String suffix, long millis) {}

  private record Infix(String symbol, int precedence) {}

  private static final List<Unit> UNITS =
      List.of(new Unit("h", 3_600_000), new Unit("m", 60_000), new Unit("s", 1_000));

  private Printer() {}

  public static String print(Rule rule) {
    return print(rule.head()) + (rule.body().isEmpty() ? "" : " :- " + print(rule.body())) + ".";
  }

  public static String print(List<? extends Literal> body) {
    return body.stream().map(Printer::print).collect(Collectors.joining(", "));
  }

  public static String print(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom -> call(atom.relation(), atom.arguments());
      case Literal.Comparison comparison -> comparison(comparison);
      case Literal.Range(var value, var from, var to, var step, _) ->
          print(value)
              + " = "
              + call("range", Stream.concat(Stream.of(from, to), step.stream()).toList());
      case Literal.Negation(_, var body, _) ->
          body.size() == 1 && body.getFirst() instanceof Literal.Atom
              ? "!" + print(body)
              : "!{ " + print(body) + " }";
      case Literal.Aggregate aggregate ->
          "%s = %s%s : { %s }"
              .formatted(
                  print(aggregate.result()),
                  wordOf(aggregate),
                  aggregate.target().map(target -> " " + print(target)).orElse(""),
                  print(aggregate.body()));
    };
  }

  public static String print(Term term) {
    return print(term, 0);
  }

  /** A length of time as an analyst would write it: {@code 24h}, {@code 7d}, {@code 1h - 1ms}. */
  public static String duration(long millis) {
    if (millis % 86_400_000 == 0 && millis > 86_400_000) {
      return millis / 86_400_000 + "d";
    }
    for (Unit unit : UNITS) {
      if (millis != 0 && millis % unit.millis() == 0) {
        return millis / unit.millis() + unit.suffix();
      }
    }
    if (millis > 1_000 && millis % 1_000 < 10) {
      return duration(millis - millis % 1_000) + " + " + millis % 1_000 + "ms";
    }
    if (millis > 0 && millis % 1_000 > 990) {
      long less = 1_000 - millis % 1_000;
      return duration(millis + less) + " - " + less + "ms";
    }
    return millis + "ms";
  }

  private static String comparison(Literal.Comparison comparison) {
    List<Term> both = List.of(comparison.left(), comparison.right());
    String left = print(comparison.left());
    String right = print(comparison.right());
    return switch (comparison.operator()) {
      case EQUAL -> left + " = " + right;
      case NOT_EQUAL -> left + " != " + right;
      case LESS -> left + " < " + right;
      case LESS_OR_EQUAL -> left + " <= " + right;
      case GREATER -> left + " > " + right;
      case GREATER_OR_EQUAL -> left + " >= " + right;
      case MATCH -> call("match", both);
      case NOT_MATCH -> "!" + call("match", both);
      case CONTAINS -> call("contains", both);
      case NOT_CONTAINS -> "!" + call("contains", both);
    };
  }

  private static String print(Term term, int context) {
    return switch (term) {
      case Term.Variable variable -> variable.name();
      case Term.Symbol(var value) -> '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
      case Term.Numeric(var bits, var type) ->
          switch (type) {
            case FLOAT -> Double.toString(Double.longBitsToDouble(bits));
            case UNSIGNED -> Long.toUnsignedString(bits) + "u";
            case NUMBER, TIME, SYMBOL -> Long.toString(bits);
          };
      case Term.Call call
          when call.functor() == Functor.WRAPPING
              || call.functor() == Functor.WAIT_TIME
              || call.functor() == Functor.AT_PERCENTILE ->
          print(call.arguments().getFirst(), context);
      case Term.Call(var functor, var parts, _) when functor == Functor.IF ->
          "if(%s, %s, %s)"
              .formatted(condition(parts.get(0)), print(parts.get(1)), print(parts.get(2)));
      case Term.Call call when call.functor().comparison().isPresent() ->
          "if(" + condition(call) + ", 1, 0)";
      case Term.Call(var functor, var parts, _)
          when functor.readsCalendar() && parts.getLast() instanceof Term.Symbol(var zone) ->
          call(
              infix(functor).symbol(),
              List.of(parts.get(0), parts.get(1), new Term.Symbol(PinnedZone.nameOf(zone))));
      case Term.Call call when call.functor() == Functor.IN_ZONE ->
          call(infix(PinnedZones.functorOf(call)).symbol(), call.arguments().subList(0, 3));
      case Term.Call call -> operation(call, context);
    };
  }

  private static String wordOf(Literal.Aggregate aggregate) {
    String word = aggregate.fold().name().toLowerCase(Locale.ROOT);
    return aggregate.target().orElse(null) instanceof Term.Call(var functor, var parts, _)
            && functor == Functor.AT_PERCENTILE
            && parts.getLast() instanceof Term.Numeric(long rank, _)
        ? aggregate.fold().isCutoff()
            ? "%s_cutoff(%d)".formatted(word, rank)
            : "%s(%s)"
                .formatted(word, BigDecimal.valueOf(rank, 3).stripTrailingZeros().toPlainString())
        : word;
  }

  private static String condition(Term number) {
    return number instanceof Term.Call(var functor, var sides, _)
            && functor.comparison().isPresent()
        ? comparison(
            new Literal.Comparison(
                functor.comparison().get(), sides.getFirst(), sides.getLast(), Span.NOWHERE))
        : print(number) + " != 0";
  }

  private static String operation(Term.Call call, int context) {
    List<Term> arguments = call.arguments();
    Infix infix = infix(call.functor());
    if (infix.precedence() == ATOMIC) {
      return call.functor() == Functor.BUCKET && arguments.get(1) instanceof Term.Numeric width
          ? "bucket(" + print(arguments.getFirst()) + ", " + duration(width.bits()) + ")"
          : call(infix.symbol(), arguments);
    }
    String text =
        arguments.size() == 1
            ? infix.symbol() + print(arguments.getFirst(), ATOMIC)
            : print(
                    arguments.getFirst(),
                    call.functor() == Functor.POWER ? ATOMIC : infix.precedence())
                + " "
                + infix.symbol()
                + " "
                + rightOperand(call, infix);
    return infix.precedence() < context ? "(" + text + ")" : text;
  }

  private static String rightOperand(Term.Call call, Infix infix) {
    Term right = call.arguments().getLast();
    boolean shift = call.functor() == Functor.ADD || call.functor() == Functor.SUBTRACT;
    if (shift
        && call.arguments().getFirst().type() == Type.TIME
        && right instanceof Term.Numeric amount) {
      String text = duration(amount.bits());
      if (call.functor() == Functor.ADD) {
        return text;
      }
      return text.contains(" - ") ? text.replace(" - ", " + ") : text.replace(" + ", " - ");
    }
    return print(right, infix.precedence() + 1);
  }

  private static Infix infix(Functor functor) {
    return switch (functor) {
      case LOGICAL_OR -> new Infix("lor", 1);
      case LOGICAL_XOR -> new Infix("lxor", 2);
      case LOGICAL_AND -> new Infix("land", 3);
      case BIT_OR -> new Infix("bor", 4);
      case BIT_XOR -> new Infix("bxor", 5);
      case BIT_AND -> new Infix("band", 6);
      case SHIFT_LEFT -> new Infix("bshl", 7);
      case SHIFT_RIGHT -> new Infix("bshr", 7);
      case SHIFT_RIGHT_UNSIGNED -> new Infix("bshru", 7);
      case ADD -> new Infix("+", 8);
      case SUBTRACT -> new Infix("-", 8);
      case MULTIPLY -> new Infix("*", 9);
      case DIVIDE -> new Infix("/", 9);
      case MODULO -> new Infix("%", 9);
      case NEGATE -> new Infix("-", UNARY);
      case BIT_NOT -> new Infix("bnot ", UNARY);
      case LOGICAL_NOT -> new Infix("lnot ", UNARY);
      case POWER -> new Infix("^", 11);
      default -> new Infix(functor.name().toLowerCase(Locale.ROOT), ATOMIC);
    };
  }

  private static String call(String name, List<Term> arguments) {
    return arguments.stream()
        .map(Printer::print)
        .collect(Collectors.joining(", ", name + "(", ")"));
  }
}
