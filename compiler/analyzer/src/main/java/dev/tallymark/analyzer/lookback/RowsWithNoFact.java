package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The tests for the rows of one output that rest on tables and ticks alone. */
record RowsWithNoFact(
    CatchUpDraft catchUp,
    OldOutput old,
    String output,
    OpenDeadlines deadlines,
    Set<Integer> shownNames,
    Set<Integer> shownTimes) {
  /** {@code rowTests} are those that any row makes, by the times that it shows. */
  List<Rule> rules(List<List<Literal>> rowTests) {
    List<Way> own = CatchUpDraft.all(catchUp.next().factlessWaysOf(output));
    var names = new TreeSet<>(shownNames);
    names.removeIf(deadlines::isLabel);
    boolean hadDeadlines = !own.isEmpty() && old.hadDeadlines();
    List<List<Literal>> isOpen = hadDeadlines ? old.unfinished(names) : List.of();
    String last = hadDeadlines ? deadlines.declareLast(names) : "";
    var rules = new ArrayList<Rule>();
    for (Way way : own.stream().filter(one -> !one.waits().isEmpty()).toList()) {
      var deadline = new Variable("last past deadline", Type.TIME);
      var arguments = new ArrayList<>(names.stream().map(way.row()::get).toList());
      arguments.add(deadline);
      var lastPast = new Literal.Atom(last, arguments, Span.NOWHERE);
      var tests = new ArrayList<List<Literal>>();
      boolean ticks = !OpenDeadlines.freeTicks(way, catchUp.next()).isEmpty();
      Optional<OpenDeadlines.OnTicks> byTicks =
          hadDeadlines && ticks ? testsOf(way) : Optional.empty();
      List<Literal> undecided = byTicks.map(OpenDeadlines.OnTicks::undecided).stream().toList();
      for (List<Term> wait : catchUp.latestWaits(way)) {
        List<Literal> started = CatchUpDraft.after(wait, catchUp.times().requestedStart());
        rowTests.forEach(
            test -> tests.add(Literals.concat(catchUp.applied(test, way.row()), started)));
        if (!isOpen.isEmpty()) {
          List<Literal> later = afterLast(lastPast, way, wait);
          tests.add(
              Literals.concat(Literals.concat(catchUp.anyOf(isOpen, way.row()), later), undecided));
        }
        // The old version owed a row that it had open, even if it is now final before the start.
        if (byTicks.isPresent()
            && Time.NEVER < firstRecent()
            && firstRecent() <= catchUp.times().requestedStart()) {
          tests.add(
              Literals.concat(CatchUpDraft.after(wait, firstRecent() - 1), byTicks.get().open()));
        }
        if (hadDeadlines && ticks) {
          recent(lastPast, way, wait).ifPresent(it -> tests.add(Literals.concat(it, undecided)));
        }
      }
      new LinkedHashSet<>(tests)
          .forEach(test -> catchUp.narrowed(output, way, test).ifPresent(rules::add));
    }
    return rules;
  }

  /**
   * A row on a tick may show its time in any form, or not at all. So it catches up if it became
   * final within the time for which the old version could wait after a tick.
   */
  private Optional<List<Literal>> recent(Literal.Atom lastPast, Way way, List<Term> wait) {
    long first = firstRecent();
    // If no old row rested on ticks, one that shows its time is told by that alone.
    if (first > catchUp.times().stoppedAt()
        || (deadlines.longestDelay().isEmpty() && (first == Time.NEVER || !shownTimes.isEmpty()))) {
      return Optional.empty();
    }
    List<Literal> test =
        CatchUpDraft.after(
            wait,
            Math.max(catchUp.times().requestedStart(), first == Time.NEVER ? first : first - 1));
    // If a table moves a time that the row shows, the rows before the last past deadline have
    // all come with their old times.
    return Optional.of(
        (old.isEdited() && !old.hadShorterWindowsThan(way))
                || deadlines.datedIn(way, shownTimes).equals(shownTimes)
            ? test
            : Literals.concat(
                test, List.of(StampTests.none(List.of(lastPast), Variables.of(way.body())))));
  }

  private long firstRecent() {
    long delay = deadlines.longestDelay().orElse(Time.FOR_EVER);
    return delay < Time.FOR_EVER ? catchUp.times().stoppedAt() + 1 - delay : old.firstFact();
  }

  /** Empty if the row does not say which tick it is for. */
  private Optional<OpenDeadlines.OnTicks> testsOf(Way way) {
    var shown = new TreeSet<>(shownTimes);
    shown.addAll(shownNames);
    if (shown.stream().noneMatch(deadlines::isLabel)
        || !Variables.bound(
                way.body().stream()
                    .filter(
                        one ->
                            !(one instanceof Literal.Point) || catchUp.next().needs().timeless(one))
                    .toList(),
                Set.of())
            .containsAll(Variables.ofTerms(shown.stream().map(way.row()::get).toList()))) {
      return Optional.empty();
    }
    return deadlines.testsOf(way, shown);
  }

  /** Ticks have no beginning, so a row on one needs a past deadline to be later than. */
  private List<Literal> afterLast(Literal.Atom lastPast, Way way, List<Term> wait) {
    Term deadline = lastPast.arguments().getLast();
    var body = new ArrayList<Literal>(List.of(lastPast));
    if (OpenDeadlines.freeTicks(way, catchUp.next()).isEmpty()) {
      body.add(Literals.compare(Literal.Operator.LESS_OR_EQUAL, StampTests.least(wait), deadline));
      return List.of(StampTests.none(body, Variables.of(way.body())));
    }
    wait.forEach(time -> body.add(Literals.compare(Literal.Operator.GREATER, time, deadline)));
    return body;
  }
}
