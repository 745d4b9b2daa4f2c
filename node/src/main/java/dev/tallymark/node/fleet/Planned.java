package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Invariant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A running program with its plan for this fleet, which every node works out alike.
 *
 * @param onEveryShard for each stage after the depots', the sends whose tuples every shard derives
 */
public record Planned(
    Deployment program, Plan plan, Genesis genesis, List<BitSet> onEveryShard, Outline outline) {

  private static final int RECENT_KEPT = 8;

  /** Nodes that share a thread, as in the simulator, would spend most of their time compiling. */
  private static final ThreadLocal<Deque<Planned>> RECENT =
      ThreadLocal.withInitial(ArrayDeque::new);

  /** The catalog holds only programs that were accepted. */
  public static Planned of(Deployment program, Genesis genesis) {
    Deque<Planned> recent = RECENT.get();
    for (Planned planned : recent) {
      if (planned.genesis == genesis && planned.program.equals(program)) {
        return planned;
      }
    }
    recent.add(compile(program, genesis));
    if (recent.size() > RECENT_KEPT) {
      recent.removeFirst();
    }
    return recent.getLast();
  }

  private static Planned compile(Deployment program, Genesis genesis) {
    var layout = new Layout.Fleet(genesis.fleet().shards().size());
    var source = new Source(program.name(), program.source());
    Plan plan =
        program.options().lookBack().isEmpty()
            ? Compiler.compile(genesis.schema(), source, layout).orElseThrow()
            : Compiler.compile(genesis.schema(), source, layout, program.startPoint())
                .orElseThrow()
                .plan();
    Outline outline = FindExtracts.in(plan);
    // Depots go by the catalog's. Tuples of any other extract would be dropped, and seem absent.
    Invariant.check(
        program.outline().orElse(outline).equals(outline),
        "a program has the outline that it was accepted with");
    return new Planned(
        program, plan, genesis, plan.stages().stream().map(EveryShard::derives).toList(), outline);
  }

  public long id() {
    return program.id();
  }

  /** The sends of the depots' stage that may arrive as {@code Item.Shared}. */
  public List<Extract> extracts() {
    return outline.extracts();
  }

  public Engine.Setup setup(int stage) {
    return new Engine.Setup(
        genesis.schema(), plan.stages().get(stage), genesis.statics(), program.since());
  }

  public Send send(int stage, int send) {
    return plan.stages().get(stage).sends().get(send);
  }

  /** The numbers of the streams that it reads. */
  public List<Integer> streams() {
    return plan.streams().stream().map(genesis.schema()::streamNumber).toList();
  }

  /** Calls back with each shard that the tuple goes to; with none, if it is an answer. */
  public void route(Send send, Tuple tuple, IntConsumer shard) {
    route(send, tuple, genesis.fleet().shards().size(), shard);
  }

  public static void route(Send send, Tuple tuple, int shards, IntConsumer shard) {
    switch (send) {
      case Send.ByKey byKey -> shard.accept(Values.shardOf(tuple.values(), byKey, shards));
      case Send.Broadcast _ -> IntStream.range(0, shards).forEach(shard);
      case Send.Answer _ -> {}
    }
  }
}
