package dev.tallymark.engine.query;

import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A body, compiled to nested loops that can stop at any binding and go on later. */
public final class Query {
  private final Machine machine;
  private final Scope scope;
  private final @Nullable Match delta;
  private final Check[] entry;
  private final Level[] levels;
  private final Match[] matches;
  private final int[] resultRegisters;
  private final long[] results;

  // The deepest level that the results depend on: those below it need only one binding.
  private final int deepestWanted;
  private final boolean mayRepeat;
  // What a wide or long body costs beyond the one unit of a probe.
  private final int entryFuel;
  private final int resultFuel;
  private int depth = -1;

  Query(
      Scope scope,
      @Nullable Match delta,
      Check[] entry,
      Level[] levels,
      Match[] matches,
      int[] resultRegisters,
      int deepestWanted,
      boolean mayRepeat) {
    this.scope = scope;
    this.delta = delta;
    this.entry = entry;
    this.levels = levels;
    this.matches = matches;
    this.resultRegisters = resultRegisters;
    this.deepestWanted = deepestWanted;
    this.mayRepeat = mayRepeat;
    machine = scope.machine();
    results = new long[resultRegisters.length];
    entryFuel = (entry.length + (delta == null ? 0 : delta.width())) / Machine.WORDS_PER_FUEL;
    resultFuel = (results.length + matches.length) / Machine.WORDS_PER_FUEL;
  }

  public void start() {
    start(Rows.NONE);
  }

  /** Starts with this row for the atom that the query was planned from, if there is one. */
  public void start(int row) {
    long[] registers = scope.registers();
    depth = -1;
    machine.spend(entryFuel);
    if ((delta == null || delta.take(row, registers)) && Check.all(entry, registers)) {
      descend(registers);
    }
  }

  /** Brings into the cache what the first loop will read for these rows. Not while it runs. */
  public void fetch(int[] rows, int from, int to) {
    Level searched = null;
    for (int i = from; i < to && (i == from || searched != null); i++) {
      if (delta != null) {
        delta.take(rows[i], scope.registers());
      }
      searched = expect(delta);
    }
    if (searched != null) {
      searched.fetchExpected();
    }
  }

  @Nullable Level expect(@Nullable Match known) {
    return levels.length == 0 ? null : levels[0].expect(scope.registers(), known);
  }

  public Outcome next() {
    long[] registers = scope.registers();
    while (depth >= 0) {
      if (depth == levels.length) {
        depth = deepestWanted;
        machine.spend(resultFuel);
        for (int i = 0; i < results.length; i++) {
          results[i] = registers[resultRegisters[i]];
        }
        return Outcome.FOUND;
      }
      Level level = levels[depth];
      if (level.finished) {
        depth--;
        continue;
      }
      Outcome outcome = machine.exhausted() ? Outcome.PAUSED : level.next(registers);
      if (outcome == Outcome.PAUSED) {
        return outcome;
      }
      machine.spend(1 + level.checks.length / Machine.WORDS_PER_FUEL);
      if (outcome == Outcome.DONE) {
        depth--;
      } else if (Check.all(level.checks, registers)) {
        level.finished |= level.once;
        descend(registers);
      }
    }
    return Outcome.DONE;
  }

  /** It gives no further binding until it is started again. */
  public void stop() {
    depth = -1;
  }

  /** The values of the result terms for the last binding. The array is used again. */
  public long[] results() {
    return results;
  }

  /** The latest stamp among the rows of the last binding. */
  public long stamp() {
    long stamp = Time.NEVER;
    for (Match match : matches) {
      stamp = Math.max(stamp, match.store().stamp(match.row()));
    }
    return stamp;
  }

  public Need need() {
    Need need = Need.NOTHING;
    for (Match match : matches) {
      need = match.addNeedTo(need);
    }
    return need;
  }

  /** The row of this store in the last binding. */
  public int rowOf(Store store) {
    for (Match match : matches) {
      if (match.store() == store) {
        return match.row();
      }
    }
    throw new IllegalArgumentException("the query does not read that store");
  }

  /** Asks for the bindings of a one-atom body greatest first, and says whether they will be. */
  boolean descendBy(int column) {
    return levels.length == 1 && levels[0] instanceof Probe probe && probe.descendBy(column);
  }

  /** Whether it costs least when its rows come in order of time. */
  public boolean movesAWindow() {
    return Stream.of(levels)
        .anyMatch(level -> level instanceof Aggregation one && one.movesAWindow());
  }

  void seeOnlyPublishedRows() {
    for (Level level : levels) {
      level.stopsEarly = false;
    }
  }

  /** Whether two bindings can agree on all the variables of the result terms. */
  boolean mayRepeat() {
    return mayRepeat;
  }

  private void descend(long[] registers) {
    if (++depth < levels.length) {
      levels[depth].finished = false;
      levels[depth].open(registers);
    }
  }
}
