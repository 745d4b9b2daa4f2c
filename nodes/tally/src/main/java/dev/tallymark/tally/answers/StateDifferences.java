package dev.tallymark.tally.answers;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Turns what a new version's states hold into their difference from what the log's do. The version
 * first inserts all its tuples at one time. The log keeps only the identity of each that held
 * already, and deletes each that held and is not among them, once no such insertion can come.
 *
 * <p>Every node has the same changes by then, so all give the same rows. A step may be repeated.
 */
final class StateDifferences {
  /** Its key has the last version whose deletions the log has all of. */
  private static final int DONE = 24;

  private final AnswerLog log;
  private final Disk disk;
  private final byte[] doneKey;
  private int done;

  /** The versions that follow another after the program's start, oldest first. */
  private List<Timeline.Period> successors = List.of();

  // The pass over the tuples for the first version that is not done.
  private int output;
  private Optional<byte[]> lastTuple = Optional.empty();
  private long passThrough = Time.NEVER;
  private long nextDue = Time.NEVER;
  private boolean isInPass;
  private boolean hasWaiting;

  StateDifferences(AnswerLog log, Disk disk, IntFunction<Out> keyOf) {
    this.log = log;
    this.disk = disk;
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

  /** Whether it is one of the insertions with which a later version begins. */
  boolean isFirstChange(Entry answer) {
    for (Timeline.Period period : successors) {
      if (period.version().number() == answer.version()) {
        return log.changesOf(answer.output())
            .filter(changes -> changes.of(answer.tuple().values()).at() == firstChangeOf(period))
            .isPresent();
      }
    }
    return false;
  }

  /** Says whether the answer changes anything. The log must have all of the earlier versions. */
  boolean admits(Entry answer) {
    if (!isFirstChange(answer)) {
      return true;
    }
    log.save();
    StateChanges changes = log.changesOf(answer.output()).orElseThrow();
    Change first = changes.of(answer.tuple().values());
    boolean held = StateChanges.holdsBefore(first.at(), changes.ofTuple(first.tuple()));
    if (held) {
      log.addTombstones(List.of(new Out().natural(answer.output()).raw(first.row()).toBytes()));
    }
    return !held;
  }

  /** The start of the first version that may owe deletions before a progress through this time. */
  OptionalLong owingBy(long through) {
    if (successors.isEmpty()) {
      return OptionalLong.empty(); // nearly every log, at every close
    }
    return pending().stream()
        .filter(period -> period.tenure().from() <= through)
        .filter(period -> isInPass || nextDue <= through || period.tenure().until() <= through)
        .mapToLong(period -> period.tenure().from())
        .findFirst();
  }

  /**
   * Takes a step towards giving those. The log must have all that is stamped up to that time, of
   * that version and the earlier ones.
   */
  void giveSome(long through, Consumer<List<Entry>> taker) {
    Timeline.Period period = pending().orElseThrow();
    if (!isInPass) {
      isInPass = true;
      output = 0;
      lastTuple = Optional.empty();
      passThrough = Math.min(through, period.tenure().until());
      nextDue = Time.FOR_EVER;
      hasWaiting = false;
    }
    log.save();
    List<List<Change>> tuples =
        log.changesOf(output).map(it -> it.tuplesAfter(lastTuple, new byte[0])).orElse(List.of());
    if (!tuples.isEmpty()) {
      lastTuple = Optional.of(tuples.getLast().getFirst().tuple());
      log.lastChanceOf(period.version().number())
          .ifPresent(chance -> taker.accept(deletions(tuples, period, chance)));
    } else if (++output < log.outputs().size()) {
      lastTuple = Optional.empty();
    } else {
      isInPass = false;
      if (!hasWaiting || passThrough >= period.tenure().until()) {
        done = period.version().number();
        nextDue = Time.NEVER;
        disk.write(new Batch().put(doneKey, new Out().natural(done).toBytes()));
      }
    }
  }

  private List<Entry> deletions(
      List<List<Change>> tuples, Timeline.Period period, LastChance chance) {
    long at = firstChangeOf(period);
    var deletions = new ArrayList<Entry>();
    for (List<Change> changes : tuples) {
      if (StateChanges.holdsBefore(at, changes)
          && changes.stream().noneMatch(it -> it.at() == at)) {
        byte[] tuple = changes.getFirst().tuple();
        long stamp =
            Math.max(
                at, chance.of(output, new Change(tuple, at, true, OptionalLong.empty()).row()));
        if (stamp <= passThrough) {
          byte[] row = new Change(tuple, at, false, OptionalLong.empty()).row();
          deletions.add(
              new Entry(
                  output, new Tuple(row, stamp, Need.NOTHING), period.version().number(), false));
        } else {
          hasWaiting = true;
          nextDue = Math.min(nextDue, stamp);
        }
      }
    }
    return deletions;
  }

  private Optional<Timeline.Period> pending() {
    return successors.stream().filter(period -> period.version().number() > done).findFirst();
  }

  private static long firstChangeOf(Timeline.Period period) {
    return StateOutput.firstChangeAfter(period.tenure().from());
  }
}
