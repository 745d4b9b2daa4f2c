package dev.tallymark.bench.eval;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.StandaloneStage;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/** Runs the stages of a plan on one thread, with a close each hour, and counts their steps. */
final class StepCount {
  private static final long FUEL = 1 << 16;

  /** So that the windows of the last facts end. */
  private static final long LAST_CLOSE_AFTER = 40 * 24 * Workload.HOUR;

  /**
   * @param isWhole false if it was stopped at its limit
   */
  record Result(long steps, Set<ByteBuffer> answers, boolean isWhole) {}

  private final Plan plan;
  private final Workload load;
  private final long mostSteps;
  private final Map<String, Engine> byDepot = new LinkedHashMap<>();

  /** From the second stage on, by shard. */
  private final List<List<StandaloneStage>> shards = new ArrayList<>();

  private final Set<ByteBuffer> answers = new HashSet<>();

  /** One process has no shards. */
  private StepCount(Plan plan, int shardCount, Workload load, long mostSteps) {
    this.plan = plan;
    this.load = load;
    this.mostSteps = mostSteps;
    for (String depot : shardCount == 0 ? List.of("") : load.depots()) {
      byDepot.put(depot, Engines.create(setup(0), sink(0)));
    }
    for (int stage = 1; stage < plan.stages().size(); stage++) {
      int number = stage;
      shards.add(
          IntStream.range(0, shardCount)
              .mapToObj(_ -> new StandaloneStage(setup(number), sink(number)))
              .toList());
    }
  }

  static Result of(Plan plan, int shards, Workload load, long mostSteps) {
    var count = new StepCount(plan, shards, load, mostSteps);
    load.factsByHour().forEach(count::closeAfter);
    count.closeAfter(load.factsByHour().lastKey() + LAST_CLOSE_AFTER, List.of());
    return new Result(count.steps(), count.answers, count.steps() <= mostSteps);
  }

  private Engine.Setup setup(int stage) {
    return new Engine.Setup(
        plan.schema(),
        plan.stages().get(stage),
        load.statics(),
        load.factsByHour().firstKey() + 1 - Workload.HOUR);
  }

  private Engine.Sink sink(int stage) {
    return (number, tuple) -> {
      switch (plan.stages().get(stage).sends().get(number)) {
        case Send.Answer _ -> answers.add(ByteBuffer.wrap(tuple.values()));
        case Send.Broadcast(String relation, int to) ->
            shards.get(to - 1).forEach(shard -> shard.receive(relation, tuple));
        case Send.ByKey send -> {
          List<StandaloneStage> to = shards.get(send.stage() - 1);
          boolean asksForLinks = stage > 0 && plan.linkStage().equals(OptionalInt.of(send.stage()));
          Tuple sent = asksForLinks ? tuple.withoutOrigin() : tuple;
          to.get(Values.shardOf(tuple.values(), send, to.size())).receive(send.relation(), sent);
        }
      }
    };
  }

  private void closeAfter(long close, List<Workload.Fact> facts) {
    if (steps() > mostSteps) {
      return;
    }
    for (Workload.Fact fact : facts) {
      requireNonNull(byDepot.get(shards.isEmpty() ? "" : fact.depot()))
          .fact(fact.stream(), fact.values());
    }
    byDepot.forEach((depot, engine) -> engine.advance(cut(List.of(depot), close)));
    byDepot.values().forEach(this::finish);
    for (List<StandaloneStage> stage : shards) {
      finishShards();
      stage.forEach(shard -> shard.engine().advance(cut(List.copyOf(load.depots()), close)));
    }
    finishShards();
  }

  private Cut cut(List<String> depots, long close) {
    return Cut.level(new Roster(depots), plan.schema().streams().size(), close);
  }

  /** A recursion asks an earlier stage for its links, so one pass need not be enough. */
  private void finishShards() {
    for (long before = -1; before < steps() && steps() <= mostSteps; ) {
      before = steps();
      shards.forEach(stage -> stage.forEach(shard -> finish(shard.engine())));
      if (plan.linkStage().isEmpty()) {
        return;
      }
    }
  }

  private void finish(Engine engine) {
    while (!engine.run(FUEL) && engine.work() <= mostSteps) {}
  }

  private long steps() {
    return byDepot.values().stream().mapToLong(Engine::work).sum()
        + shards.stream().flatMap(List::stream).mapToLong(shard -> shard.engine().work()).sum();
  }
}
