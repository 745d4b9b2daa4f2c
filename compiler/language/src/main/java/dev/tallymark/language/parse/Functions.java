package dev.tallymark.language.parse;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.FunctionType;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.text.Refusal;
import dev.tallymark.language.text.Spelling;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The spellings of the operators and built-in functions. */
final class Functions {
  private static final List<String> NAMES =
      Stream.concat(
              Stream.of(
                  "bucket",
                  "hop",
                  "cat",
                  "range",
                  "min",
                  "max",
                  "abs",
                  "as",
                  "to_number",
                  "to_unsigned",
                  "to_float",
                  "to_string"),
              Stream.of(Functor.values())
                  .filter(f -> FunctionType.of(f).isPresent())
                  .map(Functions::nameOf))
          .toList();

  private Functions() {}

  static Functor infix(String text) {
    return switch (text) {
      case "+" -> Functor.ADD;
      case "-" -> Functor.SUBTRACT;
      case "*" -> Functor.MULTIPLY;
      case "/" -> Functor.DIVIDE;
      case "%" -> Functor.MODULO;
      case "^" -> Functor.POWER;
      case "band" -> Functor.BIT_AND;
      case "bor" -> Functor.BIT_OR;
      case "bxor" -> Functor.BIT_XOR;
      case "bshl" -> Functor.SHIFT_LEFT;
      case "bshr" -> Functor.SHIFT_RIGHT;
      case "bshru" -> Functor.SHIFT_RIGHT_UNSIGNED;
      case "land" -> Functor.LOGICAL_AND;
      case "lor" -> Functor.LOGICAL_OR;
      case "lxor" -> Functor.LOGICAL_XOR;
      default -> throw new IllegalArgumentException(text);
    };
  }

  /** What looks like an atom, where an expression belongs. */
  static Expr call(Goal.Atom call) {
    String name = call.relation().text();
    Span at = call.relation().span();
    return switch (name) {
      case "cat" -> apply(Functor.CAT, call, 1, Integer.MAX_VALUE);
      case "abs" -> apply(Functor.ABS, call, 1, 1);
      case "hop" -> hop(arguments(call, 3, 3), call.span());
      case "bucket" -> apply(Functor.BUCKET, call, 2, 2);
      case "to_number" -> apply(Functor.TO_NUMBER, call, 1, 1);
      case "to_unsigned" -> apply(Functor.TO_UNSIGNED, call, 1, 1);
      case "to_float" -> apply(Functor.TO_FLOAT, call, 1, 1);
      case "to_string" -> apply(Functor.TO_STRING, call, 1, 1);
      case "range" -> range(arguments(call, 2, 3), call.span());
      case "as" -> cast(arguments(call, 2, 2), call.span());
      case "ord" ->
          throw new Refusal(Unsupported.orderDependent(at, name, "compare the symbols themselves"));
      case "autoinc" ->
          throw new Refusal(
              Unsupported.orderDependent(at, name, "identify a tuple by its own columns"));
      case "recursive_iteration_cnt" ->
          throw new Refusal(Unsupported.orderDependent(at, name, "count the steps in a column"));
      default ->
          Stream.of(Functor.values())
              .filter(
                  functor -> FunctionType.of(functor).isPresent() && nameOf(functor).equals(name))
              .findFirst()
              .map(functor -> withDefaults(functor, call))
              .orElseThrow(() -> unknown(name, at));
    };
  }

  private static String nameOf(Functor functor) {
    return functor.name().toLowerCase(Locale.ROOT);
  }

  private static Refusal unknown(String name, Span at) {
    var error =
        Diagnostic.error(
            "unknown-function", "unknown function `" + name + "`", at, "not a built-in function");
    return new Refusal(
        SqlHints.forFunction(name)
            .map(error::help)
            .orElseGet(
                () ->
                    Spelling.suggest(
                        error,
                        name,
                        NAMES,
                        "a relation has no value: make it a subgoal, and use one of its variables here")));
  }

  /** A zone that is left out is UTC, and a number of digits that is left out is 0. */
  private static Expr withDefaults(Functor functor, Goal.Atom call) {
    int count = FunctionType.of(functor).orElseThrow().parameters().size();
    boolean hasDefault = functor.readsCalendar() || functor == Functor.ROUND;
    var arguments = new ArrayList<>(arguments(call, hasDefault ? count - 1 : count, count));
    if (arguments.size() < count) {
      arguments.add(
          functor == Functor.ROUND
              ? new Expr.Duration(0, call.span())
              : new Expr.Text("UTC", call.span()));
    }
    return new Expr.Call(functor, List.copyOf(arguments), call.span());
  }

  /** The start of each sliding window that holds a time, in a form that shows it to be aligned. */
  private static Expr hop(List<Expr> arguments, Span span) {
    if (arguments.get(1) instanceof Expr.Duration size
        && arguments.get(2) instanceof Expr.Duration slide
        && size.millis() > 0
        && slide.millis() > 0
        && size.millis() % slide.millis() == 0) {
      var back = new Expr.Range(new Expr.Duration(0, span), size, Optional.of(slide), span);
      var earlier = new Expr.Call(Functor.SUBTRACT, List.of(arguments.getFirst(), back), span);
      return new Expr.Call(Functor.BUCKET, List.of(earlier, slide), span);
    }
    throw new Refusal(
        SyntaxErrors.error("`hop` takes a time and two durations", span, "here")
            .help("write `hop(t, 1h, 10m)`: the window's length, and a step that divides it"));
  }

  private static Expr apply(Functor functor, Goal.Atom call, int least, int most) {
    return new Expr.Call(functor, arguments(call, least, most), call.span());
  }

  private static Expr range(List<Expr> arguments, Span span) {
    return new Expr.Range(
        arguments.get(0), arguments.get(1), arguments.stream().skip(2).findFirst(), span);
  }

  private static Expr cast(List<Expr> arguments, Span span) {
    if (arguments.get(1) instanceof Expr.Variable type) {
      return new Expr.Cast(arguments.get(0), new Name(type.name(), type.span()), span);
    }
    throw new Refusal(
        SyntaxErrors.error("expected a type", arguments.get(1).span(), "as in `as(x, number)`"));
  }

  static List<Expr> arguments(Goal.Atom call, int least, int most) {
    String name = "`" + call.relation().text() + "`";
    if (call.columns().isPresent()) {
      throw new Refusal(
          SyntaxErrors.error(name + " has no named columns", call.span(), "use round brackets"));
    }
    int given = call.arguments().size();
    if (given < least || given > most) {
      String wanted =
          least == most ? "" + least : least + " or " + (most == least + 1 ? most : "more");
      throw new Refusal(
          Diagnostic.error(
              "arity",
              name + " takes " + wanted + (most == 1 ? " argument" : " arguments"),
              call.span(),
              "given " + given));
    }
    return call.arguments();
  }
}
