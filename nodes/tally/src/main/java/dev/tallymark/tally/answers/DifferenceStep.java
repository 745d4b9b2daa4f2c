package dev.tallymark.tally.answers;

import dev.tallymark.analyzer.lookback.StateStart;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import dev.tallymark.tally.answers.StateChanges.Change;
import dev.tallymark.tally.replace.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Works out what a log gains from some of a version's {@link StateDifferences}. It writes nothing.
 */
final class DifferenceStep {
  /** The changes that subscribers get. */
  final List<Entry> rows = new ArrayList<>();

  /** The insertions of tuples that held already, of which the log keeps only the identities. */
  final List<Entry> confirmations = new ArrayList<>();

  private final Timeline.Period period;

  /** Empty if no run of the version is left. A peer then has its deletions. */
  private final Optional<LastChance> chance;

  private final List<Long> dates;
  private OptionalLong nextDue = OptionalLong.empty();

  DifferenceStep(AnswerLog log, Timeline.Period period) {
    this.period = period;
    Optional<Planned> run = log.planOf(period.version().number());
    chance = run.map(one -> new LastChance(one.plan()));
    dates =
        run.map(one -> one.program().startPoint().scope().states())
            .orElse(StateStart.FIRST)
            .differencesAfter(period.tenure().from());
  }

  /** No later change of a tuple matters to it. */
  long lastDate() {
    return dates.getLast();
  }

  TupleHistory historyOf(byte[] tuple, List<Change> changes) {
    return new TupleHistory(tuple, changes, lastDate());
  }

  /** A tuple's changes must come in order of date. */
  void admit(Entry entry, Change change, TupleHistory history) {
    // An earlier difference's insertion of this tuple would have come before this change.
    for (long date : dates) {
      if (date < change.at()) {
        deletionStamp(entry.output(), history, date)
            .ifPresent(
                at -> delete(entry.output(), history, date, Math.min(at, entry.tuple().stamp())));
      }
    }
    if (history.isFlippedBy(change)) {
      rows.add(entry);
      history.add(change);
    } else if (dates.contains(change.at()) && history.isConfirmedBy(change)) {
      confirmations.add(entry);
      history.add(change);
    }
  }

  /** The history must have all of the tuple's changes that are stamped up to that time. */
  void deleteIfDue(int output, TupleHistory history, long through) {
    for (long date : dates) {
      OptionalLong stamp = deletionStamp(output, history, date);
      if (stamp.isPresent() && stamp.getAsLong() <= through) {
        delete(output, history, date, stamp.getAsLong());
      } else if (stamp.isPresent()) {
        nextDue = OptionalLong.of(Math.min(nextDue.orElse(Time.FOR_EVER), stamp.getAsLong()));
      }
    }
  }

  /** The earliest stamp of a deletion that was not due yet. */
  OptionalLong nextDue() {
    return nextDue;
  }

  /** Empty unless the tuple would end at that date. Else when it can no longer be inserted. */
  private OptionalLong deletionStamp(int output, TupleHistory history, long date) {
    if (chance.isEmpty() || !history.isFlippedBy(history.changeAt(date, false))) {
      return OptionalLong.empty();
    }
    long settled = chance.get().of(output, history.changeAt(date, true).row());
    return OptionalLong.of(Math.max(settled, Math.max(date, period.tenure().from() + 1)));
  }

  private void delete(int output, TupleHistory history, long date, long stamp) {
    Change deletion = history.changeAt(date, false);
    var tuple = new Tuple(deletion.row(), stamp, Need.NOTHING);
    rows.add(new Entry(output, tuple, period.version().number(), false));
    history.add(deletion);
  }
}
