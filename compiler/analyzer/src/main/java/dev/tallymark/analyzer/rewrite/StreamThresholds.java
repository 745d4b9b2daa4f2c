package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Threshold;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Removes the aggregates that need no close. A test that more input cannot undo holds of the final
 * result exactly when it holds of some result on the way there. So the result is made to range over
 * those: each target value for a maximum or minimum, and each number from 0 up for a count.
 */
public final class StreamThresholds {
  private final Namespace names;
  private final Analysis analysis;
  private final Deque<Clause> open;
  private final List<Step.Rank> ranks;

  private StreamThresholds(Draft draft, Analysis analysis, Namespace names) {
    this.names = names;
    this.analysis = analysis;
    this.open = new ArrayDeque<>(draft.clauses());
    this.ranks = new ArrayList<>(draft.ranks());
  }

  public static Draft apply(Draft draft, Analysis analysis, Namespace names) {
    var pass = new StreamThresholds(draft, analysis, names);
    var done = new ArrayList<Clause>();
    while (!pass.open.isEmpty()) {
      Clause clause = pass.open.remove();
      pass.streaming(clause)
          .ifPresentOrElse(aggregate -> pass.rewrite(clause, aggregate), () -> done.add(clause));
    }
    return new Draft(done, pass.ranks, draft.written());
  }

  /** Earlier rewrites change an aggregate's body and variables, but not its place or its result. */
  static boolean streams(Aggregate aggregate, Clause clause, Analysis analysis) {
    return NecessaryCounts.isNecessary(aggregate)
        || analysis.thresholds(clause.source()).stream()
            .map(Threshold::aggregate)
            .anyMatch(
                a -> a.span().equals(aggregate.span()) && a.result().equals(aggregate.result()));
  }

  private Optional<Aggregate> streaming(Clause clause) {
    for (Literal literal : clause.rule().body()) {
      if (literal instanceof Aggregate aggregate && streams(aggregate, clause, analysis)) {
        return Optional.of(aggregate);
      }
    }
    return Optional.empty();
  }

  private void rewrite(Clause clause, Aggregate aggregate) {
    if (aggregate.fold() != Literal.Fold.COUNT) {
      var binding = new ArrayList<>(aggregate.body());
      binding.add(Literals.equal(aggregate.result(), aggregate.target().orElseThrow()));
      replace(clause, List.of(aggregate), binding);
      return;
    }
    Optional<Threshold> threshold =
        Threshold.of(aggregate, clause.rule(), analysis.needs().ranges());
    OptionalLong least = threshold.map(StreamThresholds::leastCount).orElse(OptionalLong.empty());
    if (least.isEmpty()) {
      fromZero(clause, aggregate);
      return;
    }
    var written = new ArrayList<Literal>(List.of(aggregate));
    threshold.orElseThrow().tests().forEach(test -> written.add(test.written()));
    if (least.getAsLong() <= 0) {
      replace(clause, written, List.of());
      return;
    }
    if (OuterPeriods.of(aggregate, names).orElse(null) instanceof OuterPeriods coarser) {
      var named = new ArrayList<>(coarser.definitions());
      named.add(coarser.count());
      replace(clause, List.of(aggregate), named);
      return;
    }
    Atom rank = rank(clause, aggregate);
    written.addAll(impliedByAMember(clause, aggregate));
    var arguments = new ArrayList<>(rank.arguments());
    arguments.set(arguments.size() - 1, number(least.getAsLong()));
    replace(clause, written, List.of(new Atom(rank.relation(), arguments, rank.span())));
  }

  /**
   * Lets the result take each value from 0 up. A rank starts at 1, so 0 needs a rule of its own.
   * Only a rule's last threshold doubles the rule itself: thirty would make a billion of it.
   */
  private void fromZero(Clause clause, Aggregate count) {
    Literal zero = Literals.equal(count.result(), number(0));
    Atom rank = rank(clause, count);
    if (clause.rule().body().stream()
        .noneMatch(
            l ->
                l instanceof Aggregate other
                    && !other.equals(count)
                    && other.fold() == Literal.Fold.COUNT
                    && streams(other, clause, analysis))) {
      replace(clause, List.of(count), List.of(zero));
      replace(clause, List.of(count), List.of(rank));
      return;
    }
    Atom counted = define(clause, "counted", Variables.of(rank), List.of(rank));
    open.add(
        clause.part(
            counted,
            count.outer().isEmpty() ? List.of(zero) : List.of(context(clause, count), zero)));
    replace(clause, List.of(count), List.of(counted));
  }

  /**
   * The atoms that only say that the count's group exists, as {@code late(_, r)} does beside {@code
   * count : late(_, r) >= 20}. Joining with them would keep every member to the end of its window.
   */
  private static List<Literal> impliedByAMember(Clause clause, Aggregate count) {
    var implied = new ArrayList<Literal>();
    for (Literal literal : clause.rule().body()) {
      if (literal instanceof Atom atom) {
        var rest = new ArrayList<>(clause.rule().body());
        rest.remove(atom);
        rest.add(clause.rule().head());
        Set<Variable> shared = Variables.of(rest);
        clause.order().ifPresent(order -> shared.addAll(Variables.of(order)));
        if (count.body().stream()
            .anyMatch(l -> l instanceof Atom member && matches(atom, member, shared))) {
          implied.add(atom);
        }
      }
    }
    return implied;
  }

  /** Whether the atom becomes the member once its own variables are given values. */
  private static boolean matches(Atom atom, Atom member, Set<Variable> shared) {
    return atom.relation().equals(member.relation())
        && Substitution.by(
                v -> shared.contains(v) ? v : member.arguments().get(atom.arguments().indexOf(v)))
            .terms(atom.arguments())
            .equals(member.arguments());
  }

  /** The least count that passes, if every limit is a constant. */
  private static OptionalLong leastCount(Threshold threshold) {
    long least = 0;
    for (Threshold.Test test : threshold.tests()) {
      if (!(test.limit() instanceof Term.Numeric(long limit, Type type))
          || (type != Type.NUMBER && type != Type.TIME)
          || limit == Long.MAX_VALUE) {
        return OptionalLong.empty();
      }
      least = Math.max(least, test.operator() == Literal.Operator.GREATER ? limit + 1 : limit);
    }
    return threshold.tests().isEmpty() ? OptionalLong.empty() : OptionalLong.of(least);
  }

  private void replace(Clause clause, List<Literal> old, List<Literal> with) {
    var body = new ArrayList<>(clause.rule().body());
    body.removeAll(old);
    body.addAll(with);
    open.add(clause.part(clause.rule().head(), body));
  }

  /** Lists what is counted, and returns the atom that holds for each count from 1 up. */
  private Atom rank(Clause clause, Aggregate count) {
    var body = new ArrayList<>(count.body());
    var alone = new Schedule(body);
    alone.takeAll(_ -> true);
    if (!alone.rest().isEmpty() || !alone.bound().containsAll(count.outer())) {
      body.addFirst(context(clause, count));
    }
    var member = new LinkedHashSet<>(count.outer());
    member.addAll(count.over());
    Atom members =
        names.holding(member, body).orElseGet(() -> define(clause, "members", member, body));

    var row = new ArrayList<>(count.outer());
    row.add(names.fresh("count", count.result().type()));
    // A start copies a rule for each of its atoms that can be the later one.
    Predicate<Step.Rank> isTheSame =
        one ->
            one.members().equals(members)
                && Steps.group(one).equals(count.outer())
                && one.head().arguments().getLast().type() == count.result().type();
    if (ranks.stream().noneMatch(isTheSame)) {
      ranks.add(
          new Step.Rank(names.declare(clause.name("reached"), row, body, clause.span()), members));
    }
    Atom head = ranks.stream().filter(isTheSame).findFirst().orElseThrow().head();
    row.set(row.size() - 1, count.result());
    return new Atom(head.relation(), List.copyOf(row), head.span());
  }

  /** The values for which the rule asks a count whose body cannot find them by itself. */
  private Atom context(Clause clause, Aggregate count) {
    var schedule = new Schedule(clause.rule().body());
    List<Literal> body = schedule.takeAll(literal -> !(literal instanceof Literal.Point));
    if (!schedule.bound().containsAll(count.outer())) {
      Set<Variable> missing = Variables.of(count);
      missing.remove(count.result());
      body.addAll(
          schedule.takeAll(
              literal ->
                  !(literal instanceof Literal.Negation)
                      && !literal.equals(count)
                      && !schedule.bound().containsAll(missing)));
    }
    return define(clause, "asked", count.outer(), body);
  }

  private Atom define(Clause clause, String purpose, Collection<Variable> row, List<Literal> body) {
    Atom head = names.declare(clause.name(purpose), row, body, clause.span());
    open.add(clause.part(head, body));
    return head;
  }

  private static Term number(long value) {
    return new Term.Numeric(value, Type.NUMBER);
  }
}
