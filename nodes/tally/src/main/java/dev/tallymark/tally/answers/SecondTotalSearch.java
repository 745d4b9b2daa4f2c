package dev.tallymark.tally.answers;

import dev.tallymark.node.Clock;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.answers.FirstTotals.Report;
import dev.tallymark.tally.replace.ReportKey.Given;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Foretells which of some rows a log's {@link VersionGate} will drop, in short steps. */
final class SecondTotalSearch {
  private static final int ROWS_A_STEP = 512;

  private final Clock clock;
  private final AnswerLog log;
  private final List<Tally.Total> rows;
  private final Consumer<BitSet> done;
  private final Map<Report, Map<ByteBuffer, Integer>> firstVersions = new HashMap<>();
  private final BitSet found = new BitSet();
  private int next;

  SecondTotalSearch(Clock clock, AnswerLog log, List<Tally.Total> rows, Consumer<BitSet> done) {
    this.clock = clock;
    this.log = log;
    this.rows = rows;
    this.done = done;
  }

  void step() {
    FirstTotals totals = log.gate().totals();
    int end = Math.min(rows.size(), next + ROWS_A_STEP);
    for (; next < end && !log.isRemoved(); next++) {
      Tally.Total row = rows.get(next);
      if (log.gate().reportOf(row.version(), row.relation()) instanceof Report report) {
        if (!totals.follow(report, row.version(), log)) {
          break;
        }
        // A row that is held becomes final soon after the progress.
        long stamp = log.progress();
        found.set(
            next,
            Stream.of(
                    totals.givenFor(report, row.values()),
                    new Given(firstAmongRows(report, row), stamp))
                .anyMatch(given -> log.gate().givesWay(row.version(), stamp, report, given)));
      }
    }
    if (next == rows.size() || log.isRemoved()) {
      done.accept(found);
    } else {
      clock.after(1, this::step);
    }
  }

  private int firstAmongRows(Report report, Tally.Total row) {
    return firstVersions
        .computeIfAbsent(report, _ -> index(report, row.relation()))
        .getOrDefault(keyOf(report, row), row.version());
  }

  private Map<ByteBuffer, Integer> index(Report report, String relation) {
    var firsts = new HashMap<ByteBuffer, Integer>();
    rows.stream()
        .filter(row -> row.relation().equals(relation))
        .forEach(row -> firsts.merge(keyOf(report, row), row.version(), Math::min));
    return firsts;
  }

  private static ByteBuffer keyOf(Report report, Tally.Total row) {
    return ByteBuffer.wrap(GivenRows.keyOf(row.values(), report.columns()));
  }
}
