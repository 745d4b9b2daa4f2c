package dev.tallymark.bench.contrast;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The design that we do not use. It runs the same plan on the same engines and nodes, but there is
 * one watermark for everything, and a stage may use it only when every node has finished the stage
 * before.
 *
 * <p>All else is in its favor: tuples stream without waiting, each pass takes the newest watermark,
 * each program has barriers of its own, and its coordinator, disks and subscribers never delay it.
 */
final class BarrierFleet implements Script.Audience {
  private static final long HOP_MILLIS = 1;
  private static final long PATIENCE_MILLIS = 900_000;

  /** A machine, with an engine for each stage that it runs. A depot's replica runs none. */
  private record Worker(Machine<?> machine, Map<Integer, Engine> engines, Roster roster) {}

  private final World world;
  private final Setting setting;
  private final Plan plan;
  private final Map<String, Worker> workers = new TreeMap<>();
  private final Map<String, Long> closed = new TreeMap<>();
  private final Arrivals arrivals = new Arrivals();
  private long started = Time.NEVER;
  private long finished = Time.NEVER;
  private int unfinishedNodes;

  BarrierFleet(World world, Setting setting, Source program) {
    this.world = world;
    this.setting = setting;
    Genesis genesis = setting.genesis();
    plan =
        Compiler.compile(genesis.schema(), program, new Layout.Fleet(setting.shards()))
            .orElseThrow();
    for (Site site : genesis.fleet().sites().values()) {
      var own = new Roster(List.of(site.depot()));
      start(site.owner(), own, 0, 1);
      start(site.replica(), own, 0, 0);
      closed.put(site.depot(), Time.NEVER);
    }
    var everyDepot = new Roster(setting.depots());
    genesis.fleet().tallies().forEach(name -> start(name, everyDepot, 1, plan.stages().size()));
  }

  Arrivals play() {
    setting.script().schedule(world, this);
    long last = Script.through(setting.script().seconds());
    Invariant.check(
        world.runUntil(() -> finished == last, PATIENCE_MILLIS),
        "the barriers reach the last close");
    return arrivals;
  }

  @Override
  public void upload(Script.Upload upload) {
    commit(
        upload.depot(),
        engine -> {
          upload.rows().forEach(row -> engine.fact(upload.stream(setting.genesis().schema()), row));
          drain(engine);
        });
  }

  @Override
  public void close(String depot, long through) {
    commit(
        depot,
        _ ->
            world.after(
                HOP_MILLIS,
                () -> {
                  closed.put(depot, through);
                  startPass();
                }));
  }

  /** Goes from the owner to the replica and back, as any entry of a depot's log must. */
  private void commit(String depot, Consumer<Engine> then) {
    Site site = requireNonNull(setting.genesis().fleet().sites().get(depot));
    tell(
        site.owner(),
        _ ->
            tell(
                site.replica(),
                _ ->
                    tell(
                        site.owner(), owner -> then.accept(requireNonNull(owner.engines.get(0))))));
  }

  private void startPass() {
    if (started == finished && Collections.min(closed.values()) > finished) {
      started = Collections.min(closed.values());
      startStage(0);
    }
  }

  private void startStage(int stage) {
    if (stage == plan.stages().size()) {
      finished = started;
      startPass();
      return;
    }
    unfinishedNodes = workers.size();
    for (String name : workers.keySet()) {
      tell(
          name,
          worker -> {
            if (worker.engines.get(stage) instanceof Engine engine) {
              engine.advance(Cut.level(worker.roster, plan.schema().streams().size(), started));
              drain(engine);
            }
            world.after(
                HOP_MILLIS,
                () -> {
                  if (--unfinishedNodes == 0) {
                    startStage(stage + 1);
                  }
                });
          });
    }
  }

  private void start(String name, Roster roster, int firstStage, int endStage) {
    var engines = new TreeMap<Integer, Engine>();
    for (int number = firstStage; number < endStage; number++) {
      Stage stage = plan.stages().get(number);
      var setup = new Engine.Setup(plan.schema(), stage, setting.genesis().statics(), 0);
      engines.put(
          number, Engines.create(setup, (send, tuple) -> route(stage.sends().get(send), tuple)));
    }
    workers.put(name, new Worker(world.start(name, host -> host), engines, roster));
  }

  private void route(Send send, Tuple tuple) {
    List<List<String>> shards = setting.genesis().fleet().shards();
    switch (send) {
      case Send.Answer _ -> arrivals.add(tuple.values(), tuple.need(), world.now());
      case Send.Broadcast(String relation, int stage) ->
          shards.forEach(twins -> deliver(twins, stage, relation, tuple));
      case Send.ByKey byKey ->
          deliver(
              shards.get(Values.shardOf(tuple.values(), byKey, shards.size())),
              byKey.stage(),
              byKey.relation(),
              tuple);
    }
  }

  private void deliver(List<String> twins, int stage, String relation, Tuple tuple) {
    for (String twin : twins) {
      tell(
          twin,
          worker -> {
            Engine engine = requireNonNull(worker.engines.get(stage));
            engine.receive(relation, tuple);
            drain(engine);
          });
    }
  }

  /** Every hop takes the same time, so what a node sent arrives before the next barrier opens. */
  private void tell(String node, Consumer<Worker> message) {
    Worker worker = requireNonNull(workers.get(node));
    world.after(HOP_MILLIS, () -> worker.machine.call(_ -> message.accept(worker)));
  }

  private static void drain(Engine engine) {
    Invariant.check(engine.run(Long.MAX_VALUE), "an engine with fuel comes to rest");
  }
}
