package dev.tallymark.oracle.random;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Writes the atoms, time bounds and comparisons of one rule, and names its variables. */
final class Subgoals {
  private final Chance chance;
  private int variables;

  /** Writes an aggregate of that sort, or null if it cannot. Only extreme cases ask for one. */
  BiFunction<Sort, Scope, @Nullable String> aggregates = (_, _) -> null;

  final Extremes extremes;

  Subgoals(Chance chance) {
    this.chance = chance;
    extremes = new Extremes(chance, this);
  }

  /** In an extreme case, now and then an aggregate or a computation in place of a plain value. */
  String varied(String value, Sort sort, Scope scope) {
    String aggregate = chance.extreme(10) ? aggregates.apply(sort, scope) : null;
    if (aggregate != null) {
      return chance.percent(30) ? extremes.computed(aggregate, sort, scope) : aggregate;
    }
    if (sort == Sort.FLOAT && chance.extreme(60)) {
      return extremes.real(value(Sort.NUMBER, scope));
    }
    return chance.extreme(15) ? extremes.computed(value, sort, scope) : value;
  }

  String fresh(Sort sort) {
    return sort.prefix + variables++;
  }

  /** A variable of the scope, or a constant if it has none. */
  String value(Sort sort, Scope scope) {
    return scope.of(sort).isEmpty() ? sort.constant(chance) : chance.recent(scope.of(sort));
  }

  String plus(String time, int offset) {
    return offset == 0
        ? time
        : "%s %s %dms".formatted(time, offset < 0 ? "-" : "+", Math.abs(offset));
  }

  /** Adds an atom that shares some variables with the scope, and adds others to it. */
  void atom(Shape shape, @Nullable String anchor, Scope scope, List<String> body) {
    atom(shape, anchor, true, scope, body);
  }

  /** Unless it {@code binds}, it has {@code _} in place of new variables. */
  void atom(Shape shape, @Nullable String anchor, boolean binds, Scope scope, List<String> body) {
    Scope before = scope.inner();
    boolean first = Arrays.stream(Sort.values()).allMatch(sort -> before.of(sort).isEmpty());
    var arguments = new ArrayList<String>();
    for (Sort sort : shape.sorts()) {
      boolean isAnchor = arguments.size() == shape.anchor() && anchor != null;
      boolean needed = first && shape.isPrivate() && arguments.size() == shape.home();
      if (isAnchor) {
        arguments.add(anchor);
      } else if (sort == Sort.SIGNER) {
        arguments.add("_");
      } else if (!needed && !before.of(sort).isEmpty() && chance.percent(sharing(sort))) {
        arguments.add(varied(chance.among(before.of(sort)), sort, before));
      } else if (!first && sort == Sort.NUMBER && chance.extreme(10)) {
        arguments.add(varied("1", sort, before));
      } else if (!needed
          && sort != Sort.TIME
          && sort != Sort.FLOAT
          && chance.percent(first ? 4 : 8)) {
        arguments.add(sort.constant(chance));
      } else if (!needed && (!binds || chance.percent(first ? 10 : 45))) {
        arguments.add("_");
      } else {
        arguments.add(fresh(sort));
        scope.of(sort).add(arguments.getLast());
      }
    }
    if (shape.isPrivate()) {
      secret(shape, arguments, first && binds, before, scope);
    }
    body.add(render(shape, arguments));
  }

  /** Adds an atom whose anchor is at most {@code time + ahead}, and returns that anchor. */
  String bounded(Shape shape, String time, int ahead, Scope scope, List<String> body) {
    if (ahead >= 0 && chance.percent(shape.kind() == Shape.Kind.STREAM ? 8 : 25)) {
      atom(shape, time, scope, body);
      return time;
    }
    String own = fresh(Sort.TIME);
    Scope beforeAtom = scope.inner();
    atom(shape, own, scope, body);
    if (ahead > 0 && chance.extreme(25)) {
      body.add(extremes.upperBound(own, time, beforeAtom));
      scope.of(Sort.TIME).add(own);
      return own;
    }
    body.add(upperBound(own, time, ahead));
    if (chance.percent(80) && !body.getLast().contains(" = ")) {
      body.add(plus(time, ahead - chance.between(1, 6)) + chance.of(" < ", " <= ") + own);
    }
    scope.of(Sort.TIME).add(own);
    if (scope.anchored.contains(time)) {
      scope.anchored.add(own);
    }
    return own;
  }

  /** A comparison among the scope's variables that holds more often than not. */
  String filter(Scope scope) {
    if (!scope.secrets.isEmpty() && chance.percent(15)) {
      String secret = chance.among(scope.secrets).value();
      return secret + chance.of(" = ", " != ") + Sort.SIGNER.constant(chance);
    }
    List<Sort> sorts = Arrays.stream(Sort.values()).filter(s -> !scope.of(s).isEmpty()).toList();
    if (sorts.isEmpty()) {
      return "1 < 2";
    }
    Sort sort = chance.among(sorts);
    String left = chance.among(scope.of(sort));
    String right = chance.among(scope.of(sort));
    right = right.equals(left) || chance.percent(25) ? sort.constant(chance) : right;
    right = varied(right, sort, scope);
    if (sort.type.equals("symbol")) {
      return left + chance.of(" != ", " != ", " != ", " = ", " <= ") + right;
    }
    left = sort == Sort.NUMBER && chance.percent(25) ? arithmetic(left, scope) : left;
    return left + chance.of(" < ", " <= ", " > ", " >= ", " != ") + right;
  }

  /** It may divide by zero. */
  String arithmetic(String number, Scope scope) {
    String other = value(Sort.NUMBER, scope);
    return chance.percent(20)
        ? "%s(%s, %s)".formatted(chance.of("min", "max"), number, other)
        : "%s %s (%s)".formatted(number, chance.of("+", "-", "*", "/", "%"), other);
  }

  private String upperBound(String own, String time, int ahead) {
    int width = Math.max(2, ahead + 1);
    return switch (chance.between(0, ahead > 0 ? 11 : 8)) {
      case 0, 1, 2 -> own + " <= " + plus(time, ahead);
      case 3, 4 -> own + " < " + plus(time, ahead + 1);
      case 5 -> plus(time, ahead + 1) + " > " + own;
      case 6 -> plus(own, -ahead) + " <= " + time;
      case 7 -> own + " = " + plus(time, ahead);
      case 8 -> own + " <= bucket(%s, 3ms)".formatted(plus(time, ahead));
      case 9 -> "bucket(%s, %dms) <= %s".formatted(own, width, time);
      default -> "bucket(%s, %dms) = bucket(%s, %dms)".formatted(own, width, time, width);
    };
  }

  // A private value is compared with a constant, or joined within its depot, or merely named.
  private void secret(
      Shape shape, List<String> arguments, boolean first, Scope before, Scope scope) {
    int column = shape.sorts().indexOf(Sort.SIGNER);
    if (first) {
      var secret = new Scope.Secret(fresh(Sort.SIGNER), arguments.get(shape.home()));
      arguments.set(column, secret.value());
      scope.secrets.add(secret);
    } else if (!before.secrets.isEmpty() && chance.percent(20)) {
      Scope.Secret secret = chance.among(before.secrets);
      String replaced = arguments.set(shape.home(), secret.home());
      if (!before.of(Sort.DEPOT).contains(replaced)) {
        scope.of(Sort.DEPOT).remove(replaced);
      }
      arguments.set(column, secret.value());
    } else if (chance.percent(10)) {
      arguments.set(column, Sort.SIGNER.constant(chance));
    }
  }

  private static int sharing(Sort sort) {
    return switch (sort) {
      case PARCEL, REGION -> 55;
      case DEPOT -> 35;
      case NUMBER -> 10;
      case TIME, FLOAT, SIGNER -> 3;
    };
  }

  private String render(Shape shape, List<String> arguments) {
    var named = new ArrayList<String>();
    for (int i = 0; i < arguments.size(); i++) {
      if (!arguments.get(i).equals("_")) {
        named.add(shape.columns().get(i) + ": " + arguments.get(i));
      }
    }
    return shape.kind() == Shape.Kind.STREAM && !named.isEmpty() && chance.percent(85)
        ? shape.name() + "{" + String.join(", ", named) + "}"
        : shape.name() + "(" + String.join(", ", arguments) + ")";
  }
}
