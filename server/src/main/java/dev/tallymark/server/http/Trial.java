package dev.tallymark.server.http;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Relation;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

  record Answer(Relation relation, Tuple tuple) {}

  /** With a reason in {@code stopped}, the answers are right, but may not be all. */
  record Outcome(List<Answer> answers, long undefinedResults, Optional<String> stopped) {}

  private final Plan plan;
  private final List<Answer> answers = new ArrayList<>();
  private long answerBytes;

  private Trial(Plan plan) {
    this.plan = plan;
  }

  /** The answers that are final once every depot has closed through a time. */
  static Outcome run(
      Plan plan,
      Map<String, List<byte[]>> statics,
      List<Fact> facts,
      long since,
      long through,
      Runnable poll) {
    var trial = new Trial(plan);
    Engine engine = null;
    try {
      var setup = new Engine.Setup(plan.schema(), plan.stages().getFirst(), statics, since);
      engine = Engines.create(setup, trial::take);
      for (Fact fact : facts) {
        engine.fact(fact.stream, fact.values);
      }
      int streams = Math.max(1, plan.schema().streams().size());
      long horizon = through == Time.FOR_EVER ? Time.NEVER : through;
      engine.advance(new Cut(EVERY_DEPOT, streams, horizon, (_, _) -> through));
      finish(engine, poll);
      return new Outcome(trial.answers, engine.undefinedResults(), Optional.empty());
    } catch (Runaway e) {
      long undefined = engine == null ? 0 : engine.undefinedResults();
      return new Outcome(trial.answers, undefined, Optional.ofNullable(e.getMessage()));
    }
  }

  private static void finish(Engine engine, Runnable poll) {
    long start = System.nanoTime();
    while (!engine.run(SLICE)) {
      poll.run();
      if (engine.stateBytes() > MAX_STATE_BYTES) {
        throw new Runaway("it kept more than " + (MAX_STATE_BYTES >> 20) + " MiB");
      }
      if (engine.work() > MAX_WORK || System.nanoTime() - start > MAX_NANOS) {
        throw new Runaway(
            "it worked for too long; look for a recursion that never ends, a huge range, or atoms that share no variable");
      }
    }
  }

  private void take(int send, Tuple tuple) {
    if (plan.stages().getFirst().sends().get(send) instanceof Send.Answer answer) {
      answerBytes +=
          tuple.values().length
              + tuple.need().nameBytes()
              + JsonText.nameBytes(plan.outputs().get(answer.output()));
      if (answers.size() == MAX_ANSWERS || answerBytes > MAX_ANSWER_BYTES) {
        throw new Runaway(
            "it has more than " + MAX_ANSWERS + " answers, or more than 1 MiB of them");
      }
      answers.add(new Answer(plan.outputs().get(answer.output()), tuple));
    }
  }
}
