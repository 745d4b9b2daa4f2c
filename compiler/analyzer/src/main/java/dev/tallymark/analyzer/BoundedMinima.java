package dev.tallymark.analyzer;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Applies {@link EarliestByNegation} to each minimum with a bound that it settles sooner. A parcel
 * that turns up on day 3 is then found on day 3, and not when its 30 days are over.
 */
final class BoundedMinima {
  /** Each try analyzes the whole program again. */
  private static final int MOST_SINGLE_TRIES = 16;

  /** A longer one follows only from the range of all clocks. */
  private static final long LONGEST_SPAN_MILLIS = TimeUnit.DAYS.toMillis(3_660);

  private final Analysis analysis;
  private final Program program;
  private final Set<Aggregate> candidates = new LinkedHashSet<>();

  /** The candidates that {@link #isPlain} holds for. */
  private final Set<Aggregate> plain = new HashSet<>();

  /** Those with a constant span whose key is a route or a depot. */
  private final Set<Aggregate> ofBusyKeys = new HashSet<>();

  /** Those whose span is no constant, such as up to {@code due}. */
  private final Set<Aggregate> ofAnySpan = new LinkedHashSet<>();

  /** Those whose pairs the engine must be able to skip. */
  private final Set<Aggregate> byMember = new HashSet<>();

  private final Map<Aggregate, Rule> ruleOf = new HashMap<>();

  private BoundedMinima(Analysis analysis, Predicate<String> feedsAnOutput) {
    this.analysis = analysis;
    program = analysis.program();
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits(Rule rule, Aggregate least, List<Wait> need)
          && least.fold() == Literal.Fold.MIN
          && Linear.isInteger(least.result().type())
          && rule.body().contains(least)
          && !isOnACycle(rule)
          && (feedsAnOutput.test(rule.head().relation()) || showsItsTime(rule, least))) {
        consider(rule, least, need);
      }
    }
  }

  private void consider(Rule rule, Aggregate least, List<Wait> need) {
    boolean isPlain = isPlain(least);
    boolean mayBePaired =
        (isPlain
                || (isCheapToBound(least, need)
                    && isOfOneSubject(rule, least)
                    && !looksOnlyBack(rule, least)))
            && !isAwaitedAnyway(rule, need);
    if ((!mayBePaired && !isNextOfAnyKey(rule, least)) || !settlesSooner(least)) {
      return;
    }
    if ((mayBePaired && isPlain) || hasConstantSpan(rule, least)) {
      (mayBePaired ? candidates : ofBusyKeys).add(least);
    } else {
      ofAnySpan.add(least);
    }
    if (!mayBePaired) {
      byMember.add(least);
      return;
    }
    ruleOf.put(least, rule);
    if (isPlain) {
      plain.add(least);
    }
  }

  /** Empty if it has no such minimum, or {@code analyze} accepts the rewrite of none. */
  static Optional<Analysis> rewrite(
      Analysis analysis,
      Predicate<String> feedsAnOutput,
      Function<Program, Optional<Analysis>> analyze) {
    return new BoundedMinima(analysis, feedsAnOutput).choose(analyze);
  }

  /** A rule may need its whole bound to wait for its tick. That holds no other minimum back. */
  private Optional<Analysis> choose(Function<Program, Optional<Analysis>> analyze) {
    var tried = new HashMap<Set<Aggregate>, Optional<Analysis>>();
    tried.put(Set.of(), Optional.empty());
    Function<Set<Aggregate>, Optional<Analysis>> with =
        some -> tried.computeIfAbsent(some, _ -> analyze.apply(rewritten(some)));
    Set<Aggregate> chosen = candidates;
    if (with.apply(chosen).isEmpty()) {
      chosen = with.apply(plain).isPresent() ? plain : Set.of();
      for (Aggregate least : candidates.stream().limit(MOST_SINGLE_TRIES).toList()) {
        var more = new HashSet<>(chosen);
        more.add(least);
        chosen =
            hasConstantSpan(requireNonNull(ruleOf.get(least)), least)
                    && with.apply(more).isPresent()
                ? more
                : chosen;
      }
    }
    var all = new HashSet<>(chosen);
    if (all.addAll(ofBusyKeys) && with.apply(all).isPresent()) {
      chosen = all;
    }
    Stream<Set<Aggregate>> singles = ofAnySpan.stream().limit(MOST_SINGLE_TRIES).map(Set::of);
    for (Set<Aggregate> some : Stream.concat(Stream.of(ofAnySpan), singles).toList()) {
      var more = new HashSet<>(chosen);
      if (more.addAll(some) && with.apply(more).isPresent()) {
        chosen = more;
      }
    }
    return with.apply(chosen).orElse(null) instanceof Analysis sooner
        ? Optional.of(sooner.withEarlyMinima(analysis))
        : Optional.empty();
  }

  /** A lateness splits the negation in two, and candidates would pile up before the first. */
  private boolean isNextOfAnyKey(Rule rule, Aggregate least) {
    return NextOfAKey.of(rule, least, analysis.needs()).isPresent() && !LateUnions.areIn(program);
  }

  private boolean isPlain(Aggregate least) {
    return isPlainSum(least.target().orElseThrow())
        && least.outer().stream().anyMatch(one -> isSubject(one, least))
        && !endsAtAnOuterTime(least);
  }

  private Program rewritten(Set<Aggregate> chosen) {
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> withRefutations(rule, chosen))
            .map(rule -> EarliestByNegation.rewrite(rule, chosen, byMember))
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  /** The lesser of two computed times can use up the compiler's budget. */
  private static boolean isCheapToBound(Aggregate least, List<Wait> need) {
    return isPlainSum(least.target().orElseThrow())
        || need.stream()
            .flatMap(wait -> wait.through().stream())
            .allMatch(BoundedMinima::isPlainSum);
  }

  private static boolean isPlainSum(Term target) {
    return Linear.of(target).parts().keySet().stream()
        .allMatch(unit -> unit instanceof Linear.Leaf(Variable _));
  }

  /** If not, a point that reads the row waits for the whole bound anyway. */
  private static boolean showsItsTime(Rule rule, Aggregate least) {
    return rule.head().arguments().stream()
        .anyMatch(one -> one.type() == Type.TIME && Variables.of(one).contains(least.result()));
  }

  /** Beside the day's last scan, its first comes no sooner for being searched than folded. */
  private boolean isAwaitedAnyway(Rule rule, List<Wait> need) {
    return analysis.points().stream()
        .anyMatch(
            verdict ->
                verdict instanceof Analysis.Waits(Rule same, Aggregate other, List<Wait> waits)
                    && same.equals(rule)
                    && other.fold() != Literal.Fold.MIN
                    && rule.body().contains(other)
                    && waits.containsAll(need));
  }

  /** The wait for the lesser of two times would gain a further term at each lap. */
  private boolean isOnACycle(Rule rule) {
    Dependencies all = analysis.needs().dependencies();
    return all.recursive(all.components().get(all.componentOf(rule.head().relation())));
  }

  private boolean endsAtAnOuterTime(Aggregate least) {
    Term target = least.target().orElseThrow();
    return least.outer().stream()
        .anyMatch(
            one -> one.type() == Type.TIME && analysis.needs().proves(least.body(), target, one));
  }

  private boolean settlesSooner(Aggregate least) {
    Literal.Negation none = EarliestByNegation.noneBelow(least, least.result());
    return analysis.needs().settle(none.body(), new HashSet<>(none.outer())).stream()
        .anyMatch(wait -> Variables.ofTerms(wait.through()).contains(least.result()));
  }

  /** If the rule wants a late minimum, one early member refutes it, before any pair is formed. */
  private Rule withRefutations(Rule rule, Set<Aggregate> chosen) {
    List<Literal> tests =
        rule.body().stream().filter(Literal.Comparison.class::isInstance).toList();
    var body = new ArrayList<Literal>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Aggregate least
          && chosen.contains(least)
          && !byMember.contains(least)) {
        analysis
            .needs()
            .upperBounds(tests, Set.copyOf(least.outer()), negated(least.result()))
            .stream()
            .filter(bound -> isPlainSum(bound) && !Linear.of(bound).isConstant())
            .limit(1)
            .forEach(bound -> body.add(EarliestByNegation.noneBelow(least, negated(bound))));
      }
      body.add(literal);
    }
    return new Rule(rule.head(), List.copyOf(body), rule.span());
  }

  private static Term negated(Term term) {
    return Linear.of(term).times(-1).toTerm();
  }

  /** The many members of a depot or a route are folded, and would be too costly to pair (I1). */
  private boolean isOfOneSubject(Rule rule, Aggregate least) {
    Stream<Term> named =
        Literals.atoms(least.body()).stream()
            .flatMap(atom -> atom.arguments().stream())
            .filter(one -> one instanceof Term.Symbol && hasOnlyRowsOf(one, rule));
    return Stream.concat(least.outer().stream(), named).anyMatch(one -> isSubject(one, least));
  }

  /** If not, each of a named parcel's scans would be paired with those of all other parcels. */
  private boolean hasOnlyRowsOf(Term subject, Rule rule) {
    return rule.body().stream()
        .allMatch(
            one ->
                !(one instanceof Atom atom)
                    || analysis.needs().timeless(atom)
                    || atom.arguments().contains(subject));
  }

  /** "The first scan up to this one" is final with its row, and would pair it with all its past. */
  private boolean looksOnlyBack(Rule rule, Aggregate least) {
    return least.outer().stream()
        .filter(one -> comesFrom(BoundedMinima::isClock, one, rule.body(), new HashSet<>()))
        .anyMatch(one -> analysis.needs().proves(least.body(), least.target().orElseThrow(), one));
  }

  /** Whether constants bound the time between a row and its members. Earlier plans ask for that. */
  private boolean hasConstantSpan(Rule rule, Aggregate least) {
    List<Literal> both =
        Stream.concat(
                rule.body().stream().filter(one -> !(one instanceof Literal.Point)),
                least.body().stream())
            .toList();
    var clocks = new ArrayList<Linear>();
    for (Literal literal : both) {
      if (literal instanceof Atom atom && !analysis.needs().timeless(atom)) {
        Optional<Term> clock =
            atom.arguments().stream()
                .filter(
                    one -> comesFrom(BoundedMinima::isClock, one, List.of(atom), new HashSet<>()))
                .findFirst();
        if (clock.isEmpty()) {
          return false;
        }
        clocks.add(Linear.of(clock.get()));
      }
    }
    return clocks.stream()
        .map(one -> one.plus(LONGEST_SPAN_MILLIS).toTerm())
        .allMatch(
            limit ->
                clocks.stream()
                    .allMatch(one -> analysis.needs().proves(both, one.toTerm(), limit)));
  }

  private static boolean isClock(Relation stream, int column) {
    return stream.columns().get(column).role() == Column.Role.CLOCK;
  }

  /** Whether it takes the term from the first ordinary symbol of a stream, such as a parcel. */
  private boolean isSubject(Term term, Aggregate least) {
    return comesFrom(
        (stream, column) -> Subjects.columnOf(stream) == column,
        term,
        least.body(),
        new HashSet<>());
  }

  private boolean comesFrom(
      BiPredicate<Relation, Integer> source,
      Term term,
      List<Literal> body,
      Set<List<Object>> visited) {
    for (Literal literal : body) {
      if (literal instanceof Atom atom && atom.arguments().contains(term)) {
        Relation relation = program.relation(atom.relation());
        int column = atom.arguments().indexOf(term);
        if (visited.add(List.of(relation.name(), column))
            && holds(source, relation, column, visited)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean holds(
      BiPredicate<Relation, Integer> source,
      Relation relation,
      int column,
      Set<List<Object>> visited) {
    if (relation.kind() instanceof Relation.Stream) {
      return source.test(relation, column);
    }
    return analysis.needs().dependencies().rules(relation.name()).stream()
        .anyMatch(
            rule -> comesFrom(source, rule.head().arguments().get(column), rule.body(), visited));
  }
}
