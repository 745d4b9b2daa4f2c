package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Says when a tuple is complete and when it is spent, by the analysis that gives answers their
 * needs. A tuple is spent in a step when all that it could meet there is complete. Whatever of that
 * arrives afterwards is a repeat and is dropped, so nothing can miss the forgotten tuple.
 */
final class Lifetimes {
  /** An atom of a step, and what has to be settled before the step is done with a tuple of it. */
  record Use(Step step, Atom atom, List<Literal> others) {
    List<Comparison> comparisons() {
      return others.stream()
          .filter(Comparison.class::isInstance)
          .map(Comparison.class::cast)
          .toList();
    }

    /**
     * Of a reference's atom: the read's time is one of those that bound its clock. If none does,
     * the clock stands in, since the time is later.
     */
    List<Term> readTimes(int clock) {
      Term changed = atom.arguments().get(clock);
      List<Term> times =
          comparisons().stream()
              .filter(test -> test.operator() == Operator.LESS && test.left().equals(changed))
              .map(Comparison::right)
              .toList();
      return times.isEmpty() ? List.of(changed) : times;
    }
  }

  private final Namespace names;
  private final NeedLiterals needLiterals;
  private final Needs needs;
  private final Map<String, ArrangementSpec> arranged;

  /** {@code steps} are those of every stage, since a tuple is complete when its senders are. */
  Lifetimes(List<Step> steps, Map<String, ArrangementSpec> arranged, Namespace names) {
    this.arranged = arranged;
    this.names = names;
    this.needLiterals = new NeedLiterals(names);
    // A reference may be read as of such a result. Other plans are spared those further bounds.
    boolean readsAReference =
        steps.stream()
            .flatMap(step -> Steps.inputs(step).stream())
            .anyMatch(input -> names.relation(input).isReference());
    Function<Step, Rule> timing =
        readsAReference ? needLiterals::timingWithMembers : needLiterals::timing;
    this.needs = Needs.of(names.program(steps.stream().map(timing).toList()));
  }

  /** The table of a relation in a stage where these steps read it. */
  Table table(String relation, boolean received, List<Step> readers) {
    List<Variable> row = names.row(relation);
    if (needs.timeless(relation)) {
      return new Table(names.relation(relation), received, row, List.of(), List.of());
    }
    List<Wait> complete = needs.settle(List.of(names.whole(relation)), new LinkedHashSet<>(row));
    Optional<ArrangementSpec> spec = Optional.ofNullable(received ? arranged.get(relation) : null);
    var known = new LinkedHashSet<>(row);
    // An arrangement forgets late facts by when they were recorded, and not by their events.
    spec.map(this::ownClockIn).filter(column -> column >= 0).map(row::get).ifPresent(known::remove);
    List<Wait> spent =
        readers.stream()
            .flatMap(step -> uses(step).stream())
            .filter(use -> use.atom().relation().equals(relation))
            .flatMap(use -> spent(use, row, known).stream())
            .distinct()
            .toList();
    return new Table(names.relation(relation), received, row, complete, spent, spec);
  }

  /**
   * What settles a use for all the rows that agree with this one, but for the time in one column.
   *
   * @param limited a term of the step, which is taken to be at most the row's time
   */
  List<Wait> settledUpTo(Use use, Term limited, int column, List<Variable> row) {
    var keys = new ArrayList<>(use.atom().arguments());
    keys.set(column, new Term.Numeric(0, Type.TIME));
    Substitution overRow = overRow(keys, row);
    var body = new ArrayList<>(overRow.body(use.others()));
    body.add(
        new Comparison(
            Operator.LESS_OR_EQUAL, overRow.apply(limited), row.get(column), Span.NOWHERE));
    return needs.settle(body, new LinkedHashSet<>(row));
  }

  /**
   * What settles every read of a reference's table as of up to a time, and the arrival of its rows.
   * The waits are over that time alone.
   */
  List<Wait> doneWith(String table, int clock, Variable time, List<Step> readers) {
    Atom whole = names.whole(table);
    var waits = new LinkedHashSet<Wait>();
    var all =
        new ArrayList<>(
            List.of(new Use(new Step.Join(whole, List.of(whole)), whole, List.of(whole))));
    readers.forEach(
        step ->
            uses(step).stream()
                .filter(use -> use.atom().relation().equals(table))
                .forEach(all::add));
    for (Use use : all) {
      for (Term read : use.readTimes(clock)) {
        var apart =
            Substitution.by(variable -> new Variable(variable.name() + "'", variable.type()));
        var body = new ArrayList<>(apart.body(use.others()));
        body.add(new Comparison(Operator.LESS_OR_EQUAL, apart.apply(read), time, Span.NOWHERE));
        needs.settle(body, Set.of(time)).stream().map(Compactions::ungrouped).forEach(waits::add);
      }
    }
    return List.copyOf(waits);
  }

  /** By how much a value may exceed a variable, wherever the body holds. Null if by any amount. */
  @Nullable Long excess(Term value, Variable limit, List<Literal> body) {
    return needs.upperBounds(body, Set.of(limit), value).stream()
        .map(bound -> Order.excess(Linear.of(bound), Linear.of(limit)))
        .filter(excess -> excess != Order.UNBOUNDED)
        .min(Long::compare)
        .orElse(null);
  }

  /**
   * By how much a constant may exceed a variable, wherever the body holds. Null if by any amount.
   */
  @Nullable Long lead(Term constant, Variable time, List<Literal> body) {
    return needs.upperBounds(body).apply(Linear.of(constant).minus(Linear.of(time))).stream()
        .filter(Linear::isConstant)
        .map(Linear::constant)
        .min(Long::compare)
        .orElse(null);
  }

  private int ownClockIn(ArrangementSpec spec) {
    return spec.columns()
        .indexOf(names.schema().ownClockOf(names.schema().streams().get(spec.stream())));
  }

  private List<Wait> spent(Use use, List<Variable> row, Set<Variable> known) {
    return needs.settle(overRow(use.atom().arguments(), row).body(use.others()), known);
  }

  private static Substitution overRow(List<Term> arguments, List<Variable> row) {
    return Substitution.by(
        variable -> {
          int column = arguments.indexOf(variable);
          return column >= 0
              ? row.get(column)
              : new Variable(variable.name() + "'", variable.type());
        });
  }

  List<Use> uses(Step step) {
    var uses = new ArrayList<Use>();
    switch (step) {
      case Step.Join join -> addUses(step, join.body(), List.of(), uses);
      case Step.Rank rank -> uses.add(new Use(step, rank.members(), Steps.count(rank).body()));
      // The engine holds pending candidates apart, so the candidate atom is no use at all. A
      // witness that cancels at once has done its work as soon as the candidates have arrived.
      case Step.Decide decide ->
          addUses(
              step,
              decide.point().body(),
              decide.cancelsAtOnce() && !searchesInPlace(decide)
                  ? List.of(decide.candidate())
                  : needLiterals.decided(decide),
              uses);
    }
    return uses;
  }

  /** Such a point hears of no new witness, and so looks for one again when its need is met. */
  private boolean searchesInPlace(Step.Decide decide) {
    return Literals.atoms(decide.point().body()).stream()
        .anyMatch(atom -> arranged.containsKey(atom.relation()));
  }

  /** Points are left out of {@code others}: they are static, or a need already waits for them. */
  private static void addUses(Step step, List<Literal> body, List<Literal> around, List<Use> uses) {
    for (int i = 0; i < body.size(); i++) {
      Literal literal = body.get(i);
      if (literal instanceof Atom || literal instanceof Literal.Point) {
        var others = new ArrayList<>(around);
        for (int j = 0; j < body.size(); j++) {
          if (j != i && !(body.get(j) instanceof Literal.Point)) {
            others.add(body.get(j));
          }
        }
        if (literal instanceof Literal.Point point) {
          addUses(step, point.body(), others, uses);
        } else {
          uses.add(new Use(step, (Atom) literal, others));
        }
      }
    }
  }
}
