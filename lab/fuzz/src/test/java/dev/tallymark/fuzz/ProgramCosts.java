package dev.tallymark.fuzz;

import com.sun.management.ThreadMXBean;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.engine.arrange.StandaloneStage;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.server.CompileGuard;
import dev.tallymark.server.CompilingExaminer;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Examines one program and runs its stages, and measures each piece that cannot be interrupted. */
final class ProgramCosts {
  /** The worst of some pieces of work. The time is that of the thread, so load does not count. */
  static final class Worst {
    long cpuMillis;
    long allocatedMebibytes;

    <T> T measure(Supplier<T> work) {
      long nanos = THREADS.getCurrentThreadCpuTime();
      long bytes = THREADS.getCurrentThreadAllocatedBytes();
      try {
        return work.get();
      } finally {
        cpuMillis = Math.max(cpuMillis, (THREADS.getCurrentThreadCpuTime() - nanos) / 1_000_000);
        allocatedMebibytes =
            Math.max(allocatedMebibytes, (THREADS.getCurrentThreadAllocatedBytes() - bytes) >> 20);
      }
    }

    @Override
    public String toString() {
      return cpuMillis + " ms " + allocatedMebibytes + " MiB";
    }
  }

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final Genesis GENESIS = Stage.GENESIS;
  private static final long SLICE = 8_000;
  private static final long MAX_WORK = 3_000_000;
  private static final int PARCELS = 20;

  final Worst examining = new Worst();
  final Worst starting = new Worst();
  final Worst slice = new Worst();

  /** The most steps that the engine counted for one slice. */
  long longestSliceWork;

  /** The code of its refusal, or {@code finished}, {@code stopped} or {@code unfinished}. */
  final String outcome;

  ProgramCosts(String text) {
    var source = new Source("hostile.dl", text);
    Result<?> examined =
        examining.measure(
            () ->
                CompilingExaminer.compile(
                    GENESIS, source, StartPoint.at(1), new CompileGuard(() -> false)));
    outcome =
        examined.diagnostics().stream()
            .filter(diagnostic -> diagnostic.severity() == Diagnostic.Severity.ERROR)
            .map(Diagnostic::code)
            .findFirst()
            .orElseGet(() -> run(source));
  }

  /** One depot and one shard, each stage to its end before the next. */
  private String run(Source source) {
    var layout = new Layout.Fleet(GENESIS.fleet().shards().size());
    Plan plan = Compiler.compile(GENESIS.schema(), source, layout).orElseThrow();
    var engines = new ArrayList<StandaloneStage>();
    for (var stage : plan.stages()) {
      var setup = new Engine.Setup(plan.schema(), stage, GENESIS.statics(), 0);
      Engine.Sink sink =
          (number, tuple) -> {
            Send send = stage.sends().get(number);
            switch (send) {
              case Send.ByKey keyed -> engines.get(keyed.stage()).receive(send.relation(), tuple);
              case Send.Broadcast all -> engines.get(all.stage()).receive(send.relation(), tuple);
              case Send.Answer _ -> {}
            }
          };
      engines.add(starting.measure(() -> new StandaloneStage(setup, sink)));
    }
    // The batch operators cost most when batches are full, and keys as long as they will follow.
    boolean arranged =
        plan.stages().stream()
            .flatMap(stage -> stage.tables().stream())
            .anyMatch(table -> table.arranged().isPresent());
    feed(
        engines.getFirst().engine(),
        PARCELS * (arranged ? ArrangementLimits.DEFAULT.probeSteps() : 2));
    try {
      return engines.stream().map(StandaloneStage::engine).allMatch(this::finishes)
          ? "finished"
          : "unfinished";
    } catch (Runaway _) {
      return "stopped";
    }
  }

  private static void feed(Engine depot, int facts) {
    for (long at = 1; at <= facts; at++) {
      String parcel = "P" + at % PARCELS;
      depot.fact(
          GENESIS.schema().streamNumber("scan"),
          Values.encode(List.of(parcel, "d000", at, "R1", "arrive", at, "signer")));
      depot.fact(
          GENESIS.schema().streamNumber("dispatch"),
          Values.encode(List.of(parcel, "d000", "d001", at + 1)));
    }
  }

  private boolean finishes(Engine engine) {
    engine.advance(
        Cut.level(new Roster(List.of("d000")), GENESIS.schema().streams().size(), 1_000_000));
    boolean done;
    do {
      long before = engine.work();
      done = slice.measure(() -> engine.run(SLICE));
      longestSliceWork = Math.max(longestSliceWork, engine.work() - before);
    } while (!done && engine.work() <= MAX_WORK);
    return done;
  }

  @Override
  public String toString() {
    return "%s; examining %s; starting %s; a slice %s"
        .formatted(outcome, examining, starting, slice);
  }
}
