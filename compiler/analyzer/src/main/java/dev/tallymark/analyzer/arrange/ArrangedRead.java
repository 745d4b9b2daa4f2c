package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * How a stage reads one arranged table.
 *
 * <p>The engine searches the table in place whenever it has a key. If a new row can also start a
 * derivation, the table has triggers. They only sift: the engine is handed each row that passes one
 * of them, and decides for itself what follows.
 *
 * @param retention a row is of no more use once all of these are met
 * @param triggers one for each atom of a join that reads the table, or one that passes every row
 * @param delay present if the rows are candidates that may be left unread for a time
 * @param variableWait present if each candidate has a deadline, which may come before its delay
 *     ends
 * @param cancels whether its rows are witnesses that the engine is handed, to cancel candidates
 * @param leastLatestClock whatever a trigger without a key source derives, but for streamed
 *     answers, joins rows of one key of which the latest has at least this clock
 * @param keyed present if steps are recomputed from its rows, and then it needs no triggers
 * @param count present if its rows are only counted, and then it needs no triggers
 * @param summary present if a few rows of each group can stand in for the others
 * @param leastClock no step has a use for a row with an earlier clock
 */
public record ArrangedRead(
    String relation,
    ArrangementSpec spec,
    List<RetentionLag> retention,
    List<Trigger> triggers,
    Optional<Delay> delay,
    Optional<VariableWait> variableWait,
    boolean cancels,
    long leastLatestClock,
    Optional<KeyedSteps> keyed,
    Optional<WindowedCount> count,
    Optional<RowSummary> summary,
    long leastClock) {

  /**
   * A row passes if it matches the atom, and satisfies the filters and every lookup.
   *
   * @param keySource present if a row matters only if that table has its key
   * @param leastClock no row with an earlier clock passes
   */
  public record Trigger(
      Atom atom,
      List<Comparison> filters,
      List<ListedSymbols> listed,
      List<ListedPairs> pairs,
      List<Lookup> lookups,
      Optional<KeySource> keySource,
      long leastClock) {}

  /** A column of tuples or candidates that the engine keeps, and matches with the table's key. */
  public record KeySource(String relation, int column) {}

  /**
   * A search among the rows of an arranged table that have the trigger's key.
   *
   * @param negated whether a match rejects the row, as in an anti-join. Otherwise one is required.
   * @param outer the variables that a negation takes from the row
   */
  public record Lookup(
      boolean negated,
      Atom atom,
      List<Comparison> conditions,
      List<ListedSymbols> listed,
      List<ListedPairs> pairs,
      Set<Variable> outer) {}

  /**
   * No candidate can be decided before the owners have closed the stream this far past its clock.
   *
   * @param candidates the table that the rows become
   * @param owners every depot, all but some, or one that a constant names. With {@code depotColumn}
   *     it is unused.
   * @param depotColumn present if each row names the depot that it waits for, in this column
   */
  public record Delay(
      String candidates, String stream, long millis, Depots owners, OptionalInt depotColumn) {}

  /**
   * From when the table needs rows, in a program that reads from this time on. Tables that lead
   * straight to answers all keep the program's time: a join skips its history only if both of its
   * sides are backfilled together.
   */
  public long since(Schema schema, long programSince) {
    if (schema.isReference(spec.stream())) {
      return Time.NEVER;
    }
    return onlyAnswers() ? programSince : Math.max(programSince, leastClock);
  }

  /** Whether the triggers without a key source lead straight to streamed answers. */
  public boolean onlyAnswers() {
    return leastLatestClock == Time.FOR_EVER;
  }

  /** The longest time for which a row is kept after its clock. */
  public long windowMillis() {
    if (count.isPresent()) {
      return new Windows(count.get().question().window()).longest();
    }
    return retention.stream()
        .mapToLong(RetentionLag::millis)
        .reduce(delay.map(Delay::millis).orElse(0L), Math::max);
  }
}
