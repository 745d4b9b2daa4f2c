package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.RowTerms;
import dev.tallymark.analyzer.arrange.Windows;
import dev.tallymark.engine.arrange.BatchExpression.Arithmetic;
import dev.tallymark.engine.arrange.BatchExpression.Calendar;
import dev.tallymark.engine.arrange.BatchExpression.OwnColumn;
import dev.tallymark.engine.arrange.BatchExpression.PartnerColumn;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.engine.arrange.RowBatch.Selection;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.storage.row.Symbols;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the rows of a batch that give a count a member which no earlier row of their key has given.
 * All walk their keys' links together, so their cache misses overlap. It changes nothing but the
 * batch, so any threads may use it at once.
 */
final class RepeatSearch {
  /** The row gives new members, if it gives any. */
  static final long NEW = 0;

  /** A few earlier rows might give its members, but only an engine can tell. */
  static final long DOUBTFUL = 1;

  /** Its key has more earlier rows than are walked. So has it for each later row of the window. */
  static final long CROWDED = 2;

  private static final long REPEAT = 3;

  /** The batch's vectors from this one on are by slot, and outlast an evaluation. */
  private static final int KEPT = RowTerms.MAX_NODES + 2;

  private final Arrangement rows;
  private final Sieve sieve;
  private final Windows windows;
  private final int mostLinks;
  private final List<Filter> filters;
  private final List<Filter> partnerFilters;
  private final boolean hasInputs;

  /** The question's values, and then its inputs. */
  private final List<BatchExpression> terms;

  private final List<BatchExpression> partnerTerms;
  private final int weightTerm;
  private final boolean computes;

  RepeatSearch(
      Arrangement rows, RowMembers.Compiled question, Sieve sieve, Windows windows, int mostLinks) {
    this.rows = rows;
    this.sieve = sieve;
    this.windows = windows;
    this.mostLinks = mostLinks;
    filters = question.filters();
    partnerFilters =
        filters.stream()
            .map(one -> new Filter(one.operator(), ofPartner(one.left()), ofPartner(one.right())))
            .toList();
    hasInputs = question.inputs().isPresent();
    terms =
        Stream.concat(question.values().stream(), question.inputs().stream().flatMap(List::stream))
            .toList();
    partnerTerms = terms.stream().map(RepeatSearch::ofPartner).toList();
    weightTerm = question.values().size() - 1;
    computes = terms.stream().anyMatch(term -> term.nodes() > 1);
  }

  private static BatchExpression ofPartner(BatchExpression own) {
    return switch (own) {
      case OwnColumn(var rows, int column) -> new PartnerColumn(rows, column);
      case Arithmetic(var functor, var a, var b) ->
          new Arithmetic(functor, ofPartner(a), ofPartner(b));
      case Calendar(var function, var time) -> new Calendar(function, ofPartner(time));
      default -> own;
    };
  }

  List<BatchExpression> terms() {
    return terms;
  }

  /** By slot: {@link #NEW}, {@link #DOUBTFUL} or {@link #CROWDED}. */
  long[] verdicts(RowBatch batch) {
    return batch.vector(KEPT);
  }

  long[] windowStarts(RowBatch batch) {
    return batch.vector(KEPT + 1);
  }

  private long[] windowEnds(RowBatch batch) {
    return batch.vector(KEPT + 2);
  }

  /** By slot, the position at which its walk would have ended. */
  long[] firstPositions(RowBatch batch) {
    return batch.vector(KEPT + 3);
  }

  /** By slot. Only a new row is sure to have them. */
  long[] valuesOf(int term, RowBatch batch) {
    return batch.vector(KEPT + 4 + term);
  }

  /**
   * Fills the batch with those of a segment's next rows that are no repeats, and returns how far it
   * has looked. Rows with a clock before {@code from} do not count.
   */
  long select(RowBatch batch, long first, long end, long from) {
    long next =
        sieve.guards() instanceof ConstantGuards guards
            ? guards.select(batch, rows.segmentAt(first), first, end)
            : batch.selectRange(first, end);
    if (rows.segmentAt(first).earliest() < from) {
      new Filter(
              Operator.GREATER_OR_EQUAL,
              new OwnColumn(rows, rows.clockColumn()),
              new BatchExpression.Constant(from))
          .apply(batch, batch.rows);
    }
    if (hasInputs) {
      batch.test(sieve.pipelines(), batch.rows);
      batch.rows.keepWhere(batch.passed, true);
    }
    boolean hasValues = evaluate(batch);
    Arrays.fill(
        verdicts(batch),
        0,
        batch.rows.size == 0 ? 0 : batch.rows.slots[batch.rows.size - 1] + 1,
        hasValues ? NEW : DOUBTFUL);
    findWindows(batch);
    walk(batch, from, hasValues);
    dropRepeats(batch, batch.rows);
    return next;
  }

  /** False if some arithmetic fails. What that means is left to an engine. */
  private boolean evaluate(RowBatch batch) {
    try {
      filters.forEach(filter -> filter.apply(batch, batch.rows));
      for (int term = 0; term < terms.size(); term++) {
        long[] values = terms.get(term).evaluate(batch, batch.rows, 0);
        long[] bySlot = valuesOf(term, batch);
        for (int i = 0; i < batch.rows.size; i++) {
          bySlot[batch.rows.slots[i]] = values[i];
        }
      }
      return true;
    } catch (ArithmeticException _) {
      return false;
    }
  }

  private void findWindows(RowBatch batch) {
    long[] clocks = new OwnColumn(rows, rows.clockColumn()).evaluate(batch, batch.rows, 0);
    long[] starts = windowStarts(batch);
    long[] ends = windowEnds(batch);
    long[] firsts = firstPositions(batch);
    long start = 0;
    long end = -1;
    long first = 0;
    for (int i = 0; i < batch.rows.size; i++) {
      if (clocks[i] < start || end < clocks[i]) {
        synchronized (windows) {
          start = windows.start(clocks[i]);
          end = windows.end(start);
        }
        first = rows.firstPositionOf(start);
      }
      int slot = batch.rows.slots[i];
      starts[slot] = start;
      ends[slot] = end;
      firsts[slot] = first;
    }
  }

  private void walk(RowBatch batch, long from, boolean hasValues) {
    Selection walking = batch.searching;
    walking.copy(batch.rows);
    for (int i = 0; i < walking.size; i++) {
      batch.partners[walking.slots[i]] = batch.positions[walking.slots[i]];
    }
    stepBack(batch, new OwnColumn(rows, rows.linkColumn()));
    var links = new PartnerColumn(rows, rows.linkColumn());
    for (int step = 0; step < mostLinks && walking.size > 0; step++) {
      batch.work += walking.size;
      if (hasValues) {
        compare(batch, from);
        dropRepeats(batch, walking);
      }
      stepBack(batch, links);
    }
    set(batch, walking, CROWDED);
  }

  private void stepBack(RowBatch batch, BatchExpression link) {
    Selection walking = batch.searching;
    long[] distances = link.evaluate(batch, walking, 0);
    long[] firsts = firstPositions(batch);
    int left = 0;
    for (int i = 0; i < walking.size; i++) {
      int slot = walking.slots[i];
      batch.partners[slot] -= distances[i];
      walking.slots[left] = slot;
      left += distances[i] != 0 && batch.partners[slot] >= firsts[slot] ? 1 : 0;
    }
    walking.size = left;
  }

  /** Rows with equal values but other inputs may have some members in common. */
  private void compare(RowBatch batch, long from) {
    Selection matching = batch.matching;
    matching.copy(batch.searching);
    try {
      // A filter may be what gives a term its value. Else the terms tell more rows apart.
      filterPartners(batch, computes);
      keepEqual(batch, 0, weightTerm);
      keepInWindow(batch, from);
      filterPartners(batch, !computes);
      set(batch, matching, DOUBTFUL);
      keepEqual(batch, weightTerm + 1, terms.size());
      set(batch, matching, REPEAT);
    } catch (ArithmeticException _) {
      set(batch, matching, DOUBTFUL);
    }
  }

  private void filterPartners(RowBatch batch, boolean now) {
    for (int i = 0; now && i < partnerFilters.size() && batch.matching.size > 0; i++) {
      partnerFilters.get(i).apply(batch, batch.matching);
    }
  }

  private void keepEqual(RowBatch batch, int firstTerm, int endTerm) {
    Selection matching = batch.matching;
    for (int term = firstTerm; term < endTerm && matching.size > 0; term++) {
      BatchExpression theirs = partnerTerms.get(term);
      long[] others = theirs.evaluate(batch, matching, 0);
      long[] own = valuesOf(term, batch);
      boolean isSymbol = theirs.isSymbol();
      int left = 0;
      for (int i = 0; i < matching.size; i++) {
        int slot = matching.slots[i];
        boolean isEqual = own[slot] == others[i];
        if (isSymbol && Symbols.isHash(others[i]) && isEqual) {
          isEqual = Arrays.equals(terms.get(term).text(batch, slot), theirs.text(batch, slot));
        }
        matching.slots[left] = slot;
        left += isEqual ? 1 : 0;
      }
      matching.size = left;
    }
  }

  private void keepInWindow(RowBatch batch, long from) {
    Selection matching = batch.matching;
    long[] clocks = batch.vector(0);
    batch.readPartners(rows, rows.clockColumn(), matching, clocks);
    long[] starts = windowStarts(batch);
    long[] ends = windowEnds(batch);
    int left = 0;
    for (int i = 0; i < matching.size; i++) {
      int slot = matching.slots[i];
      matching.slots[left] = slot;
      left += Math.max(from, starts[slot]) <= clocks[i] && clocks[i] <= ends[slot] ? 1 : 0;
    }
    matching.size = left;
  }

  private void set(RowBatch batch, Selection some, long verdict) {
    long[] verdicts = verdicts(batch);
    for (int i = 0; i < some.size; i++) {
      verdicts[some.slots[i]] = verdict;
    }
  }

  private void dropRepeats(RowBatch batch, Selection some) {
    long[] verdicts = verdicts(batch);
    int left = 0;
    for (int i = 0; i < some.size; i++) {
      some.slots[left] = some.slots[i];
      left += verdicts[some.slots[i]] == REPEAT ? 0 : 1;
    }
    some.size = left;
  }
}
