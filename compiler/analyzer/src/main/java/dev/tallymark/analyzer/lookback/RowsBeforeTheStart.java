package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Tests facts way by way, for a change soon after the program's start. One way may still wait on a
 * fact that another had finished with before the start, and whose row no log has to hold it back.
 *
 * @param firstFact that an open wait of the old version may rest on
 * @param ready makes bodies of an old version's tests
 */
record RowsBeforeTheStart(
    CatchUpDraft catchUp,
    Derivations old,
    List<Way> oldWays,
    boolean isEdited,
    LongSupplier firstFact,
    Function<List<RowTest>, List<List<Literal>>> ready) {
  private static final int MOST_WAYS = 8;

  /**
   * The rows that rest on a fact which passes a test, but for those. Empty if the start is long
   * past, or the ways cannot be written out in full.
   */
  Optional<List<Rule>> leftOut(String output, Function<Literal, List<List<Literal>>> isAwaited) {
    Derivations next = catchUp.next();
    List<Way> ways = next.waysOf(output).orElse(List.of());
    if (ways.isEmpty()
        || ways.size() > MOST_WAYS
        || ways.stream()
            .flatMap(way -> way.body().stream())
            .anyMatch(one -> next.isDerived(one) || next.isThreshold(one))
        || firstFact.getAsLong() > catchUp.times().requestedStart()) {
      return Optional.empty();
    }
    var rules = new ArrayList<Rule>();
    for (int i = 0; i < ways.size(); i++) {
      Way way = ways.get(i);
      List<Way> counterparts =
          !isEdited && ways.size() == oldWays.size()
              ? List.of(oldWays.get(i))
              : oldWays.stream().filter(one -> !EditedReports.haveOtherLabels(way, one)).toList();
      for (Literal fact : way.body()) {
        for (List<Literal> test : isAwaited.apply(fact)) {
          var body = new ArrayList<>(way.body());
          body.addAll(test);
          wasFinished(way, (Literal.Atom) fact, new OpenWaits(old, counterparts))
              .forEach(all -> body.add(StampTests.none(all, Variables.of(way.body()))));
          rules.add(
              new Rule(new Literal.Atom(output, way.row(), Span.NOWHERE), body, Span.NOWHERE));
        }
      }
    }
    return Optional.of(rules);
  }

  /** The row is final by the start, and the same old ways took its fact and no longer waited. */
  private List<List<Literal>> wasFinished(Way way, Literal.Atom fact, OpenWaits counterparts) {
    var stream = catchUp.next().streamOf(fact).orElseThrow();
    var found = new ArrayList<List<Literal>>();
    for (List<Literal> isTaken : ready.apply(counterparts.takingFactsOf(stream))) {
      var all = new ArrayList<>(catchUp.applied(isTaken, fact.arguments()));
      way.waits()
          .forEach(wait -> all.add(StampTests.noLater(wait, catchUp.times().requestedStart())));
      for (List<Literal> isOpen : ready.apply(counterparts.boundedByFact(stream))) {
        all.add(StampTests.none(catchUp.applied(isOpen, fact.arguments()), Variables.of(fact)));
      }
      found.add(all);
    }
    return found;
  }
}
