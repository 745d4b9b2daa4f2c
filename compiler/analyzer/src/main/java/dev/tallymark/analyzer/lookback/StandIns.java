package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.analyzer.lookback.OpenWaits.Ground;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds where an edit moves a wait to other facts, as from a parcel's arrival to its pickup. No one
 * row or fact then ties the old wait to the new row. So the row of the parcel's last pickup stands
 * in for the wait on its arrival.
 */
record StandIns(Derivations old, OpenWaits oldWaits, Derivations next, OpenWaits newWaits) {
  private static final int MOST_PAIRS = 16;

  /**
   * A fact that the old version waits on, and one that a new way rests on in its place.
   *
   * @param subject the new fact's columns that both waits search by, each with the old fact's
   * @param filter what the new way asks of its fact
   */
  record Pair(
      Ground awaited, Ground fact, SortedMap<Integer, Integer> subject, Set<Literal> filter) {
    /** As the new way has it. */
    List<Term> subjectTerms() {
      return subject.keySet().stream().map(fact.atom().arguments()::get).toList();
    }

    /** The rule for the subjects of the old facts that pass a test over their columns. */
    Rule awaitedSubjects(String head, Derivations next, List<Literal> test, long at) {
      Relation stream = next.program().relation(awaited.stream().name());
      List<Term> row = RowTest.rowOf(stream);
      String read =
          stream.name().equals(fact.stream().name()) ? fact.atom().relation() : stream.name();
      List<Literal> isStored =
          List.of(
              new Literal.Atom(read, row, Span.NOWHERE),
              ImpliedBounds.atMost(row.get(LookBackAnalysis.clockOf(stream)), at));
      return new Rule(
          new Literal.Atom(head, subject.values().stream().map(row::get).toList(), Span.NOWHERE),
          Literals.concat(isStored, test),
          Span.NOWHERE);
    }

    /** Another such fact of the same subject, up to that time. */
    List<Literal> laterFact(StampTests names, long through) {
      List<Term> row = RowTest.rowOf(fact.stream());
      int clock = LookBackAnalysis.clockOf(fact.stream());
      var own = new Variable("the fact's clock", Type.TIME);
      var body = new ArrayList<Literal>(filter);
      body.add(new Literal.Atom(fact.atom().relation(), row, Span.NOWHERE));
      body.add(Literals.compare(Literal.Operator.GREATER, row.get(clock), own));
      body.add(ImpliedBounds.atMost(row.get(clock), through));
      var columns = new ArrayList<>(subject.keySet().stream().map(row::get).toList());
      var values = new ArrayList<>(subjectTerms());
      columns.add(own);
      values.add(fact.atom().arguments().get(clock));
      return names.instance(columns, body, values);
    }
  }

  List<Pair> pairs() {
    List<Ground> waiting = waitedOn(newWaits);
    List<Ground> awaited = waitedOn(oldWaits);
    var pairs = new ArrayList<Pair>();
    for (Ground before : awaited) {
      if (newWaits.facts().stream().anyMatch(fact -> covers(newWaits, fact, oldWaits, before))) {
        continue;
      }
      for (Ground fact : waiting) {
        SortedMap<Integer, Integer> subject = subjectOf(fact, before);
        if (!subject.isEmpty()
            && next.program().relations().containsKey(before.stream().name())
            && !endsAtAny(before.stream(), fact.way(), next)
            && awaited.stream().noneMatch(other -> hasJudged(other, fact))) {
          pairs.add(new Pair(before, fact, subject, newWaits.filterOf(fact.way(), fact.atom())));
        }
      }
    }
    return pairs.subList(0, Math.min(pairs.size(), MOST_PAIRS));
  }

  private static List<Ground> waitedOn(OpenWaits waits) {
    return waits.facts().stream()
        .filter(fact -> !fact.stream().isReference() && !waits.waitsAfter(fact).isEmpty())
        .toList();
  }

  /** Whether each fact that passes the narrow one's filter passes the wide one's. */
  private static boolean covers(OpenWaits own, Ground wide, OpenWaits others, Ground narrow) {
    return wide.stream().name().equals(narrow.stream().name())
        && others
            .filterOf(narrow.way(), narrow.atom())
            .containsAll(own.filterOf(wide.way(), wide.atom()));
  }

  /** Whether the old version has decided that fact too, and not just passed on to the next one. */
  private boolean hasJudged(Ground before, Ground fact) {
    return covers(oldWaits, before, newWaits, fact)
        && !endsAtAny(before.stream(), before.way(), old);
  }

  /** If any fact ends the new wait, one after it begins another story, with a row of its own. */
  private static boolean endsAtAny(Relation stream, Way way, Derivations version) {
    return way.body().stream()
        .filter(Literal.Negation.class::isInstance)
        .map(one -> ((Literal.Negation) one).body())
        .anyMatch(
            body ->
                body.stream()
                    .filter(
                        one ->
                            version
                                .streamOf(one)
                                .filter(it -> it.name().equals(stream.name()))
                                .isPresent())
                    .anyMatch(atom -> isUnfiltered((Literal.Atom) atom, body)));
  }

  private static boolean isUnfiltered(Literal.Atom atom, List<Literal> body) {
    return atom.arguments().stream().allMatch(Variable.class::isInstance)
        && body.stream()
            .filter(Literal.Comparison.class::isInstance)
            .allMatch(one -> Variables.of(one).stream().noneMatch(it -> it.type() == Type.SYMBOL));
  }

  /**
   * Empty unless the row shows a part of it. The hidden parts count too, so that a wait at one
   * depot is not joined with the facts of others.
   */
  private SortedMap<Integer, Integer> subjectOf(Ground fact, Ground before) {
    var subject = new TreeMap<Integer, Integer>();
    boolean isShown = false;
    for (int own : soughtIn(fact, next)) {
      for (int other : soughtIn(before, old)) {
        int shown = fact.way().row().indexOf(fact.atom().arguments().get(own));
        boolean showsBoth =
            shown >= 0
                && before.way().row().get(shown).equals(before.atom().arguments().get(other));
        Column column = fact.stream().columns().get(own);
        Column otherColumn = before.stream().columns().get(other);
        if (showsBoth
            || column.name().equals(otherColumn.name())
            || (column.role() == Column.Role.OWNER && otherColumn.role() == Column.Role.OWNER)) {
          subject.put(own, other);
          isShown |= showsBoth;
        }
      }
    }
    return isShown ? subject : new TreeMap<>();
  }

  /** The fact's columns of symbols that a wait of its way searches by. */
  private static List<Integer> soughtIn(Ground fact, Derivations version) {
    List<Term> values = fact.atom().arguments();
    Set<Variable> sought =
        Variables.of(
            fact.way().body().stream()
                .filter(one -> one instanceof Literal.Point && !version.needs().timeless(one))
                .toList());
    return IntStream.range(0, values.size())
        .filter(
            column ->
                values.get(column).type() == Type.SYMBOL && sought.contains(values.get(column)))
        .boxed()
        .toList();
  }
}
