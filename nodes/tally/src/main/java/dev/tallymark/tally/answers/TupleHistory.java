package dev.tallymark.tally.answers;

import dev.tallymark.tally.answers.StateChanges.Change;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/** What a log says of one tuple of a state up to a date, while a step adds to that. */
final class TupleHistory {
  private final byte[] tuple;

  /** By date, whether it holds from then on. */
  private final NavigableMap<Long, Boolean> holds = new TreeMap<>();

  TupleHistory(byte[] tuple, List<Change> changes, long lastDate) {
    this.tuple = tuple;
    changes.stream().filter(change -> change.at() <= lastDate).forEach(this::add);
  }

  void add(Change change) {
    holds.put(change.at(), change.inserts());
  }

  /** Whether the change is later than all that it has, and turns the tuple on or off. */
  boolean isFlippedBy(Change change) {
    return holds.ceilingKey(change.at()) == null && holdsBefore(change.at()) != change.inserts();
  }

  /** Whether the change inserts the tuple where it holds, and the log does not say so yet. */
  boolean isConfirmedBy(Change change) {
    return change.inserts() && holdsBefore(change.at()) && !holds.containsKey(change.at());
  }

  Change changeAt(long date, boolean inserts) {
    return new Change(tuple, date, inserts, OptionalLong.empty());
  }

  private boolean holdsBefore(long date) {
    return holds.lowerEntry(date) instanceof Map.Entry<Long, Boolean> last && last.getValue();
  }
}
