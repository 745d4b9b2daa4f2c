package dev.tallymark.oracle.random;

import dev.tallymark.oracle.random.Shape.Kind;
import java.util.ArrayList;
import java.util.List;

/** Writes one random rule. */
final class Rules {
  private final Chance chance;
  private final List<Shape> known;
  private final List<Shape> group;
  private final Subgoals subgoals;
  private final Points points;
  private final Scope scope = new Scope();
  private final List<String> body = new ArrayList<>();

  /** {@code group} has the relations that are recursive with the head. */
  Rules(Chance chance, List<Shape> known, List<Shape> group) {
    this.chance = chance;
    this.known = known;
    this.group = group;
    subgoals = new Subgoals(chance);
    points = new Points(chance, subgoals, known);
  }

  String plain(Shape head) {
    boolean anchored = head.anchor() >= 0;
    if (!head.isPrivate() && chance.percent(12)) {
      String tick = ticks();
      return rule(head.name(), arguments(head, tick), "");
    }
    String time = first(head.isPrivate() ? World.SCAN : source(anchored), anchored);
    // Few subgoals leave a rule to one depot, as a private column demands.
    if (!head.isPrivate() || chance.percent(25)) {
      rest(anchored, chance.among(List.of(0, 1, 1, 1, 2)));
    }
    return rule(head.name(), arguments(head, anchored ? shifted(time) : time), "");
  }

  /** Positive recursion, linear or not, in which time never rises from head to body. */
  String recursive(Shape head) {
    boolean anchored = head.anchor() >= 0;
    boolean leads = chance.percent(50);
    String time = first(leads ? chance.among(group) : source(anchored), anchored);
    if (!leads || chance.percent(50)) {
      join(chance.among(group), anchored, time, 0);
    } else {
      join(source(anchored), anchored, time, 3);
    }
    rest(anchored, chance.percent(25) ? 1 : 0);
    return rule(head.name(), arguments(head, time), "");
  }

  /** Recursion through a point, with time falling around the cycle. */
  String temporal(Shape head) {
    String time = first(source(true), true);
    points.over(chance.among(group), time, -1, scope, body);
    rest(true, chance.percent(20) ? 1 : 0);
    return rule(head.name(), arguments(head, time), "");
  }

  /** An insert or a delete, which may read the state that it changes. */
  String change(String sign, Shape state) {
    String time = first(source(true), true);
    if (chance.percent(15)) {
      body.add(points.read(state, time, scope));
    }
    rest(true, chance.percent(15) ? 1 : 0);
    String at = chance.percent(15) ? subgoals.plus(time, chance.between(1, 4)) : time;
    if (!at.equals(time)) {
      String later = subgoals.fresh(Sort.TIME);
      body.add(later + " = " + at);
      at = later;
    }
    return rule(sign + state.name(), arguments(state, time), " @ " + at);
  }

  private String ticks() {
    String tick = subgoals.fresh(Sort.TIME);
    body.add("tick(%dms, %s)".formatted(chance.between(2, 5), tick));
    scope.of(Sort.TIME).add(tick);
    scope.anchored.add(tick);
    if (chance.percent(70)) {
      subgoals.atom(chance.among(World.STATICS), null, scope, body);
    }
    if (chance.percent(25)) {
      join(source(true), true, tick, 3);
    }
    points.covering(chance.among(World.STREAMS), tick, scope, body);
    return tick;
  }

  private String first(Shape shape, boolean anchored) {
    String time = subgoals.fresh(Sort.TIME);
    subgoals.atom(shape, time, scope, body);
    if (shape.anchor() >= 0) {
      scope.of(Sort.TIME).add(time);
      scope.anchored.add(time);
    } else if (anchored) {
      throw new IllegalStateException("an anchored rule starts from an anchored relation");
    }
    return time;
  }

  private void rest(boolean anchored, int howManyPoints) {
    if (chance.percent(30)) {
      String time = scope.anchored.isEmpty() ? "0" : scope.anchored.getFirst();
      join(source(anchored), anchored, time, 4);
    }
    if (chance.percent(20)) {
      subgoals.atom(chance.among(points.statics()), null, scope, body);
    }
    if (chance.percent(35)) {
      body.add(subgoals.filter(scope));
    }
    if (chance.percent(3)) {
      String number = subgoals.fresh(Sort.NUMBER);
      String end = String.valueOf(chance.between(1, 3));
      body.add(
          "%s = range(0, %s)"
              .formatted(
                  number,
                  chance.extreme(70)
                      ? "(" + subgoals.varied(end, Sort.NUMBER, scope) + ") % 4"
                      : end));
      scope.of(Sort.NUMBER).add(number);
    }
    if (chance.percent(8)) {
      body.add(either());
    }
    for (int i = 0; i < howManyPoints; i++) {
      points.any(anchored, 0, scope, body);
    }
  }

  private String either() {
    String parcel = subgoals.value(Sort.PARCEL, scope);
    String other =
        chance.percent(50) || scope.anchored.isEmpty()
            ? chance.of(subgoals.filter(scope), "quota(%s, _)".formatted(parcel))
            : "%smove{parcel: %s, at: %s}"
                .formatted(chance.of("", "!"), parcel, scope.anchored.getFirst());
    if (chance.percent(20)) {
      return "!(%s, %s)".formatted(subgoals.filter(scope), other);
    }
    return "(%s ; %s)".formatted(subgoals.filter(scope), other);
  }

  private void join(Shape shape, boolean anchored, String time, int mostAhead) {
    if (shape.anchor() < 0) {
      subgoals.atom(shape, null, scope, body);
    } else if (anchored || (chance.percent(50) && !scope.anchored.isEmpty())) {
      subgoals.bounded(
          shape, time, chance.between(mostAhead == 0 ? -1 : -2, mostAhead), scope, body);
    } else {
      String free = subgoals.fresh(Sort.TIME);
      subgoals.atom(shape, free, scope, body);
      scope.of(Sort.TIME).add(free);
    }
  }

  private Shape source(boolean anchored) {
    return chance.recent(
        known.stream()
            .filter(shape -> shape.kind() == Kind.STREAM || shape.kind() == Kind.DERIVED)
            .filter(shape -> !anchored || shape.anchor() >= 0)
            .toList());
  }

  private String shifted(String time) {
    return switch (chance.between(0, 9)) {
      case 0, 1 -> "bucket(%s, %dms)".formatted(time, chance.between(2, 5));
      case 2 -> subgoals.plus(time, chance.between(-3, 3));
      default -> time;
    };
  }

  private List<String> arguments(Shape head, String anchor) {
    var arguments = new ArrayList<String>();
    for (int i = 0; i < head.sorts().size(); i++) {
      Sort sort = head.sorts().get(i);
      if (i == head.anchor()) {
        arguments.add(anchor);
      } else if (i == head.home()) {
        arguments.add(scope.secrets.getFirst().home());
      } else if (sort == Sort.SIGNER
          || (sort == Sort.PARCEL && !scope.secrets.isEmpty() && chance.percent(2))) {
        // The second case is a leak, which the compiler must refuse.
        arguments.add(scope.secrets.getFirst().value());
      } else {
        String value = subgoals.value(sort, scope);
        value = arguments.contains(value) ? subgoals.value(sort, scope) : value;
        boolean computed = sort == Sort.NUMBER && group.isEmpty() && chance.percent(15);
        value = group.isEmpty() ? subgoals.varied(value, sort, scope) : value;
        arguments.add(computed ? subgoals.arithmetic(value, scope) : value);
      }
    }
    return arguments;
  }

  private String rule(String name, List<String> arguments, String suffix) {
    List<String> literals = chance.percent(30) ? chance.shuffled(body) : body;
    return "%s(%s)%s :- %s."
        .formatted(name, String.join(", ", arguments), suffix, String.join(", ", literals));
  }
}
