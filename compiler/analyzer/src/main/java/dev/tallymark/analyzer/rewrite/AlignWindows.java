package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Turns {@code w <= t, t < w + 1h} into {@code w = bucket(t, 1h)} where {@code w} is known to be a
 * whole hour. A fact then names its window by itself, so the window can be a key, and a depot can
 * work on it without knowing the ticks. An aggregate over several periods is divided into panes of
 * one period in the same way.
 */
public final class AlignWindows {
  private final Namespace names;

  /** For a derived relation, the columns that every rule fills with multiples of one period. */
  private final Map<String, Map<Integer, Long>> periodsOfColumns = new HashMap<>();

  private final Map<Point, Point> written;

  private AlignWindows(Draft draft, Namespace names) {
    this.names = names;
    this.written = new HashMap<>(draft.written());
  }

  public static Draft apply(Draft draft, Namespace names) {
    var pass = new AlignWindows(draft, names);
    var dependencies = Dependencies.of(draft.program(names));
    dependencies
        .components()
        .forEach(
            component ->
                component.forEach(
                    relation -> pass.noteColumns(relation, dependencies.rules(relation))));
    List<Clause> clauses =
        draft.clauses().stream()
            .map(c -> c.part(c.rule().head(), pass.align(c.rule().body(), Map.of())))
            .toList();
    return new Draft(clauses, draft.ranks(), pass.written);
  }

  /** {@code around} has the period of each outer variable that is a multiple of one. */
  private List<Literal> align(List<Literal> body, Map<Variable, Long> around) {
    var periods = new LinkedHashMap<>(around);
    body.forEach(literal -> notePeriod(literal, periods));
    var aligned = new ArrayList<Literal>();
    for (Literal literal : body) {
      aligned.add(literal instanceof Point point ? align(point, periods) : literal);
    }
    periods.forEach((start, period) -> alignTo(start, period, aligned));
    return aligned;
  }

  private Point align(Point point, Map<Variable, Long> periods) {
    var body = new ArrayList<>(align(point.body(), periods));
    if (point instanceof Literal.Aggregate) {
      periods.forEach((start, period) -> divideIntoPanes(start, period, point, body));
    }
    Point aligned = Points.with(point, body);
    if (!aligned.equals(point)) {
      written.put(aligned, point);
    }
    return aligned;
  }

  private void noteColumns(String relation, List<Rule> rules) {
    rules.stream()
        .map(this::periodsOfHead)
        .reduce(
            (some, others) -> {
              some.entrySet().retainAll(others.entrySet());
              return some;
            })
        .ifPresent(common -> periodsOfColumns.put(relation, common));
  }

  private Map<Integer, Long> periodsOfHead(Rule rule) {
    var found = new TreeMap<Integer, Long>();
    List<Term> head = rule.head().arguments();
    for (int column = 0; column < head.size(); column++) {
      Term value = head.get(column);
      for (Literal literal : rule.body()) {
        if (literal instanceof Atom atom
            && periodsOfColumns
                    .getOrDefault(atom.relation(), Map.of())
                    .get(atom.arguments().indexOf(value))
                instanceof Long period) {
          found.put(column, period);
        } else if (literal instanceof Comparison(var operator, Variable name, Term.Call term, _)
            && operator == Operator.EQUAL
            && name.equals(value)) {
          value = term;
        }
      }
      if (value instanceof Term.Call call
          && call.functor() == Functor.BUCKET
          && call.sumsTimes()
          && call.arguments().getLast() instanceof Term.Numeric(long period, _)
          && period > 0) {
        found.put(column, period);
      }
    }
    return found;
  }

  private void notePeriod(Literal literal, Map<Variable, Long> periods) {
    if (literal instanceof Atom atom) {
      periodsOfColumns
          .getOrDefault(atom.relation(), Map.of())
          .forEach(
              (column, period) -> {
                if (atom.arguments().get(column) instanceof Variable start) {
                  periods.putIfAbsent(start, period);
                }
              });
    }
    if (literal instanceof Literal.Atom atom
        && names.relation(atom.relation()).kind() instanceof Relation.Tick(long period, _)
        && atom.arguments().getFirst() instanceof Variable start) {
      periods.put(start, period);
    } else if (literal instanceof Comparison(var operator, Variable start, Term.Call call, _)
        && operator == Literal.Operator.EQUAL
        && call.functor() == Functor.BUCKET
        && call.arguments().getLast() instanceof Term.Numeric(long period, _)
        && period > 0) {
      periods.put(start, period);
    }
  }

  private static void alignTo(Variable start, long period, List<Literal> body) {
    Term length = new Term.Numeric(period, start.type());
    Term end = new Term.Call(Functor.ADD, List.of(start, length), start.type());
    for (Literal.Atom atom : Literals.atoms(body)) {
      for (Term time : atom.arguments()) {
        if (time instanceof Variable && time.type() == Type.TIME && !time.equals(start)) {
          Optional<Literal> from = stating(slack(start, time, false), body);
          Optional<Literal> until = stating(slack(time, end, true), body);
          if (from.isPresent() && until.isPresent()) {
            Term bucket = new Term.Call(Functor.BUCKET, List.of(time, length), time.type());
            var aligned = new Comparison(Literal.Operator.EQUAL, start, bucket, from.get().span());
            body.add(body.indexOf(from.get()), aligned);
            // A comparison with arithmetic in it fails at the ends of time, so it has to stay.
            Stream.of(from.get(), until.get()).filter(AlignWindows::isPlain).forEach(body::remove);
          }
        }
      }
    }
  }

  /** Where a row's time is only held against whole periods, its pane can be held against them. */
  private void divideIntoPanes(Variable start, long period, Point point, List<Literal> body) {
    for (Variable time :
        Variables.of(body.stream().filter(Literal.Atom.class::isInstance).toList())) {
      List<Literal> limits =
          body.stream().filter(l -> Variables.of(l).containsAll(List.of(time, start))).toList();
      if (time.type() == Type.TIME
          && !point.outer().contains(time)
          && limits.size() == 2
          && limits.stream().allMatch(limit -> isAtAWholePeriod(limit, time, start, period))) {
        Variable pane = names.fresh("pane", Type.TIME);
        Term length = new Term.Numeric(period, Type.NUMBER);
        body.removeAll(limits);
        body.add(
            Literals.equal(pane, new Term.Call(Functor.BUCKET, List.of(time, length), Type.TIME)));
        body.addAll(Substitution.of(Map.of(time, pane)).body(limits));
      }
    }
  }

  /** Whether it says {@code time >= start + n * period}, or the opposite. */
  private static boolean isAtAWholePeriod(
      Literal limit, Variable time, Variable start, long period) {
    if (!(limit instanceof Comparison(_, var left, var right, _))
        || !List.of(left, right).contains(time)
        || !(slack(limit).orElse(null) instanceof Linear slack)) {
      return false;
    }
    Map<Linear.Unit, Long> elapsed = Linear.of(time).minus(Linear.of(start)).parts();
    return (slack.parts().equals(elapsed) && slack.constant() % period == 0)
        || (slack.times(-1).parts().equals(elapsed) && (slack.constant() + 1) % period == 0);
  }

  private static boolean isPlain(Literal literal) {
    return literal instanceof Comparison(_, Variable _, Variable _, _);
  }

  /** The comparison that says no more and no less than that this is not negative. */
  private static Optional<Literal> stating(Linear slack, List<Literal> body) {
    return body.stream().filter(literal -> slack(literal).equals(Optional.of(slack))).findFirst();
  }

  private static Optional<Linear> slack(Literal literal) {
    if (!(literal instanceof Comparison(var operator, var left, var right, _))
        || !Linear.isInteger(left.type())
        || Stream.of(left, right)
            .anyMatch(side -> side instanceof Term.Call && !side.sumsTimes())) {
      return Optional.empty();
    }
    return switch (operator) {
      case LESS -> Optional.of(slack(left, right, true));
      case LESS_OR_EQUAL -> Optional.of(slack(left, right, false));
      case GREATER -> Optional.of(slack(right, left, true));
      case GREATER_OR_EQUAL -> Optional.of(slack(right, left, false));
      default -> Optional.empty();
    };
  }

  private static Linear slack(Term low, Term high, boolean strictly) {
    Linear gap = Linear.of(new Term.Numeric(strictly ? 1 : 0, Type.NUMBER));
    try {
      return Linear.of(high).minus(Linear.of(low)).minus(gap);
    } catch (ArithmeticException tooLarge) {
      // This is the slack of no window.
      return Linear.of(low);
    }
  }
}
