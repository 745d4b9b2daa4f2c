package dev.tallymark.server.http;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.GivenRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A draft run on a few facts, in one engine. It shares its process with the real programs, so its
 * work, memory, answers and time are all bounded.
 */
final class Trial {
  static final int MAX_ANSWERS = 1_000;
  private static final long MAX_ANSWER_BYTES = 1 << 20;
  private static final long MAX_WORK = 50_000_000;
  private static final long MAX_STATE_BYTES = 32 << 20;
  private static final long MAX_NANOS = 5_000_000_000L;
  private static final long SLICE = 4_000;

  // A name that a roster lacks is as far as the slowest depot, so one stands for them all.
  private static final Roster EVERY_DEPOT = new Roster(List.of(""));

  record Fact(int stream, byte[] values) {}

  record Answer(Relation relation, Tuple tuple, boolean catchUp) {}

  /** With a reason in {@code stopped}, the answers are right, but may not be all. */
  record Outcome(List<Answer> answers, long undefinedResults, Optional<String> stopped) {}

  /**
   * A plan for the answers of the time in which the tables that the draft reads stay the same, or
   * for its catch-up.
   */
  record Period(Plan plan, long since, Tenure tenure, boolean isCatchUp) {}

  private final long start = System.nanoTime();
  private final List<Answer> answers = new ArrayList<>();
  private final List<Relation> outputs;
  private final GivenRows given;
  private long answerBytes;
  private long undefinedResults;

  private Trial(List<Relation> outputs, GivenRows given) {
    this.outputs = outputs;
    this.given = given;
  }

  /** The answers that are final once every depot has closed through a time. */
  static Outcome run(
      List<Supplier<Optional<Period>>> periods,
      List<Relation> outputs,
      GivenRows given,
      Map<String, List<byte[]>> statics,
      List<Fact> facts,
      long through,
      Runnable poll) {
    var trial = new Trial(outputs, given);
    try {
      for (Supplier<Optional<Period>> period : periods) {
        trial.requireTime();
        period.get().ifPresent(one -> trial.evaluate(one, statics, facts, through, poll));
      }
      return new Outcome(trial.answers, trial.undefinedResults, Optional.empty());
    } catch (Runaway e) {
      return new Outcome(
          trial.answers, trial.undefinedResults, Optional.ofNullable(e.getMessage()));
    }
  }

  private void evaluate(
      Period period,
      Map<String, List<byte[]>> statics,
      List<Fact> facts,
      long through,
      Runnable poll) {
    Plan plan = period.plan;
    var setup = new Engine.Setup(plan.schema(), plan.stages().getFirst(), statics, period.since);
    Engine engine = Engines.create(setup, (send, tuple) -> take(period, send, tuple));
    try {
      for (Fact fact : facts) {
        engine.fact(fact.stream, fact.values);
      }
      int streams = Math.max(1, plan.schema().streams().size());
      long closed = Math.min(through, period.tenure.until());
      long horizon = closed == Time.FOR_EVER ? Time.NEVER : closed;
      engine.advance(new Cut(EVERY_DEPOT, streams, horizon, (_, _) -> closed));
      finish(engine, poll);
    } finally {
      undefinedResults += engine.undefinedResults();
    }
  }

  private void requireTime() {
    if (System.nanoTime() - start > MAX_NANOS) {
      throw tooLong();
    }
  }

  private static Runaway tooLong() {
    return new Runaway(
        "it worked for too long; look for a recursion that never ends, a huge range, or atoms that share no variable");
  }

  private void finish(Engine engine, Runnable poll) {
    while (!engine.run(SLICE)) {
      poll.run();
      if (engine.stateBytes() > MAX_STATE_BYTES) {
        throw new Runaway("it kept more than " + (MAX_STATE_BYTES >> 20) + " MiB");
      }
      if (engine.work() > MAX_WORK) {
        throw tooLong();
      }
      requireTime();
    }
  }

  private void take(Period period, int send, Tuple tuple) {
    Plan plan = period.plan;
    if (plan.stages().getFirst().sends().get(send) instanceof Send.Answer answer
        && period.tenure.includes(tuple.stamp())
        && !(period.isCatchUp && tuple.stamp() == Time.NEVER)) {
      Relation output = outputs.get(answer.output());
      int version = period.tenure.version();
      if (!given.isNew(output.name(), tuple.values(), version, tuple.stamp())) {
        return;
      }
      given.add(output.name(), tuple.values(), version, tuple.stamp());
      answerBytes += tuple.values().length + tuple.need().nameBytes() + JsonText.nameBytes(output);
      if (answers.size() == MAX_ANSWERS || answerBytes > MAX_ANSWER_BYTES) {
        throw new Runaway(
            "it has more than " + MAX_ANSWERS + " answers, or more than 1 MiB of them");
      }
      answers.add(new Answer(output, tuple, period.isCatchUp));
    }
  }
}
