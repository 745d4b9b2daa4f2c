package dev.tallymark.oracle.random;

import dev.tallymark.oracle.random.Shape.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the negations, aggregates and state reads of one rule. */
final class Points {
  private static final int DEEPEST = 2;

  private final Chance chance;
  private final Subgoals subgoals;
  private final List<Shape> known;
  private int expressions;

  Points(Chance chance, Subgoals subgoals, List<Shape> known) {
    this.chance = chance;
    this.subgoals = subgoals;
    this.known = known;
    subgoals.aggregates = this::expression;
  }

  List<Shape> statics() {
    return Stream.concat(World.STATICS.stream(), ofKind(Kind.STATIC).stream()).toList();
  }

  /** If {@code anchored}, its need stays within a constant of the rule's anchor. */
  void any(boolean anchored, int depth, Scope scope, List<String> body) {
    List<String> times = anchored ? scope.anchored : scope.of(Sort.TIME);
    String time =
        times.isEmpty() || chance.percent(4) ? Sort.TIME.constant(chance) : chance.among(times);
    List<Shape> states = ofKind(Kind.STATE);
    if (!states.isEmpty() && times.contains(time) && chance.percent(55)) {
      body.add(read(chance.recent(states), time, scope));
    } else if (chance.percent(6)) {
      Scope inner = scope.inner();
      var literals = new ArrayList<String>();
      subgoals.atom(chance.among(statics()), null, inner, literals);
      close(literals, inner, scope, body);
    } else if (depth == 0 && !anchored && chance.percent(15)) {
      unbounded(scope, body);
    } else {
      over(source(), time, chance.between(-2, 5), depth, scope, body);
    }
  }

  /** A point over one relation, up to {@code time + ahead}. */
  void over(Shape shape, String time, int ahead, Scope scope, List<String> body) {
    over(shape, time, ahead, 0, scope, body);
  }

  /** A point that needs a close at or after a tick. */
  void covering(Shape stream, String tick, Scope scope, List<String> body) {
    over(stream, tick, chance.between(2, 4), 0, scope, body);
  }

  String read(Shape state, String time, Scope scope) {
    boolean negated = chance.percent(45);
    var arguments = new ArrayList<String>();
    for (Sort sort : state.sorts()) {
      if (!scope.of(sort).isEmpty() && chance.percent(80)) {
        arguments.add(chance.among(scope.of(sort)));
      } else if (negated || chance.percent(40)) {
        arguments.add(chance.of("_", sort.constant(chance)));
      } else {
        arguments.add(subgoals.fresh(sort));
        scope.of(sort).add(arguments.getLast());
      }
    }
    return "%s%s(%s) @ %s"
        .formatted(negated ? "!" : "", state.name(), String.join(", ", arguments), time);
  }

  private void over(
      Shape shape, String time, int ahead, int depth, Scope scope, List<String> body) {
    Scope inner = scope.inner();
    var literals = new ArrayList<String>();
    if (chance.percent(12)) {
      subgoals.atom(shape, subgoals.plus(time, ahead), false, inner, literals);
      body.add("!" + literals.getFirst());
      return;
    }
    if (chance.percent(18)) {
      subgoals.atom(chance.among(statics()), null, inner, literals);
    }
    String own = subgoals.bounded(shape, time, ahead, inner, literals);
    if (chance.percent(15)) {
      subgoals.bounded(source(), chance.of(own, time), chance.between(-2, 3), inner, literals);
    }
    if (chance.percent(20)) {
      literals.add(subgoals.filter(inner));
    }
    if (depth < DEEPEST && chance.percent(20)) {
      any(true, depth + 1, inner, literals);
    }
    close(literals, inner, scope, body);
  }

  /** An aggregate to stand as an argument. A rule has at most three, within each other or not. */
  private @Nullable String expression(Sort sort, Scope scope) {
    if (sort.type.equals("symbol") || scope.anchored.isEmpty() || expressions++ >= 3) {
      return null;
    }
    Scope inner = scope.inner();
    var literals = new ArrayList<String>();
    if (chance.percent(30)) {
      subgoals.atom(World.LIMITS, null, inner, literals);
    } else {
      subgoals.bounded(source(), scope.anchored.getFirst(), chance.between(-2, 3), inner, literals);
    }
    return subgoals.extremes.aggregate(
        sort, "{ " + String.join(", ", literals) + " }", inner, scope);
  }

  // With no bound on time, only a threshold can ever be final.
  private void unbounded(Scope scope, List<String> body) {
    Scope inner = scope.inner();
    var literals = new ArrayList<String>();
    subgoals.atom(source(), null, inner, literals);
    body.add(threshold("{ " + literals.getFirst() + " }", inner, scope));
  }

  private void close(List<String> literals, Scope inner, Scope scope, List<String> body) {
    String braces = "{ " + String.join(", ", literals) + " }";
    int form = chance.between(0, 99);
    if (chance.extreme(30)) {
      body.add(subgoals.extremes.threshold(braces, inner, scope));
    } else if (form < 45) {
      body.add("!" + braces);
    } else if (form < 57) {
      body.add(threshold(braces, inner, scope));
    } else if (form < 64) {
      body.add(
          "count : " + braces + chance.of(" < ", " <= ", " = ", " != ") + chance.between(0, 2));
    } else {
      aggregate(braces, inner, scope, body);
    }
  }

  private String threshold(String braces, Scope inner, Scope scope) {
    Sort sort = chance.percent(50) ? Sort.NUMBER : Sort.TIME;
    List<String> targets = inner.own(sort, scope);
    if (targets.isEmpty() || chance.percent(60)) {
      String least =
          chance.percent(25) ? subgoals.value(Sort.NUMBER, scope) : chance.of("1", "2", "3");
      return chance.percent(20)
          ? least + chance.of(" <= ", " < ") + "count : " + braces
          : "count : " + braces + chance.of(" >= ", " > ") + least;
    }
    boolean max = chance.percent(50);
    return "%s %s : %s %s%s %s"
        .formatted(
            max ? "max" : "min",
            chance.among(targets),
            braces,
            max ? ">" : "<",
            chance.of("", "="),
            subgoals.value(sort, scope));
  }

  private void aggregate(String braces, Scope inner, Scope scope, List<String> body) {
    List<String> numbers = inner.own(Sort.NUMBER, scope);
    List<String> times = inner.own(Sort.TIME, scope);
    Sort sort = Sort.NUMBER;
    String fold = "count";
    if (!numbers.isEmpty() && chance.percent(75)) {
      fold = chance.of("sum", "sum", "min", "max", "mean");
      sort = fold.equals("mean") ? Sort.FLOAT : sort;
      String target = chance.among(numbers);
      fold += " " + (fold.equals("mean") ? "to_float(" + target + ")" : target);
    } else if (!times.isEmpty() && chance.percent(45)) {
      fold = chance.of("min ", "max ") + chance.among(times);
      sort = Sort.TIME;
    }
    if (!scope.of(sort).isEmpty() && chance.percent(10)) {
      body.add(chance.recent(scope.of(sort)) + " = " + fold + " : " + braces);
      return;
    }
    String result = subgoals.fresh(sort);
    body.add(result + " = " + fold + " : " + braces);
    if (chance.percent(25)) {
      body.add(result + chance.of(" <= ", " >= ", " != ") + sort.constant(chance));
    }
    List<String> witnesses = inner.own(Sort.PARCEL, scope);
    if (fold.matches("(min|max).*") && !witnesses.isEmpty() && chance.percent(60)) {
      // Comparing it outside is what makes it a witness.
      body.add(witnesses.getFirst() + " != \"z\"");
      scope.of(Sort.PARCEL).add(witnesses.getFirst());
    }
    scope.of(sort).add(result);
  }

  private Shape source() {
    return chance.recent(known.stream().filter(shape -> shape.anchor() >= 0).toList());
  }

  private List<Shape> ofKind(Kind kind) {
    return known.stream().filter(shape -> shape.kind() == kind).toList();
  }
}
