package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets only those candidates wait for a count of their parcel's facts whose count is high enough
 * already. To {@code n = count : { ... }, n > 8} it adds the same count as a threshold, which
 * streams. The shards recompute that for the few parcels with so many rows, where the engine would
 * have been handed every fact.
 */
public final class NecessaryCounts {
  private static final String NECESSARY = "necessary count";

  private NecessaryCounts() {}

  public static Draft apply(Draft draft, Analysis analysis, Namespace names) {
    var clauses = new ArrayList<Clause>();
    for (Clause clause : draft.clauses()) {
      var body = new ArrayList<>(clause.rule().body());
      for (Literal literal : clause.rule().body()) {
        if (literal instanceof Aggregate count
            && count.fold() == Literal.Fold.COUNT
            && clause.order().isEmpty()
            && leastOf(count, clause.rule().body()) > 1
            && isOfOneSubject(count, clause, names)
            && !StreamThresholds.streams(count, clause, analysis)) {
          var copy = (Aggregate) names.apart(count.outer()).apply(count);
          Variable soFar = names.fresh(NECESSARY, Type.NUMBER);
          body.add(
              new Aggregate(
                  soFar,
                  copy.fold(),
                  copy.target(),
                  copy.over(),
                  copy.outer(),
                  copy.body(),
                  copy.span()));
          body.add(
              new Comparison(
                  Operator.GREATER_OR_EQUAL,
                  soFar,
                  new Term.Numeric(leastOf(count, clause.rule().body()), Type.NUMBER),
                  count.span()));
        }
      }
      clauses.add(clause.part(clause.rule().head(), body));
    }
    return new Draft(clauses, draft.ranks(), draft.written());
  }

  /** Whether this pass has added it. */
  static boolean isNecessary(Aggregate count) {
    return count.result().name().startsWith(NECESSARY);
  }

  /** Whether it is asked for each fact of a stream, about that fact's subject. */
  private static boolean isOfOneSubject(Aggregate count, Clause clause, Namespace names) {
    return Literals.points(count.body()).isEmpty()
        && Literals.atoms(clause.rule().body()).stream()
            .filter(atom -> names.isStream(atom.relation()))
            .anyMatch(
                fact -> {
                  int subject = Subjects.columnOf(names.relation(fact.relation()));
                  return subject >= 0 && count.outer().contains(fact.arguments().get(subject));
                });
  }

  /** No lower count passes the body's comparisons with constants. */
  private static long leastOf(Aggregate count, List<Literal> body) {
    List<Comparison> tests =
        body.stream()
            .filter(Comparison.class::isInstance)
            .map(Comparison.class::cast)
            .filter(test -> test.left().type() == Type.NUMBER)
            .flatMap(
                test ->
                    Stream.of(
                        test,
                        new Comparison(
                            test.operator().turned(), test.right(), test.left(), test.span())))
            .toList();
    Set<Term> counts = new HashSet<>(List.of(count.result()));
    tests.stream()
        .filter(test -> test.operator() == Operator.EQUAL && test.left().equals(count.result()))
        .forEach(test -> counts.add(test.right()));
    long least = 0;
    for (Comparison test : tests) {
      if (counts.contains(test.left()) && test.right() instanceof Term.Numeric(long limit, _)) {
        least =
            Math.max(
                least,
                switch (test.operator()) {
                  case GREATER -> limit + 1;
                  case GREATER_OR_EQUAL, EQUAL -> limit;
                  default -> 0;
                });
      }
    }
    return least;
  }
}
