package dev.tallymark.tally.answers;

import dev.tallymark.engine.Tuple;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.Overrun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One evaluation of a program, under one id and in one lane, as it feeds the program's log. Two
 * runs of a program give the same answers, but not surely from the same shards. So progress is
 * worked out for each run, and the log takes the furthest.
 *
 * <p>Runs of different versions share the answers out by their {@link Tenure}. While a boundary is
 * being agreed on, a run holds back what the boundary might take from it.
 */
final class ProgramRun {
  private final Deployment program;

  private final Function<Deployment, Planned> plans;
  private final AnswerLog log;
  private final BiConsumer<ProgramRun, String> whenBroken;
  private @Nullable Planned planned;
  private final long[] progressByShard;

  /** What the twins have said. */
  private long reported = Time.NEVER;

  /** As much of that as the answers in the log bear out. */
  private long progress = Time.NEVER;

  /** An answer has come after the progress that covers it, so it is told no more progress. */
  private boolean isBroken;

  private boolean hasToldLog;
  private boolean previous;
  private boolean successor;
  private Optional<String> stopped = Optional.empty();
  private Tenure tenure;
  private OptionalLong fenceLimit = OptionalLong.empty();

  /** They are kept in memory only, so the lane saves no place in an outbox meanwhile (I4). */
  private final List<Item.Derived> held = new ArrayList<>();

  /** The log's progress when {@link #hasCaughtUp} was last asked. */
  private long target = Time.FOR_EVER;

  ProgramRun(
      Deployment program,
      Function<Deployment, Planned> plans,
      AnswerLog log,
      BiConsumer<ProgramRun, String> whenBroken,
      int shards) {
    this.program = program;

    tenure = program.tenure();
    this.plans = plans;
    this.whenBroken = whenBroken;
    this.log = log;
    progressByShard = new long[shards];
    Arrays.fill(progressByShard, Time.NEVER);
  }

  Deployment program() {
    return program;
  }

  AnswerLog log() {
    return log;
  }

  /** Whether a run in another lane speaks for the program. Says whether that is news. */
  boolean setPrevious(boolean is) {
    boolean news = previous != is;
    previous = is;
    return news;
  }

  /** Whether it is to take over in another generation of shards. */
  boolean isSuccessor() {
    return successor;
  }

  void setSuccessor(boolean is) {
    successor = is;
  }

  boolean isPrevious() {
    return previous;
  }

  /** No twin of some shard goes on with it. Says whether that is news. */
  boolean stop(String reason) {
    boolean news = stopped.isEmpty();
    stopped = stopped.or(() -> Optional.of(reason));
    return news;
  }

  Optional<String> stopped() {
    return stopped;
  }

  /** To be followed by {@link #release}. */
  void setTenure(Tenure newer) {
    tenure = newer;
  }

  /** To be followed by {@link #release}, once the fence is gone. */
  void setFenceLimit(OptionalLong limit) {
    fenceLimit = limit;
  }

  int heldCount() {
    return held.size();
  }

  /** Passes on its answers and its progress, unless there is a fence. */
  void release() {
    if (fenceLimit.isEmpty()) {
      addToLog(held);
      held.clear();
      passProgress();
    }
  }

  /** Whether the program's subscribers should be told if this run stops. */
  boolean speaksForProgram() {
    return !previous && log.suspended().isEmpty();
  }

  /** Only the plan that made an answer says which output it belongs to. */
  boolean canAdd(List<Item.Derived> answers) {
    return planned().knowsOutputs()
        && (!log.hasUnindexedCopies()
            || answers.stream()
                .allMatch(
                    one -> log.canTell(planned().outputOf(one.stage(), one.send()), one.tuple())));
  }

  /** Both twins send each answer, and a restarted one sends some again. */
  void add(List<Item.Derived> answers) {
    if (fenceLimit.isEmpty()) {
      addToLog(answers);
      return;
    }
    long limit = fenceLimit.getAsLong();
    var passing = new ArrayList<Item.Derived>();
    answers.forEach(answer -> (timeOf(answer.tuple()) > limit ? held : passing).add(answer));
    addToLog(passing);
  }

  /** An answer that follows from no fact counts as the first of its version. */
  private long timeOf(Tuple answer) {
    return answer.stamp() == Time.NEVER
        ? log.heldThrough(tenure.version())
        : program.isCatchUp() ? Math.max(answer.stamp(), tenure.from() + 1) : answer.stamp();
  }

  private void addToLog(List<Item.Derived> answers) {
    boolean added = false;
    Overrun overrun = log.overrunOf(program).orElse(null);
    for (Item.Derived answer : answers) {
      Tuple derived = answer.tuple();
      boolean catchesUp = program.isCatchUp() && tenure.isCatchingUp(derived.stamp());
      Tuple tuple =
          catchesUp ? new Tuple(derived.values(), tenure.from() + 1, derived.need()) : derived;
      if (!tenure.includes(tuple.stamp())) {
        continue;
      }
      int output = planned().outputOf(answer.stage(), answer.send());
      if (overrun != null && catchesUp) {
        added |=
            log.addAgain(
                new AnswerLog.Entry(output, tuple, tenure.version(), overrun.isOfCatchUp()),
                overrun);
      } else {
        var entry = new AnswerLog.Entry(output, tuple, tenure.version(), catchesUp);
        if (log.add(entry)) {
          checkIsAboveProgress(entry);
          added = true;
        }
      }
    }
    if (added) {
      log.wake();
    }
  }

  /** One twin speaks for its whole shard. */
  void progressed(int shard, long through) {
    if (through > progressByShard[shard]) {
      progressByShard[shard] = through;
      reported = through;
      for (long other : progressByShard) {
        reported = Math.min(reported, other);
      }
    }
    // Every twin of every shard says so at each close, and only one of them moves the log.
    if ((progress < reported || !hasToldLog) && fenceLimit.isEmpty() && held.isEmpty()) {
      passProgress();
    }
  }

  private void passProgress() {
    if (isBroken) {
      return;
    }
    progress = reported;
    hasToldLog = true;
    log.runReached(program.id(), progress);
  }

  /** Whether it has come as far as any run had when this was last asked. */
  boolean hasCaughtUp() {
    boolean caughtUp = progress != Time.NEVER && progress >= target;
    target = log.progress();
    return caughtUp;
  }

  /** Twins that had different parts of a lost site's log may overtake each other's progress. */
  private boolean isCovered(Tuple answer) {
    return !isBroken
        && isBelowProgress(answer)
        && !log.twinsMayDiffer(program.id(), answer.stamp())
        && answer.need().writtenOff().isEmpty();
  }

  /** The other twin's copy may have come in time, with a need that keeps it at the gate. */
  private void checkIsAboveProgress(AnswerLog.Entry entry) {
    Tuple answer = entry.tuple();
    if (isCovered(answer) && !log.gate().waiting().has(entry)) {
      isBroken = true;
      whenBroken.accept(
          this,
          "no answer comes after the progress that covers it: %s has one at %d, after %d"
              .formatted(program.name(), answer.stamp(), progress));
    }
  }

  /**
   * By this run's own progress, since another may have another plan and stamp answers otherwise.
   */
  private boolean isBelowProgress(Tuple answer) {
    return progress != Time.NEVER && answer.stamp() <= progress;
  }

  /** It is asked for again while it is unusable, since a copy of a twin may bring a lost plan. */
  private Planned planned() {
    if (planned == null || planned.unusable().isPresent()) {
      planned = plans.apply(program);
    }
    return planned;
  }
}
