package dev.tallymark.engine.run;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.NoneBetween;
import dev.tallymark.engine.query.Refutation;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Spares the reads of a state that each scan replaces their pairs with all earlier inserts.
 *
 * <p>With {@code -at(p, d) @ t :- scan(p, t), at(p, d) @ t}, the deletes come only once their time
 * is closed, so no {@link EarlierWitness} is there when the pairs are formed. But a scan after an
 * insert either deletes it, or finds it deleted. So that scan is as good a witness as the delete.
 */
final class EarlierDelete {
  /** A join whose tuples a decision drops if their insert has been deleted before some time. */
  private record Read(
      Step.Join join, Atom insert, NoneBetween deletes, Step.Decide decide, Atom head) {
    static Optional<Read> of(Step.Join join, Shape shape) {
      if (shape.changingAtoms(join).size() < 2
          || !join.head().arguments().stream().allMatch(Variable.class::isInstance)
          || !(shape.soleReader(join.head().relation()).orElse(null) instanceof Step.Decide decide)
          || !decide.candidate().relation().equals(join.head().relation())
          || !areDifferentVariables(decide.candidate().arguments())) {
        return Optional.empty();
      }
      Substitution names = EarlierWitness.inTermsOf(join.head(), decide.candidate(), 1);
      return NoneBetween.of(names.apply(decide.point()))
          .flatMap(
              none ->
                  shape.changingAtoms(join).stream()
                      .filter(atom -> none.hasTheKeyOf(atom, none.from()))
                      .findFirst()
                      .map(atom -> new Read(join, atom, none, decide, names.apply(decide.head()))));
    }

    /** Whether it deletes the tuple that it reads, at the time as of which it reads it. */
    boolean deletesWhatItReads() {
      return decide.then().isEmpty()
          && areDifferentVariables(insert.arguments())
          && deletes.to() instanceof Variable time
          && !insert.arguments().contains(time)
          && head.relation().equals(deletes.atom().relation())
          && deletes.hasTheKeyOf(head, time);
    }
  }

  private EarlierDelete() {}

  static List<Refutation> against(Step.Join join, Shape shape) {
    if (!(Read.of(join, shape).orElse(null) instanceof Read read)) {
      return List.of();
    }
    var found = new ArrayList<Refutation>();
    for (Step step : shape.steps()) {
      if (step instanceof Step.Join other
          && other.body().stream()
              .anyMatch(
                  one -> one instanceof Atom atom && atom.relation().equals(read.insert.relation()))
          && Read.of(other, shape).orElse(null) instanceof Read deleting
          && deleting.deletesWhatItReads()
          && deleting.insert.relation().equals(read.insert.relation())
          && deleting.head.relation().equals(read.deletes.atom().relation())
          && deleting.insert.arguments().indexOf(deleting.deletes.from())
              == read.insert.arguments().indexOf(read.deletes.from())) {
        EarlierWitness.of(join, causeOfADelete(deleting, read)).ifPresent(found::add);
      }
    }
    return found;
  }

  /** Holds if the deleting rule meets the read's insert before the read does. */
  private static List<Literal> causeOfADelete(Read deleting, Read read) {
    var shared = new HashMap<Term, Term>();
    for (int i = 0; i < read.insert.arguments().size(); i++) {
      shared.put(deleting.insert.arguments().get(i), read.insert.arguments().get(i));
    }
    Substitution names =
        Substitution.by(
            one -> shared.getOrDefault(one, new Variable(one.name() + " of a delete", one.type())));
    var rest = new ArrayList<>(deleting.join.body());
    rest.remove(deleting.insert);
    var cause = new ArrayList<>(names.body(rest));
    Term time = names.apply(deleting.deletes.to());
    cause.addFirst(new Comparison(Operator.LESS, time, read.deletes.to(), Span.NOWHERE));
    cause.add(new Comparison(Operator.LESS, read.deletes.from(), time, Span.NOWHERE));
    return cause;
  }

  private static boolean areDifferentVariables(List<Term> terms) {
    return terms.stream().allMatch(Variable.class::isInstance)
        && Variables.ofTerms(terms).size() == terms.size();
  }
}
