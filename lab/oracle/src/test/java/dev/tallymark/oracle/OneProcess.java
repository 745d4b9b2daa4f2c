package dev.tallymark.oracle;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One engine that sees every depot. */
final class OneProcess implements Runner {
  private final Schema schema;
  private final Pump pump;
  private Cut cut;

  OneProcess(Case subject, Plan plan, RandomGenerator random, Consumer<Answer> answers) {
    schema = plan.schema();
    cut = Cut.level(new Roster(subject.depots()), schema.streams().size(), Time.NEVER);
    List<Send> sends = plan.stages().getFirst().sends();
    Engine.Sink sink =
        (send, tuple) ->
            answers.accept(
                Answer.of(plan.outputs().get(((Send.Answer) sends.get(send)).output()), tuple));
    pump = new Pump(subject, plan, 0, random, sink);
  }

  /** What is out if all the facts come first, and then one cut. */
  static Set<Answer.Row> batch(Case subject, Plan plan, List<Fact> facts, Cut cut) {
    var rows = new LinkedHashSet<Answer.Row>();
    var runner = new OneProcess(subject, plan, new SplittableRandom(0), a -> rows.add(a.row()));
    facts.forEach(runner::take);
    runner.pump.engine().advance(cut);
    runner.settle();
    return rows;
  }

  @Override
  public void take(Event event) {
    int stream = schema.streamNumber(event.stream());
    switch (event) {
      case Fact fact -> pump.engine().fact(stream, Values.encode(fact.values()));
      case Event.Close close -> {
        cut = cut.after(stream, close.depot(), close.through());
        announce();
      }
    }
    pump.sip();
  }

  @Override
  public void announce() {
    pump.engine().advance(cut);
  }

  @Override
  public void settle() {
    pump.drain();
  }
}
