package dev.tallymark.oracle;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Planner;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.Violation.Promise;
import dev.tallymark.oracle.random.LateCases;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plays a case to a runner, closes everything for ever, and holds the answers to each promise. */
final class Judge {
  private static final int SAMPLES = 8;
  private static final Pattern WAITS = Pattern.compile("![^=]|@|: \\{|tick");

  /** An answer, with how many events had happened and what was closed when it came out. */
  private record Seen(Answer answer, int events, Cut cut) {}

  private final Case subject;
  private final Plan plan;
  private final Oracle oracle;
  private final RandomGenerator random;
  private final List<Event> events = new ArrayList<>();
  private final Set<Fact> facts = new LinkedHashSet<>();
  private final Set<Row> out = new LinkedHashSet<>();
  private final List<Seen> seen = new ArrayList<>();
  private Cut cut;

  /** The cut when nothing was last left to do, and how many facts there were. */
  private @Nullable Cut settled;

  private int settledFacts;

  /** Reported last, since a wrong answer says more. */
  private @Nullable Violation divergence;

  private Judge(Case subject, Plan plan, long seed) {
    this.subject = subject;
    this.plan = plan;
    oracle = subject.oracle();
    random = new SplittableRandom(seed);
    cut = Cut.level(new Roster(subject.depots()), plan.schema().streams().size(), Time.NEVER);
  }

  static Result<Plan> compile(Case subject, Layout layout) {
    return compile(subject, layout, Analyzer::analyze);
  }

  static Result<Plan> compile(
      Case subject, Layout layout, Function<Program, Result<Analysis>> analyzer) {
    Schema schema = Language.schema(new Source("schema.dl", subject.schema())).orElseThrow();
    return Language.check(schema, new Source("program.dl", subject.program()))
        .then(program -> analyzer.apply(LateUnions.since(program, subject.since())))
        .then(analysis -> Planner.plan(analysis, layout));
  }

  /** Throws a {@link Violation}, or returns the answers. */
  static List<Answer> check(Case subject, Plan plan, Layout layout, long seed) {
    var judge = new Judge(subject, plan, seed);
    judge.play(
        switch (layout) {
          case Layout.OneProcess _ -> new OneProcess(subject, plan, judge.random, judge::answer);
          case Layout.Fleet(int shards, _, _, _, _) ->
              new Fleet(subject, plan, shards, judge.random, judge::answer);
        });
    judge.checkModel();
    judge.checkSamples();
    if (judge.divergence != null) {
      throw judge.divergence;
    }
    return judge.seen.stream().map(Seen::answer).toList();
  }

  private void play(Runner runner) {
    int settlePercent = List.of(100, 100, 30, 3).get(random.nextInt(4));
    if (WAITS.matcher(subject.program()).find()) {
      runner.announce();
    }
    settle(runner);
    int probe = random.nextInt(subject.history().size() + 1);
    for (Event event : subject.history()) {
      take(runner, event);
      if (events.size() == probe) {
        checkConfluence(runner);
      } else if (random.nextInt(100) < settlePercent) {
        settle(runner);
      }
    }
    checkConfluence(runner);
    for (Relation stream : plan.schema().streams()) {
      for (String depot : subject.depots()) {
        take(runner, new Event.Close(stream.name(), depot, Event.FOR_EVER));
      }
    }
    settle(runner);
    // Whatever has been forgotten by now, a repeat must not bring anything back.
    List.copyOf(facts).forEach(fact -> take(runner, fact));
    settle(runner);
  }

  private void take(Runner runner, Event event) {
    events.add(event);
    switch (event) {
      case Fact fact -> facts.add(fact);
      case Event.Close(String stream, String depot, long through) ->
          cut = cut.after(plan.schema().streamNumber(stream), depot, through);
    }
    runner.take(event);
  }

  private void settle(Runner runner) {
    runner.settle();
    settled = cut;
    settledFacts = facts.size();
  }

  private void answer(Answer answer) {
    seen.add(new Seen(answer, events.size(), cut));
    require(cut.covers(answer.need()), Promise.NOT_EARLY, answer);
    if (!out.add(answer.row()) || settled == null) {
      return;
    }
    boolean newTicks = plan.ticks() && cut.ticksKnownThrough() > settled.ticksKnownThrough();
    boolean hadItsInput = facts.size() == settledFacts && !newTicks;
    require(!(hadItsInput && settled.covers(answer.need())), Promise.NOT_OVERDUE, answer);
    long progress = settled.ticksKnownThrough();
    for (String stream : plan.streams()) {
      progress = Math.min(progress, settled.through(plan.schema().streamNumber(stream)));
    }
    require(progress == Time.NEVER || answer.stamp() > progress, Promise.HONEST_STAMP, answer);
  }

  private void checkConfluence(Runner runner) {
    settle(runner);
    Plan single = compile(subject, new Layout.OneProcess()).orElseThrow();
    Set<Row> batch = OneProcess.batch(subject, single, List.copyOf(facts), cut);
    if (!batch.equals(out)) {
      divergence =
          new Violation(
              Promise.CONFLUENT,
              "after %d events, %s only here and %s only in one batch"
                  .formatted(events.size(), minus(out, batch), minus(batch, out)));
    }
  }

  private void checkModel() {
    Set<Row> model = Row.all(oracle.model(facts, cut.horizon()));
    require(model.containsAll(out), Promise.SOUND, minus(out, model));
    require(out.containsAll(model), Promise.COMPLETE, minus(model, out));
  }

  private void checkSamples() {
    var samples = new ArrayList<>(seen);
    Collections.shuffle(samples, random);
    for (Seen sample : samples.subList(0, Math.min(SAMPLES, samples.size()))) {
      List<Fact> sofar = Event.facts(events.subList(0, sample.events()));
      checkStamp(sample.answer(), sofar);
      checkFinal(sample, sofar);
    }
  }

  private void checkStamp(Answer answer, List<Fact> sofar) {
    List<Fact> upToStamp = sofar.stream().filter(fact -> fact.clock() <= answer.stamp()).toList();
    long horizon = Math.min(answer.stamp(), cut.horizon());
    require(follows(answer, upToStamp, horizon), Promise.HONEST_STAMP, answer);
    require(
        answer.need().parts().stream().allMatch(part -> part.through() <= answer.stamp()),
        Promise.HONEST_STAMP,
        answer);
  }

  // The adversary is held back by the answer's need alone, not by all that happens to be closed.
  private void checkFinal(Seen sample, List<Fact> sofar) {
    Answer answer = sample.answer();
    ToLongBiFunction<String, String> closed =
        (stream, depot) -> needed(answer.need(), stream, depot);
    long seed = random.nextLong();
    List<Fact> more =
        LateCases.hasLateness(subject)
            ? LateCases.continuation(subject, seed, closed)
            : RandomCases.continuation(subject, seed, closed);
    long horizon = sample.cut().horizon();
    if (sample.cut().ticksKnownThrough() != Time.FOR_EVER) {
      horizon = Math.max(horizon, 0) + random.nextInt(8);
    }
    List<Fact> all = Stream.concat(sofar.stream(), more.stream()).toList();
    require(follows(answer, all, horizon), Promise.FINAL, answer + " is undone by " + more);
  }

  private long needed(Need need, String stream, String depot) {
    return need.parts().stream()
        .filter(part -> part.stream() == plan.schema().streamNumber(stream))
        .filter(
            part ->
                cut.resolve(part.stream(), part.depots(), Time.NEVER)
                    .includes(Depots.named(List.of(depot))))
        .mapToLong(Need.Part::through)
        .max()
        .orElse(Time.NEVER);
  }

  private boolean follows(Answer answer, List<Fact> given, long horizon) {
    Row row = answer.row();
    return oracle
        .model(given, horizon)
        .getOrDefault(row.relation(), Set.of())
        .contains(row.values());
  }

  private static List<Row> minus(Set<Row> left, Set<Row> right) {
    return left.stream().filter(row -> !right.contains(row)).toList();
  }

  private static void require(boolean kept, Promise promise, Object evidence) {
    if (!kept) {
      throw new Violation(promise, evidence.toString());
    }
  }
}
