package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Turns {@code r(k, a), a < t, !{ r(k, b), a < b, b < t }} into {@code a = max b : { r(k, b), b < t
 * }}. That is how a state read finds the last insert. As a join it pairs every read with every
 * earlier insert, which is quadratic for a hot key; as a maximum it is one search of an index.
 */
public final class LatestBefore {
  private final Draft draft;
  private final Needs needs;
  private final Feeds feeds;
  private final Namespace names;
  private final Narrowness narrowness;
  private final Map<Literal.Point, Literal.Point> written;

  private LatestBefore(Draft draft, Needs needs, Namespace names) {
    this.draft = draft;
    this.needs = needs;
    feeds = Feeds.of(draft.program(names));
    this.names = names;
    narrowness = new Narrowness(feeds, names);
    written = new HashMap<>(draft.written());
  }

  /** {@code needs} is that of the program as it was written. */
  public static Draft apply(Draft draft, Needs needs, Layout layout, Namespace names) {
    var pass = new LatestBefore(draft, needs, names);
    List<Clause> clauses =
        draft.clauses().stream()
            .map(
                clause ->
                    layout instanceof Layout.Fleet fleet
                            && fleet.localWork().offloads()
                            && pass.readsForMostFacts(clause)
                        ? clause
                        : pass.rewrite(clause))
            .toList();
    return new Draft(clauses, draft.ranks(), pass.written);
  }

  /**
   * Each fact would be a candidate of the maximum. As a join, the read takes only the facts whose
   * keys are in the state, and leaves the others in the arrangement.
   */
  private boolean readsForMostFacts(Clause clause) {
    List<Literal> body = clause.rule().body();
    List<NoneBetween> negations =
        body.stream().flatMap(one -> NoneBetween.of(one).stream()).toList();
    if (negations.size() != 2
        || !AnyInsertBefore.isOneRead(clause, negations.getFirst(), negations.getLast())) {
      return false;
    }
    Atom insert = negations.getFirst().atom();
    List<Literal> others =
        body.stream()
            .filter(one -> !(one instanceof Atom atom && atom.relation().equals(insert.relation())))
            .toList();
    return !narrowness.isNarrow(others)
        && others.stream()
            .anyMatch(
                one ->
                    one instanceof Atom fact
                        && names.isStream(fact.relation())
                        && Subjects.columnOf(names.relation(fact.relation())) >= 0
                        && insert
                            .arguments()
                            .contains(
                                fact.arguments()
                                    .get(Subjects.columnOf(names.relation(fact.relation())))));
  }

  private Clause rewrite(Clause clause) {
    if (feeds.temporal(clause.rule().head().relation())) {
      return clause;
    }
    return clause.part(clause.rule().head(), rewrite(clause.rule().body(), List.of()));
  }

  /** {@code given} are the variables that come from outside the body. */
  private List<Literal> rewrite(List<Literal> body, List<Variable> given) {
    for (Literal literal : body) {
      if (literal instanceof Negation negation && !feeds.fixed(negation)) {
        Optional<List<Literal>> shorter = withMaximum(body, given, negation);
        if (shorter.isPresent()) {
          return rewrite(shorter.get(), given);
        }
      }
    }
    return body.stream().map(l -> l instanceof Negation negation ? within(negation) : l).toList();
  }

  /** A negated state read has the same literals, one level down. */
  private Literal within(Negation negation) {
    List<Literal> body = rewrite(negation.body(), negation.outer());
    if (body.equals(negation.body())) {
      return negation;
    }
    Literal.Point rewritten = Points.with(negation, body);
    written.put(rewritten, negation);
    return rewritten;
  }

  private Optional<List<Literal>> withMaximum(
      List<Literal> body, List<Variable> given, Negation negation) {
    if (!(NoneBetween.of(negation).orElse(null) instanceof NoneBetween none)) {
      return Optional.empty();
    }
    Atom later = none.atom();
    Variable a = none.from();
    Variable b = none.time();
    var rest = new ArrayList<>(body);
    rest.remove(negation);
    List<Variable> outer = negation.outer().stream().filter(v -> !v.equals(a)).toList();
    boolean fits =
        a.type() == Type.TIME
            && rest.removeIf(
                l ->
                    l instanceof Atom atom
                        && atom.relation().equals(later.relation())
                        && none.hasTheKeyOf(atom, a))
            && rest.removeIf(l -> l instanceof Comparison test && isLess(test, a, none.to()))
            && !given.contains(a)
            && bindsWithout(rest, given, outer, a)
            && needs.need(draft.asWritten(negation)).stream().allMatch(wait -> isFreeOf(wait, a));
    if (!fits) {
      return Optional.empty();
    }
    var latest =
        new Literal.Aggregate(
            a,
            Literal.Fold.MAX,
            Optional.of(b),
            List.of(b),
            outer,
            List.of(later, negation.body().getLast()),
            negation.span());
    written.put(latest, negation);
    rest.add(latest);
    return Optional.of(rest);
  }

  /**
   * Whether the rest of the body, waiting for nothing, gives the key and the bound but not the
   * result.
   */
  private static boolean bindsWithout(
      List<Literal> rest, List<Variable> given, List<Variable> outer, Variable result) {
    List<Literal> monotone = rest.stream().filter(l -> !(l instanceof Literal.Point)).toList();
    return Variables.bound(monotone, new HashSet<>(given)).containsAll(outer)
        && !Variables.of(monotone).contains(result)
        && Literals.points(rest).stream()
            .noneMatch(
                point -> point instanceof Literal.Aggregate other && other.result().equals(result));
  }

  private static boolean isFreeOf(Wait wait, Variable variable) {
    return !Variables.ofTerms(wait.through()).contains(variable)
        && !(wait instanceof Wait.Close(_, Wait.Group(_, var body), _)
            && Variables.deep(body).contains(variable));
  }

  private static boolean isLess(Comparison test, Term left, Term right) {
    return test.operator() == Literal.Operator.LESS
        && test.left().equals(left)
        && test.right().equals(right);
  }
}
