package dev.tallymark.oracle.random;

import static dev.tallymark.oracle.random.Sort.DEPOT;
import static dev.tallymark.oracle.random.Sort.NUMBER;
import static dev.tallymark.oracle.random.Sort.PARCEL;
import static dev.tallymark.oracle.random.Sort.TIME;

import dev.tallymark.oracle.random.Shape.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Random programs over {@link RandomCases#SCHEMA} in which any kind of subgoal may stand in any
 * body. So there are ticks inside negations, alternatives inside aggregates, relations with no
 * column or no rule, and recursions through points that read only ticks or tables. Many are
 * refused.
 */
public final class FreePrograms {
  private static final int DEEPEST = 2;
  private static final List<Sort> SORTS = List.of(PARCEL, PARCEL, DEPOT, DEPOT, NUMBER, TIME);

  private final Chance chance;
  private final boolean inDays;
  private final List<Shape> known = new ArrayList<>();
  private final List<Shape> states = new ArrayList<>();
  private final List<Shape> statics = new ArrayList<>(World.STATICS);
  private final List<String> lines = new ArrayList<>();
  private int names;

  private FreePrograms(RandomGenerator random, boolean inDays) {
    chance = new Chance(random.nextLong());
    this.inDays = inDays;
  }

  public static String of(RandomGenerator random) {
    return new FreePrograms(random, false).text();
  }

  /** Its lengths of time are multiples of twelve hours, give or take a millisecond. */
  public static String inDays(RandomGenerator random) {
    return new FreePrograms(random, true).text();
  }

  private String text() {
    known.addAll(World.STREAMS.subList(0, chance.between(1, 3)));
    if (chance.percent(8)) {
      known.add(World.SCAN.late());
    }
    for (int left = chance.between(0, 2); left > 0; left--) {
      switch (chance.between(0, 5)) {
        case 0 -> state();
        case 1 -> table();
        default -> layer(chance.percent(20));
      }
    }
    layer(true);
    return String.join("\n", lines) + "\n";
  }

  private void layer(boolean output) {
    var group = new ArrayList<>(List.of(shape(Kind.DERIVED, chance.percent(output ? 65 : 88))));
    boolean recursive = chance.percent(25);
    if (recursive && chance.percent(30)) {
      group.add(shape(Kind.DERIVED, group.getFirst().anchor() >= 0));
    }
    for (Shape head : group) {
      lines.add(head.declaration());
      if (output) {
        lines.add(".output " + head.name());
      }
      for (int left = chance.among(List.of(1, 1, 1, 1, 1, 2, 2, output ? 1 : 0));
          left > 0;
          left--) {
        rule(head, null);
      }
      if (recursive) {
        rule(head, chance.among(group));
      }
    }
    known.addAll(group);
  }

  /** A relation that never changes. It may have a time, and recurse through a negation. */
  private void table() {
    Shape table = shape(Kind.STATIC, chance.percent(60));
    lines.add(table.declaration().replace(".static", ".decl"));
    List<Shape> changing = List.copyOf(known);
    List<Shape> heldStates = List.copyOf(states);
    known.clear();
    states.clear();
    for (int left = chance.between(1, 3); left > 0; left--) {
      rule(table, table.anchor() >= 0 && chance.percent(20) ? table : null);
    }
    known.addAll(changing);
    states.addAll(heldStates);
    statics.add(table);
  }

  private void state() {
    Shape state = shape(Kind.STATE, false);
    lines.add(state.declaration());
    for (String sign : List.of("+", "-", chance.of("+", "-", "", "", ""))) {
      if (!sign.isEmpty()) {
        var scope = new Scope();
        var body = new ArrayList<String>();
        String time = driver(scope, body);
        if (chance.percent(30)) {
          body.add(read(state, time, scope));
        }
        subgoals(chance.between(-1, 1), 1, scope, body);
        lines.add(
            "%s%s @ %s :- %s."
                .formatted(sign, head(state, time, scope), later(time), String.join(", ", body)));
      }
    }
    states.add(state);
  }

  private Shape shape(Kind kind, boolean anchored) {
    var sorts = new ArrayList<Sort>();
    for (int left = chance.among(List.of(0, 1, 1, 1, 2, 2, 3)); left > 0; left--) {
      sorts.add(chance.among(SORTS));
    }
    if (anchored) {
      sorts.add(TIME);
    }
    List<String> columns = IntStream.range(0, sorts.size()).mapToObj(i -> "c" + i).toList();
    return new Shape("rel" + names++, kind, columns, sorts, anchored ? sorts.size() - 1 : -1);
  }

  private void rule(Shape head, @Nullable Shape cycle) {
    var scope = new Scope();
    var body = new ArrayList<String>();
    String time = driver(scope, body);
    if (cycle != null && cycle.anchor() >= 0 && chance.percent(55)) {
      Scope inner = scope.inner();
      var literals = new ArrayList<String>();
      bounded(cycle, time, -1, inner, literals);
      subgoals(chance.between(-1, 1), 1, inner, literals);
      point(literals, inner, scope, body);
    } else if (cycle != null) {
      bounded(cycle, time, chance.between(-1, 0), scope, body);
    }
    subgoals(chance.between(0, cycle == null ? 3 : 1), 0, scope, body);
    String anchor = cycle == null && chance.percent(30) ? near(time, scope) : time;
    lines.add("%s :- %s.".formatted(head(head, anchor, scope), String.join(", ", body)));
  }

  private String head(Shape head, String anchor, Scope scope) {
    var arguments = new ArrayList<String>();
    for (Sort sort : head.sorts()) {
      arguments.add(arguments.size() == head.anchor() ? anchor : value(sort, scope));
    }
    return head.name() + "(" + String.join(", ", arguments) + ")";
  }

  /** Adds the subgoals that a rule starts from, and returns their time. */
  private String driver(Scope scope, List<String> body) {
    String time = fresh(TIME);
    if (known.isEmpty() || chance.percent(6)) {
      body.add(atom(chance.among(statics), null, true, scope));
      body.add(
          "%s = as(range(%d, 12, 3) * %s, time)".formatted(time, chance.between(0, 3), length(1)));
    } else if (chance.percent(18)) {
      body.add("tick(%s, %s)".formatted(period(), time));
      if (chance.percent(60)) {
        body.add(atom(chance.among(statics), null, true, scope));
      }
      Scope inner = scope.inner();
      var literals = new ArrayList<String>();
      inner.of(TIME).add(time);
      bounded(chance.among(known), time, chance.between(1, 3), inner, literals);
      point(literals, inner, scope, body);
    } else {
      Shape source = chance.recent(known);
      body.add(atom(source, time, true, scope));
      if (source.anchor() < 0) {
        body.add(atom(known.getFirst(), time, true, scope));
      }
    }
    scope.of(TIME).add(time);
    scope.anchored.add(time);
    return time;
  }

  private void subgoals(int count, int depth, Scope scope, List<String> body) {
    for (int left = count; left > 0; left--) {
      subgoal(depth, scope, body);
    }
  }

  private void subgoal(int depth, Scope scope, List<String> body) {
    String time =
        scope.anchored.isEmpty() || chance.percent(12)
            ? value(TIME, scope)
            : chance.recent(scope.anchored);
    switch (chance.between(0, depth >= DEEPEST ? 9 : 19)) {
      case 0, 1 -> bounded(source(), time, chance.between(-2, 3), scope, body);
      case 2 -> body.add(atom(chance.recent(statics), null, true, scope));
      case 3 -> body.add("!" + atom(source(), near(time, scope), false, scope));
      case 4, 5 -> body.add(test(scope));
      case 6 -> {
        String made = fresh(TIME);
        body.add(made + " = " + several(time, scope));
        scope.of(TIME).add(made);
        scope.anchored.add(made);
      }
      case 7 -> {
        String tick = fresh(TIME);
        body.add("tick(%s, %s)".formatted(period(), tick));
        window(tick, time, chance.between(-2, 1), scope, body);
      }
      case 8, 9, 10 ->
          body.add(states.isEmpty() ? test(scope) : read(chance.recent(states), time, scope));
      case 11 -> {
        var sides = new ArrayList<String>();
        for (int left = 2; left > 0; left--) {
          var side = new ArrayList<String>();
          subgoal(depth + 1, scope.inner(), side);
          sides.add(String.join(", ", side));
        }
        body.add("(" + String.join(" ; ", sides) + ")");
      }
      case 12 -> next(time, scope, body);
      default -> {
        Scope inner = scope.inner();
        var literals = new ArrayList<String>();
        if (chance.percent(20)) {
          literals.add(atom(chance.recent(statics), null, true, inner));
        }
        if (literals.isEmpty() || chance.percent(80)) {
          bounded(source(), time, chance.between(-2, 4), inner, literals);
        }
        subgoals(chance.between(-1, 2), depth + 1, inner, literals);
        point(literals, inner, scope, body);
      }
    }
  }

  /** The earliest time after another, which has no bound. */
  private void next(String time, Scope scope, List<String> body) {
    Shape source = source();
    String own = fresh(TIME);
    String least = fresh(TIME);
    String found = atom(source.anchor() < 0 ? World.SCAN : source, own, true, scope.inner());
    body.add("%s = min %s : { %s, %s > %s }".formatted(least, own, found, own, time));
    scope.of(TIME).add(least);
    scope.anchored.add(least);
  }

  private void point(List<String> literals, Scope inner, Scope scope, List<String> body) {
    String braces = "{ " + String.join(", ", literals) + " }";
    if (chance.percent(42)) {
      body.add("!" + braces);
      return;
    }
    Sort sort = chance.percent(35) ? TIME : NUMBER;
    List<String> targets = inner.own(sort, scope);
    String fold = "count";
    if (targets.isEmpty() || chance.percent(25)) {
      sort = NUMBER;
      List<String> parcels = inner.own(PARCEL, scope);
      fold += parcels.isEmpty() || chance.percent(60) ? "" : " distinct " + chance.among(parcels);
    } else {
      fold = chance.of("min", "max", "min", "max", "median", sort == TIME ? "max" : "sum");
      fold = fold.equals("median") ? chance.of("median", "top(2)", "bottom(2)") : fold;
      fold += " " + chance.among(targets);
    }
    String result = fresh(sort);
    body.add("%s = %s : %s".formatted(result, fold, braces));
    if (chance.percent(55)) {
      body.add(result + operator() + value(sort, scope));
      if (chance.percent(75)) {
        return;
      }
    }
    Sort shown = chance.among(SORTS);
    List<String> witnesses = inner.own(shown, scope);
    witnesses = witnesses.stream().filter(one -> !braces.contains(";")).toList();
    if (fold.matches("(min|max).*") && !witnesses.isEmpty() && chance.percent(50)) {
      String witness = chance.among(witnesses);
      if (!fold.endsWith(" " + witness)) {
        body.add(witness + " != " + constant(shown));
        scope.of(shown).add(witness);
      }
    }
    scope.of(sort).add(result);
    if (sort == TIME && chance.percent(50)) {
      scope.anchored.add(result);
    }
  }

  private void bounded(Shape shape, String time, int ahead, Scope scope, List<String> body) {
    if (shape.anchor() < 0 || (ahead >= 0 && chance.percent(15))) {
      body.add(atom(shape, time, true, scope));
      return;
    }
    String own = fresh(TIME);
    body.add(atom(shape, own, true, scope));
    window(own, time, ahead, scope, body);
  }

  private void window(String own, String time, int ahead, Scope scope, List<String> body) {
    String period = period();
    String calendar = calendar();
    String end = "%s + (%s)".formatted(time, length(ahead));
    body.add(
        (ahead <= 0
                ? chance.of("U <= E", "U <= E", "U < E + 1", "U = E")
                : chance.of(
                    "U <= E",
                    "U < E",
                    "U <= E",
                    "bucket(U, P) = bucket(T, P)",
                    "bucket(U, P) = T",
                    "T <= U, U < T + P",
                    "T - P <= U, U < T + P",
                    inDays ? "start_of(U, C) = start_of(T, C)" : "U - T <= 2",
                    inDays ? "U <= end_of(T, C)" : "U / 3 <= T / 3",
                    inDays ? "end_of(U, C) < E" : "U <= min(E, 9)"))
            .replace("U", own)
            .replace("E", end)
            .replace("T", time)
            .replace("P", period)
            .replace("C", calendar));
    if (chance.percent(65)) {
      body.add(
          "%s + (%s) %s %s"
              .formatted(time, length(ahead - chance.between(1, 5)), chance.of("<", "<="), own));
    }
    scope.of(TIME).add(own);
    scope.anchored.add(own);
  }

  private String atom(Shape shape, @Nullable String anchor, boolean binds, Scope scope) {
    var arguments = new ArrayList<String>();
    Scope before = scope.inner();
    for (Sort sort : shape.sorts()) {
      boolean isSymbol = sort == PARCEL || sort == DEPOT || sort == Sort.REGION;
      if (arguments.size() == shape.anchor() && anchor != null) {
        arguments.add(anchor);
      } else if (sort == Sort.SIGNER) {
        arguments.add(chance.percent(4) ? sort.constant(chance) : "_");
      } else if (!before.of(sort).isEmpty() && chance.percent(isSymbol ? 50 : 8)) {
        arguments.add(chance.among(before.of(sort)));
      } else if (sort != TIME && chance.percent(7)) {
        arguments.add(constant(sort));
      } else if (!binds || chance.percent(35)) {
        arguments.add("_");
      } else {
        arguments.add(fresh(sort));
        scope.of(sort).add(arguments.getLast());
      }
    }
    return shape.name() + "(" + String.join(", ", arguments) + ")";
  }

  private String read(Shape state, String time, Scope scope) {
    boolean negated = chance.percent(40);
    String at = chance.percent(75) ? time : "%s - %s".formatted(time, length(chance.between(0, 3)));
    return (negated ? "!" : "") + atom(state, null, !negated, scope) + " @ " + at;
  }

  private String test(Scope scope) {
    List<Sort> sorts = SORTS.stream().filter(sort -> !scope.of(sort).isEmpty()).toList();
    if (sorts.isEmpty()) {
      return chance.of("true", "1 < 2", "false");
    }
    Sort sort = chance.among(sorts);
    String other = chance.percent(50) ? constant(sort) : chance.among(scope.of(sort));
    return chance.recent(scope.of(sort)) + operator() + other;
  }

  private String later(String time) {
    return chance.percent(80) ? time : time + " + " + length(chance.between(0, 2));
  }

  private String near(String time, Scope scope) {
    return switch (chance.between(0, 5)) {
      case 0, 1 -> "bucket(%s, %s)".formatted(time, period());
      case 2 -> "%s(%s, %s)".formatted(chance.of("min", "max"), time, value(TIME, scope));
      case 3 ->
          inDays ? "%s(%s, %s)".formatted(chance.of("start_of", "end_of"), time, calendar()) : time;
      default -> "%s + (%s)".formatted(time, length(chance.between(-2, 2)));
    };
  }

  /** An expression that may have several values near the time. */
  private String several(String time, Scope scope) {
    String step = inDays ? "12h" : "2ms";
    return switch (chance.between(0, 4)) {
      case 0 -> "hop(%s, %s, %s)".formatted(time, inDays ? "24h" : "4ms", step);
      case 1 ->
          "range(%s, %s + (%s), %s)".formatted(time, time, length(chance.between(0, 4)), step);
      default -> near(time, scope);
    };
  }

  private Shape source() {
    return known.isEmpty() || chance.percent(8) ? chance.recent(statics) : chance.recent(known);
  }

  private String value(Sort sort, Scope scope) {
    return scope.of(sort).isEmpty() || chance.percent(6)
        ? constant(sort)
        : chance.recent(scope.of(sort));
  }

  private String constant(Sort sort) {
    return sort == TIME
        ? "as(%s, time)".formatted(length(chance.between(0, inDays ? 5 : World.LAST)))
        : sort == NUMBER ? "(" + sort.constant(chance) + ")" : sort.constant(chance);
  }

  private String length(int units) {
    long jitter = units == 0 ? 0 : chance.among(List.of(0, 0, 0, 1, -1));
    return Long.toString(inDays ? units * 43_200_000L + jitter : units);
  }

  private String period() {
    return inDays ? chance.of("12h", "24h", "36h") : chance.of("2ms", "3ms", "4ms", "4ms");
  }

  private String calendar() {
    return chance.of("\"day\", \"+00:00\"", "\"day\", \"+12:00\"", "\"week\", \"-12:00\"");
  }

  private String operator() {
    return chance.of(" < ", " <= ", " > ", " >= ", " >= ", " != ", " != ", " = ");
  }

  private String fresh(Sort sort) {
    return sort.prefix + names++;
  }
}
