package dev.tallymark.tally.answers;

import dev.tallymark.language.core.StateOutput;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import dev.tallymark.tally.answers.StateChanges.Change;
import dev.tallymark.tally.replace.Timeline;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;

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

  int done() {
    return done;
  }

  boolean hasVersionAfter(int version) {
    return !successors.isEmpty() && successors.getLast().version().number() > version;
  }

  BackdatedChanges backdated() {
    return backdated;
  }

  /** What still waits here up to that stamp may be of tuples that the peer has since forgotten. */
  void copiedThrough(long stamp) {
    copiedThrough = Math.max(copiedThrough, stamp);
  }

  List<Timeline.Period> successors() {
    return successors;
  }

  /** Says whether the answer is a change up to its version's difference, which it then keeps. */
  boolean holdsBack(Entry answer) {
    OptionalLong date = backdateOf(answer);
    if (date.isPresent() && answer.tuple().stamp() > log.progress()) {
      backdated.add(answer, date.getAsLong());
    }
    return date.isPresent();
  }

  /** Empty unless it is such a change. */
  OptionalLong backdateOf(Entry answer) {
    if (successors.isEmpty() // nearly every log, for every answer
        || !(periodOf(answer).orElse(null) instanceof Timeline.Period period)
        || !(continued(period, answer.output()).orElse(null) instanceof StateChanges changes)) {
      return OptionalLong.empty();
    }
    long date = changes.of(answer.tuple().values()).at();
    return date <= StateOutput.firstChangeAfter(period.tenure().from())
        ? OptionalLong.of(date)
        : OptionalLong.empty();
  }

  /** For a change that waits: whether it is still its version's to give, and by that progress. */
  boolean isOwedBy(long through, Entry change) {
    return periodOf(change)
        .filter(period -> change.tuple().stamp() <= Math.min(through, period.tenure().until()))
        .isPresent();
  }

  boolean mayOweDeletions(Timeline.Period period, long through) {
    return period.version().number() > done && period.tenure().from() < through;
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
    var step = new DifferenceStep(log, period);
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
              _ ->
                  step.historyOf(
                      change.tuple(), changes.ofTuple(change.tuple(), step.lastDate()))));
    }
    write(step);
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
    var step = new DifferenceStep(log, period);
    List<List<Change>> tuples =
        continued(period, output)
            .map(it -> it.tuplesAfter(lastTuple, new byte[0], step.lastDate()))
            .orElse(List.of());
    if (!tuples.isEmpty()) {
      lastTuple = Optional.of(tuples.getLast().getFirst().tuple());
      for (List<Change> changes : tuples) {
        step.deleteIfDue(output, step.historyOf(changes.getFirst().tuple(), changes), passThrough);
      }
      mayOweMore |= step.nextDue().isPresent();
      nextDue = Math.min(nextDue, step.nextDue().orElse(Time.FOR_EVER));
      write(step);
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
  Optional<StateChanges> continued(Timeline.Period period, int position) {
    String name = log.outputs().get(position).name();
    return period.version().handover().added().get(name) instanceof Long from
            && from == period.tenure().from()
        ? Optional.empty()
        : log.changesOf(position);
  }

  private void write(DifferenceStep step) {
    log.appendAll(step.rows);
    log.addTombstones(
        step.confirmations.stream()
            .map(one -> new Out().natural(one.output()).raw(one.tuple().values()).toBytes())
            .toList());
  }
}
