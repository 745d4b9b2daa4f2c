package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Turns each rule into a join that finds candidates and one {@code Decide} for each point that must
 * wait. A candidate keeps only the variables that are still to be used. It passes the points one
 * after another, each when its own need is met, so the answer waits for their union and no more.
 */
public final class SplitAtPoints {
  /** A point that does not read its own cycle may be decided ahead of all that do. */
  private static final Term AT_ONCE = new Term.Numeric(Long.MIN_VALUE, Type.TIME);

  private final Draft draft;
  private final Needs needs;
  private final Namespace names;
  private final Feeds feeds;
  private final List<Step> steps = new ArrayList<>();

  private SplitAtPoints(Draft draft, Needs needs, Namespace names) {
    this.draft = draft;
    this.needs = needs;
    this.names = names;
    this.feeds = Feeds.of(draft.program(names));
  }

  /** {@code needs} is that of the program as it was written. */
  public static List<Step> apply(Draft draft, Needs needs, Namespace names) {
    var pass = new SplitAtPoints(draft, needs, names);
    draft.clauses().forEach(pass::split);
    pass.steps.addAll(draft.ranks());
    return List.copyOf(pass.steps);
  }

  private void split(Clause clause) {
    Atom head = clause.rule().head();
    if (clause.rule().body().stream().noneMatch(this::waits)) {
      steps.add(new Step.Join(head, clause.rule().body()));
      return;
    }
    Set<Variable> kept = Variables.of(head);
    clause.order().ifPresent(order -> kept.addAll(Variables.of(order)));
    List<Literal> body = clause.rule().body();
    Set<Variable> waiting = new LinkedHashSet<>(kept);
    waiting.addAll(
        ColumnsForChanges.in(body, body.stream().filter(this::waits).toList(), feeds, names));
    var schedule = new Schedule(body);
    List<Literal> found = advance(clause, schedule);
    while (schedule.rest().stream().anyMatch(this::waits)) {
      Atom candidate = candidates(clause, found, schedule.live(waiting));
      Point point = next(head.relation(), schedule);
      schedule.take(point);
      List<Literal> atoms = schedule.rest().stream().filter(Atom.class::isInstance).toList();
      List<Literal> then =
          schedule.takeAll(l -> l instanceof Literal.Comparison && !filters(l, atoms, schedule));
      boolean last = schedule.rest().isEmpty();
      List<Variable> needed = schedule.live(kept);
      Atom passed =
          last
              ? head
              : names.declare(clause.name("passed"), needed, clause.rule().body(), clause.span());
      List<Wait> need = needs.need(draft.asWritten(point));
      steps.add(
          new Step.Decide(passed, candidate, point, List.copyOf(then), need, order(clause, point)));
      if (last) {
        return;
      }
      found = advance(clause, schedule);
      found.addFirst(passed);
    }
    steps.add(new Step.Join(head, List.copyOf(found)));
  }

  /**
   * Takes all that need not wait. An atom that is joined on an aggregate's result stays behind if
   * the next point can do without it: it would only multiply the candidates.
   */
  private List<Literal> advance(Clause clause, Schedule schedule) {
    Set<Variable> awaited = awaited(schedule.rest());
    List<Literal> behind =
        schedule.rest().stream()
            .filter(l -> l instanceof Atom && !Collections.disjoint(Variables.of(l), awaited))
            .toList();
    List<Literal> found =
        schedule.takeAll(
            l ->
                !waits(l)
                    && !behind.contains(l)
                    && !filters(l, behind, schedule)
                    && !labels(l, clause));
    boolean enough =
        schedule.rest().stream().anyMatch(literal -> waits(literal) && schedule.ready(literal))
            && schedule.bound().containsAll(Variables.ofTerms(clause.order().stream().toList()));
    if (!enough) {
      found.addAll(schedule.takeAll(literal -> !waits(literal)));
    }
    return found;
  }

  /**
   * Whether it only puts a survivor of the rule's one negation in a bucket. Left until then, the
   * candidates are the same for every width, and programs can share them.
   */
  private boolean labels(Literal literal, Clause clause) {
    List<Literal> body = clause.rule().body();
    List<Literal> points = body.stream().filter(this::waits).toList();
    return literal instanceof Literal.Comparison(var operator, Variable label, Term.Call call, _)
        && operator == Literal.Operator.EQUAL
        && call.functor() == Functor.BUCKET
        && clause.order().isEmpty()
        && points.size() == 1
        && points.getFirst() instanceof Literal.Negation negation
        && negation.outer().containsAll(Variables.of(call))
        && body.stream().filter(other -> Variables.of(other).contains(label)).count() == 1;
  }

  /** A filter stays with its atom: {@code s = "kim"} must not bind a private {@code s} early. */
  private static boolean filters(Literal literal, List<Literal> atoms, Schedule schedule) {
    return literal instanceof Literal.Comparison
        && Collections.disjoint(Variables.of(literal), schedule.bound())
        && !Collections.disjoint(Variables.of(literal), Variables.of(atoms));
  }

  /**
   * The variables that are equated to the results of waiting aggregates, or tested as witnesses.
   */
  private Set<Variable> awaited(List<Literal> body) {
    var awaited = new HashSet<Variable>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Aggregate aggregate && waits(aggregate)) {
        for (Literal other : body) {
          if (other instanceof Literal.Comparison(var operator, Variable x, Variable y, _)
              && operator == Literal.Operator.EQUAL
              && List.of(x, y).contains(aggregate.result())) {
            awaited.addAll(List.of(x, y));
          } else if (other instanceof Literal.Comparison(var operator, Term value, Term result, _)
              && result.equals(aggregate.result())
              && aggregate.fold().witnessTest().equals(Optional.of(operator))) {
            Variables.of(value).stream()
                .filter(one -> !aggregate.outer().contains(one))
                .forEach(awaited::add);
          }
        }
      }
    }
    return awaited;
  }

  private boolean waits(Literal literal) {
    return literal instanceof Point && !feeds.fixed(literal);
  }

  private Atom candidates(Clause clause, List<Literal> body, List<Variable> live) {
    Optional<Atom> present = names.holding(live, body);
    if (present.isPresent()) {
      return present.get();
    }
    Atom candidate = names.declare(clause.name("candidates"), live, body, clause.span());
    steps.add(new Step.Join(candidate, List.copyOf(body)));
    return candidate;
  }

  /**
   * Points on a cycle come last, to keep it short. Negations come first, to thin out the rest, and
   * first among them a state's, whose old rows would have to be kept for candidates that wait
   * elsewhere.
   */
  private Point next(String head, Schedule schedule) {
    List<Point> ready =
        schedule.rest().stream()
            .filter(literal -> waits(literal) && schedule.ready(literal))
            .map(Point.class::cast)
            .toList();
    return ready.stream()
        .min(
            Comparator.comparing((Point point) -> feeds.recurses(head, point))
                .thenComparing(point -> point instanceof Literal.Aggregate)
                .thenComparing(point -> NoneBetween.of(point).isEmpty())
                .thenComparing(point -> readsAsOfAnotherDeadline(point, ready)))
        .orElseThrow();
  }

  /** No fact refutes such a read before its time, so the other wait thins the candidates out. */
  private boolean readsAsOfAnotherDeadline(Point point, List<Point> ready) {
    Predicate<Point> isARead =
        one ->
            Literals.atoms(draft.asWritten(one).body()).stream()
                .allMatch(atom -> names.relation(atom.relation()).isReference());
    return isARead.test(point)
        && ready.stream()
            .filter(isARead.negate())
            .flatMap(this::endsOf)
            .anyMatch(
                deadline ->
                    endsOf(point)
                        .map(deadline::minus)
                        .allMatch(
                            sooner ->
                                sooner.isConstant()
                                    && 0 <= sooner.constant()
                                    && sooner.constant() <= 1));
  }

  private Stream<Linear> endsOf(Point point) {
    return needs.need(draft.asWritten(point)).stream()
        .flatMap(wait -> wait.through().stream())
        .map(Linear::of);
  }

  private Optional<Term> order(Clause clause, Point point) {
    String head = clause.rule().head().relation();
    if (feeds.recurses(head, point)) {
      return Optional.of(clause.order().orElseThrow());
    }
    return feeds.temporal(head) ? Optional.of(AT_ONCE) : Optional.empty();
  }
}
