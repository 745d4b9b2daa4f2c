package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.BareWait;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * When all changes of a state's tuple up to a date are final. That is a function of the tuple and
 * the date, and rises with the date. How far it lies after the date is the <i>lag</i>.
 */
public final class StateWaits {
  private final Program program;
  private final Needs needs;

  /** The tuple's columns, and then the date. */
  private final List<Term> row;

  private final Variable date;

  /** An insert at the date, and a delete. */
  private final List<Literal.Atom> changes;

  private final List<Wait> waits;

  /** The waits that no other outlasts. One is for the date itself, unless another covers that. */
  private final List<RowTest> latest;

  StateWaits(Analysis analysis, String state) {
    this(analysis.needs(), analysis.program(), state);
  }

  StateWaits(Needs needs, Program program, String state) {
    this.program = program;
    this.needs = needs;
    List<Term> columns = RowTest.rowOf(program.relation(state));
    row = columns.subList(0, columns.size() - 1);
    date = (Variable) row.getLast();
    changes =
        Stream.of("+" + state, "-" + state)
            .filter(name -> !needs.dependencies().rules(name).isEmpty())
            .map(name -> new Literal.Atom(name, row, Span.NOWHERE))
            .toList();
    var earlier = new Variable("earlier change", Type.TIME);
    var found = new LinkedHashSet<Wait>();
    for (Literal.Atom change : changes) {
      Literal any = Substitution.by(one -> one.equals(date) ? earlier : one).apply(change);
      Literal byThen = Literals.compare(Literal.Operator.LESS_OR_EQUAL, earlier, date);
      found.addAll(needs.settle(List.of(any, byThen), Variables.ofTerms(row)));
    }
    waits = List.copyOf(found);
    latest =
        RowTest.widest(
            Stream.concat(waits.stream().map(Wait::through), Stream.of(List.<Term>of(date)))
                .map(times -> new RowTest(List.of(), times))
                .toList(),
            needs);
  }

  static List<String> statesOf(Program program) {
    return program.outputs().stream()
        .filter(output -> StateOutput.is(program.relation(output)))
        .toList();
  }

  /** The greatest lag of any state output, but for the waits that no constant bounds. */
  public static long usualLag(Analysis analysis) {
    return statesOf(analysis.program()).stream()
        .flatMapToLong(state -> new StateWaits(analysis, state).lags())
        .filter(lag -> lag != Order.UNBOUNDED)
        .reduce(0, Math::max);
  }

  /** {@link Order#UNBOUNDED} if no constant bounds it. */
  long longestLag() {
    return lags().reduce(0, Math::max);
  }

  private LongStream lags() {
    return latest.stream()
        .mapToLong(
            wait -> wait.ends().stream().mapToLong(this::lagOf).reduce(Order.UNBOUNDED, Math::min));
  }

  private long lagOf(Term time) {
    long lag =
        changes.stream()
            .mapToLong(
                change ->
                    needs.upperBounds(List.of(change), Set.of(date), time).stream()
                        .mapToLong(bound -> Order.excess(Linear.of(bound), Linear.of(date)))
                        .reduce(Order.excess(Linear.of(time), Linear.of(date)), Math::min))
            .reduce(0, Math::max);
    return lag < LookBack.LAST_CLOCK ? lag : Order.UNBOUNDED;
  }

  /** Those of its waits that may end later than all of the other's. */
  List<RowTest> outlasting(StateWaits other) {
    var all = new ArrayList<>(other.latest);
    all.addAll(latest);
    return RowTest.widest(all, needs).stream().filter(one -> !other.latest.contains(one)).toList();
  }

  List<RowTest> latest() {
    return latest;
  }

  /** A rule of the output, for just the changes whose wait ends after the time. */
  Rule waitingAfter(long time, RowTest wait, Rule rule) {
    List<Literal> test = in(rule.head().arguments()).body(wait.after(time));
    return new Rule(rule.head(), Literals.concat(rule.body(), test), rule.span());
  }

  /** A rule of the output, whose rows are all final only after the time. */
  Rule heldPast(long time, Rule rule) {
    Substitution head = in(rule.head().arguments());
    List<Wait> own =
        waits.stream()
            .map(
                wait ->
                    wait instanceof Wait.Close(var stream, Wait.One(Term depot), var through)
                        ? new Wait.Close(stream, new Wait.One(head.apply(depot)), through)
                        : wait)
            .toList();
    return BareWait.added(rule, time(time + 1), own, program);
  }

  /** A date up to which all changes of the tuple are final at the time. Mostly it is the last. */
  Term lastFinalDate(long time, List<Term> tuple) {
    long lag = longestLag();
    Term last =
        latest.stream()
            .map(
                wait ->
                    decidingEnds(wait).stream()
                        .map(end -> lastDateThat(end, time))
                        .reduce(time(-LookBack.LAST_CLOCK), StateWaits::max))
            .reduce(time(time), StateWaits::min);
    return in(tuple).apply(lag == Order.UNBOUNDED ? last : max(last, time(time - lag)));
  }

  /**
   * Without the ends that come first for no change, such as that of a tuple's life. A constant date
   * is several times cheaper to plan.
   */
  private List<Term> decidingEnds(RowTest wait) {
    var kept = new ArrayList<>(wait.ends());
    for (Term end : wait.ends()) {
      if (!Variables.of(end).contains(date)
          && kept.stream().anyMatch(other -> !other.equals(end) && isNeverLater(other, end))) {
        kept.remove(end);
      }
    }
    return kept;
  }

  private boolean isNeverLater(Term low, Term high) {
    return changes.stream().allMatch(change -> needs.proves(List.of(change), low, high));
  }

  /** One for which this end of a wait lies no later than the time. */
  private Term lastDateThat(Term end, long time) {
    long excess = Order.excess(Linear.of(end), Linear.of(date));
    if (excess < LookBack.LAST_CLOCK) {
      return time(time - excess);
    }
    if (!Variables.of(end).contains(date)) {
      Term hasEnded =
          new Term.Call(
              Functor.IS_AT_MOST, List.of(StampTests.least(List.of(end)), time(time)), Type.NUMBER);
      return new Term.Call(
          Functor.IF, List.of(hasEnded, time(time), time(-LookBack.LAST_CLOCK)), Type.TIME);
    }
    Term lag = Linear.of(end).minus(Linear.of(date)).toTerm();
    return Variables.of(lag).contains(date)
        ? time(-LookBack.LAST_CLOCK)
        : Linear.of(time).minus(Linear.of(max(StampTests.least(List.of(lag)), time(0)))).toTerm();
  }

  private Substitution in(List<Term> values) {
    return Substitution.by(one -> row.contains(one) ? values.get(row.indexOf(one)) : one);
  }

  private static Term max(Term a, Term b) {
    return extreme(Functor.MAX, a, b);
  }

  private static Term min(Term a, Term b) {
    return extreme(Functor.MIN, a, b);
  }

  private static Term extreme(Functor functor, Term a, Term b) {
    if (a instanceof Term.Numeric(long one, _) && b instanceof Term.Numeric(long other, _)) {
      return time(functor == Functor.MAX ? Math.max(one, other) : Math.min(one, other));
    }
    return new Term.Call(functor, List.of(a, b), Type.TIME);
  }

  private static Term time(long millis) {
    return new Term.Numeric(millis, Type.TIME);
  }
}
