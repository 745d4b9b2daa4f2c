package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Says by when every row that rests on an old fact is final, given the deadlines that such facts
 * name. It reads the rules and no plan, so it holds wherever they run, and whatever they join.
 */
public final class OldFactWaits {
  private final Derivations version;
  private final Schema schema;
  private final FactDeadlines deadlines;
  private final ImpliedBounds none;

  private OldFactWaits(Analysis analysis, FactDeadlines deadlines, TableReader tables) {
    this.deadlines = deadlines;
    Program program = analysis.program();
    version = new Derivations(analysis);
    schema = program.schema();
    none = ImpliedBounds.given(ColumnRange.allIn(program, tables), program);
  }

  /**
   * For each output, of its rows that rest on a fact before {@code first}. {@link Time#FOR_EVER} if
   * that is unknown.
   */
  public static SortedMap<String, Long> ends(
      Analysis analysis, long first, FactDeadlines deadlines, TableReader tables) {
    var waits = new OldFactWaits(analysis, deadlines, tables);
    var ends = new TreeMap<String, Long>();
    analysis.program().outputs().forEach(output -> ends.put(output, waits.endOf(output, first)));
    return ends;
  }

  private long endOf(String output, long first) {
    if (!(version.waysOf(output).orElse(null) instanceof List<Way> ways)) {
      return Time.FOR_EVER;
    }
    long end = Time.NEVER;
    for (Way way : ways) {
      end = end < LookBack.LAST_CLOCK ? Math.max(end, endOf(way, first)) : end;
    }
    return end < LookBack.LAST_CLOCK ? end : Time.FOR_EVER;
  }

  private long endOf(Way way, long first) {
    // A recursion that is not written out hides some of its facts.
    if (way.body().stream().anyMatch(version::isDerived)) {
      return Time.FOR_EVER;
    }
    List<Literal> facts =
        way.body().stream()
            .filter(
                one -> version.expiringClockOf(one).isPresent() && version.tickOf(one).isEmpty())
            .toList();
    long end = Time.NEVER;
    for (Literal old : facts) {
      Term clock = version.clockOf(old).orElseThrow();
      ImpliedBounds bounds =
          none.and(way.body())
              .and(List.of(ImpliedBounds.atMost(clock, first - 1)))
              .and(deadlinesOf(old, first - 1));
      for (Literal other : facts) {
        if (!other.equals(old)) {
          long through = bounds.upperBound(version.clockOf(other).orElseThrow());
          bounds = bounds.and(deadlinesOf(other, through));
        }
      }
      for (List<Term> wait : way.waits()) {
        end =
            Math.max(end, wait.stream().mapToLong(bounds::upperBound).min().orElse(Time.FOR_EVER));
      }
    }
    return end;
  }

  /** What is known of its other times, if its clock is no later than this. */
  private List<Literal> deadlinesOf(Literal fact, long through) {
    var tests = new ArrayList<Literal>();
    if (through < LookBack.LAST_CLOCK
        && version.streamOf(fact).orElse(null) instanceof Relation stream) {
      for (int column : FactDeadlines.columnsOf(schema, schema.streamNumber(stream.name()))) {
        long latest = Math.max(through, latest(stream, column, through));
        if (latest < LookBack.LAST_CLOCK) {
          tests.add(ImpliedBounds.atMost(((Literal.Atom) fact).arguments().get(column), latest));
        }
      }
    }
    return tests;
  }

  private long latest(Relation stream, int column, long through) {
    int number = schema.streamNumber(stream.name());
    long latest = deadlines.latest(number, column, through);
    long lateness = version.latenessOf(stream);
    if (lateness == 0) {
      return latest;
    }
    String name = stream.columns().get(column).name();
    int inCompanion = schema.streams().get(number + 1).columnNames().indexOf(name);
    return Math.max(latest, deadlines.latest(number + 1, inCompanion, through + lateness));
  }
}
