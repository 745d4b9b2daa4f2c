package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.NoneBetween;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A use of a table for which the latest row before some time is as good as all the rows before it.
 *
 * @param time what the rows must be earlier than
 * @param enders the atoms of negations that say that no row with the same key lies in between: of
 *     the same table, or of one that deletes from it
 */
record LatestRead(Term time, List<Atom> enders) {

  /** Empty unless the rule reads the atom in that way, with its time in this column. */
  static Optional<LatestRead> of(Rule rule, Atom atom, int column) {
    if (!(atom.arguments().get(column) instanceof Variable at)
        || Collections.frequency(atom.arguments(), at) > 1) {
      return Optional.empty();
    }
    if (rule.body().contains(atom)) {
      return in(rule.body(), atom, at, Variables.of(rule.head()).contains(at));
    }
    Point point =
        Literals.points(rule.body()).stream()
            .filter(p -> p.body().contains(atom))
            .findFirst()
            .orElseThrow();
    if (point.outer().contains(at)) {
      return Optional.empty();
    }
    if (!(point instanceof Aggregate latest)
        || latest.fold() != Literal.Fold.MAX
        || !latest.target().orElseThrow().equals(at)) {
      return in(
          point.body(),
          atom,
          at,
          Points.read(point).contains(at) || Points.counted(point).contains(at));
    }
    List<Literal> around =
        Literals.points(rule.body()).stream()
            .map(Point::body)
            .filter(body -> body.contains(latest))
            .findFirst()
            .orElse(rule.body());
    boolean keyIsOuter =
        Variables.of(atom).stream().allMatch(v -> v.equals(at) || latest.outer().contains(v));
    return in(latest.body(), atom, at, false)
        .filter(read -> read.enders.isEmpty())
        .map(
            read ->
                new LatestRead(
                    read.time,
                    keyIsOuter ? enders(around, atom, at, latest.result(), read.time) : List.of()));
  }

  /** {@code shown} says whether the row's time makes a difference outside the body. */
  private static Optional<LatestRead> in(
      List<Literal> body, Atom atom, Variable at, boolean shown) {
    List<Term> limits = body.stream().flatMap(literal -> upperLimit(literal, at).stream()).toList();
    if (limits.size() != 1) {
      return Optional.empty();
    }
    List<Atom> enders = enders(body, atom, at, at, limits.getFirst());
    boolean isLatest = enders.stream().anyMatch(ender -> ender.relation().equals(atom.relation()));
    long mentions = body.stream().filter(literal -> Variables.of(literal).contains(at)).count();
    return isLatest || (!shown && mentions == 2 + enders.size())
        ? Optional.of(new LatestRead(limits.getFirst(), enders))
        : Optional.empty();
  }

  private static Optional<Term> upperLimit(Literal literal, Variable at) {
    if (!(literal instanceof Comparison(var operator, var left, var right, _))) {
      return Optional.empty();
    }
    Operator fromLeft = left.equals(at) ? operator : operator.turned();
    Term limit = left.equals(at) ? right : left;
    return (left.equals(at) || right.equals(at))
            && (fromLeft == Operator.LESS || fromLeft == Operator.LESS_OR_EQUAL)
            && !Variables.of(limit).contains(at)
        ? Optional.of(limit)
        : Optional.empty();
  }

  private static List<Atom> enders(
      List<Literal> body, Atom atom, Variable at, Variable from, Term to) {
    return body.stream()
        .flatMap(literal -> NoneBetween.of(literal).stream())
        .filter(
            none -> none.from().equals(from) && none.to().equals(to) && none.hasTheKeyOf(atom, at))
        .map(NoneBetween::atom)
        .toList();
  }
}
