package dev.tallymark.language.rules;

import dev.tallymark.input.IsoTime;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.FunctionType;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.declare.Sort;
import dev.tallymark.language.declare.Sorts;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Findings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Infers the primitive type of every expression of a scoped draft, by unification. */
final class Typing {
  private final Sorts sorts;
  private final Findings findings;
  private final Map<String, Slot> variables = new HashMap<>();

  /** A constant is known by its place, which copies of it share; they then share their type. */
  private final Map<Expr, Slot> constants = new LinkedHashMap<>();

  private final Map<Expr.Text, Slot> timeLiterals = new HashMap<>();

  private final Set<String> times = new HashSet<>();

  private Typing(Sorts sorts, Findings findings) {
    this.sorts = sorts;
    this.findings = findings;
  }

  static Typing infer(Draft draft, Sorts sorts, Findings findings) {
    var typing = new Typing(sorts, findings);
    typing.body(draft.body());
    typing.read(draft.head());
    typing.constants.forEach(typing::checkRange);
    return typing;
  }

  Type of(Expr.Variable variable) {
    Type type = slot(variable).type();
    return type == Type.NUMBER && times.contains(variable.name()) ? Type.TIME : type;
  }

  Type of(Expr.Whole constant) {
    return slot(constant).type();
  }

  /** The time that a string stands for, if its place wants one. */
  OptionalLong timeOf(Expr.Text text) {
    return slot(text).type() == Type.SYMBOL ? OptionalLong.empty() : IsoTime.parse(text.value());
  }

  private void body(List<Item> body) {
    // Atoms first: their columns are declared, so a conflict is blamed on what was computed.
    body.stream().filter(Item.Read.class::isInstance).forEach(item -> read((Item.Read) item));
    for (Item item : body) {
      switch (item) {
        case Item.Read _ -> {}
        case Item.Test test -> test(test);
        case Item.Each each -> {
          var slot = new Slot(Slot.NUMERIC, each.span());
          Variables.expressions(each).forEach(e -> expect(e, slot, "`range` needs"));
        }
        case Item.Absent absent -> body(absent.body());
        case Item.Fold fold -> fold(fold);
      }
    }
  }

  private void read(Item.Read read) {
    List<Column> columns = read.signature().relation().columns();
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      column(read.arguments().get(i), column.type(), "column `" + column.name() + "` takes");
    }
    read.time().ifPresent(time -> column(time, Type.TIME, "`@` takes"));
  }

  private void column(Expr argument, Type type, String demand) {
    expect(argument, new Slot(type, argument.span()), demand);
    if (type == Type.TIME) {
      Variables.bare(argument).ifPresent(times::add);
    }
  }

  private void test(Item.Test test) {
    switch (test.operator()) {
      case MATCH, NOT_MATCH -> symbols(test, "`match` needs");
      case CONTAINS, NOT_CONTAINS -> symbols(test, "`contains` needs");
      default -> expect(test.right(), slot(test.left()), "the other side is");
    }
  }

  private void symbols(Item.Test test, String demand) {
    Variables.expressions(test).forEach(e -> expect(e, new Slot(Type.SYMBOL, e.span()), demand));
  }

  private void fold(Item.Fold fold) {
    body(fold.body());
    var target = new Slot(fold.fold() == Literal.Fold.COUNT ? Slot.ANY : Slot.NUMERIC, fold.span());
    fold.target().ifPresent(t -> expect(t, target, "`" + fold.word() + "` needs"));
    Slot result =
        switch (fold.fold()) {
          case COUNT -> new Slot(Type.NUMBER, fold.span());
          case MEAN -> new Slot(Type.FLOAT, fold.span());
          case SUM, MIN, MAX, PERCENTILE, TOP, BOTTOM -> target;
        };
    Slot wanted = slot(fold.result());
    if (!wanted.unify(result)) {
      findings.add(
          mismatch(fold.span(), result, wanted, "its result is used as")
              .label(wanted.reason(), "here"));
    }
  }

  private Slot slot(Expr expr) {
    Span span = expr.span();
    return switch (expr) {
      case Expr.Variable v -> variables.computeIfAbsent(v.name(), name -> new Slot(Slot.ANY, span));
      case Expr.Whole w ->
          constants.computeIfAbsent(
              w, c -> new Slot(w.value().signum() < 0 ? Slot.SIGNED : Slot.NUMERIC, span));
      case Expr.Text text when IsoTime.parse(text.value()).isPresent() ->
          timeLiterals.computeIfAbsent(text, _ -> new Slot(Slot.TIME_OR_SYMBOL, span));
      case Expr.Text _ -> new Slot(Type.SYMBOL, span);
      case Expr.Unsigned _ -> new Slot(Type.UNSIGNED, span);
      case Expr.Decimal _ -> new Slot(Type.FLOAT, span);
      case Expr.Duration _ -> new Slot(Type.NUMBER, span);
      case Expr.Cast cast -> {
        Slot slot =
            sorts
                .find(cast.type())
                .map(s -> new Slot(s.primitive(), span))
                .orElse(new Slot(Slot.ANY, span));
        expect(cast.value(), slot, "`as` does not convert, and needs");
        yield slot;
      }
      case Expr.Call call -> call(call);
      case Expr.Wildcard _, Expr.Range _, Expr.Aggregate _ ->
          throw new IllegalStateException("not expanded: " + span);
    };
  }

  private Slot call(Expr.Call call) {
    return switch (call.functor()) {
      case ADD, MIN, MAX -> uniform(call, Slot.ANY);
      case SUBTRACT, MULTIPLY, DIVIDE, POWER -> uniform(call, Slot.NUMERIC);
      case NEGATE, ABS -> uniform(call, Slot.SIGNED);
      case MODULO,
          BIT_NOT,
          BIT_AND,
          BIT_OR,
          BIT_XOR,
          SHIFT_LEFT,
          SHIFT_RIGHT,
          SHIFT_RIGHT_UNSIGNED,
          LOGICAL_NOT,
          LOGICAL_AND,
          LOGICAL_OR,
          LOGICAL_XOR ->
          uniform(call, Slot.INTEGRAL);
      case BUCKET, WRAPPING, SHARD_OF, WAIT_TIME, IS_KEPT -> uniform(call, Set.of(Type.NUMBER));
      case CAT, REVEAL, IN_ZONE -> uniform(call, Set.of(Type.SYMBOL));
      case IS_EQUAL, IS_LESS, IS_AT_MOST -> condition(call, Slot.ANY);
      case IS_MATCH, IS_CONTAINED -> condition(call, Set.of(Type.SYMBOL));
      case IF -> {
        slot(call.arguments().getFirst());
        Slot branch = slot(call.arguments().get(1));
        expect(call.arguments().getLast(), branch, "the other branch is");
        yield branch;
      }
      case AT_PERCENTILE -> slot(call.arguments().getFirst());

      case TO_NUMBER -> conversion(call, Type.NUMBER);
      case TO_UNSIGNED -> conversion(call, Type.UNSIGNED);
      case TO_FLOAT -> conversion(call, Type.FLOAT);
      case TO_STRING -> conversion(call, Type.SYMBOL);
      default -> fixed(call, FunctionType.of(call.functor()).orElseThrow());
    };
  }

  private Slot uniform(Expr.Call call, Set<Type> types) {
    var slot = new Slot(types, call.span());
    for (Expr argument : call.arguments()) {
      expect(argument, slot, "this operation needs");
    }
    return slot;
  }

  private Slot condition(Expr.Call call, Set<Type> operands) {
    uniform(call, operands);
    return new Slot(Type.NUMBER, call.span());
  }

  private Slot fixed(Expr.Call call, FunctionType type) {
    for (int i = 0; i < type.parameters().size(); i++) {
      Expr argument = call.arguments().get(i);
      expect(argument, new Slot(type.parameters().get(i), argument.span()), "this function needs");
    }
    return new Slot(type.result(), call.span());
  }

  private Slot conversion(Expr.Call call, Type result) {
    slot(call.arguments().getFirst());
    return new Slot(result, call.span());
  }

  private void expect(Expr expr, Slot wanted, String demand) {
    Slot found = slot(expr);
    if (!found.unify(wanted)) {
      Diagnostic error = mismatch(expr.span(), found, wanted, demand);
      boolean elsewhere =
          found.reason().start() < expr.span().start() || found.reason().end() > expr.span().end();
      findings.add(elsewhere ? error.label(found.reason(), "because of this") : error);
    }
  }

  private static Diagnostic mismatch(Span span, Slot found, Slot wanted, String demand) {
    return Diagnostic.error(
            "type",
            demand + " " + wanted.describe() + ", but this is " + found.describe(),
            span,
            found.describe())
        .help(advice(found, wanted));
  }

  private static String advice(Slot found, Slot wanted) {
    if (isStringForNumber(found, wanted) || isStringForNumber(wanted, found)) {
      return "write a number without quotes, and a time as in `\"2027-01-02T09:30:00Z\"`,"
          + " `\"2027-01-02T10:30:00+01:00\"` or `\"2027-01-02\"`";
    }
    String conversion =
        wanted.type() == Type.SYMBOL ? "to_string" : "to_" + Sort.nameOf(wanted.type());
    return "if both are meant, convert with `" + conversion + "(...)`";
  }

  /** Converting such a string would hide the mistake: {@code to_number} takes a date's year. */
  private static boolean isStringForNumber(Slot string, Slot number) {
    return string.type() == Type.SYMBOL
        && number.type() == Type.NUMBER
        && string.reason().text().matches("\"[-+]?\\d[^\"]*+\"");
  }

  private void checkRange(Expr constant, Slot slot) {
    var value = ((Expr.Whole) constant).value();
    boolean fits =
        switch (slot.type()) {
          case FLOAT -> Double.isFinite(value.doubleValue());
          case UNSIGNED -> value.bitLength() <= Long.SIZE;
          default -> value.bitLength() < Long.SIZE;
        };
    if (!fits) {
      findings.add(
          Diagnostic.error(
              "out-of-range",
              "this constant does not fit in 64 bits as `" + Sort.nameOf(slot.type()) + "`",
              constant.span(),
              "out of range"));
    }
  }
}
