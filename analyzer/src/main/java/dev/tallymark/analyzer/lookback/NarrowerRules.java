package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Shows that later rules only add conditions to old ones, and keep their negations and aggregates
 * as they are. The old rules then derive each row of the later ones from the same facts or fewer,
 * and so no later. That is how a runaway is usually mended, and its rules must not run on beside
 * their successor.
 */
final class NarrowerRules {
  private static final int MAX_STEPS = 2_000;

  private final Analysis old;
  private final Analysis next;
  private int steps;

  NarrowerRules(Analysis old, Analysis next) {
    this.old = old;
    this.next = next;
  }

  /** False if it cannot be shown. */
  boolean holdFor(String output) {
    return old.needs().dependencies().beneath(List.of(output), _ -> false).stream()
        .allMatch(this::isNarrower);
  }

  private boolean isNarrower(String name) {
    List<Rule> oldRules = old.needs().dependencies().rules(name);

    return !(next.program().relations().get(name) instanceof Relation later)
        || (later.kind().equals(old.program().relation(name).kind())
            && next.needs().dependencies().rules(name).stream()
                .allMatch(rule -> oldRules.stream().anyMatch(wide -> implies(rule, wide))));
  }

  /** Whether the wide rule's variables can be given terms of the other, so that it follows. */
  private boolean implies(Rule rule, Rule wide) {
    var images = new HashMap<Variable, Term>();
    List<Literal> wanted =
        wide.body().stream()
            .sorted(
                Comparator.<Literal, Boolean>comparing(
                        literal -> !(literal instanceof Literal.Atom))
                    .thenComparing(literal -> !(literal instanceof Literal.Point)))
            .toList();
    return matches(wide.head().arguments(), rule.head().arguments(), images)
        && follows(wanted, rule.body(), images);
  }

  private boolean follows(List<Literal> wanted, List<Literal> body, Map<Variable, Term> images) {
    if (wanted.isEmpty()) {
      return true;
    }
    Literal first = wanted.getFirst();
    List<Literal> rest = wanted.subList(1, wanted.size());
    for (Literal found : body) {
      var more = new HashMap<>(images);
      if (++steps <= MAX_STEPS
          && matches(first, found, more)
          && (!(first instanceof Literal.Point point)
              || isDecidedAlike(point, (Literal.Point) found, body, more))
          && follows(rest, body, more)) {
        return true;
      }
    }
    return steps <= MAX_STEPS
        && first instanceof Literal.Comparison(var operator, var left, var right, _)
        && images.keySet().containsAll(Variables.of(first))
        && isProved(
            operator,
            Substitution.of(images).apply(left),
            Substitution.of(images).apply(right),
            body)
        && follows(rest, body, images);
  }

  /** Whether two points that match have one result, and the old one has it no later. */
  private boolean isDecidedAlike(
      Literal.Point point, Literal.Point later, List<Literal> body, Map<Variable, Term> images) {
    List<String> read = Literals.atoms(point.body()).stream().map(Literal.Atom::relation).toList();
    if (!old.needs().dependencies().beneath(read, _ -> false).stream().allMatch(this::isTheSame)) {
      return false;
    }
    if (!(needOf(old, point).orElse(null) instanceof List<Wait> need)) {
      // It never changes, or it is a threshold, which is reached when its members have come.
      return Literals.points(point.body()).stream().allMatch(old.needs()::timeless);
    }
    List<Wait> laterNeed = needOf(next, later).orElse(List.of());
    return need.stream()
        .allMatch(
            wait ->
                laterNeed.stream()
                    .anyMatch(
                        other ->
                            namesADepotIf(depotsOf(other, later), depotsOf(wait, point), images)
                                && endsNoLater(wait, other, body, images)));
  }

  private static Optional<List<Wait>> needOf(Analysis analysis, Literal.Point point) {
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits waits && waits.point().equals(point)) {
        return Optional.of(waits.need());
      }
    }
    return Optional.empty();
  }

  private boolean isTheSame(String name) {
    return next.program().relations().get(name) instanceof Relation later
        && later.kind().equals(old.program().relation(name).kind())
        && textOf(old, name).equals(textOf(next, name));
  }

  private static List<String> textOf(Analysis analysis, String relation) {
    return analysis.needs().dependencies().rules(relation).stream().map(Printer::print).toList();
  }

  /** It holds just where the wait names no depot, and so gives no stamp. */
  private static Literal.Point depotsOf(Wait wait, Literal.Point point) {
    return new Literal.Negation(
        point.outer(), AwaitedDepots.bodyOf(wait, point.outer()), point.span());
  }

  private static boolean namesADepotIf(
      Literal.Point later, Literal.Point earlier, Map<Variable, Term> images) {
    var outer = new HashMap<>(images);
    outer.keySet().retainAll(earlier.outer());
    return later.body().isEmpty() || matchesInside(earlier, later, outer);
  }

  private boolean endsNoLater(
      Wait wait, Wait later, List<Literal> body, Map<Variable, Term> images) {
    if (!images.keySet().containsAll(Variables.ofTerms(wait.through()))) {
      return false;
    }

    List<Term> times = Substitution.of(images).terms(wait.through());
    return later.through().stream()
        .allMatch(
            high ->
                times.stream()
                    .anyMatch(
                        low -> low.equals(high) || next.needs().provesOfWaits(body, low, high)));
  }

  private boolean isProved(Operator operator, Term left, Term right, List<Literal> body) {
    return switch (operator) {
      case GREATER, GREATER_OR_EQUAL -> isProved(operator.turned(), right, left, body);
      case LESS, LESS_OR_EQUAL -> {
        if (!alwaysHasValue(left) || !alwaysHasValue(right)) {
          yield false;
        }
        var one = new Term.Numeric(1, left.type());
        Term low =
            operator == Operator.LESS
                ? new Term.Call(Functor.ADD, List.of(left, one), left.type())
                : left;
        yield next.needs().proves(body, low, right);
      }
      default -> false;
    };
  }

  private static boolean alwaysHasValue(Term term) {
    return Linear.isInteger(term.type()) && !PartialCalls.areIn(Linear.of(term));
  }

  private static boolean matches(Literal wanted, Literal found, Map<Variable, Term> images) {
    return switch (wanted) {
      case Literal.Atom atom ->
          found instanceof Literal.Atom other
              && atom.relation().equals(other.relation())
              && matches(atom.arguments(), other.arguments(), images);
      case Literal.Comparison one ->
          found instanceof Literal.Comparison other
              && one.operator() == other.operator()
              && matches(
                  List.of(one.left(), one.right()), List.of(other.left(), other.right()), images);
      case Literal.Range one ->
          found instanceof Literal.Range other && matches(termsOf(one), termsOf(other), images);
      case Literal.Negation one ->
          found instanceof Literal.Negation other && matchesInside(one, other, images);
      case Literal.Aggregate one ->
          found instanceof Literal.Aggregate other
              && one.fold() == other.fold()
              && matches(termsOf(one), termsOf(other), images)
              && matchesInside(one, other, images);
    };
  }

  /** Its own variables may only be renamed, or the two would range over other bindings. */
  private static boolean matchesInside(
      Literal.Point wanted, Literal.Point found, Map<Variable, Term> images) {
    if (!matchInOrder(wanted.body(), found.body(), images)) {
      return false;
    }
    var renamed = new HashSet<Term>(found.outer());
    for (Variable variable : Variables.of(wanted.body())) {
      Term image = requireNonNull(images.get(variable));
      if (wanted.outer().contains(variable)
          ? !found.outer().containsAll(Variables.of(image))
          : !(image instanceof Variable && renamed.add(image))) {
        return false;
      }
    }
    return true;
  }

  private static boolean matchInOrder(
      List<Literal> wanted, List<Literal> found, Map<Variable, Term> images) {
    return wanted.size() == found.size()
        && IntStream.range(0, wanted.size())
            .allMatch(i -> matches(wanted.get(i), found.get(i), images));
  }

  private static List<Term> termsOf(Literal.Aggregate aggregate) {
    var terms = new ArrayList<Term>(List.of(aggregate.result()));
    aggregate.target().ifPresent(terms::add);
    terms.addAll(Points.counted(aggregate));
    return terms;
  }

  private static List<Term> termsOf(Literal.Range range) {
    var terms = new ArrayList<Term>(List.of(range.value(), range.from(), range.to()));
    range.step().ifPresent(terms::add);
    return terms;
  }

  private static boolean matches(List<Term> wanted, List<Term> found, Map<Variable, Term> images) {
    boolean same = wanted.size() == found.size();
    for (int i = 0; same && i < wanted.size(); i++) {
      Term other = found.get(i);
      same =
          wanted.get(i).type() == other.type()
              && switch (wanted.get(i)) {
                case Variable variable ->
                    images.computeIfAbsent(variable, _ -> other).equals(other);
                case Term.Call call ->
                    other instanceof Term.Call its
                        && call.functor() == its.functor()
                        && matches(call.arguments(), its.arguments(), images);
                case Term.Symbol _, Term.Numeric _ -> wanted.get(i).equals(other);
              };
    }
    return same;
  }
}
