package dev.tallymark.tally.answers;

import dev.tallymark.analyzer.lookback.StateStart;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import dev.tallymark.tally.answers.StateChanges.Change;
import dev.tallymark.tally.replace.Timeline;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Joins a new version's states to what the log has of them.
 *
 * <p>The version gives every change that becomes final after its start, whatever its date, and
 * inserts all its tuples at the date of its <i>difference</i>. Those up to that date wait until the
 * progress reaches their stamps. The log then admits each that is later than its tuple's last
 * change, and flips it. Of an insertion of the difference whose tuple held already, it keeps only
 * the identity. It deletes each tuple that held and has none, once none can come.
 *
 * <p>Every node has the same changes by then, so all give the same rows. A step may be repeated.
 */
final class StateDifferences {
  /** Its key has the last version whose deletions the log has all of. */
  private static final int DONE = 24;

  private static final int BACKDATED = 26;

  private record TupleId(int output, ByteBuffer values) {}

  private final AnswerLog log;
  private final Disk disk;
  private final BackdatedChanges backdated;
  private final byte[] doneKey;
  private int done;

  /** The versions that follow another after the program's start, oldest first. */
  private List<Timeline.Period> successors = List.of();

  /** The log has copied all that a peer had admitted up to this stamp. */
  private long copiedThrough = Time.NEVER;

  // The pass over the tuples for the first version that is not done.
  private int output;
  private Optional<byte[]> lastTuple = Optional.empty();
  private long passThrough = Time.NEVER;
  private long nextDue = Time.NEVER;
  private boolean isInPass;
  private boolean mayOweMore;

  StateDifferences(AnswerLog log, Disk disk, IntFunction<Out> keyOf) {
    this.log = log;
    this.disk = disk;
    backdated = new BackdatedChanges(disk, keyOf.apply(BACKDATED).toBytes());
    doneKey = keyOf.apply(DONE).toBytes();
    done = disk.get(doneKey) instanceof byte[] stored ? new In(stored).index() : 0;
  }

  void follow(Deployment program) {
    successors =
        new Timeline(program.history())
            .periods().stream()
                .filter(period -> period.tenure().from() > program.requestedStart().start())
                .filter(period -> period.version().source().contains(".state"))
                .toList();
    isInPass = false;
    nextDue = Time.NEVER;
  }

  BackdatedChanges backdated() {
    return backdated;
  }

  /** What still waits here up to that stamp may be of tuples that the peer has since forgotten. */
  void copiedThrough(long stamp) {
    copiedThrough = Math.max(copiedThrough, stamp);
  }

  /** Says whether the answer is a change up to its version's difference, which it then keeps. */
  boolean holdsBack(Entry answer) {
    if (successors.isEmpty() // nearly every log, for every answer
        || !(periodOf(answer).orElse(null) instanceof Timeline.Period period)
        || !(continued(period, answer.output()).orElse(null) instanceof StateChanges changes)) {
      return false;
    }
    long date = changes.of(answer.tuple().values()).at();
    if (date <= differenceOf(period) && answer.tuple().stamp() > log.progress()) {
      backdated.add(answer, date);
    }
    return date <= differenceOf(period);
  }

  /**
   * Empty unless a progress through this time must wait for a {@link #step}. Else the time up to
   * which that needs all answers of the earlier versions.
   */
  OptionalLong owingBy(long through) {
    if (dueChange(through).orElse(null) instanceof Entry next) {
      return OptionalLong.of(periodOf(next).map(one -> one.tenure().from()).orElse(Time.NEVER));
    }
    return duePass(through).stream().mapToLong(period -> period.tenure().from()).findFirst();
  }

  /** The twins must have sent all that is stamped up to that time. */
  void step(long through) {
    log.save();
    if (dueChange(through).orElse(null) instanceof Entry next) {
      backdated.takeWhile(
          one -> one.version() == next.version() && isDue(one, through),
          changes -> periodOf(next).ifPresent(period -> admit(changes, period)));
    } else {
      duePass(through).ifPresent(period -> deleteSome(period, through));
    }
  }

  /** It comes after the deletions of earlier versions, and before those of its own. */
  private Optional<Entry> dueChange(long through) {
    int last = duePass(through).map(one -> one.version().number()).orElse(Integer.MAX_VALUE);
    return backdated.first().filter(next -> next.version() <= last && isDue(next, through));
  }

  private boolean isDue(Entry change, long through) {
    return change.tuple().stamp() <= through
        || periodOf(change)
            .map(period -> change.tuple().stamp() > period.tenure().until())
            .orElseGet(() -> log.gate().wasOverridden(change.version()));
  }

  private Optional<Timeline.Period> duePass(long through) {
    if (successors.isEmpty()) {
      return Optional.empty(); // nearly every log, at every close
    }
    return successors.stream()
        .filter(period -> period.version().number() > done)
        .findFirst()
        .filter(period -> period.tenure().from() < through)
        .filter(period -> isInPass || nextDue <= through || period.tenure().until() <= through);
  }

  private void admit(List<Entry> entries, Timeline.Period period) {
    var step = new Step(period);
    Map<TupleId, TupleHistory> histories = new HashMap<>();
    for (Entry entry : entries) {
      long stamp = entry.tuple().stamp();
      if (stamp <= Math.max(copiedThrough, log.progress()) || stamp > period.tenure().until()) {
        continue;
      }
      StateChanges changes = log.changesOf(entry.output()).orElseThrow();
      Change change = changes.of(entry.tuple().values());
      step.admit(
          entry,
          change,
          histories.computeIfAbsent(
              new TupleId(entry.output(), ByteBuffer.wrap(change.tuple())),
              _ -> step.historyOf(change.tuple(), changes.ofTuple(change.tuple()))));
    }
    step.write();
  }

  private void deleteSome(Timeline.Period period, long through) {
    if (!isInPass) {
      isInPass = true;
      output = 0;
      lastTuple = Optional.empty();
      passThrough = Math.min(through, period.tenure().until());
      nextDue = Time.FOR_EVER;
      mayOweMore = false;
    }
    List<List<Change>> tuples =
        continued(period, output)
            .map(it -> it.tuplesAfter(lastTuple, new byte[0]))
            .orElse(List.of());
    if (!tuples.isEmpty()) {
      lastTuple = Optional.of(tuples.getLast().getFirst().tuple());
      var step = new Step(period);
      tuples.forEach(changes -> step.deleteIfDue(output, changes));
      step.write();
    } else if (++output < log.outputs().size()) {
      lastTuple = Optional.empty();
    } else {
      isInPass = false;
      if (!mayOweMore || passThrough >= period.tenure().until()) {
        done = period.version().number();
        nextDue = Time.NEVER;
        disk.write(new Batch().put(doneKey, new Out().natural(done).toBytes()));
      }
    }
  }

  private Optional<Timeline.Period> periodOf(Entry answer) {
    return successors.stream().filter(one -> one.version().number() == answer.version()).findAny();
  }

  /** Empty unless that output is a state, which earlier versions have had too. */
  private Optional<StateChanges> continued(Timeline.Period period, int position) {
    String name = log.outputs().get(position).name();
    return period.version().handover().added().get(name) instanceof Long from
            && from == period.tenure().from()
        ? Optional.empty()
        : log.changesOf(position);
  }

  private static long differenceOf(Timeline.Period period) {
    return StateOutput.firstChangeAfter(period.tenure().from());
  }

  /** What one step adds to the log for a version. */
  private final class Step {
    private final Timeline.Period period;

    /** Empty if no run of the version is left. A peer then has its deletions. */
    private final Optional<LastChance> chance;

    private final List<Long> differences;
    private final List<Entry> rows = new ArrayList<>();
    private final List<byte[]> identities = new ArrayList<>();

    Step(Timeline.Period period) {
      this.period = period;
      var run = log.planOf(period.version().number());
      chance = run.map(one -> new LastChance(one.plan()));
      differences =
          run.map(one -> one.program().startPoint().scope().states())
              .orElse(StateStart.FIRST)
              .differencesAfter(period.tenure().from());
    }

    TupleHistory historyOf(byte[] tuple, List<Change> changes) {
      return new TupleHistory(tuple, changes, differenceOf(period));
    }

    void admit(Entry entry, Change change, TupleHistory history) {
      // An earlier difference's insertion of this tuple would have come before this change.
      for (long date : differences) {
        if (date < change.at() && deletionStamp(entry.output(), history, date) instanceof Long at) {
          delete(entry.output(), history, date, Math.min(at, entry.tuple().stamp()));
        }
      }
      if (history.isFlippedBy(change)) {
        rows.add(entry);
        history.add(change);
      } else if (differences.contains(change.at()) && history.isConfirmedBy(change)) {
        identities.add(new Out().natural(entry.output()).raw(change.row()).toBytes());
        history.add(change);
      }
    }

    void deleteIfDue(int position, List<Change> changes) {
      TupleHistory history = historyOf(changes.getFirst().tuple(), changes);
      for (long date : differences) {
        if (deletionStamp(position, history, date) instanceof Long stamp) {
          if (stamp <= passThrough) {
            delete(position, history, date, stamp);
          } else {
            mayOweMore = true;
            nextDue = Math.min(nextDue, stamp);
          }
        }
      }
    }

    /** Null unless the tuple would end at that date. Else when it can no longer be inserted. */
    private @Nullable Long deletionStamp(int position, TupleHistory history, long date) {
      if (chance.isEmpty() || !history.isFlippedBy(history.changeAt(date, false))) {
        return null;
      }
      long settled = chance.get().of(position, history.changeAt(date, true).row());
      return Math.max(settled, Math.max(date, period.tenure().from() + 1));
    }

    private void delete(int position, TupleHistory history, long date, long stamp) {
      Change deletion = history.changeAt(date, false);
      var tuple = new Tuple(deletion.row(), stamp, Need.NOTHING);
      rows.add(new Entry(position, tuple, period.version().number(), false));
      history.add(deletion);
    }

    void write() {
      log.appendAll(rows);
      log.addTombstones(identities);
    }
  }
}
